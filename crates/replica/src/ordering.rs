//! Makes the mempool, finality and the leader monitor follow the chain of consensus.

use std::collections::VecDeque;

use silverbrook_types::{ChainBlock, Height, Round, Time};

use crate::Replica;

#[derive(Default)]
pub struct Ordering {
    pub ordered_height: Height,
    pub committed_height: Height,
    /// The round of the oldest ordered batch that is not committed.
    pub uncommitted_round: Option<Round>,
    /// Monotonic time at which the chain last gained a batch.
    pub last_batch_ms: Option<u64>,
    last_batch_round: Round,
    /// The rounds of uncommitted batches, and the times at which the chain gained them.
    uncommitted: VecDeque<(Round, u64)>,
    /// Whether the chain has changed since this tick last looked at it.
    is_stale: bool,
}

impl Ordering {
    pub fn mark_stale(&mut self) {
        self.is_stale = true;
    }

    pub fn take_is_stale(&mut self) -> bool {
        std::mem::take(&mut self.is_stale)
    }
}

impl Replica {
    pub(crate) fn advance_ordering(&mut self, now: Time) {
        if let Err(reason) = self.consider_candidate(now) {
            self.consensus.reject_candidate();
            self.ban(now, self.consensus.get_leader(0), reason);
        }
        self.follow_chain(now);
        if let Some(slot) = self.consensus.get_proposal_slot(now) {
            self.consider_proposing(now, &slot);
        }
        self.consensus.announce_certificate();
    }

    /// Whether the leader may order another batch.
    pub(crate) fn is_window_open(&self) -> bool {
        self.ordering.ordered_height < self.finality.tip().height + self.config.max_unproved_batches
    }

    fn follow_chain(&mut self, now: Time) {
        let Some(chain) = self.consensus.get_chain() else { return };
        let committed_round = self.consensus.get_committed_round(&chain);
        self.mempool.set_chain(now, &chain);
        self.follow_candidates(now, chain.clone(), committed_round);
        let committed = &chain[..chain.partition_point(|it| it.block().round <= committed_round)];
        // A finality vote promises the batch, also if this validator did not vote to order it.
        self.consensus.store_chain(committed);
        self.ordering.ordered_height = self.consensus.get_tip_position(&chain).0;
        self.ordering.committed_height = self.consensus.get_tip_position(committed).0;
        let uncommitted = self.consensus.find_uncommitted_batch(&chain);
        self.ordering.uncommitted_round = uncommitted.map(|block| block.block().round);
        let last = chain.iter().rfind(|block| block.batch().is_some());
        if let Some(last) = last.filter(|it| it.block().round > self.ordering.last_batch_round) {
            self.observe_batch(now, last);
        }
        while let Some((_, start_ms)) =
            self.ordering.uncommitted.pop_front_if(|it| it.0 <= committed_round)
        {
            if start_ms >= self.consensus.get_term_start_ms() {
                self.monitor.pace.add_sample(now.since(start_ms));
            }
        }
    }

    fn observe_batch(&mut self, now: Time, block: &ChainBlock) {
        self.ordering.last_batch_round = block.block().round;
        self.ordering.last_batch_ms = Some(now.monotonic_ms);
        self.intake.heartbeat_since_ms = None;
        let Some(batch) = block.batch() else { return };
        self.monitor_batch(now, batch);
        let operation_count = batch.count_operations();
        // A leader may cut a backlog at a size class, which holds at least half of it.
        let max_count = self.get_batch_limit(now);
        if 2 * operation_count >= max_count
            || (8 * operation_count >= max_count
                && self.context.proof_system.is_near_capacity(&batch.collect_operations()))
        {
            self.monitor.ignore_delay(now);
        } else {
            self.ordering.uncommitted.push_back((block.block().round, now.monotonic_ms));
        }
    }
}
