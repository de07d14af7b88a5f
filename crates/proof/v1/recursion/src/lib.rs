//! Aggregates the batch proofs of circuit 1, with the steps of `silverbrook-step`.
//!
//! **Frozen.** Existing ledgers name these keys in their genesis descriptors, so no tool regenerates
//! `keys.txt` or `fingerprint.txt`. Tests rebuild every key from the source, and a validator checks
//! the fingerprint at start-up.

mod batch;
mod layouts;
#[cfg(feature = "testing")]
pub mod testing;
#[cfg(test)]
mod tests;

use std::sync::LazyLock;

use silverbrook_stark::Parameters;
use silverbrook_step::Slot;
pub use silverbrook_step::{
    AggregationError, Checkpoint, GenesisPlan, GenesisProgress, KeySet, MAX_RANGE_PROOF_BYTES,
    RangeError, RangeProof, RangeStatement, StaleKeysError, clear_proving_keys,
};

pub use self::batch::Child;
pub use self::layouts::{MAX_STEP_BATCHES, MAX_STEP_RANGES};

pub static KEY_SET: LazyLock<KeySet> = LazyLock::new(|| KeySet::new(&layouts::STEPS, |_| true));

/// Proves one unit of `plan`, on the current rayon pool. The last ends at a [`Checkpoint::State`].
pub fn prove_genesis_unit(
    plan: &GenesisPlan,
    unit_index: usize,
) -> Result<RangeProof, AggregationError> {
    let chunks = plan.prove_chunks(unit_index, Parameters::CIRCUIT_1)?;
    let slots: Vec<_> = chunks.iter().map(|chunk| chunk as &dyn Slot).collect();
    KEY_SET.prove_step(plan.get_statement(unit_index)?, &slots)
}
