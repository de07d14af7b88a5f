//! Tests of each part alone. A test's prefix is the rule of `docs/protocol.md` that it checks.
#![allow(clippy::unwrap_used)]

mod assignments;
mod batch_checks;
mod broadcast;
mod budgets;
mod clusters;
mod collectors;
mod delegations;
mod follower_queue;
mod lag;
mod monitor;
mod ordered_height;
mod pacers;
mod penalties;
mod pending_changes;
mod prover_scheduler;
mod settings;
mod slow_voters;

use silverbrook_types::{BatchId, BatchRef, Committee, Digest, Height, Time, ValidatorIndex};

use crate::Profile;
use crate::settings::{ProfileTable, Settings};

const HOUR_MS: u64 = 3_600_000;
const SETTINGS: Settings = Settings {
    leader_timeout_ms: 1000,
    batch_interval_ms: 60,
    full_batch_interval_ms: 30,
    small_batch_interval_ms: 33,
    overflow_interval_ms: 60,
    vote_interval_ms: 28,
    largest_discount_ms: 10,
    vote_discount_ms: 10,
    max_unproved_count: 64,
    waste_interval_ms: 960,
    fair_share: 160,
    total_share: 64_000,
};

fn create_time(monotonic_ms: u64) -> Time {
    Time { monotonic_ms, unix_ms: 0 }
}

fn create_batch_ref(height: u64) -> BatchRef {
    BatchRef { height: Height(height), id: BatchId(Digest::compute("test batch", &height).0) }
}

fn create_committee(size: u16) -> Committee {
    silverbrook_simulator::mocks::create_committee(0, size, Default::default())
}

fn create_profile(prover_thread_count: u16) -> Profile {
    Profile {
        prover_thread_count,
        is_prover_warm: true,
        is_trailing: false,
        leader_timeout_ms: 1000,
        batch_interval_ms: 60,
        min_batch_interval_ms: 0,
    }
}
