//! Reports the idempotency keys that took effect twice, as `history verify` does. Validators refuse a repeat only
//! for seconds, so a later one is its member's mistake, and does not stop the mirror.

use std::io;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::{Duration, Instant};

use silverbrook_atomic_file::replace_file;
use silverbrook_runs::{KeyLog, LogPosition};
use silverbrook_types::{Height, Timeline, encode};

use crate::services::Handles;

const CHECKPOINT_NAME: &str = "checkpoint";
const POLL_INTERVAL: Duration = Duration::from_millis(500);
const SAVE_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_secs(10);
/// A search sorts all keys, so the next one waits this many times as long as it took.
const SEARCH_DELAY_FACTOR: u32 = 20;

/// The last height in the log, which is valid only on that timeline.
type Checkpoint = (Timeline, Height, LogPosition);

pub(crate) struct KeyAudit {
    pub handles: Arc<Handles>,
    pub directory: PathBuf,
    pub retention_ms: u64,
}

impl KeyAudit {
    /// Runs until the services stop.
    pub fn audit_keys(&self) {
        while let Err(error) = self.follow_store() {
            if !self.handles.supervisor.is_stopping() {
                tracing::warn!(%error, "cannot search for repeated keys; retrying");
                self.handles.progress.record_key_search_failure();
            }
            if self.wait_for_stop(RETRY_DELAY) {
                break;
            }
        }
    }

    fn follow_store(&self) -> io::Result<()> {
        let Handles { storage, supervisor, progress, epochs, .. } = &*self.handles;
        let (mut height, log) = self.open_log()?;
        let stopping = supervisor.clone();
        let mut log = log.without_request_ids().with_cancellation(move || stopping.is_stopping());
        let (mut search_at, mut save_at) = (Instant::now(), Instant::now() + SAVE_INTERVAL);
        let (mut searched_height, mut saved_height) = (None, height);
        loop {
            height = height.max(storage.find_first_unpruned().previous());
            let is_caught_up = height >= storage.get_finalized_height();
            if !is_caught_up {
                height = height.next();
                log.append_batches(&[&*storage.read_batch(height).map_err(io::Error::other)?])?;
            }
            let now = Instant::now();
            if now >= search_at && searched_height != Some(height) {
                let repeats = log.find_repeats()?;
                if progress.replace_repeated_key_count(repeats.count) < repeats.count
                    && let Some(earliest) = repeats.earliest
                {
                    tracing::error!("{earliest}; repeats in all: {}", repeats.count);
                }
                searched_height = Some(height);
                search_at = now + POLL_INTERVAL + now.elapsed() * SEARCH_DELAY_FACTOR;
            }
            if now >= save_at && saved_height != height {
                let checkpoint: Checkpoint = (epochs.get_timeline(), height, log.sync_files()?);
                replace_file(&self.directory.join(CHECKPOINT_NAME), &encode(&checkpoint))?;
                log.remove_expired()?;
                (saved_height, save_at) = (height, Instant::now() + SAVE_INTERVAL);
            }
            if self.wait_for_stop(if is_caught_up { POLL_INTERVAL } else { Duration::ZERO }) {
                return Ok(());
            }
        }
    }

    /// Without a usable checkpoint, the log is built again from the store.
    fn open_log(&self) -> io::Result<(Height, KeyLog)> {
        let bytes = std::fs::read(self.directory.join(CHECKPOINT_NAME)).unwrap_or_default();
        if let Ok((timeline, height, position)) = borsh::from_slice::<Checkpoint>(&bytes)
            && timeline == self.handles.epochs.get_timeline()
            && position.retention_ms == self.retention_ms
            && let Ok(log) = KeyLog::open(&self.directory, position)
        {
            return Ok((height, log));
        }
        if self.directory.exists() {
            std::fs::remove_dir_all(&self.directory)?;
        }
        std::fs::create_dir(&self.directory)?;
        Ok((Height(0), KeyLog::open(&self.directory, LogPosition::new(self.retention_ms))?))
    }

    fn wait_for_stop(&self, timeout: Duration) -> bool {
        _ = self.handles.supervisor.get_stop_receiver().recv_timeout(timeout);
        self.handles.supervisor.is_stopping()
    }
}
