//! The thread that does all I/O in `archive_dir`, whose volume may hang while `data_dir` works.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use crossbeam_channel::{RecvTimeoutError, Sender, select_biased};
use silverbrook_runtime::NodeError;
use silverbrook_runtime::supervisor::{Priority, Supervisor, WorkerTask};
use silverbrook_storage::{Progress, StorageError};

use crate::maintenance::check_stop;

/// How long a stopping node waits for an interrupted task, which deletes its temporary file.
const STOP_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct ArchiveWorker {
    supervisor: Supervisor,
    tasks: Sender<WorkerTask>,
    stall_timeout: Duration,
    /// Runs after each `stall_timeout` in which a task makes no progress.
    report_stall: Box<dyn Fn() + Send>,
}

impl ArchiveWorker {
    pub fn start(
        supervisor: &Supervisor,
        stall_timeout: Duration,
        report_stall: impl Fn() + Send + 'static,
    ) -> Result<Self, NodeError> {
        let (tasks, receiver) = crossbeam_channel::unbounded::<WorkerTask>();
        let shared = supervisor.clone();
        supervisor.spawn_detached_thread("archive_io", Priority::Background, move || {
            while let Some(run_task) = shared.receive(&receiver) {
                run_task();
            }
            Ok(())
        })?;
        let report_stall = Box::new(report_stall);
        Ok(Self { supervisor: supervisor.clone(), tasks, stall_timeout, report_stall })
    }

    /// Returns the result of `task`, or `Interrupted` if the node stops first. `task` may outlive the
    /// node, so it must hold no `Storage`.
    pub fn run_task<T: Send + 'static>(
        &self,
        task: impl FnOnce(Progress) -> Result<T, StorageError> + Send + 'static,
    ) -> Result<T, StorageError> {
        if self.supervisor.is_stopping() {
            return Err(StorageError::Interrupted);
        }
        let (sender, result) = crossbeam_channel::bounded(1);
        let has_progressed = Arc::new(AtomicBool::new(false));
        let (supervisor, progress_flag) = (self.supervisor.clone(), has_progressed.clone());
        let run_task = move || {
            _ = sender.send(task(&|_| {
                progress_flag.store(true, Ordering::Relaxed);
                check_stop(&supervisor)
            }));
        };
        self.tasks.send(Box::new(run_task)).map_err(|_| StorageError::Interrupted)?;
        loop {
            select_biased! {
                recv(result) -> result => return result.unwrap_or(Err(StorageError::Interrupted)),
                recv(self.supervisor.get_stop_receiver()) -> _ => break,
                default(self.stall_timeout) => {}
            }
            if !has_progressed.swap(false, Ordering::Relaxed) {
                tracing::error!(
                    task = "archiver",
                    "storage maintenance failed to make progress for {:?}; check the volume of archive_dir",
                    self.stall_timeout
                );
                (self.report_stall)();
            }
        }
        result.recv_timeout(STOP_TIMEOUT).unwrap_or_else(|error| {
            if error == RecvTimeoutError::Timeout {
                tracing::warn!("abandoning a blocked call in archive_dir");
            }
            Err(StorageError::Interrupted)
        })
    }
}

#[cfg(test)]
mod tests {
    use prometheus_client::metrics::counter::Counter;

    use super::*;

    #[test]
    fn stalled_task_is_counted_as_a_failure_and_still_returns_its_result() {
        let (supervisor, failures) = (Supervisor::new(), <Counter>::default());
        let counter = failures.clone();
        let worker =
            ArchiveWorker::start(&supervisor, Duration::from_millis(10), move || _ = counter.inc());
        let result = worker.unwrap().run_task(move |_| {
            while failures.get() == 0 {
                std::thread::yield_now();
            }
            Ok(7)
        });
        assert_eq!(result.unwrap(), 7);
    }
}
