//! The requests that the leader holds, from their arrival to their batch (rule R2).

use std::collections::hash_map::Entry;
use std::collections::{HashMap, HashSet};

use silverbrook_peers::TokenBucket;
use silverbrook_types::limits::{MAX_BATCH_EXTENSION_BYTES, MAX_BATCH_OPERATIONS};
use silverbrook_types::{
    ChainEvent, Committee, MemberIndex, Request, RequestKey, SignedRequest, Time, ValidatorIndex,
    Verified,
};

use crate::copy_filter::CopyFilter;
use crate::fair_queue::{FairQueue, Position};
use crate::history::ID_RETENTION_MS;
use crate::merger::create_merge_budget;
use crate::send_window::{CreditPool, MAX_WINDOW_COST, get_guest_rate};
use crate::{ReportId, RequestHistory, compute_cost, sum_costs};

/// Both windows of an honest validator, each with a last request that exceeds it.
const MAX_COST_PER_SENDER: usize = 2 * MAX_WINDOW_COST + MAX_BATCH_OPERATIONS;
/// A merged message counts for at least this cost.
const MIN_MERGED_CHARGE: usize = 512;
/// A report gets this many times the share of a member. Rule R4 allows for the sum of the fair shares, and
/// a leader that orders little more than that must not spend half of it on requests without a deadline.
const REPORT_WEIGHT: usize = 4;
const MAX_CONCURRENT_CHECKS: usize = 3;
/// About 5 ms of work.
const REQUESTS_PER_CHECK: usize = 256;

pub struct LeaderQueue {
    /// By validator: the account of its own forwards, and that of the requests that it merges for
    /// others. The second is never charged to it, so its part cannot have it paused.
    senders: Vec<[Sender; 2]>,
    merge_budgets: Vec<TokenBucket>,
    copies: CopyFilter,
    credits: CreditPool,
    /// Until its signature is checked, a request's member is only a claim.
    unchecked: FairQueue<Flow, Delivery<SignedRequest>>,
    unchecked_count: usize,
    check_count: usize,
    pending: FairQueue<Flow, Delivery<SignedRequest>>,
    /// The keys in the flows of members. A report is served as it is, whatever else has its keys.
    pending_keys: HashMap<RequestKey, Position>,
    /// The number of queued requests of each report, checked or not. No count is 0.
    report_sizes: HashMap<ReportId, usize>,
    /// The last selection in its order, and then the request that exceeded its limits.
    candidates: Vec<Position>,
    operation_count: usize,
    /// The finalized timestamp at which `pending` was last searched for finalized ids.
    searched_at_ms: u64,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery<T> {
    pub sender: ValidatorIndex,
    pub source: Source,
    pub cost: usize,
    pub request: T,
}

/// How a request has come from its sender.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Source {
    Forward,
    /// The sender is a collector, and has checked it (rule R6).
    Merge,
    /// The leader has pulled it as part of this report. The sender has not checked it.
    Report(ReportId),
}

/// A request for the next batch.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Selected {
    position: Position,
    pub signed: SignedRequest,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Flow {
    Sender(ValidatorIndex),
    Member(MemberIndex),
    Report(ReportId),
}

#[derive(Clone)]
struct Sender {
    queued_cost: usize,
    /// It has forwarded an invalid request, so those queued with it are not worth a check.
    is_faulty: bool,
    /// Charged for forwarded requests that no batch takes.
    discard_budget: TokenBucket,
}

impl<T> Delivery<T> {
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Delivery<U> {
        let Self { sender, source, cost, request } = self;
        Delivery { sender, source, cost, request: convert(request) }
    }

    pub fn is_reported(&self) -> bool {
        matches!(self.source, Source::Report(_))
    }

    /// A report is a flow of its own, and any other request belongs to `flow`.
    fn select_flow(&self, flow: Flow) -> Flow {
        if let Source::Report(id) = self.source { Flow::Report(id) } else { flow }
    }

    /// What the request counts for in the share of its flow.
    fn get_weighted_cost(&self) -> usize {
        if self.is_reported() { self.cost.div_ceil(REPORT_WEIGHT) } else { self.cost }
    }
}

impl Selected {
    /// Orders requests by their arrival.
    pub fn sequence(&self) -> u64 {
        self.position.sequence
    }
}

