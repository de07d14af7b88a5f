//! The validator set: thresholds, and verification of what its members sign.

use std::ops::Deref;
use std::sync::Arc;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::keys::ValidatorPublicKeys;
use crate::{
    Digest, Ed25519Signature, GenesisDescriptor, GenesisError, GenesisRoot, LedgerId, Signable,
    SignatureScheme, ValidatorIndex, ValidatorSigner,
};

/// Cheap to clone.
#[derive(Clone)]
pub struct Committee {
    ledger: LedgerId,
    size: u16,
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
}

impl Committee {
    pub fn new(genesis: &GenesisDescriptor) -> Result<Self, GenesisError> {
        genesis.validate()?;
        let keys = ValidatorPublicKeys::parse(&genesis.members).map_err(GenesisError::VotingKey)?;
        let size = genesis.members.len() as u16;
        Ok(Self::with_scheme(LedgerId::new(genesis), size, Arc::new(keys)))
    }

    pub fn with_scheme(ledger: LedgerId, size: u16, scheme: Arc<dyn SignatureScheme>) -> Self {
        Self { ledger, size, scheme }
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

    pub fn size(&self) -> usize {
        self.size.into()
    }

    /// More than two thirds of the validators.
    pub fn quorum(&self) -> usize {
        2 * self.size() / 3 + 1
    }

    /// The number of faulty validators that the ledger tolerates.
    pub fn max_faulty(&self) -> usize {
        self.size() - self.quorum()
    }

    pub fn validators(&self) -> impl Iterator<Item = ValidatorIndex> + use<> {
        (0..self.size).map(ValidatorIndex)
    }

    /// The leaders of the terms from 0 on. The order then repeats.
    pub fn compute_leader_order(&self) -> Vec<ValidatorIndex> {
        self.shuffle_validators("leader order")
    }

    /// All validators in a pseudorandom order that depends only on genesis and `domain`.
    pub fn shuffle_validators(&self, domain: &str) -> Vec<ValidatorIndex> {
        let mut validators: Vec<_> = self.validators().collect();
        validators
            .sort_by_cached_key(|index| Digest::compute(domain, &(self.genesis_root(), index)));
        validators
    }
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
        genesis_root: GenesisRoot,
        signer: ValidatorIndex,
        keys: &dyn ValidatorSigner,
    ) -> Self {
        let signature = keys.sign_identity(value.get_signing_digest(genesis_root));
        Self { value, signer, signature }
    }

    pub fn verify_signature(&self, committee: &Committee) -> Result<(), VerificationError> {
        let message = self.value.get_signing_digest(committee.genesis_root());
        let is_valid = committee.scheme.verify_identity(self.signer, message, &self.signature);
        is_valid.then_some(()).ok_or(VerificationError::Signature(T::NAMESPACE))
    }
}
