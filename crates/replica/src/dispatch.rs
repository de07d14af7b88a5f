//! Inputs from peers and from worker threads.

use silverbrook_consensus::{ConsensusMessage, Fault};
use silverbrook_finality::{FinalityMessage, ProofError};
use silverbrook_mempool::Source;
use silverbrook_types::{AnyVote, Ballot, Time, ValidatorIndex};

use crate::job::Verdict;
use crate::{Evidence, JobResult, Message, Output, Replica};

/// What a peer's budget is charged for a small reply, and for a finalized height.
const SMALL_REPLY_BYTES: usize = 2 << 10;
const HISTORY_REPLY_BYTES: usize = 512 << 10;

impl Replica {
    pub fn handle_message(&mut self, now: Time, from: ValidatorIndex, message: Message) {
        if !self.admit_message(now, from, &message) {
            return;
        }
        let reply_bytes = self.estimate_reply_bytes(&message);
        if reply_bytes > 0 && !self.peers.try_charge(now, from, reply_bytes) {
            return;
        }
        if let Err(fault) = self.dispatch_message(now, from, message) {
            self.ban(now, from, fault);
        }
    }

    pub fn handle_link(&mut self, _now: Time, peer: ValidatorIndex, is_connected: bool) {
        self.peers.set_connected(peer, is_connected);
        if is_connected {
            self.send_rejoin_query(peer);
            self.send_status(peer, true);
            if peer == self.consensus.get_leader(0) {
                self.mempool.reset_forwarding();
            }
        }
    }

    /// `peer` sent bytes that do not decode.
    pub fn handle_malformed(&mut self, now: Time, peer: ValidatorIndex) {
        self.ban(now, peer, "malformed message");
    }

    pub fn handle_job_result(&mut self, now: Time, result: JobResult) {
        match result.0 {
            Verdict::Requests(deliveries) => self.handle_checked_requests(now, deliveries),
            Verdict::Batch { block_id, result } => self.candidates.set_verdict(block_id, result),
            Verdict::Votes { accepted, invalid_voters } => {
                for peer in
                    invalid_voters.into_iter().filter(|&voter| self.peers.ban_votes(now, voter))
                {
                    tracing::warn!(%peer, "banned the votes of a validator for an invalid one");
                }
                accepted.into_iter().for_each(|ballot| self.handle_vote(now, ballot));
            }
            Verdict::Proof { sender, batch, proof, result } => {
                let block_id = proof.value.block_id;
                if let Err(error) = &result {
                    if let ProofError::Unsound(_) = error {
                        self.report_offender(now, Evidence::UnsoundProof { batch, proof }, error);
                    }
                    // The sender is the prover, or passed the proof on as verified.
                    self.ban(now, sender, error);
                }
                self.finality.handle_proof_verdict(block_id, result.ok());
            }
            Verdict::History { sender, height, result } => {
                let verified = result.map_err(|error| self.ban(now, sender, error)).ok();
                self.finality.handle_history_verdict(sender, height, verified.map(|it| *it));
            }
        }
    }

    fn dispatch_message(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        message: Message,
    ) -> Result<(), Fault> {
        match message {
            Message::Vote(vote) => {
                self.handle_vote(now, Ballot { voter: from, vote, is_checked: false })
            }
            Message::Consensus(message) => self.consensus.handle_message(now, from, message)?,
            Message::Finality(message) => self.finality.handle_message(from, message)?,
            Message::Broadcast(message) => self.handle_broadcast(now, from, message),
            Message::Forward(requests) => {
                self.receive_requests(now, from, Source::Forwarded, requests)
            }
            Message::Overdue(request) => {
                self.receive_requests(now, from, Source::Urgent(from), vec![request])
            }
            Message::HeartbeatRequest => self.expect_heartbeat(now),
            Message::Status { certificates, finalized, is_reply } => {
                let is_behind = certificates.get_round().next() < self.consensus.get_round()
                    || certificates.term.as_ref().map(|it| it.statement.term)
                        < self.consensus.get_certificates().term.map(|it| it.statement.term)
                    || finalized.statement.height < self.finality.get_certified_height();
                self.consensus.absorb(now, from, certificates)?;
                self.finality.handle_certificate(finalized)?;
                if is_behind && !is_reply {
                    self.send_status(from, true);
                }
            }
            Message::RejoinQuery { nonce } => {
                let report = Box::new(self.consensus.create_report(from));
                let finalized = self.finality.highest_certificate().clone();
                self.outbox.send(from, Message::RejoinReply { nonce, report, finalized });
            }
            Message::RejoinReply { nonce, report, finalized } => {
                self.finality.handle_certificate(finalized)?;
                self.consensus.handle_report(now, from, nonce, *report)?;
            }
            Message::HistoryRequest(height) => {
                if height <= self.outbox.synced_height() {
                    self.outbox.push(Output::ServeHistory { to: from, height });
                }
            }
            Message::History(response) => self.finality.handle_history(from, response),
        }
        Ok(())
    }

    fn handle_vote(&mut self, now: Time, ballot: Ballot<AnyVote>) {
        match ballot.vote.clone() {
            AnyVote::Finality(vote) => self.finality.handle_vote(ballot.map(|_| vote)),
            _ => self.consensus.handle_vote(now, ballot),
        }
    }

    fn estimate_reply_bytes(&self, message: &Message) -> usize {
        let size = match message {
            Message::Consensus(ConsensusMessage::BlockRequest(id)) => {
                self.consensus.get_complete_block(*id).map(borsh::object_length)
            }
            Message::Finality(FinalityMessage::ProofRequest(id)) => {
                self.finality.get_verified_proof(*id).map(borsh::object_length)
            }
            Message::HistoryRequest(_) => return HISTORY_REPLY_BYTES,
            Message::RejoinQuery { .. }
            | Message::Status { is_reply: false, .. }
            | Message::Finality(FinalityMessage::CertificateRequest(_)) => {
                return SMALL_REPLY_BYTES;
            }
            _ => None,
        };
        size.and_then(Result::ok).unwrap_or(0)
    }
}
