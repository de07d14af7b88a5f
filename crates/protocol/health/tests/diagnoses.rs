//! Seven validators exchange reports in virtual time, and each diagnoses the cluster.

use proptest::prelude::*;
use silverbrook_api::DiagnosisKind::{self, *};
use silverbrook_api::{NodeStatus, ValidatorFault};
use silverbrook_health::{
    Message, Observations, Report, ReportExchange, ReportedState, Suspicion, VotingPhase,
    assess_health,
};
use silverbrook_types::{Height, Time, ValidatorIndex};

const NAMES: [&str; 7] = ["Ash", "Birch", "Cedar", "Date", "Elm", "Fir", "Gum"];
const START_UNIX_MS: u64 = 1_800_000_000_000;
const DAY_MS: i64 = 86_400_000;

struct Validator {
    exchange: ReportExchange,
    status: NodeStatus,
    state: ReportedState,
    clock_offset_ms: i64,
    /// What it has observed of validator 0.
    suspicion: Suspicion,
    is_silent: bool,
    is_pool_blocked: bool,
}

struct Cluster {
    validators: Vec<Validator>,
    monotonic_ms: u64,
    delay_ms: u64,
}

impl Cluster {
    fn new() -> Self {
        let create_validator = |index| {
            let mut exchange = ReportExchange::new(NAMES.len());
            (0..7)
                .filter(|&peer| peer != index)
                .for_each(|peer| exchange.handle_link(ValidatorIndex(peer), true));
            Validator {
                exchange,
                status: NodeStatus {
                    validator: ValidatorIndex(index),
                    is_ready: true,
                    finalized_timestamp_ms: START_UNIX_MS,
                    ..Default::default()
                },
                state: ReportedState { phase: VotingPhase::Active, ..Default::default() },
                clock_offset_ms: 0,
                suspicion: Suspicion::default(),
                is_silent: false,
                is_pool_blocked: false,
            }
        };
        Self { validators: (0..7).map(create_validator).collect(), monotonic_ms: 0, delay_ms: 30 }
    }

    fn get_time(&self, index: usize) -> Time {
        let unix_ms = (START_UNIX_MS + self.monotonic_ms)
            .strict_add_signed(self.validators[index].clock_offset_ms);
        Time { monotonic_ms: self.monotonic_ms + 1_000_000 * index as u64, unix_ms }
    }

    fn stop_validator(&mut self, index: u16) {
        self.validators
            .iter_mut()
            .for_each(|validator| validator.exchange.handle_link(ValidatorIndex(index), false));
    }

    fn exchange_reports(&mut self) {
        for _ in 0..4 {
            self.monotonic_ms += 2000;
            let mut in_flight = Vec::new();
            for index in 0..7 {
                let now = self.get_time(index);
                let Validator { exchange, status, state, suspicion, is_silent, .. } =
                    &mut self.validators[index];
                let report = Report { state: *state, finalized_height: status.heights.finalized };
                let get_suspicion = |peer: ValidatorIndex| {
                    if peer.0 == 0 { *suspicion } else { Suspicion::default() }
                };
                let messages = exchange.poll_messages(now, report, get_suspicion).into_iter();
                in_flight
                    .extend(messages.filter(|_| !*is_silent).map(|sent| (status.validator, sent)));
            }
            self.monotonic_ms += self.delay_ms;
            in_flight.into_iter().for_each(|(from, (to, message))| {
                self.deliver_message(from, to.as_usize(), message)
            });
        }
    }

    fn deliver_message(&mut self, from: ValidatorIndex, to: usize, message: Message) {
        let now = self.get_time(to);
        let Validator { exchange, status, .. } = &mut self.validators[to];
        exchange.handle_message(now, from, message, status.heights.finalized);
    }

