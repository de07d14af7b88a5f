//! Wakes the clients that wait for a finalized request.

use std::sync::Arc;

use parking_lot::RwLock;
use silverbrook_read_api::Receipts;
use silverbrook_types::FinalityHeader;
use tokio::sync::broadcast;

use crate::NodeError;
use crate::finalized::{FinalizedEvent, FinalizedHead};
use crate::key_conflicts::KeyConflicts;
use crate::request_filter::RequestFilter;

/// Receipts and the request filter need no balance, so they do not wait for the read store.
pub(crate) async fn run_notifier(
    receipts: Arc<Receipts>,
    key_conflicts: Arc<KeyConflicts>,
    request_filter: Arc<RwLock<RequestFilter>>,
    mut events: broadcast::Receiver<FinalizedEvent>,
) -> Result<(), NodeError> {
    loop {
        match events.recv().await {
            Ok(FinalizedEvent::Batch { batch, .. }) => {
                let FinalityHeader { height, timestamp_ms, .. } = *batch.header();
                let keys = batch.batch.requests.iter().map(|signed| signed.request.key);
                request_filter.write().insert_batch(FinalizedHead { height, timestamp_ms }, keys);
                receipts.wake_waiters(&batch);
                key_conflicts.wake_waiters(&batch);
            }
            Err(broadcast::error::RecvError::Closed) => return Ok(()),
            _ => {
                request_filter.write().record_gap();
                receipts.release_waiters();
            }
        }
    }
}
