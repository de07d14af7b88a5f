//! What a leader owes even when its batches are full, which it can arrange with its own requests:
//! overdue requests within a bounded number of batches, and a share for each waiting member.

use std::collections::VecDeque;

use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{Batch, Committee, MemberIndex, Time};

/// The batches in which an honest leader orders an overdue request, apart from those that the
/// reports of other validators take up: at least four of them fit in half a batch.
const BASE_BATCH_COUNT: usize = 8;
const REPORTS_PER_BATCH: usize = 4;
/// Fair queueing gives a waiting member twice this fraction of an equal share, less one request.
const SHARE_DIVISOR: usize = 4;

#[derive(Default)]
pub struct Fairness {
    /// When the last batches of this term arrived.
    batch_times_ms: VecDeque<u64>,
    /// Operations ordered since this validator has had a backlog: all, and its waiting members'.
    total_count: usize,
    own_count: usize,
}

impl Fairness {
    /// `waiting_member` has a request at this validator that an honest leader has had time to receive.
    pub fn observe_batch(
        &mut self,
        now: Time,
        committee: &Committee,
        batch: &Batch,
        waiting_member: Option<MemberIndex>,
    ) {
        if self.batch_times_ms.len() == count_allowed_batches(committee) {
            self.batch_times_ms.pop_front();
        }
        self.batch_times_ms.push_back(now.monotonic_ms);
        let Some(member) = waiting_member else {
            (self.total_count, self.own_count) = (0, 0);
            return;
        };
        let own = batch.requests.iter().filter(|signed| signed.request.key.member == member);
        self.own_count += own.map(|signed| signed.request.operations.len()).sum::<usize>();
        self.total_count += batch.count_operations();
    }

    /// Whether enough batches have followed `since_ms` to hold any request that was overdue then.
    pub fn has_omitted(&self, committee: &Committee, since_ms: u64) -> bool {
        self.batch_times_ms.len() == count_allowed_batches(committee)
            && self.batch_times_ms.front().is_some_and(|&first_ms| first_ms > since_ms)
    }

    pub fn is_starved(&self, committee: &Committee) -> bool {
        self.own_count + MAX_REQUEST_OPERATIONS
            < self.total_count / (SHARE_DIVISOR * committee.size())
    }
}

fn count_allowed_batches(committee: &Committee) -> usize {
    BASE_BATCH_COUNT + committee.size() / REPORTS_PER_BATCH
}
