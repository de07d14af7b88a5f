//! Builds a prover's keys and maps its working memory before its first proof.

use std::sync::Arc;

use parking_lot::Mutex;
use rayon::ThreadPool;
use silverbrook_selector::{Circuit, SizeClass};

use crate::memory::prefault_memory;
use crate::memory_limit::MemoryLimit;

/// A small machine or ledger makes smaller proofs, and prefaults in proportion.
const FULL_SIZE_THREAD_COUNT: usize = 8;
const FULL_SIZE_ACCOUNT_COUNT: usize = 500_000;
/// The prefault leaves one part in this many of the memory available.
const RESERVE_DIVISOR: u64 = 4;

#[derive(Clone, Default)]
pub(super) struct WarmUp(Arc<Mutex<Phase>>);

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Phase {
    #[default]
    Cold,
    Running,
    Cancelled,
    /// The working memory is mapped, or a proof is mapping it.
    Finished,
}

impl WarmUp {
    /// Works on `pool`, until it is done, memory is low, or [`Self::finish`] or [`Self::cancel`] is called.
    pub fn start(&self, circuit: Circuit, account_count: usize, pool: &ThreadPool) {
        let byte_count = compute_byte_count(circuit, pool.current_num_threads(), account_count);
        let warm_up = self.clone();
        *self.0.lock() = Phase::Running;
        pool.spawn(move || {
            let is_running = || *warm_up.0.lock() == Phase::Running;
            let classes =
                SizeClass::ALL.into_iter().filter(|&class| class <= SizeClass::LARGEST_CHOSEN);
            for class in classes.take_while(|_| is_running()) {
                circuit.build_proving_key(class);
            }
            prefault_memory(byte_count, || !is_running() || is_memory_low());
            warm_up.end_running(Phase::Finished);
        });
    }

    /// Call before a proof, which must not wait for the rest of the prefault.
    pub fn finish(&self) {
        *self.0.lock() = Phase::Finished;
    }

    pub fn is_finished(&self) -> bool {
        *self.0.lock() == Phase::Finished
    }

    /// Affects only a running warm-up.
    pub fn cancel(&self) {
        self.end_running(Phase::Cancelled);
    }

    pub fn is_cancelled(&self) -> bool {
        *self.0.lock() == Phase::Cancelled
    }

    /// Call when the working memory is released, or after a cancellation.
    pub fn reset(&self) {
        *self.0.lock() = Phase::Cold;
    }

    fn end_running(&self, next: Phase) {
        let mut phase = self.0.lock();
        if *phase == Phase::Running {
            *phase = next;
        }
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
    use std::sync::atomic::{AtomicUsize, Ordering};

    use super::*;

    #[test]
    fn cancelled_warm_up_ends_cold_and_a_finished_one_stays_warm() {
        let (warm_up, pool) =
            (WarmUp::default(), rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap());
        // The pool's only thread starts the job after this closure.
        pool.install(|| {
            warm_up.start(Circuit::V2, 0, &pool);
            warm_up.cancel();
        });
        pool.install(|| while rayon::yield_now() == Some(rayon::Yield::Executed) {});
        assert!(warm_up.is_cancelled());
        warm_up.finish();
        warm_up.cancel();
        assert!(warm_up.is_finished());
    }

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
