//! While it leads, delays everything that it sends by less than the leader timeout.

use silverbrook_replica::Message;
use silverbrook_types::ValidatorIndex;

use super::Strategy;
use crate::attacker::Attacker;

const DELAYS_MS: [u64; 5] = [60, 120, 180, 300, 450];

pub struct SlowLeader;

impl Strategy for SlowLeader {
    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        let delay_ms = if attacker.is_leader() { attacker.select_variant(&DELAYS_MS) } else { 0 };
        attacker.send_after(delay_ms, to, message);
    }
}
