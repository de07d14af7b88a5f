//! Proofs that await their batch or their verification.
//!
//! Each batch of the chain has a slot for one proof, which no other proof can evict.

use std::collections::BTreeMap;
use std::sync::Arc;

use silverbrook_types::{BatchRef, Height, SignedProof, ValidatorIndex};

/// Bound on the proofs outside the slots. A dropped one is pulled again when it is needed.
const MAX_SPARE_PROOFS: usize = 32;

#[derive(Default)]
pub struct ProofInbox {
    /// Each queue holds at most one proof per sender, in order of arrival.
    queues: BTreeMap<BatchRef, Vec<QueuedProof>>,
}

pub struct QueuedProof {
    pub sender: ValidatorIndex,
    pub proof: Arc<SignedProof>,
}

impl ProofInbox {
    pub fn insert_proof(&mut self, queued: QueuedProof, is_in_chain: impl Fn(BatchRef) -> bool) {
        let queue = self.queues.entry(queued.proof.value.get_batch_ref()).or_default();
        if queue.iter().all(|other| other.sender != queued.sender) {
            queue.push(queued);
        }
        let spares = self.queues.iter_mut().filter_map(|(&batch, queue)| {
            let spare_count = queue.len() - usize::from(is_in_chain(batch));
            (spare_count > 0).then_some((spare_count, queue))
        });
        let spares: Vec<_> = spares.collect();
        if spares.iter().map(|(count, _)| count).sum::<usize>() > MAX_SPARE_PROOFS
            && let Some((_, longest)) = spares.into_iter().max_by_key(|(count, _)| *count)
        {
            longest.pop();
            self.remove_empty_queues();
        }
    }

    pub fn has_proof(&self, batch: BatchRef) -> bool {
        self.queues.contains_key(&batch)
    }

    pub fn take_proof(&mut self, batch: BatchRef) -> Option<QueuedProof> {
        let first = self.queues.get_mut(&batch)?.remove(0);
        self.remove_empty_queues();
        Some(first)
    }

    pub fn remove_sender(&mut self, banned: ValidatorIndex) {
        self.queues.values_mut().for_each(|queue| queue.retain(|queued| queued.sender != banned));
        self.remove_empty_queues();
    }

    pub fn finalize_height(&mut self, height: Height) {
        self.queues.retain(|batch, _| batch.height > height);
    }

    fn remove_empty_queues(&mut self) {
        self.queues.retain(|_, queue| !queue.is_empty());
    }
}
