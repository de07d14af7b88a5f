//! Optimistic vote aggregation: check the aggregate first, and search the votes only if it fails.
//!
//! A [`VoteCollector`] does no cryptography. It yields one [`VoteSet`] at a time, which a worker
//! thread turns into an [`Aggregation`]. Besides single votes, it takes the sums of other collectors.

use std::cmp::Reverse;
use std::fmt::Debug;

use crate::limits::MAX_TIMEOUT_GROUPS;
use crate::{
    BlockStatement, BlsSignature, Certifiable, Certificate, Committee, Complaint, FinalityHeader,
    Signable, SignerSet, TimeoutCertificate, TimeoutStatement, ValidatorIndex, VerificationError,
    Verified, Vote, VoteSum,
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

/// Holds each validator's latest vote, and its latest sum of votes.
#[derive(Clone, Debug)]
pub struct VoteCollector<T> {
    groups: Vec<VoteGroup<T>>,
    /// Includes every signer of a vote or a sum in `groups`.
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
    /// The error lists the senders of invalid votes and sums.
    pub result: Result<Verified<T::Certificate>, Vec<ValidatorIndex>>,
}

/// Unverified single votes for one statement, which need not suffice for a certificate.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct PartialVoteSet<T> {
    statement: T,
    votes: Vec<(ValidatorIndex, BlsSignature)>,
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
    /// Each with its sender, largest first. In a [`VoteSet`], no validator has signed two summands.
    sums: Vec<(ValidatorIndex, SignerSet, BlsSignature)>,
    /// Whether a vote has arrived since the last [`PartialVoteSet`].
    has_new_vote: bool,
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
            self.groups.iter_mut().for_each(|group| group.votes.retain(|vote| vote.0 != voter));
        }
        self.voters.insert(voter);
        let required_count = statement.count_required_votes(committee);
        let group = self.find_group(statement);
        group.votes.push((voter, signature));
        group.has_new_vote = true;
        self.try_start_aggregation(committee, required_count)
    }

    /// Whether `sum` would replace no sum of `sender`, or a smaller one, or one of another statement.
    pub fn is_new_sum(&self, sender: ValidatorIndex, sum: &VoteSum<T>) -> bool {
        let groups = self.groups.iter().filter(|group| group.statement == sum.statement);
        let earlier = groups.flat_map(|group| &group.sums).find(|earlier| earlier.0 == sender);
        earlier.is_none_or(|earlier| earlier.1.count_signers() < sum.signers.count_signers())
    }

    /// Like [`Self::add_vote`]. Of sums that overlap, only the largest counts, so the caller has to
    /// confine each `sender` to a set of signers that equals or avoids every other sender's.
    pub fn add_sum(
        &mut self,
        committee: &Committee,
        sender: ValidatorIndex,
        sum: VoteSum<T>,
    ) -> Option<VoteSet<T>> {
        if self.invalid_voters.contains(sender) || !self.is_new_sum(sender, &sum) {
            return None;
        }
        self.groups.iter_mut().for_each(|group| group.sums.retain(|sum| sum.0 != sender));
        self.voters.insert_all(&sum.signers);
        let required_count = sum.statement.count_required_votes(committee);
        let sums = &mut self.find_group(sum.statement).sums;
        sums.push((sender, sum.signers, sum.signature));
        sums.sort_by_cached_key(|sum| Reverse(sum.1.count_signers()));
        self.try_start_aggregation(committee, required_count)
    }

    /// The single votes of `members`, if one is new. They are for the statement for which `collector`
    /// has voted, and before that for the one with the most votes.
    pub fn take_partial_set(
        &mut self,
        collector: ValidatorIndex,
        members: &SignerSet,
    ) -> Option<PartialVoteSet<T>> {
        let group = self.groups.iter_mut().max_by_key(|group| {
            (group.votes.iter().any(|vote| vote.0 == collector), group.votes.len())
        })?;
        std::mem::take(&mut group.has_new_vote).then_some(())?;
        let votes: Vec<_> =
            group.votes.iter().filter(|vote| members.contains(vote.0)).copied().collect();
        (!votes.is_empty()).then(|| PartialVoteSet { statement: group.statement.clone(), votes })
    }

    pub fn handle_aggregation(
        &mut self,
        committee: &Committee,
        aggregation: Aggregation<T>,
    ) -> Collected<T> {
        match aggregation.result {
            Ok(certificate) => Collected::Certified(certificate),
            Err(invalid_voters) => {
                self.exclude_voters(&invalid_voters);
                self.start_aggregation(committee).map_or(Collected::Pending, Collected::Retry)
            }
        }
    }

    /// Drops the votes and sums that `voters` have sent, and refuses their later ones.
    pub fn exclude_voters(&mut self, voters: &[ValidatorIndex]) {
        voters.iter().for_each(|&voter| self.invalid_voters.insert(voter));
        for group in &mut self.groups {
            group.votes.retain(|vote| !self.invalid_voters.contains(vote.0));
            group.sums.retain(|sum| !self.invalid_voters.contains(sum.0));
        }
    }

    /// Creates the group if it is missing, and drops the empty ones.
    fn find_group(&mut self, statement: T) -> &mut VoteGroup<T> {
        self.groups.retain(|group| !group.votes.is_empty() || !group.sums.is_empty());
        let index = self.groups.iter().position(|group| group.statement == statement);
        let index = index.unwrap_or_else(|| {
            let (votes, sums, has_new_vote) = Default::default();
            self.groups.push(VoteGroup { statement, votes, sums, has_new_vote });
            self.groups.len() - 1
        });
        &mut self.groups[index]
    }

    fn try_start_aggregation(
        &mut self,
        committee: &Committee,
        required_count: usize,
    ) -> Option<VoteSet<T>> {
        let may_aggregate = !self.is_aggregating && self.voters.count_signers() >= required_count;
        may_aggregate.then(|| self.start_aggregation(committee)).flatten()
    }

    /// The largest groups, if they suffice. Sums are unverified, so several groups may seem to.
    fn start_aggregation(&mut self, committee: &Committee) -> Option<VoteSet<T>> {
        let groups = self.groups.iter().map(VoteGroup::select_disjoint);
        let mut groups: Vec<_> = groups.filter(|group| group.count_votes() > 0).collect();
        groups.sort_by_cached_key(|group| Reverse(group.count_votes()));
        groups.truncate(T::MAX_GROUPS);
        let vote_count: usize = groups.iter().map(VoteGroup::count_votes).sum();
        self.is_aggregating = (groups.first())
            .is_some_and(|group| vote_count >= group.statement.count_required_votes(committee));
        self.is_aggregating.then_some(VoteSet { groups })
    }
}

