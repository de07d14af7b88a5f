//! Names what delays finality or endangers it. A cause precedes its effects.

use itertools::Itertools;
use silverbrook_api::{
    Diagnosis, DiagnosisKind, Heights, HistoryGap, ImpairedValidator, NodeStatus, ValidatorFault,
    ValidatorHealth,
};
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{RESTART_WAIT_ADVICE, ValidatorIndex};

use crate::VotingPhase;
use crate::assessment::Assessment;
use crate::clock::{describe_offset, exceeds_drift_limit, format_duration};

/// A shorter stall may be one change of leader or prover.
const CRITICAL_STALL_MS: u64 = 10_000;
/// A stage that is this many heights behind the one before it is reported.
const LAG_THRESHOLD: u64 = 32;
const AGGREGATION_LAG_THRESHOLD_SECONDS: u64 = 60;
/// A leader may use the whole permitted drift, on top of the offsets of its voters' clocks.
const MAX_LEDGER_AHEAD_MS: u64 = 2 * MAX_CLOCK_DRIFT_MS;
/// How long a step of this validator's clock is reported.
const CLOCK_STEP_RETENTION_MS: u64 = 600_000;
/// A message counts any further validators, and `Diagnosis::validators` lists all.
const MAX_NAMED_VALIDATORS: usize = 5;

struct Diagnoser<'a> {
    status: &'a NodeStatus,
    assessment: &'a Assessment<'a>,
    diagnoses: Vec<Diagnosis>,
}

/// Returns the critical diagnoses first.
pub(crate) fn diagnose_status(status: &NodeStatus, assessment: &Assessment) -> Vec<Diagnosis> {
    let mut diagnoser = Diagnoser { status, assessment, diagnoses: Vec::new() };
    diagnoser.check_own_key();
    diagnoser.check_clocks();
    diagnoser.check_own_process();
    diagnoser.check_quorum();
    diagnoser.check_duties();
    diagnoser.check_recovery();
    diagnoser.check_progress();
    diagnoser.check_peers();
    diagnoser.check_admin_key();
    diagnoser.check_rules();
    diagnoser.diagnoses.sort_by_key(|diagnosis| !diagnosis.is_critical);
    diagnoser.diagnoses
}

impl<'a> Diagnoser<'a> {
    fn check_own_key(&mut self) {
        let reporters =
            self.assessment.exchange.list_duplicate_reporters(self.assessment.observations.now);
        if self.has_own_fault(ValidatorFault::DuplicateKey) {
            let message = "Duplicate key: two processes run with this validator's key. Stop one at once, \
                           because their votes can contradict each other.";
            self.add_critical(DiagnosisKind::DuplicateKey, message);
        } else if let Some(&reporter) = reporters.first() {
            let message = format!(
                "Possible duplicate key: {} reports two processes with this validator's key. Check \
                 that only one runs.",
                self.name_validator(reporter)
            );
            // The two processes divide the links, so each may hear from few peers. Without a quorum
            // of links this validator is not ready anyway, and a false report changes only the order.
            let is_isolated = self.assessment.observations.state.is_isolated;
            self.add_warning(DiagnosisKind::DuplicateKey, message).is_critical = is_isolated;
        }
    }

    fn check_admin_key(&mut self) {
        let observations = self.assessment.observations;
        let Some(notice) = observations.admin_key_notice else { return };
        let end_ms = observations.ledger_clock.to_unix_ms(notice.end_ms);
        let message = format!(
            "Admin key notice: a quorum lets the holder of {} replace this member's admin key in {}. If \
             that key is not yours, have the members apply `change propose --cancel-admin-key {}`.",
            notice.key,
            format_duration(end_ms.saturating_sub(observations.now.unix_ms)),
            self.status.validator
        );
        self.add_warning(DiagnosisKind::AdminKeyNotice, message);
    }

