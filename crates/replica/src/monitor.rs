//! Decides when the leader has to go.
//!
//! A complaint binds nobody and needs `1.5 f + 1` signers to take effect, so each rule here only has
//! to be rarely wrong, and to fire at every honest validator when the leader is really at fault.

use std::collections::VecDeque;

use silverbrook_types::{Batch, Recipients, Round, Term, Throttle, Time, ValidatorIndex};

use crate::fairness::Fairness;
use crate::pace::Pace;
use crate::silence::Silence;
use crate::{Message, Replica};

/// The leader is replaced after violations in this many periods of one leader timeout...
const VIOLATION_LIMIT: usize = 4;
/// ...among this many.
const VIOLATION_WINDOW: u64 = 15;
/// Every follower relays overdue requests to the leader, so each takes only this many operations.
const OPERATIONS_PER_RELAY: usize = 256;

#[derive(Default)]
pub struct Monitor {
    pub pace: Pace,
    pub silence: Silence,
    /// A moving average over the last batches, of any term.
    pub mean_operation_count: usize,
    term: Term,
    leader: Option<ValidatorIndex>,
    /// Whether the leader had long been silent when its term started.
    is_leader_unresponsive: bool,
    violations: VecDeque<(u64, &'static str)>,
    new_violation: Option<&'static str>,
    violation: Throttle,
    /// The last time at which the leader had a reason to leave requests waiting.
    ignored_until_ms: u64,
    /// The round of the oldest uncommitted batch, and the time since which it has been that.
    uncommitted: (Option<Round>, u64),
    fairness: Fairness,
    escalation: Throttle,
    spreading: Throttle,
    relaying: Throttle,
    heartbeat_relaying: Throttle,
}

impl Monitor {
    /// Notes a delay that is tolerable once, but not as a habit.
    pub fn add_violation(&mut self, reason: &'static str) {
        self.new_violation = Some(reason);
    }

    pub fn ignore_delay(&mut self, now: Time) {
        self.ignored_until_ms = now.monotonic_ms;
    }
}

impl Replica {
    pub(crate) fn monitor_leader(&mut self, now: Time) {
        if self.monitor.term != self.consensus.get_term() {
            self.monitor_new_term(now);
        }
        self.monitor.leader = Some(self.consensus.get_leader(0));
        if !self.is_window_open() {
            self.monitor.ignore_delay(now);
        }
        if self.monitor.uncommitted.0 != self.ordering.uncommitted_round {
            self.monitor.uncommitted = (self.ordering.uncommitted_round, now.monotonic_ms);
        }
        if self.consensus.needs_reports() {
            return;
        }
        // A validator that is behind cannot judge the leader, nor lead.
        if self.finality.get_certified_height()
            > self.finality.tip().height + 2 * self.config.max_unproved_batches
        {
            self.monitor.ignore_delay(now);
            return self.consensus.resign(now);
        }
        let reasons = [
            self.check_silence(now),
            self.check_requests(now),
            self.check_progress(now),
            self.check_violations(now),
        ];
        if let Some(reason) = reasons.into_iter().flatten().next() {
            self.complain(now, reason);
        }
    }

    pub(crate) fn complain(&mut self, now: Time, reason: &'static str) {
        let (term, leader) = (self.consensus.get_term(), self.consensus.get_leader(0));
        if self.consensus.complain(now) {
            tracing::info!(%term, %leader, reason, "asking to replace the leader");
        }
    }

    pub(crate) fn monitor_batch(&mut self, now: Time, batch: &Batch) {
        let mean_count = &mut self.monitor.mean_operation_count;
        *mean_count = (7 * *mean_count + batch.count_operations()) / 8;
        let min_wait_ms = 2 * self.consensus.get_leader_timeout_ms();
        let oldest = self.mempool.get_oldest_local();
        let waiting = oldest.filter(|it| self.measure_in_term(now, it.since_ms) > min_wait_ms);
        let member = waiting.map(|it| it.signed.request.key.member);
        self.monitor.fairness.observe_batch(now, &self.context.committee, batch, member);
    }

    fn monitor_new_term(&mut self, now: Time) {
        let Monitor { pace, mut silence, leader, escalation, mean_operation_count, .. } =
            std::mem::take(&mut self.monitor);
        if let Some(leader) = leader {
            silence.start_term(now, leader);
        }
        let (leader, timeout_ms) = (self.consensus.get_leader(0), self.config.leader_timeout_ms);
        self.monitor = Monitor {
            term: self.consensus.get_term(),
            is_leader_unresponsive: self.peers.is_unresponsive(now, leader, timeout_ms),
            pace: pace.start_term(),
            silence,
            escalation,
            mean_operation_count,
            ..Monitor::default()
        };
        self.prune_broadcasts();
    }

