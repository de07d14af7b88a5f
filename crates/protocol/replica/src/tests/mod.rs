//! Tests of each part alone. A test's prefix is the rule of `docs/protocol.md` that it checks.

mod assignments;
mod budgets;
mod monitor;
mod prover_scheduler;
mod puller;
mod redundancy;
mod settings;
mod verification_queue;

use silverbrook_types::{BatchId, BatchRef, Digest, Height, Time};

const HOUR_MS: u64 = 3_600_000;

fn create_time(monotonic_ms: u64) -> Time {
    Time { monotonic_ms, unix_ms: 0 }
}

fn create_batch_ref(height: u64) -> BatchRef {
    BatchRef { height: Height(height), id: BatchId(Digest::compute("test batch", &height).0) }
}
