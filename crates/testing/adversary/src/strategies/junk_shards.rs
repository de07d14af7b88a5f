//! Relays correctly, and then floods with corrupt copies of the shard, which no receiver needs.

use std::sync::Arc;

use silverbrook_broadcast::{BroadcastMessage, Shard};
use silverbrook_replica::Message;
use silverbrook_types::{Height, ValidatorIndex};

use super::Strategy;
use crate::attacker::Attacker;

/// Per recipient and tick. With shards of 33 kB, a link is offered its limit of 16 MB/s.
const COPY_COUNT: usize = 10;

#[derive(Default)]
pub struct JunkShards {
    last_relayed: Option<Shard>,
}

impl Strategy for JunkShards {
    fn send_message(&mut self, attacker: &mut Attacker, to: Vec<ValidatorIndex>, message: Message) {
        if let Message::Broadcast(BroadcastMessage::Shard(shard)) = &message
            && attacker.get_own_topic(&message).is_none()
        {
            self.last_relayed = Some(shard.clone());
        }
        attacker.send(to, message);
    }

    fn handle_tick(&mut self, attacker: &mut Attacker) {
        let Some(mut shard) = self.last_relayed.clone() else { return };
        if attacker.select_variant(&[true, false]) {
            Arc::make_mut(&mut shard.data)[0] ^= 1;
        } else {
            shard.header.value.topic.height = Height(u64::MAX);
        }
        // The origin would ban the sender of its own shard without verifying it.
        let mut to = attacker.sample_peers(attacker.junk_proof_count);
        to.retain(|&peer| peer != shard.header.signer);
        let junk = Message::Broadcast(BroadcastMessage::Shard(shard));
        (0..COPY_COUNT).for_each(|_| attacker.send(to.clone(), junk.clone()));
    }
}