    /// The share of the tolerated faults that disconnected, banned and muted validators use up.
    pub(crate) fn get_missing_percent(&self) -> u64 {
        let committee = &self.context.committee;
        let missing_count = committee.size() - 1 - self.peers.available().as_slice().len();
        (100 * missing_count / committee.max_faulty().max(1)).min(100) as u64
    }

    /// Doubles a limit on slowness as the spare voters run out. Every round then waits for the
    /// slowest voter, whoever leads, and the leader is less likely to be among the faulty.
    fn extend_limit(&self, limit_ms: u64) -> u64 {
        limit_ms * (100 + self.get_missing_percent()) / 100
    }

    /// Extends by half as much, because a timeout also bounds a stall.
    fn extend_timeout(&self, timeout_ms: u64) -> u64 {
        timeout_ms.midpoint(self.extend_limit(timeout_ms))
    }

    /// Time since `start_ms` that falls in the current term.
    fn measure_in_term(&self, now: Time, start_ms: u64) -> u64 {
        now.since(start_ms.max(self.consensus.get_term_start_ms()))
    }

    /// How long a request has waited for no good reason.
    fn measure_delay(&self, now: Time, start_ms: u64) -> u64 {
        let delay_ms = self.measure_in_term(now, start_ms.max(self.monitor.ignored_until_ms));
        // A new leader owes no pause after its predecessor's last batch.
        let next_batch_ms =
            self.ordering.last_batch_ms.map_or(0, |it| it + self.config.batch_interval_ms);
        match next_batch_ms > start_ms.max(self.consensus.get_term_start_ms()) {
            true => delay_ms.saturating_sub(self.config.batch_interval_ms),
            false => delay_ms,
        }
    }

    fn check_silence(&mut self, now: Time) -> Option<&'static str> {
        let leader = self.consensus.get_leader(0);
        let last_message_ms = self.peers.get_last_message_ms(leader);
        let has_started = last_message_ms >= Some(self.consensus.get_term_start_ms());
        let is_expected = self.ordering.uncommitted_round.is_some()
            || self.is_window_open() && self.mempool.get_oldest_local().is_some();
        let progress = (self.consensus.get_round(), self.ordering.ordered_height);
        self.monitor.silence.observe_progress(now, &self.config, progress, is_expected);
        // After several failed terms, the cause is probably not the leader.
        let is_backing_off = self.consensus.get_leader_timeout_ms() > self.config.leader_timeout_ms;
        if leader == self.context.index || is_backing_off {
            None
        } else if self.monitor.is_leader_unresponsive && !has_started {
            Some("it was silent before its term")
        } else {
            let age_ms = now.since(last_message_ms.unwrap_or(0));
            self.monitor
                .silence
                .check_limit(&self.config, age_ms, has_started)
                .then_some("it has stopped")
        }
    }

