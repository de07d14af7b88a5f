//! Pauses background proofs while an urgent one runs in the same process.
//!
//! A low thread priority is not enough: the background proof still takes a share of each core, its
//! SMT sibling and its caches, and one descheduled thread delays a whole parallel step.
//!
//! Other processes cannot pause a proof. For their sake, Linux counts the CPUs of a preemptible one as
//! idle (journal/one-machine-latency.md).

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
    set_idle_policy(true);
}

/// A prover calls this about every 100 microseconds, and never under a lock that another proof takes.
pub fn wait_for_urgent_proofs() {
    let is_running = || URGENT_PROOF_COUNT.load(Ordering::Relaxed) > 0;
    let Some(deadline) = PREEMPTIBLE_UNTIL.get() else { return };
    if Instant::now() >= deadline {
        PREEMPTIBLE_UNTIL.set(None);
        set_idle_policy(false);
    } else if is_running() {
        URGENT_PROOF_ENDED.wait_while_until(&mut LOCK.lock(), |()| is_running(), deadline);
    }
}

/// Leaving `SCHED_IDLE` needs an `RLIMIT_NICE` of at least 1. Without it the thread stays there, at a
/// fifth of the weight of niceness 19.
#[cfg(target_os = "linux")]
fn set_idle_policy(is_idle: bool) {
    let policy = if is_idle { libc::SCHED_IDLE } else { libc::SCHED_OTHER };
    #[expect(unsafe_code, reason = "the call reads its parameter, and changes only this thread")]
    unsafe {
        libc::sched_setscheduler(0, policy, &libc::sched_param { sched_priority: 0 });
    }
}

#[cfg(not(target_os = "linux"))]
fn set_idle_policy(_is_idle: bool) {}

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

    #[test]
    #[cfg(target_os = "linux")]
    fn preemptible_thread_has_the_idle_policy() {
        let read_policy = || {
            set_preemptible_until(Instant::now() + Duration::from_secs(600));
            let stat = std::fs::read_to_string("/proc/thread-self/stat").unwrap();
            // Field 41, counted from the state that follows the thread's name.
            stat.rsplit_once(") ").unwrap().1.split(' ').nth(38).unwrap().parse()
        };
        assert_eq!(thread::spawn(read_policy).join().unwrap(), Ok(libc::SCHED_IDLE));
    }
}
