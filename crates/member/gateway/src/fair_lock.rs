//! A lock that owners get in turn, however many calls each has waiting.

use std::collections::HashMap;
use std::sync::Arc;

use silverbrook_submitter::Owner;
use tokio::sync::{Mutex, MutexGuard, OwnedMutexGuard};

#[derive(Default)]
pub struct FairLock {
    /// Only the holder of an owner's lock queues for `shared`.
    owners: parking_lot::Mutex<HashMap<Owner, Arc<Mutex<()>>>>,
    shared: Mutex<()>,
}

impl FairLock {
    pub async fn lock(&self, owner: Owner) -> (MutexGuard<'_, ()>, OwnedMutexGuard<()>) {
        let own_lock = self.owners.lock().entry(owner).or_default().clone();
        let own_guard = own_lock.lock_owned().await;
        (self.shared.lock().await, own_guard)
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn other_owner_passes_the_queued_calls_of_the_holder() {
        let lock = FairLock::default();
        let [first, mut second, mut other] =
            ["busy", "busy", "other"].map(|name| Box::pin(lock.lock(Owner::from_name(name))));
        let guard = first.now_or_never().unwrap();
        assert!((&mut second).now_or_never().is_none() && (&mut other).now_or_never().is_none());
        drop(guard);
        assert!((&mut second).now_or_never().is_none() && other.now_or_never().is_some());
        assert!(second.now_or_never().is_some());
    }
}
