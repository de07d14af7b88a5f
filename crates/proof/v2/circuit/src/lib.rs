//! The batch proof of circuit 2: the tables of circuit 1, with quota changes and the member count,
//! under `silverbrook-multilinear`. `crates/proof/README.md` describes it.
//!
//! Invariants:
//! - Every public value, and the size class, comes from the caller's statement and never from a proof.
//! - [`verify_batch`] reads no balance, and no proof makes it panic.
//! - This crate links neither the executor nor the batch prover.

pub mod history;
mod statement;
pub mod tables;

use std::sync::OnceLock;

use silverbrook_multilinear::{VerifyError, VerifyingKey};
use silverbrook_tables::SizeClass;
use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::{BatchStatement, HistoryLeaf};

pub use self::statement::{
    PublicValues, compute_leaf, encode_public_values, list_rows, select_class,
};
use self::tables::BatchTable;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("member_count is {0}, expected 1 to {MAX_MEMBERS}")]
    MemberCount(usize),
    #[error(transparent)]
    Statement(#[from] silverbrook_tables::StatementError),
    #[error(transparent)]
    Proof(#[from] VerifyError),
}

/// Returns the leaf that the history accumulator takes for `statement`.
pub fn verify_batch(statement: &BatchStatement, proof: &[u8]) -> Result<HistoryLeaf, BatchError> {
    let (class, leaf) = compute_leaf(statement)?;
    get_verifying_key(class).verify_proof(proof, PublicValues::from_leaf(&leaf)?.as_cells())?;
    Ok(leaf)
}

pub fn get_verifying_key(class: SizeClass) -> &'static VerifyingKey {
    static KEYS: [OnceLock<VerifyingKey>; SizeClass::ALL.len()] = [const { OnceLock::new() }; _];
    KEYS[class.index()].get_or_init(|| {
        let tables: Vec<_> = BatchTable::ALL.into_iter().zip(class.log_heights()).collect();
        VerifyingKey::new(&tables).expect("the tables and heights are constants that a test checks")
    })
}
