//! The members' keys that a restart takes over from the seals whose heights it discards (rule D8).
//!
//! The restart holds those seals, and a reader verifies them like any others. So a restart gives its
//! quorum no new authority: an admin key still changes only with its own signature, or after a notice.

use std::sync::Arc;

use crate::keys::EpochKeys;
use crate::limits::{MAX_KEPT_RESTART_DEPTH, MAX_KEPT_SEAL_BYTES};
use crate::{
    Action, CertifiedSeal, ChangeError, ChangeProposal, Digest, EpochDescriptor, EpochState,
    GenesisRoot, RequestScheme, SealChain, SealError, ValidatorIndex, compute_quorum,
};

/// The configuration that approves a restart, and to which the restart's actions apply.
pub struct KeptMembership {
    /// That of the epoch that ends, with the members and `quorum_sequence` after the kept seals. It lacks
    /// the members that those admit, because the state root commits to the number of members.
    pub descriptor: Arc<EpochDescriptor>,
    pub(super) keys: Arc<EpochKeys>,
}

impl KeptMembership {
    /// See [`EpochHistory::check_new_proposal`](crate::EpochHistory::check_new_proposal).
    pub fn check_new_proposal(&self, proposal: &ChangeProposal) -> Result<(), ChangeError> {
        self.keys.check_new_proposal(proposal)
    }
}

impl EpochState {
    /// Verifies `kept_seals`, of which the first ends this epoch.
    pub fn verify_membership(
        &self,
        kept_seals: &[CertifiedSeal],
    ) -> Result<KeptMembership, SealError> {
        self.derive_membership(kept_seals, Self::verify_seal)
    }

    pub(super) fn derive_membership(
        &self,
        kept_seals: &[CertifiedSeal],
        verify_seal: fn(&Self, &CertifiedSeal) -> Result<(), SealError>,
    ) -> Result<KeptMembership, SealError> {
        let (mut descriptor, mut keys) = (self.descriptor.clone(), self.keys.clone());
        let (member_count, mut last) = (descriptor.members.len(), None);
        for link in kept_seals {
            let sealed = last.as_ref().unwrap_or(self);
            let next = sealed.derive_next(link)?;
            verify_seal(sealed, link)?;
            descriptor = Arc::new(EpochDescriptor {
                members: next.descriptor.members[..member_count].to_vec(),
                quorum_sequence: next.descriptor.quorum_sequence,
                ..(*self.descriptor).clone()
            });
            let genesis_root = self.committee.genesis_root();
            let mut next_keys = EpochKeys::new(genesis_root, descriptor.clone(), Some(&keys));
            if std::ptr::eq(link, &kept_seals[kept_seals.len() - 1]) {
                next_keys.key_history =
                    Arc::new(next_keys.key_history.add_discarded_holders(&next));
            }
            keys = Arc::new(next_keys);
            last = Some(next);
        }
        // Without the admitted members, a few of the remaining ones must not form a quorum.
        let validator_count = last.as_ref().unwrap_or(self).descriptor.iterate_validators().count();
        let (continuing_count, quorum) =
            (descriptor.iterate_validators().count(), compute_quorum(validator_count));
        if continuing_count < quorum.min(self.committee.quorum()) {
            return Err(ChangeError::NoQuorum { continuing_count, quorum, validator_count }.into());
        }
        Ok(KeptMembership { descriptor, keys })
    }
}

impl ChangeProposal {
    /// Whether this is a restart with [`Action::KeepMembership`].
    pub fn keeps_membership(&self) -> bool {
        self.find_membership().is_some()
    }

    /// The discarded seals whose changes of keys and members a restart keeps, oldest first.
    pub fn decode_kept_seals(&self) -> Result<Vec<CertifiedSeal>, SealError> {
        let bytes = self.find_membership().map_or(&[][..], |(seals, _)| seals);
        decode_kept_seals(bytes)
    }

    pub fn find_declared_validators(&self) -> Option<&[ValidatorIndex]> {
        self.find_membership()?.1
    }

    /// The signing digest of a restart without its replacements of validator keys, which come last.
    pub fn compute_draft_digest(&self, genesis_root: GenesisRoot) -> Digest {
        let is_in_draft = |action: &&Action| !matches!(action, Action::SetValidatorKey { .. });
        let actions = self.actions.iter().take_while(is_in_draft).cloned().collect();
        Self { actions, ..*self }.get_signing_digest(genesis_root)
    }

    fn find_membership(&self) -> Option<(&[u8], Option<&[ValidatorIndex]>)> {
        self.actions.iter().find_map(|action| match action {
            Action::KeepMembership { seals, validators } => {
                Some((&seals[..], validators.as_deref()))
            }
            _ => None,
        })
    }
}

/// Decodes the field `seals` of [`Action::KeepMembership`], and checks its limits.
pub fn decode_kept_seals(bytes: &[u8]) -> Result<Vec<CertifiedSeal>, SealError> {
    decode_nested_seals(bytes, MAX_KEPT_RESTART_DEPTH)
}

/// A kept seal may be a restart with kept seals. `max_depth` bounds the recursion of their verification.
fn decode_nested_seals(bytes: &[u8], max_depth: usize) -> Result<Vec<CertifiedSeal>, SealError> {
    if bytes.len() > MAX_KEPT_SEAL_BYTES || (max_depth == 0 && !bytes.is_empty()) {
        return Err(SealError::KeptSeals);
    }
    let SealChain(seals) = SealChain::decode_all(bytes).map_err(|_| SealError::KeptSeals)?;
    let changes = seals.iter().flat_map(|link| &link.seal.changes);
    for (nested, _) in changes.filter_map(|change| change.proposal.find_membership()) {
        decode_nested_seals(nested, max_depth - 1)?;
    }
    Ok(seals)
}

impl CertifiedSeal {
    /// See [`ChangeProposal::decode_kept_seals`]. Empty unless this is a restart.
    pub fn decode_kept_seals(&self) -> Result<Vec<CertifiedSeal>, SealError> {
        self.seal.find_binding_restart().map_or(Ok(Vec::new()), ChangeProposal::decode_kept_seals)
    }
}
