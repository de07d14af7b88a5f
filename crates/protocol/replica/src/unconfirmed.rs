//! The batches of this term that other validators may never have seen (rule R7).
//!
//! A batch ends the watches of its requests. A faulty leader can send one to a single validator, and
//! replace it later or never propose it.

use std::collections::BTreeMap;

use silverbrook_types::limits::MAX_UNFINALIZED_BATCHES;
use silverbrook_types::{BatchRef, Time};

#[derive(Default)]
pub struct UnconfirmedBatches {
    /// When each batch first entered the chain. A reverted one stays.
    arrival_times_ms: BTreeMap<BatchRef, u64>,
}

impl UnconfirmedBatches {
    pub fn insert_batch(&mut self, now: Time, batch: BatchRef) {
        if self.arrival_times_ms.len() <= MAX_UNFINALIZED_BATCHES as usize {
            self.arrival_times_ms.entry(batch).or_insert(now.monotonic_ms);
        }
    }

    pub fn remove_confirmed(&mut self, is_confirmed: impl Fn(BatchRef) -> bool) {
        self.arrival_times_ms.retain(|&batch, _| !is_confirmed(batch));
    }

    pub fn get_earliest_ms(&self) -> Option<u64> {
        self.arrival_times_ms.values().copied().min()
    }
}