impl<T: Collectable> VoteSet<T> {
    pub fn aggregate(&self, committee: &Committee) -> Aggregation<T> {
        let votes = self.groups.iter().flat_map(|group| &group.votes);
        let sums = self.groups.iter().flat_map(|group| &group.sums);
        let signatures: Vec<_> = votes.map(|vote| vote.1).chain(sums.map(|sum| sum.2)).collect();
        let certificate = (committee.scheme().aggregate_votes(&signatures))
            .and_then(|signature| T::create_certificate(committee, self, signature).ok());
        let search_group = |group: &VoteGroup<T>| group.find_invalid_senders(committee);
        Aggregation {
            statement: self.groups[0].statement.clone(),
            result: certificate.ok_or_else(|| self.groups.iter().flat_map(search_group).collect()),
        }
    }
}

impl<T: Collectable> PartialVoteSet<T> {
    /// The verified sum of the valid votes. Appends the other voters to `invalid_voters`.
    pub fn compute_sum(
        mut self,
        committee: &Committee,
        invalid_voters: &mut Vec<ValidatorIndex>,
    ) -> Option<VoteSum<T>> {
        self.votes.retain(|vote| !invalid_voters.contains(&vote.0));
        let (scheme, message) =
            (committee.scheme(), self.statement.get_signing_digest(committee.domain()));
        let add_votes = |votes: &[(ValidatorIndex, BlsSignature)]| {
            let (voters, signatures): (Vec<_>, Vec<_>) = votes.iter().copied().unzip();
            let signers = voters.iter().copied().collect();
            let signature = scheme.aggregate_votes(&signatures)?;
            scheme.verify_votes(&[(message, voters)], &signature).then_some((signers, signature))
        };
        let (signers, signature) = add_votes(&self.votes).or_else(|| {
            invalid_voters.extend(scheme.find_invalid_votes(message, &self.votes));
            self.votes.retain(|vote| !invalid_voters.contains(&vote.0));
            add_votes(&self.votes)
        })?;
        Some(VoteSum { statement: self.statement, signers, signature })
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

impl<T: Collectable> VoteGroup<T> {
    fn collect_signers(&self) -> SignerSet {
        let mut signers: SignerSet = self.votes.iter().map(|&(voter, _)| voter).collect();
        self.sums.iter().for_each(|sum| signers.insert_all(&sum.1));
        signers
    }

    /// Exact only without an overlap.
    fn count_votes(&self) -> usize {
        self.votes.len() + self.sums.iter().map(|sum| sum.1.count_signers()).sum::<usize>()
    }

    /// The sums that overlap no larger one, and the votes that those lack.
    fn select_disjoint(&self) -> Self {
        let (mut signers, mut sums) = (SignerSet::default(), Vec::new());
        for sum in &self.sums {
            if signers.count_common(&sum.1) == 0 {
                signers.insert_all(&sum.1);
                sums.push(sum.clone());
            }
        }
        let votes = self.votes.iter().filter(|vote| !signers.contains(vote.0)).copied().collect();
        Self { statement: self.statement.clone(), votes, sums, has_new_vote: false }
    }

    fn find_invalid_senders(&self, committee: &Committee) -> Vec<ValidatorIndex> {
        let (scheme, message) =
            (committee.scheme(), self.statement.get_signing_digest(committee.domain()));
        let invalid_sums = self.sums.iter().filter(|(_, signers, signature)| {
            let signers = signers.decode(committee);
            !signers.is_ok_and(|signers| scheme.verify_votes(&[(message, signers)], signature))
        });
        let mut senders = scheme.find_invalid_votes(message, &self.votes);
        senders.extend(invalid_sums.map(|sum| sum.0));
        senders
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
