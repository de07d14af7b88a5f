//! Decides when to ask for another leader (rules L1 to L4, and L6).
//!
//! | Part | Judges |
//! | --- | --- |
//! | `progress` | For how long each proof and certificate has been pending |
//! | `trial` | Slow votes, which may not be the leader's fault |
//! | `request_clock` | For how long requests have been in no batch |
//! | `own_health` | Whether this validator is the cause |
//! | `catch_up_claims` | Whether a voter that is behind is |
//! | `link_check` | Whether its own link is, when it leads |
//!
//! A complaint binds nobody and needs `1.5 f + 1` signers to take effect, so each rule only has to be
//! rarely wrong, and to fire at most honest validators when the leader is at fault.

mod catch_up_claims;
mod link_check;
mod own_health;
mod progress;
mod request_clock;
mod trial;
mod tuning;

use serde::{Deserialize, Serialize};
use silverbrook_mempool::{Deadlines, DecayingSum};
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{Height, Round, Time};

pub use self::catch_up_claims::CatchUpClaims;
use self::link_check::LinkCheck;
pub use self::link_check::{LinkAction, ProbeResults};
use self::own_health::OwnHealth;
use self::progress::{Allowance, ProgressTracker, Waits};
use self::request_clock::RequestClock;
use self::trial::{Backoff, SlownessDetector};
pub use self::tuning::ReplacementTuning;
use self::tuning::Timeouts;
use crate::Config;
use crate::gossip::get_probe_timeout_ms;
use crate::settings::Settings;

/// O3: a batch may wait out a stall of this length.
const MAX_EXCUSED_AGE_MS: u64 = 4000;
/// After two backoffs of the leader timeout, a term lasts this long. Otherwise terms pass at network
/// speed while too many validators recover for any to succeed.
const PACED_TERM_MS: u64 = 500;
const LOAD_PERIOD_MS: u64 = 1000;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, strum::IntoStaticStr,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum ComplaintReason {
    /// L2: the leader is disconnected or banned.
    Unusable,
    /// L2, L6: the leader has given up its term.
    Resigned,
    /// L2: the term has lasted `term_duration_ms`.
    TermEnded,
    /// L2: the leader has sent nothing, although it has pending work.
    Silent,
    /// L3: a batch has no proof, or a proposed batch has not arrived.
    ProofTimeout,
    /// L3: pending work lacks a certificate, or is too old for a vote.
    FinalityTimeout,
    /// L4: votes are slow, so the next leader gets a trial.
    SlowFinality,
    /// R3, R5: the leader has omitted overdue requests, of this validator or of a peer's report.
    OverdueReport,
}

/// What the monitor needs to know of the rest of the replica.
#[derive(Clone, Copy, Debug, Default)]
pub struct Observation {
    /// False while this validator boots or lacks a quorum of links.
    pub can_observe: bool,
    /// Whether every quorum needs a peer that is catching up.
    pub is_quorum_behind: bool,
    pub is_leader_usable: bool,
    pub has_leader_resigned: bool,
    /// Whether a proposal awaits its quorum certificate.
    pub has_proposal: bool,
    /// Whether this validator lacks a batch that the proposal orders.
    pub is_batch_missing: bool,
    /// The timestamp of the first batch that it adds.
    pub proposed_timestamp_ms: Option<u64>,
    /// The round of the highest quorum certificate, and the height that it orders.
    pub certified_round: Round,
    pub ordered_height: Height,
    pub committed_height: Height,
    pub proved_height: Height,
    pub finalized_height: Height,
    /// Since when an empty batch or a seal has been requested.
    pub waiting_since_ms: Option<u64>,
    /// Rule R3.
    pub is_leader_unfair: bool,
    /// The last time at which any peer answered a probe promptly.
    pub timely_reply_ms: u64,
    /// Identifies the oldest write for which a message of this validator waits.
    pub awaited_sequence: Option<u64>,
    /// The time by which the current tick is late.
    pub tick_delay_ms: u64,
    /// The time for which received messages have been waiting without a break.
    pub inbox_delay_ms: u64,
    /// The response delay of the slowest validator of the fastest quorum.
    pub quorum_delay_ms: u64,
}

