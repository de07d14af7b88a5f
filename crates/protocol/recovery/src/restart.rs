//! A proposed restart, and the checks of it that need no evidence.

use itertools::Itertools;
use silverbrook_types::{
    CertifiedSeal, ChangeProposal, Digest, EpochDescriptor, EpochHistory, FinalityHeader, Height,
    KeptMembership, OrderedBranch,
};

use crate::Refusal;

/// The heights that a restart keeps. The caller has verified their certificates and proofs.
#[derive(Clone)]
pub struct KeptHistory {
    /// The epoch chain up to `base`.
    pub finalized_epochs: EpochHistory,
    /// The same, and the seal among the unfinalized heights. The restart ends its latest epoch.
    pub kept_epochs: EpochHistory,
    /// The last header that has a certificate.
    pub base: FinalityHeader,
    pub branch: Option<OrderedBranch>,
    /// One for each batch of `branch`.
    pub unfinalized_headers: Vec<FinalityHeader>,
}

pub struct Restart {
    pub history: KeptHistory,
    pub proposal: ChangeProposal,
    /// The signing digest of `proposal`.
    pub digest: Digest,
    /// The discarded seals whose key changes it keeps.
    pub kept_seals: Vec<CertifiedSeal>,
    pub membership: KeptMembership,
}

impl KeptHistory {
    pub fn get_last_header(&self) -> FinalityHeader {
        *self.unfinalized_headers.last().unwrap_or(&self.base)
    }

    pub(crate) fn list_header_digests(&self) -> Vec<Digest> {
        self.unfinalized_headers.iter().map(FinalityHeader::compute_digest).collect()
    }

    /// The greatest unfinalized height whose header differs from one of `signed_headers`.
    pub(crate) fn find_replaced_height(&self, signed_headers: &[FinalityHeader]) -> Option<Height> {
        let replacement = self.unfinalized_headers.iter().rfind(|&header| {
            signed_headers.iter().any(|signed| signed.height == header.height && signed != header)
        });
        replacement.map(|header| header.height)
    }
}

impl Restart {
    /// Fails unless `proposal` restarts the ledger after `history`, and its kept seals are valid.
    pub fn new(history: KeptHistory, proposal: ChangeProposal) -> Result<Self, Refusal> {
        let header = history.get_last_header();
        if !proposal.is_binding_restart() {
            return Err(Refusal::EarlierRelease);
        } else if proposal.find_restart() != Some((header.height, header.compute_digest()))
            || proposal.list_certified_headers() != history.list_header_digests()
        {
            return Err(Refusal::OtherHeader);
        }
        let kept_seals = proposal.decode_kept_seals()?;
        let membership = history.kept_epochs.get_latest().verify_membership(&kept_seals)?;
        let validators = membership.descriptor.iterate_validators().map(|(index, _)| index);
        let validators = validators.collect_vec();
        if let Some(declared) = proposal.find_declared_validators()
            && declared != validators
        {
            return Err(Refusal::OtherValidators { declared: declared.to_vec(), validators });
        }
        let digest = proposal.get_signing_digest(history.kept_epochs.genesis_root());
        Ok(Self { history, proposal, digest, kept_seals, membership })
    }

    /// The descriptor after this restart, if it is valid at the timestamp `now_ms`. Checks no approval.
    pub fn derive_descriptor(&self, now_ms: u64) -> Result<EpochDescriptor, Refusal> {
        let (descriptor, proposal) = (&self.membership.descriptor, &self.proposal);
        let next = descriptor.apply_proposal(proposal, now_ms)?;
        descriptor.verify_new_keys(proposal, self.history.kept_epochs.genesis_root())?;
        self.membership.check_new_proposal(proposal)?;
        Ok(next)
    }

    /// The earlier restarts that this one keeps and then this one, each with the chain that it ends.
    pub fn list_restarts(&self) -> Vec<(EpochHistory, ChangeProposal)> {
        let epochs = &self.history.kept_epochs;
        let earlier = epochs.list_restarts().into_iter().filter_map(|link| {
            let proposal = link.seal.changes.first()?.proposal.clone();
            Some((epochs.copy_through(link.seal.epoch), proposal))
        });
        earlier.chain([(epochs.clone(), self.proposal.clone())]).collect()
    }

    pub fn is_in_chain(&self, epochs: &EpochHistory) -> bool {
        has_restart(epochs, self.digest)
    }
}

/// Whether `epochs` has the restart whose signing digest is `digest`.
pub(crate) fn has_restart(epochs: &EpochHistory, digest: Digest) -> bool {
    let links = epochs.list_restarts();
    let mut changes = links.iter().flat_map(|link| &link.seal.changes);
    changes.any(|change| change.proposal.get_signing_digest(epochs.genesis_root()) == digest)
}
