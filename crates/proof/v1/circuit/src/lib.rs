//! The tables and the verifier of the batch proof of circuit 1. `crates/proof/v1/README.md` describes it.
//!
//! **Frozen.** The keys of existing ledgers depend on every constraint and on their order.
//!
//! Invariants:
//! - Every public value comes from the caller. A proof names only its size class. Every class has
//!   the same constraints, and [`verify_batch`] accepts only the smallest that holds the batch.
//! - This crate reads no balance and does not link the executor or the prover.

mod tables;

use std::sync::OnceLock;

use silverbrook_stark::{Parameters, VerifyError, VerifyingKey};
pub use silverbrook_tables::{OperationsDigest, PublicValues, SizeClass, StatementError};
use silverbrook_types::{MemberOperation, RowOutcome, Transition};

pub use self::tables::{BatchTable, HashColumns, TreeColumns, distribute_public_values};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("proof is empty")]
    EmptyProof,
    #[error("proof has size class {index}, expected an index below {}", SizeClass::ALL.len())]
    UnknownSizeClass { index: u8 },
    #[error("proof has size class {actual}, expected class {expected} for this batch")]
    WrongSizeClass { expected: usize, actual: usize },
    #[error(transparent)]
    Statement(#[from] StatementError),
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
    outcomes: &[RowOutcome],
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
    Ok(get_verifying_key(class)
        .verify_bytes(stark_proof, &distribute_public_values(&public_values))?)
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

pub fn get_verifying_key(class: SizeClass) -> &'static VerifyingKey<BatchTable> {
    static KEYS: [OnceLock<VerifyingKey<BatchTable>>; SizeClass::ALL.len()] =
        [const { OnceLock::new() }; _];
    KEYS[class.index()].get_or_init(|| {
        let (tables, log_heights) = (BatchTable::ALL.into(), class.log_heights());
        VerifyingKey::with_preprocessed_root(tables, &log_heights, Parameters::CIRCUIT_1, None)
            .expect("the tables and heights are constants that a test checks")
    })
}
