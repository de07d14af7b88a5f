//! Leader replacement: complaints go to the next leaders, and to everyone after repeated failure.

use std::collections::BTreeMap;

use silverbrook_types::{
    AnyVote, AvailablePeers, Ballot, Complaint, Recipients, Round, Signable, TermCertificate,
    Throttle, Time, ValidatorIndex, Verified, Vote, VoteCollector,
};

use crate::leader::Leader;
use crate::{Consensus, ConsensusMessage, Phase};

/// The first attempt reaches this many successors, and each later one `RELAY_GROWTH` times more.
const RELAY_COUNT: usize = 3;
const RELAY_GROWTH: usize = 4;
/// The leader timeout grows by one base timeout per this many failed terms, up to the cap.
const TERMS_PER_BACKOFF_STEP: u64 = 6;
const MAX_BACKOFF_FACTOR: u64 = 3;
/// After this many failed terms, even an absent leader keeps its term for a quarter of a timeout.
/// Otherwise terms pass at network speed while too many validators recover for any to succeed.
const MAX_UNPACED_TERMS: u64 = 16;
/// A complaint is dropped unless it is repeated within this many timeouts. Otherwise unrelated false
/// alarms would add up over a long term.
const COMPLAINT_TIMEOUT_COUNT: u64 = 3;

pub struct TermState {
    start_ms: u64,
    /// Terms since this validator last saw a proposal that it could vote for.
    pub failed_term_count: u64,
    /// Rounds in which this validator timed out at the request of this term's leader.
    pub timeout_count: u32,
    has_leader_resigned: bool,
    /// The round at which this validator, having complained, entered the term. Cleared when the leader asks for timeouts.
    pub awaited_round: Option<Round>,
    complaints: VoteCollector<Complaint>,
    /// When each complaint last arrived.
    complaint_times_ms: BTreeMap<ValidatorIndex, u64>,
    complaint_expiry: Throttle,
    own_complaint: Option<Vote<Complaint>>,
    relay_count: usize,
    resend: Throttle,
}

impl TermState {
    pub fn new(now: Time, failed_term_count: u64) -> Self {
        Self {
            start_ms: now.monotonic_ms,
            failed_term_count,
            timeout_count: 0,
            has_leader_resigned: false,
            awaited_round: None,
            complaints: VoteCollector::default(),
            complaint_times_ms: BTreeMap::new(),
            complaint_expiry: Throttle::default(),
            own_complaint: None,
            relay_count: RELAY_COUNT,
            resend: Throttle::default(),
        }
    }
}

impl Consensus {
    /// The monotonic time at which this validator entered the current term.
    pub fn get_term_start_ms(&self) -> u64 {
        self.term.start_ms
    }

    /// How long the leader may go without progress.
    pub fn get_leader_timeout_ms(&self) -> u64 {
        let factor = 1 + self.term.failed_term_count / TERMS_PER_BACKOFF_STEP;
        self.timeout_ms * factor.min(MAX_BACKOFF_FACTOR)
    }

    /// Asks for the next term. Call it for as long as the cause lasts: it resends with backoff.
    /// Returns true for the first complaint of a term.
    pub fn complain(&mut self, now: Time) -> bool {
        let size = self.committee.size();
        let relay_count =
            if self.get_leader(0) == self.index { size } else { self.term.relay_count };
        let interval_ms = if relay_count < size { self.timeout_ms / 4 } else { self.timeout_ms };
        if !self.term.resend.try_acquire(now, interval_ms) {
            return false;
        }
        self.term.relay_count = (relay_count * RELAY_GROWTH).min(size);
        let is_first = self.term.own_complaint.is_none();
        let statement = Complaint { term: self.get_term() };
        let message = statement.get_signing_digest(self.committee.genesis_root());
        let sign = || Vote { statement, signature: self.signer.sign_vote(message) };
        let vote = self.term.own_complaint.get_or_insert_with(sign).clone();
        let relays = (1..=relay_count.min(size) as u64).map(|offset| self.get_leader(offset));
        let relays = Recipients::Listed(relays.collect());
        let term_certificate = self.safety.record().term_certificate.clone();
        self.send(relays, ConsensusMessage::Complaint { vote, term_certificate });
        is_first
    }

    /// Replaces a leader that is unreachable, banned, silent or has resigned, without waiting for a timeout.
    pub(crate) fn check_leader_presence(&mut self, now: Time, peers: &AvailablePeers) {
        let leader = self.get_leader(0);
        let has_quorum = peers.as_slice().len() + 1 >= self.committee.quorum();
        let must_resign = leader == self.index && self.get_phase() == Phase::Recovering;
        // A new leader asks for timeouts at once, whatever the load.
        let is_silent = self.term.awaited_round == Some(self.get_round())
            && now.since(self.term.start_ms) > self.get_leader_timeout_ms() * 2 / 5;
        let is_absent =
            !peers.contains(leader) || is_silent || self.term.has_leader_resigned || must_resign;

        if has_quorum && is_absent && self.may_skip_term(now) && self.get_phase() != Phase::Booting
        {
            self.complain(now);
        }
    }

    /// Makes the leader give up its term, because it cannot serve it.
    pub fn resign(&mut self, now: Time) {
        if self.get_leader(0) == self.index && self.may_skip_term(now) {
            self.complain(now);
        }
    }

    fn may_skip_term(&self, now: Time) -> bool {
        self.term.failed_term_count <= MAX_UNPACED_TERMS
            || now.since(self.term.start_ms) >= self.timeout_ms / 4
    }

    pub(crate) fn collect_complaint(&mut self, now: Time, ballot: Ballot<Vote<Complaint>>) {
        let term = ballot.vote.statement.term;
        if term < self.get_term() && !ballot.is_checked {
            self.send(ballot.voter, ConsensusMessage::Sync(self.get_certificates()));
        }
        if term != self.get_term() {
            return;
        }
        self.term.has_leader_resigned |= ballot.voter == self.get_leader(0);
        let state = &mut self.term;
        state.complaint_times_ms.insert(ballot.voter, now.monotonic_ms);
        if state.complaint_expiry.try_acquire(now, self.timeout_ms) {
            let max_age_ms = COMPLAINT_TIMEOUT_COUNT * self.timeout_ms;
            let times_ms = &mut state.complaint_times_ms;
            for (voter, _) in times_ms.extract_if(.., |_, time_ms| now.since(*time_ms) > max_age_ms)
            {
                state.complaints.remove_vote(voter);
            }
        }
        let collected = self.term.complaints.add_vote(&self.committee, ballot);
        if let Some(certificate) = self.take_certificate(collected, AnyVote::Complaint) {
            self.enter_term(now, certificate);
            // The new leader's timeout request announces the term by itself.
            if !self.is_leader() {
                self.send(Recipients::Peers, ConsensusMessage::Sync(self.get_certificates()));
            }
        }
    }

    pub(crate) fn enter_term(&mut self, now: Time, certificate: Verified<TermCertificate>) {
        self.safety.observe_term(certificate);
        let awaited_round = self.term.own_complaint.is_some().then(|| self.get_round());
        self.term =
            TermState { awaited_round, ..TermState::new(now, self.term.failed_term_count + 1) };
        self.leader = Leader::default();
        self.follower.discard_candidates();
    }
}