    fn check_rules(&mut self) {
        if self.assessment.observations.rules_version == 1 {
            let message = "Outdated rules: under rules version 1, a request id that is reused with a later \
                           expiry pays twice. Have the members apply `change propose --rules-version`.";
            self.add_warning(DiagnosisKind::OutdatedRules, message);
        }
    }

    fn check_clocks(&mut self) {
        let (clock, now) = (self.status.clock, self.assessment.observations.now);
        if exceeds_drift_limit(clock.offset_ms) {
            let message = format!(
                "Wrong clock: this validator's clock is {} the validators' median, and the limit is \
                 {}. Check this host's time synchronization.",
                describe_offset(clock.offset_ms),
                format_duration(MAX_CLOCK_DRIFT_MS)
            );
            self.add_critical(DiagnosisKind::WrongClock, message);
        }
        if clock.ledger_ahead_ms > MAX_LEDGER_AHEAD_MS {
            let message = format!(
                "Wrong clocks: the timestamp of height {} is {} ahead of the validators' clocks, so \
                 no transfer is saved until they reach it. Either the clocks are behind now, or \
                 they were ahead when that height was finalized, which `change propose --restart-from` \
                 repairs.",
                self.status.heights.finalized,
                format_duration(clock.ledger_ahead_ms)
            );
            self.add_critical(DiagnosisKind::LedgerTimeAhead, message);
        }
        if let Some(step) = self.assessment.exchange.clock_step
            && now.since(step.monotonic_ms) < CLOCK_STEP_RETENTION_MS
        {
            let message = format!(
                "Clock step: {} ago, this host's clock was set {} its previous time.",
                format_duration(now.since(step.monotonic_ms)),
                describe_offset(step.step_ms)
            );
            self.add_warning(DiagnosisKind::ClockStep, message);
        }
    }

    fn check_own_process(&mut self) {
        let state = self.assessment.observations.state;
        if state.is_disk_blocked {
            let message = "Blocked: a write to data_dir does not complete, so this validator cannot vote. Check the disk.";
            self.add_critical(DiagnosisKind::Blocked, message);
        } else if state.is_replica_blocked {
            let message = "Blocked: the replica thread makes no progress, so this validator cannot vote. \
                           Check this host's CPU and memory.";
            self.add_critical(DiagnosisKind::Blocked, message);
        } else if self.assessment.observations.is_pool_blocked {
            let message = "Blocked: no thread for disk reads makes progress, so this validator cannot serve \
                           history. Check the disk.";
            self.add_critical(DiagnosisKind::Blocked, message);
        }
        if self.has_own_fault(ValidatorFault::Banned) {
            let message = format!(
                "Banned: {} validators ignore this one for invalid messages.",
                self.assessment.list_reporters(|message| message.suspicion.is_banned).len()
            );
            self.add_critical(DiagnosisKind::Banned, message);
        }
        if self.has_own_fault(ValidatorFault::Paused) {
            let message = format!(
                "Paused: {} validators have stopped reading this one's messages for up to a minute, \
                 because it exceeded its rate. Check this host's CPU and network.",
                self.assessment.list_reporters(|message| message.suspicion.is_paused).len()
            );
            self.add_critical(DiagnosisKind::Paused, message);
        }
        if state.is_disk_low {
            let message = format!(
                "Low disk space: {} MiB are available. The validator stops when a write fails.",
                self.status.disk.available_bytes >> 20
            );
            self.add_warning(DiagnosisKind::LowDisk, message);
        }
        let tasks = &self.assessment.observations.failing_tasks;
        if !tasks.is_empty() {
            let message = format!(
                "Storage maintenance fails: {}. The log has the cause under the task's name.",
                tasks.join(", ")
            );
            self.add_warning(DiagnosisKind::MaintenanceFails, message);
        }
    }

