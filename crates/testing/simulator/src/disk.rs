//! The durable state of one machine. It follows the contract of [`Record`] and [`RecoveredState`].

use std::collections::HashSet;
use std::sync::Arc;

use silverbrook_aggregation::RangeProof;
use silverbrook_types::{
    AccountOwners, BatchId, ChainBatch, FinalityHeader, FinalizedBatch, Height, Record,
    RecoveredState, SafetyRecord, SignedProof,
};

pub type HistoryEntry = (Arc<FinalizedBatch>, Arc<SignedProof>);

/// The default value is a wiped disk.
#[derive(Clone, Default)]
pub struct Disk {
    pub safety: Option<SafetyRecord>,
    pub batches: Vec<Arc<ChainBatch>>,
    /// The ids of all batches that were ever in `batches`.
    pub stored_ids: HashSet<BatchId>,
    pub proved: Vec<FinalityHeader>,
    /// The entry at index `i` has height `i + 1`.
    pub history: Vec<HistoryEntry>,
    pub aggregate: Option<RangeProof>,
}

impl Disk {
    /// The disk after the operator's `init`.
    pub fn initialize() -> Self {
        Self { safety: Some(SafetyRecord::default()), ..Self::default() }
    }

    pub fn get_height(&self) -> Height {
        Height(self.history.len() as u64)
    }

    pub fn get_entry(&self, height: Height) -> Option<&HistoryEntry> {
        self.history.get(height.0.checked_sub(1)? as usize)
    }

    /// Panics if a finalized record skips a height, because storage refuses that.
    pub fn apply_record(&mut self, record: Record) {
        match record {
            Record::Safety(safety) => self.safety = Some(*safety),
            Record::Batch(batch) => {
                self.stored_ids.insert(batch.id);
                self.batches.push(batch);
            }
            Record::Proved { header, .. } => self.proved.push(header),
            Record::Finalized { batch, proof } => {
                let header = *batch.header();
                if header.height > self.get_height() {
                    assert_eq!(header.height, self.get_height().next(), "gap in the history");
                    self.batches.retain(|batch| batch.is_above(header.height));
                    self.proved.retain(|proved| proved.height > header.height);
                    self.history.push((batch, proof));
                }
            }
        }
    }

    pub fn recover_state(&self, owners: AccountOwners) -> RecoveredState {
        let batches = self.batches.iter().filter(|batch| batch.is_above(self.get_height()));
        let proved = self.proved.iter().filter(|header| header.height > self.get_height());
        let mut state = RecoveredState {
            safety: self.safety.clone(),
            batches: batches.cloned().collect(),
            proved: proved.copied().collect(),
            owners,
            ..RecoveredState::default()
        };
        self.history.iter().rev().for_each(|(batch, _)| state.add_earlier_batch(batch));
        for (finalized, _) in &self.history {
            state.grants = state.grants.apply_finalized_batch(finalized);
        }
        state
    }
}