    fn get_status(&self, index: usize) -> NodeStatus {
        let Validator { exchange, status, state, suspicion, .. } = &self.validators[index];
        let list_suspects =
            |is_suspected: bool| Vec::from_iter(is_suspected.then_some(ValidatorIndex(0)));
        let observations = Observations {
            now: self.get_time(index),
            ledger_clock: Default::default(),
            rules_version: 2,
            admin_key_notice: None,
            is_awaiting_restart: false,
            is_at_restart: false,
            is_pool_blocked: self.validators[index].is_pool_blocked,
            names: (0..).map(ValidatorIndex).zip(NAMES.map(String::from)).collect(),
            quorum: 5,
            leader_timeout_ms: 1000,
            state: *state,
            banned: list_suspects(suspicion.is_banned),
            paused: list_suspects(suspicion.is_paused),
            duplicated: list_suspects(suspicion.has_duplicate_key),
            failing_tasks: Vec::new(),
        };
        let mut status = status.clone();
        assess_health(&mut status, &observations, exchange);
        status
    }

    /// Exchanges reports, and compares the diagnoses of validator `index`.
    #[track_caller]
    fn expect_diagnoses(
        &mut self,
        index: usize,
        critical: &[DiagnosisKind],
        warnings: &[DiagnosisKind],
    ) -> NodeStatus {
        self.exchange_reports();
        let status = self.get_status(index);
        let actual = status.problems.iter().map(|problem| (problem.kind, problem.is_critical));
        let expected = critical
            .iter()
            .map(|&kind| (kind, true))
            .chain(warnings.iter().map(|&kind| (kind, false)));
        assert_eq!(Vec::from_iter(actual), Vec::from_iter(expected), "{:?}", status.diagnoses);
        status
    }
}

#[track_caller]
fn assert_mentions(status: &NodeStatus, expected: &str) {
    assert!(status.diagnoses.concat().contains(expected), "{:?}", status.diagnoses);
}

#[test]
fn slow_links_are_not_mistaken_for_wrong_clocks() {
    let mut cluster = Cluster { delay_ms: 4000, ..Cluster::new() };
    assert_eq!(cluster.expect_diagnoses(0, &[], &[]).validators.quorum_margin, 2);
}

#[test]
fn validator_with_a_blocked_pool_is_not_ready_and_still_counts_as_a_voter() {
    let mut cluster = Cluster::new();
    cluster.validators[0].is_pool_blocked = true;
    let status = cluster.expect_diagnoses(0, &[DiagnosisKind::Blocked], &[]);
    assert!(status.find_critical_problem().is_some());
    assert_eq!(cluster.expect_diagnoses(1, &[], &[]).validators.voting, 7);
}

#[test]
fn one_stopped_and_two_wiped_validators_of_seven_leave_no_quorum() {
    let mut cluster = Cluster::new();
    cluster.stop_validator(4);
    cluster.validators[5..]
        .iter_mut()
        .for_each(|wiped| wiped.state.phase = VotingPhase::Recovering);
    cluster.validators[0].status.stalled_ms = 20_000;
    let status = cluster.expect_diagnoses(0, &[NoQuorum, Stalled], &[]);
    assert_eq!(status.validators.quorum_margin, -1);
    assert_eq!(status.problems[0].validators, [4, 5, 6].map(ValidatorIndex));
    assert_mentions(&status, "Elm (validator 4): missing; Fir (validator 5): recovering");
    assert_eq!(status.diagnoses[1], "Stalled for 20 s: work is waiting for a quorum.");
    let wiped = cluster.expect_diagnoses(5, &[NoQuorum, Recovering], &[]);
    assert_eq!((wiped.can_vote, wiped.validators.quorum_margin), (false, -1));
}

#[test]
fn margin_counts_the_provers_and_a_halt_without_one_names_that_cause() {
    let mut cluster = Cluster::new();
    cluster.validators[..4].iter_mut().for_each(|voter| voter.state.lacks_prover = true);
    assert_eq!(cluster.expect_diagnoses(0, &[], &[]).validators.quorum_margin, 2);
    cluster.validators[..6].iter_mut().for_each(|voter| voter.state.lacks_prover = true);
    for index in [0, 6] {
        let status = cluster.expect_diagnoses(index, &[], &[NoMargin]);
        assert_eq!(status.validators.quorum_margin, 0);
        assert_mentions(&status, "1 running validators make batch proofs and 7 aggregate");
    }
    cluster.stop_validator(6);
    cluster.validators[0].status.stalled_ms = 20_000;
    let status = cluster.expect_diagnoses(0, &[NoProver, Stalled], &[]);
    assert_eq!(status.diagnoses[1], "Stalled for 20 s: work is waiting for a prover.");
}

