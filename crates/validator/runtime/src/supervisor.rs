//! Starts the node's threads, and turns the first error or panic in any of them into a shutdown.

use std::convert::Infallible;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::Arc;
use std::thread::JoinHandle;

use crossbeam_channel::{Receiver, Sender, select_biased};
use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::runtime::{Handle, Runtime};
use tokio_util::sync::CancellationToken;

use crate::NodeError;

/// Scheduling priority of a thread. The value is added to the niceness of the thread's parent.
#[derive(Clone, Copy)]
pub enum Priority {
    Voting = 0,
    Serving = 3,
    Background = 5,
    Proving = 10,
    BulkReading = 15,
    Aggregating = 19,
}

/// Cheap to clone.
#[derive(Clone)]
pub struct Supervisor(Arc<Inner>);

struct Inner {
    stop_token: CancellationToken,
    /// Dropped to disconnect `stop_receiver`.
    stop_sender: Mutex<Option<Sender<Infallible>>>,
    stop_receiver: Receiver<Infallible>,
    first_error: Mutex<Option<NodeError>>,
    threads: Mutex<Vec<JoinHandle<()>>>,
}

pub type WorkerTask = Box<dyn FnOnce() + Send>;

impl Default for Supervisor {
    fn default() -> Self {
        Self::new()
    }
}

impl Supervisor {
    pub fn new() -> Self {
        let (stop_sender, stop_receiver) = crossbeam_channel::bounded(0);
        Self(Arc::new(Inner {
            stop_token: CancellationToken::new(),
            stop_sender: Mutex::new(Some(stop_sender)),
            stop_receiver,
            first_error: Mutex::default(),
            threads: Mutex::default(),
        }))
    }

    /// Runs `body`, which must return soon after the stop signal, on a new thread.
    pub fn spawn_thread(
        &self,
        name: &'static str,
        priority: Priority,
        body: impl FnOnce() -> Result<(), NodeError> + Send + 'static,
    ) -> Result<(), NodeError> {
        let thread = self.spawn_detached_thread(name, priority, body)?;
        let mut threads = self.0.threads.lock();
        threads.retain(|thread| !thread.is_finished());
        threads.push(thread);
        Ok(())
    }

    /// Like [`Self::spawn_thread`], but [`Self::join_threads`] does not wait for it. So `body` may block
    /// indefinitely, and must not hold the lock of `data_dir`.
    pub fn spawn_detached_thread(
        &self,
        name: &'static str,
        priority: Priority,
        body: impl FnOnce() -> Result<(), NodeError> + Send + 'static,
    ) -> Result<JoinHandle<()>, NodeError> {
        let supervisor = self.clone();
        let thread = std::thread::Builder::new().name(name.into()).spawn(move || {
            priority.apply_to_thread();
            let result = catch_unwind(AssertUnwindSafe(|| {
                // Keeps parallel iterators on this thread. The global pool has a thread per core.
                let pool = ThreadPoolBuilder::new().num_threads(1).use_current_thread().build();
                let _pool = pool.map_err(|e| NodeError::from_system("start a thread pool", e))?;
                body()
            }));
            supervisor.check(result.unwrap_or(Err(NodeError::Panic(name))));
        });
        thread.map_err(|error| NodeError::from_system("start a thread", error))
    }

    /// Runs `task` on `runtime` until it ends or the node stops.
    pub fn spawn_task(
        &self,
        name: &'static str,
        runtime: &Handle,
        task: impl Future<Output = Result<(), NodeError>> + Send + 'static,
    ) {
        let supervisor = self.clone();
        let task = runtime.spawn(self.0.stop_token.clone().run_until_cancelled_owned(task));
        runtime.spawn(async move {
            match task.await {
                Ok(result) => supervisor.check(result.unwrap_or(Ok(()))),
                Err(error) if error.is_panic() => supervisor.check(Err(NodeError::Panic(name))),
                Err(_) => {}
            }
        });
    }

    /// A pool in which the panic of a spawned job stops the node.
    pub fn build_pool(
        &self,
        name: &'static str,
        priority: Priority,
        thread_count: usize,
    ) -> Result<ThreadPool, NodeError> {
        let supervisor = self.clone();
        ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .thread_name(move |index| format!("{name}-{index}"))
            .start_handler(move |_| priority.apply_to_thread())
            .panic_handler(move |_| supervisor.check(Err(NodeError::Panic(name))))
            .build()
            .map_err(|error| NodeError::from_system("start a thread pool", error))
    }

    /// Threads that run the sent tasks. Unlike those of a pool, they do not yield dozens of times
    /// before they sleep, which costs more than a short task on a busy machine.
    pub fn spawn_workers(
        &self,
        name: &'static str,
        priority: Priority,
        thread_count: usize,
    ) -> Result<Sender<WorkerTask>, NodeError> {
        let (sender, tasks) = crossbeam_channel::unbounded::<WorkerTask>();
        for (supervisor, tasks) in std::iter::repeat_n((self.clone(), tasks), thread_count) {
            self.spawn_thread(name, priority, move || {
                while let Some(run_task) = supervisor.receive(&tasks) {
                    run_task();
                }
                Ok(())
            })?;
        }
        Ok(sender)
    }

