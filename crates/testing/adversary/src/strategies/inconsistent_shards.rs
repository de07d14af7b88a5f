//! As an origin, signs a Merkle root over shards that are not one codeword, so that different
//! subsets decode differently. As a relay, corrupts the shard of an honest origin.

use std::sync::Arc;

use silverbrook_broadcast::{BroadcastMessage, Shard, ShardHeader, hash_shard};
use silverbrook_replica::Message;
use silverbrook_types::ValidatorIndex;
use silverbrook_types::merkle::MerkleTree;

use super::Strategy;
use crate::attacker::Attacker;

#[derive(Default)]
pub struct InconsistentShards {
    /// The shards so far of the own broadcast that the replica is sending, in order.
    shards: Vec<Vec<u8>>,
}

impl Strategy for InconsistentShards {
    fn send_message(
        &mut self,
        attacker: &mut Attacker,
        to: Vec<ValidatorIndex>,
        mut message: Message,
    ) {
        let is_own = attacker.get_own_topic(&message).is_some();
        match &mut message {
            Message::Broadcast(BroadcastMessage::Shard(shard)) if is_own => {
                return self.collect_shard(attacker, shard);
            }
            // A corrupt relay is banned at once, so the others wait until they are origins.
            Message::Broadcast(BroadcastMessage::Shard(shard)) => {
                Arc::make_mut(&mut shard.data)[0] ^= attacker.select_variant(&[0, 1, 0]);
            }
            Message::Broadcast(
                BroadcastMessage::Direct { payload, .. }
                | BroadcastMessage::Delegated { payload, .. },
            ) => drop(payload.pop()),
            _ => {}
        }
        attacker.send(to, message);
    }
}

impl InconsistentShards {
    fn collect_shard(&mut self, attacker: &mut Attacker, shard: &Shard) {
        self.shards.truncate(shard.path.index as usize);
        self.shards.push(shard.data.to_vec());
        let header = &shard.header.value;
        if self.shards.len() < header.relays.len() {
            return;
        }
        self.shards[0][0] ^= 1;
        let tree = MerkleTree::new(self.shards.iter().map(|data| hash_shard(data)).collect());
        let header = attacker.sign_value(ShardHeader { root: tree.root(), ..header.clone() });
        for (index, data) in self.shards.drain(..).map(Arc::new).enumerate() {
            let shard = Shard { header: header.clone(), path: tree.get_path(index), data };
            attacker.send(
                vec![header.value.relays[index]],
                Message::Broadcast(BroadcastMessage::Shard(shard)),
            );
        }
    }
}
