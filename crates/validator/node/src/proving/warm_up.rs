//! Builds a prover's keys and maps its working memory before its first proof.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use rayon::ThreadPool;
use silverbrook_selector::{Circuit, SizeClass};

use crate::memory::prefault_memory;
use crate::memory_limit::MemoryLimit;

/// A small machine or ledger makes smaller proofs, and prefaults in proportion.
const FULL_SIZE_THREAD_COUNT: usize = 8;
const FULL_SIZE_ACCOUNT_COUNT: usize = 500_000;
/// The prefault leaves one part in this many of the memory available.
const RESERVE_DIVISOR: u64 = 4;

/// Whether the working memory is mapped, or a proof is mapping it.
#[derive(Clone, Default)]
pub(super) struct WarmUp(Arc<AtomicBool>);

impl WarmUp {
    /// Works on `pool`, until it is done, memory is low or [`Self::finish`] is called.
    pub fn start(&self, circuit: Circuit, account_count: usize, pool: &ThreadPool) {
        let byte_count = compute_byte_count(circuit, pool.current_num_threads(), account_count);
        let warm_up = self.clone();
        pool.spawn(move || {
            let classes =
                SizeClass::ALL.into_iter().filter(|&class| class <= SizeClass::LARGEST_CHOSEN);
            for class in classes.take_while(|_| !warm_up.is_finished()) {
                circuit.build_proving_key(class);
            }
            prefault_memory(byte_count, || warm_up.is_finished() || is_memory_low());
            warm_up.finish();
        });
    }

    /// Call before a proof, which must not wait for the rest of the prefault.
    pub fn finish(&self) {
        self.0.store(true, Ordering::Relaxed);
    }

    pub fn is_finished(&self) -> bool {
        self.0.load(Ordering::Relaxed)
    }

    /// Call when the working memory is released.
    pub fn reset(&self) {
        self.0.store(false, Ordering::Relaxed);
    }
}

fn compute_byte_count(circuit: Circuit, thread_count: usize, account_count: usize) -> usize {
    // An aggregation job takes whatever memory is mapped, so without its share the next batch proof
    // would have to fault its own in.
    let full_size = circuit.estimate_proving_bytes() + circuit.estimate_aggregation_bytes();
    full_size
        .min(full_size / FULL_SIZE_THREAD_COUNT * thread_count)
        .min(full_size / FULL_SIZE_ACCOUNT_COUNT * account_count)
}

/// Several validators may share a machine or a container that is too small for the peak of each.
fn is_memory_low() -> bool {
    MemoryLimit::read()
        .is_some_and(|limit| limit.available_bytes < limit.total_bytes / RESERVE_DIVISOR)
}

#[cfg(test)]
mod tests {
    use std::sync::atomic::AtomicUsize;

    use super::*;

    /// This test program has the system's allocator, whose addresses do not ascend as mimalloc's do.
    #[test]
    fn prefault_ends_whatever_addresses_the_allocator_returns() {
        const BYTE_COUNT: usize = 64 << 20;
        // A small block of 1 MiB takes two checks for cancellation, and the last chunk is rounded up.
        const MAX_CHECK_COUNT: usize = 4 * (BYTE_COUNT >> 20);
        let pool = rayon::ThreadPoolBuilder::new().num_threads(2).build().unwrap();
        for _ in 0..4 {
            let check_count = AtomicUsize::new(0);
            let is_cancelled = || check_count.fetch_add(1, Ordering::Relaxed) >= MAX_CHECK_COUNT;
            pool.install(|| prefault_memory(BYTE_COUNT, is_cancelled));
            assert!(check_count.into_inner() < MAX_CHECK_COUNT, "only the cancellation ended it");
        }
    }
}
