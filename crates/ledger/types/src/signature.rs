//! What a signature covers, and the traits behind which the signature algorithms sit.

use borsh::BorshSerialize;

use crate::limits::FORMAT_VERSION;
use crate::{
    ApprovedChange, BlsSignature, ChangeError, ChangeProposal, Digest, Ed25519PublicKey,
    Ed25519Signature, Epoch, GenesisRoot, MemberIndex, ValidatorIndex,
};

/// The ledger and the epoch in which a signature is valid.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SigningDomain {
    pub genesis_root: GenesisRoot,
    pub epoch: Epoch,
    /// Of all restarts before the epoch that have bound signatures to themselves (rule D6).
    pub restart_digest: Option<Digest>,
}

/// A value that a validator can sign. No two types share a `NAMESPACE`.
pub trait Signable: BorshSerialize + Sized {
    const NAMESPACE: &'static str;
    /// If false, a signature is valid for as long as its key is.
    const IS_BOUND_TO_EPOCH: bool = true;

    /// The digest that a signature of `self` covers.
    fn get_signing_digest(&self, domain: SigningDomain) -> Digest {
        let unbound = SigningDomain::from_genesis(domain.genesis_root);
        let domain = if Self::IS_BOUND_TO_EPOCH { domain } else { unbound };
        domain.compute_digest(Self::NAMESPACE, self)
    }
}

impl SigningDomain {
    /// Epoch 0. Members sign in it for ever, so that a retry sends the same bytes in every epoch.
    pub fn from_genesis(genesis_root: GenesisRoot) -> Self {
        Self { genesis_root, epoch: Epoch(0), restart_digest: None }
    }

    /// Identifies the history in signatures and peer links: the genesis root, until a restart.
    pub fn get_root(self) -> GenesisRoot {
        self.restart_digest.map_or(self.genesis_root, |digest| GenesisRoot(digest.0))
    }

    pub(crate) fn compute_digest(self, namespace: &str, value: &impl BorshSerialize) -> Digest {
        Digest::compute(namespace, &self.bind_value(value))
    }

    pub(crate) fn compute_digests(
        self,
        namespace: &str,
        values: impl Iterator<Item: BorshSerialize>,
    ) -> Vec<Digest> {
        Digest::compute_each(namespace, values.map(|value| self.bind_value(value)))
    }

    fn bind_value(self, value: impl BorshSerialize) -> impl BorshSerialize {
        (FORMAT_VERSION, self.epoch, self.get_root(), value)
    }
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
    /// Checks for each of `items`, which is not empty, that its aggregate sums its validators' signatures of
    /// its message.
    fn verify_aggregates(&self, items: &[(Digest, Vec<ValidatorIndex>, &BlsSignature)]) -> bool {
        items.iter().all(|(message, voters, aggregate)| {
            self.verify_votes(&[(*message, voters.clone())], aggregate)
        })
    }
    /// The voters of those `votes` of `message` without which the others add up to a valid
    /// aggregate. It lists no voter of a valid vote.
    fn find_invalid_votes(
        &self,
        message: Digest,
        votes: &[(ValidatorIndex, BlsSignature)],
    ) -> Vec<ValidatorIndex>;
    fn verify_identity(
        &self,
        validator: ValidatorIndex,
        message: Digest,
        signature: &Ed25519Signature,
    ) -> bool;
}

/// The members' transfer and admin keys. An index outside the registry never verifies.
pub trait RequestScheme: Send + Sync {
    /// True only if all signatures are valid.
    fn verify_requests(&self, items: &[(MemberIndex, Digest, Ed25519Signature)]) -> bool;
    /// Returns `None` if no request of `member` is valid.
    fn get_request_key(&self, member: MemberIndex) -> Option<Ed25519PublicKey>;
    /// Checks each of `changes` as if the valid ones before it had been applied at `now_ms`.
    fn check_changes(
        &self,
        changes: &[ApprovedChange],
        now_ms: u64,
    ) -> Vec<Result<(), ChangeError>>;
    /// The rules on removals and retired keys, which finalized seals of earlier releases may break.
    fn check_new_proposal(&self, proposal: &ChangeProposal) -> Result<(), ChangeError>;
}
