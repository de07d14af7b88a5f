//! The memory that this process may use, and the duties that fit in it.

use std::path::{Path, PathBuf};

use procfs_core::process::MountInfo;
use procfs_core::{FromRead, ProcessCGroups};
use silverbrook_selector::Circuit;

use crate::ThreadConfig;
use crate::memory::{PurgeThresholds, read_field};

/// What a voter needs beside its accounts, for links, batches and waiting calls.
const VOTING_BYTES: u64 = 480 << 20;
/// A prover holds two copies of each account and its part of the tree (journal/peak-loads.md).
const PROVER_BYTES_PER_ACCOUNT: u64 = 80;
/// A voter keeps freed memory only up to this size, beside its accounts (journal/validator-memory.md).
const VOTER_PURGE_BYTES: u64 = 300 << 20;
const VOTER_BYTES_PER_ACCOUNT: u64 = 50;
/// No validator keeps freed memory within one part in this many of its limit.
const HEADROOM_DIVISOR: u64 = 8;
/// Those of cgroup v2, and that of v1. Above `memory.high`, the kernel stalls each allocation.
const LIMIT_FILES: [&str; 3] = ["memory.max", "memory.high", "memory.limit_in_bytes"];

/// The strictest values of the machine, of this process's cgroup and of its ancestors.
pub(crate) struct MemoryLimit {
    pub total_bytes: u64,
    pub available_bytes: u64,
}

impl MemoryLimit {
    /// A limit that is unreadable does not apply. Under systemd's `ProcSubset=pid`, that of the machine is.
    pub fn read() -> Option<Self> {
        Self::read_from(Path::new("/proc"))
    }

    fn read_from(proc_directory: &Path) -> Option<Self> {
        let read_machine_bytes =
            |key| read_field(&proc_directory.join("meminfo"), key).map(|kib| kib << 10);
        let machine = read_machine_bytes("MemTotal:").zip(read_machine_bytes("MemAvailable:"));
        let cgroups = list_cgroup_directories(&proc_directory.join("self")).unwrap_or_default();
        (cgroups.iter().filter_map(|directory| read_cgroup_limit(directory)))
            .chain(machine)
            .reduce(|first, second| (first.0.min(second.0), first.1.min(second.1)))
            .map(|(total_bytes, available_bytes)| Self { total_bytes, available_bytes })
    }

    /// Sets the thread count of each duty that does not fit to 0, and lowers the number of concurrent
    /// proofs to those that fit beside the rest. The process's resident memory is no guide: after a key
    /// rotation, it includes what the allocator has retained from earlier proofs.
    pub fn fit_duties(&self, circuit: Circuit, account_count: u32, threads: &mut ThreadConfig) {
        let proof_bytes = circuit.estimate_max_proving_bytes(account_count) as u64;
        let proving_bytes =
            PROVER_BYTES_PER_ACCOUNT * u64::from(account_count) + VOTING_BYTES + proof_bytes;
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
        let used_bytes =
            if threads.get_aggregator_count() > 0 { aggregation_bytes } else { proving_bytes };
        let proof_count = 1 + (self.total_bytes.saturating_sub(used_bytes) / proof_bytes) as usize;
        if threads.get_prover_count() > 0 && proof_count < threads.get_concurrent_proofs() {
            tracing::info!(proof_count, "the memory limit allows fewer concurrent proofs");
            threads.concurrent_proofs = Some(proof_count);
        }
    }
}

/// The resident sizes above which freed memory returns to the system at once.
pub(crate) fn get_purge_thresholds(
    limit: Option<MemoryLimit>,
    account_count: u32,
) -> PurgeThresholds {
    let retaining_bytes =
        limit.map_or(u64::MAX, |limit| limit.total_bytes - limit.total_bytes / HEADROOM_DIVISOR);
    let voter_bytes = VOTER_PURGE_BYTES + VOTER_BYTES_PER_ACCOUNT * u64::from(account_count);
    PurgeThresholds { idle_bytes: voter_bytes.min(retaining_bytes), retaining_bytes }
}

/// The process's cgroups and their mounted ancestors, in each hierarchy that can limit memory.
fn list_cgroup_directories(process_directory: &Path) -> Option<Vec<PathBuf>> {
    let cgroups = ProcessCGroups::from_file(process_directory.join("cgroup")).ok()?;
    let mounts = std::fs::read(process_directory.join("mountinfo")).ok()?;
    let mut directories = Vec::new();
    for mount in String::from_utf8_lossy(&mounts).lines().flat_map(MountInfo::from_line) {
        let cgroup = cgroups.0.iter().find(|cgroup| match mount.fs_type.as_str() {
            "cgroup2" => cgroup.hierarchy == 0,
            "cgroup" if mount.super_options.contains_key("memory") => {
                cgroup.controllers.iter().any(|controller| controller == "memory")
            }
            _ => false,
        });
        let path = cgroup.and_then(|own| Path::new(&own.pathname).strip_prefix(&mount.root).ok());
        let ancestors = path.into_iter().flat_map(Path::ancestors);
        directories.extend(ancestors.map(|ancestor| mount.mount_point.join(ancestor)));
    }
    Some(directories)
}

