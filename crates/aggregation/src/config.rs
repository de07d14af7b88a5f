//! Scheduling parameters.

/// All validators must use the same step limits. The other fields may differ.
#[derive(Clone, Copy, Debug)]
pub struct Config {
    /// Positions that one proving step covers. At least 1.
    pub step_length: u64,
    /// Range proofs that one proving step joins. At least 2.
    pub step_ranges: usize,
    /// Workers that a coordinator uses at once, itself included. At least 1.
    pub pool_size: usize,
    /// A position this old is aggregated even if the steps are not full.
    pub flush_delay_ms: u64,
    /// A chain that has not grown for this long is aggregated to its head.
    pub idle_delay_ms: u64,
    /// Least time between aggregates that no one asked for and that stop short of the head.
    pub publish_interval_ms: u64,
    /// Least deadline for a worker. It grows with the coordinator's own proving time.
    pub job_timeout_ms: u64,
    /// Least lag at which a coordinator that is not catching up is replaced.
    pub coordinator_timeout_ms: u64,
}

impl Config {
    pub fn new(step_length: u64, step_ranges: usize) -> Self {
        Self {
            step_length,
            step_ranges,
            pool_size: 12,
            flush_delay_ms: 10_000,
            idle_delay_ms: 2_000,
            publish_interval_ms: 4_000,
            job_timeout_ms: 8_000,
            coordinator_timeout_ms: 20_000,
        }
    }
}
