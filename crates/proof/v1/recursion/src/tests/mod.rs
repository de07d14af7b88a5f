//! Soundness tests. They need the crate's internals to play a dishonest prover.
//!
//! Most of them evaluate a circuit instead of proving it. `tables` shows that a failed check leaves
//! the bus unbalanced, so the two are equally strict.

mod aggregation;
mod bits;
mod circuit2;
mod false_children;
mod genesis;
mod inversion;
mod step;
mod tables;
mod tree_top;
mod verifier;

use std::sync::LazyLock;

use rayon::prelude::*;

use crate::builder::{Builder, Circuit};
use crate::testing::{ProvedBatch, TestLedger};
use crate::{RangeProof, aggregate};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

/// A ledger after four batches, of size classes 0, 1, 0 and 0.
static HISTORY: LazyLock<(TestLedger, [ProvedBatch; 4])> = LazyLock::new(|| {
    let mut ledger = TestLedger::new(100, 1);
    let batches = [0, 1, 0, 0].map(|class_index| ledger.prove_next_batch(class_index));
    (ledger, batches)
});

/// Covers the first two batches of [`HISTORY`].
static FIRST_RANGE: LazyLock<RangeProof> =
    LazyLock::new(|| aggregate(&[HISTORY.1[0].as_child(), HISTORY.1[1].as_child()]).unwrap());

/// Returns those of `hint_indices` that can be incremented without failing a check.
fn find_free_hints(
    hint_indices: impl Iterator<Item = usize>,
    build: impl Fn(Builder) -> Circuit + Sync,
) -> Vec<usize> {
    let is_free = |&index: &usize| {
        let mut builder = Builder::new();
        builder.mutated_hint = Some(index);
        build(builder).get_failed_checks().is_empty()
    };
    hint_indices.collect::<Vec<_>>().into_par_iter().filter(is_free).collect()
}