/// Returns the total and the available bytes. A cgroup without the memory controller has no such
/// files, and the value `max` is no limit.
fn read_cgroup_limit(directory: &Path) -> Option<(u64, u64)> {
    let read_limit = |name| std::fs::read_to_string(directory.join(name)).ok()?.trim().parse().ok();
    let read_statistic = |key| read_field(&directory.join("memory.stat"), key);
    // In v1, this also covers the ancestors that a container has not mounted.
    let inherited_bytes = read_statistic("hierarchical_memory_limit");
    let limit_bytes =
        LIMIT_FILES.into_iter().filter_map(read_limit).chain(inherited_bytes).min()?;
    // The page cache is not counted, because the kernel would reclaim it.
    let used_bytes = read_statistic("anon").or_else(|| read_statistic("total_rss")).unwrap_or(0);
    Some((limit_bytes, limit_bytes.saturating_sub(used_bytes)))
}

#[cfg(test)]
mod tests {
    use super::*;

    const MEMINFO: (&str, &str) = ("meminfo", "MemTotal: 16 kB\nMemAvailable: 12 kB\n");
    const V2_MOUNT: &str = "/ MOUNT rw - cgroup2 cgroup2 rw";

    /// Reads a mock of `/proc` that has `files`, and a hierarchy of cgroups in its directory `fs`.
    fn read_mock(cgroup: &str, mount: &str, files: &[(&str, &str)]) -> Option<(u64, u64)> {
        let directory = tempfile::tempdir().unwrap();
        let mount = mount.replace("MOUNT", directory.path().join("fs").to_str().unwrap());
        let mountinfo = format!("1 0 8:1 / / rw - ext4 /dev/sda rw\n36 1 0:32 {mount}\n");
        for (name, text) in
            [&[("self/cgroup", cgroup), ("self/mountinfo", &mountinfo)], files].concat()
        {
            let path = directory.path().join(name);
            std::fs::create_dir_all(path.parent().unwrap()).unwrap();
            std::fs::write(path, text).unwrap();
        }
        let limit = MemoryLimit::read_from(directory.path())?;
        Some((limit.total_bytes, limit.available_bytes))
    }

    #[test]
    fn unknown_memory_size_is_no_limit() {
        assert_eq!(read_mock("0::/service", V2_MOUNT, &[]), None);
        let files = [MEMINFO, ("fs/service/memory.max", "max\n")];
        assert_eq!(read_mock("0::/service", V2_MOUNT, &files), Some((16 << 10, 12 << 10)));
        assert!(MemoryLimit::read().is_some());
    }

    #[test]
    fn limit_of_a_parent_applies_to_a_cgroup_without_the_memory_controller() {
        let files =
            [MEMINFO, ("fs/pod/memory.max", "4000\n"), ("fs/pod/memory.stat", "anon 900\n")];
        assert_eq!(read_mock("0::/pod/service", V2_MOUNT, &files), Some((4000, 3100)));
    }

    #[test]
    fn limit_that_only_throttles_applies_also_without_meminfo() {
        let files = [("fs/service/memory.max", "5000\n"), ("fs/service/memory.high", "3000\n")];
        assert_eq!(read_mock("0::/service", V2_MOUNT, &files), Some((3000, 3000)));
    }

    #[test]
    fn container_on_cgroup_v1_inherits_the_limit_of_an_unmounted_parent() {
        let files = [
            MEMINFO,
            ("fs/memory.limit_in_bytes", "9223372036854771712\n"),
            ("fs/memory.stat", "hierarchical_memory_limit 2000\ntotal_rss_huge 0\ntotal_rss 500\n"),
        ];
        let mount = "/pod/service MOUNT rw - cgroup cgroup rw,memory";
        assert_eq!(read_mock("5:cpu:/\n4:memory:/pod/service", mount, &files), Some((2000, 1500)));
    }

    #[test]
    fn duties_and_concurrent_proofs_are_limited_to_those_that_fit() {
        for (limit_mib, account_count, expected) in [
            (512, 50, (0, 0, 2)),
            (2048, 50, (8, 0, 1)),
            (2560, 50, (8, 0, 2)),
            (3072, 50, (8, 8, 1)),
            (4096, 50, (8, 8, 2)),
            (2048, 2_000_000, (0, 0, 2)),
            (2200, 2_000_000, (8, 0, 1)),
            (4096, 2_000_000, (8, 8, 1)),
            (8192, 2_000_000, (8, 8, 2)),
            (4096, 50_000_000, (0, 0, 2)),
        ] {
            let limit = MemoryLimit { total_bytes: limit_mib << 20, available_bytes: 0 };
            let mut threads = ThreadConfig { prover: Some(8), ..ThreadConfig::default() };
            limit.fit_duties(Circuit::V2, account_count, &mut threads);
            let counts = (threads.get_prover_count(), threads.get_aggregator_count());
            assert_eq!((counts.0, counts.1, threads.get_concurrent_proofs()), expected);
        }
    }
}
