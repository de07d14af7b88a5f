//! Leader replacement (rule L5): complaints go to the next leaders, and to everyone after repeated
//! failure.

use std::collections::BTreeMap;

use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::{
    AnyVote, Ballot, Collected, Committee, Complaint, Recipients, TermCertificate, Throttle, Time,
    ValidatorIndex, Verified, Vote, VoteCollector,
};

use crate::follower::Follower;
use crate::leader::Leader;
use crate::{Consensus, ConsensusMessage};

/// The first attempt reaches this many successors, and each later one this many times more.
const FAN_OUT: usize = 8;
/// A complaint is dropped unless it is repeated within this time. Otherwise unrelated false
/// positives would add up over a long term.
const COMPLAINT_LIFETIME_MS: u64 = 3000;

/// The complaints of one term.
#[derive(Default)]
pub struct Complaints {
    votes: VoteCollector<Complaint>,
    /// When each complaint last arrived.
    arrival_times_ms: BTreeMap<ValidatorIndex, u64>,
    expiry: Throttle,
    /// The number of successors that this validator's last complaint went to.
    recipient_count: usize,
    resend: Throttle,
}

impl Complaints {
    fn add_complaint(
        &mut self,
        now: Time,
        committee: &Committee,
        ballot: Ballot<Vote<Complaint>>,
    ) -> Collected<TermCertificate, Complaint> {
        self.arrival_times_ms.insert(ballot.voter, now.monotonic_ms);
        if self.expiry.try_acquire(now, RETRY_INTERVAL_MS) {
            let is_expired = |_: &_, time_ms: &mut u64| now.since(*time_ms) > COMPLAINT_LIFETIME_MS;
            for (voter, _) in self.arrival_times_ms.extract_if(.., is_expired) {
                self.votes.remove_vote(voter);
            }
        }
        self.votes.add_vote(committee, ballot)
    }
}

impl Consensus {
    /// Asks for the next term. Call it for as long as the cause lasts: it resends with backoff. The
    /// leader's own complaint is its resignation. Returns true for the first complaint of a term.
    pub fn send_complaint(&mut self, now: Time) -> bool {
        let (size, previous_count) = (self.committee.size(), self.complaints.recipient_count);
        let is_resigning = self.get_leader(0) == self.index;
        let count = if is_resigning { size } else { (previous_count.max(1) * FAN_OUT).min(size) };
        let interval_ms =
            if previous_count < size { RETRY_INTERVAL_MS } else { COMPLAINT_LIFETIME_MS / 3 };
        if !self.complaints.resend.try_acquire(now, interval_ms) {
            return false;
        }
        self.complaints.recipient_count = count;
        let successors = (1..=count as u64).map(|offset| self.get_leader(offset)).collect();
        let vote = self.safety.sign_complaint();
        let term_certificate = self.safety.record().term_certificate.clone();
        let message = ConsensusMessage::Complaint { vote, term_certificate };
        self.send(Recipients::Listed(successors), message);
        previous_count == 0
    }

    pub fn has_leader_resigned(&self) -> bool {
        self.complaints.arrival_times_ms.contains_key(&self.get_leader(0))
    }

    pub(crate) fn collect_complaint(&mut self, now: Time, ballot: Ballot<Vote<Complaint>>) {
        let term = ballot.vote.statement.term;
        if term < self.get_term() && !ballot.is_checked {
            self.send(ballot.voter, ConsensusMessage::Sync(self.get_certificates()));
        }
        if term != self.get_term() {
            return;
        }
        let collected = self.complaints.add_complaint(now, &self.committee, ballot);
        if let Some(certificate) = self.take_certificate(collected, AnyVote::Complaint) {
            self.enter_term(certificate);
            // The new leader's timeout request announces the term by itself.
            if !self.is_leader() {
                self.send(Recipients::Peers, ConsensusMessage::Sync(self.get_certificates()));
            }
        }
    }

    pub(crate) fn enter_term(&mut self, certificate: Verified<TermCertificate>) {
        self.safety.observe_term(certificate);
        self.complaints = Complaints::default();
        self.leader = Leader::default();
        self.follower = Follower::default();
    }
}
