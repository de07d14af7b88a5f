//! Keeps a daily limit over any number of writers, with several requests in flight.
//!
//! A budget has [`BUDGET_GUARD_COUNT`] guard keys. The ledger orders a request only if its writer had
//! seen every earlier use of its keys. An *exclusive* request has all of them, so its writer knows the
//! exact sum. A *concurrent* request has one, spends at most one *share* of the limit, and leaves
//! room for a share on each other key.
//!
//! The sum stays within the limit. Take the executed request with the highest checked height. Each key
//! is used at most once above that height, because a second user would have missed the first. So its
//! writer has missed nothing if it is exclusive, and otherwise at most one share on each other key.

use std::collections::HashSet;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use silverbrook_client::GroupReceiver;
use silverbrook_types::limits::{MAX_REQUEST_CALLS, MAX_REQUEST_OPERATIONS};
use silverbrook_types::{Amount, Call, KeyDigest, Lane, Operation, encode};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cache::LaneCursor;
use crate::guard::compute_guard_key;
use crate::sender::{Queue, store_and_send_group};
use crate::{Annotation, Budget, PendingCall, Result, State, sum_amounts};

/// Every writer of a lane must use the same value, and the same `SHARE_COUNT`.
pub const BUDGET_GUARD_COUNT: usize = 64;
/// Requests are concurrent until seven eighths of the limit are spent.
const SHARE_COUNT: u64 = 512;
/// A writer uses the keys of one partition, and changes it after a conflict. So up to four writers
/// settle without conflicts.
const PARTITION_SIZE: usize = 16;
const PARTITION_COUNT: usize = BUDGET_GUARD_COUNT / PARTITION_SIZE;
/// Under load, a writer paces its requests so that this many are in flight. The rest of its partition
/// serves while the ledger is slower than usual.
const PACED_REQUEST_COUNT: u32 = 10;
/// Of the writers of exclusive requests, the nearest to the leader would always win. So a writer
/// pauses for longer than another's round trip: after each request while it meets conflicts, and
/// otherwise once per `MAX_TURN_DURATION`, because the winner cannot see a conflict.
const TURN_PAUSE: Duration = Duration::from_millis(400);
const MAX_TURN_DURATION: Duration = Duration::from_secs(4);
/// After a contention marker, every writer sends only exclusive requests for this long.
const MARKER_LIFETIME_MS: u64 = 4_000;
const MARKER_TIMEOUT: Duration = Duration::from_secs(5);

/// The right to one key of a writer's partition.
pub(crate) struct GuardSlot {
    index: usize,
    partition: Arc<AtomicUsize>,
}

/// The guard keys of one signed request.
pub(crate) enum BudgetGuard<'a> {
    Exclusive(Budget),
    Concurrent { budget: Budget, slot: &'a GuardSlot, partition: usize },
}

/// One writer's concurrent requests for one budget.
struct ConcurrentRequests {
    free_indices: Vec<usize>,
    partition: Arc<AtomicUsize>,
    /// Each returns the index of its slot and its duration.
    tasks: JoinSet<(usize, Duration)>,
    mean_duration: Duration,
}

/// Sends the calls of `queue`, which all spend from `budget`.
pub(crate) async fn send_budget_groups(
    state: Arc<State>,
    budget: Budget,
    queue: Queue,
) -> Result<()> {
    let mut groups = GroupReceiver::new(queue, &state.client, None);
    let mut requests = ConcurrentRequests::new();
    let (mut turn_start, mut contended_until) = (Instant::now(), Instant::now());
    let mut next_group_at = Instant::now();
    loop {
        let idle_start = Instant::now();
        if idle_start < next_group_at {
            sleep_until(next_group_at).await;
        }
        requests.wait_for_free_slots(1).await;
        let Some(calls) = groups.receive_group(requests.tasks.len()).await else { return Ok(()) };
        let has_marker = state.has_contention_marker(budget)?;
        if !has_marker && state.fits_one_share(&calls, state.read_spent_amount(Some(budget))?) {
            turn_start = Instant::now();
            next_group_at = turn_start + requests.start_request(&state, calls);
            continue;
        }
        if idle_start.elapsed() >= TURN_PAUSE {
            turn_start = Instant::now();
        }
        requests.wait_for_free_slots(PARTITION_SIZE).await;
        let min_request_count = calls.len().div_ceil(MAX_REQUEST_CALLS - BUDGET_GUARD_COUNT);
        if store_and_send_group(state.clone(), calls, None).await? > min_request_count {
            contended_until = Instant::now() + MAX_TURN_DURATION;
        }
        let now = Instant::now();
        if has_marker || now < contended_until || now >= turn_start + MAX_TURN_DURATION {
            next_group_at = now + TURN_PAUSE;
        }
    }
}

