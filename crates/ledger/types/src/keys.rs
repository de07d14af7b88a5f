//! Secret keys, and the production signature scheme: BLS12-381 votes and Ed25519 (ZIP-215).

use std::sync::{Arc, OnceLock};

use blst::{BLST_ERROR, min_sig};
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{SigningKey, VerificationKey};
use rayon::prelude::*;

use crate::bls::{self, SIGNATURE_DOMAIN, VotingKeys, parse_vote};
use crate::ed25519_batch::{DecompressedKey, verify_batch};
use crate::epoch::KeyHistory;
use crate::{
    ApprovedChange, BlsPublicKey, BlsSignature, ChangeError, ChangeProposal, Digest,
    Ed25519PublicKey, Ed25519Signature, EpochDescriptor, GenesisRoot, MemberIndex, MemberRecord,
    RequestScheme, SignatureScheme, ValidatorIndex, ValidatorPublicKey, ValidatorSigner,
};

const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// A smaller chunk loses most of the gain of batch verification.
const MIN_SIGNATURES_PER_THREAD: usize = 256;

/// A validator's voting and identity keys, derived from one seed.
pub struct ValidatorKeys {
    voting_key: min_sig::SecretKey,
    identity_key: SigningKey,
}

/// The key with which a member signs requests.
#[derive(Clone)]
pub struct TransferKey(SigningKey);

/// The offline key with which a member approves changes.
pub type AdminKey = TransferKey;

impl ValidatorKeys {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        let voting_seed = blake3::derive_key("silverbrook voting key", seed);
        Self {
            voting_key: min_sig::SecretKey::key_gen(&voting_seed, &[])
                .expect("key_gen accepts 32 bytes of key material"),
            identity_key: blake3::derive_key("silverbrook identity key", seed).into(),
        }
    }

    pub fn get_voting_key(&self) -> BlsPublicKey {
        BlsPublicKey(self.voting_key.sk_to_pk().serialize())
    }

    pub fn get_identity_key(&self) -> Ed25519PublicKey {
        Ed25519PublicKey(self.identity_key.verification_key().into())
    }

    pub fn get_public_key(&self) -> ValidatorPublicKey {
        ValidatorPublicKey {
            identity_key: self.get_identity_key(),
            voting_key: self.get_voting_key(),
        }
    }

    /// The Ed25519 secret of the identity key, for TLS.
    pub fn get_identity_secret(&self) -> [u8; 32] {
        self.identity_key.to_bytes()
    }

    /// Shows that the holder knows the voting secret, which prevents rogue-key aggregates.
    pub fn prove_possession(&self) -> BlsSignature {
        self.prove_possession_for(&[])
    }

    /// A proof of possession that is valid only with `context`.
    pub(crate) fn prove_possession_for(&self, context: &[u8]) -> BlsSignature {
        let public_key = self.get_voting_key();
        BlsSignature(self.voting_key.sign(&public_key.0, POSSESSION_DOMAIN, context).serialize())
    }
}

impl ValidatorSigner for ValidatorKeys {
    fn sign_vote(&self, message: Digest) -> BlsSignature {
        BlsSignature(self.voting_key.sign(&message.0, SIGNATURE_DOMAIN, &[]).serialize())
    }

    fn sign_identity(&self, message: Digest) -> Ed25519Signature {
        Ed25519Signature(self.identity_key.sign(&message.0).to_bytes())
    }
}

impl TransferKey {
    pub fn from_seed(seed: &[u8; 32]) -> Self {
        Self(SigningKey::from_bytes(seed))
    }

    pub fn get_public_key(&self) -> Ed25519PublicKey {
        Ed25519PublicKey(self.0.verification_key().into())
    }

    pub fn sign_digest(&self, message: Digest) -> Ed25519Signature {
        Ed25519Signature(self.0.sign(&message.0).to_bytes())
    }
}

impl Ed25519PublicKey {
    /// Anyone can sign for a key of small order. This also refuses a non-canonical encoding and a
    /// torsion component, either of which would let one secret pass a duplicate check twice.
    pub fn has_prime_order(&self) -> bool {
        CompressedEdwardsY(self.0).decompress().is_some_and(|point| {
            !point.is_small_order() && point.is_torsion_free() && point.compress().0 == self.0
        })
    }

    pub fn verify_signature(&self, message: Digest, signature: &Ed25519Signature) -> bool {
        VerificationKey::try_from(self.0)
            .is_ok_and(|key| key.verify(&signature.0.into(), &message.0).is_ok())
    }
}

impl BlsPublicKey {
    /// Checks that the key is a non-zero subgroup element and that `proof` shows possession.
    pub fn verify_possession(&self, proof: &BlsSignature) -> bool {
        self.verify_possession_for(&[], proof)
    }

    pub(crate) fn verify_possession_for(&self, context: &[u8], proof: &BlsSignature) -> bool {
        let (Ok(key), Some(proof)) = (min_sig::PublicKey::deserialize(&self.0), parse_vote(proof))
        else {
            return false;
        };
        proof.verify(true, &self.0, POSSESSION_DOMAIN, context, &key, true)
            == BLST_ERROR::BLST_SUCCESS
    }
}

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
            min_sig::PublicKey::deserialize(&record.validator_key?.voting_key.0).ok().map(Arc::new)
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
        self.voting_keys.verify_votes(groups, aggregate)
    }

    fn find_invalid_votes(
        &self,
        message: Digest,
        votes: &[(ValidatorIndex, BlsSignature)],
    ) -> Vec<ValidatorIndex> {
        self.voting_keys.find_invalid_votes(message, votes)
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