#[test]
fn aggregators_that_may_all_fail_cause_a_warning_and_leave_the_margin() {
    let mut cluster = Cluster::new();
    cluster.validators[..5].iter_mut().for_each(|voter| voter.state.lacks_aggregator = true);
    assert_eq!(cluster.expect_diagnoses(0, &[], &[NoMargin]).validators.quorum_margin, 2);
}

#[test]
fn connected_peer_counts_only_if_it_can_vote() {
    type Case = (fn(&mut Validator), ValidatorFault, usize);
    let cases: [Case; 8] = [
        (|peer| peer.is_silent = true, ValidatorFault::Unresponsive, 6),
        (|peer| peer.state.phase = VotingPhase::Booting, ValidatorFault::Booting, 6),
        (|peer| peer.state.is_disk_blocked = true, ValidatorFault::Blocked, 6),
        (|peer| peer.state.is_replica_blocked = true, ValidatorFault::Blocked, 6),
        (|peer| peer.state.is_isolated = true, ValidatorFault::Isolated, 6),
        (|peer| peer.status.heights.finalized = Height(18), ValidatorFault::Behind, 6),
        (|peer| peer.state.has_history_gap = true, ValidatorFault::HistoryGap, 7),
        (|peer| peer.state.is_disk_low = true, ValidatorFault::LowDisk, 7),
    ];
    for (inject_fault, fault, voting) in cases {
        let mut cluster = Cluster::new();
        cluster
            .validators
            .iter_mut()
            .for_each(|validator| validator.status.heights.finalized = Height(30));
        cluster.expect_diagnoses(0, &[], &[]);
        cluster.validators[0].status.heights.finalized = Height(90);
        inject_fault(&mut cluster.validators[6]);
        cluster.exchange_reports();
        let validators = cluster.get_status(0).validators;
        assert_eq!((&validators.impaired[0].faults[..], validators.voting), (&[fault][..], voting));
    }
}

#[test]
fn validator_without_links_is_told_to_check_its_own_network() {
    let mut cluster = Cluster::new();
    (1..7).for_each(|index| cluster.stop_validator(index));
    let status = cluster.expect_diagnoses(0, &[NoQuorum], &[]);
    assert_mentions(&status, "Check this host's network");
    assert_mentions(&status, "and 1 more");
}

#[test]
fn validators_that_wait_for_a_quorum_to_boot_are_not_named_as_its_cause() {
    let mut cluster = Cluster::new();
    cluster
        .validators
        .iter_mut()
        .for_each(|validator| validator.state.phase = VotingPhase::Booting);
    (4..7).for_each(|index| cluster.stop_validator(index));
    let status = cluster.expect_diagnoses(0, &[NoQuorum, Booting], &[]);
    assert_eq!(status.problems[0].validators, [4, 5, 6].map(ValidatorIndex));
}

#[test]
fn wrong_clock_is_attributed_to_its_validator_by_itself_and_by_its_peers() {
    for (offset_ms, expected) in
        [(DAY_MS, "1day ahead of"), (-DAY_MS, "1day behind"), (-3000, "3s behind")]
    {
        let mut cluster = Cluster::new();
        cluster.validators[2].clock_offset_ms = offset_ms;
        let own = cluster.expect_diagnoses(2, &[WrongClock], &[]);
        assert_mentions(&own, &format!("this validator's clock is {expected}"));
        let peer = cluster.expect_diagnoses(0, &[], &[PeerWrongClock]);
        assert_mentions(&peer, &format!("Cedar (validator 2): clock {expected}"));
        assert_eq!((own.can_vote, peer.validators.quorum_margin), (false, 1), "{expected}");
    }
}

