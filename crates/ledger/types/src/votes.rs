//! Optimistic vote aggregation: check the aggregate first, and single votes only if it fails.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};

use crate::limits::MAX_TIMEOUT_GROUPS;
use crate::{
    BlockStatement, BlsSignature, Certifiable, Certificate, Committee, Complaint, Digest,
    FinalityHeader, Round, Signable, SignerSet, TimeoutCertificate, TimeoutStatement,
    ValidatorIndex, VerificationError, Verified, Vote,
};

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum AnyVote {
    Ordering(Vote<BlockStatement>),
    Timeout(Vote<TimeoutStatement>),
    Complaint(Vote<Complaint>),
    Finality(Vote<FinalityHeader>),
}

/// A vote with its signer.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Ballot<V> {
    pub voter: ValidatorIndex,
    pub vote: V,
    /// Whether [`partition_ballots`] accepted the vote.
    pub is_checked: bool,
}

/// Holds at most one vote per validator.
#[derive(Clone, Debug)]
pub struct VoteCollector<T> {
    slots: BTreeMap<ValidatorIndex, (Vote<T>, SlotState)>,
}

pub enum Collected<C, T> {
    Pending,
    Certified(Verified<C>),
    /// The aggregate is invalid. These votes count again once they return as checked.
    Suspect(Vec<Ballot<Vote<T>>>),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
enum SlotState {
    Unchecked,
    Checking,
    Checked,
}

impl<V> Ballot<V> {
    pub fn map<W>(self, convert: impl FnOnce(V) -> W) -> Ballot<W> {
        Ballot { voter: self.voter, vote: convert(self.vote), is_checked: self.is_checked }
    }
}

impl<C, T> Collected<C, T> {
    /// Returns the certificate, if any, and passes suspect votes to `check`.
    pub fn into_certificate(
        self,
        wrap: fn(Vote<T>) -> AnyVote,
        check: impl FnOnce(Vec<Ballot<AnyVote>>),
    ) -> Option<Verified<C>> {
        match self {
            Self::Certified(certificate) => return Some(certificate),
            Self::Suspect(ballots) => check(ballots.into_iter().map(|it| it.map(wrap)).collect()),
            Self::Pending => {}
        }
        None
    }
}

impl<T> Default for VoteCollector<T> {
    fn default() -> Self {
        Self { slots: BTreeMap::new() }
    }
}

impl<T: Clone + Eq> VoteCollector<T> {
    pub fn remove_vote(&mut self, voter: ValidatorIndex) {
        self.slots.remove(&voter);
    }

    /// Keeps the voter's first vote. Returns whether `ballot` newly counts.
    fn insert(&mut self, ballot: Ballot<Vote<T>>) -> bool {
        let state = if ballot.is_checked { SlotState::Checked } else { SlotState::Unchecked };
        let previous = self.slots.get(&ballot.voter).map(|(_, state)| *state);
        let counts =
            previous.is_none() || ballot.is_checked && previous == Some(SlotState::Checking);
        if counts {
            self.slots.insert(ballot.voter, (ballot.vote, state));
        }
        counts
    }