pub struct LeaderMonitor {
    tuning: ReplacementTuning,
    term_duration_ms: u64,
    health: OwnHealth,
    progress: ProgressTracker,
    /// The allowances of the finalized batches. The sum decays on the leader's clock, so a stall does not lower it.
    load: DecayingSum<LOAD_PERIOD_MS>,
    clock: RequestClock,
    /// The recent terms that ended with slow votes, and with omitted requests.
    trials: Backoff,
    omissions: Backoff,
    finalized_height: Height,
    /// Consecutive terms that finalized nothing.
    failed_term_count: u64,
    term: TermState,
}

#[derive(Default)]
struct TermState {
    last_message_ms: u64,
    slowness: SlownessDetector,
    has_omitted_requests: bool,
    is_link_suspected: bool,
    link_check: LinkCheck,
}

impl LeaderMonitor {
    pub fn new(now: Time, config: &Config) -> Self {
        Self {
            tuning: config.tuning.replacement,
            term_duration_ms: config.term_duration_ms,
            health: OwnHealth::new(now),
            progress: ProgressTracker::new(now),
            load: DecayingSum::default(),
            clock: RequestClock::default(),
            trials: Backoff::default(),
            omissions: Backoff::default(),
            finalized_height: Height(0),
            failed_term_count: 0,
            term: TermState::default(),
        }
    }

    pub fn get_deadlines(&self, settings: &Settings) -> Deadlines {
        let Settings { leader_timeout_ms, batch_interval_ms, .. } = *settings;
        let load_ms =
            self.load.get_sum(self.get_checked_time()) as u64 * batch_interval_ms / LOAD_PERIOD_MS;
        Deadlines {
            timeout_ms: leader_timeout_ms * (1 + self.count_backoffs()),
            load_ms: load_ms.min(leader_timeout_ms * self.tuning.max_load_percent / 100),
            fair_share: settings.fair_share,
            total_share: settings.total_share,
            clock: self.clock.clock(),
        }
    }

    /// Rule O3: the oldest timestamp that gets a vote after `ordered_height`. Only a delay that this
    /// validator has witnessed excuses an age beyond the clocks' drift and the leader timeout.
    pub fn get_min_timestamp_ms(
        &self,
        now: Time,
        deadlines: &Deadlines,
        ordered_height: Height,
    ) -> u64 {
        let max_age_ms = MAX_CLOCK_DRIFT_MS + deadlines.timeout_ms;
        let stalled_ms = self.health.get_interrupted_ms();
        let was_stalled = now.since(stalled_ms) < max_age_ms + MAX_EXCUSED_AGE_MS;
        let unordered = self.progress.batches().iter().find(|batch| batch.height > ordered_height);
        let held_ms = unordered.map_or(0, |batch| now.since(batch.arrival_ms));
        let excused_ms =
            if was_stalled { MAX_EXCUSED_AGE_MS } else { held_ms.min(MAX_EXCUSED_AGE_MS) };
        now.unix_ms.saturating_sub(max_age_ms + excused_ms)
    }

    /// Rule L1: what this validator publishes of its own speed.
    pub fn get_response_delay_ms(&self) -> u64 {
        self.health.get_response_delay_ms()
    }

    pub fn start_term(&mut self, now: Time, settings: &Settings) {
        let previous = std::mem::take(&mut self.term);
        if previous.slowness.is_suspected() {
            self.trials.record_term(now, self.tuning.prompt_trial_count);
        }
        if previous.has_omitted_requests {
            self.omissions.record_term(now, self.tuning.prompt_omission_count);
        }
        self.progress.start_term(now);
        let grace_ms = settings.leader_timeout_ms * self.tuning.clock_stall_percent / 100;
        self.clock.start_term(now, grace_ms);
        self.failed_term_count += 1;
    }

