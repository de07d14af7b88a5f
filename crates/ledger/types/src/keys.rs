//! Secret keys, and the production signature scheme: BLS12-381 votes and Ed25519 (ZIP-215).

use blst::{BLST_ERROR, MultiPoint, min_sig};
use ed25519_zebra::{SigningKey, VerificationKey, VerificationKeyBytes, batch};
use rayon::prelude::*;

use crate::{
    BlsPublicKey, BlsSignature, Digest, Ed25519PublicKey, Ed25519Signature, Member, MemberIndex,
    RequestScheme, SignatureScheme, ValidatorIndex, ValidatorSigner,
};

const SIGNATURE_DOMAIN: &[u8] = b"BLS_SIG_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";
/// A smaller chunk loses most of the gain of batch verification.
const MIN_SIGNATURES_PER_THREAD: usize = 128;

/// A validator's voting and identity keys, derived from one seed.
pub struct ValidatorKeys {
    voting_key: min_sig::SecretKey,
    identity_key: SigningKey,
}

/// The key with which a member signs requests.
#[derive(Clone)]
pub struct TransferKey(SigningKey);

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

    /// The Ed25519 secret of the identity key, for TLS.
    pub fn get_identity_secret(&self) -> [u8; 32] {
        self.identity_key.to_bytes()
    }

    /// Shows that the holder knows the voting secret, which prevents rogue-key aggregates.
    pub fn prove_possession(&self) -> BlsSignature {
        let public_key = self.get_voting_key();
        BlsSignature(self.voting_key.sign(&public_key.0, POSSESSION_DOMAIN, &[]).serialize())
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
    pub fn verify_signature(&self, message: Digest, signature: &Ed25519Signature) -> bool {
        VerificationKey::try_from(self.0)
            .is_ok_and(|key| key.verify(&signature.0.into(), &message.0).is_ok())
    }
}

impl BlsPublicKey {
    /// Checks that the key is a non-zero subgroup element and that `proof` shows possession.
    pub fn verify_possession(&self, proof: &BlsSignature) -> bool {
        let (Ok(key), Some(proof)) = (min_sig::PublicKey::deserialize(&self.0), parse_vote(proof))
        else {
            return false;
        };
        proof.verify(true, &self.0, POSSESSION_DOMAIN, &[], &key, true) == BLST_ERROR::BLST_SUCCESS
    }
}

/// The validators' public keys. Their proofs of possession are checked when genesis is assembled.
pub(crate) struct ValidatorPublicKeys {
    voting_keys: Vec<min_sig::PublicKey>,
    identity_keys: Vec<Ed25519PublicKey>,
}

/// The members' public keys.
pub(crate) struct MemberPublicKeys(Vec<VerificationKeyBytes>);

impl ValidatorPublicKeys {
    /// Fails with the index of the first member whose voting key is not a curve point.
    pub(crate) fn parse(members: &[Member]) -> Result<Self, usize> {
        let voting_keys = members.iter().enumerate().map(|(index, member)| {
            min_sig::PublicKey::deserialize(&member.voting_key.0).map_err(|_| index)
        });
        Ok(Self {
            voting_keys: voting_keys.collect::<Result<_, _>>()?,
            identity_keys: members.iter().map(|member| member.identity_key).collect(),
        })
    }

    fn sum_voting_keys(&self, validators: &[ValidatorIndex]) -> Option<min_sig::PublicKey> {
        let keys = validators.iter().map(|index| self.voting_keys.get(index.as_usize()).copied());
        let keys: Vec<_> = keys.collect::<Option<_>>()?;
        (!keys.is_empty()).then(|| keys.add().to_public_key())
    }
}

impl SignatureScheme for ValidatorPublicKeys {
    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature> {
        let points: Vec<_> = signatures.iter().map(parse_vote).collect::<Option<_>>()?;
        (!points.is_empty()).then(|| BlsSignature(points.add().to_signature().serialize()))
    }

    fn verify_votes(
        &self,
        groups: &[(Digest, Vec<ValidatorIndex>)],
        aggregate: &BlsSignature,
    ) -> bool {
        let keys: Option<Vec<_>> =
            groups.iter().map(|(_, validators)| self.sum_voting_keys(validators)).collect();
        let (Some(keys), Some(aggregate)) = (keys, parse_vote(aggregate)) else { return false };
        // Members with the secrets `x` and `-x` can form a group whose key is the point at infinity.
        // It contributes nothing to the pairing product, but blst would refuse the whole aggregate.
        let (messages, keys): (Vec<_>, Vec<_>) = (groups.iter().zip(&keys))
            .filter(|(_, key)| **key != min_sig::PublicKey::default())
            .map(|((message, _), key)| (&message.0[..], key))
            .unzip();
        aggregate.aggregate_verify(true, &messages, SIGNATURE_DOMAIN, &keys, false)
            == BLST_ERROR::BLST_SUCCESS
    }

    fn verify_identity(
        &self,
        validator: ValidatorIndex,
        message: Digest,
        signature: &Ed25519Signature,
    ) -> bool {
        let key = self.identity_keys.get(validator.as_usize());
        key.is_some_and(|key| key.verify_signature(message, signature))
    }
}

impl MemberPublicKeys {
    pub(crate) fn new(members: &[Member]) -> Self {
        Self(members.iter().map(|member| member.transfer_key.0.into()).collect())
    }
}

impl RequestScheme for MemberPublicKeys {
    fn verify_requests(&self, items: &[(MemberIndex, Digest, Ed25519Signature)]) -> bool {
        let verify_chunk = |chunk: &[&(MemberIndex, Digest, Ed25519Signature)]| {
            let mut verifier = batch::Verifier::new();
            for (member, message, signature) in chunk {
                let Some(key) = self.0.get(member.as_usize()) else { return false };
                verifier.queue((*key, signature.0.into(), &message.0));
            }
            verifier.verify(rand::rng()).is_ok()
        };
        let mut items: Vec<_> = items.iter().collect();
        if items.len() < 2 * MIN_SIGNATURES_PER_THREAD {
            return verify_chunk(&items);
        }
        // A chunk decompresses each of its keys once, so a member's requests stay together.
        items.sort_unstable_by_key(|(member, _, _)| *member);
        let chunk_length = items.len().div_ceil(rayon::current_num_threads());
        items.par_chunks(chunk_length.max(MIN_SIGNATURES_PER_THREAD)).all(verify_chunk)
    }
}

fn parse_vote(signature: &BlsSignature) -> Option<min_sig::Signature> {
    min_sig::Signature::deserialize(&signature.0).ok()
}
