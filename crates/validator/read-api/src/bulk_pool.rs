//! The threads of reads whose cost grows with the history: feeds, statements and exports.
//!
//! They run below proving and apart from the look-ups that payments need, so they cannot delay a payment.

use std::panic::{AssertUnwindSafe, catch_unwind};

use crossbeam_channel::Sender;
use silverbrook_fair_semaphore::FairSemaphore;
use silverbrook_http_server::CallerId;
use silverbrook_runtime::NodeError;
use silverbrook_runtime::supervisor::{Priority, Supervisor, WorkerTask};
use tokio::sync::oneshot;

use crate::ApiError;

pub(crate) struct BulkPool {
    tasks: Sender<WorkerTask>,
    /// One permit for each thread. A read waits here, so it is dropped with its caller's future.
    turns: FairSemaphore<CallerId>,
}

impl BulkPool {
    pub fn start(supervisor: &Supervisor, thread_count: usize) -> Result<Self, NodeError> {
        let tasks = supervisor.spawn_workers("bulk_read", Priority::BulkReading, thread_count)?;
        Ok(Self { tasks, turns: FairSemaphore::new(thread_count) })
    }

    /// One caller occupies at most half of the threads. `read` gets a function that tells whether the
    /// caller has left.
    pub async fn run_read<T: Send + 'static>(
        &self,
        caller: Option<CallerId>,
        read: impl FnOnce(&dyn Fn() -> bool) -> Result<T, ApiError> + Send + 'static,
    ) -> Result<T, ApiError> {
        let permit = match caller {
            Some(caller) => self.turns.acquire(caller).await,
            None => self.turns.acquire_without_share().await,
        };
        let (sender, result) = oneshot::channel();
        let run_task = move || {
            let _permit = permit;
            let outcome = catch_unwind(AssertUnwindSafe(|| read(&|| sender.is_closed())));
            _ = sender.send(outcome.unwrap_or_else(|_| Err(ApiError::new_internal("a panic"))));
        };
        self.tasks.send(Box::new(run_task)).ok();
        result.await.unwrap_or_else(|_| Err(ApiError::new_not_ready()))
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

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
    async fn panic_fails_only_its_own_read() {
        let supervisor = Supervisor::new();
        let pool = BulkPool::start(&supervisor, 1).unwrap();
        assert!(pool.run_read::<()>(None, |_| panic!("injected")).await.is_err());
        assert!(pool.run_read(None, |_| Ok(())).await.is_ok() && !supervisor.is_stopping());
    }
}
