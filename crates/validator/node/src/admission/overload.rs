//! Repeats the replica's refusal of an overloaded member, so that its further requests cost neither a
//! signature check nor time on the replica thread. Only a correctly signed request starts a refusal.
//!
//! A request that the replica has accepted may still execute, so its repeat is never refused here.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use silverbrook_types::{MemberIndex, RequestKey};

/// Far below the age of the backlog that causes a refusal, so the member's queue never runs empty.
const REFUSAL_DURATION: Duration = Duration::from_millis(100);
const MIN_PRUNED_REQUESTS: usize = 1 << 10;
/// Bounds the memory of [`AcceptedRequests`] to a few MiB.
const MAX_ACCEPTED_REQUESTS: usize = 1 << 16;

/// What the replica has answered. Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct OverloadedMembers(Arc<Mutex<Answers>>);

#[derive(Default)]
struct Answers {
    /// The time and the `retry_after_ms` of each member's last refusal.
    refusals: HashMap<MemberIndex, (Instant, u64)>,
    /// With their expiries, since the last [`AcceptedRequests::update_requests`].
    accepted: Vec<(RequestKey, u64)>,
}

/// The requests that the replica may hold.
#[derive(Default)]
pub(super) struct AcceptedRequests {
    expiries_ms: HashMap<RequestKey, u64>,
    /// How many remained after the last removal of the ended ones.
    pruned_count: usize,
    /// The latest expiry of those that were dropped beyond [`MAX_ACCEPTED_REQUESTS`].
    dropped_expiry_ms: u64,
}

impl OverloadedMembers {
    pub fn record_refusal(&self, member: MemberIndex, retry_after_ms: u64) {
        self.0.lock().refusals.insert(member, (Instant::now(), retry_after_ms));
    }

    pub fn record_acceptance(&self, key: RequestKey, expiry_ms: u64) {
        self.0.lock().accepted.push((key, expiry_ms));
    }

    pub fn find_retry_after_ms(&self, member: MemberIndex) -> Option<u64> {
        let (refused_at, retry_after_ms) = *self.0.lock().refusals.get(&member)?;
        (refused_at.elapsed() < REFUSAL_DURATION).then_some(retry_after_ms)
    }
}

impl AcceptedRequests {
    /// Adds what the replica has accepted. From time to time, keeps only the requests whose key and expiry
    /// `is_open` accepts.
    pub fn update_requests(
        &mut self,
        answers: &OverloadedMembers,
        is_open: impl Fn(RequestKey, u64) -> bool,
    ) {
        let accepted = std::mem::take(&mut answers.0.lock().accepted);
        for (key, expiry_ms) in accepted {
            let latest_ms = self.expiries_ms.entry(key).or_default();
            *latest_ms = expiry_ms.max(*latest_ms);
        }
        if self.expiries_ms.len() < MIN_PRUNED_REQUESTS.max(2 * self.pruned_count) {
            return;
        }
        self.expiries_ms.retain(|&key, &mut expiry_ms| is_open(key, expiry_ms));
        if 2 * self.expiries_ms.len() > MAX_ACCEPTED_REQUESTS {
            let expiries_ms = self.expiries_ms.drain().map(|(_, expiry_ms)| expiry_ms);
            self.dropped_expiry_ms = expiries_ms.fold(self.dropped_expiry_ms, u64::max);
        }
        self.pruned_count = self.expiries_ms.len();
        self.expiries_ms.shrink_to(MIN_PRUNED_REQUESTS.max(2 * self.pruned_count));
    }

    pub fn may_contain(&self, key: RequestKey, expiry_ms: u64) -> bool {
        expiry_ms <= self.dropped_expiry_ms || self.expiries_ms.contains_key(&key)
    }
}
