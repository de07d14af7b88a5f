//! The production signature schemes, over the public keys of one epoch.

use std::sync::{Arc, OnceLock};

use rayon::prelude::*;
use silverbrook_crypto::bls::{self, VotingKeys};
use silverbrook_crypto::ed25519_batch::{DecompressedKey, verify_batch};

use crate::epoch::KeyHistory;
use crate::{
    ApprovedChange, BlsSignature, ChangeError, ChangeProposal, Digest, Ed25519PublicKey,
    Ed25519Signature, EpochDescriptor, GenesisRoot, MemberIndex, MemberRecord, RequestScheme,
    SignatureScheme, ValidatorIndex,
};

/// A smaller chunk loses most of the gain of batch verification.
const MIN_SIGNATURES_PER_THREAD: usize = 256;

/// The public keys of one epoch. Their proofs of possession are checked when genesis is assembled,
/// or with the change that sets them.
pub(crate) struct EpochKeys {
    genesis_root: GenesisRoot,
    descriptor: Arc<EpochDescriptor>,
    voting_keys: VotingKeys,
    pub(crate) key_history: Arc<KeyHistory>,
    /// By member. Only an epoch whose requests are checked decompresses its keys.
    request_keys: OnceLock<Vec<Option<DecompressedKey>>>,
}

impl EpochKeys {
    /// Shares the parsed keys of unchanged members with `previous`.
    pub(crate) fn new(
        genesis_root: GenesisRoot,
        descriptor: Arc<EpochDescriptor>,
        previous: Option<&Self>,
    ) -> Self {
        let voting_keys = descriptor.members.iter().enumerate().map(|(index, record)| {
            if let Some(previous) = previous
                && previous
                    .descriptor
                    .members
                    .get(index)
                    .is_some_and(|old| Arc::ptr_eq(old, record))
            {
                return previous.voting_keys.keys[index].clone();
            }
            bls::parse_voting_key(&record.validator_key?.voting_key).map(Arc::new)
        });
        let voting_keys = VotingKeys::new(voting_keys.collect());
        let previous = previous.map(|previous| (&*previous.descriptor, &previous.key_history));
        let key_history = Arc::new(KeyHistory::new(&descriptor, previous));
        Self { genesis_root, voting_keys, key_history, descriptor, request_keys: OnceLock::new() }
    }

    pub(crate) fn find_invalid_voting_key(&self) -> Option<ValidatorIndex> {
        let mut validators = self.descriptor.iterate_validators().map(|(validator, _)| validator);
        validators.find(|validator| self.voting_keys.keys[validator.as_usize()].is_none())
    }
}

impl SignatureScheme for EpochKeys {
    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        bls::aggregate_votes(signatures)
    }

    fn verify_votes(
        &self,
        groups: &[(Digest, Vec<ValidatorIndex>)],
        aggregate: &BlsSignature,
    ) -> bool {
        let groups = groups.iter().map(|(message, voters)| {
            (*message, voters.iter().map(|voter| voter.as_usize()).collect())
        });
        self.voting_keys.verify_votes(&Vec::from_iter(groups), aggregate)
    }

    fn verify_aggregates(&self, items: &[(Digest, Vec<ValidatorIndex>, &BlsSignature)]) -> bool {
        let items = items.iter().map(|(message, voters, aggregate)| {
            (*message, voters.iter().map(|voter| voter.as_usize()).collect(), *aggregate)
        });
        self.voting_keys.verify_aggregates(&Vec::from_iter(items))
    }

    fn find_invalid_votes(
        &self,
        message: Digest,
        votes: &[(ValidatorIndex, BlsSignature)],
    ) -> Vec<ValidatorIndex> {
        let votes = votes.iter().map(|(voter, signature)| (voter.as_usize(), signature));
        let voters = self.voting_keys.find_invalid_votes(message, votes);
        voters.into_iter().map(|voter| ValidatorIndex(voter as u16)).collect()
    }

    fn verify_identity(
        &self,
        validator: ValidatorIndex,
        message: Digest,
        signature: &Ed25519Signature,
    ) -> bool {
        let key = self
            .descriptor
            .get_member(validator.into())
            .ok()
            .and_then(MemberRecord::get_identity_key);
        key.is_some_and(|key| key.verify_signature(message, signature))
    }
}

impl RequestScheme for EpochKeys {
    fn verify_requests(&self, items: &[(MemberIndex, Digest, Ed25519Signature)]) -> bool {
        let keys = self.request_keys.get_or_init(|| {
            let records = self.descriptor.members.iter();
            records.map(|record| DecompressedKey::new(record.get_request_key()?)).collect()
        });
        // A chunk multiplies each of its keys once, so a member's requests stay together.
        let mut items: Vec<_> = items.iter().collect();
        items.sort_unstable_by_key(|(member, _, _)| *member);
        let items = items.into_iter().map(|(member, message, signature)| {
            Some((keys.get(member.as_usize())?.as_ref()?, *message, signature))
        });
        let Some(items) = items.collect::<Option<Vec<_>>>() else { return false };
        let max_chunk_count = items.len() / MIN_SIGNATURES_PER_THREAD;
        if max_chunk_count < 2 {
            return verify_batch(&items);
        }
        let chunk_count = max_chunk_count.min(rayon::current_num_threads());
        items.par_chunks(items.len().div_ceil(chunk_count)).all(verify_batch)
    }

    fn get_request_key(&self, member: MemberIndex) -> Option<Ed25519PublicKey> {
        self.descriptor.get_member(member).ok()?.get_request_key()
    }

    fn check_changes(
        &self,
        changes: &[ApprovedChange],
        now_ms: u64,
    ) -> Vec<Result<(), ChangeError>> {
        let mut descriptor = (*self.descriptor).clone();
        let check_change = |change: &ApprovedChange| {
            if change.proposal.find_restart().is_some()
                || change.proposal.find_restart_time_ms().is_some()
                || change.proposal.keeps_membership()
                || change.proposal.find_retired_accounts().is_some()
                || change.proposal.find_waived_quotas().is_some()
                || !change.proposal.list_certified_headers().is_empty()
            {
                return Err(ChangeError::Restart);
            }
            let next = descriptor.apply_proposal(&change.proposal, now_ms)?;
            self.descriptor.verify_change(change, self.genesis_root)?;
            descriptor = next;
            Ok(())
        };
        changes.iter().map(check_change).collect()
    }

    fn check_new_proposal(&self, proposal: &ChangeProposal) -> Result<(), ChangeError> {
        self.descriptor.check_removals(proposal)?;
        self.key_history.check_new_keys(proposal)
    }
}
