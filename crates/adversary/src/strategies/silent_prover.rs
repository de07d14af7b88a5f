//! Votes normally, but never completes a proof. Every other one sends a single shard, so that it
//! appears to be delivering.

use silverbrook_broadcast::{BroadcastMessage, Topic};
use silverbrook_finality::FinalityMessage;
use silverbrook_replica::Message;
use silverbrook_types::ValidatorIndex;

use super::Strategy;
use crate::attacker::Attacker;

pub struct SilentProver;

impl Strategy for SilentProver {
    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        let is_sent = match (&message, attacker.get_own_topic(&message)) {
            (Message::Broadcast(BroadcastMessage::Shard(shard)), Some(Topic::Proof(..))) => {
                shard.path.index == 0 && attacker.select_variant(&[true, false])
            }
            (Message::Finality(FinalityMessage::ProofResponse(_)), _)
            | (_, Some(Topic::Proof(..))) => false,
            _ => true,
        };
        if is_sent {
            attacker.send(to, message);
        }
    }
}
