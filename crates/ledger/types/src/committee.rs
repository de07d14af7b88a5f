//! The validator set of one epoch: thresholds, and verification of what its members sign.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Certificate, Digest, Ed25519Signature, Epoch, EpochState, FinalityCertificate, FinalityHeader,
    GenesisDescriptor, GenesisError, GenesisRoot, LedgerId, Seal, Signable, SignatureScheme,
    SigningDomain, ValidatorIndex, ValidatorSigner,
};

/// Cheap to clone.
#[derive(Clone)]
pub struct Committee {
    ledger: LedgerId,
    epoch: Epoch,
    restart_digest: Option<Digest>,
    follows_binding_restart: bool,
    /// The members whose approvals this copy of that restart holds. Other copies may hold others.
    restart_approvers: Arc<[ValidatorIndex]>,
    /// In increasing order.
    validators: Arc<[ValidatorIndex]>,
    /// Of the last height before the epoch.
    pub(crate) start_certificate: Arc<Verified<FinalityCertificate>>,
    /// The leader that ordered the previous epoch's seal.
    sealing_leader: Option<ValidatorIndex>,
    /// The validators that the seal has admitted, or given a new key. They are still starting.
    newcomers: Arc<[ValidatorIndex]>,
    scheme: Arc<dyn SignatureScheme>,
}

/// A value whose signatures were checked against a [`Committee`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Verified<T>(pub(crate) T);

