//! Secret keys, public keys and single signatures: BLS12-381 for votes, and Ed25519 (ZIP-215).

use blst::{BLST_ERROR, min_sig};
use curve25519_dalek::edwards::CompressedEdwardsY;
use ed25519_zebra::{SigningKey, VerificationKey};

use crate::bls::{SIGNATURE_DOMAIN, parse_vote};
use crate::{Digest, define_bytes};

const POSSESSION_DOMAIN: &[u8] = b"BLS_POP_BLS12381G1_XMD:SHA-256_SSWU_RO_POP_";

define_bytes!(Ed25519PublicKey[32]);
define_bytes!(Ed25519Signature[64]);
define_bytes!(
    /// An uncompressed BLS12-381 public key, so that loading 400 of them takes no square roots.
    BlsPublicKey[192]
);
define_bytes!(
    /// An uncompressed BLS12-381 signature or aggregate, which parses 50 times faster than a
    /// compressed one.
    BlsSignature[96]
);

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ValidatorPublicKey {
    pub identity_key: Ed25519PublicKey,
    pub voting_key: BlsPublicKey,
}

/// A validator's secret keys. The simulator substitutes a cheap implementation.
pub trait ValidatorSigner: Send + Sync {
    /// Signs with the aggregatable voting key.
    fn sign_vote(&self, message: Digest) -> BlsSignature;
    /// Signs with the identity key.
    fn sign_identity(&self, message: Digest) -> Ed25519Signature;
}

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
    pub fn prove_possession_for(&self, context: &[u8]) -> BlsSignature {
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

    pub fn verify_possession_for(&self, context: &[u8], proof: &BlsSignature) -> bool {
        let (Ok(key), Some(proof)) = (min_sig::PublicKey::deserialize(&self.0), parse_vote(proof))
        else {
            return false;
        };
        proof.verify(true, &self.0, POSSESSION_DOMAIN, context, &key, true)
            == BLST_ERROR::BLST_SUCCESS
    }
}
