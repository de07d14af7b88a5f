//! The keys of the runs that this gateway may still send. The submitter has no entry for a run between
//! two of its attempts, so a look-up would otherwise report its key as unused.

use std::collections::HashMap;

use parking_lot::Mutex;
use silverbrook_submitter::IdempotencyKey;
use silverbrook_types::KeyDigest;
use tokio::sync::watch;

#[derive(Default)]
pub struct OpenRuns(Mutex<HashMap<KeyDigest, watch::Sender<()>>>);

/// The run is open until this is dropped.
pub type RunRegistration = watch::Receiver<()>;

impl OpenRuns {
    pub fn register_run(&self, key: &IdempotencyKey) -> RunRegistration {
        let mut runs = self.0.lock();
        runs.retain(|_, sender| !sender.is_closed());
        runs.entry(key.compute_digest()).or_default().subscribe()
    }

    /// If a run with `key` is open, returns a future that completes once none is.
    pub fn watch_run(&self, key: &IdempotencyKey) -> Option<impl Future<Output = ()> + use<>> {
        let sender = self.0.lock().get(&key.compute_digest())?.clone();
        (!sender.is_closed()).then_some(async move { sender.closed().await })
    }
}
