//! The blocking threads of a runtime, and whether they make progress.
//!
//! A task may wait for the local disk and compute. It must not wait for a peer, a client or a name
//! server, because a few such tasks would occupy every thread.

use std::sync::Arc;
use std::time::Instant;

use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::task::JoinHandle;

/// Cheap to clone.
#[derive(Clone)]
pub struct BlockingPool {
    runtime: Handle,
    queue: Arc<Mutex<Queue>>,
}

struct Queue {
    task_count: usize,
    /// When a task last left the queue, or entered an empty one.
    advanced_at: Instant,
}

/// Counts a task in its queue until it starts or is cancelled.
struct QueueGuard(Arc<Mutex<Queue>>);

impl BlockingPool {
    pub fn new(runtime: Handle) -> Self {
        let queue = Queue { task_count: 0, advanced_at: Instant::now() };
        Self { runtime, queue: Arc::new(Mutex::new(queue)) }
    }

    pub fn get_runtime(&self) -> &Handle {
        &self.runtime
    }

    pub fn spawn_task<T: Send + 'static>(
        &self,
        task: impl FnOnce() -> T + Send + 'static,
    ) -> JoinHandle<T> {
        let guard = QueueGuard::new(self.queue.clone());
        self.runtime.spawn_blocking(move || {
            drop(guard);
            task()
        })
    }

    /// Since when tasks have been queued while none has started. A long queue that advances is no
    /// stall, so callers cannot make the validator unready with many reads.
    pub fn get_stall_start(&self) -> Option<Instant> {
        let queue = self.queue.lock();
        (queue.task_count > 0).then_some(queue.advanced_at)
    }
}

impl QueueGuard {
    fn new(shared_queue: Arc<Mutex<Queue>>) -> Self {
        let mut queue = shared_queue.lock();
        if queue.task_count == 0 {
            queue.advanced_at = Instant::now();
        }
        queue.task_count += 1;
        drop(queue);
        Self(shared_queue)
    }
}

impl Drop for QueueGuard {
    fn drop(&mut self) {
        let mut queue = self.0.lock();
        *queue = Queue { task_count: queue.task_count - 1, advanced_at: Instant::now() };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stall_lasts_while_tasks_are_queued_and_none_starts() {
        let mut builder = tokio::runtime::Builder::new_current_thread();
        let runtime = builder.max_blocking_threads(1).build().unwrap();
        let pool = BlockingPool::new(runtime.handle().clone());
        let (started_sender, started) = crossbeam_channel::unbounded();
        let (release, release_receiver) = crossbeam_channel::unbounded();
        let spawn_blocked_task = || {
            let (started, release) = (started_sender.clone(), release_receiver.clone());
            pool.spawn_task(move || started.send(()).is_ok() && release.recv() == Ok(()));
        };
        let start_next_task = || {
            release.send(()).unwrap();
            started.recv().unwrap();
        };
        spawn_blocked_task();
        started.recv().unwrap();
        assert_eq!(pool.get_stall_start(), None);

        spawn_blocked_task();
        let stall_start = pool.get_stall_start().unwrap();
        spawn_blocked_task();
        assert_eq!(pool.get_stall_start(), Some(stall_start));
        start_next_task();
        assert!(pool.get_stall_start().unwrap() > stall_start);
        start_next_task();
        assert_eq!(pool.get_stall_start(), None);
    }
}
