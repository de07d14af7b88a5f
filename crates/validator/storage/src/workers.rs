//! The background threads that maintain the index and the own log. They poll, so that an append signals no one.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::thread::{self, JoinHandle};
use std::time::Duration;

use crate::Result;
use crate::error::IoContext;
use crate::own_log::extend_own_log;
use crate::storage::Store;

const INDEX_INTERVAL: Duration = Duration::from_millis(250);
const MERGE_INTERVAL: Duration = Duration::from_secs(1);
const RETRY_INTERVAL: Duration = Duration::from_secs(5);

/// Does one step of work and returns whether there was any. It ends early once the flag is set.
type Step = fn(&Store, &AtomicBool) -> Result<bool>;

/// Stops and joins the threads when dropped.
#[derive(Default)]
pub(crate) struct Workers {
    is_stopping: Arc<AtomicBool>,
    threads: Vec<JoinHandle<()>>,
}

impl Workers {
    pub fn spawn(store: &Arc<Store>) -> Result<Self> {
        let mut workers = Self::default();
        workers.spawn_thread(store, "storage-index", INDEX_INTERVAL, index_history)?;
        workers.spawn_thread(store, "storage-merge", MERGE_INTERVAL, compact_files)?;
        workers.spawn_thread(store, "storage-own-log", INDEX_INTERVAL, extend_own_log)?;
        Ok(workers)
    }

    fn spawn_thread(
        &mut self,
        store: &Arc<Store>,
        name: &'static str,
        interval: Duration,
        step: Step,
    ) -> Result<()> {
        let (is_stopping, shared) = (self.is_stopping.clone(), store.clone());
        let thread = thread::Builder::new().name(name.into()).spawn(move || {
            (shared.options.prepare_worker)();
            let mut delay = interval;
            loop {
                thread::park_timeout(delay);
                if is_stopping.load(Ordering::Relaxed) {
                    return;
                }
                let result = step(&shared, &is_stopping);
                // A step that finds damage fails once, and has it repaired.
                if result.is_ok() || delay == RETRY_INTERVAL {
                    shared.record_task_result(name, &result);
                }
                delay = match result {
                    Ok(true) => Duration::ZERO,
                    Ok(false) => interval,
                    Err(error) => {
                        // Both derive from the history. If the disk is at fault, an append fails too.
                        tracing::warn!(%error, name, "index maintenance failed; retrying");
                        RETRY_INTERVAL
                    }
                };
            }
        });
        self.threads.push(thread.context("start a thread for", &store.root.path)?);
        Ok(())
    }
}

impl Drop for Workers {
    fn drop(&mut self) {
        self.is_stopping.store(true, Ordering::Relaxed);
        for thread in self.threads.drain(..) {
            thread.thread().unpark();
            if thread.join().is_err() {
                tracing::error!("an index maintenance thread panicked");
            }
        }
    }
}

pub(crate) fn index_history(store: &Store, is_stopping: &AtomicBool) -> Result<bool> {
    let has_indexed = store.index.index_next_height(&store.history);
    // Heights are indexed newest first. Flushing halfway through them would leave a tiny run.
    let fill_factor = if matches!(has_indexed, Ok(true)) { 2 } else { 1 };
    store.index.flush_buffer(fill_factor, is_stopping)?;
    has_indexed
}

pub(crate) fn compact_files(store: &Store, is_stopping: &AtomicBool) -> Result<bool> {
    store.history.reload_retention()?;
    store.history.log.remove_below(store.history.get_first_height().0)?;
    store.index.remove_pruned(&store.history, is_stopping)?;
    store.index.merge_runs(is_stopping)
}