    fn check_progress(&mut self, now: Time) -> Option<&'static str> {
        let timeout_ms = self.consensus.get_leader_timeout_ms();
        let (uncommitted_round, since_ms) = self.monitor.uncommitted;
        let commit_delay_ms = uncommitted_round.map_or(0, |_| self.measure_in_term(now, since_ms));
        let heartbeat_delay_ms =
            self.intake.heartbeat_since_ms.map_or(0, |it| self.measure_delay(now, it));
        let missing_percent = self.get_missing_percent();
        // The request may have reached everyone but the leader.
        if heartbeat_delay_ms > timeout_ms / 2
            && self.monitor.heartbeat_relaying.try_acquire(now, timeout_ms / 2)
        {
            self.outbox.send(self.consensus.get_leader(0), Message::HeartbeatRequest);
        }
        if commit_delay_ms > self.extend_limit(timeout_ms * 3 / 5) {
            self.monitor.add_violation("it commits slowly");
        }
        if commit_delay_ms > self.extend_timeout(timeout_ms) {
            Some("it does not commit")
        } else if self.monitor.pace.check_period(
            now,
            self.config.leader_timeout_ms,
            missing_percent,
        ) {
            Some("it commits slowly as a habit")
        } else if heartbeat_delay_ms > 2 * timeout_ms {
            Some("it ordered no empty batch on request")
        } else {
            (self.measure_in_term(now, 0) > self.config.term_duration_ms)
                .then_some("its term is over")
        }
    }

    fn check_requests(&mut self, now: Time) -> Option<&'static str> {
        let timeout_ms = self.consensus.get_leader_timeout_ms();
        if self.monitor.fairness.is_starved(&self.context.committee) {
            return Some("it gives a member less than its share");
        }
        let slow_ms = self.extend_limit(timeout_ms * 2 / 5);
        let mut delay_ms = 0;
        if let Some(local) = self.mempool.get_oldest_local() {
            delay_ms = self.measure_delay(now, local.since_ms);
            let is_overdue = delay_ms > slow_ms || now.since(local.since_ms) > timeout_ms * 3 / 2;
            if is_overdue && self.monitor.escalation.try_acquire(now, timeout_ms) {
                self.outbox.send(Recipients::Peers, Message::Overdue(local.signed.clone()));
                match delay_ms > slow_ms {
                    true => self.mempool.reset_forwarding(),
                    false => self.repeat_next_forwards(),
                }
            }
            if delay_ms > 2 * timeout_ms && self.monitor.spreading.try_acquire(now, timeout_ms / 8)
            {
                self.spread_overdue_requests();
            }
        }
        if let Some(urgent) = self.mempool.get_oldest_urgent() {
            let committee = &self.context.committee;
            let urgent_delay_ms = self.measure_delay(now, urgent.since_ms);
            let age_ms = self.measure_in_term(now, urgent.since_ms);
            if age_ms > timeout_ms
                && self.monitor.fairness.has_omitted(committee, urgent.since_ms + timeout_ms / 2)
            {
                return Some("it keeps omitting an overdue request");
            }
            if age_ms > timeout_ms / 10 && self.monitor.relaying.try_acquire(now, timeout_ms / 5) {
                let has_had_room = self.monitor.ignored_until_ms <= urgent.since_ms;
                // Requests are overdue at every leader change, through no fault of the new leader.
                let is_leader_new = self.measure_in_term(now, 0) < 2 * timeout_ms;
                self.relay_overdue_requests(
                    is_leader_new || !has_had_room || urgent_delay_ms > slow_ms,
                );
            }
            delay_ms = delay_ms.max(urgent_delay_ms);
        }
        if delay_ms > slow_ms {
            self.monitor.add_violation("it orders requests slowly");
        }
        (delay_ms > self.extend_timeout(timeout_ms)).then_some("it omits an overdue request")
    }

    /// A leader can order the one reported request and omit the rest, and a single complaint does not
    /// replace it. A peer watches one request per reporter, so each gets a different one.
    fn spread_overdue_requests(&mut self) {
        let peers = self.peers.available().sample(&mut self.rng, usize::MAX);
        for (peer, request) in peers.into_iter().zip(self.mempool.iterate_local()) {
            self.outbox.send(peer, Message::Overdue(request.clone()));
        }
    }

    /// A reporter may have told everyone but the leader, in order to have it replaced. Followers
    /// start at different requests, so that together they cover all.
    ///
    /// Without `needs_priority` they go as ordinary requests. A leader that orders only the ones
    /// marked as overdue is then too slow for every follower, and not only for the reporter.
    fn relay_overdue_requests(&mut self, needs_priority: bool) {
        let leader = self.consensus.get_leader(0);
        let offset = self.context.index.as_usize() + self.consensus.get_round().0 as usize;
        let mut requests = self.mempool.collect_urgent(offset, OPERATIONS_PER_RELAY);
        if let Some(request) = requests.pop_if(|_| needs_priority) {
            self.outbox.send(leader, Message::Overdue(request));
        }
        if !requests.is_empty() {
            self.outbox.send(leader, Message::Forward(requests));
        }
    }

    fn check_violations(&mut self, now: Time) -> Option<&'static str> {
        let (monitor, timeout_ms) = (&mut self.monitor, self.config.leader_timeout_ms);
        monitor
            .violations
            .retain(|&(time_ms, _)| now.since(time_ms) < VIOLATION_WINDOW * timeout_ms);
        if let Some(reason) = monitor.new_violation.take()
            && monitor.violation.try_acquire(now, timeout_ms)
        {
            monitor.violations.push_back((now.monotonic_ms, reason));
        }
        let last =
            monitor.violations.back().filter(|_| monitor.violations.len() >= VIOLATION_LIMIT);
        last.map(|&(_, reason)| reason)
    }
}
