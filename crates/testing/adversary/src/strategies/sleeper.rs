//! Builds a clean record, and falls silent while it leads or proves. The sleepers take turns, so
//! that each failure comes after the cluster has recovered from the last.

use silverbrook_replica::Message;
use silverbrook_types::{BatchProof, ValidatorIndex};

use super::Strategy;
use crate::attacker::Attacker;

const TURN_MS: u64 = 3000;
const TURN_COUNT: u64 = 7;

#[derive(Default)]
pub struct Sleeper {
    is_silent: bool,
}

impl Strategy for Sleeper {
    fn filter_proof(&mut self, attacker: &mut Attacker, proof: BatchProof) -> Option<BatchProof> {
        self.is_silent |= has_turn(attacker);
        Some(proof)
    }

    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        self.is_silent |= attacker.is_leader() && has_turn(attacker);
        if !self.is_silent {
            attacker.send(to, message);
        }
    }
}

fn has_turn(attacker: &Attacker) -> bool {
    attacker.now.unix_ms / TURN_MS % TURN_COUNT == u64::from(attacker.context.index.0) % TURN_COUNT
}
