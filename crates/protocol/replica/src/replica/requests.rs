//! Requests on their way to the leader: admission, forwarding, reports and relays (rules R1 to R5).

use std::collections::BTreeMap;

use rand::seq::IndexedRandom;
use silverbrook_mempool::{KeyError, Source, Watcher, compute_cost};
use silverbrook_peers::TokenBucket;
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_REQUEST_OPERATIONS, RETRY_INTERVAL_MS};
use silverbrook_types::{
    Certifiable, Complaint, MemberIndex, Recipients, RequestError, SignedRequest, Term, Throttle,
    Time, ValidatorIndex, Verified,
};

use super::Replica;
use crate::Message;
use crate::budgets::create_sender_budget;
use crate::job::{CheckedRequests, Delivery, Task};

/// A `Forward` takes requests until it has this cost.
const COST_PER_FORWARD: usize = 2 * MAX_REQUEST_OPERATIONS;
/// A `Forward` holds at most a batch, and its last request may pass this limit.
const MAX_FORWARD_COST: usize = MAX_BATCH_OPERATIONS - MAX_REQUEST_OPERATIONS;
/// B4: the leaders of this many earlier and later terms may get forwards from honest validators.
const FORWARDED_TERM_COUNT: u64 = 4;
/// The cost that all validators together forward again at once. While the ledger is saturated the
/// rest could not be ordered soon, and all backlogs would saturate the leader's link.
const TOTAL_REPEATED_COST: usize = 16 * MAX_BATCH_OPERATIONS;
/// R4: a request is reported after this share of the leader timeout, beyond one batch interval.
const REPORT_PERCENT: u64 = 25;
/// R4: samples are drawn from this many of the oldest requests, which cost more than a watch needs.
const MAX_SAMPLED_REQUESTS: usize = 512;
/// R7: the longest time from a batch's arrival to its QC, in percent of the leader timeout.
const CONFIRMATION_PERCENT: u64 = 35;
/// R5: what all followers together may relay to the leader.
const TOTAL_RELAY_BYTES_PER_SECOND: u64 = 40_000_000;
/// R5: a relay costs this many times as much while a batch is late, because the leader may be overloaded.
const LATE_RELAY_WEIGHT: u64 = 8;
/// An empty batch is ordered on request only after this long without a batch.
const IDLE_MS: u64 = 1000;

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum SubmitError {
    #[error(transparent)]
    Invalid(#[from] RequestError),
    #[error(transparent)]
    Key(#[from] KeyError),
    #[error("too many requests of this member are pending; retry in {retry_after_ms} ms")]
    Overloaded { retry_after_ms: u64 },
    #[error("the validator is starting or catching up; use another one")]
    NotReady,
}

pub struct Forwarding {
    last_report_ms: Option<u64>,
    /// When each peer last sent a report.
    peer_reports_ms: BTreeMap<ValidatorIndex, u64>,
    repeat_timer: Throttle,
    heartbeat_timer: Throttle,
    /// The bytes of reports to each peer, and of relays to the leader.
    report_budget: TokenBucket,
    relay_budget: TokenBucket,
    /// One leader timeout after a batch was last late.
    late_until_ms: u64,
}

impl Forwarding {
    pub fn forget_reporters(&mut self, now: Time, leader_timeout_ms: u64) {
        self.peer_reports_ms.retain(|_, time_ms| now.since(*time_ms) < 2 * leader_timeout_ms);
    }

    pub fn new(validator_count: usize) -> Self {
        let (last_report_ms, peer_reports_ms, repeat_timer, heartbeat_timer) = Default::default();
        let relay_rate = TOTAL_RELAY_BYTES_PER_SECOND / validator_count as u64;
        let relay_budget = TokenBucket::new(relay_rate, relay_rate / 2);
        let report_budget = create_sender_budget(validator_count);
        Self {
            last_report_ms,
            peer_reports_ms,
            repeat_timer,
            heartbeat_timer,
            report_budget,
            relay_budget,
            late_until_ms: 0,
        }
    }
}

impl Replica {
    /// Accepts a client's request. Succeeds also if it is already pending or ordered.
    pub fn handle_request(
        &mut self,
        now: Time,
        request: Verified<SignedRequest>,
    ) -> Result<(), SubmitError> {
        if !self.is_ready() || self.mempool.is_premature(&request.request) {
            return Err(SubmitError::NotReady);
        }
        request.request.check_expiry(now.unix_ms)?;
        self.mempool.check_keys(&request.request)?;
        let member = request.request.key.member;
        (self.mempool.insert(now, request, Source::Local, self.watches.usage()))
            .map_err(|_| SubmitError::Overloaded { retry_after_ms: 2 * RETRY_INTERVAL_MS })?;
        self.watches.watch_local(&self.mempool, member);
        Ok(())
    }

    /// Has an idle chain finalize an empty batch, which advances its timestamp and its round.
    pub fn handle_heartbeat_request(&mut self, now: Time) {
        if self.is_idle(now) && self.forwarding.heartbeat_timer.try_acquire(now, IDLE_MS) {
            self.outbox.send(Recipients::Peers, Message::HeartbeatRequest);
            self.expect_heartbeat(now);
        }
    }

    pub(super) fn expect_heartbeat(&mut self, now: Time) {
        // Followers see the last batch later than the leader, so they do not find it idle earlier.
        if self.is_idle(now) && self.heartbeat_since_ms.is_none() {
            self.heartbeat_since_ms = Some(now.monotonic_ms);
            // The request may have reached everyone but the leader.
            self.outbox.send(self.consensus.get_leader(0), Message::HeartbeatRequest);
        }
    }

    /// Whether this validator leads, or may have missed that it does.
    pub(super) fn is_near_leadership(&self) -> bool {
        (0..2).any(|offset| self.consensus.get_leader(offset) == self.context.index)
    }

    /// Whether a peer whose term differs from this validator's could take it for the leader.
    pub(super) fn expects_forwards(&self) -> bool {
        let mut terms =
            self.term.0.saturating_sub(FORWARDED_TERM_COUNT)..=(self.term + FORWARDED_TERM_COUNT).0;
        terms.any(|term| self.consensus.get_term_leader(Term(term)) == self.context.index)
    }

    /// `watcher` is present for a report.
    pub(super) fn receive_requests(
        &mut self,
        now: Time,
        sender: ValidatorIndex,
        watcher: Option<Watcher>,
        mut requests: Vec<SignedRequest>,
    ) {
        if watcher.is_some() {
            self.forwarding.peer_reports_ms.insert(sender, now.monotonic_ms);
        }
        let is_near_leadership = self.is_near_leadership();
        requests.retain(|SignedRequest { request, .. }| {
            is_near_leadership && self.mempool.is_new(now, request)
                || watcher.is_some_and(|watcher| {
                    !self.watches.has_watch(watcher) && self.mempool.is_orderable(now, request)
                })
        });
        self.unverified.push_delivery(Delivery { sender, watcher, requests });
    }

    pub(super) fn handle_checked_requests(
        &mut self,
        now: Time,
        deliveries: Vec<Delivery<CheckedRequests>>,
    ) {
        self.unverified.finish_check();
        for Delivery { sender, watcher, requests } in deliveries {
            let requests = requests.map_err(|error| self.ban_peer(now, sender, error));
            for signed in requests.into_iter().flatten() {
                if let Some(watcher) = watcher
                    && self.mempool.is_orderable(now, &signed.request)
                {
                    self.watches.watch_request(watcher, &signed, now.monotonic_ms);
                }
                if self.is_near_leadership() {
                    // A refused request comes again: its sender keeps it until it is ordered.
                    let _ =
                        self.mempool.insert(now, signed, Source::Forwarded, self.watches.usage());
                }
            }
        }
    }

    pub(super) fn advance_requests(&mut self, now: Time) {
        while let Some(deliveries) = self.unverified.start_check() {
            self.start_job(Task::Requests(deliveries));
        }
        if self.consensus.get_leader(0) != self.context.index {
            let requests = self.mempool.take_unforwarded(COST_PER_FORWARD);
            if self.forward_requests(requests) {
                self.wake_after(now, 10);
            }
            self.report_overdue_requests(now);
        }
        self.relay_reports(now);
    }

    /// Rule R5. The budget and rule R6 protect a leader that is slow. One that is not has probably
    /// never received the request, and must not be blamed for that.
    fn relay_reports(&mut self, now: Time) {
        if self.monitor.has_late_batch(now) {
            self.forwarding.late_until_ms = now.monotonic_ms + self.settings.leader_timeout_ms;
        }
        let is_late = now.monotonic_ms < self.forwarding.late_until_ms;
        let is_leader_responsive = !is_late && self.is_leader_responsive(now);
        if self.is_delay_general() && !is_leader_responsive {
            return;
        }
        let weight = if is_late { LATE_RELAY_WEIGHT } else { 1 };
        let budget = &mut self.forwarding.relay_budget;
        let relays = self.watches.take_relays(now, &mut self.rng, |signed, is_urgent| {
            try_spend(budget, now, signed, weight) || is_urgent && is_leader_responsive
        });
        let (mut requests, mut cost) = (Vec::new(), 0);
        for signed in relays {
            cost += compute_cost(&signed.request);
            requests.push(signed);
            if cost >= MAX_FORWARD_COST {
                self.forward_requests(std::mem::take(&mut requests));
                cost = 0;
            }
        }
        self.forward_requests(requests);
    }

    /// Whether the leader keeps up with its batches, and with this validator's own requests.
    fn is_leader_responsive(&self, now: Time) -> bool {
        let is_recent = |time_ms| now.since(time_ms) < self.get_report_delay_ms(now);
        let is_finalized = self.batches.get_tip().height == self.finality.tip().height;
        (is_finalized || self.last_batch_ms.is_some_and(is_recent))
            && self.watches.iterate_local().all(|(_, since_ms, _)| is_recent(since_ms))
    }

    fn get_report_delay_ms(&self, now: Time) -> u64 {
        self.settings.batch_interval_ms + self.monitor.get_timeout_ms(now) * REPORT_PERCENT / 100
    }

    /// Returns whether there were any.
    fn forward_requests(&mut self, requests: Vec<SignedRequest>) -> bool {
        let has_requests = !requests.is_empty();
        if has_requests {
            self.outbox.send(self.consensus.get_leader(0), Message::Forward(requests));
        }
        has_requests
    }

    /// Rule R4.
    fn report_overdue_requests(&mut self, now: Time) {
        let timeout_ms = self.monitor.get_timeout_ms(now);
        let delay_ms = self.get_report_delay_ms(now);
        let interval_ms = if self.is_delay_general() { timeout_ms } else { delay_ms };
        let may_report =
            self.forwarding.last_report_ms.is_none_or(|last_ms| now.since(last_ms) >= interval_ms);
        let is_chain_suspect = (self.unconfirmed.get_earliest_ms())
            .is_some_and(|time_ms| now.since(time_ms) >= timeout_ms * CONFIRMATION_PERCENT / 100);
        let unfinalized =
            (may_report && is_chain_suspect).then(|| self.mempool.iterate_unfinalized_local());
        let unfinalized = (unfinalized.into_iter().flatten())
            .map(|(signed, arrival_ms)| (signed.request.key.member, arrival_ms, arrival_ms));
        // Other members must not be able to occupy the reports of this validator's own.
        let own_member = MemberIndex(self.context.index.0);
        let overdue = (self.watches.iterate_local().chain(unfinalized))
            .filter(|&(_, since_ms, _)| now.since(since_ms) >= delay_ms)
            .min_by_key(|&(member, since_ms, _)| (member != own_member, since_ms))
            .filter(|_| may_report);
        // The leader may have dropped a request whose delay is excused.
        let is_waiting = self
            .watches
            .iterate_local()
            .any(|(.., arrival_ms)| now.since(arrival_ms) >= timeout_ms);
        if overdue.is_some()
            || is_waiting && self.forwarding.repeat_timer.try_acquire(now, timeout_ms)
        {
            let cost_limit =
                (TOTAL_REPEATED_COST / self.context.committee.size()).min(MAX_FORWARD_COST);
            let usage = self.watches.usage();
            self.forward_requests(
                self.mempool.collect_waiting_local(now, usage, delay_ms, cost_limit),
            );
        }
        if let Some((member, ..)) = overdue {
            self.forwarding.last_report_ms = Some(now.monotonic_ms);
            self.send_reports(now, member, delay_ms, is_chain_suspect);
        }
    }

    /// Sends every peer the oldest request of `member`, and a random later one. A leader that orders
    /// only the first is then late for each peer's sample.
    fn send_reports(
        &mut self,
        now: Time,
        member: MemberIndex,
        min_age_ms: u64,
        includes_ordered: bool,
    ) {
        let (peers, budget) = (self.peers.usable().as_slice(), &mut self.forwarding.report_budget);
        let mut local: Vec<_> = match includes_ordered {
            true => (self.mempool.iterate_unfinalized_local())
                .filter(|(signed, _)| signed.request.key.member == member)
                .collect(),
            false => self.mempool.iterate_local(member).take(MAX_SAMPLED_REQUESTS).collect(),
        };
        local.sort_by_key(|&(_, arrival_ms)| arrival_ms);
        let overdue =
            local.into_iter().take_while(|&(_, arrival_ms)| now.since(arrival_ms) >= min_age_ms);
        let overdue: Vec<_> = overdue.map(|(signed, _)| signed).collect();
        let Some((&oldest, later)) = overdue.split_first() else { return };
        if try_spend(budget, now, oldest, 1) {
            let request = oldest.clone();
            self.outbox.send(Recipients::Peers, Message::Overdue { request, is_sample: false });
        }
        let largest = later.iter().max_by_key(|signed| borsh::object_length(signed).unwrap_or(0));
        if largest.is_some_and(|largest| try_spend(budget, now, largest, 1)) {
            for (&peer, &sample) in
                peers.iter().filter_map(|peer| Some((peer, later.choose(&mut self.rng)?)))
            {
                self.outbox
                    .send(peer, Message::Overdue { request: sample.clone(), is_sample: true });
            }
        }
    }

    /// Rule R6: whether enough validators report to replace the leader by themselves. Reports and relays
    /// take `n` messages each, so repeating them would then only add to the delay.
    fn is_delay_general(&self) -> bool {
        self.forwarding.peer_reports_ms.len()
            >= Complaint::new(self.term, 0).get_threshold(&self.context.committee)
    }

    fn is_idle(&self, now: Time) -> bool {
        self.last_batch_ms.is_none_or(|last_ms| now.since(last_ms) >= IDLE_MS)
    }
}

fn try_spend(budget: &mut TokenBucket, now: Time, signed: &SignedRequest, weight: u64) -> bool {
    let has_tokens = budget.has_tokens(now.monotonic_ms);
    if has_tokens {
        budget.charge(now.monotonic_ms, weight * borsh::object_length(signed).unwrap_or(0) as u64);
    }
    has_tokens
}
