//! Drops the pending requests that the leader discards for a reused id. Admission accepts one while storage
//! lacks the first use, and the replica would then count itself as cut off until that request's expiry.

use std::time::{Duration, Instant};

use tokio::task::JoinHandle;

use super::Driver;
use crate::driver_handle::Input;

const ID_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// A discarded request soon is among the oldest. Each may cost a look-up of 0.3 ms.
const MAX_CHECKED_IDS: usize = 256;

/// The start of the last check, and its task.
pub(super) type IdCheck = (Instant, JoinHandle<()>);

impl Driver<'_> {
    pub(super) fn check_pending_ids(&mut self) {
        let is_due =
            |(start, task): &IdCheck| start.elapsed() >= ID_CHECK_INTERVAL && task.is_finished();
        if !self.id_check.as_ref().is_none_or(is_due) {
            return;
        }
        let mut keys = Vec::from_iter(self.replica.iterate_unordered_keys().take(MAX_CHECKED_IDS));
        let handles = self.handles.clone();
        let task = self.workers.disk_pool.spawn_task(move || {
            keys.retain(|&key| handles.saved_ids.is_reused(key));
            if !keys.is_empty() {
                handles.driver.send(Input::ReusedIds(keys));
            }
        });
        self.id_check = Some((Instant::now(), task));
    }
}
