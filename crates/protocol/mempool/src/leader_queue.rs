//! The requests that the leader holds, from their arrival to their batch (rule R2).

use std::collections::HashSet;

use silverbrook_peers::TokenBucket;
use silverbrook_types::limits::{MAX_BATCH_EXTENSION_BYTES, MAX_BATCH_OPERATIONS};
use silverbrook_types::{
    Committee, MemberIndex, RequestKey, SignedRequest, Time, ValidatorIndex, Verified,
};

use crate::fair_queue::{FairQueue, Position};
use crate::send_window::{MAX_WINDOW_COST, get_guest_rate};
use crate::{ReportId, RequestHistory, compute_cost};

/// Both windows of an honest validator, each with a last request that exceeds it.
const MAX_COST_PER_SENDER: usize = 2 * MAX_WINDOW_COST + MAX_BATCH_OPERATIONS;
const MAX_CONCURRENT_CHECKS: usize = 3;
/// About 5 ms of work.
const REQUESTS_PER_CHECK: usize = 256;

pub struct LeaderQueue {
    senders: Vec<Sender>,
    /// Until its signature is checked, a request's member is only a claim.
    unchecked: FairQueue<Flow, Delivery<SignedRequest>>,
    unchecked_count: usize,
    check_count: usize,
    pending: FairQueue<Flow, Delivery<SignedRequest>>,
    /// The keys in the flows of members. A report is served as it is, whatever else has its keys.
    pending_keys: HashSet<RequestKey>,
    operation_count: usize,
}

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Delivery<T> {
    pub sender: ValidatorIndex,
    /// Present if the leader has pulled the request as part of this report. `sender` has then not
    /// checked it.
    pub report: Option<ReportId>,
    pub cost: usize,
    pub request: T,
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
    /// Charged for forwarded requests that no batch takes.
    discard_budget: TokenBucket,
}

impl<T> Delivery<T> {
    pub fn map<U>(self, convert: impl FnOnce(T) -> U) -> Delivery<U> {
        let Self { sender, report, cost, request } = self;
        Delivery { sender, report, cost, request: convert(request) }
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
        Self {
            senders: vec![Sender { queued_cost: 0, discard_budget }; committee.index_count()],
            unchecked: FairQueue::default(),
            unchecked_count: 0,
            check_count: 0,
            pending: FairQueue::default(),
            pending_keys: HashSet::new(),
            operation_count: 0,
        }
    }

    /// The operations that await a batch.
    pub fn count_operations(&self) -> usize {
        self.operation_count
    }

    /// Returns false if `sender` has exceeded what rule R1 lets an honest validator forward.
    pub fn handle_requests(
        &mut self,
        now: Time,
        (sender, report): (ValidatorIndex, Option<ReportId>),
        requests: Vec<SignedRequest>,
        history: &RequestHistory,
    ) -> bool {
        let Some(state) = self.senders.get_mut(sender.as_usize()) else { return false };
        for request in requests {
            let cost = compute_cost(&request.request);
            let charged_cost = if report.is_some() { 0 } else { cost };
            if state.queued_cost + charged_cost > MAX_COST_PER_SENDER {
                return false;
            }
            if request.request.check_expiry(now.unix_ms).is_err()
                || history.is_finalized(request.request.key)
                || report.is_none() && self.pending_keys.contains(&request.request.key)
            {
                state.discard_budget.charge(now.monotonic_ms, charged_cost as u64);
                continue;
            }
            state.queued_cost += charged_cost;
            self.unchecked_count += 1;
            let flow = report.map_or(Flow::Sender(sender), Flow::Report);
            self.unchecked.push(flow, cost, Delivery { sender, report, cost, request });
        }
        state.discard_budget.has_tokens(now.monotonic_ms)
    }

    /// The requests whose signatures are to be checked next. Answer with [`Self::finish_check`].
    /// Signatures are cheaper together, so only a full group starts beside a running check.
    pub fn start_check(&mut self) -> Option<Vec<Delivery<SignedRequest>>> {
        let min_count = if self.check_count == 0 { 1 } else { REQUESTS_PER_CHECK };
        if self.check_count == MAX_CONCURRENT_CHECKS || self.unchecked_count < min_count {
            return None;
        }
        let group: Vec<_> =
            std::iter::from_fn(|| self.unchecked.pop()).take(REQUESTS_PER_CHECK).collect();
        self.unchecked_count -= group.len();
        self.check_count += 1;
        Some(group)
    }

    /// A delivery is `None` if its request is invalid.
    pub fn finish_check(
        &mut self,
        now: Time,
        group: Vec<Delivery<Option<Verified<SignedRequest>>>>,
    ) {
        self.check_count = self.check_count.saturating_sub(1);
        for mut delivery in group {
            let is_new = |signed: &Verified<SignedRequest>| {
                delivery.report.is_some() || self.pending_keys.insert(signed.request.key)
            };
            let Some(signed) = delivery.request.take().filter(is_new) else {
                self.release_delivery(now, &delivery, false);
                continue;
            };
            self.operation_count += signed.request.operations.len();
            let flow =
                delivery.report.map_or(Flow::Member(signed.request.key.member), Flow::Report);
            self.pending.push(flow, delivery.cost, delivery.map(|_| signed.into_inner()));
        }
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
        for (position, Delivery { request: signed, .. }) in self.pending.iter() {
            if signed.request.check_expiry(timestamp_ms).is_err()
                || !keys.insert(signed.request.key)
                || !try_add(&signed.request)
            {
                excluded.push(position);
                continue;
            }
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

    pub fn remove_selected(&mut self, now: Time, selected: &[Selected]) {
        selected.iter().for_each(|selected| self.remove_pending(now, selected.position, true));
    }

    /// For a validator that does not lead. Senders forward their requests to each new leader.
    pub fn remove_all(&mut self, now: Time) {
        let positions: Vec<_> = self.pending.iter().map(|(position, _)| position).collect();
        positions.into_iter().for_each(|position| self.remove_pending(now, position, false));
    }

    fn remove_pending(&mut self, now: Time, position: Position, is_ordered: bool) {
        let Some(delivery) = self.pending.remove(position) else { return };
        self.operation_count -= delivery.request.request.operations.len();
        if delivery.report.is_none() {
            self.pending_keys.remove(&delivery.request.request.key);
        }
        self.release_delivery(now, &delivery, is_ordered);
    }

    fn release_delivery<T>(&mut self, now: Time, delivery: &Delivery<T>, is_ordered: bool) {
        let sender = self.senders.get_mut(delivery.sender.as_usize());
        let Some(sender) = sender.filter(|_| delivery.report.is_none()) else { return };
        sender.queued_cost -= delivery.cost;
        if !is_ordered {
            sender.discard_budget.charge(now.monotonic_ms, delivery.cost as u64);
        }
    }
}