    /// Rule L6. Followers would wait for their whole timeout, which a long outage has multiplied.
    pub fn is_disk_blocked(&self, deadlines: &Deadlines) -> bool {
        let timeouts = self.tuning.compute_timeouts(deadlines, Allowance::default(), 0);
        self.health.get_write_wait_ms() > timeouts.write_ms
    }

    /// Rule L6. The leader calls this after [`Self::check_leader`].
    pub fn check_link(
        &mut self,
        now: Time,
        settings: &Settings,
        results: ProbeResults,
    ) -> Option<LinkAction> {
        let limits = (&self.tuning, get_probe_timeout_ms(settings));
        self.term.link_check.poll_action(now, (self.term.is_link_suspected, results), limits)
    }

    pub fn record_leader_message(&mut self, now: Time) {
        self.term.last_message_ms = now.monotonic_ms;
    }

    pub fn append_batch(&mut self, now: Time, height: Height, cost: usize) {
        let arrival = (now, self.get_checked_time().monotonic_ms);
        let allowance_ms = cost as u64 / self.tuning.cost_per_allowance_ms.max(1);
        self.progress.append_batch(arrival, height, allowance_ms);
    }

    pub fn revert_above(&mut self, height: Height) {
        self.progress.revert_above(height);
    }

    pub fn check_leader(
        &mut self,
        now: Time,
        settings: &Settings,
        observation: &Observation,
    ) -> Option<ComplaintReason> {
        self.record_progress(now, observation);
        let (elapsed_ms, is_observing) =
            self.health.record_check(now, observation, settings.leader_timeout_ms);
        if !is_observing {
            self.clock.skip_time(elapsed_ms);
            (self.term.is_link_suspected, self.term.link_check) = Default::default();
            return None;
        }
        // One tick may check several times.
        let tick_delay_ms = observation.tick_delay_ms.min(elapsed_ms);
        self.term.link_check.record_own_delays(tick_delay_ms, observation.inbox_delay_ms);
        // After a start, a pause or a partition, the provers may be cold and there is a backlog.
        let resumed_ms = (self.health.restarted_ms() + settings.leader_timeout_ms)
            .max(self.progress.term_start_ms());
        let start_ms = resumed_ms.max(self.health.get_interrupted_ms());
        let counted_ms = elapsed_ms.min(now.since(start_ms));
        let mut waits = self.progress.measure_waits(now, observation, (start_ms, counted_ms));
        // What a congested network has lost spreads by pulls, which takes several round trips.
        let repaired_ms = self.health.lossy_ms() + settings.leader_timeout_ms;
        for wait_ms in [&mut waits.proof_ms, &mut waits.certificate_ms, &mut waits.finality_ms] {
            *wait_ms = now.since(repaired_ms).min(*wait_ms);
        }
        let deadlines = self.get_deadlines(settings);
        let lowest = self.progress.batches().front();
        let allowance = lowest.map_or_else(Allowance::default, |batch| batch.allowance);
        let timeouts =
            self.tuning.compute_timeouts(&deadlines, allowance, observation.quorum_delay_ms);
        // A lossy link also makes the leader congested, which stops its other timers. A backlog or a
        // high load delays replies on a sound link too, and leaves no time for more probes.
        let pending_ms = self.progress.pending_since_ms().map_or(0, |since_ms| now.since(since_ms));
        self.term.is_link_suspected = pending_ms > timeouts.link_check_ms
            && now.since(observation.timely_reply_ms) > get_probe_timeout_ms(settings)
            && now.since(resumed_ms) > timeouts.link_start_ms
            && deadlines.load_ms < timeouts.link_load_ms;
        let backoff_level = self.trials.get_level(self.tuning.prompt_trial_count);
        let is_slow = self.term.slowness.check_waits(&waits, &timeouts, backoff_level, counted_ms);
        let is_unfair = observation.is_leader_unfair
            && self.omissions.get_level(self.tuning.prompt_omission_count) == 0;
        self.term.has_omitted_requests |= is_unfair;
        let is_paced = self.failed_term_count > 2 * self.tuning.terms_per_backoff
            && now.since(self.progress.term_start_ms()) < PACED_TERM_MS;
        let reason = (self.find_absence(now, observation, &waits, &timeouts))
            .or_else(|| self.find_timeout(now, observation, (&waits, &timeouts), &deadlines))
            .or(is_slow.then_some(ComplaintReason::SlowFinality))
            .or(is_unfair.then_some(ComplaintReason::OverdueReport))
            .filter(|_| !is_paced);
        self.clock.skip_time(elapsed_ms - counted_ms);
        // The ordered height is unknown while the certified tip is missing, but a committed batch is no decoy.
        let ordered_height = observation.ordered_height.max(observation.committed_height);
        // The leader may have sent a batch to this validator alone, in order to stop its clock.
        let is_unproposed = !observation.has_proposal
            && self.progress.has_term_certificate()
            && ordered_height <= observation.finalized_height;
        let excused_ms = (reason.is_none() && !is_unproposed).then_some(waits.pending_ms);
        self.clock.advance_clock(now, (&self.progress, excused_ms), &timeouts, counted_ms);
        reason
    }

