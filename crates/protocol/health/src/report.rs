//! What validators tell each other about their health.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::Height;

/// A frame of the health lane.
#[derive(Clone, Copy, Debug, BorshSerialize, BorshDeserialize)]
pub struct Message {
    pub report: Report,
    /// What the sender has observed of the recipient.
    pub suspicion: Suspicion,
    pub unix_ms: u64,
    pub monotonic_ms: u64,
    /// The `monotonic_ms` of the recipient's last message, plus the time since it arrived. The
    /// recipient's monotonic clock exceeds this by the round-trip time.
    pub echo_ms: Option<u64>,
}

/// A validator's unproved claims about itself.
#[derive(Clone, Copy, Debug, Default, BorshSerialize, BorshDeserialize)]
pub struct Report {
    pub state: ReportedState,
    pub finalized_height: Height,
}

/// The part of a report whose change is sent at once.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ReportedState {
    pub phase: VotingPhase,
    pub is_replica_blocked: bool,
    pub is_disk_blocked: bool,
    /// It has links to fewer validators than a quorum.
    pub is_isolated: bool,
    /// Its work has waited for seconds without a new finalized height.
    pub is_stalled: bool,
    pub has_history_gap: bool,
    pub is_disk_low: bool,
    /// It makes no batch proofs, by its configuration or for lack of memory.
    pub lacks_prover: bool,
    pub lacks_aggregator: bool,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum VotingPhase {
    #[default]
    Booting,
    Recovering,
    Active,
}

/// The faults that a validator cannot observe in itself.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Suspicion {
    pub is_banned: bool,
    pub is_paused: bool,
    pub has_duplicate_key: bool,
}
