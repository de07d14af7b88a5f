//! Admission, forwarding order and batch selection.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;

use silverbrook_types::limits::{
    MAX_BATCH_EXTENSION_BYTES, MAX_BATCH_OPERATIONS, MAX_CLOCK_DRIFT_MS, MAX_REQUEST_OPERATIONS,
};
use silverbrook_types::{
    BatchKeys, ChainBatch, ChainEvent, FinalizedBatch, Height, MemberIndex, RecoveredState,
    Request, RequestKey, SignedRequest, Time, Verified,
};

use crate::key_window::{KeyError, KeySelection, KeyWindow};
use crate::ordered::{OrderedRequests, iterate_expiries};
use crate::queue::{Entry, Queue, get_size_class};
use crate::usage::{USAGE_PERIOD_MS, Usage, compute_cost};

/// The backlog that a member may build up before any of it is ordered. It keeps batches full while
/// a refused client waits to retry.
const BURST_COST: usize = 2 * MAX_BATCH_OPERATIONS;
/// A member whose oldest request has waited this long is refused beyond its share. So is a local
/// client whose backlog, less `BURST_COST`, would take half as long to drain.
const MAX_QUEUE_DELAY_MS: u64 = 5000;

pub struct Mempool {
    queue: Queue,
    ordered: OrderedRequests,
    keys: KeyWindow,
    unfinalized: VecDeque<Arc<ChainBatch>>,
    /// The local requests in `unfinalized`, which become pending again if their batch is reverted.
    ordered_local: BTreeMap<RequestKey, Entry>,
    /// Local entries below this sequence number were forwarded to the leader.
    forwarded_sequence: u64,
    finalized_timestamp_ms: u64,
    capacity: usize,
    member_share: usize,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    /// A client of this validator.
    Local,
    /// A validator that forwards to the leader.
    Forwarded,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("the member's share of the request queue is full")]
pub struct Overloaded;

impl Mempool {
    /// `capacity` bounds the cost of all pending requests, beyond a small share for each member.
    pub fn new(member_count: usize, capacity: usize, recovered: RecoveredState) -> Self {
        let mut ordered = OrderedRequests::default();
        for (key, expiry_ms) in recovered.recent_requests {
            ordered.insert_finalized(key, expiry_ms);
        }
        let last_header = recovered.finalized.map(|certificate| certificate.statement);
        Self {
            queue: Queue::default(),
            ordered,
            keys: KeyWindow::new(recovered.recent_keys),
            unfinalized: VecDeque::new(),
            ordered_local: BTreeMap::new(),
            forwarded_sequence: 0,
            finalized_timestamp_ms: last_header.map_or(0, |header| header.timestamp_ms),
            capacity,
            member_share: (capacity / member_count).clamp(1, MAX_REQUEST_OPERATIONS),
        }
    }

    pub fn count_operations(&self) -> usize {
        self.queue.operation_count()
    }

    /// Whether inserting a forwarded `request` could change anything.
    pub fn is_new(&self, now: Time, request: &Request) -> bool {
        request.check_expiry(now.unix_ms).is_ok()
            && !self.is_ordered(request.key)
            && self.is_preferred(now, request, false)
    }

    /// Rule O2: whether `appended`, as the next batch of the chain, would repeat a request, or may
    /// repeat an idempotency key.
    pub fn has_duplicate(&self, appended: &ChainBatch) -> bool {
        let mut selection = self.keys.start_selection();
        appended.batch.requests.iter().any(|SignedRequest { request, .. }| {
            !self.try_select(&mut selection, request, appended.timestamp_ms)
        })
    }

    /// Fails if the idempotency keys of `request` keep it from ever being ordered.
    pub fn check_keys(&self, request: &Request) -> Result<(), KeyError> {
        if self.is_ordered(request.key) { Ok(()) } else { self.keys.check_finalized(request) }
    }

    /// See [`KeyWindow::is_premature`].
    pub fn is_premature(&self, request: &Request) -> bool {
        self.keys.is_premature(request)
    }

    /// Whether any leader with a tolerable clock could put `request` in the next batch.
    pub fn is_orderable(&self, now: Time, request: &Request) -> bool {
        let times_ms =
            [now.unix_ms.saturating_sub(MAX_CLOCK_DRIFT_MS), now.unix_ms + MAX_CLOCK_DRIFT_MS];
        times_ms.into_iter().all(|time_ms| request.check_expiry(time_ms).is_ok())
            && !self.is_ordered(request.key)
            && self.has_orderable_keys(request)
    }

