//! The constraints and the verifier of the batch proof. `docs/proof.md` has the soundness argument.
//!
//! Invariants:
//! - Every public value comes from the caller. A proof names only its size class. Every class has
//!   the same constraints, and [`verify_batch`] accepts only the smallest that holds the batch.
//! - This crate reads no balance and does not link the executor or the prover.

pub mod operations_digest;
mod public_values;
mod size_class;
pub mod tables;

use silverbrook_stark::VerifyError;
use silverbrook_stark::hash::NonCanonicalLimb;
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_HEIGHT};
use silverbrook_types::{Height, MemberOperation, Outcome, Transition};

pub use operations_digest::OperationsDigest;
pub use public_values::{HEIGHT_LIMB_BITS, PublicValues, split_height};
pub use size_class::SizeClass;
pub use tables::BatchTable;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("batch has {count} operations, over the limit of {MAX_BATCH_OPERATIONS}")]
    TooManyOperations { count: usize },
    #[error("got {outcome_count} outcomes for {operation_count} operations, expected one each")]
    OutcomeCount { operation_count: usize, outcome_count: usize },
    #[error("height {height} is not below the limit of {MAX_HEIGHT}")]
    HeightTooLarge { height: Height },
    #[error("proof is empty")]
    EmptyProof,
    #[error("proof has size class {index}, expected an index below {}", SizeClass::ALL.len())]
    UnknownSizeClass { index: u8 },
    #[error("proof has size class {actual}, expected class {expected} for this batch")]
    WrongSizeClass { expected: usize, actual: usize },
    #[error("invalid digest: {0}")]
    Digest(#[from] NonCanonicalLimb),
    #[error(transparent)]
    Proof(#[from] VerifyError),
}

/// Checks that `operations`, executed in order on the previous root of `transition`, have exactly
/// `outcomes` and yield its new root.
///
/// A valid proof in a larger class than the batch needs is refused: a prover that varied its class
/// could multiply the work of aggregation.
pub fn verify_batch(
    transition: &Transition,
    operations: &[MemberOperation],
    outcomes: &[Outcome],
    proof: &[u8],
) -> Result<(), BatchError> {
    let operations_digest = OperationsDigest::compute(operations, outcomes)?;
    let expected = SizeClass::select(operations, outcomes).index();
    let actual = split_proof(proof)?.0.index();
    if actual != expected {
        return Err(BatchError::WrongSizeClass { expected, actual });
    }
    verify_transition(transition, &operations_digest, proof)
}

/// [`verify_batch`] for a caller that has only the digest of the operations and outcomes. It
/// accepts any size class.
pub fn verify_transition(
    transition: &Transition,
    operations_digest: &OperationsDigest,
    proof: &[u8],
) -> Result<(), BatchError> {
    let (class, stark_proof) = split_proof(proof)?;
    let public_values = PublicValues::new(transition, operations_digest)?;
    Ok(class.verifying_key().verify_bytes(stark_proof, &public_values.to_table_values())?)
}

/// Returns the size class that `proof` names and the encoded STARK that follows it.
pub fn split_proof(proof: &[u8]) -> Result<(SizeClass, &[u8]), BatchError> {
    let (&index, stark_proof) = proof.split_first().ok_or(BatchError::EmptyProof)?;
    let class = SizeClass::ALL.get(usize::from(index));
    Ok((*class.ok_or(BatchError::UnknownSizeClass { index })?, stark_proof))
}

/// Inverts [`split_proof`].
pub fn join_proof(class: SizeClass, stark_proof: &[u8]) -> Vec<u8> {
    [&[class.index() as u8], stark_proof].concat()
}