impl LeaderQueue {
    pub fn new(committee: &Committee) -> Self {
        let discard_budget =
            TokenBucket::new(2 * get_guest_rate(committee.size()), MAX_COST_PER_SENDER as u64);
        let sender = Sender { queued_cost: 0, is_faulty: false, discard_budget };
        Self {
            senders: vec![[sender.clone(), sender]; committee.index_count()],
            merge_budgets: vec![create_merge_budget(2); committee.index_count()],
            copies: CopyFilter::default(),
            credits: CreditPool::default(),
            unchecked: FairQueue::default(),
            unchecked_count: 0,
            check_count: 0,
            pending: FairQueue::default(),
            pending_keys: HashMap::new(),
            report_sizes: HashMap::new(),
            candidates: Vec::new(),
            operation_count: 0,
            searched_at_ms: 0,
        }
    }

    /// Takes the checked requests of the previous epoch that are still valid, so that the
    /// first batch does not wait for them to be forwarded again.
    pub fn continue_from(&mut self, previous: &mut Self, is_valid: impl Fn(&Request) -> bool) {
        let mut positions: Vec<_> = previous.pending.iter().map(|(position, _)| position).collect();
        positions.sort_unstable_by_key(|position| position.sequence);
        for delivery in
            positions.into_iter().filter_map(|position| previous.pending.remove(position))
        {
            if is_valid(&delivery.request.request) {
                if let Some(sender) = self.find_forwarder(&delivery) {
                    sender.queued_cost += delivery.cost;
                }
                self.record_reported(delivery.source);
                self.push_pending(delivery);
            }
        }
    }

    /// The operations that await a batch.
    pub fn count_operations(&self) -> usize {
        self.operation_count
    }

    /// Whether any request of the report `id` awaits its check or a batch.
    pub fn has_report(&self, id: ReportId) -> bool {
        self.report_sizes.contains_key(&id)
    }

    /// Rule R1: the window for `sender`, which has asked for a larger one, if there is room.
    pub fn grant_credit(&mut self, now: Time, sender: ValidatorIndex) -> Option<usize> {
        // The accounts also have what awaits its signature check.
        let sum_accounts = |[own, merged]: &[Sender; 2]| own.queued_cost + merged.queued_cost;
        let own_cost = self.senders.get(sender.as_usize())?[0].queued_cost;
        self.credits.grant_credit(now, own_cost, self.senders.iter().map(sum_accounts).collect())
    }

    /// Returns false if `sender` has exceeded what rule R1 lets an honest validator forward.
    /// `is_established` says that this validator leads, so that its chain will not be reverted in this term.
    pub fn handle_requests(
        &mut self,
        now: Time,
        (sender, report): (ValidatorIndex, Option<ReportId>),
        requests: Vec<SignedRequest>,
        history: &RequestHistory,
        is_established: bool,
    ) -> bool {
        let source = report.map_or(Source::Forward, Source::Report);
        self.insert_requests(now, (sender, source), requests, history, is_established)
            && (self.senders.get(sender.as_usize()))
                .is_some_and(|[state, _]| state.discard_budget.has_tokens(now.monotonic_ms))
    }

    /// Returns false if `collector` has exceeded what rule R6 lets it merge. Requests that this validator
    /// cannot take are dropped, and their validators forward them again.
    pub fn handle_merged(
        &mut self,
        now: Time,
        collector: ValidatorIndex,
        mut requests: Vec<SignedRequest>,
        history: &RequestHistory,
        is_established: bool,
    ) -> bool {
        let (index, cost) = (collector.as_usize(), sum_costs(&requests));
        // This also bounds the rate of messages.
        let charge = cost.max(MIN_MERGED_CHARGE) as u64;
        let budget = self.merge_budgets.get_mut(index);
        let is_expected = budget.is_some_and(|budget| budget.try_acquire(now.monotonic_ms, charge));
        if is_expected
            && is_established
            && self.senders[index][1].queued_cost + cost <= MAX_COST_PER_SENDER
        {
            requests.retain(|signed| self.copies.insert_request(now, signed));
            self.insert_requests(now, (collector, Source::Merge), requests, history, true);
        }
        is_expected
    }

    /// The requests whose signatures are to be checked next. Answer with [`Self::finish_check`].
    /// Signatures are cheaper together, so only a full group starts beside a running check.
    /// A copy of a request that was checked or ordered while the copy waited is not checked again.
    pub fn start_check(
        &mut self,
        now: Time,
        history: &RequestHistory,
        is_established: bool,
    ) -> Option<Vec<Delivery<SignedRequest>>> {
        let min_count = if self.check_count == 0 { 1 } else { REQUESTS_PER_CHECK };
        if self.check_count == MAX_CONCURRENT_CHECKS || self.unchecked_count < min_count {
            return None;
        }
        let mut group = Vec::new();
        while group.len() < REQUESTS_PER_CHECK
            && let Some(delivery) = self.unchecked.pop()
        {
            self.unchecked_count -= 1;
            match self.find_forwarder(&delivery).filter(|sender| sender.is_faulty) {
                Some(sender) => sender.queued_cost -= delivery.cost,
                None => group.extend(self.filter_delivery(now, delivery, history, is_established)),
            }
        }
        self.check_count += usize::from(!group.is_empty());
        (!group.is_empty()).then_some(group)
    }