    fn certify<C>(
        &mut self,
        committee: &Committee,
        threshold: usize,
        is_selected: impl Fn(&T) -> bool,
        verify: impl FnOnce(
            Vec<(ValidatorIndex, &T)>,
            BlsSignature,
        ) -> Result<Verified<C>, VerificationError>,
    ) -> Collected<C, T> {
        if self.slots.len() < threshold {
            return Collected::Pending;
        }
        let mut selected: Vec<_> = (self.slots.iter_mut())
            .filter(|(_, (vote, state))| {
                *state != SlotState::Checking && is_selected(&vote.statement)
            })
            .collect();
        if selected.len() < threshold {
            return Collected::Pending;
        }
        let signatures: Vec<_> = selected.iter().map(|(_, (vote, _))| vote.signature).collect();
        let statements = selected.iter().map(|(voter, (vote, _))| (**voter, &vote.statement));
        let aggregate = committee.scheme().aggregate_votes(&signatures);
        if let Some(Ok(certificate)) = aggregate.map(|sum| verify(statements.collect(), sum)) {
            return Collected::Certified(certificate);
        }
        // Checked votes can still fail together, if liars' errors cancelled within one group.
        let all_checked = selected.iter().all(|(_, (_, state))| *state == SlotState::Checked);
        selected.retain(|(_, (_, state))| all_checked || *state == SlotState::Unchecked);
        let ballots = selected.into_iter().map(|(&voter, (vote, state))| {
            *state = SlotState::Checking;
            Ballot { voter, vote: vote.clone(), is_checked: false }
        });
        Collected::Suspect(ballots.collect())
    }
}

impl<T: Certifiable> VoteCollector<T> {
    pub fn add_vote(
        &mut self,
        committee: &Committee,
        ballot: Ballot<Vote<T>>,
    ) -> Collected<Certificate<T>, T> {
        let statement = ballot.vote.statement.clone();
        if !self.insert(ballot) {
            return Collected::Pending;
        }
        let is_selected = |other: &T| *other == statement;
        self.certify(committee, T::get_threshold(committee), is_selected, |votes, signature| {
            let signers = votes.into_iter().map(|(voter, _)| voter).collect();
            Certificate { statement: statement.clone(), signers, signature }.verify(committee)
        })
    }
}

impl VoteCollector<TimeoutStatement> {
    /// All timeouts in one collector must have the same round, above their `high_round`. Only the
    /// largest groups count. They grow to a quorum, because a voter that learns of a higher
    /// certificate from the collector's next request replaces its timeout.
    pub fn add_timeout(
        &mut self,
        committee: &Committee,
        ballot: Ballot<Vote<TimeoutStatement>>,
    ) -> Collected<TimeoutCertificate, TimeoutStatement> {
        let TimeoutStatement { round, high_round } = ballot.vote.statement;
        if self.slots.get(&ballot.voter).is_some_and(|(earlier, state)| {
            earlier.statement.high_round < high_round && *state != SlotState::Checking
        }) {
            self.remove_vote(ballot.voter);
        }
        if !self.insert(ballot) || self.slots.len() < committee.quorum() {
            return Collected::Pending;
        }
        let mut sizes = BTreeMap::<Round, usize>::new();
        for (vote, _) in self.slots.values().filter(|(_, state)| *state != SlotState::Checking) {
            *sizes.entry(vote.statement.high_round).or_default() += 1;
        }
        let mut largest: Vec<_> = sizes.keys().copied().collect();
        largest.sort_by_key(|high_round| std::cmp::Reverse(sizes[high_round]));
        largest.truncate(MAX_TIMEOUT_GROUPS);
        let is_selected = |statement: &TimeoutStatement| largest.contains(&statement.high_round);
        let verify = |votes: Vec<(ValidatorIndex, &TimeoutStatement)>, signature| {
            let mut groups = BTreeMap::<Round, SignerSet>::new();
            for (voter, statement) in votes {
                groups.entry(statement.high_round).or_default().insert(voter);
            }
            TimeoutCertificate { round, groups: groups.into_iter().collect(), signature }
                .verify(committee)
        };
        self.certify(committee, committee.quorum(), is_selected, verify)
    }
}

impl AnyVote {
    fn get_signed_message(&self, committee: &Committee) -> (Digest, BlsSignature) {
        let domain = committee.domain();
        match self {
            Self::Ordering(vote) => (vote.statement.get_signing_digest(domain), vote.signature),
            Self::Timeout(vote) => (vote.statement.get_signing_digest(domain), vote.signature),
            Self::Complaint(vote) => (vote.statement.get_signing_digest(domain), vote.signature),
            Self::Finality(vote) => (vote.statement.get_signing_digest(domain), vote.signature),
        }
    }
}

/// Separates `ballots` into accepted ones and the voters of invalid ones.
///
/// A failing group splits six ways, so one liar in 36 costs 13 pairing checks and 36 liars cost 43.
/// Bisection would cost 11 and 71.
pub fn partition_ballots(
    committee: &Committee,
    ballots: &[Ballot<AnyVote>],
) -> (Vec<Ballot<AnyVote>>, Vec<ValidatorIndex>) {
    const SPLIT_COUNT: usize = 6;
    let (mut accepted, mut invalid_voters) = (Vec::new(), Vec::new());
    let mut groups = vec![ballots];
    while let Some(group) = groups.pop() {
        if group.is_empty() || is_valid_together(committee, group) {
            accepted
                .extend(group.iter().map(|ballot| Ballot { is_checked: true, ..ballot.clone() }));
        } else if let [ballot] = group {
            invalid_voters.push(ballot.voter);
        } else {
            groups.extend(group.chunks(group.len().div_ceil(SPLIT_COUNT)));
        }
    }
    (accepted, invalid_voters)
}

fn is_valid_together(committee: &Committee, ballots: &[Ballot<AnyVote>]) -> bool {
    let mut groups = BTreeMap::<Digest, Vec<ValidatorIndex>>::new();
    let mut signatures = Vec::new();
    for ballot in ballots {
        let (message, signature) = ballot.vote.get_signed_message(committee);
        groups.entry(message).or_default().push(ballot.voter);
        signatures.push(signature);
    }
    let groups: Vec<_> = groups.into_iter().collect();
    let aggregate = committee.scheme().aggregate_votes(&signatures);
    aggregate.is_some_and(|aggregate| committee.scheme().verify_votes(&groups, &aggregate))
}
