//! The validator set of one epoch: thresholds, and verification of what its members sign.

use std::collections::BTreeSet;
use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{
    Certificate, Digest, Ed25519Signature, Epoch, EpochState, FinalityCertificate, FinalityHeader,
    GenesisDescriptor, GenesisError, GenesisRoot, LedgerId, Signable, SignatureScheme,
    SigningDomain, ValidatorIndex, ValidatorSigner,
};

/// Cheap to clone.
#[derive(Clone)]
pub struct Committee {
    ledger: LedgerId,
    epoch: Epoch,
    /// In increasing order.
    validators: Arc<[ValidatorIndex]>,
    /// Of the last height before the epoch.
    pub(crate) start_certificate: Arc<Verified<FinalityCertificate>>,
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
        Self { ledger, epoch: Epoch(0), validators, start_certificate, scheme }
    }

    /// The committee of the next epoch, which follows the height of `last_certificate`.
    pub fn create_successor(
        &self,
        last_certificate: Verified<FinalityCertificate>,
        validators: impl IntoIterator<Item = ValidatorIndex>,
        scheme: Arc<dyn SignatureScheme>,
    ) -> Self {
        let validators = BTreeSet::from_iter(validators).into_iter().collect();
        let (epoch, start_certificate) = (self.epoch.next(), Arc::new(last_certificate));
        Self { ledger: self.ledger, epoch, validators, start_certificate, scheme }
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

    pub fn domain(&self) -> SigningDomain {
        SigningDomain { genesis_root: self.genesis_root(), epoch: self.epoch }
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

    /// The leaders of the terms from 0 on. The order then repeats. Each epoch starts it one
    /// position later, so that a leader cannot keep its term by sealing.
    pub fn compute_leader_order(&self) -> Vec<ValidatorIndex> {
        let mut order = self.shuffle_validators("leader order");
        order.rotate_left(self.epoch.as_usize() % self.size().max(1));
        order
    }

    /// All validators in a pseudorandom order that depends only on genesis and `domain`.
    pub fn shuffle_validators(&self, domain: &str) -> Vec<ValidatorIndex> {
        let mut validators: Vec<_> = self.validators().collect();
        validators
            .sort_by_cached_key(|index| Digest::compute(domain, &(self.genesis_root(), index)));
        validators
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

    pub fn verify_signature(&self, committee: &Committee) -> Result<(), VerificationError> {
        let message = self.value.get_signing_digest(committee.domain());
        let is_valid = committee.scheme.verify_identity(self.signer, message, &self.signature);
        is_valid.then_some(()).ok_or(VerificationError::Signature(T::NAMESPACE))
    }
}
