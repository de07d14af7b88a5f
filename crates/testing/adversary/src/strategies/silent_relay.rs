//! Passes on no shard of another validator.

use silverbrook_replica::Message;
use silverbrook_types::ValidatorIndex;

use super::Strategy;
use crate::attacker::Attacker;

pub struct SilentRelay;

impl Strategy for SilentRelay {
    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        if !matches!(message, Message::Broadcast(_)) || attacker.get_own_topic(&message).is_some() {
            attacker.send(to, message);
        }
    }
}