impl ConcurrentRequests {
    fn new() -> Self {
        Self {
            free_indices: (0..PARTITION_SIZE).collect(),
            partition: Arc::new(rand::random_range(0..PARTITION_COUNT).into()),
            tasks: JoinSet::new(),
            mean_duration: Duration::ZERO,
        }
    }

    async fn wait_for_free_slots(&mut self, slot_count: usize) {
        loop {
            let result = match self.free_indices.len() < slot_count {
                true => self.tasks.join_next().await,
                false => self.tasks.try_join_next(),
            };
            let Some(result) = result else { return };
            let (index, duration) = match result {
                Ok(value) => value,
                Err(error) if error.is_panic() => std::panic::resume_unwind(error.into_panic()),
                // The runtime is shutting down.
                Err(_) => std::future::pending().await,
            };
            // The oldest slot is used first, because the cache has surely seen its last use.
            self.free_indices.insert(0, index);
            // A stall must not slow the requests that follow it.
            self.mean_duration = duration.min((self.mean_duration * 7 + duration) / 8);
        }
    }

    /// Needs a free slot. Returns the least time until the next request.
    fn start_request(&mut self, state: &Arc<State>, calls: Vec<PendingCall>) -> Duration {
        let index = self.free_indices.pop().expect("the caller has waited for a slot");
        let operation_count: usize = calls.iter().map(|call| call.as_ref().len()).sum();
        let (state, slot) = (state.clone(), GuardSlot { index, partition: self.partition.clone() });
        self.tasks.spawn(async move {
            let (start, sending) =
                (Instant::now(), store_and_send_group(state.clone(), calls, Some(&slot)));
            state.run_task(async { sending.await.map(drop) }).await;
            (index, start.elapsed())
        });
        match 2 * operation_count > MAX_REQUEST_OPERATIONS {
            true => Duration::ZERO,
            false => self.mean_duration * self.tasks.len() as u32 / PACED_REQUEST_COUNT.pow(2),
        }
    }
}

impl State {
    /// `spent` must include the request's checked height.
    pub(crate) fn select_budget_guard<'a>(
        &self,
        (budget, spent): (Budget, Amount),
        calls: &[PendingCall],
        slot: Option<&'a GuardSlot>,
    ) -> BudgetGuard<'a> {
        match slot.filter(|_| self.fits_one_share(calls, spent)) {
            Some(slot) => {
                let partition = slot.partition.load(Ordering::Relaxed);
                BudgetGuard::Concurrent { budget, slot, partition }
            }
            None => BudgetGuard::Exclusive(budget),
        }
    }

    /// Called when a request with `guard` has ended without a result for `calls`.
    pub(crate) async fn handle_guard_conflict(
        &self,
        guard: BudgetGuard<'_>,
        calls: &[PendingCall],
    ) -> Result<()> {
        match guard {
            BudgetGuard::Concurrent { slot, partition, .. } => {
                let other = (partition + rand::random_range(1..PARTITION_COUNT)) % PARTITION_COUNT;
                let ordering = Ordering::Relaxed;
                _ = slot.partition.compare_exchange(partition, other, ordering, ordering);
            }
            // Another writer's concurrent requests never pause, and it cannot see this conflict.
            BudgetGuard::Exclusive(budget) => {
                if self.is_last_request_concurrent(budget)?
                    && !self.has_contention_marker(budget)?
                    && !self.fits_one_share(calls, self.read_spent_amount(Some(budget))?)
                {
                    self.save_contention_marker(budget).await;
                }
            }
        }
        Ok(())
    }

    /// A writer of an earlier release has only the first key, and its requests are invalid under rules 2.
    fn allows_concurrent_requests(&self) -> bool {
        let members = &self.client.epochs().get_latest().members;
        members.get_rules().is_ok_and(|rules| rules.binds_request_id)
    }

    fn fits_one_share(&self, calls: &[PendingCall], spent: Amount) -> bool {
        let limits = calls.iter().filter_map(|call| call.submission().get_daily_limit());
        let amount = sum_amounts(calls.iter().flat_map(AsRef::as_ref));
        self.allows_concurrent_requests()
            && limits.min().is_some_and(|limit| is_within_share(amount, spent, limit))
    }

    /// An exclusive request leaves all keys at one height.
    fn is_last_request_concurrent(&self, budget: Budget) -> Result<bool> {
        let read_height = |index| {
            let record = self.cache.read_record(budget.compute_guard_key(index))?;
            Ok(record.map(|record| record.height))
        };
        let heights: HashSet<_> =
            (0..BUDGET_GUARD_COUNT).map(read_height).collect::<Result<_>>()?;
        Ok(heights.len() > 1)
    }

    fn has_contention_marker(&self, budget: Budget) -> Result<bool> {
        let marker = self.cache.read_record(budget.compute_marker_key())?;
        let now_ms = self.client.get_timestamp_ms();
        Ok(marker.is_some_and(|it| now_ms.abs_diff(it.timestamp_ms) < MARKER_LIFETIME_MS))
    }

    /// May fail, and the next conflict then repeats it.
    async fn save_contention_marker(&self, budget: Budget) {
        let LaneCursor { height, .. } = self.view.borrow().cursor;
        let operations = vec![Operation::PLACEHOLDER];
        let call = Call { operations, ..budget.create_guard_call(budget.compute_marker_key()) };
        let expiry_ms = self.client.compute_expiry_ms(self.config.expiry);
        let Ok(request) = self.signer.sign_calls([call], Lane::Keys, height, expiry_ms) else {
            return sleep(TURN_PAUSE).await;
        };
        let mut views = self.view.subscribe();
        tokio::select! {
            _ = self.client.submit_request(request, MARKER_TIMEOUT) => {}
            // Another writer's marker makes this one conflict.
            _ = views.wait_for(|_| self.has_contention_marker(budget).unwrap_or(true)) => {}
        }
    }
}

