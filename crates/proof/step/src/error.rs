//! Errors of verification and aggregation.

use silverbrook_stark::VerifyError;
use silverbrook_stark::hash::NonCanonicalLimb;
use silverbrook_types::limits::{MAX_ACCOUNTS, MAX_HEIGHT, MAX_MEMBERS};
use silverbrook_types::{Digest, GenesisRoot, Height};
use thiserror::Error;

use crate::Checkpoint;

/// Why a range proof is invalid.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum RangeError {
    #[error("height {0} is not below the limit of {MAX_HEIGHT}")]
    Height(Height),
    #[error("account count {0} exceeds the limit of {MAX_ACCOUNTS}")]
    AccountCount(u32),
    #[error("member count {0} exceeds the limit of {MAX_MEMBERS}")]
    MemberCount(u32),
    #[error(transparent)]
    Root(#[from] NonCanonicalLimb),
    #[error("the proof ends before its key index")]
    MissingKeyIndex,
    #[error("the proof names key {index}, but this release has {key_count} keys")]
    UnknownKey { index: usize, key_count: usize },
    #[error(transparent)]
    Stark(#[from] VerifyError),
}

#[derive(Clone, Debug, PartialEq, Eq, Error)]
#[error(
    "the circuits of this build have the fingerprint {actual}, but its keys were generated for \
     {expected}; run an unmodified release"
)]
pub struct StaleKeysError {
    pub expected: &'static str,
    pub actual: Digest,
}

/// Why no range proof was produced. `index` counts the caller's children from zero.
#[derive(Clone, Debug, PartialEq, Eq, Error)]
pub enum AggregationError {
    #[error("there are no children to aggregate, expected at least one")]
    NoChildren,
    #[error("child {index} has genesis root {actual}, expected {expected}")]
    OtherLedger { index: usize, expected: GenesisRoot, actual: GenesisRoot },
    #[error("child {index} starts at {actual:?}, expected the previous end, {expected:?}")]
    NotAdjacent { index: usize, expected: Box<Checkpoint>, actual: Box<Checkpoint> },
    #[error("child {index} is a batch of height 0, expected at least 1")]
    BatchAtGenesis { index: usize },
    #[error("child {index} is an invalid range proof: {source}")]
    InvalidRange { index: usize, source: RangeError },
    #[error("child {index} is an invalid batch proof: {reason}")]
    InvalidBatch { index: usize, reason: String },
    #[error("batch {index} does not follow the {field} of its start checkpoint")]
    StartMismatch { index: usize, field: &'static str },
    #[error("the aggregate of circuit 1 does not lead from the genesis proof to a state")]
    IncompleteAggregate,
    #[error("the accounts do not match the {0} of the genesis descriptor")]
    GenesisMismatch(&'static str),
    #[error("genesis unit {index} does not exist, expected an index below {unit_count}")]
    UnknownUnit { index: usize, unit_count: usize },
    #[error("the key of step `{0}` differs from the compiled key: run an unmodified release")]
    StaleKey(String),
    #[error("the step circuit fails its `{0}` check on valid children, which is a bug")]
    Unsatisfied(&'static str),
    #[error("the aggregation was cancelled")]
    Cancelled,
}
