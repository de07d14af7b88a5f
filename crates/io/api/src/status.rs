//! What a validator reports about itself.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use silverbrook_types::{GenesisRoot, Height, ValidatorIndex};
use utoipa::ToSchema;

use crate::{ClockStatus, Diagnosis, HistoryGap, ImpairedValidator};

/// Work that has waited this long without a new finalized height is a stall.
pub const STALL_THRESHOLD_MS: u64 = 3_000;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct NodeStatus {
    pub version: String,
    /// The source commit, if the build knew it.
    pub commit: Option<String>,
    #[schema(value_type = String)]
    pub genesis_root: GenesisRoot,
    #[schema(value_type = u16)]
    pub validator: ValidatorIndex,
    /// The latest epoch that the validator knows.
    #[serde(default)]
    pub epoch: u32,
    /// The latest version of the ledger rules that its release implements.
    #[serde(default)]
    pub max_rules_version: u16,
    /// `booting`, `recovering` or `active`. Recovery ends once the history has no gap.
    pub phase: String,
    /// Whether the validator serves reads and accepts requests.
    pub is_ready: bool,
    /// Whether the validator is mapping the memory for its first proof, which would be slow now.
    pub is_warming_up: bool,
    /// Whether this validator counts towards the quorum.
    #[serde(default)]
    pub can_vote: bool,
    /// What delays finality or endangers it, most important first. Empty on a healthy validator.
    #[serde(default)]
    pub problems: Vec<Diagnosis>,
    /// The message of each problem.
    pub diagnoses: Vec<String>,
    #[serde(default)]
    pub clock: ClockStatus,
    pub history_gap: Option<HistoryGap>,
    /// Only an archivist has it, while its archives can be read.
    #[serde(default)]
    pub archives: Option<ArchiveStatus>,
    pub heights: Heights,
    pub term: u64,
    pub round: u64,
    #[schema(value_type = u16)]
    pub leader: ValidatorIndex,
    /// The terms in which this validator asked for another leader, by reason.
    #[serde(default)]
    pub complaints: BTreeMap<String, u64>,
    /// Operations that this validator knows of and that are not yet saved.
    pub pending_operations: u64,
    /// Timestamp of the last finalized batch, in Unix time.
    pub finalized_timestamp_ms: u64,
    /// How long work has waited without a new finalized height. Zero on an idle ledger.
    pub stalled_ms: u64,
    /// How long the oldest finalized batch outside the audit bundle has waited.
    pub aggregation_lag_seconds: u64,
    pub account_count: u32,
    pub validators: ValidatorHealth,
    pub disk: DiskUsage,
    pub uptime_ms: u64,
}

/// How much of the history an archivist holds.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ArchiveStatus {
    /// Its archives are verified from height 1 through this one.
    #[schema(value_type = u64)]
    pub verified_height: Height,
    /// Whether `data_dir` has every later height.
    pub has_all_heights: bool,
}

/// How far each stage of the pipeline has advanced.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Heights {
    #[schema(value_type = u64)]
    pub ordered: Height,
    #[schema(value_type = u64)]
    pub committed: Height,
    #[schema(value_type = u64)]
    pub proved: Height,
    #[schema(value_type = u64)]
    pub finalized: Height,
    /// The height that reads return.
    #[schema(value_type = u64)]
    pub applied: Height,
    #[schema(value_type = u64)]
    pub aggregated: Height,
    /// The highest finalized height for which a peer has shown a certificate.
    #[schema(value_type = u64)]
    pub highest_certified: Height,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ValidatorHealth {
    pub count: usize,
    pub quorum: usize,
    /// How many validators can vote.
    #[serde(default)]
    pub voting: usize,
    #[schema(value_type = Vec<u16>)]
    pub missing: Vec<ValidatorIndex>,
    #[schema(value_type = Vec<u16>)]
    pub banned: Vec<ValidatorIndex>,
    /// How many more validators may stop before finality does, for lack of votes or of a prover. Negative without a quorum.
    pub quorum_margin: i64,
    /// Each validator that has a fault, this one included.
    #[serde(default)]
    pub impaired: Vec<ImpairedValidator>,
}

/// The file system that holds `data_dir`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct DiskUsage {
    pub available_bytes: u64,
    pub total_bytes: u64,
}

impl NodeStatus {
    /// The main reason why the validator cannot be relied on now, if there is one.
    pub fn find_critical_problem(&self) -> Option<&str> {
        let problem = self.problems.iter().find(|problem| problem.is_critical);
        let not_ready = (!self.is_ready).then_some("The validator serves no reads.");
        problem.map(|problem| problem.message.as_str()).or(not_ready)
    }

    pub fn is_stalled(&self) -> bool {
        self.stalled_ms >= STALL_THRESHOLD_MS
    }
}
