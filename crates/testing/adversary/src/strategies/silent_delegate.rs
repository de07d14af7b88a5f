//! Answers the leader promptly, so that it stays the first choice, but broadcasts no delegated proof.

use silverbrook_broadcast::PayloadKind;
use silverbrook_replica::Message;
use silverbrook_types::ValidatorIndex;

use super::Strategy;
use crate::attacker::Attacker;

pub struct SilentDelegate;

impl Strategy for SilentDelegate {
    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        let topic = attacker.get_own_topic(&message);
        if topic.is_none_or(|topic| topic.kind != PayloadKind::DelegatedProof) {
            attacker.send(to, message);
        }
    }
}
