//! Pull repair of the blocks that the broadcast did not deliver.

use silverbrook_types::{AvailablePeers, BlockId, Recipients, StoredBlock, Throttle, Time};

use crate::tree::Gap;
use crate::{Consensus, ConsensusMessage, Fault};

pub struct Fetch {
    id: BlockId,
    retry: Throttle,
    attempt_count: usize,
}

impl Consensus {
    pub(crate) fn fetch_missing_block(&mut self, now: Time, peers: &AvailablePeers) {
        let interval_ms = self.timeout_ms / 5;
        let round = self.get_round();
        let candidate = self.follower.get_candidate(round);
        let candidate_gap = candidate.and_then(|id| self.tree.get_chain(id, round).err());
        let certified_gap = self.tree.get_certified_chain(self.safety.high_certificate()).err();
        let (id, delay_ms) = match certified_gap.or(candidate_gap) {
            Some(Gap::Header(id)) => (id, 0),
            // The batch's shards are probably still in flight.
            Some(Gap::Batch(id)) if Some(id) == candidate => (id, interval_ms),
            Some(Gap::Batch(id)) => (id, interval_ms / 4),
            Some(Gap::Unreachable) | None => return self.fetch = None,
        };
        self.fetch.take_if(|fetch| fetch.id != id);
        let retry = Throttle::after(now, delay_ms);
        let fetch = self.fetch.get_or_insert(Fetch { id, retry, attempt_count: 0 });
        if fetch.retry.try_acquire(now, interval_ms) {
            fetch.attempt_count += 1;
            let targets = peers.sample(&mut self.rng, fetch.attempt_count.min(4));
            self.send(Recipients::Listed(targets), ConsensusMessage::BlockRequest(id));
        }
    }

    pub(crate) fn handle_block_response(&mut self, stored: &StoredBlock) -> Result<(), Fault> {
        let id = stored.proposal.value.compute_id();
        // A block that is fetched without a known header is certified, so honest voters checked it.
        if self.tree.get_block(id).is_none() && self.fetch.as_ref().is_some_and(|it| it.id == id) {
            self.check_authorship(&stored.proposal)?;
            self.tree.insert_proposal(id, stored.proposal.clone());
        }
        match stored.batch.clone().map(|batch| self.tree.insert_batch(id, batch)) {
            Some(false) => Err(Fault::BatchDigest),
            _ => Ok(()),
        }
    }
}
