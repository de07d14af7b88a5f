//! The threads of reads whose cost grows with the history: feeds, statements and exports.
//!
//! They run below proving and apart from the look-ups that payments need. A low priority still takes a
//! share of each core, so reads beyond a small budget also wait for the running batch proofs.

use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::time::{Duration, Instant};

use crossbeam_channel::Sender;
use parking_lot::Mutex;
use silverbrook_fair_semaphore::FairSemaphore;
use silverbrook_http_server::CallerId;
use silverbrook_peers::TokenBucket;
use silverbrook_runtime::NodeError;
use silverbrook_runtime::supervisor::{Priority, Supervisor, WorkerTask};
use silverbrook_stark::preemption::{set_preemptible_until, wait_for_urgent_proofs};
use tokio::sync::oneshot;

use crate::ApiError;
use crate::limits::wait_for_turn;

/// Microseconds of reads that need not wait for a proof: a quarter of a core.
const UNPAUSED_BUDGET: TokenBucket = TokenBucket::new(250_000, 250_000);
/// So that reads stop waiting this soon after the load has ended.
const MAX_OVERDRAFT_MS: u64 = 1000;
/// Of one read, so that continuous proving starves none.
const MAX_PAUSE: Duration = Duration::from_millis(200);

pub(crate) struct BulkPool {
    tasks: Sender<WorkerTask>,
    /// One permit for each thread. A read waits here, so it is dropped with its caller's future.
    turns: FairSemaphore<CallerId>,
    budget: Arc<ReadBudget>,
}

struct ReadBudget {
    created_at: Instant,
    microseconds: Mutex<TokenBucket>,
}

impl ReadBudget {
    /// Runs `read`, after the running batch proofs if the budget is used up.
    fn run_charged<T>(&self, read: impl FnOnce() -> T) -> T {
        let get_now_ms = || self.created_at.elapsed().as_millis() as u64;
        if !self.microseconds.lock().has_tokens(get_now_ms()) {
            set_preemptible_until(Instant::now() + MAX_PAUSE);
            wait_for_urgent_proofs();
        }
        let started_at = Instant::now();
        let result = read();
        // One long read, such as an export, must not make others wait for many seconds.
        let cost = started_at.elapsed().min(MAX_PAUSE).as_micros() as u64;
        let mut bucket = self.microseconds.lock();
        if bucket.get_overdraft_ms(get_now_ms()) < MAX_OVERDRAFT_MS {
            bucket.charge(get_now_ms(), cost);
        }
        result
    }
}

impl BulkPool {
    pub fn start(supervisor: &Supervisor, thread_count: usize) -> Result<Self, NodeError> {
        let tasks = supervisor.spawn_workers("bulk_read", Priority::BulkReading, thread_count)?;
        let budget =
            ReadBudget { created_at: Instant::now(), microseconds: UNPAUSED_BUDGET.into() };
        Ok(Self { tasks, turns: FairSemaphore::new(thread_count), budget: budget.into() })
    }

    /// One caller occupies at most half of the threads. `read` gets a function that tells whether the
    /// caller has left.
    pub async fn run_read<T: Send + 'static>(
        &self,
        caller: Option<CallerId>,
        read: impl FnOnce(&dyn Fn() -> bool) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let permit = wait_for_turn(&self.turns, caller).await;
        let ((sender, result), budget) = (oneshot::channel(), self.budget.clone());
        let run_task = move || {
            let _permit = permit;
            let outcome = budget
                .run_charged(|| catch_unwind(AssertUnwindSafe(|| read(&|| sender.is_closed()))));
            _ = sender.send(outcome.unwrap_or_else(|_| Err(ApiError::new_internal("a panic"))));
        };
        self.tasks.send(Box::new(run_task)).ok();
        result.await.unwrap_or_else(|_| Err(ApiError::new_not_ready()))
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_stark::preemption::UrgentProof;
    use tokio::time::timeout;

    use super::*;

    const CALLER_TIMEOUT: Duration = Duration::from_millis(20);

    #[tokio::test]
    async fn read_stops_or_never_starts_once_its_caller_has_left() {
        let pool = BulkPool::start(&Supervisor::new(), 1).unwrap();
        let (events, received) = crossbeam_channel::unbounded();
        let (running_events, queued_events) = (events.clone(), events);
        let mut running = Box::pin(pool.run_read(None, move |has_caller_left| {
            while !has_caller_left() {
                std::thread::yield_now();
            }
            Ok(running_events.send("stopped"))
        }));
        assert!(timeout(CALLER_TIMEOUT, &mut running).await.is_err());
        let queued = pool.run_read(None, move |_| Ok(queued_events.send("started")));
        assert!(timeout(CALLER_TIMEOUT, queued).await.is_err());
        drop(running);
        assert!(pool.run_read(None, |_| Ok(())).await.is_ok());
        assert_eq!(Vec::from_iter(received.try_iter()), ["stopped"]);
    }

    #[tokio::test]
    async fn read_beyond_the_budget_waits_for_a_proof_but_is_not_starved() {
        let (pool, _proof) =
            (BulkPool::start(&Supervisor::new(), 1).unwrap(), UrgentProof::start());
        assert!(pool.run_read(None, |_| Ok(())).await.is_ok());
        let now_ms = pool.budget.created_at.elapsed().as_millis() as u64;
        assert!(pool.budget.microseconds.lock().has_tokens(now_ms));

        pool.budget.microseconds.lock().charge(now_ms, 1_000_000_000);
        let called_at = Instant::now();
        let delay = pool.run_read(None, move |_| Ok(called_at.elapsed())).await.ok().unwrap();
        assert!(delay >= MAX_PAUSE, "{delay:?}");
    }

    #[tokio::test]
    async fn panic_fails_only_its_own_read() {
        let supervisor = Supervisor::new();
        let pool = BulkPool::start(&supervisor, 1).unwrap();
        assert!(pool.run_read::<()>(None, |_| panic!("injected")).await.is_err());
        assert!(pool.run_read(None, |_| Ok(())).await.is_ok() && !supervisor.is_stopping());
    }
}
