//! The recursion that both circuits share. It aggregates the genesis proof and any number of batch
//! proofs into one constant-size proof.
//!
//! A [`RangeProof`] states that the ledger's rules lead from one [`Checkpoint`] to another. It is a
//! STARK of a *step*: a circuit that verifies one child proof in each [`Slot`] and chains their
//! statements. The recursion crate of each circuit supplies its batch slot, layouts and [`KeySet`].
//!
//! Invariants:
//! - A range proof is accepted only under a key of the caller's key set. Each step passes the key
//!   set's root down to its children, which closes the cycle.
//! - The order of the builder's operations is part of every key, and tests pin all released keys.
//! - No proof or statement makes a public function panic.

mod aggregation;
pub mod builder;
mod cancellation;
mod error;
mod fingerprint;
pub mod genesis;
pub mod hashing;
mod keys;
mod layout;
mod range;
mod shape;
mod statement;
mod step;
pub mod tables;
#[cfg(feature = "testing")]
pub mod testing;
#[cfg(test)]
mod tests;
pub mod verifier;

pub use aggregation::{StepInput, VerifiedInput, clear_proving_keys};
pub use cancellation::CancellationToken;
pub use error::{AggregationError, RangeError, StaleKeysError};
pub use genesis::GenesisPlan;
pub use keys::{KeyPath, KeySet, KeyTree, StepFamily};
pub use layout::{ChildKind, StepLayout, choose_step};
pub use range::RangeSlot;
pub use shape::StepShape;
pub use statement::{
    Checkpoint, CheckpointFields, GenesisProgress, HistoryCheckpoint, HistoryFields,
    MAX_RANGE_PROOF_BYTES, RangeProof, RangeStatement,
};
pub use step::{Context, Slot, Span, StepWitness, build_step, check_height_increment};
