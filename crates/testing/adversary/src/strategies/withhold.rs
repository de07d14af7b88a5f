//! Looks alive and announces its blocks, but contributes nothing that others need.

use silverbrook_consensus::ConsensusMessage::{Proposal, Sync, TimeoutRequest};
use silverbrook_replica::Message;
use silverbrook_types::{Height, ValidatorIndex};

use super::Strategy;
use crate::attacker::Attacker;

pub struct Withhold;

impl Strategy for Withhold {
    fn needs_signed_proposals(&self) -> bool {
        true
    }

    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        if matches!(
            message,
            Message::Status { .. } | Message::Consensus(Proposal(_) | Sync(_) | TimeoutRequest(_))
        ) {
            attacker.send(to, message);
        }
    }

    fn serve_history(&mut self, _: &mut Attacker, _: ValidatorIndex, _: Height) {}
}