    fn check_quorum(&mut self) {
        let ValidatorHealth { count, quorum, voting, ref missing, .. } = self.status.validators;
        let mut non_voters = self.select_peers(|peer| !peer.can_vote);
        // A booting validator waits for the other non-voters, and its operator can do nothing.
        let is_cause = |peer: &&ImpairedValidator| {
            !peer
                .faults
                .iter()
                .all(|fault| matches!(fault, ValidatorFault::Booting | ValidatorFault::LowDisk))
        };
        if non_voters.iter().any(is_cause) {
            non_voters.retain(is_cause);
        }
        if self.assessment.exchange.has_just_resumed(self.assessment.observations.now) {
            if voting < quorum {
                let message = "Paused: this validator's process did not run for seconds, and is \
                               connecting to its peers again. Check this host.";
                self.add_critical(DiagnosisKind::Blocked, message);
            }
        } else if voting < quorum {
            let mut summary = format!(
                "No quorum: {voting} of {count} validators can vote, and {quorum} are needed, so no \
                 transfer is saved."
            );
            // The missing validators could be a quorum by themselves.
            if missing.len() >= quorum {
                summary = format!(
                    "No quorum: {} of {count} validators are unreachable from here. Check this \
                     host's network first, and its log for refused handshakes. During an upgrade, \
                     different releases do not connect: `silverbrook status --all` shows each \
                     one's version.",
                    missing.len()
                );
            } else if self.assessment.observations.is_at_restart && self.count_recovering() > 0 {
                summary = format!(
                    "No quorum: after the restart, the ledger resumes once all {count} validators run, \
                     or all approvers in a quorum of which {} kept their voting records. {RESTART_WAIT_ADVICE}.",
                    count - quorum + 1
                );
            } else if self.is_recovery_impossible() {
                summary = format!(
                    "No quorum: {} of {count} validators have lost their voting records, and each \
                     needs {} others with intact records to rejoin. Waiting will not help. Their \
                     operators must put back the data_dir with which each last ran. If those are \
                     gone, see \"Too many lost disks\" in the operator's guide.",
                    self.count_recovering(),
                    quorum.min(count - 1)
                );
            }
            self.add_peer_warning(DiagnosisKind::NoQuorum, &summary, &non_voters).is_critical =
                true;
        } else if voting == quorum && count > quorum {
            let summary = "No margin: finality stops if one more validator does.";
            self.add_peer_warning(DiagnosisKind::NoMargin, summary, &non_voters);
        }
    }

    /// A duty needs more validators than may still fail. Without a quorum, too few reports arrive to tell.
    fn check_duties(&mut self) {
        let ValidatorHealth { quorum, voting, .. } = self.status.validators;
        let Some(spare_voter_count) = voting.checked_sub(quorum) else { return };
        let advice = "Start the stopped ones, or give more validators prover threads and memory.";
        let prover_count = self.assessment.count_provers();
        let aggregator_count = self.assessment.count_running(|state| !state.lacks_aggregator);
        if prover_count == 0 {
            let message = format!(
                "No prover: no running validator makes batch proofs, so no transfer is saved. {advice}"
            );
            self.add_critical(DiagnosisKind::NoProver, message);
        } else if prover_count.min(aggregator_count) <= spare_voter_count {
            let message = format!(
                "Few provers: {prover_count} running validators make batch proofs and \
                 {aggregator_count} aggregate them, while {spare_voter_count} may fail. Without the \
                 former the ledger stops, and without the latter its audit. {advice}"
            );
            self.add_warning(DiagnosisKind::NoMargin, message);
        }
    }

