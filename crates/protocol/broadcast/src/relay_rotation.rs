//! The origin's choice of relays.
//!
//! A relay's votes wait behind the shards that it sends, and a round may need every honest vote. So
//! each peer relays once before any relays again, in a private random order.

use rand::Rng;
use rand::seq::SliceRandom;
use silverbrook_types::ValidatorIndex;

#[derive(Default)]
pub(crate) struct RelayRotation {
    /// The peers that have not relayed in this cycle.
    unused: Vec<ValidatorIndex>,
}

impl RelayRotation {
    /// Returns `count` of `peers` in increasing order, and others than `candidates` only if those are
    /// too few.
    pub fn choose_relays(
        &mut self,
        rng: &mut impl Rng,
        mut peers: Vec<ValidatorIndex>,
        candidates: &[ValidatorIndex],
        count: usize,
    ) -> Vec<ValidatorIndex> {
        // Faulty peers could otherwise disconnect, and return together as all relays of one payload.
        self.unused.retain(|peer| candidates.contains(peer));
        let mut relays = self.unused.split_off(self.unused.len().saturating_sub(count));
        if relays.len() < count {
            peers.retain(|peer| !relays.contains(peer));
            peers.shuffle(rng);
            peers.sort_by_cached_key(|peer| candidates.contains(peer));
            relays.extend(peers.split_off(peers.len().saturating_sub(count - relays.len())));
            self.unused = peers;
        }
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
        let peers: Vec<_> = (0..399).map(ValidatorIndex).collect();
        let mut shard_counts = [0; 266];
        for _ in 0..16 {
            let relays = rotation.choose_relays(&mut rng, peers.clone(), &peers[..266], 64);
            assert!(relays.len() == 64 && relays.is_sorted_by(|lower, higher| lower < higher));
            relays.iter().for_each(|relay| shard_counts[relay.as_usize()] += 1);
        }
        assert!(shard_counts.iter().all(|&count| count <= 5), "{shard_counts:?}");
        for _ in 0..16 {
            let relays = rotation.choose_relays(&mut rng, peers.clone(), &peers, 64);
            assert!(relays.iter().filter(|relay| relay.as_usize() < 266).count() >= 28);
        }
    }
}
