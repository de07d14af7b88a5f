//! Soundness tests. They need the crate's internals to play a dishonest prover.
//!
//! Most of them evaluate a circuit instead of proving it. The tests of `silverbrook-step` show that a
//! failed check leaves the bus unbalanced, so the two are equally strict.

mod aggregation;
mod batch_slot;
mod bridge;
mod genesis;
mod history;
mod inversion;
mod keys;
mod step;

use std::sync::LazyLock;

use silverbrook_step::builder::{Builder, Circuit};
use silverbrook_step::{RangeSlot, Slot};

use crate::batch::BatchSlot;
use crate::testing::{ProvedBatch, TestLedger};
use crate::{KEY_SET, RangeProof};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A ledger of two members after four batches, of size classes 0, 1, 0 and 0.
static HISTORY: LazyLock<(TestLedger, [ProvedBatch; 4])> = LazyLock::new(|| {
    let mut ledger = TestLedger::new(100, 2);
    let batches = [0, 1, 0, 0].map(|class_index| ledger.prove_next_batch(class_index));
    (ledger, batches)
});

/// Covers the first two batches of [`HISTORY`].
static FIRST_RANGE: LazyLock<RangeProof> = LazyLock::new(|| {
    KEY_SET.aggregate(&[HISTORY.1[0].as_child(), HISTORY.1[1].as_child()]).unwrap()
});

fn create_batch_slot(batch: &ProvedBatch) -> BatchSlot {
    let ProvedBatch { start, class, public_values, history_path, proof } = batch;
    BatchSlot::new(*start, *class, public_values, history_path, proof).unwrap()
}

fn create_range_slot() -> RangeSlot {
    KEY_SET.create_range_slot(&FIRST_RANGE).unwrap()
}

/// Builds a step of the ledger of [`HISTORY`].
fn build_chain(builder: Builder, slots: &[&dyn Slot], order: &[usize]) -> Circuit {
    KEY_SET.build_chain(builder, HISTORY.0.descriptor.compute_root(), slots, order)
}

/// Returns the failed checks of [`build_chain`].
fn check_chain(slots: &[&dyn Slot], order: &[usize]) -> Vec<&'static str> {
    build_chain(Builder::new(), slots, order).get_failed_checks()
}