    /// Drops a delivery of [`Self::start_check`] that [`Self::finish_check`] does not get.
    pub fn discard_delivery<T>(&mut self, now: Time, delivery: &Delivery<T>) {
        self.release_delivery(now, delivery, false);
    }

    /// A delivery is `None` if its request is invalid.
    pub fn finish_check(
        &mut self,
        now: Time,
        group: Vec<Delivery<Option<Verified<SignedRequest>>>>,
    ) {
        self.check_count = self.check_count.saturating_sub(1);
        for mut delivery in group {
            if let Some(sender) = self.find_forwarder(&delivery) {
                sender.is_faulty |= delivery.request.is_none();
            }
            let is_reported = delivery.is_reported();
            let is_new = |signed: &Verified<SignedRequest>| is_reported || !self.is_held(signed);
            let Some(signed) = delivery.request.take().filter(is_new) else {
                self.release_delivery(now, &delivery, false);
                continue;
            };
            self.push_pending(delivery.map(|_| signed.into_inner()));
        }
    }

    /// Drops the requests with a finalized id, before `history` gets `event` and forgets that id.
    pub fn prepare_chain_event(&mut self, now: Time, event: &ChainEvent, history: &RequestHistory) {
        let ChainEvent::Finalized(finalized) = event else { return };
        if finalized.header().timestamp_ms <= self.searched_at_ms + ID_RETENTION_MS / 2 {
            return;
        }
        self.searched_at_ms = finalized.header().timestamp_ms;
        self.remove_matching(now, |request| history.is_recently_finalized(request.key));
    }

    /// Selects requests for the next batch, at `timestamp_ms`. Any prefix of the result is a fair
    /// batch too. They stay queued until [`Self::remove_selected`]. Those that the chain excludes are
    /// dropped.
    pub fn select_requests(
        &mut self,
        now: Time,
        history: &RequestHistory,
        timestamp_ms: u64,
        operation_limit: usize,
    ) -> Vec<Selected> {
        let (mut selected, mut excluded) = (Vec::new(), Vec::new());
        let (mut operation_count, mut extension_bytes) = (0, 0);
        let (mut try_add, mut keys) = (history.start_selection(timestamp_ms), HashSet::new());
        self.candidates.clear();
        for (position, Delivery { request: signed, .. }) in self.pending.iter() {
            let request = &signed.request;
            let is_obsolete = request.check_expiry(timestamp_ms).is_err()
                || history.is_recently_ordered(request.key);
            if is_obsolete || !keys.insert(request.key) || !try_add(request) {
                // A selected request that conflicts with it may be cut off, and expire.
                if is_obsolete || !history.start_selection(timestamp_ms)(request) {
                    excluded.push(position);
                }
                continue;
            }
            self.candidates.push(position);
            operation_count += signed.request.operations.len();
            extension_bytes += signed.request.count_extension_bytes();
            if operation_count > operation_limit || extension_bytes > MAX_BATCH_EXTENSION_BYTES {
                break;
            }
            selected.push(Selected { position, signed: signed.clone() });
        }
        excluded.into_iter().for_each(|position| self.remove_pending(now, position, false));
        selected
    }

    /// The first request that `selected` leaves out leads the next batch. Otherwise a trickle of
    /// small requests keeps a large one from the front, where alone a batch may have room for it.
    pub fn remove_selected(&mut self, now: Time, selected: &[Selected]) {
        selected.iter().for_each(|selected| self.remove_pending(now, selected.position, true));
        let is_queued = |&position: &Position| self.pending.get(position).is_some();
        if let Some(position) = self.candidates.drain(..).find(is_queued) {
            self.pending.pin_item(position);
        }
    }

    /// For a validator that does not lead. Senders forward their requests to each new leader.
    pub fn remove_all(&mut self, now: Time) {
        self.remove_matching(now, |_| true);
    }

    /// For the next leader, which keeps its queue but selects nothing from it.
    pub fn remove_expired(&mut self, now: Time) {
        self.remove_matching(now, |request| request.expiry_ms < now.unix_ms);
    }

