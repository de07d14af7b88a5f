//! Lets its batches run ahead of the rounds that order them.

use silverbrook_consensus::ConsensusMessage;
use silverbrook_replica::Message;
use silverbrook_types::ValidatorIndex;

use super::Strategy;
use crate::attacker::Attacker;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    /// Sends ordering certificates only inside later proposals, so that every vote is late.
    LateCertificates,
    /// Names a tip that was never broadcast.
    UnknownTip,
}

const VARIANTS: [Variant; 2] = [Variant::LateCertificates, Variant::UnknownTip];

pub struct BadPipelining;

impl Strategy for BadPipelining {
    fn needs_signed_proposals(&self) -> bool {
        true
    }

    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        match (attacker.select_variant(&VARIANTS), &message) {
            (Variant::LateCertificates, Message::Consensus(ConsensusMessage::Sync(_))) => {}
            (Variant::UnknownTip, Message::Consensus(ConsensusMessage::Proposal(proposed))) => {
                let mut forged = proposed.clone();
                forged.proposal.value.tip.0[0] ^= 1;
                attacker.propose_forgery(to, forged);
            }
            _ => attacker.send(to, message),
        }
    }
}
