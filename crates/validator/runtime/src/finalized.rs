//! What a node publishes of the finalized chain.

use std::sync::Arc;
use std::time::Instant;

use silverbrook_types::{FinalizedBatch, Height, RecoveredState};

/// A subscriber that lags by more events loses the oldest, and reads them from storage instead.
pub const FINALIZED_EVENT_CAPACITY: usize = 64;

/// The last height that is finalized and durable.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct FinalizedHead {
    pub height: Height,
    pub timestamp_ms: u64,
}

#[derive(Clone)]
pub enum FinalizedEvent {
    /// The next height, with the time at which this validator saw it ordered.
    Batch { batch: Arc<FinalizedBatch>, ordered_at: Option<Instant> },
    /// A state sync moved storage to the finalized head, with no event for the heights between.
    Synced,
}

pub fn get_finalized_head(recovered: &RecoveredState) -> FinalizedHead {
    recovered.finalized.as_ref().map_or_else(FinalizedHead::default, |certificate| {
        let header = &certificate.statement;
        FinalizedHead { height: header.height, timestamp_ms: header.timestamp_ms }
    })
}