#[test]
fn validator_with_a_fast_clock_counts_for_as_long_as_it_votes() {
    for (offset_ms, expected) in [(2400, (true, 2)), (3400, (false, 1))] {
        let mut cluster = Cluster::new();
        cluster.validators[2].clock_offset_ms = offset_ms;
        let own = cluster.expect_diagnoses(2, &[WrongClock], &[]);
        let peer = cluster.expect_diagnoses(0, &[], &[PeerWrongClock]);
        assert_eq!((own.can_vote, peer.validators.quorum_margin), expected, "{offset_ms}");
    }
}

#[test]
fn clocks_that_all_step_ahead_and_return_are_named() {
    let mut cluster = Cluster::new();
    cluster.exchange_reports();
    for validator in &mut cluster.validators {
        validator.clock_offset_ms = DAY_MS;
        validator.status.finalized_timestamp_ms += DAY_MS as u64;
    }
    assert_mentions(&cluster.expect_diagnoses(0, &[], &[ClockStep]), "set 1day ahead of");
    cluster.validators.iter_mut().for_each(|validator| validator.clock_offset_ms = 0);
    assert_mentions(&cluster.expect_diagnoses(0, &[LedgerTimeAhead], &[ClockStep]), "is 23h 59m");
    cluster.monotonic_ms += DAY_MS as u64;
    cluster.expect_diagnoses(0, &[], &[]);
}

#[test]
fn validator_learns_of_its_duplicate_key_and_its_ban_from_enough_peers() {
    let mut cluster = Cluster::new();
    let suspicion = Suspicion { is_banned: true, is_paused: false, has_duplicate_key: true };
    cluster.validators[5..].iter_mut().for_each(|peer| peer.suspicion = suspicion);
    cluster.expect_diagnoses(0, &[], &[DuplicateKey]);
    cluster.validators[4].suspicion = suspicion;
    assert!(!cluster.expect_diagnoses(0, &[DuplicateKey, Banned], &[]).can_vote);
    assert_mentions(&cluster.expect_diagnoses(4, &[], &[PeerDuplicateKey, PeerBanned]), "Ash");
}

#[test]
fn paused_validator_is_not_reported_as_banned() {
    let mut cluster = Cluster::new();
    cluster.validators[5..].iter_mut().for_each(|peer| peer.suspicion.is_paused = true);
    cluster.expect_diagnoses(0, &[], &[]);
    cluster.validators[4].suspicion.is_paused = true;
    assert!(!cluster.expect_diagnoses(0, &[Paused], &[]).can_vote);
    let status = cluster.expect_diagnoses(4, &[], &[PeerPaused]);
    assert_mentions(&status, "Ash");
    assert_eq!(status.validators.banned, []);
}

#[test]
fn process_that_lost_its_links_to_a_duplicate_names_that_cause_first() {
    let mut cluster = Cluster::new();
    cluster.validators[6].suspicion.has_duplicate_key = true;
    cluster.exchange_reports();
    (1..7).for_each(|index| cluster.stop_validator(index));
    cluster.validators[0].state.is_isolated = true;
    cluster.expect_diagnoses(0, &[DuplicateKey, NoQuorum], &[]);
    // It keeps polling for these 20 s, or it would count as paused.
    for _ in 0..10 {
        cluster.monotonic_ms += 2000;
        let now = cluster.get_time(0);
        cluster.validators[0]
            .exchange
            .poll_messages(now, Report::default(), |_| Suspicion::default());
    }
    cluster.expect_diagnoses(0, &[NoQuorum], &[]);
}

#[test]
fn validator_that_is_behind_or_lacks_history_does_not_report_itself_recovered() {
    let mut cluster = Cluster::new();
    cluster.validators[1..].iter_mut().for_each(|peer| peer.status.heights.finalized = Height(239));
    assert_mentions(&cluster.expect_diagnoses(0, &[CatchingUp], &[]), "at height 0 of 239");

    let status = &mut cluster.validators[0].status;
    (status.heights.finalized, status.heights.applied) = (Height(239), Height(239));
    status.history_gap = Some(silverbrook_api::HistoryGap {
        first: Height(61),
        last: Height(102),
        height_count: 42,
        is_prunable: false,
    });
    let status = cluster.expect_diagnoses(0, &[HistoryGap], &[]);
    assert_eq!((&*status.phase, status.can_vote), ("recovering", true));

    cluster.validators[0].status.history_gap.as_mut().unwrap().is_prunable = true;
    cluster.expect_diagnoses(0, &[], &[HistoryGap]);
}

