//! Tells a waiting submission that another request has taken one of its idempotency keys.

use std::collections::HashMap;

use parking_lot::Mutex;
use silverbrook_replica::KeyError;
use silverbrook_types::{Digest, FinalizedBatch, Height, LaneKey, Request, RequestKey};
use tokio::sync::watch;

/// By request digest, so that the copies of one request share an entry.
#[derive(Default)]
pub(crate) struct KeyConflicts(Mutex<HashMap<Digest, WaitingRequest>>);

/// Dropping it unregisters.
pub(crate) struct ConflictWaiter<'a> {
    conflicts: &'a KeyConflicts,
    digest: Digest,
    /// `None` for a request without keys.
    receiver: Option<watch::Receiver<Option<KeyError>>>,
}

struct WaitingRequest {
    request: RequestKey,
    checked_height: Height,
    keys: Vec<LaneKey>,
    sender: watch::Sender<Option<KeyError>>,
}

impl KeyConflicts {
    /// Register before admission, so that a conflict that is finalized in between is not missed.
    pub fn register_waiter(&self, request: &Request, digest: Digest) -> ConflictWaiter<'_> {
        let extension = request.get_key_lane().and(request.extension.as_ref());
        let receiver = extension.map(|extension| {
            let create_entry = || WaitingRequest {
                request: request.key,
                checked_height: extension.checked_height,
                keys: request.iterate_conflicting_keys().collect(),
                sender: watch::Sender::default(),
            };
            self.0.lock().entry(digest).or_insert_with(create_entry).sender.subscribe()
        });
        ConflictWaiter { conflicts: self, digest, receiver }
    }

    pub fn wake_waiters(&self, finalized: &FinalizedBatch) {
        if self.0.lock().is_empty() {
            return;
        }
        let requests = finalized.batch.requests.iter().map(|signed| &signed.request);
        let holders: HashMap<_, _> = requests
            .flat_map(|request| request.iterate_keys().map(|key| (key, request.key)))
            .collect();
        let height = finalized.header().height;
        for waiting in self.0.lock().values().filter(|waiter| waiter.checked_height < height) {
            let is_taken =
                |key: &&LaneKey| holders.get(key).is_some_and(|holder| *holder != waiting.request);
            if let Some(key) = waiting.keys.iter().find(is_taken) {
                waiting.sender.send_replace(Some(KeyError::Conflict { key: key.digest, height }));
            }
        }
    }
}

impl ConflictWaiter<'_> {
    /// Cancel-safe.
    pub async fn wait_for_conflict(&mut self) -> KeyError {
        if let Some(receiver) = &mut self.receiver
            && let Ok(Some(error)) = receiver.wait_for(Option::is_some).await.map(|error| *error)
        {
            return error;
        }
        std::future::pending().await
    }
}

impl Drop for ConflictWaiter<'_> {
    fn drop(&mut self) {
        if self.receiver.take().is_some() {
            let mut requests = self.conflicts.0.lock();
            if requests.get(&self.digest).is_some_and(|waiting| waiting.sender.is_closed()) {
                requests.remove(&self.digest);
            }
        }
    }
}
