//! Pauses background proofs while an urgent one runs in the same process.
//!
//! A low thread priority is not enough: the background proof still takes a share of each core, its
//! SMT sibling and its caches, and one descheduled thread delays a whole parallel step.

use std::cell::Cell;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Instant;

use parking_lot::{Condvar, Mutex};

static URGENT_PROOF_COUNT: AtomicUsize = AtomicUsize::new(0);
/// Held to decrement the count and to wait, so that no notification is lost.
static LOCK: Mutex<()> = Mutex::new(());
static URGENT_PROOF_ENDED: Condvar = Condvar::new();

thread_local! {
    static PREEMPTIBLE_UNTIL: Cell<Option<Instant>> = const { Cell::new(None) };
}

/// Preemptible threads pause while one of these exists.
pub struct UrgentProof(());

impl UrgentProof {
    pub fn start() -> Self {
        URGENT_PROOF_COUNT.fetch_add(1, Ordering::Relaxed);
        Self(())
    }
}

impl Drop for UrgentProof {
    fn drop(&mut self) {
        let _guard = LOCK.lock();
        URGENT_PROOF_COUNT.fetch_sub(1, Ordering::Relaxed);
        URGENT_PROOF_ENDED.notify_all();
    }
}

/// Lets urgent proofs pause this thread until `deadline`, after which they cannot starve it.
pub fn set_preemptible_until(deadline: Instant) {
    PREEMPTIBLE_UNTIL.set(Some(deadline));
}

/// A prover calls this about every 100 microseconds, and never under a lock that another proof takes.
pub fn wait_for_urgent_proofs() {
    let is_running = || URGENT_PROOF_COUNT.load(Ordering::Relaxed) > 0;
    if let Some(deadline) = PREEMPTIBLE_UNTIL.get()
        && is_running()
        && Instant::now() < deadline
    {
        URGENT_PROOF_ENDED.wait_while_until(&mut LOCK.lock(), |()| is_running(), deadline);
    }
}

#[cfg(test)]
mod tests {
    use std::thread;
    use std::time::Duration;

    use super::*;

    #[test]
    fn only_a_preemptible_thread_pauses_until_its_deadline_or_the_end_of_the_urgent_proof() {
        let urgent_proof = UrgentProof::start();
        wait_for_urgent_proofs();
        let [short, long] = [50, 600_000].map(|timeout_ms| {
            thread::spawn(move || {
                let deadline = Instant::now() + Duration::from_millis(timeout_ms);
                set_preemptible_until(deadline);
                wait_for_urgent_proofs();
                Instant::now() >= deadline
            })
        });
        assert!(short.join().unwrap() && !long.is_finished());
        drop(urgent_proof);
        assert!(!long.join().unwrap());
    }
}
