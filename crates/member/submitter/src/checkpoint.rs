//! Stores what a response promises beyond the ledger's record: that a call reported as pending is
//! resumed after a restart, and that no later read is older. One fsync serves all who wait.

use std::sync::Arc;

use parking_lot::Mutex;
use silverbrook_types::Height;
use tokio::sync::{Notify, watch};

use crate::{PendingCall, Result, State};

pub(crate) struct Checkpoints {
    /// The sequence number of the next checkpoint, and the calls that wait for it.
    next: Mutex<(u64, Vec<PendingCall>)>,
    requested: Notify,
    /// The sequence number and the height of the last durable checkpoint.
    stored: watch::Sender<(u64, Height)>,
}

impl Checkpoints {
    pub fn new(stored_height: Height) -> Self {
        let stored = watch::Sender::new((0, stored_height));
        Self { next: Mutex::new((1, Vec::new())), requested: Notify::new(), stored }
    }

    /// Starts to store the verified height, before the calls that need it are resolved. A connection
    /// wakes hundreds of them in a row, and a checkpoint that the first requests starts after the last.
    pub fn request_checkpoint(&self) {
        self.requested.notify_one();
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
