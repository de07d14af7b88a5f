//! Keeps a prover's working memory mapped between proofs.
//!
//! By default mimalloc returns freed memory to the system within a second. Faulting it in again
//! can take several times as long as the proof itself, above all in a virtual machine. These
//! functions retain memory only in a process whose global allocator is mimalloc.
//!
//! New huge pages are allowed only while memory is retained. Otherwise they make the allocator's
//! partly used blocks fully resident, which costs over 100 MiB (journal/validator-cost.md).

use std::ffi::c_long;
use std::hint::black_box;
use std::time::{Duration, Instant};

use libmimalloc_sys::{mi_collect, mi_option_set, mi_option_t};
use parking_lot::Mutex;
use rayon::prelude::*;

/// `mi_option_purge_delay` in `mimalloc.h`, which the bindings do not name.
pub(crate) const PURGE_DELAY_OPTION: mi_option_t = 15;
/// Every validator allocates the same buffers for each batch, and should not fault them in again.
const IDLE_PURGE_DELAY_MS: c_long = 60_000;
/// Finite, because memory freed while purging is disabled is never scheduled for it.
const RETAINING_PURGE_DELAY_MS: c_long = 24 * 3600 * 1000;
/// With its header, such a block takes 1 MiB. mimalloc places no block across a 32 MiB boundary, so
/// a size that does not divide that leaves unmapped gaps, which it then reuses like mapped memory.
const PREFAULT_CHUNK_BYTES: usize = (1 << 20) - (64 << 10);
/// Chunks that a thread maps between two checks for cancellation.
const CHUNKS_PER_GROUP: usize = 8;

/// When `retain_memory` was last called, while memory is retained.
static LAST_USE: Mutex<Option<Instant>> = Mutex::new(None);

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
        #[expect(unsafe_code, reason = "mi_collect is thread-safe and frees only unused memory")]
        unsafe {
            mi_collect(true);
        }
    }
}

/// Maps `byte_count` bytes on the current thread pool, or fewer once `is_cancelled` returns true,
/// and leaves them with the allocator.
pub(crate) fn prefault_memory(byte_count: usize, is_cancelled: impl Fn() -> bool + Sync) {
    let map_group = |_| [(); CHUNKS_PER_GROUP].map(|()| vec![1u8; PREFAULT_CHUNK_BYTES]);
    let groups = (0..byte_count.div_ceil(PREFAULT_CHUNK_BYTES * CHUNKS_PER_GROUP)).into_par_iter();
    black_box(groups.filter(|_| !is_cancelled()).map(map_group).collect::<Vec<_>>());
}

fn set_retention(is_retaining: bool) {
    let delay_ms = if is_retaining { RETAINING_PURGE_DELAY_MS } else { IDLE_PURGE_DELAY_MS };
    #[expect(unsafe_code, reason = "the call stores one word, and mimalloc accepts any delay")]
    unsafe {
        mi_option_set(PURGE_DELAY_OPTION, delay_ms);
    }
    if let Err(error) = rustix::thread::disable_transparent_huge_pages(!is_retaining) {
        tracing::warn!(%error, is_retaining, "prctl(PR_SET_THP_DISABLE) failed");
    }
}
