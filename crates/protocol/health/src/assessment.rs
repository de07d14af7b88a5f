//! Decides which validators can vote, from this validator's observations and its peers' reports.

use std::collections::BTreeMap;

use itertools::Itertools;
use silverbrook_api::{
    ClockStatus, ImpairedValidator, NodeStatus, ValidatorFault, ValidatorHealth,
};
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{AdminKeyNotice, Height, LedgerClock, Time, ValidatorIndex};

use crate::clock::{compute_median_offset_ms, describe_offset, exceeds_drift_limit};
use crate::diagnosis::diagnose_status;
use crate::exchange::ReceivedReport;
use crate::{Message, ReportExchange, ReportedState, VotingPhase};

/// A validator that lags by more heights does not count as a voter.
const MAX_VOTER_LAG: u64 = silverbrook_types::limits::MAX_UNFINALIZED_BATCHES;

/// What this validator knows without its peers' reports, beyond its status.
pub struct Observations {
    pub now: Time,
    pub ledger_clock: LedgerClock,
    pub rules_version: u16,
    /// Of this validator's member.
    pub admin_key_notice: Option<AdminKeyNotice>,
    /// Whether its member has approved a restart that is not yet in force here.
    pub is_awaiting_restart: bool,
    /// Whether a restart is in force, and no round has ended since.
    pub is_at_restart: bool,
    /// Whether disk reads are queued while none starts. Peers are not told, since votes need none.
    pub is_pool_blocked: bool,
    /// The names of the members that run a validator.
    pub names: BTreeMap<ValidatorIndex, String>,
    pub quorum: usize,
    pub leader_timeout_ms: u64,
    pub state: ReportedState,
    pub banned: Vec<ValidatorIndex>,
    /// The peers whose links are not read because of their rate of messages (rule B4), and not of a ban.
    pub paused: Vec<ValidatorIndex>,
    /// The validators that were seen as two processes.
    pub duplicated: Vec<ValidatorIndex>,
    /// The tasks of storage maintenance whose last run has failed.
    pub failing_tasks: Vec<&'static str>,
}

pub(crate) struct Assessment<'a> {
    pub observations: &'a Observations,
    pub exchange: &'a ReportExchange,
}

/// Fills in `phase`, `can_vote`, `clock`, `validators`, `problems` and `diagnoses` of `status`, and
/// raises its highest certified height to one that an honest peer has reported.
pub fn assess_health(
    status: &mut NodeStatus,
    observations: &Observations,
    exchange: &ReportExchange,
) {
    let assessment = Assessment { observations, exchange };
    status.phase = match observations.state.phase {
        VotingPhase::Booting => "booting",
        VotingPhase::Active if status.history_gap.is_none() => "active",
        VotingPhase::Recovering | VotingPhase::Active => "recovering",
    }
    .into();
    status.heights.highest_certified =
        status.heights.highest_certified.max(assessment.find_reported_height());
    status.clock = assessment.compare_clocks(status.finalized_timestamp_ms);
    status.validators = assessment.count_voters(status);
    let mut impaired = status.validators.impaired.iter();
    status.can_vote = impaired.all(|entry| entry.validator != status.validator || entry.can_vote);
    status.problems = diagnose_status(status, &assessment);
    status.diagnoses = status.problems.iter().map(|problem| problem.message.clone()).collect();
}