    fn check_recovery(&mut self) {
        let Heights { applied, finalized, highest_certified, .. } = self.status.heights;
        let phase = self.assessment.observations.state.phase;
        match phase {
            VotingPhase::Booting if self.assessment.observations.is_awaiting_restart => self.add_critical(
                DiagnosisKind::Booting,
                "Booting: the member has approved a restart of the ledger, so this validator votes only \
                 after one. Stop it, and install the restart with `change apply`.",
            ),
            VotingPhase::Booting => self.add_critical(
                DiagnosisKind::Booting,
                "Booting: waiting for a quorum to report its highest certificates.",
            ),
            VotingPhase::Recovering if self.is_recovery_impossible() => self.add_critical(
                DiagnosisKind::Recovering,
                "Recovering: the safety record was missing or stale, and too few others have theirs.",
            ),
            VotingPhase::Recovering => self.add_critical(
                DiagnosisKind::Recovering,
                "Recovering: the safety record was missing or stale, so this validator signs nothing \
                 until the others have certified later rounds.",
            ),
            VotingPhase::Active => {}
        }
        let is_replaying = phase == VotingPhase::Active && !self.status.is_ready;
        if is_replaying || highest_certified.0.saturating_sub(finalized.0) > LAG_THRESHOLD {
            let message = format!(
                "Catching up: at height {applied} of {}.",
                highest_certified.max(finalized)
            );
            let is_critical = is_replaying || self.has_own_fault(ValidatorFault::Behind);
            self.add_warning(DiagnosisKind::CatchingUp, message).is_critical = is_critical;
        }
        if let Some(HistoryGap { first, last, height_count, is_prunable }) = self.status.history_gap
        {
            let advice = match is_prunable {
                true => "The archivists hold them, and only the own log needs them here.",
                false => {
                    "Until then, no other validator may delete its data. If no peer has them, \
                     restore a backup."
                }
            };
            let message = format!(
                "History incomplete: {height_count} heights from {first} to {last} are still to be \
                 fetched. {advice}"
            );
            self.add_warning(DiagnosisKind::HistoryGap, message).is_critical = !is_prunable;
        }
    }

    fn check_progress(&mut self) {
        let status = self.status;
        let Heights { applied, finalized, aggregated, .. } = status.heights;
        if status.is_stalled() {
            let message =
                format!("Stalled for {} s: {}.", status.stalled_ms / 1000, self.describe_stall());
            self.add_warning(DiagnosisKind::Stalled, message).is_critical =
                status.stalled_ms >= CRITICAL_STALL_MS;
        } else if self.assessment.is_confirmed(|message| {
            message.report.state.is_stalled && message.report.finalized_height >= finalized
        }) {
            let message = format!(
                "Stalled: other validators have work that waits for height {}.",
                finalized.next()
            );
            self.add_warning(DiagnosisKind::Stalled, message);
        }
        if finalized > applied + LAG_THRESHOLD {
            let message = format!("Reads lag: balances are at height {applied} of {finalized}.");
            self.add_warning(DiagnosisKind::ReadLag, message);
        }
        if status.aggregation_lag_seconds > AGGREGATION_LAG_THRESHOLD_SECONDS {
            let message = format!(
                "Aggregation lags: the audit bundle ends at height {aggregated}, {} s behind.",
                status.aggregation_lag_seconds
            );
            self.add_warning(DiagnosisKind::AggregationLag, message);
        }
    }

    fn check_peers(&mut self) {
        use ValidatorFault::{Banned, ClockAhead, ClockBehind, DuplicateKey, Paused};
        for (kind, faults, summary) in [
            (
                DiagnosisKind::PeerDuplicateKey,
                &[DuplicateKey][..],
                "Another validator's key is in use twice.",
            ),
            (
                DiagnosisKind::PeerWrongClock,
                &[ClockAhead, ClockBehind],
                "Another validator's clock is wrong.",
            ),
            (
                DiagnosisKind::PeerBanned,
                &[Banned],
                "Another validator is banned for invalid messages.",
            ),
            (
                DiagnosisKind::PeerPaused,
                &[Paused],
                "Another validator's link is paused, because it exceeded its rate of messages.",
            ),
        ] {
            let peers =
                self.select_peers(|peer| faults.iter().any(|fault| peer.faults.contains(fault)));
            if !peers.is_empty() {
                self.add_peer_warning(kind, summary, &peers);
            }
        }
    }

