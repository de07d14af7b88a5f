//! A validator's own settings. Safety does not depend on any of them.

use std::ops::RangeInclusive;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use silverbrook_types::limits::{
    MAX_BATCH_OPERATIONS, MAX_REQUEST_OPERATIONS, MAX_UNFINALIZED_BATCHES,
};
use silverbrook_types::{
    Committee, GrantRootError, LaneError, MemberRegistry, ValidatorIndex, ValidatorSigner,
    VerificationError,
};

use crate::{Profile, ProofSystem, Tuning};

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct Config {
    /// Time between batches that are not full. The median of all validators' values applies.
    pub batch_interval_ms: u64,
    /// When this validator leads, it sizes batches so that they are finalized in about this time under load.
    pub batch_latency_ms: u64,
    /// Largest batch that this validator proposes.
    pub max_batch_operations: usize,
    /// The leader pauses while this many ordered batches are not finalized.
    pub max_unproved_batches: u64,
    /// About this many of the fastest validators keep their provers warm.
    pub prover_pool_size: usize,
    /// How long the leader may take to finalize a request. The median of all validators' values applies.
    pub leader_timeout_ms: u64,
    /// Least time for which this validator, when it leads, counts a silent prover as busy.
    pub proof_timeout_ms: u64,
    /// A leader is replaced after this long, however well it performs.
    pub term_duration_ms: u64,
    /// Bound on the operations that wait for a batch.
    pub max_pending_operations: usize,
    #[serde(skip)]
    pub tuning: Tuning,
}

/// The keys and verifiers that the replica and its jobs use.
#[derive(Clone)]
pub struct Context {
    pub committee: Committee,
    pub members: MemberRegistry,
    pub index: ValidatorIndex,
    pub signer: Arc<dyn ValidatorSigner>,
    pub proof_system: Arc<dyn ProofSystem>,
    /// The threads with which this validator makes one proof.
    pub prover_thread_count: u16,
}

#[derive(Debug, thiserror::Error)]
pub enum RecoveryError {
    #[error("{name} is {value}, expected {} to {}", range.start(), range.end())]
    Setting { name: &'static str, value: u64, range: RangeInclusive<u64> },
    #[error("the stored finality certificate does not verify against genesis: {0}")]
    Certificate(#[from] VerificationError),
    #[error("cannot recover the lane table: {0}")]
    Lanes(#[from] LaneError),
    #[error("cannot recover the grant table: {0}")]
    Grants(#[from] GrantRootError),
}

impl Default for Config {
    fn default() -> Self {
        Self {
            batch_interval_ms: 60,
            batch_latency_ms: 1000,
            max_batch_operations: MAX_BATCH_OPERATIONS,
            max_unproved_batches: 48,
            prover_pool_size: 32,
            leader_timeout_ms: 1000,
            proof_timeout_ms: 1000,
            term_duration_ms: 3_600_000,
            max_pending_operations: 1 << 20,
            tuning: Tuning::default(),
        }
    }
}

impl Config {
    /// Call it after [`Self::validate`], which bounds the values.
    pub(crate) fn create_profile(&self, prover_thread_count: u16) -> Profile {
        Profile {
            prover_thread_count,
            is_prover_warm: false,
            is_trailing: false,
            leader_timeout_ms: self.leader_timeout_ms as u32,
            batch_interval_ms: self.batch_interval_ms as u32,
            min_batch_interval_ms: 0,
        }
    }

    pub fn validate(&self) -> Result<(), RecoveryError> {
        const DAY_MS: u64 = 86_400_000;
        let batch_range = MAX_REQUEST_OPERATIONS as u64..=MAX_BATCH_OPERATIONS as u64;
        let settings = [
            ("batch_interval_ms", self.batch_interval_ms, 0..=60_000),
            ("batch_latency_ms", self.batch_latency_ms, 50..=60_000),
            ("max_batch_operations", self.max_batch_operations as u64, batch_range),
            (
                "max_unproved_batches",
                self.max_unproved_batches,
                1..=MAX_UNFINALIZED_BATCHES * 3 / 4,
            ),
            ("prover_pool_size", self.prover_pool_size as u64, 1..=u16::MAX.into()),
            ("leader_timeout_ms", self.leader_timeout_ms, 50..=60_000),
            ("proof_timeout_ms", self.proof_timeout_ms, 50..=600_000),
            ("term_duration_ms", self.term_duration_ms, 1000..=DAY_MS),
            ("max_pending_operations", self.max_pending_operations as u64, 1..=1 << 26),
        ];
        match settings.into_iter().find(|(_, value, range)| !range.contains(value)) {
            Some((name, value, range)) => Err(RecoveryError::Setting { name, value, range }),
            None => Ok(()),
        }
    }
}