    /// Stops the node if `result` is an error.
    pub fn check(&self, result: Result<(), NodeError>) {
        if let Err(error) = result {
            match error {
                // `run_node` may resolve this and start again. Otherwise it returns the error.
                NodeError::DiscardedSeal { epoch, .. } => {
                    tracing::warn!(%epoch, "stopping, because the peers follow another history")
                }
                _ => tracing::error!(%error, "stopping"),
            }
            self.0.first_error.lock().get_or_insert(error);
            self.request_stop();
        }
    }

    pub fn request_stop(&self) {
        self.0.stop_token.cancel();
        self.0.stop_sender.lock().take();
    }

    pub fn is_stopping(&self) -> bool {
        self.0.stop_token.is_cancelled()
    }

    pub async fn wait_for_stop(&self) {
        self.0.stop_token.cancelled().await;
    }

    /// `None` if the node stops first.
    pub async fn run_until_stop<T>(&self, future: impl Future<Output = T>) -> Option<T> {
        self.0.stop_token.run_until_cancelled(future).await
    }

    /// Disconnects when the node stops.
    pub fn get_stop_receiver(&self) -> &Receiver<Infallible> {
        &self.0.stop_receiver
    }

    /// Blocks for the next item. `None` once the node stops.
    pub fn receive<T>(&self, receiver: &Receiver<T>) -> Option<T> {
        select_biased! {
            recv(self.0.stop_receiver) -> _ => None,
            recv(receiver) -> item => item.ok(),
        }
    }

    /// Stops and joins all threads, and returns the first error that any of them had.
    pub fn join_threads(&self) -> Result<(), NodeError> {
        self.request_stop();
        let pop_thread = || self.0.threads.lock().pop();
        while let Some(thread) = pop_thread() {
            self.check(thread.join().map_err(|_| NodeError::Panic("a thread")));
        }
        self.0.first_error.lock().take().map_or(Ok(()), Err)
    }
}

pub fn build_runtime(
    name: &'static str,
    priority: Priority,
    thread_count: usize,
) -> Result<Runtime, NodeError> {
    tokio::runtime::Builder::new_multi_thread()
        .thread_name(name)
        .worker_threads(thread_count)
        .max_blocking_threads(2 * thread_count + 2)
        .on_thread_start(move || priority.apply_to_thread())
        .enable_all()
        .build()
        .map_err(|error| NodeError::from_system("start a runtime", error))
}

impl Priority {
    /// Niceness is per thread only on Linux. Elsewhere it would slow the whole process.
    pub fn apply_to_thread(self) {
        if cfg!(target_os = "linux")
            && let Err(error) = rustix::process::nice(self as i32)
        {
            tracing::warn!(%error, "cannot lower the priority of a thread");
        }
        #[cfg(target_os = "linux")]
        if self as i32 >= Self::Background as i32 {
            lengthen_time_slice();
        }
    }
}

/// Whatever its niceness, a running thread finishes its slice of 2 to 3 ms before one that wakes up
/// runs. From Linux 6.12 on, a thread with a shorter slice preempts it at once. Earlier kernels ignore this.
#[cfg(target_os = "linux")]
fn lengthen_time_slice() {
    const SLICE_NS: u64 = 10_000_000;
    let Ok(niceness) = rustix::process::getpriority_process(None) else { return };
    let attributes = libc::sched_attr {
        size: size_of::<libc::sched_attr>() as u32,
        sched_policy: 0,
        sched_flags: libc::SCHED_FLAG_KEEP_POLICY as u64,
        sched_nice: niceness,
        sched_priority: 0,
        sched_runtime: SLICE_NS,
        sched_deadline: 0,
        sched_period: 0,
    };
    #[expect(unsafe_code, reason = "the call reads `attributes`, and changes only this thread")]
    unsafe {
        libc::syscall(libc::SYS_sched_setattr, 0, &raw const attributes, 0);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn panic_in_one_thread_stops_the_others_and_is_reported() {
        let supervisor = Supervisor::new();
        let observer = supervisor.clone();
        let wait_for_stop = move || {
            observer.receive(&crossbeam_channel::never::<()>());
            Ok(())
        };
        supervisor.spawn_thread("waiter", Priority::Voting, wait_for_stop).unwrap();
        supervisor.spawn_thread("faulty", Priority::Voting, || panic!("injected")).unwrap();
        assert!(supervisor.get_stop_receiver().recv().is_err());
        assert!(matches!(supervisor.join_threads(), Err(NodeError::Panic("faulty"))));
    }

    #[test]
    fn panic_in_a_pool_job_stops_the_node() {
        let supervisor = Supervisor::new();
        supervisor.build_pool("job", Priority::Voting, 1).unwrap().spawn(|| panic!("injected"));
        assert!(supervisor.get_stop_receiver().recv().is_err());
        assert!(matches!(supervisor.join_threads(), Err(NodeError::Panic("job"))));
    }
}
