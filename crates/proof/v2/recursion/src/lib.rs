//! Aggregates the batch proofs of circuit 2, with the steps of `silverbrook-step`.
//!
//! Invariants:
//! - Every batch that a step verifies is appended to the history accumulator of its checkpoint.
//! - Only the last genesis chunk or the bridge starts a history, and both start it empty.
//! - [`KEY_SET`] has no bridge, so a new ledger does not depend on circuit 1. [`BRIDGED_KEY_SET`] has
//!   no genesis chunk, and no step leads back to circuit 1.

mod batch;
mod bridge;
mod history;
mod layouts;
#[cfg(feature = "testing")]
pub mod testing;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use silverbrook_stark::Parameters;
pub use silverbrook_step::{
    AggregationError, CancellationToken, Checkpoint, GenesisPlan, GenesisProgress,
    HistoryCheckpoint, KeySet, MAX_RANGE_PROOF_BYTES, RangeError, RangeProof, RangeStatement,
    StaleKeysError, clear_proving_keys,
};
use silverbrook_step::{ChildKind, Slot};

pub use self::batch::Child;
pub use self::bridge::prove_bridge;
pub use self::history::create_initial_checkpoint;
use self::history::{HistoryStart, start_history};
pub use self::layouts::{MAX_STEP_BATCHES, MAX_STEP_RANGES, STEPS};

/// For a ledger that began on circuit 2.
pub static KEY_SET: LazyLock<KeySet> =
    LazyLock::new(|| KeySet::new(&STEPS, |kind| kind != ChildKind::Bridge));

/// Only for a ledger whose descriptor names the keys of circuit 1. It is no stronger than those, so
/// the account count and the quotas of its genesis must fit the tree.
pub static BRIDGED_KEY_SET: LazyLock<KeySet> =
    LazyLock::new(|| KeySet::new(&STEPS, |kind| !matches!(kind, ChildKind::Chunk(_))));

/// Proves one unit of `plan` under [`KEY_SET`], on the current rayon pool. The last ends at the
/// result of [`create_initial_checkpoint`] for height 0.
pub fn prove_genesis_unit(
    plan: &GenesisPlan,
    unit_index: usize,
) -> Result<RangeProof, AggregationError> {
    let chunks = plan.prove_chunks(unit_index, Parameters::CIRCUIT_2)?;
    let chunks: Vec<_> = chunks.into_iter().map(HistoryStart).collect();
    let slots: Vec<_> = chunks.iter().map(|chunk| chunk as &dyn Slot).collect();
    KEY_SET.prove_step(start_history(plan.get_statement(unit_index)?), &slots)
}
