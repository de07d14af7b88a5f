//! The memory that this process may use, and the duties that fit in it.

use silverbrook_selector::Circuit;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::ThreadConfig;

/// What a voter allocates after its start, for links, batches and waiting calls.
const VOTING_BYTES: u64 = 256 << 20;

/// The stricter values of the machine and of this process's cgroup.
pub(crate) struct MemoryLimit {
    pub total_bytes: u64,
    pub available_bytes: u64,
    resident_bytes: u64,
}

impl MemoryLimit {
    /// `None` if `/proc` is unreadable, or lacks `meminfo`, as under systemd's `ProcSubset=pid`.
    pub fn read() -> Option<Self> {
        let mut system = System::new().ok()?;
        system.refresh_memory();
        Self::from_system(system)
    }

    /// The memory of `system` is 0 if its refresh has failed.
    fn from_system(mut system: System) -> Option<Self> {
        let pid = Pid::from_u32(std::process::id());
        let only_memory = ProcessRefreshKind::nothing().without_tasks().with_memory();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, only_memory);
        let process = system.process(pid)?;
        let (mut total_bytes, mut available_bytes) =
            (system.total_memory(), system.available_memory());
        if let Some(cgroup) = process.cgroup_limits() {
            total_bytes = total_bytes.min(cgroup.total_memory);
            // A cgroup's `free_memory` excludes its page cache, which the kernel would reclaim.
            available_bytes = available_bytes.min(cgroup.total_memory.saturating_sub(cgroup.rss));
        }
        let resident_bytes = process.memory();
        (total_bytes > 0).then_some(Self { total_bytes, available_bytes, resident_bytes })
    }

    /// Sets the thread count of each duty that does not fit to 0. Call it once the accounts are loaded.
    pub fn fit_duties(&self, circuit: Circuit, threads: &mut ThreadConfig) {
        // A prover copies the accounts, which are most of the resident memory.
        let proving_bytes =
            2 * self.resident_bytes + VOTING_BYTES + circuit.estimate_proving_bytes() as u64;
        let aggregation_bytes = proving_bytes + circuit.estimate_aggregation_bytes() as u64;
        for (duty, required_bytes, thread_count) in [
            ("batch proofs", proving_bytes, &mut threads.prover),
            ("aggregation", aggregation_bytes, &mut threads.aggregator),
        ] {
            if required_bytes > self.total_bytes && thread_count.replace(0) != Some(0) {
                let (required_mib, limit_mib) = (required_bytes >> 20, self.total_bytes >> 20);
                tracing::warn!(
                    required_mib,
                    limit_mib,
                    "too little memory: leaving {duty} to others"
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn unknown_memory_size_is_no_limit() {
        assert!(MemoryLimit::from_system(System::new().unwrap()).is_none());
        assert!(MemoryLimit::read().is_some());
    }

    #[test]
    fn duties_that_exceed_the_limit_get_no_threads() {
        for (limit_mib, resident_mib, expected) in
            [(512, 50, (0, 0)), (2048, 50, (8, 0)), (4096, 50, (8, 8)), (4096, 2000, (0, 0))]
        {
            let limit = MemoryLimit {
                total_bytes: limit_mib << 20,
                available_bytes: 0,
                resident_bytes: resident_mib << 20,
            };
            let mut threads = ThreadConfig { prover: Some(8), ..ThreadConfig::default() };
            limit.fit_duties(Circuit::V2, &mut threads);
            assert_eq!((threads.get_prover_count(), threads.get_aggregator_count()), expected);
        }
    }
}
