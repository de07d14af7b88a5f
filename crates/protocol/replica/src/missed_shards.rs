//! The shards that a relay could not send for lack of a link (rule B1). After an outage, links open one
//! by one, and the leader cannot see those between its followers.

use std::collections::VecDeque;

use silverbrook_broadcast::BroadcastMessage;
use silverbrook_types::{Time, ValidatorIndex};

const MAX_AGE_MS: u64 = 500;
const MAX_SHARD_COUNT: usize = 16;

#[derive(Default)]
pub struct MissedShards {
    /// Each with its time and the peers that lack it, oldest first.
    shards: VecDeque<(u64, Vec<ValidatorIndex>, BroadcastMessage)>,
}

impl MissedShards {
    pub fn insert_shard(
        &mut self,
        now: Time,
        peers: Vec<ValidatorIndex>,
        shard: &BroadcastMessage,
    ) {
        self.shards.retain(|(time_ms, ..)| now.since(*time_ms) <= MAX_AGE_MS);
        if !peers.is_empty() && self.shards.len() < MAX_SHARD_COUNT {
            self.shards.push_back((now.monotonic_ms, peers, shard.clone()));
        }
    }

    /// The recent shards that `peer` has missed, once each.
    pub fn take_shards(&mut self, now: Time, peer: ValidatorIndex) -> Vec<BroadcastMessage> {
        let recent =
            self.shards.iter_mut().filter(|(time_ms, ..)| now.since(*time_ms) <= MAX_AGE_MS);
        let take_shard = |(_, peers, shard): &mut (_, Vec<_>, BroadcastMessage)| {
            let position = peers.iter().position(|&other| other == peer)?;
            peers.swap_remove(position);
            Some(shard.clone())
        };
        recent.filter_map(take_shard).collect()
    }
}