#[test]
fn low_disk_and_aggregation_lag_are_warnings() {
    let mut cluster = Cluster::new();
    cluster.validators[0].state.is_disk_low = true;
    cluster.validators[0].status.aggregation_lag_seconds = 90;
    cluster.expect_diagnoses(0, &[], &[LowDisk, AggregationLag]);
}

#[test]
fn stall_names_the_first_stage_that_the_next_height_has_not_passed() {
    let stages =
        ["has not ordered", "ordering votes", "no prover", "finality votes", "no peer has sent"];
    for (passed_count, expected) in stages.into_iter().enumerate() {
        let mut cluster = Cluster::new();
        let NodeStatus { heights, stalled_ms, .. } = &mut cluster.validators[0].status;
        *stalled_ms = 4000;
        let heights = [
            &mut heights.ordered,
            &mut heights.committed,
            &mut heights.proved,
            &mut heights.highest_certified,
        ];
        heights.into_iter().take(passed_count).for_each(|height| *height = Height(1));
        assert_mentions(&cluster.expect_diagnoses(0, &[], &[Stalled]), expected);
    }
}

#[test]
fn idle_validator_reports_the_stall_of_its_peers() {
    let mut cluster = Cluster::new();
    cluster.validators[4..].iter_mut().for_each(|peer| peer.state.is_stalled = true);
    cluster.expect_diagnoses(0, &[], &[Stalled]);
}

fn generate_number() -> impl Strategy<Value = u64> {
    prop_oneof![Just(0), Just(u64::MAX), Just(START_UNIX_MS), any::<u64>()]
}

proptest! {
    #[test]
    fn two_faulty_peers_cannot_cause_a_critical_diagnosis_or_implicate_an_honest_validator(
        [unix_ms, monotonic_ms, echo_ms, height] in [(); 4].map(|()| generate_number()),
        [is_banned, is_paused, has_duplicate_key, is_stalled] in any::<[bool; 4]>(),
    ) {
        let mut cluster = Cluster::new();
        cluster.exchange_reports();
        let state = ReportedState { is_stalled, ..Default::default() };
        let report = Report { state, finalized_height: Height(height) };
        let suspicion = Suspicion { is_banned, is_paused, has_duplicate_key };
        let message = Message { report, suspicion, unix_ms, monotonic_ms, echo_ms: Some(echo_ms) };
        (5..7).for_each(|from| cluster.deliver_message(ValidatorIndex(from), 0, message));

        let status = cluster.get_status(0);
        prop_assert_eq!(status.find_critical_problem(), None);
        prop_assert_eq!((status.clock.offset_ms, status.heights.highest_certified), (0, Height(0)));
        prop_assert!(status.validators.impaired.iter().all(|entry| entry.validator.0 >= 5));
        cluster.expect_diagnoses(0, &[], &[]);
    }
}

#[test]
fn resumed_validator_blames_no_peer_until_it_has_had_time_to_hear_from_them() {
    let mut cluster = Cluster::new();
    cluster.exchange_reports();
    cluster.monotonic_ms += 60_000;
    assert_eq!(cluster.get_status(0).problems, []);
    (1..7).for_each(|index| cluster.stop_validator(index));
    assert!(cluster.get_status(0).diagnoses[0].starts_with("Paused"));
    (0..2).for_each(|_| cluster.exchange_reports());
    assert_eq!(cluster.get_status(0).problems[0].kind, NoQuorum);
}

#[test]
fn recovery_that_cannot_end_names_the_remedy() {
    let mut cluster = Cluster::new();
    for wiped_count in 1..=3 {
        cluster.validators[wiped_count].state.phase = VotingPhase::Recovering;
        cluster.exchange_reports();
        for index in [0, 1] {
            let text = cluster.get_status(index).diagnoses.concat();
            assert_eq!(text.contains("put back the data_dir"), wiped_count == 3, "{text}");
        }
    }
}
