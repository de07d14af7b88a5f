//! Signature encodings, and the traits behind which the signature algorithms sit.

use borsh::BorshSerialize;

use crate::digest::define_bytes;
use crate::limits::{EPOCH, FORMAT_VERSION};
use crate::{Digest, GenesisRoot, MemberIndex, ValidatorIndex};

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

/// A value that can be signed. No two types share a `NAMESPACE`.
pub trait Signable: BorshSerialize + Sized {
    const NAMESPACE: &'static str;

    /// The digest that a signature of `self` on the ledger `genesis_root` covers.
    fn get_signing_digest(&self, genesis_root: GenesisRoot) -> Digest {
        Digest::compute(Self::NAMESPACE, &(FORMAT_VERSION, EPOCH, genesis_root, self))
    }
}

/// A validator's secret keys. The simulator substitutes a cheap implementation.
pub trait ValidatorSigner: Send + Sync {
    /// Signs with the aggregatable voting key.
    fn sign_vote(&self, message: Digest) -> BlsSignature;
    /// Signs with the identity key.
    fn sign_identity(&self, message: Digest) -> Ed25519Signature;
}

/// The validators' public keys. An index outside the committee never verifies.
pub trait SignatureScheme: Send + Sync {
    /// Returns `None` if `signatures` is empty or one of them does not parse.
    fn aggregate_votes(&self, signatures: &[BlsSignature]) -> Option<BlsSignature>;
    /// Checks that `aggregate` sums, for each group, its validators' signatures of its message.
    fn verify_votes(
        &self,
        groups: &[(Digest, Vec<ValidatorIndex>)],
        aggregate: &BlsSignature,
    ) -> bool;
    fn verify_identity(
        &self,
        validator: ValidatorIndex,
        message: Digest,
        signature: &Ed25519Signature,
    ) -> bool;
}

/// The members' transfer keys. An index outside the registry never verifies.
pub trait RequestScheme: Send + Sync {
    /// True only if all signatures are valid.
    fn verify_requests(&self, items: &[(MemberIndex, Digest, Ed25519Signature)]) -> bool;
}
