//! Where a request stands among the unresolved ones of its route.
//!
//! The ledger serves a member's requests oldest first. One that waits behind its own member's is not
//! late, and a hedge would only copy the backlog to another validator. Requests that are sent together
//! may arrive in any order, so while results keep coming, each counts as the last of them.

use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, OnceLock};

use parking_lot::Mutex;
use silverbrook_hedging::MIN_HEDGE_DELAY;
use silverbrook_types::Request;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use tokio::time::Instant;

use crate::get_unix_time_ms;

/// Costs since the route was created.
#[derive(Default)]
pub(crate) struct Backlog {
    sent_cost: AtomicU64,
    completed_cost: AtomicU64,
    completed_at: Mutex<Option<Instant>>,
    completed_unix_ms: AtomicU64,
    /// Shared by the requests since the last completion. The next one sets it to `sent_cost`.
    burst_end: Mutex<Arc<OnceLock<u64>>>,
}

/// Dropping it completes the request.
pub(crate) struct BacklogEntry {
    backlog: Arc<Backlog>,
    /// The `sent_cost` before this request.
    offset: u64,
    cost: u64,
    operation_count: usize,
    burst_end: Arc<OnceLock<u64>>,
}

impl Backlog {
    /// The time of the last result, or 0.
    pub fn get_completed_unix_ms(&self) -> u64 {
        self.completed_unix_ms.load(Ordering::Relaxed)
    }
}

impl BacklogEntry {
    pub fn new(backlog: &Arc<Backlog>, request: &Request) -> Self {
        let (cost, operation_count) = (request.compute_cost() as u64, request.operations.len());
        let offset = backlog.sent_cost.fetch_add(cost, Ordering::Relaxed);
        let burst_end = backlog.burst_end.lock().clone();
        Self { backlog: backlog.clone(), offset, cost, operation_count, burst_end }
    }

    pub fn count_operations(&self) -> usize {
        self.operation_count
    }

    /// Later requests that complete first count too, so a validator cannot hold back one unnoticed.
    pub fn sum_cost_ahead(&self) -> u64 {
        self.offset.saturating_sub(self.backlog.completed_cost.load(Ordering::Relaxed))
    }

    pub fn is_queued(&self) -> bool {
        let reordered_cost = self.sum_reordered_ahead().unwrap_or(0);
        self.sum_cost_ahead().max(reordered_cost) >= MAX_REQUEST_OPERATIONS as u64
    }

    /// The cost ahead if this request arrived last of its burst. `None` without recent results.
    fn sum_reordered_ahead(&self) -> Option<u64> {
        self.backlog.completed_at.lock().filter(|time| time.elapsed() < MIN_HEDGE_DELAY)?;
        let completed_cost = self.backlog.completed_cost.load(Ordering::Relaxed);
        self.burst_end.get()?.checked_sub(self.cost + completed_cost)
    }

    /// No earlier than the time at which this request left the queue, or else the present.
    pub fn estimate_dequeued_at(&self) -> Instant {
        let completed_at = *self.backlog.completed_at.lock();
        completed_at.filter(|_| !self.is_queued()).unwrap_or_else(Instant::now)
    }
}

impl Drop for BacklogEntry {
    fn drop(&mut self) {
        let burst_end = std::mem::take(&mut *self.backlog.burst_end.lock());
        burst_end.get_or_init(|| self.backlog.sent_cost.load(Ordering::Relaxed));
        *self.backlog.completed_at.lock() = Some(Instant::now());
        self.backlog.completed_unix_ms.store(get_unix_time_ms(), Ordering::Relaxed);
        self.backlog.completed_cost.fetch_add(self.cost, Ordering::Relaxed);
    }
}
