//! The memory that this process may use, and the duties that fit in it.

use silverbrook_selector::Circuit;
use sysinfo::{Pid, ProcessRefreshKind, ProcessesToUpdate, System};

use crate::ThreadConfig;

/// What a voter needs beside its accounts, for links, batches and waiting calls.
const VOTING_BYTES: u64 = 480 << 20;
/// A prover holds two copies of each account and its part of the tree (journal/peak-loads.md).
const PROVER_BYTES_PER_ACCOUNT: u64 = 80;

/// The stricter values of the machine and of this process's cgroup.
pub(crate) struct MemoryLimit {
    pub total_bytes: u64,
    pub available_bytes: u64,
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
        let only_existence = ProcessRefreshKind::nothing().without_tasks();
        system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, only_existence);
        let process = system.process(pid)?;
        let (mut total_bytes, mut available_bytes) =
            (system.total_memory(), system.available_memory());
        if let Some(cgroup) = process.cgroup_limits() {
            total_bytes = total_bytes.min(cgroup.total_memory);
            // A cgroup's `free_memory` excludes its page cache, which the kernel would reclaim.
            available_bytes = available_bytes.min(cgroup.total_memory.saturating_sub(cgroup.rss));
        }
        (total_bytes > 0).then_some(Self { total_bytes, available_bytes })
    }

    /// Sets the thread count of each duty that does not fit to 0. The process's resident memory is no guide:
    /// after a key rotation, it includes what the allocator has retained from earlier proofs.
    pub fn fit_duties(&self, circuit: Circuit, account_count: u32, threads: &mut ThreadConfig) {
        let proving_bytes = PROVER_BYTES_PER_ACCOUNT * u64::from(account_count)
            + VOTING_BYTES
            + circuit.estimate_proving_bytes() as u64;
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
        for (limit_mib, account_count, expected) in
            [(512, 50, (0, 0)), (2048, 50, (8, 0)), (4096, 50, (8, 8)), (4096, 50_000_000, (0, 0))]
        {
            let limit = MemoryLimit { total_bytes: limit_mib << 20, available_bytes: 0 };
            let mut threads = ThreadConfig { prover: Some(8), ..ThreadConfig::default() };
            limit.fit_duties(Circuit::V2, account_count, &mut threads);
            assert_eq!((threads.get_prover_count(), threads.get_aggregator_count()), expected);
        }
    }
}