    /// Rule L2.
    fn find_absence(
        &self,
        now: Time,
        observation: &Observation,
        waits: &Waits,
        timeouts: &Timeouts,
    ) -> Option<ComplaintReason> {
        if !observation.is_leader_usable {
            // After a start or a partition, the leader's link may be among the last to open.
            (now.since(self.health.restarted_ms()) >= timeouts.silence_ms)
                .then_some(ComplaintReason::Unusable)
        } else if observation.has_leader_resigned {
            Some(ComplaintReason::Resigned)
        } else if now.since(self.progress.term_start_ms()) > self.term_duration_ms {
            Some(ComplaintReason::TermEnded)
        } else {
            let silence_ms = waits.pending_ms.min(now.since(self.term.last_message_ms));
            (silence_ms > timeouts.silence_ms).then_some(ComplaintReason::Silent)
        }
    }

    /// Rule L3.
    fn find_timeout(
        &self,
        now: Time,
        observation: &Observation,
        (waits, timeouts): (&Waits, &Timeouts),
        deadlines: &Deadlines,
    ) -> Option<ComplaintReason> {
        // Only votes that were sent earlier can still certify such a proposal.
        let is_proposal_stale =
            self.progress.get_proposal_ms().is_some_and(|proposal_ms| {
                now.since(proposal_ms.max(self.health.get_interrupted_ms()))
                    > timeouts.stale_proposal_ms
            }) && observation.proposed_timestamp_ms.is_some_and(|timestamp_ms| {
                timestamp_ms < self.get_min_timestamp_ms(now, deadlines, observation.ordered_height)
            });
        if waits.proof_ms > timeouts.proof_ms {
            return Some(ComplaintReason::ProofTimeout);
        }
        let is_overdue = waits.certificate_ms > timeouts.certificate_ms
            || waits.finality_ms > timeouts.finality_ms;
        (is_proposal_stale || is_overdue).then_some(ComplaintReason::FinalityTimeout)
    }

    fn record_progress(&mut self, now: Time, observation: &Observation) {
        let allowance_ms = self.progress.remove_finalized(observation.finalized_height);
        self.load.add_cost(self.get_checked_time(), allowance_ms as usize);
        self.progress.update_timers(now, observation);
        let height = observation.finalized_height;
        let is_idle = self.progress.has_term_certificate() && self.progress.batches().is_empty();
        if std::mem::replace(&mut self.finalized_height, height) != height || is_idle {
            self.failed_term_count = 0;
        }
        self.trials.forget_terms(now, self.tuning.trial_memory_ms);
        self.omissions.forget_terms(now, self.tuning.trial_memory_ms);
    }

    fn count_backoffs(&self) -> u64 {
        self.failed_term_count / self.tuning.terms_per_backoff.max(1)
    }

    /// The leader's clock at the last check. The time since then may turn out not to count.
    fn get_checked_time(&self) -> Time {
        Time { monotonic_ms: self.health.checked_ms() - self.clock.clock().stopped_ms, unix_ms: 0 }
    }
}
