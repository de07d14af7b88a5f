//! The origin's choice of relays.
//!
//! A relay's votes wait behind the shards that it sends, and a round may need every honest vote. So
//! each peer relays once before any relays again, in a private random order.

use rand::Rng;
use rand::seq::SliceRandom;
use silverbrook_types::{SignerSet, ValidatorIndex};

use crate::Receiver;

#[derive(Default)]
pub(crate) struct RelayRotation {
    /// The peers that have not relayed in their audience's cycle.
    unused: SignerSet,
}

impl RelayRotation {
    /// Returns `count` of `audience` in increasing order, and unusable ones only if the others are
    /// too few.
    pub fn choose_relays(
        &mut self,
        rng: &mut impl Rng,
        audience: &[Receiver],
        count: usize,
    ) -> Vec<ValidatorIndex> {
        let mut peers = audience.to_vec();
        peers.shuffle(rng);
        peers.sort_by_key(|peer| (!peer.is_usable, !self.unused.contains(peer.index)));
        let (relays, others) = peers.split_at(count.min(peers.len()));
        let is_cycle_new = relays.iter().any(|relay| !self.unused.contains(relay.index));
        for peer in others {
            // Faulty peers could otherwise disconnect, and return together as all relays of one payload.
            if !peer.is_usable {
                self.unused.remove(peer.index);
            } else if is_cycle_new {
                self.unused.insert(peer.index);
            }
        }
        let mut relays: Vec<_> = relays.iter().map(|relay| relay.index).collect();
        relays.iter().for_each(|&relay| self.unused.remove(relay));
        relays.sort();
        relays
    }
}

#[cfg(test)]
mod tests {
    use rand::SeedableRng;
    use rand::rngs::StdRng;

    use super::*;

    #[test]
    fn b1_load_is_even_and_absent_peers_gain_no_priority() {
        let (mut rotation, mut rng) = (RelayRotation::default(), StdRng::seed_from_u64(0));
        let list_peers = |usable_count| -> Vec<_> {
            let describe_peer = |index| Receiver {
                index: ValidatorIndex(index),
                site: 0,
                is_usable: index < usable_count,
            };
            (0..399).map(describe_peer).collect()
        };
        let mut shard_counts = [0; 266];
        for _ in 0..16 {
            let relays = rotation.choose_relays(&mut rng, &list_peers(266), 64);
            assert!(relays.len() == 64 && relays.is_sorted_by(|lower, higher| lower < higher));
            relays.iter().for_each(|relay| shard_counts[relay.as_usize()] += 1);
        }
        assert!(shard_counts.iter().all(|&count| count <= 5), "{shard_counts:?}");
        for _ in 0..16 {
            let relays = rotation.choose_relays(&mut rng, &list_peers(399), 64);
            assert!(relays.iter().filter(|relay| relay.as_usize() < 266).count() >= 28);
        }
    }
}
