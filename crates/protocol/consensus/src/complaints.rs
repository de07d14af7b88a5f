//! Leader replacement. A complaint about a time slot goes to the next leaders, and to everyone after
//! repeated failure. One about a report goes to the reporter.

use std::collections::VecDeque;

use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::{
    Aggregation, AnyVoteSet, Complaint, ComplaintSubject, Digest, Recipients, Signable, Term,
    TermCertificate, Throttle, Time, ValidatorIndex, VerificationError, Verified, Vote,
    VoteCollector,
};

use crate::follower::Follower;
use crate::leader::Leader;
use crate::{Consensus, ConsensusMessage};

/// The first attempt reaches this many successors, and each later one this many times more.
const FAN_OUT: usize = 8;
/// The interval of repeats once they reach everyone.
const BROADCAST_INTERVAL_MS: u64 = 1000;
/// The number of its latest reports for which a validator collects complaints.
const MAX_COLLECTED_REPORTS: usize = 8;

/// The complaints of one term.
#[derive(Default)]
pub struct Complaints {
    slot_votes: VoteCollector<Complaint>,
    report_votes: VecDeque<(Digest, VoteCollector<Complaint>)>,
    has_leader_resigned: bool,
    /// The leaders of lower terms had lost their terms before the epoch began.
    resumed_term: Term,
    /// This validator's last complaint about a time slot, and the number of successors that it went to.
    last_sent: Option<Complaint>,
    recipient_count: usize,
    resend: Throttle,
}

impl Complaints {
    /// Collects complaints about the same reports as `previous`, from none.
    pub fn continue_from(&mut self, previous: &Self, resumed_term: Term) {
        let reports = previous.report_votes.iter();
        self.report_votes =
            reports.map(|&(digest, _)| (digest, VoteCollector::default())).collect();
        self.resumed_term = resumed_term;
    }

    fn find_collector(
        &mut self,
        subject: ComplaintSubject,
    ) -> Option<&mut VoteCollector<Complaint>> {
        let ComplaintSubject::Report { digest, .. } = subject else {
            return Some(&mut self.slot_votes);
        };
        let mut reports = self.report_votes.iter_mut();
        reports.find(|(collected, _)| *collected == digest).map(|(_, votes)| votes)
    }
}

impl Consensus {
    /// Asks for the next term. Call it for as long as the cause lasts: it resends with backoff, and
    /// at the start of each time slot. The leader's own complaint is its resignation. Returns true
    /// for the first complaint of a term.
    pub fn send_complaint(&mut self, now: Time) -> bool {
        let complaint = Complaint::new(self.get_term(), now.unix_ms);
        let (size, previous_count) = (self.committee.size(), self.complaints.recipient_count);
        let interval_ms =
            if previous_count < size { RETRY_INTERVAL_MS } else { BROADCAST_INTERVAL_MS };
        let is_new_slot = self.complaints.last_sent.replace(complaint) != Some(complaint);
        if self.complaints.resend.try_acquire(now, interval_ms) {
            let is_resigning = self.get_leader(0) == self.index;
            self.complaints.recipient_count =
                if is_resigning { size } else { (previous_count.max(1) * FAN_OUT).min(size) };
        } else if !is_new_slot {
            return false;
        }
        let successors = self.list_successors(self.complaints.recipient_count);
        self.send_complaint_vote(Recipients::Listed(successors), complaint.subject);
        previous_count == 0
    }

    /// Tells `reporter` that the current leader has not finalized its report `digest` in time.
    pub fn send_report_complaint(&mut self, now: Time, reporter: ValidatorIndex, digest: Digest) {
        let slot = Complaint::compute_slot(now.unix_ms);
        self.send_complaint_vote(reporter.into(), ComplaintSubject::Report { digest, slot });
    }

    /// Collects the complaints about this validator's own report `digest`, also in later terms.
    pub fn collect_report_complaints(&mut self, digest: Digest) {
        if self.complaints.report_votes.iter().all(|(collected, _)| *collected != digest) {
            self.complaints.report_votes.push_front((digest, VoteCollector::default()));
            self.complaints.report_votes.truncate(MAX_COLLECTED_REPORTS);
        }
    }

    pub fn has_leader_resigned(&self) -> bool {
        self.complaints.has_leader_resigned || self.get_term() < self.complaints.resumed_term
    }

    pub(crate) fn collect_complaint(&mut self, voter: ValidatorIndex, vote: Vote<Complaint>) {
        let Complaint { term, subject } = vote.statement;
        if term < self.get_term() {
            self.send(voter, ConsensusMessage::Sync(self.get_certificates()));
        }
        if term != self.get_term() {
            return;
        }
        if voter == self.get_leader(0) && self.handle_resignation(vote.clone()).is_err() {
            // The link authenticates the leader, although no other validator would accept this vote.
            self.complaints.has_leader_resigned = true;
        }
        if let Some(votes) = self.complaints.find_collector(subject) {
            let set = votes.add_vote(&self.committee, voter, vote);
            self.request_aggregation(set.map(AnyVoteSet::Complaint));
        }
    }

    /// A faulty leader may resign to fewer validators than can replace it. So each passes the first
    /// resignation of a term on to the next leaders, and those pass it on to everyone.
    pub(crate) fn handle_resignation(
        &mut self,
        vote: Vote<Complaint>,
    ) -> Result<(), VerificationError> {
        let Complaint { term, subject } = vote.statement;
        let is_current =
            term == self.get_term() && matches!(subject, ComplaintSubject::TimeSlot(_));
        if !is_current || self.complaints.has_leader_resigned {
            return Ok(());
        }
        let digest = vote.statement.get_signing_digest(self.committee.domain());
        let signers = [(digest, vec![self.get_leader(0)])];
        if !self.committee.scheme().verify_votes(&signers, &vote.signature) {
            return Err(VerificationError::Signature(Complaint::NAMESPACE));
        }
        self.complaints.has_leader_resigned = true;
        let successors = self.list_successors(FAN_OUT);
        let is_successor = successors.contains(&self.index);
        let to = if is_successor { Recipients::Peers } else { Recipients::Listed(successors) };
        self.send(to, ConsensusMessage::Resignation(vote));
        Ok(())
    }

    pub(crate) fn handle_complaint_aggregation(&mut self, aggregation: Aggregation<Complaint>) {
        let Complaint { term, subject } = aggregation.statement;
        if term == self.get_term()
            && let Some(votes) = self.complaints.find_collector(subject)
            && let collected = votes.handle_aggregation(&self.committee, aggregation)
            && let Some(certificate) = self.take_certificate(collected, AnyVoteSet::Complaint)
        {
            self.enter_term(certificate);
            // The new leader's timeout request announces the term by itself.
            if !self.is_leader() {
                self.send(Recipients::Peers, ConsensusMessage::Sync(self.get_certificates()));
            }
        }
    }

    pub(crate) fn enter_term(&mut self, certificate: Verified<TermCertificate>) {
        self.safety.observe_term(certificate);
        let previous = std::mem::take(&mut self.complaints);
        self.complaints.continue_from(&previous, previous.resumed_term);
        self.leader = Leader::default();
        self.follower = Follower::default();
    }

    fn list_successors(&self, count: usize) -> Vec<ValidatorIndex> {
        (1..=count as u64).map(|offset| self.get_leader(offset)).collect()
    }

    fn send_complaint_vote(&mut self, to: Recipients, subject: ComplaintSubject) {
        let vote = self.safety.sign_complaint(subject);
        let term_certificate = self.safety.record().term_certificate.clone();
        self.send(to, ConsensusMessage::Complaint { vote, term_certificate });
    }
}
