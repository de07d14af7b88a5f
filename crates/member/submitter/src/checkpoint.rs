//! Stores what a response promises beyond the ledger's record: that a call reported as pending is
//! resumed after a restart, and that no later read is older. One fsync serves all who wait.

use std::sync::Arc;

use parking_lot::Mutex;
use silverbrook_types::Height;
use tokio::sync::{Notify, watch};

use crate::{CallRecord, PendingCall, Resolution, Result, State};

/// The calls of one saved request, with their records. Not empty.
pub(crate) type RequestResults = Vec<(PendingCall, Arc<CallRecord>)>;

pub(crate) struct Checkpoints {
    /// The sequence number of the next checkpoint, and the calls that wait for it.
    next: Mutex<(u64, Vec<PendingCall>)>,
    /// The requests whose calls are resolved once their height is stored.
    deferred: Mutex<Vec<RequestResults>>,
    requested: Notify,
    /// The sequence number and the height of the last durable checkpoint.
    stored: watch::Sender<(u64, Height)>,
}

impl Checkpoints {
    pub fn new(stored_height: Height) -> Self {
        let stored = watch::Sender::new((0, stored_height));
        Self {
            next: Mutex::new((1, Vec::new())),
            deferred: Mutex::default(),
            requested: Notify::new(),
            stored,
        }
    }

    /// Starts to store the verified height, before the calls that need it are resolved. A connection
    /// wakes hundreds of them in a row, and a checkpoint that the first requests starts after the last.
    pub fn request_checkpoint(&self) {
        self.requested.notify_one();
    }

    /// Resolves the calls once their height, which must be verified, is stored.
    ///
    /// A batch completes thousands of calls, whose responses take milliseconds in all. This wakes each
    /// of them once instead of twice, and the oldest first, which shortens the longest wait.
    pub fn defer_results(&self, results: RequestResults) {
        self.deferred.lock().push(results);
        self.requested.notify_one();
    }

    fn resolve_deferred_calls(&self) {
        let stored_height = self.stored.borrow().1;
        let is_stored = |results: &mut RequestResults| results[0].1.height <= stored_height;
        let mut requests: Vec<_> = self.deferred.lock().extract_if(.., is_stored).collect();
        requests.sort_by_key(|results| results[0].0.accepted().accepted_ms);
        requests.into_iter().for_each(resolve_calls);
    }

    /// `height` must be verified.
    pub async fn store_height(&self, height: Height) {
        if self.stored.borrow().1 < height {
            self.requested.notify_one();
            _ = self.stored.subscribe().wait_for(|&(_, stored)| stored >= height).await;
        }
    }

    pub async fn store_call(&self, call: &PendingCall) {
        let sequence = {
            let mut next = self.next.lock();
            next.1.push(call.clone());
            next.0
        };
        self.requested.notify_one();
        _ = self.stored.subscribe().wait_for(|&(stored, _)| stored >= sequence).await;
    }
}

pub(crate) fn resolve_calls(results: RequestResults) {
    for (call, record) in results {
        call.set_resolution(Resolution::Saved(record));
    }
}

impl State {
    /// Skips refusals and resolved calls, so that a restart resumes no call that was refused.
    pub(crate) fn store_calls(&self, calls: &[PendingCall]) -> Result<()> {
        let _exclusion = self.store_lock.read();
        let unresolved =
            calls.iter().filter(|call| !call.is_resolved() && !call.submission().is_refusal());
        self.cache.write_accepted_calls(unresolved.map(PendingCall::accepted))
    }
}

pub(crate) async fn write_checkpoints(state: Arc<State>) -> Result<()> {
    let checkpoints = &state.checkpoints;
    loop {
        checkpoints.resolve_deferred_calls();
        checkpoints.requested.notified().await;
        let (sequence, calls) = {
            let mut next = checkpoints.next.lock();
            next.0 += 1;
            (next.0 - 1, std::mem::take(&mut next.1))
        };
        let height = state.client.get_verified_height();
        let is_higher = height > checkpoints.stored.borrow().1;
        if calls.is_empty() && !is_higher {
            continue;
        }
        let write = state.run_blocking(move |state| {
            if !calls.is_empty() {
                state.store_calls(&calls)?;
                state.cache.sync_database()?;
            }
            if is_higher { state.cache.write_verified_height(height) } else { Ok(()) }
        });
        let write_profile = state.run_blocking(|state| state.client.store_verified_state());
        tokio::join!(write, write_profile).0?;
        checkpoints.stored.send_replace((sequence, height));
    }
}

#[cfg(test)]
mod tests {
    use futures_util::stream::FuturesUnordered;
    use futures_util::{FutureExt, StreamExt};
    use silverbrook_types::{Call, RequestId};

    use super::*;
    use crate::cache::AcceptedCall;
    use crate::{Annotation, Submission};

    #[test]
    fn calls_of_stored_heights_are_woken_oldest_first() {
        let (checkpoints, mut waiters) = (Checkpoints::new(Height(1)), FuturesUnordered::new());
        for (accepted_ms, height) in [(30, 1), (5, 2), (10, 1), (20, 1)] {
            let submission = Submission::new(&"key".parse().unwrap(), Call::default());
            let record = CallRecord {
                height: Height(height),
                timestamp_ms: 0,
                request_id: RequestId([0; 16]),
                first_index: 0,
                content_digest: submission.content_digest,
                outcomes: Vec::new(),
                annotation: Annotation::decode(&[]),
            };
            let call = PendingCall::new(AcceptedCall { submission, accepted_ms, expiry_ms: 0 });
            checkpoints.defer_results(vec![(call.clone(), record.into())]);
            waiters.push(async move { call.wait_for_resolution().await.map(|_| accepted_ms) });
        }
        let mut list_woken =
            || Vec::from_iter(std::iter::from_fn(|| waiters.next().now_or_never()??));
        assert!(list_woken().is_empty());
        checkpoints.resolve_deferred_calls();
        assert_eq!(list_woken(), [10, 20, 30]);
        checkpoints.stored.send_replace((1, Height(2)));
        checkpoints.resolve_deferred_calls();
        assert_eq!(list_woken(), [5]);
    }
}
