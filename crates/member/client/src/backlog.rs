//! Where a request stands among the unresolved ones of its route.
//!
//! The ledger serves a member's requests oldest first. One that waits behind its own member's is not
//! late, and a hedge would only copy the backlog to another validator.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use tokio::time::Instant;

/// Operation counts since the route was created.
#[derive(Default)]
pub(crate) struct Backlog {
    sent_count: AtomicU64,
    completed_count: AtomicU64,
    completed_at: Mutex<Option<Instant>>,
}

/// Dropping it completes the request.
pub(crate) struct BacklogEntry {
    backlog: Arc<Backlog>,
    /// The `sent_count` before this request.
    offset: u64,
    operation_count: u64,
}

impl BacklogEntry {
    pub fn new(backlog: &Arc<Backlog>, operation_count: usize) -> Self {
        let operation_count = operation_count as u64;
        let offset = backlog.sent_count.fetch_add(operation_count, Ordering::Relaxed);
        Self { backlog: backlog.clone(), offset, operation_count }
    }

    /// Later requests that complete first count too, so a validator cannot hold back one unnoticed.
    pub fn count_operations_ahead(&self) -> u64 {
        self.offset.saturating_sub(self.backlog.completed_count.load(Ordering::Relaxed))
    }

    pub fn is_queued(&self) -> bool {
        self.count_operations_ahead() >= MAX_REQUEST_OPERATIONS as u64
    }

    /// No earlier than the time at which this request left the queue, or else the present.
    pub fn estimate_dequeued_at(&self) -> Instant {
        let completed_at = self.backlog.completed_at.lock().filter(|_| !self.is_queued());
        completed_at.unwrap_or_else(Instant::now)
    }
}

impl Drop for BacklogEntry {
    fn drop(&mut self) {
        *self.backlog.completed_at.lock() = Some(Instant::now());
        self.backlog.completed_count.fetch_add(self.operation_count, Ordering::Relaxed);
    }
}
