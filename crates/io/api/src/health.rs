//! The parts of a validator's status that say what is wrong, and its recent activity.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use silverbrook_types::{Height, ValidatorIndex};
use strum::{EnumIter, IntoStaticStr};
use utoipa::ToSchema;

/// Marks a submission that was sent before, to any validator, so that it is not timed again.
pub const RETRY_HEADER: &str = "silverbrook-retry";
/// In a gateway's response: a finalized height of at least that of the result.
pub const HEIGHT_HEADER: &str = "silverbrook-height";

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Diagnosis {
    pub kind: DiagnosisKind,
    /// Whether it makes `/ready` fail.
    pub is_critical: bool,
    /// The cause and the next step.
    pub message: String,
    /// The validators whose operators must act.
    #[schema(value_type = Vec<u16>)]
    pub validators: Vec<ValidatorIndex>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum DiagnosisKind {
    DuplicateKey,
    WrongClock,
    LedgerTimeAhead,
    Blocked,
    Banned,
    Paused,
    NoQuorum,
    NoProver,
    Booting,
    Recovering,
    CatchingUp,
    Stalled,
    HistoryGap,
    ReadLag,
    AggregationLag,
    NoMargin,
    LowDisk,
    ClockStep,
    PeerDuplicateKey,
    PeerWrongClock,
    PeerBanned,
    PeerPaused,
    AdminKeyNotice,
    /// The ledger has rules version 1.
    OutdatedRules,
    MaintenanceFails,
}

/// A validator with at least one fault.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ImpairedValidator {
    #[schema(value_type = u16)]
    pub validator: ValidatorIndex,
    /// Its member's name.
    pub name: String,
    /// Whether it counts towards the quorum despite its faults.
    pub can_vote: bool,
    pub faults: Vec<ValidatorFault>,
    /// The faults as text, with their values.
    pub description: String,
}

/// `missing`, `banned`, `paused`, `unresponsive` and `duplicate_key` are observed. The other faults
/// are what the validator reports about itself.
#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, EnumIter, IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ValidatorFault {
    /// It has no link to this validator.
    Missing,
    /// It sent a message that no honest validator sends.
    Banned,
    /// It exceeded its rate of messages, so its link is not read for up to a minute.
    Paused,
    /// It is connected, but sends no health report.
    Unresponsive,
    /// Two processes use its key, and keep replacing each other's links.
    DuplicateKey,
    Booting,
    Recovering,
    /// Its replica thread or a disk write has made no progress for seconds.
    Blocked,
    /// It has links to fewer validators than a quorum.
    Isolated,
    /// Its finalized height is too low to vote on new batches.
    Behind,
    ClockBehind,
    ClockAhead,
    HistoryGap,
    LowDisk,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct ClockStatus {
    /// This validator's clock.
    pub unix_ms: u64,
    /// How far that is ahead of the validators' median clock, beyond what network delay explains.
    pub offset_ms: i64,
    /// How far the last finalized timestamp is ahead of the median clock.
    pub ledger_ahead_ms: u64,
}

/// The finalized heights that this validator has yet to fetch. Not all between the two are missing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HistoryGap {
    #[schema(value_type = u64)]
    pub first: Height,
    #[schema(value_type = u64)]
    pub last: Height,
    pub height_count: u64,
    /// Whether the archivists hold these heights, and all are older than `min_history_days`.
    #[serde(default)]
    pub is_prunable: bool,
}

/// One second of a validator's activity. Durations cover the last 10 s.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ActivitySample {
    /// When the sample was taken.
    pub uptime_ms: u64,
    /// The mean over the last 3 s. Null while the validator does not follow the ledger.
    pub operations_per_second: Option<f32>,
    /// For each request that was first sent to this validator, from its arrival until it was saved.
    pub request_latency: Option<LatencySummary>,
    /// For each batch, from the arrival of its proposal until it was finalized.
    pub batch_latency: Option<LatencySummary>,
}

/// The percentiles are observed values, by nearest rank.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LatencySummary {
    pub count: u64,
    pub p50_ms: f32,
    pub p99_ms: f32,
}

/// The last five minutes, or the time since the validator started.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Activity {
    pub uptime_ms: u64,
    /// Oldest first.
    pub samples: Vec<ActivitySample>,
    /// Each pipeline stage that ran in the last 10 s.
    pub stages: BTreeMap<String, LatencySummary>,
}
