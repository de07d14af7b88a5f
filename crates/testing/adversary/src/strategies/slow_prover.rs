//! Delivers valid proofs late. Finality is in order, so each delays every later height too.

use silverbrook_broadcast::PayloadKind;
use silverbrook_replica::Message;
use silverbrook_types::ValidatorIndex;

use super::Strategy;
use crate::attacker::Attacker;

const DELAYS_MS: [u64; 4] = [250, 450, 600, 1000];

pub struct SlowProver;

impl Strategy for SlowProver {
    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        let is_proof = matches!(message, Message::Proof(_))
            || attacker
                .get_own_topic(&message)
                .is_some_and(|topic| topic.kind == PayloadKind::DelegatedProof);
        let delay_ms = if is_proof { attacker.select_variant(&DELAYS_MS) } else { 0 };
        attacker.send_after(delay_ms, to, message);
    }
}