impl Assessment<'_> {
    /// The peers whose current report satisfies `predicate`.
    pub fn list_reporters(&self, predicate: impl Fn(&Message) -> bool) -> Vec<ValidatorIndex> {
        let reports = self.list_reports().filter(|(_, received)| predicate(&received.message));
        reports.map(|(peer, _)| peer).collect()
    }

    /// Whether so many reports satisfy `predicate` that one of them is honest.
    pub fn is_confirmed(&self, predicate: impl Fn(&Message) -> bool) -> bool {
        self.list_reporters(predicate).len() > self.get_max_faulty()
    }

    /// The running validators, this one included, whose state satisfies `has_duty`.
    pub fn count_running(&self, has_duty: impl Fn(ReportedState) -> bool) -> usize {
        let states = self.list_reports().map(|(_, received)| received.message.report.state);
        let is_running =
            |state: &ReportedState| !state.is_replica_blocked && !state.is_disk_blocked;
        states
            .chain([self.observations.state])
            .filter(is_running)
            .filter(|&it| has_duty(it))
            .count()
    }

    pub fn count_provers(&self) -> usize {
        self.count_running(|state| !state.lacks_prover)
    }

    fn get_max_faulty(&self) -> usize {
        self.observations.names.len() - self.observations.quorum
    }

    fn list_validators(&self) -> impl Iterator<Item = ValidatorIndex> {
        self.observations.names.keys().copied()
    }

    fn list_reports(&self) -> impl Iterator<Item = (ValidatorIndex, ReceivedReport)> {
        let get_report =
            |peer| Some((peer, self.exchange.get_report(self.observations.now, peer)?));
        self.list_validators().filter_map(get_report)
    }

    fn find_reported_height(&self) -> Height {
        let heights =
            self.list_reports().map(|(_, received)| received.message.report.finalized_height);
        heights.sorted_unstable().nth_back(self.get_max_faulty()).unwrap_or_default()
    }

    fn compare_clocks(&self, finalized_timestamp_ms: u64) -> ClockStatus {
        let now = self.observations.now;
        let offsets_ms = self.list_reports().map(|(_, received)| received.clock.get_offset_ms(now));
        let median_offset_ms =
            compute_median_offset_ms(offsets_ms.collect(), self.get_max_faulty());
        let median_unix_ms = now.unix_ms.saturating_add_signed(median_offset_ms);
        let finalized_unix_ms = self.observations.ledger_clock.to_unix_ms(finalized_timestamp_ms);
        ClockStatus {
            unix_ms: now.unix_ms,
            offset_ms: median_offset_ms.saturating_neg(),
            ledger_ahead_ms: finalized_unix_ms.saturating_sub(median_unix_ms),
        }
    }

    fn count_voters(&self, status: &NodeStatus) -> ValidatorHealth {
        let Observations { names, quorum, banned, .. } = self.observations;
        let impaired = self
            .list_validators()
            .filter_map(|validator| self.inspect_validator(validator, status))
            .collect_vec();
        let voting = names.len() - impaired.iter().filter(|entry| !entry.can_vote).count();
        let missing =
            impaired.iter().filter(|entry| entry.faults.contains(&ValidatorFault::Missing));
        let spare_prover_count = self.count_provers().saturating_sub(1);
        ValidatorHealth {
            count: names.len(),
            quorum: *quorum,
            voting,
            missing: missing.map(|entry| entry.validator).collect(),
            banned: banned.clone(),
            quorum_margin: (voting as i64 - *quorum as i64).min(spare_prover_count as i64),
            impaired,
        }
    }

    /// Returns `None` for a validator without a fault.
    fn inspect_validator(
        &self,
        validator: ValidatorIndex,
        status: &NodeStatus,
    ) -> Option<ImpairedValidator> {
        let Observations { now, names, state, banned, paused, duplicated, .. } = self.observations;
        let mut faults = FaultList::default();
        let is_own = validator == status.validator;
        let is_banned = banned.contains(&validator)
            || is_own && self.is_confirmed(|message| message.suspicion.is_banned);
        let is_paused = paused.contains(&validator)
            || is_own && self.is_confirmed(|message| message.suspicion.is_paused);
        let has_duplicate_key = duplicated.contains(&validator)
            || is_own && self.exchange.list_duplicate_reporters(*now).len() > self.get_max_faulty();
        faults.push_if(is_banned, ValidatorFault::Banned, "banned");
        faults.push_if(is_paused, ValidatorFault::Paused, "paused");
        faults.push_if(
            has_duplicate_key,
            ValidatorFault::DuplicateKey,
            "two processes use its key",
        );
        if is_own {
            let height_lag =
                status.heights.highest_certified.0.saturating_sub(status.heights.finalized.0);
            // Its own isolation already counts as missing peers.
            let state = ReportedState { is_isolated: false, ..*state };
            faults.push_reported(state, height_lag, status.clock.offset_ms);
        } else if let Some(received) = self.exchange.get_report(*now, validator) {
            let offset_ms =
                received.clock.get_offset_ms(*now).saturating_add(status.clock.offset_ms);
            let reported = received.message.report.state;
            // If this validator lacks a quorum of links too, the cause is not in that peer.
            let state = ReportedState {
                is_isolated: reported.is_isolated && !state.is_isolated,
                ..reported
            };
            faults.push_reported(state, received.height_lag, offset_ms);
        } else {
            let is_connected = self.exchange.is_connected(validator);
            faults.push_if(
                is_connected && !is_banned && !is_paused,
                ValidatorFault::Unresponsive,
                "unresponsive",
            );
            faults.push_if(!is_connected, ValidatorFault::Missing, "missing");
        }
        let FaultList { faults, descriptions, clock_offset_ms } = faults;
        let prevents_voting = |fault: &ValidatorFault| match fault {
            ValidatorFault::HistoryGap | ValidatorFault::LowDisk => false,
            // Rule O3: beyond this lead, a new batch is too old for a vote.
            ValidatorFault::ClockAhead => {
                clock_offset_ms.unsigned_abs()
                    >= MAX_CLOCK_DRIFT_MS + self.observations.leader_timeout_ms
            }
            _ => true,
        };
        (!faults.is_empty()).then(|| ImpairedValidator {
            validator,
            name: names[&validator].clone(),
            can_vote: !faults.iter().any(prevents_voting),
            faults,
            description: descriptions.join(", "),
        })
    }
}

#[derive(Default)]
struct FaultList {
    faults: Vec<ValidatorFault>,
    descriptions: Vec<String>,
    clock_offset_ms: i64,
}

impl FaultList {
    fn push_if(&mut self, is_present: bool, fault: ValidatorFault, description: impl ToString) {
        if is_present {
            self.faults.push(fault);
            self.descriptions.push(description.to_string());
        }
    }

    /// `offset_ms` is how far the validator's clock is ahead of the median.
    fn push_reported(&mut self, state: ReportedState, height_lag: u64, offset_ms: i64) {
        use ValidatorFault::*;
        self.push_if(state.phase == VotingPhase::Booting, Booting, "booting");
        self.push_if(state.phase == VotingPhase::Recovering, Recovering, "recovering");
        let blocked_part = if state.is_disk_blocked { "disk" } else { "replica thread" };
        self.push_if(
            state.is_disk_blocked || state.is_replica_blocked,
            Blocked,
            format_args!("{blocked_part} blocked"),
        );
        self.push_if(state.is_isolated, Isolated, "no links to a quorum");
        self.push_if(
            height_lag > MAX_VOTER_LAG,
            Behind,
            format_args!("{height_lag} heights behind"),
        );
        self.clock_offset_ms = offset_ms;
        if exceeds_drift_limit(offset_ms) {
            let description = format!("clock {} the median", describe_offset(offset_ms));
            self.push_if(offset_ms < 0, ClockBehind, &description);
            self.push_if(offset_ms > 0, ClockAhead, &description);
        }
        self.push_if(state.has_history_gap, HistoryGap, "history incomplete");
        self.push_if(state.is_disk_low, LowDisk, "low disk space");
    }
}
