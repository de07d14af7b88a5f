//! Optimistic vote aggregation: check the aggregate first, and search the votes only if it fails.
//!
//! A [`VoteCollector`] does no cryptography. It yields one [`VoteSet`] at a time, which a worker
//! thread turns into an [`Aggregation`].

use std::cmp::Reverse;
use std::fmt::Debug;

use crate::limits::MAX_TIMEOUT_GROUPS;
use crate::{
    BlockStatement, BlsSignature, Certifiable, Certificate, Committee, Complaint, FinalityHeader,
    Signable, SignerSet, TimeoutCertificate, TimeoutStatement, ValidatorIndex, VerificationError,
    Verified, Vote,
};

/// A statement whose votes add up to a certificate.
pub trait Collectable: Signable + Clone + Eq {
    type Certificate: Clone + Debug;
    /// The number of different statements that one certificate may cover.
    const MAX_GROUPS: usize;

    fn count_required_votes(&self, committee: &Committee) -> usize;

    /// `signature` is the sum of the votes of `set`.
    fn create_certificate(
        committee: &Committee,
        set: &VoteSet<Self>,
        signature: BlsSignature,
    ) -> Result<Verified<Self::Certificate>, VerificationError>;
}

/// Holds each validator's latest vote.
#[derive(Clone, Debug)]
pub struct VoteCollector<T> {
    groups: Vec<VoteGroup<T>>,
    voters: SignerSet,
    invalid_voters: SignerSet,
    is_aggregating: bool,
}

/// Unverified votes that suffice for a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct VoteSet<T> {
    /// Not empty.
    groups: Vec<VoteGroup<T>>,
}

#[derive(Clone, Debug)]
pub struct Aggregation<T: Collectable> {
    /// That of the largest group. It identifies the collector.
    pub statement: T,
    /// The error lists the voters whose votes are invalid.
    pub result: Result<Verified<T::Certificate>, Vec<ValidatorIndex>>,
}

pub enum Collected<T: Collectable> {
    Certified(Verified<T::Certificate>),
    /// The votes other than the invalid ones suffice.
    Retry(VoteSet<T>),
    Pending,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub enum AnyVoteSet {
    Ordering(VoteSet<BlockStatement>),
    Timeout(VoteSet<TimeoutStatement>),
    Complaint(VoteSet<Complaint>),
    Finality(VoteSet<FinalityHeader>),
}

#[derive(Clone, Debug)]
pub enum AnyAggregation {
    Ordering(Box<Aggregation<BlockStatement>>),
    Timeout(Box<Aggregation<TimeoutStatement>>),
    Complaint(Box<Aggregation<Complaint>>),
    Finality(Box<Aggregation<FinalityHeader>>),
}

#[derive(Clone, Debug, PartialEq, Eq)]
struct VoteGroup<T> {
    statement: T,
    /// In order of arrival, so that a second search skips those of the first in a few steps.
    votes: Vec<(ValidatorIndex, BlsSignature)>,
}

impl<T> Default for VoteCollector<T> {
    fn default() -> Self {
        let (voters, invalid_voters) = Default::default();
        Self { groups: Vec::new(), voters, invalid_voters, is_aggregating: false }
    }
}

impl<T: Collectable> VoteCollector<T> {
    /// A vote replaces the voter's earlier one for another statement. Answer a returned set with
    /// [`Self::handle_aggregation`].
    pub fn add_vote(
        &mut self,
        committee: &Committee,
        voter: ValidatorIndex,
        Vote { statement, signature }: Vote<T>,
    ) -> Option<VoteSet<T>> {
        if !committee.contains(voter) || self.invalid_voters.contains(voter) {
            return None;
        }
        if self.voters.contains(voter) {
            let has_vote = |group: &VoteGroup<T>| group.votes.iter().any(|vote| vote.0 == voter);
            if self.groups.iter().any(|group| group.statement == statement && has_vote(group)) {
                return None;
            }
            self.remove_votes(&[voter]);
        }
        self.voters.insert(voter);
        let required_count = statement.count_required_votes(committee);
        match self.groups.iter_mut().find(|group| group.statement == statement) {
            Some(group) => group.votes.push((voter, signature)),
            None => self.groups.push(VoteGroup { statement, votes: vec![(voter, signature)] }),
        }
        let may_aggregate = !self.is_aggregating && self.voters.count_signers() >= required_count;
        may_aggregate.then(|| self.start_aggregation(committee)).flatten()
    }

    pub fn handle_aggregation(
        &mut self,
        committee: &Committee,
        aggregation: Aggregation<T>,
    ) -> Collected<T> {
        match aggregation.result {
            Ok(certificate) => Collected::Certified(certificate),
            Err(invalid_voters) => {
                invalid_voters.iter().for_each(|&voter| self.invalid_voters.insert(voter));
                self.remove_votes(&invalid_voters);
                self.start_aggregation(committee).map_or(Collected::Pending, Collected::Retry)
            }
        }
    }

