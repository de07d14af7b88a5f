//! Abuses the leader's right to propose a block before its parent is certified.

use silverbrook_consensus::ConsensusMessage;
use silverbrook_replica::Message;
use silverbrook_types::{BlockStatement, ValidatorIndex};

use super::Strategy;
use crate::attacker::Attacker;

#[derive(Clone, Copy, PartialEq, Eq)]
enum Variant {
    /// Sends ordering certificates only inside later proposals, so that every vote is late.
    LateCertificates,
    /// Names a parent of the right round that was never proposed.
    UnknownParent,
}

const VARIANTS: [Variant; 2] = [Variant::LateCertificates, Variant::UnknownParent];

pub struct BadPipelining;

impl Strategy for BadPipelining {
    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        match (attacker.select_variant(&VARIANTS), &message) {
            (Variant::LateCertificates, Message::Consensus(ConsensusMessage::Sync(_))) => {}
            (Variant::UnknownParent, Message::Consensus(ConsensusMessage::Proposal(proposed))) => {
                let (mut forged, batch) = (proposed.clone(), attacker.find_batch(proposed));
                let block = &mut forged.proposal.value;
                block.parent = BlockStatement { block_id: block.compute_id(), ..block.parent };
                attacker.propose_forgery(to, forged, batch);
            }
            // The true block would be evidence of equivocation.
            (Variant::UnknownParent, Message::Broadcast(_))
                if attacker.is_leader() && attacker.get_own_topic(&message).is_some() => {}
            _ => attacker.send(to, message),
        }
    }
}
