//! Finality votes, and the certificates near the finalized height.
//!
//! At most one header of a height gets a quorum of votes, so any collector will do.

use std::collections::BTreeMap;

use silverbrook_types::limits::MAX_UNFINALIZED_BATCHES;
use silverbrook_types::{
    Aggregation, Collected, Committee, FinalityCertificate, FinalityHeader, Height, ValidatorIndex,
    Verified, Vote, VoteCollector, VoteSet, VoteSum,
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

    /// The highest height up to which each is finalized or has a certificate.
    pub fn get_contiguous_height(&self) -> Height {
        let mut height = self.finalized_height;
        while self.certificates.contains_key(&height.next()) {
            height = height.next();
        }
        height
    }

    pub fn get_certificate(&self, height: Height) -> Option<&Verified<FinalityCertificate>> {
        self.certificates.get(&height)
    }

    /// The known certificates above `height`, lowest first.
    pub fn iterate_above(&self, height: Height) -> impl Iterator<Item = &FinalityCertificate> {
        self.certificates.range(height.next()..).map(|(_, certificate)| &**certificate)
    }

    /// Aggregate a returned set off this thread, and answer with [`Self::handle_aggregation`].
    pub fn add_vote(
        &mut self,
        voter: ValidatorIndex,
        vote: Vote<FinalityHeader>,
    ) -> Option<VoteSet<FinalityHeader>> {
        let height = Some(vote.statement.height).filter(|&height| self.is_missing(height))?;
        self.collectors.entry(height).or_default().add_vote(&self.committee, voter, vote)
    }

    /// Like [`Self::add_vote`]. `None` unless `sum` is new. See [`VoteCollector::add_sum`].
    pub fn add_sum(
        &mut self,
        sender: ValidatorIndex,
        sum: VoteSum<FinalityHeader>,
    ) -> Option<Option<VoteSet<FinalityHeader>>> {
        let height = Some(sum.statement.height).filter(|&height| self.is_missing(height))?;
        let votes = self.collectors.entry(height).or_default();
        votes.is_new_sum(sender, &sum).then(|| votes.add_sum(&self.committee, sender, sum))
    }

    /// The votes of the heights without a certificate, lowest first.
    pub fn iterate_votes(&mut self) -> impl Iterator<Item = &mut VoteCollector<FinalityHeader>> {
        self.collectors.values_mut()
    }

    pub fn handle_aggregation(
        &mut self,
        aggregation: Aggregation<FinalityHeader>,
    ) -> Collected<FinalityHeader> {
        let Some(votes) = self.collectors.get_mut(&aggregation.statement.height) else {
            return Collected::Pending;
        };
        let collected = votes.handle_aggregation(&self.committee, aggregation);
        if let Collected::Certified(certificate) = &collected {
            self.insert_certificate(certificate.clone());
        }
        collected
    }

    /// Whether `certificate` is worth verifying.
    pub fn is_new(&self, certificate: &FinalityCertificate) -> bool {
        let height = certificate.statement.height;
        self.is_missing(height) || height > self.get_certified_height()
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

    pub fn insert_certificate(&mut self, certificate: Verified<FinalityCertificate>) {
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
