//! Keeps a prover's working memory mapped between proofs, and purges it from a process that is too large.
//!
//! By default mimalloc returns freed memory to the system within a second. Faulting it in again
//! can take several times as long as the proof itself, above all in a virtual machine. These
//! functions retain memory only in a process whose global allocator is mimalloc.
//!
//! New huge pages are allowed only while memory is retained. Otherwise they make the allocator's
//! partly used blocks fully resident, which costs over 100 MiB (journal/validator-cost.md).

use std::ffi::c_long;
use std::hint::black_box;
use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use parking_lot::Mutex;
use rayon::prelude::*;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings do not name.
pub(crate) const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Every validator allocates the same buffers for each batch. A purge returns all that are free at that
/// moment, and they are faulted in again at once, so it is rare and at another time on each validator.
const IDLE_PURGE_DELAY_MS: Range<c_long> = 600_000..1_200_000;
/// Finite, because memory freed while purging is disabled is never scheduled for it.
const RETAINING_PURGE_DELAY_MS: c_long = 24 * 3600 * 1000;
/// mimalloc takes blocks from chunks of 32 MiB, and reuses a partly mapped chunk like a mapped one.
/// This is the largest block that fits in one, after it is rounded up to a MiB and gets its header.
const WHOLE_CHUNK_BYTES: usize = 31 << 20;
/// With its header, such a block takes 1 MiB, and so fits in a chunk that is partly in use.
const SMALL_BLOCK_BYTES: usize = (1 << 20) - (64 << 10);
/// What a thread maps between two checks for cancellation.
const PREFAULT_STEP_BYTES: usize = 8 << 20;

const SIZE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// Limits the page faults of a process whose memory in use exceeds its threshold.
const MIN_PURGE_INTERVAL: Duration = Duration::from_secs(10);

/// When `retain_memory` was last called, while memory is retained.
static LAST_USE: Mutex<Option<Instant>> = Mutex::new(None);

/// The resident sizes above which freed memory is purged before its delay has passed.
#[derive(Clone, Copy)]
pub(crate) struct PurgeThresholds {
    pub idle_bytes: u64,
    /// Applies while memory is retained.
    pub retaining_bytes: u64,
}

/// Returns what a backlog or a snapshot has freed. A process below its threshold pays for no page fault.
pub(crate) struct ExcessPurger {
    thresholds: PurgeThresholds,
    next_check_at: Instant,
}

impl ExcessPurger {
    pub fn new(thresholds: PurgeThresholds) -> Self {
        Self { thresholds, next_check_at: Instant::now() }
    }

    pub fn purge_if_due(&mut self) {
        if Instant::now() < self.next_check_at {
            return;
        }
        self.next_check_at = Instant::now() + SIZE_CHECK_INTERVAL;
        let PurgeThresholds { idle_bytes, retaining_bytes } = self.thresholds;
        let threshold_bytes = if LAST_USE.lock().is_some() { retaining_bytes } else { idle_bytes };
        if read_resident_bytes().is_some_and(|byte_count| byte_count > threshold_bytes) {
            purge_freed_memory();
            self.next_check_at = Instant::now() + MIN_PURGE_INTERVAL;
        }
    }
}

/// Excludes mapped files, which the kernel can reclaim.
pub(crate) fn read_resident_bytes() -> Option<u64> {
    read_field(Path::new("/proc/self/status"), "RssAnon:").map(|kib| kib << 10)
}

/// Returns the number after `key` in a kernel file that has one key on each line.
pub(crate) fn read_field(path: &Path, key: &str) -> Option<u64> {
    std::fs::read_to_string(path).ok()?.lines().find_map(|line| {
        let mut words = line.split_whitespace();
        (words.next()? == key).then(|| words.next()?.parse().ok())?
    })
}

/// Call once, after the accounts are loaded, so that they are in huge pages.
pub(crate) fn configure_allocator() {
    if LAST_USE.lock().is_none() {
        set_retention(false);
    }
}

/// Stops returning freed memory to the system, until [`release_idle_memory`] does so.
pub(crate) fn retain_memory() {
    let mut last_use = LAST_USE.lock();
    if last_use.replace(Instant::now()).is_none() {
        set_retention(true);
    }
}

/// Returns freed memory to the system if `retain_memory` was not called within `idle_timeout`.
pub(crate) fn release_idle_memory(idle_timeout: Duration) {
    let mut last_use = LAST_USE.lock();
    if last_use.take_if(|time| time.elapsed() >= idle_timeout).is_some() {
        set_retention(false);
    }
}

/// Maps `byte_count` bytes on the current thread pool, or fewer once `is_cancelled` returns true,
/// and leaves them with the allocator. Partly used chunks add at most as many again.
pub(crate) fn prefault_memory(byte_count: usize, is_cancelled: impl Fn() -> bool + Sync) {
    // Concurrent allocations can each open a chunk.
    let allocation_lock = Mutex::new(());
    let map_block = |block_bytes: usize| {
        let mut block = Vec::new();
        while block.len() < block_bytes && !is_cancelled() {
            let guard = allocation_lock.lock();
            block.reserve_exact(block_bytes - block.len());
            drop(guard);
            block.resize(block_bytes.min(block.len() + PREFAULT_STEP_BYTES), 1u8);
        }
        block
    };
    let indexes = (0..byte_count.div_ceil(WHOLE_CHUNK_BYTES)).into_par_iter();
    let mut blocks: Vec<_> = indexes.map(|_| map_block(WHOLE_CHUNK_BYTES)).collect();
    // Small blocks fill the chunks that are partly in use. The allocator's first chunk comes last, and
    // ends at the lowest of these addresses. One more block would open an unmapped chunk.
    let addresses = blocks.iter().map(|block| block.as_ptr().addr());
    let (lowest, highest) = (addresses.clone().min().unwrap_or(0), addresses.max().unwrap_or(0));
    // Where addresses descend, as with another allocator, only this limit ends the loop.
    let max_block_count = blocks.len() * (1 + WHOLE_CHUNK_BYTES / SMALL_BLOCK_BYTES);
    while blocks.len() < max_block_count && !is_cancelled() {
        let block = map_block(SMALL_BLOCK_BYTES);
        let address = block.as_ptr().addr();
        blocks.push(block);
        if address > highest || address.abs_diff(lowest) < 2 * SMALL_BLOCK_BYTES.next_power_of_two()
        {
            break;
        }
    }
    black_box(blocks);
}

/// Also purges now. That cancels a purge that was scheduled under the previous delay, which would
/// otherwise take a prover's working memory in the middle of a proof.
fn set_retention(is_retaining: bool) {
    let idle_delay_ms = rand::random_range(IDLE_PURGE_DELAY_MS);
    let delay_ms = if is_retaining { RETAINING_PURGE_DELAY_MS } else { idle_delay_ms };
    #[expect(unsafe_code, reason = "the call stores one word, and mimalloc accepts any delay")]
    unsafe {
        mi_option_set(PURGE_DELAY_OPTION, delay_ms);
    }
    purge_freed_memory();
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_retaining) {
        tracing::warn!(%error, is_retaining, "prctl(PR_SET_THP_DISABLE) failed");
    }
}

fn purge_freed_memory() {
    #[expect(unsafe_code, reason = "mi_collect is thread-safe and frees only unused memory")]
    unsafe {
        mi_collect(true);
    }
}
