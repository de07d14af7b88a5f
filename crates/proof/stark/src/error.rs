//! Errors of key generation, proving and verification.

use thiserror::Error;

/// The circuit cannot be proved with this proof system. Correct the table definition.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[error("invalid circuit: {0}")]
pub struct KeyError(pub(crate) String);

/// The witness does not have the dimensions that the key requires.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[error("{name} is {actual}, expected {expected}")]
pub struct ProveError {
    pub name: String,
    pub expected: usize,
    pub actual: usize,
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum VerifyError {
    #[error("proof has {actual} bytes, expected {minimum} to {maximum}")]
    Size { actual: usize, minimum: usize, maximum: usize },
    #[error("malformed proof: {0}")]
    Malformed(String),
    #[error("proof does not hold for the public values: {0}")]
    Rejected(String),
}
