//! Decides whether a peer's message is handled at all, before any cryptography.
//!
//! An ineligible proof is no evidence, because this validator may be the one that is behind. So a
//! peer that sends too much of its own is muted for a while, and never banned for it.

use silverbrook_broadcast::Topic;
use silverbrook_consensus::ConsensusMessage;
use silverbrook_finality::FinalityMessage;
use silverbrook_types::{AnyVote, Time, ValidatorIndex};

use crate::{Message, Output, Replica};

/// Covers the fixed cost of receiving a message.
const MIN_UNSOLICITED_BYTES: usize = 8 << 10;

impl Replica {
    /// Returns false if `message` is to be dropped.
    pub(crate) fn admit_message(
        &mut self,
        now: Time,
        from: ValidatorIndex,
        message: &Message,
    ) -> bool {
        if self.peers.is_muted(from) {
            return false;
        }
        self.peers.record_message(now, from);
        self.monitor.silence.record_message(from);
        if let Message::Vote(AnyVote::Ordering(_))
        | Message::Consensus(ConsensusMessage::Timeout { .. }) = message
        {
            self.finality.record_vote(now, from);
        }
        if is_vote(message) && self.peers.are_votes_banned(from) {
            return false;
        }
        let is_unsolicited = match message {
            // A relay is not charged, because a faulty origin decides how much it has to send.
            Message::Broadcast(message) => {
                let is_proof = matches!(message.topic(), Topic::Proof(..));
                message.origin(from) == from && (is_proof || from != self.consensus.get_leader(0))
            }
            Message::History(_)
            | Message::Consensus(ConsensusMessage::BlockResponse(_))
            | Message::Finality(FinalityMessage::ProofResponse(_)) => {
                !self.peers.record_response(from)
            }
            _ => false,
        };
        if !is_unsolicited || from == self.context.index {
            return true;
        }
        let byte_count = borsh::object_length(message).unwrap_or(0).max(MIN_UNSOLICITED_BYTES);
        let Some(duration_ms) = self.peers.charge_unsolicited(now, from, byte_count) else {
            return true;
        };
        tracing::info!(peer = %from, duration_ms, "muted a validator that exceeded its budget");
        self.outbox.push(Output::Mute { peer: from, duration_ms });
        false
    }

    /// Entitles the recipients of a request in `output` to one large response each.
    pub(crate) fn record_requests(&mut self, output: &Output) {
        if let Output::Send {
            to,
            message:
                Message::HistoryRequest(_)
                | Message::Consensus(ConsensusMessage::BlockRequest(_))
                | Message::Finality(FinalityMessage::ProofRequest(_)),
        } = output
        {
            to.iter().for_each(|&peer| self.peers.record_request(peer));
        }
    }
}

fn is_vote(message: &Message) -> bool {
    use ConsensusMessage::{Complaint, Timeout};
    matches!(message, Message::Vote(_) | Message::Consensus(Timeout { .. } | Complaint { .. }))
}