    fn remove_matching(&mut self, now: Time, is_match: impl Fn(&Request) -> bool) {
        let matches = self.pending.iter().filter(|(_, held)| is_match(&held.request.request));
        let positions: Vec<_> = matches.map(|(position, _)| position).collect();
        positions.into_iter().for_each(|position| self.remove_pending(now, position, false));
    }

    /// Returns false, and drops the remaining requests, once the sender's account is full.
    fn insert_requests(
        &mut self,
        now: Time,
        (sender, source): (ValidatorIndex, Source),
        requests: Vec<SignedRequest>,
        history: &RequestHistory,
        is_established: bool,
    ) -> bool {
        for request in requests {
            let cost = compute_cost(&request.request);
            let delivery = Delivery { sender, source, cost, request };
            match self.find_forwarder(&delivery) {
                Some(state) if state.queued_cost + cost <= MAX_COST_PER_SENDER => {
                    state.is_faulty &= state.queued_cost > 0;
                    state.queued_cost += cost;
                }
                None if delivery.is_reported() => self.record_reported(source),
                _ => return false,
            }
            if let Some(delivery) = self.filter_delivery(now, delivery, history, is_established) {
                self.unchecked_count += 1;
                let flow = delivery.select_flow(Flow::Sender(sender));
                self.unchecked.push(flow, delivery.get_weighted_cost(), delivery);
            }
        }
        true
    }

    /// Returns `delivery` if it needs a signature check. Otherwise it is discarded, or queued for a batch.
    fn filter_delivery(
        &mut self,
        now: Time,
        delivery: Delivery<SignedRequest>,
        history: &RequestHistory,
        is_established: bool,
    ) -> Option<Delivery<SignedRequest>> {
        let (request, is_held) = (&delivery.request.request, self.is_held(&delivery.request));
        if request.check_expiry(now.unix_ms).is_err()
            || history.is_ordered(request.key)
                && (is_established || history.is_finalized(request.key))
            || !delivery.is_reported() && is_held
        {
            self.release_delivery(now, &delivery, false);
        } else if is_held {
            self.push_pending(delivery);
        } else {
            return Some(delivery);
        }
        None
    }

    /// A member may sign two requests with one key, and one must not displace the other.
    fn is_held(&self, signed: &SignedRequest) -> bool {
        let position = self.pending_keys.get(&signed.request.key);
        position
            .and_then(|&position| self.pending.get(position))
            .is_some_and(|held| held.request == *signed)
    }

    fn push_pending(&mut self, delivery: Delivery<SignedRequest>) {
        let (key, is_reported) = (delivery.request.request.key, delivery.is_reported());
        self.operation_count += delivery.request.request.operations.len();
        let position = self.pending.push(
            delivery.select_flow(Flow::Member(key.member)),
            delivery.get_weighted_cost(),
            delivery,
        );
        if !is_reported {
            self.pending_keys.insert(key, position);
        }
    }

    fn remove_pending(&mut self, now: Time, position: Position, is_ordered: bool) {
        let take_item = if is_ordered { FairQueue::remove } else { FairQueue::discard };
        let Some(delivery) = take_item(&mut self.pending, position) else { return };
        self.operation_count -= delivery.request.request.operations.len();
        if self.pending_keys.get(&delivery.request.request.key) == Some(&position) {
            self.pending_keys.remove(&delivery.request.request.key);
        }
        self.release_delivery(now, &delivery, is_ordered);
    }

    /// The sender that answers for `delivery`. A pulled report has none.
    fn find_forwarder<T>(&mut self, delivery: &Delivery<T>) -> Option<&mut Sender> {
        let [own, merged] = self.senders.get_mut(delivery.sender.as_usize())?;
        match delivery.source {
            Source::Forward => Some(own),
            Source::Merge => Some(merged),
            Source::Report(_) => None,
        }
    }

    fn record_reported(&mut self, source: Source) {
        if let Source::Report(id) = source {
            *self.report_sizes.entry(id).or_default() += 1;
        }
    }

    fn release_delivery<T>(&mut self, now: Time, delivery: &Delivery<T>, is_ordered: bool) {
        if let Source::Report(id) = delivery.source
            && let Entry::Occupied(mut size) = self.report_sizes.entry(id)
        {
            *size.get_mut() -= 1;
            if *size.get() == 0 {
                size.remove();
            }
        }
        let Some(sender) = self.find_forwarder(delivery) else { return };
        sender.queued_cost -= delivery.cost;
        if !is_ordered {
            sender.discard_budget.charge(now.monotonic_ms, delivery.cost as u64);
        }
    }
}