    /// Succeeds also if the request is already pending or ordered. A forwarded request that cannot be
    /// ordered now is dropped: it would occupy its member's share while batches have room, and
    /// followers would blame the leader for the requests that it then refuses.
    pub fn insert(
        &mut self,
        now: Time,
        request: Verified<SignedRequest>,
        source: Source,
        usage: &Usage,
    ) -> Result<(), Overloaded> {
        let entry = Entry::new(now, request.into_inner(), source == Source::Local);
        let request = &entry.signed.request;
        if self.is_ordered(request.key) {
            // Its batch may yet be reverted, after its first validator has failed.
            if entry.is_local && self.ordered.is_unfinalized(request.key) {
                self.ordered_local.entry(request.key).or_insert(entry);
            }
        } else if self.is_preferred(now, request, entry.is_local)
            && (entry.is_local || entry.is_valid_at(now) && self.has_orderable_keys(request))
        {
            let is_growing = self.queue.get(request.key).is_none_or(|old| old.cost < entry.cost);
            if is_growing && !self.has_capacity(now, &entry, usage) {
                return Err(Overloaded);
            }
            self.queue.push(entry);
        }
        Ok(())
    }

    pub fn handle_chain_event(&mut self, event: &ChainEvent) {
        match event {
            ChainEvent::Validated(validated) => self.append_batch(validated),
            ChainEvent::Reverted(height) => self.revert_above(*height),
            ChainEvent::Appended(_) | ChainEvent::Rejected(_) | ChainEvent::Committed(_) => {}
            ChainEvent::Finalized(finalized) => self.finalize_batch(finalized),
        }
    }

    /// Drops requests that can never be ordered, and forwarded ones unless `keeps_forwarded`.
    pub fn remove_stale(&mut self, now: Time, keeps_forwarded: bool) {
        self.queue.retain(|entry| {
            let request = &entry.signed.request;
            request.expiry_ms >= self.finalized_timestamp_ms
                && (request.expiry_ms >= now.unix_ms
                    || now.monotonic_ms <= entry.monotonic_expiry_ms)
                && (keeps_forwarded || entry.is_local)
                && self.keys.check_finalized(request).is_ok()
        });
    }

    /// Takes local requests that were not forwarded yet, until they reach `cost_limit`.
    pub fn take_unforwarded(&mut self, cost_limit: usize) -> Vec<SignedRequest> {
        let entries =
            take_until_cost(self.queue.iterate_local(self.forwarded_sequence), cost_limit);
        let take_entry = |(sequence, entry): (u64, &Entry)| {
            self.forwarded_sequence = sequence + 1;
            entry.signed.clone()
        };
        entries.map(take_entry).collect()
    }

    /// Marks every local request as not forwarded.
    pub fn reset_forwarding(&mut self) {
        self.forwarded_sequence = 0;
    }

    /// The local requests of the lowest rank that have waited `min_age_ms`, until they reach `cost_limit`.
    pub fn collect_waiting_local(
        &self,
        now: Time,
        usage: &Usage,
        min_age_ms: u64,
        cost_limit: usize,
    ) -> Vec<SignedRequest> {
        let entries = self.queue.iterate_by_rank(now, usage);
        let waiting = entries
            .filter(|(_, entry)| entry.is_local && now.since(entry.arrival_ms) >= min_age_ms);
        take_until_cost(waiting, cost_limit).map(|(_, entry)| entry.signed.clone()).collect()
    }

    /// The pending local requests of `member`, oldest first, each with its time of arrival.
    pub fn iterate_local(
        &self,
        member: MemberIndex,
    ) -> impl Iterator<Item = (&SignedRequest, u64)> {
        let queue = self.queue.members().get(&member).into_iter();
        queue.flat_map(|queue| queue.iterate_local()).map(|entry| (&entry.signed, entry.arrival_ms))
    }

    /// The local requests that are pending or in an unfinalized batch, each with its time of arrival.
    pub fn iterate_unfinalized_local(&self) -> impl Iterator<Item = (&SignedRequest, u64)> {
        let pending = self.queue.iterate_local(0).map(|(_, entry)| entry);
        pending.chain(self.ordered_local.values()).map(|entry| (&entry.signed, entry.arrival_ms))
    }

    /// The members with a pending request.
    pub fn iterate_members(&self) -> impl Iterator<Item = MemberIndex> {
        self.queue.members().keys().copied()
    }

    /// Selects requests for the next batch, at `timestamp_ms`. Any prefix of the result is a fair
    /// batch too. Each request comes with a number that gives the order of arrival.
    pub fn select_requests(
        &self,
        now: Time,
        usage: &Usage,
        timestamp_ms: u64,
        operation_limit: usize,
    ) -> Vec<(u64, &SignedRequest)> {
        let (mut requests, mut operation_count, mut extension_bytes) = (Vec::new(), 0, 0);
        let mut selection = self.keys.start_selection();
        for (sequence, Entry { signed, .. }) in self.queue.iterate_by_rank(now, usage) {
            let request = &signed.request;
            if request.check_expiry(timestamp_ms).is_err()
                || !self.try_select(&mut selection, request, timestamp_ms)
            {
                continue;
            }
            operation_count += request.operations.len();
            extension_bytes += request.count_extension_bytes();
            if operation_count > operation_limit || extension_bytes > MAX_BATCH_EXTENSION_BYTES {
                break;
            }
            requests.push((sequence, signed));
        }
        requests
    }

