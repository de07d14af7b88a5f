//! The machines, load and faults of one run.

use silverbrook_aggregation::LEAF_LENGTH;
use silverbrook_aggregation::adversary::Strategy;

use crate::cluster::{Cluster, Report};

/// Longer than the genesis proof takes, so that faults begin in a steady state.
const ONSET_MS: u64 = 15_000;

#[derive(Clone, Copy, Debug)]
pub struct Machine {
    pub thread_count: u16,
    /// Each job varies by 20% either way.
    pub step_ms: u64,
}

#[derive(Clone, Copy, Debug)]
pub enum Fault {
    None,
    Crash,
    /// Colluders also claim the most threads, and prove a step in 20 ms.
    Collusion(Strategy),
}

#[derive(Clone, Copy, Debug)]
pub struct Scenario {
    pub validator_count: usize,
    /// This many random validators have `fast_machine`. A third of them are among the faulty third.
    pub fast_count: usize,
    pub fast_machine: Machine,
    pub slow_machine: Machine,
    pub genesis_unit_count: u64,
    /// The steps that a genesis unit takes, which the scheduler knows.
    pub unit_step_count: u64,
    pub leaf_length: u64,
    /// The steps that `leaf_length` batches take. The scheduler assumes one.
    pub leaf_step_count: u64,
    /// The time between batches while no throttle applies, or `None` for an idle ledger.
    pub batch_interval_ms: Option<u64>,
}

impl Scenario {
    /// The reference deployment with its fewest fast machines, at 25 batches a second.
    pub const LARGE: Self = Self {
        validator_count: 400,
        fast_count: 24,
        fast_machine: Machine { thread_count: 8, step_ms: 800 },
        slow_machine: Machine { thread_count: 1, step_ms: 8_000 },
        genesis_unit_count: 1,
        unit_step_count: 1,
        leaf_length: LEAF_LENGTH,
        leaf_step_count: 1,
        batch_interval_ms: Some(40),
    };
    pub const SMALL: Self = Self::create_uniform(16, 800, Some(40));
    /// Circuit 2 at the highest valid rate of batches.
    pub const PEAK: Self = Self { leaf_length: 10, ..Self::create_uniform(16, 800, Some(32)) };

    pub const fn create_uniform(
        validator_count: usize,
        step_ms: u64,
        batch_interval_ms: Option<u64>,
    ) -> Self {
        Self {
            validator_count,
            fast_count: validator_count,
            fast_machine: Machine { thread_count: 8, step_ms },
            batch_interval_ms,
            ..Self::LARGE
        }
    }

    /// Reports on the `duration_ms` after a third of the validators turn to `fault`.
    pub fn run(self, fault: Fault, duration_ms: u64, seed: u64) -> Report {
        let mut cluster = Cluster::new(self, seed);
        cluster.run_for(ONSET_MS);
        cluster.inject_fault(fault);
        cluster.run_for(duration_ms)
    }
}