    /// Names a known cause, or else the first stage that the next height has not passed.
    fn describe_stall(&self) -> String {
        let cause =
            self.diagnoses.iter().filter(|diagnosis| diagnosis.is_critical).find_map(|diagnosis| {
                match diagnosis.kind {
                    DiagnosisKind::DuplicateKey => Some("two processes use this validator's key"),
                    DiagnosisKind::WrongClock => Some("this validator's clock is wrong"),
                    DiagnosisKind::LedgerTimeAhead => {
                        Some("the clocks are behind the ledger's time")
                    }
                    DiagnosisKind::Blocked => Some("this validator is blocked"),
                    DiagnosisKind::Banned => Some("this validator is banned"),
                    DiagnosisKind::Paused => Some("this validator's links are paused"),
                    DiagnosisKind::NoQuorum => Some("work is waiting for a quorum"),
                    DiagnosisKind::NoProver => Some("work is waiting for a prover"),
                    _ => None,
                }
            });
        let (heights, leader) = (self.status.heights, self.name_validator(self.status.leader));
        let height = heights.finalized.next();
        if let Some(cause) = cause {
            cause.to_owned()
        } else if heights.highest_certified >= height {
            format!("height {height} is certified, but no peer has sent its batch and proof")
        } else if heights.ordered < height {
            format!(
                "the leader, {leader}, has not ordered {} pending operations",
                self.status.pending_operations
            )
        } else if heights.committed < height {
            format!("height {height} from the leader, {leader}, lacks a quorum of ordering votes")
        } else if heights.proved < height {
            format!("height {height} is committed, but no prover has delivered its proof")
        } else {
            format!("height {height} is proved, but lacks a quorum of finality votes")
        }
    }

    fn count_recovering(&self) -> usize {
        let impaired = self.status.validators.impaired.iter();
        impaired.filter(|entry| entry.faults.contains(&ValidatorFault::Recovering)).count()
    }

    /// Rule S5: a recovering validator needs the reports of a quorum that is not recovering.
    fn is_recovery_impossible(&self) -> bool {
        let ValidatorHealth { count, quorum, .. } = self.status.validators;
        count - self.count_recovering() < quorum.min(count - 1)
    }

    fn has_own_fault(&self, fault: ValidatorFault) -> bool {
        let mut impaired = self.status.validators.impaired.iter();
        impaired
            .any(|entry| entry.validator == self.status.validator && entry.faults.contains(&fault))
    }

    fn select_peers(
        &self,
        predicate: impl Fn(&ImpairedValidator) -> bool,
    ) -> Vec<&'a ImpairedValidator> {
        let impaired = self.status.validators.impaired.iter();
        impaired
            .filter(|entry| entry.validator != self.status.validator && predicate(entry))
            .collect()
    }

    fn name_validator(&self, validator: ValidatorIndex) -> String {
        let name = self.assessment.observations.names.get(&validator);
        format!("{} (validator {validator})", name.map_or("", String::as_str))
    }

    fn add_critical(&mut self, kind: DiagnosisKind, message: impl Into<String>) {
        self.add_warning(kind, message).is_critical = true;
    }

    fn add_warning(&mut self, kind: DiagnosisKind, message: impl Into<String>) -> &mut Diagnosis {
        let (message, validators) = (message.into(), Vec::new());
        self.diagnoses.push_mut(Diagnosis { kind, is_critical: false, message, validators })
    }

    fn add_peer_warning(
        &mut self,
        kind: DiagnosisKind,
        summary: &str,
        peers: &[&ImpairedValidator],
    ) -> &mut Diagnosis {
        let (named, unnamed) = peers.split_at(peers.len().min(MAX_NAMED_VALIDATORS));
        let contacts = named
            .iter()
            .map(|peer| format!("{}: {}", self.name_validator(peer.validator), peer.description))
            .chain((!unnamed.is_empty()).then(|| format!("and {} more", unnamed.len())))
            .join("; ");
        let message = if peers.is_empty() {
            summary.to_owned()
        } else {
            format!("{summary} Contact {contacts}.")
        };
        let diagnosis = self.add_warning(kind, message);
        diagnosis.validators = peers.iter().map(|peer| peer.validator).collect();
        diagnosis
    }
}
