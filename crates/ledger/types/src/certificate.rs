//! Aggregated signatures of one statement by a set of validators.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::MAX_MEMBERS;
use crate::{
    BlsSignature, Committee, Digest, Signable, ValidatorIndex, VerificationError, Verified,
    read_vector,
};

/// A statement that validators vote on.
pub trait Certifiable: Signable + Clone + Eq {
    /// The number of signers that a certificate needs.
    fn get_threshold(&self, committee: &Committee) -> usize {
        committee.quorum()
    }

    /// The certificate from which the epoch of `committee` starts. It holds by definition.
    fn get_start_certificate(_committee: &Committee) -> Option<Verified<Certificate<Self>>> {
        None
    }

    /// Whether `committee` is the one that may certify the statement.
    fn is_in_epoch(&self, _committee: &Committee) -> bool {
        true
    }
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certificate<T> {
    pub statement: T,
    pub signers: SignerSet,
    pub signature: BlsSignature,
}

/// One validator's share of a [`Certificate`]. The authenticated link identifies the signer.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Vote<T> {
    pub statement: T,
    pub signature: BlsSignature,
}

/// The sum of any number of votes. It proves nothing, and adds up with others to a [`Certificate`].
pub type VoteSum<T> = Certificate<T>;

/// A bitmap of validators, least significant bit first, without trailing zero bytes.
#[derive(Clone, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct SignerSet(#[borsh(deserialize_with = "deserialize_bitmap")] Vec<u8>);

impl<T: Certifiable> Certificate<T> {
    pub fn verify(self, committee: &Committee) -> Result<Verified<Self>, VerificationError> {
        // Validators may hold different certificates of the seal that started their epoch.
        if let Some(start) = T::get_start_certificate(committee)
            && start.statement == self.statement
            && (*start == self || start.signers.count_signers() > 0)
        {
            return Ok(start);
        }
        if !committee.scheme().verify_votes(&[self.check_signers(committee)?], &self.signature) {
            return Err(VerificationError::Signature(T::NAMESPACE));
        }
        Ok(Verified(self))
    }

    /// Like [`Self::verify`] for each, in half the time. None may be the start certificate of `committee`.
    pub fn verify_all(
        certificates: &[&Self],
        committee: &Committee,
    ) -> Result<(), VerificationError> {
        let mut items = Vec::with_capacity(certificates.len());
        for certificate in certificates {
            let (message, signers) = certificate.check_signers(committee)?;
            items.push((message, signers, &certificate.signature));
        }
        let is_valid = items.is_empty() || committee.scheme().verify_aggregates(&items);
        is_valid.then_some(()).ok_or(VerificationError::Signature(T::NAMESPACE))
    }

    /// Checks all but the signature. Returns what must have been signed, and by whom.
    fn check_signers(
        &self,
        committee: &Committee,
    ) -> Result<(Digest, Vec<ValidatorIndex>), VerificationError> {
        if !self.statement.is_in_epoch(committee) {
            return Err(VerificationError::OutsideEpoch(committee.epoch()));
        }
        let signers = self.signers.decode(committee)?;
        let expected = self.statement.get_threshold(committee);
        if signers.len() < expected {
            return Err(VerificationError::TooFewSigners { actual: signers.len(), expected });
        }
        Ok((self.statement.get_signing_digest(committee.domain()), signers))
    }

    pub(crate) fn without_signers(statement: T) -> Verified<Self> {
        Verified(Self { statement, signers: SignerSet::default(), signature: Default::default() })
    }
}

fn deserialize_bitmap(reader: &mut impl std::io::Read) -> std::io::Result<Vec<u8>> {
    read_vector(reader, "length of a signer set", MAX_MEMBERS.div_ceil(8))
}

impl SignerSet {
    pub fn insert(&mut self, validator: ValidatorIndex) {
        let byte_index = validator.as_usize() / 8;
        self.0.resize(self.0.len().max(byte_index + 1), 0);
        self.0[byte_index] |= 1 << (validator.0 % 8);
    }

    pub fn remove(&mut self, validator: ValidatorIndex) {
        if let Some(byte) = self.0.get_mut(validator.as_usize() / 8) {
            *byte &= !(1 << (validator.0 % 8));
        }
        while self.0.pop_if(|byte| *byte == 0).is_some() {}
    }

    pub fn contains(&self, validator: ValidatorIndex) -> bool {
        self.0.get(validator.as_usize() / 8).is_some_and(|byte| byte >> (validator.0 % 8) & 1 == 1)
    }

    pub fn count_signers(&self) -> usize {
        self.0.iter().map(|byte| byte.count_ones() as usize).sum()
    }

    pub fn iterate_signers(&self) -> impl Iterator<Item = ValidatorIndex> {
        let indices = (0..8 * self.0.len()).map(|index| ValidatorIndex(index as u16));
        indices.filter(|&validator| self.contains(validator))
    }

    pub fn insert_all(&mut self, other: &Self) {
        self.0.resize(self.0.len().max(other.0.len()), 0);
        self.0.iter_mut().zip(&other.0).for_each(|(byte, other)| *byte |= other);
    }

    /// The size of the intersection with `other`.
    pub fn count_common(&self, other: &Self) -> usize {
        self.0.iter().zip(&other.0).map(|(byte, other)| (byte & other).count_ones() as usize).sum()
    }

    /// Lists the validators, refusing a second encoding and bits outside `committee`.
    pub fn decode(&self, committee: &Committee) -> Result<Vec<ValidatorIndex>, VerificationError> {
        let signers: Vec<_> = committee.validators().filter(|&v| self.contains(v)).collect();
        let is_canonical = signers.iter().copied().collect::<Self>() == *self;
        is_canonical.then_some(signers).ok_or(VerificationError::SignerSet(committee.size()))
    }
}

impl FromIterator<ValidatorIndex> for SignerSet {
    fn from_iter<I: IntoIterator<Item = ValidatorIndex>>(validators: I) -> Self {
        let mut set = Self::default();
        validators.into_iter().for_each(|validator| set.insert(validator));
        set
    }
}
