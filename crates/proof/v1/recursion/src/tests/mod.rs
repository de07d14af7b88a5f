//! Pins the keys, and tests the batch slot. The logic that both circuits share is tested with circuit 2.

mod aggregation;
mod false_children;
mod frozen;

use std::sync::LazyLock;

use crate::testing::{ProvedBatch, TestLedger};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A ledger after four batches, of size classes 0, 1, 0 and 0.
static HISTORY: LazyLock<(TestLedger, [ProvedBatch; 4])> = LazyLock::new(|| {
    let mut ledger = TestLedger::new(100, 1);
    let batches = [0, 1, 0, 0].map(|class_index| ledger.prove_next_batch(class_index));
    (ledger, batches)
});
