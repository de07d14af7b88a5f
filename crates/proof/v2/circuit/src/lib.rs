//! The batch proof of circuit 2: the tables of circuit 1, with quota changes and the member count,
//! under `silverbrook-multilinear`. No ledger uses it yet. `docs/circuit-2.md` describes it.
//!
//! Invariants:
//! - Every public value, and the size class, comes from the caller's statement and never from a proof.
//! - [`verify_batch`] reads no balance, and no proof makes it panic.
//! - Every witness from [`execute_batch`] is provable.

pub mod history;
mod prover;
mod statement;
pub mod tables;
mod witness;

use std::sync::OnceLock;

use silverbrook_circuit::SizeClass;
use silverbrook_multilinear::{VerifyError, VerifyingKey};
use silverbrook_types::limits::MAX_MEMBERS;

pub use self::prover::{BatchTraces, MemoryTraces, prove_batch};
pub use self::statement::{PublicValues, QuotaChange, Statement};
use self::tables::BatchTable;
pub use self::witness::{Witness, execute_batch};

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum BatchError {
    #[error("member_count is {0}, expected 1 to {MAX_MEMBERS}")]
    MemberCount(usize),
    #[error(transparent)]
    Statement(#[from] silverbrook_circuit::BatchError),
    #[error(transparent)]
    Proof(#[from] VerifyError),
}

pub fn verify_batch(statement: &Statement, proof: &[u8]) -> Result<(), BatchError> {
    let (class, public_values) = statement.encode_public_values()?;
    Ok(get_verifying_key(class).verify_proof(proof, public_values.as_cells())?)
}

pub fn get_verifying_key(class: SizeClass) -> &'static VerifyingKey {
    static KEYS: [OnceLock<VerifyingKey>; SizeClass::ALL.len()] = [const { OnceLock::new() }; _];
    KEYS[class.index()].get_or_init(|| {
        let tables: Vec<_> = BatchTable::ALL.into_iter().zip(class.log_heights()).collect();
        VerifyingKey::new(&tables).expect("the tables and heights are constants that a test checks")
    })
}
