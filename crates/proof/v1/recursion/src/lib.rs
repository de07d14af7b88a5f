//! Aggregates the genesis proof and any number of batch proofs into one constant-size proof.
//!
//! A [`RangeProof`] states that the ledger's rules lead from one [`Checkpoint`] to another. It is a
//! STARK of a *step*: a circuit that verifies several child proofs and chains their statements.
//!
//! Invariants:
//! - Every step circuit has the same tables and heights, so any step can verify any step.
//! - A range proof is accepted only under a key from this binary's key set. Each step passes the
//!   key set's root down to its children, which closes the cycle.
//! - No input makes a public function panic.

mod aggregation;
mod builder;
mod error;
mod fingerprint;
mod genesis;
mod hashing;
mod keys;
mod recipe;
mod statement;
mod step;
mod tables;
#[cfg(feature = "testing")]
pub mod testing;
#[cfg(test)]
mod tests;
mod verifier;

pub use aggregation::{Child, aggregate, verify_range};
pub use error::{AggregationError, RangeError, StaleKeysError};
pub use fingerprint::{check_keys, compute_fingerprint};
pub use genesis::GenesisPlan;
pub use keys::{
    MAX_RANGE_PROOF_BYTES, clear_proving_keys, generate_key_file, get_proof_parameters,
};
pub use recipe::{MAX_STEP_BATCHES, MAX_STEP_RANGES};
pub use statement::{Checkpoint, GenesisProgress, RangeProof, RangeStatement};