    /// Whether `request` may follow `selection` in the next batch, at `timestamp_ms`.
    fn try_select(
        &self,
        selection: &mut KeySelection,
        request: &Request,
        timestamp_ms: u64,
    ) -> bool {
        !self.ordered.contains(request.key, timestamp_ms)
            && !self.is_premature(request)
            && selection.try_add(request)
    }

    fn has_orderable_keys(&self, request: &Request) -> bool {
        !self.is_premature(request) && self.keys.check_request(request).is_ok()
    }

    fn is_ordered(&self, key: RequestKey) -> bool {
        self.ordered.contains(key, self.finalized_timestamp_ms)
    }

    /// A member may sign two requests with one key. Followers may be watching the one that is valid
    /// or smaller, so the other must not block it.
    fn is_preferred(&self, now: Time, request: &Request, is_local: bool) -> bool {
        let get_preference = |request: &Request, is_local| {
            let size_class = std::cmp::Reverse(get_size_class(compute_cost(request)));
            (request.check_expiry(now.unix_ms).is_ok(), is_local, size_class)
        };
        self.queue.get(request.key).is_none_or(|old| {
            get_preference(request, is_local) > get_preference(&old.signed.request, old.is_local)
                || old.signed.request != *request && !self.has_orderable_keys(&old.signed.request)
        })
    }

    /// Rule R1.
    fn has_capacity(&self, now: Time, entry: &Entry, usage: &Usage) -> bool {
        let member = entry.signed.request.key.member;
        let Some(queue) = self.queue.members().get(&member) else { return true };
        let period_count = (MAX_QUEUE_DELAY_MS / 2 / USAGE_PERIOD_MS) as usize;
        // A forwarded request was admitted elsewhere, and refusing it only has it sent again.
        let is_draining = !entry.is_local
            || queue.cost < BURST_COST + period_count * usage.get_usage(now, member) as usize;
        queue.cost < self.member_share
            || is_draining
                && self.queue.cost() < self.capacity
                && now.since(queue.get_oldest_arrival_ms()) < MAX_QUEUE_DELAY_MS
    }

    fn append_batch(&mut self, appended: &Arc<ChainBatch>) {
        let ChainBatch { height, timestamp_ms, batch, .. } = &**appended;
        self.keys.append_batch(BatchKeys::new(*height, *timestamp_ms, batch));
        self.ordered.append_unfinalized(batch);
        let entries =
            batch.requests.iter().filter_map(|signed| self.queue.remove(signed.request.key));
        let local_entries = entries.filter(|entry| entry.is_local);
        self.ordered_local.extend(local_entries.map(|entry| (entry.signed.request.key, entry)));
        self.unfinalized.push_back(appended.clone());
    }

    fn revert_above(&mut self, height: Height) {
        let retained_count = self.unfinalized.partition_point(|batch| batch.height <= height);
        let reverted = self.unfinalized.split_off(retained_count);
        self.keys.revert_above(height);
        // A reverted batch may reuse the id of an expired request of a retained one.
        self.ordered.clear_unfinalized();
        self.unfinalized
            .iter()
            .for_each(|retained| self.ordered.append_unfinalized(&retained.batch));
        for (key, _) in reverted.iter().flat_map(|reverted| iterate_expiries(&reverted.batch)) {
            if !self.ordered.is_unfinalized(key)
                && let Some(entry) = self.ordered_local.remove(&key)
            {
                self.queue.push(entry);
            }
        }
    }

    fn finalize_batch(&mut self, finalized: &FinalizedBatch) {
        let header = finalized.header();
        if self.unfinalized.pop_front().is_none() {
            let keys = BatchKeys::new(header.height, header.timestamp_ms, &finalized.batch);
            self.keys.append_batch(keys);
        }
        self.keys.finalize_height(header.height);
        for (key, expiry_ms) in iterate_expiries(&finalized.batch) {
            self.ordered.insert_finalized(key, expiry_ms);
            self.queue.remove(key);
            self.ordered_local.remove(&key);
        }
        self.finalized_timestamp_ms = header.timestamp_ms;
        self.ordered.evict(header.timestamp_ms);
    }
}

/// `entries` up to and including the one that reaches `cost_limit`.
fn take_until_cost<'a>(
    entries: impl Iterator<Item = (u64, &'a Entry)>,
    cost_limit: usize,
) -> impl Iterator<Item = (u64, &'a Entry)> {
    let mut cost = 0;
    entries.take_while(move |(_, entry)| {
        cost += entry.cost;
        cost - entry.cost < cost_limit
    })
}
