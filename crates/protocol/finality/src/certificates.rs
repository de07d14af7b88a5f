//! Finality votes, and the certificates near the finalized height.
//!
//! The header of a height is unique, so any collector will do and no view change is needed.

use std::collections::BTreeMap;

use silverbrook_types::limits::MAX_UNFINALIZED_BATCHES;
use silverbrook_types::{
    Ballot, Collected, Committee, FinalityCertificate, FinalityHeader, Height, VerificationError,
    Verified, Vote, VoteCollector,
};

pub struct CertificateStore {
    committee: Committee,
    finalized_height: Height,
    /// Within `MAX_UNFINALIZED_BATCHES` of `finalized_height`, on either side.
    certificates: BTreeMap<Height, Verified<FinalityCertificate>>,
    highest: FinalityCertificate,
    collectors: BTreeMap<Height, VoteCollector<FinalityHeader>>,
}

impl CertificateStore {
    pub fn new(committee: Committee, finalized: Verified<FinalityCertificate>) -> Self {
        let finalized_height = finalized.statement.height;
        Self {
            committee,
            finalized_height,
            highest: (*finalized).clone(),
            certificates: BTreeMap::from([(finalized_height, finalized)]),
            collectors: BTreeMap::new(),
        }
    }

    /// The highest verified certificate, which may be above the finalized height.
    pub fn highest(&self) -> &FinalityCertificate {
        &self.highest
    }

    pub fn get_certified_height(&self) -> Height {
        self.highest.statement.height
    }

    pub fn get_certificate(&self, height: Height) -> Option<&Verified<FinalityCertificate>> {
        self.certificates.get(&height)
    }

    /// The known certificates above `height`, lowest first.
    pub fn iterate_above(&self, height: Height) -> impl Iterator<Item = &FinalityCertificate> {
        self.certificates.range(height.next()..).map(|(_, certificate)| &**certificate)
    }

    pub fn add_vote(
        &mut self,
        ballot: Ballot<Vote<FinalityHeader>>,
    ) -> Collected<FinalityCertificate, FinalityHeader> {
        let height = ballot.vote.statement.height;
        if !self.is_missing(height) {
            return Collected::Pending;
        }
        let collected =
            self.collectors.entry(height).or_default().add_vote(&self.committee, ballot);
        if let Collected::Certified(certificate) = &collected {
            self.insert_certificate(certificate.clone());
        }
        collected
    }

    /// Verifies `certificate` only if it is needed. An error is its sender's fault.
    pub fn add_certificate(
        &mut self,
        certificate: FinalityCertificate,
    ) -> Result<(), VerificationError> {
        let height = certificate.statement.height;
        if self.is_missing(height) || height > self.get_certified_height() {
            self.insert_certificate(certificate.verify(&self.committee)?);
        }
        Ok(())
    }

    pub(crate) fn finalize_height(&mut self, certificate: Verified<FinalityCertificate>) {
        let finalized_height = certificate.statement.height;
        self.insert_certificate(certificate);
        self.finalized_height = finalized_height;
        self.certificates.retain(|&height, _| height + MAX_UNFINALIZED_BATCHES > finalized_height);
    }

    fn is_missing(&self, height: Height) -> bool {
        let window = self.finalized_height.next()..=self.finalized_height + MAX_UNFINALIZED_BATCHES;
        window.contains(&height) && !self.certificates.contains_key(&height)
    }

    fn insert_certificate(&mut self, certificate: Verified<FinalityCertificate>) {
        let height = certificate.statement.height;
        if height > self.get_certified_height() {
            self.highest = (*certificate).clone();
        }
        if self.is_missing(height) {
            self.collectors.remove(&height);
            self.certificates.insert(height, certificate);
        }
    }
}
