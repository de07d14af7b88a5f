//! A semaphore whose permits callers get in turn, however many calls each has waiting.
//!
//! Invariant: one caller's permits and entries in the shared queue together are at most half of all
//! permits, rounded up. Its further calls wait in a queue of its own.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

pub struct FairSemaphore<Caller> {
    shares: Mutex<HashMap<Caller, Arc<Semaphore>>>,
    permits_per_caller: usize,
    shared: Arc<Semaphore>,
    /// Each call that waits for `shared` holds a clone.
    waiters: Arc<()>,
}

pub struct FairPermit {
    _shared: OwnedSemaphorePermit,
    _share: Option<OwnedSemaphorePermit>,
    waiters: Weak<()>,
}

impl FairPermit {
    /// Whether a call within its share waits for a permit.
    pub fn is_contended(&self) -> bool {
        self.waiters.strong_count() > 1
    }
}

impl<Caller: Eq + Hash> FairSemaphore<Caller> {
    pub fn new(permit_count: usize) -> Self {
        let shared = Arc::new(Semaphore::new(permit_count));
        Self {
            shares: Mutex::default(),
            permits_per_caller: permit_count.div_ceil(2),
            shared,
            waiters: Arc::default(),
        }
    }

    pub async fn acquire(&self, caller: Caller) -> FairPermit {
        let share = acquire_permit(self.get_share(caller)).await;
        FairPermit { _share: Some(share), ..self.acquire_without_share().await }
    }

    /// For a trusted call, to which only the whole limit applies.
    pub async fn acquire_without_share(&self) -> FairPermit {
        let waiter = self.waiters.clone();
        let _shared = acquire_permit(self.shared.clone()).await;
        FairPermit { _shared, _share: None, waiters: Arc::downgrade(&waiter) }
    }

    /// Whether a further call of `caller` would wait for its own earlier calls.
    pub fn is_share_in_use(&self, caller: &Caller) -> bool {
        self.shares.lock().get(caller).is_some_and(|share| share.available_permits() == 0)
    }

    fn get_share(&self, caller: Caller) -> Arc<Semaphore> {
        let mut shares = self.shares.lock();
        shares.retain(|_, share| Arc::strong_count(share) > 1);
        let create_share = || Arc::new(Semaphore::new(self.permits_per_caller));
        shares.entry(caller).or_insert_with(create_share).clone()
    }
}

async fn acquire_permit(semaphore: Arc<Semaphore>) -> OwnedSemaphorePermit {
    semaphore.acquire_owned().await.expect("the semaphore is never closed")
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;

    #[test]
    fn other_owner_passes_the_queued_calls_of_the_holder() {
        let lock = FairSemaphore::new(1);
        let [first, mut second, mut other] =
            ["busy", "busy", "other"].map(|name| Box::pin(lock.acquire(name)));
        let guard = first.now_or_never().unwrap();
        assert!((&mut second).now_or_never().is_none() && (&mut other).now_or_never().is_none());
        drop(guard);
        assert!((&mut second).now_or_never().is_none() && other.now_or_never().is_some());
        assert!(second.now_or_never().is_some());
    }

    #[test]
    fn cancelled_calls_leave_no_share_in_memory() {
        let semaphore = FairSemaphore::new(1);
        let _permit = semaphore.acquire(0).now_or_never().unwrap();
        assert!((1..100).all(|caller| semaphore.acquire(caller).now_or_never().is_none()));
        assert!(semaphore.is_share_in_use(&0) && !semaphore.is_share_in_use(&99));
        assert_eq!(semaphore.shares.lock().len(), 2);
    }
}