    fn remove_votes(&mut self, voters: &[ValidatorIndex]) {
        let voters = SignerSet::from_iter(voters.iter().copied());
        self.groups.retain_mut(|group| {
            group.votes.retain(|&(voter, _)| !voters.contains(voter));
            !group.votes.is_empty()
        });
    }

    /// The largest groups, if they suffice.
    fn start_aggregation(&mut self, committee: &Committee) -> Option<VoteSet<T>> {
        self.groups.sort_by_key(|group| Reverse(group.votes.len()));
        let largest = &self.groups[..self.groups.len().min(T::MAX_GROUPS)];
        let vote_count: usize = largest.iter().map(|group| group.votes.len()).sum();
        self.is_aggregating = (largest.first())
            .is_some_and(|group| vote_count >= group.statement.count_required_votes(committee));
        self.is_aggregating.then(|| VoteSet { groups: largest.to_vec() })
    }
}

impl<T: Collectable> VoteSet<T> {
    pub fn aggregate(&self, committee: &Committee) -> Aggregation<T> {
        let votes = self.groups.iter().flat_map(|group| &group.votes);
        let signatures: Vec<_> = votes.map(|&(_, signature)| signature).collect();
        let certificate = (committee.scheme().aggregate_votes(&signatures))
            .and_then(|signature| T::create_certificate(committee, self, signature).ok());
        let search_group = |VoteGroup { statement, votes }: &VoteGroup<T>| {
            let message = statement.get_signing_digest(committee.domain());
            committee.scheme().find_invalid_votes(message, votes)
        };
        let result = certificate.ok_or_else(|| self.groups.iter().flat_map(search_group).collect());
        Aggregation { statement: self.groups[0].statement.clone(), result }
    }
}

impl AnyVoteSet {
    pub fn aggregate(&self, committee: &Committee) -> AnyAggregation {
        match self {
            Self::Ordering(set) => AnyAggregation::Ordering(set.aggregate(committee).into()),
            Self::Timeout(set) => AnyAggregation::Timeout(set.aggregate(committee).into()),
            Self::Complaint(set) => AnyAggregation::Complaint(set.aggregate(committee).into()),
            Self::Finality(set) => AnyAggregation::Finality(set.aggregate(committee).into()),
        }
    }
}

impl AnyAggregation {
    pub fn invalid_voters(&self) -> &[ValidatorIndex] {
        let voters = match self {
            Self::Ordering(aggregation) => aggregation.result.as_ref().err(),
            Self::Timeout(aggregation) => aggregation.result.as_ref().err(),
            Self::Complaint(aggregation) => aggregation.result.as_ref().err(),
            Self::Finality(aggregation) => aggregation.result.as_ref().err(),
        };
        voters.map_or(&[], Vec::as_slice)
    }
}

impl<T> VoteGroup<T> {
    fn collect_signers(&self) -> SignerSet {
        self.votes.iter().map(|&(voter, _)| voter).collect()
    }
}

impl<T: Certifiable + Debug> Collectable for T {
    type Certificate = Certificate<T>;
    const MAX_GROUPS: usize = 1;

    fn count_required_votes(&self, committee: &Committee) -> usize {
        self.get_threshold(committee)
    }

    fn create_certificate(
        committee: &Committee,
        set: &VoteSet<Self>,
        signature: BlsSignature,
    ) -> Result<Verified<Certificate<T>>, VerificationError> {
        let group = &set.groups[0];
        let (statement, signers) = (group.statement.clone(), group.collect_signers());
        Certificate { statement, signers, signature }.verify(committee)
    }
}

/// All timeouts in one collector must have the same round, above their `high_round`. The largest
/// groups grow to a quorum, because the collector's next request carries the highest certificate
/// that it has received, and the voters then report that one.
impl Collectable for TimeoutStatement {
    type Certificate = TimeoutCertificate;
    const MAX_GROUPS: usize = MAX_TIMEOUT_GROUPS;

    fn count_required_votes(&self, committee: &Committee) -> usize {
        committee.quorum()
    }

    fn create_certificate(
        committee: &Committee,
        set: &VoteSet<Self>,
        signature: BlsSignature,
    ) -> Result<Verified<TimeoutCertificate>, VerificationError> {
        let convert =
            |group: &VoteGroup<Self>| (group.statement.high_round, group.collect_signers());
        let mut groups: Vec<_> = set.groups.iter().map(convert).collect();
        groups.sort_by_key(|&(high_round, _)| high_round);
        TimeoutCertificate { round: set.groups[0].statement.round, groups, signature }
            .verify(committee)
    }
}
