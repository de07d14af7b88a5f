//! Divides the machine's cores and ports among the tests of all processes.

use std::net::{Ipv4Addr, TcpListener};
use std::ops::Range;
use std::os::linux::net::SocketAddrExt;
use std::os::unix::net::{SocketAddr, UnixDatagram};
use std::time::Duration;

use rand::seq::SliceRandom;
use rustix::thread::{CpuSet, sched_getaffinity, sched_setaffinity};

/// Proving fills this many cores, so each cluster gets its own.
const MIN_CORES_PER_CLUSTER: usize = 4;
/// Above the ports of `demo`, and below the ephemeral range.
const PORT_RANGE: Range<u16> = 16_000..28_000;
const PORTS_PER_BLOCK: u16 = 16;

/// Restricts its thread, and the processes that the thread starts, to cores that no other cluster uses.
pub struct MachineLock {
    previous_cores: CpuSet,
    _lock: UnixDatagram,
}

/// Waits for free cores. A machine with fewer than 8 runs one cluster at a time.
pub fn lock_machine() -> MachineLock {
    let previous_cores = sched_getaffinity(None).unwrap();
    let cores = Vec::from_iter((0..CpuSet::MAX_CPU).filter(|&core| previous_cores.is_set(core)));
    let core_count = std::thread::available_parallelism().unwrap().get();
    let cluster_count = (core_count / MIN_CORES_PER_CLUSTER).max(1);
    let mut groups = Vec::from_iter(cores.chunks_exact(cores.len() / cluster_count));
    groups.shuffle(&mut rand::rng());
    loop {
        for group in &groups {
            if let Some(_lock) = try_lock(&format!("core-{}", group[0])) {
                let mut own_cores = CpuSet::new();
                group.iter().for_each(|&core| own_cores.set(core));
                sched_setaffinity(None, &own_cores).unwrap();
                return MachineLock { previous_cores, _lock };
            }
        }
        std::thread::sleep(Duration::from_millis(50));
    }
}

/// Returns the first of `count` ports. They stay reserved until this process ends, so no other test
/// takes those of a stopped validator.
pub fn find_free_ports(count: u16) -> Option<u16> {
    assert!(count <= PORTS_PER_BLOCK, "count is {count}, expected at most {PORTS_PER_BLOCK}");
    let is_free = |port| TcpListener::bind((Ipv4Addr::LOCALHOST, port)).is_ok();
    let mut bases = PORT_RANGE.step_by(PORTS_PER_BLOCK.into());
    bases.find(|&base| {
        let is_reserved = try_lock(&format!("port-{base}")).map(std::mem::forget).is_some();
        is_reserved && (base..base + count).all(is_free)
    })
}

impl Drop for MachineLock {
    fn drop(&mut self) {
        sched_setaffinity(None, &self.previous_cores).unwrap();
    }
}

/// The name of an abstract socket is exclusive until the socket closes, and leaves no file.
fn try_lock(name: &str) -> Option<UnixDatagram> {
    let address = SocketAddr::from_abstract_name(format!("silverbrook-test-{name}")).unwrap();
    match UnixDatagram::bind_addr(&address) {
        Err(error) if error.kind() == std::io::ErrorKind::AddrInUse => None,
        result => Some(result.unwrap()),
    }
}
