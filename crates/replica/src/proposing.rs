//! When the leader proposes, and what.

use std::sync::Arc;

use silverbrook_consensus::ProposalSlot;
use silverbrook_types::{Batch, Payload, Time};

use crate::Replica;
use crate::replica::get_view;

impl Replica {
    pub(crate) fn consider_proposing(&mut self, now: Time, slot: &ProposalSlot) {
        // With few spare voters, rounds are slow, and a second block ahead would only queue.
        if slot.ahead_count > 1 && self.get_missing_percent() > 75 {
            return;
        }
        let has_work =
            self.mempool.count_operations() > 0 || self.intake.heartbeat_since_ms.is_some();
        if has_work && self.is_window_open() {
            let elapsed_ms = self.ordering.last_batch_ms.map_or(u64::MAX, |it| now.since(it));
            let wait_ms = self.get_batch_interval_ms(now).saturating_sub(elapsed_ms);
            if wait_ms > 0 {
                self.wake_after(now, wait_ms);
                // The next batch commits the earlier ones about as soon as an empty block would.
                if wait_ms <= slot.last_round_duration_ms {
                    return;
                }
            } else if let Some(payload) = self.build_payload(now, slot) {
                self.consensus.propose(now, slot, Some(payload));
                return self.ordering.mark_stale();
            }
        }
        if slot.needs_commit {
            self.consensus.propose(now, slot, None);
        }
    }

    fn build_payload(&mut self, now: Time, slot: &ProposalSlot) -> Option<(Payload, Arc<Batch>)> {
        self.mempool.set_chain(now, &slot.chain);
        let requests = self.mempool.select_requests(slot.timestamp_ms, self.get_batch_limit(now));
        if requests.is_empty() && self.intake.heartbeat_since_ms.is_none() {
            return None;
        }
        let mut batch = Batch { requests };
        let length = self.context.proof_system.choose_batch_length(&batch.collect_operations());
        let mut operation_count = 0;
        let fitting = batch.requests.iter().take_while(|signed| {
            operation_count += signed.request.operations.len();
            operation_count <= length
        });
        batch.requests.truncate(fitting.count().max(1));

        let view = get_view(now, &self.consensus, &self.peers);
        let (provers, primary_count) = self.finality.choose_provers(&view);
        tracing::debug!(
            ?provers,
            primary_count,
            operations = batch.count_operations(),
            "proposing"
        );
        let payload = Payload { batch_digest: batch.compute_digest(), provers, primary_count };
        Some((payload, Arc::new(batch)))
    }
}