/// A value signed with a validator's identity key.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Signed<T> {
    pub value: T,
    pub signer: ValidatorIndex,
    pub signature: Ed25519Signature,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum VerificationError {
    #[error("certificate has {actual} signers, but needs {expected}")]
    TooFewSigners { actual: usize, expected: usize },
    #[error("signer set is not a canonical set of validators below {0}")]
    SignerSet(usize),
    #[error("invalid signature on {0}")]
    Signature(&'static str),
    #[error("malformed {0}")]
    Malformed(&'static str),
    #[error("epoch {0} is unknown: the seals that lead to it are missing")]
    UnknownEpoch(Epoch),
    #[error("the certified height is not one of epoch {0}")]
    OutsideEpoch(Epoch),
}

impl Committee {
    /// The committee of epoch 0. [`crate::EpochHistory`] has those of all epochs.
    pub fn new(genesis: &GenesisDescriptor) -> Result<Self, GenesisError> {
        Ok(EpochState::from_genesis(genesis)?.committee)
    }

    /// A committee of epoch 0.
    pub fn with_scheme(ledger: LedgerId, size: u16, scheme: Arc<dyn SignatureScheme>) -> Self {
        let start_certificate =
            Arc::new(Certificate::without_signers(FinalityHeader::genesis(ledger)));
        let validators = (0..size).map(ValidatorIndex).collect();
        let (epoch, restart_digest, sealing_leader, newcomers) = Default::default();
        Self {
            ledger,
            epoch,
            restart_digest,
            follows_binding_restart: false,
            restart_approvers: Arc::default(),
            validators,
            start_certificate,
            sealing_leader,
            newcomers,
            scheme,
        }
    }

    /// The committee of the next epoch, which follows the height of `last_certificate`.
    pub fn create_successor(
        &self,
        last_certificate: Verified<FinalityCertificate>,
        seal: &Seal,
        validators: impl IntoIterator<Item = ValidatorIndex>,
        scheme: Arc<dyn SignatureScheme>,
    ) -> Self {
        let validators: Arc<[_]> = BTreeSet::from_iter(validators).into_iter().collect();
        let admitted = validators.iter().copied().filter(|&validator| !self.contains(validator));
        let restart_digest = seal.find_binding_restart().map(|proposal| {
            Digest::compute("restart", &(self.domain().get_root(), self.epoch, proposal))
        });
        Self {
            ledger: self.ledger,
            epoch: self.epoch.next(),
            restart_digest: restart_digest.or(self.restart_digest),
            follows_binding_restart: restart_digest.is_some(),
            restart_approvers: (seal.changes.iter().filter(|_| restart_digest.is_some()))
                .flat_map(|change| &change.approvals)
                .map(|approval| approval.member.into())
                .collect(),
            start_certificate: Arc::new(last_certificate),
            sealing_leader: Some(seal.leader),
            newcomers: admitted.chain(seal.iterate_rekeyed()).collect(),
            validators,
            scheme,
        }
    }

    pub fn genesis_root(&self) -> GenesisRoot {
        self.ledger.genesis_root
    }

    pub fn ledger(&self) -> LedgerId {
        self.ledger
    }

    pub fn scheme(&self) -> &dyn SignatureScheme {
        &*self.scheme
    }

    pub fn epoch(&self) -> Epoch {
        self.epoch
    }

    /// Whether the epoch begins with a restart to which its signatures are bound.
    pub fn follows_binding_restart(&self) -> bool {
        self.follows_binding_restart
    }

    /// Empty unless the epoch begins with a restart to which its signatures are bound.
    pub fn get_restart_approvers(&self) -> &[ValidatorIndex] {
        &self.restart_approvers
    }

    pub fn domain(&self) -> SigningDomain {
        SigningDomain {
            genesis_root: self.genesis_root(),
            epoch: self.epoch,
            restart_digest: self.restart_digest,
        }
    }

    /// The header that the epoch's first height extends: that of genesis, or the previous epoch's last.
    pub fn start_header(&self) -> &FinalityHeader {
        &self.start_certificate.statement
    }

    /// The number of validators.
    pub fn size(&self) -> usize {
        self.validators.len()
    }

    /// The length of a table that is indexed by validator. It exceeds the size after a removal.
    pub fn index_count(&self) -> usize {
        self.validators.last().map_or(0, |last| last.as_usize() + 1)
    }

    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        self.get_position(validator).is_some()
    }

    /// The number of validators with a lower index.
    pub fn get_position(&self, validator: ValidatorIndex) -> Option<usize> {
        self.validators.binary_search(&validator).ok()
    }

    pub fn get_validator(&self, position: usize) -> Option<ValidatorIndex> {
        self.validators.get(position).copied()
    }

    pub fn quorum(&self) -> usize {
        compute_quorum(self.size())
    }

    /// The number of faulty validators that the ledger tolerates.
    pub fn max_faulty(&self) -> usize {
        self.size() - self.quorum()
    }

    pub fn validators(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        let validators = self.validators.clone();
        (0..validators.len()).map(move |position| validators[position])
    }

    /// Whether `validator` has voted in the previous epoch with the key that it has in this one.
    pub fn is_continuing(&self, validator: ValidatorIndex) -> bool {
        self.contains(validator) && !self.newcomers.contains(&validator)
    }

    /// The leaders of the terms from 0 on. The order then repeats. It is the same cycle in every
    /// epoch, and starts at the first continuing validator from the sealing leader on.
    pub fn compute_leader_order(&self) -> Vec<ValidatorIndex> {
        const DOMAIN: &str = "leader order";
        let mut order = self.shuffle_validators(DOMAIN);
        if let Some(leader) = self.sealing_leader {
            let rank = self.compute_rank(DOMAIN, leader);
            let position = order.partition_point(|&other| self.compute_rank(DOMAIN, other) < rank);
            order.rotate_left(position);
            let position = order.iter().position(|&validator| self.is_continuing(validator));
            order.rotate_left(position.unwrap_or(0));
        }
        order
    }

    /// All validators in a pseudorandom order that depends only on genesis and `domain`.
    pub fn shuffle_validators(&self, domain: &str) -> Vec<ValidatorIndex> {
        let mut validators: Vec<_> = self.validators().collect();
        validators.sort_by_cached_key(|&validator| self.compute_rank(domain, validator));
        validators
    }

    fn compute_rank(&self, domain: &str, validator: ValidatorIndex) -> Digest {
        Digest::compute(domain, &(self.genesis_root(), validator))
    }
}

/// More than two thirds of `validator_count`.
pub fn compute_quorum(validator_count: usize) -> usize {
    2 * validator_count / 3 + 1
}

impl<T> Verified<T> {
    pub fn into_inner(self) -> T {
        self.0
    }
}

impl<T> Deref for Verified<T> {
    type Target = T;

    fn deref(&self) -> &T {
        &self.0
    }
}

impl<T: Signable> Signed<T> {
    pub fn new(
        value: T,
        domain: SigningDomain,
        signer: ValidatorIndex,
        keys: &dyn ValidatorSigner,
    ) -> Self {
        let signature = keys.sign_identity(value.get_signing_digest(domain));
        Self { value, signer, signature }
    }

    /// Names no validator, and fails [`Self::verify_signature`].
    pub fn without_signer(value: T) -> Self {
        Self { value, signer: ValidatorIndex(u16::MAX), signature: Default::default() }
    }

    pub fn verify_signature(&self, committee: &Committee) -> Result<(), VerificationError> {
        let message = self.value.get_signing_digest(committee.domain());
        let is_valid = committee.scheme.verify_identity(self.signer, message, &self.signature);
        is_valid.then_some(()).ok_or(VerificationError::Signature(T::NAMESPACE))
    }
}
