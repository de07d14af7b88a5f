//! Repeats the replica's refusal of an overloaded member, so that its further requests cost neither a
//! signature check nor time on the replica thread. Only a correctly signed request starts a refusal.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use silverbrook_types::MemberIndex;

/// Far below the age of the backlog that causes a refusal, so the member's queue never runs empty.
const REFUSAL_DURATION: Duration = Duration::from_millis(100);

/// The time and the `retry_after_ms` of each member's last refusal. Cheap to clone.
#[derive(Clone, Default)]
pub(crate) struct OverloadedMembers(Arc<Mutex<HashMap<MemberIndex, (Instant, u64)>>>);

impl OverloadedMembers {
    pub fn record_refusal(&self, member: MemberIndex, retry_after_ms: u64) {
        self.0.lock().insert(member, (Instant::now(), retry_after_ms));
    }

    pub fn find_retry_after_ms(&self, member: MemberIndex) -> Option<u64> {
        let (refused_at, retry_after_ms) = *self.0.lock().get(&member)?;
        (refused_at.elapsed() < REFUSAL_DURATION).then_some(retry_after_ms)
    }
}