fn is_within_share(Amount(amount): Amount, Amount(spent): Amount, Amount(limit): Amount) -> bool {
    let share = limit / SHARE_COUNT;
    let room = limit - (BUDGET_GUARD_COUNT as u64 - 1) * share;
    amount <= share && spent.checked_add(amount).is_some_and(|total| total <= room)
}

impl BudgetGuard<'_> {
    /// The calls without operations that end the request.
    pub(crate) fn create_calls(&self) -> Vec<Call> {
        let (budget, indices) = match *self {
            Self::Exclusive(budget) => (budget, 0..BUDGET_GUARD_COUNT),
            Self::Concurrent { budget, slot, partition } => {
                let index = partition * PARTITION_SIZE + slot.index;
                (budget, index..index + 1)
            }
        };
        indices.map(|index| budget.create_guard_call(budget.compute_guard_key(index))).collect()
    }
}

impl Budget {
    /// Earlier releases have only the key with `index` 0.
    pub(crate) fn compute_guard_key(self, index: usize) -> KeyDigest {
        match index {
            0 => compute_guard_key("budget guard", &self),
            _ => compute_guard_key("further budget guard", &(self, index as u8)),
        }
    }

    fn compute_marker_key(self) -> KeyDigest {
        compute_guard_key("budget contention", &self)
    }

    /// Its annotation tells the request from one of the preview.
    fn create_guard_call(self, key: KeyDigest) -> Call {
        let annotation = encode(&Annotation::Owner(self.owner));
        Call { key: Some(key), annotation, ..Call::default() }
    }
}

#[cfg(test)]
mod tests {
    use rand::rngs::StdRng;
    use rand::{RngExt, SeedableRng};

    use super::*;

    /// Writers sign on the sum at any earlier height, and the ledger applies only its rule for keys.
    #[test]
    fn no_interleaving_of_requests_exceeds_the_limit() {
        const LIMIT: u64 = 4 * SHARE_COUNT;
        for seed in 0..200 {
            let mut rng = StdRng::seed_from_u64(seed);
            // The sum at each height, and the height of each key's last use.
            let (mut sums, mut used_heights) = (vec![0], [0; BUDGET_GUARD_COUNT]);
            for _ in 0..20_000 {
                let (height, key) = (sums.len(), rng.random_range(0..BUDGET_GUARD_COUNT));
                let is_exclusive = rng.random_ratio(1, 1000);
                let keys = if is_exclusive { 0..BUDGET_GUARD_COUNT } else { key..key + 1 };
                // The oldest height that the ledger accepts.
                let checked_height = *used_heights[keys.clone()].iter().max().unwrap();
                let spent = sums[rng.random_range(checked_height..height).min(checked_height + 1)];
                let amount =
                    if is_exclusive { rng.random_range(1..20) } else { rng.random_range(3..=6) };
                if is_exclusive && spent + amount <= LIMIT
                    || is_within_share(Amount(amount), Amount(spent), Amount(LIMIT))
                {
                    used_heights[keys].fill(height);
                    sums.push(sums[height - 1] + amount);
                }
            }
            let total = sums[sums.len() - 1];
            assert!((LIMIT * 7 / 8..=LIMIT).contains(&total), "seed {seed}: {total}");
        }
    }
}
