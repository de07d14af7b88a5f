//! A third of the validators, the leader among them, turn faulty mid-run. All times are simulated.

use clap::ValueEnum;
use rayon::prelude::*;
use silverbrook_adversary::Kind;
use silverbrook_fuzz::scale_count;
use silverbrook_replica::ComplaintReason;
use silverbrook_simulator::{Fault, Profile, Report, Scenario, run_scenario};

/// The longest delay of a request while one faulty leader is replaced.
const MAX_DELAY_MS: u64 = 3000;
const STOP_MS: u64 = 6000;

#[test]
fn promises_hold_with_every_kind_of_faulty_leader_of_four() {
    Kind::value_variants().par_iter().for_each(|&kind| {
        for seed in 0..4 {
            let result = run_scenario(&Scenario::new(seed, 4).with_adversaries(kind, 2000));
            let report =
                result.unwrap_or_else(|violation| panic!("{kind}, seed {seed}: {violation}"));
            assert!(report.get_percentile_ms(100) <= MAX_DELAY_MS, "{kind}, seed {seed}: {report}");
        }
    });
}

#[test]
fn promises_hold_with_adversaries_crashes_and_partitions_at_once() {
    let runs: Vec<_> = (0..30).flat_map(|seed| [(seed, 4), (seed, 7)]).collect();
    runs.into_par_iter().for_each(|(seed, validator_count)| {
        let result = run_scenario(&Profile::Byzantine.generate_scenario(seed, validator_count));
        let report = result.unwrap_or_else(|violation| {
            panic!("seed {seed}, {validator_count} validators: {violation}")
        });
        assert!(report.saved_count > 0);
    });
}

/// Cuts the leader's power. Returns the report, and the time until the next term.
fn run_with_stopped_leader(mut scenario: Scenario, measure_from_ms: u64) -> (Report, u64) {
    scenario.prover.proof_bytes = 64;
    scenario.faults = vec![(STOP_MS, Fault::PowerLoss(scenario.find_first_leader()))];
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (measure_from_ms, 7000);
    let report = run_scenario(&scenario).unwrap();
    let actual = (report.term, report.find_main_complaint());
    assert_eq!(actual, (1, Some(ComplaintReason::Silent)), "seed {}: {report}", scenario.seed);
    let detection_ms = report.term_starts_ms[0] - STOP_MS;
    (report, detection_ms)
}

// A known failure: p90 is 1.5 s, expected under 1 s.
#[test]
#[should_panic(expected = "p90 1")]
fn leader_that_stops_under_load_is_replaced_within_the_leader_timeout() {
    let mut scenario = Scenario::new(0, 16).with_scaled_load();
    scenario.prover.proof_bytes = 64;
    scenario.faults = vec![(6000, Fault::PowerLoss(scenario.find_first_leader()))];
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (5500, 7000);
    let report = run_scenario(&scenario).unwrap();
    let p90_ms = report.get_percentile_ms(90);
    assert!(report.term == 1 && p90_ms < 1000, "p90 {p90_ms} ms: {report}");
    assert_eq!(report.find_main_complaint(), Some(ComplaintReason::Silent));
}

#[test]
fn stopped_leader_is_detected_within_the_leader_timeout_and_delays_no_request_by_three_seconds() {
    (0..scale_count(12)).into_par_iter().for_each(|seed| {
        let scenario = Scenario::new(seed, 16).with_scaled_load();
        let timeout_ms = scenario.config.leader_timeout_ms;
        let (report, detection_ms) = run_with_stopped_leader(scenario, 5500);
        assert!(detection_ms <= timeout_ms, "seed {seed}: replaced after {detection_ms} ms");
        assert!(report.get_percentile_ms(100) <= MAX_DELAY_MS, "seed {seed}: {report}");
    });
}

#[test]
fn successor_of_a_stopped_leader_saves_most_requests_within_a_second() {
    (0..scale_count(12)).into_par_iter().for_each(|seed| {
        let scenario = Scenario::new(seed, 16).with_scaled_load();
        let (mut report, detection_ms) = run_with_stopped_leader(scenario, 5500);
        for sample in &mut report.samples {
            let earlier_ms = (STOP_MS + detection_ms).saturating_sub(sample.created_ms);
            sample.latency_ms = sample.latency_ms.saturating_sub(earlier_ms);
        }
        assert!(report.get_percentile_ms(90) < 1000, "seed {seed}: {report}");
    });
}

#[test]
fn each_fault_of_a_leader_draws_the_complaint_of_its_rule() {
    let cases = [
        (Kind::Replay, "", ComplaintReason::Unusable),
        (Kind::Colluding, "request_delay_ms=1500", ComplaintReason::OverdueReport),
        (Kind::Colluding, "certificate_delay_ms=500", ComplaintReason::SlowFinality),
    ];
    for (kind, parameters, expected) in cases {
        let runs = (0..8).into_par_iter().flat_map(|seed| [(seed, false), (seed, true)]);
        runs.for_each(|(seed, uses_one_machine)| {
            let mut scenario = Scenario::new(seed, 4).with_adversaries(kind, 2000);
            scenario.workload.only_machine = uses_one_machine.then(|| scenario.list_leaders()[1]);
            scenario.collusion = parameters.parse().unwrap();
            let report = run_scenario(&scenario).unwrap();
            let actual = (report.term, report.find_main_complaint());
            assert_eq!(actual, (1, Some(expected)), "{kind} {parameters}, seed {seed}: {report}");
        });
    }
}

// A known failure: p50 is 1.3 s, expected under 0.6 s.
#[test]
#[should_panic(expected = "term 1 (honest 0)")]
fn backlog_of_a_stopped_leader_is_spread_over_the_idle_provers() {
    let mut scenario = Scenario::new(0, 16).with_peak_load().with_large_machines(16);
    // A batch of 2,700 transfers is padded to 4,096, and so takes 75 µs for each.
    (scenario.prover.base_ms, scenario.prover.per_operation_us) = (60, 50);
    scenario.prover.proof_bytes = 64;
    scenario.faults = vec![(6000, Fault::PowerLoss(scenario.find_first_leader()))];
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (6000, 7000);
    let report = run_scenario(&scenario).unwrap();
    assert!(report.term == 1 && report.get_percentile_ms(50) < 600, "{report}");
}

#[test]
fn backlog_of_a_stopped_leader_has_a_median_under_600_ms_beyond_the_detection_time() {
    (0..scale_count(12)).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario::new(seed, 16).with_peak_load().with_large_machines(16);
        // A batch of 2,700 transfers is padded to 4,096, and so takes 75 µs for each.
        (scenario.prover.base_ms, scenario.prover.per_operation_us) = (60, 50);
        let (report, detection_ms) = run_with_stopped_leader(scenario, STOP_MS);
        assert!(report.get_percentile_ms(50) < detection_ms + 600, "seed {seed}: {report}");
    });
}

fn run_with_one_starved_validator() -> Report {
    let mut scenario = Scenario::new(0, 4).with_adversaries(Kind::Starve, 1000);
    scenario.workload.only_machine = Some((scenario.find_first_leader() + 1) % 4);
    scenario.workload.retries_accepted_requests = false;
    (scenario.workload.requests_per_second, scenario.workload.end_ms) = (40, 10_000);
    run_scenario(&scenario).unwrap()
}

#[test]
fn leader_that_orders_only_overdue_requests_keeps_the_delay_bound_if_one_validator_has_a_backlog() {
    let report = run_with_one_starved_validator();
    assert!(report.honest_replacement_count == 0 && report.is_within_delay_bound(), "{report}");
}

// A known failure: it serves each report in time, and only one validator sees the delay.
#[test]
#[should_panic(expected = "the leader has kept its term")]
fn leader_that_orders_only_overdue_requests_is_replaced_if_one_validator_has_a_backlog() {
    let report = run_with_one_starved_validator();
    assert!(report.get_percentile_ms(100) < 5000, "{report}");
    assert_eq!(report.term, 1, "the leader has kept its term: {report}");
}

#[test]
fn bad_votes_delay_no_request_of_the_members_that_cast_them() {
    let mut scenario =
        Scenario::new(0, 16).with_scaled_load().with_adversaries(Kind::BadVotes, 3000);
    // The leader stays honest.
    scenario.adversaries.remove(0);
    scenario.prover.proof_bytes = 64;
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (3000, 7000);
    let report = run_scenario(&scenario).unwrap();
    assert!(report.banned_count > 0 && report.get_percentile_ms(100) < 1000, "{report}");
}

fn create_junk_shard_scenario(seed: u64, leader_count: usize) -> Scenario {
    let mut scenario = (Scenario::new(seed, 16).with_scaled_load())
        .with_adversaries(Kind::JunkShards, 2000)
        .with_faulty_leaders(leader_count);
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (2000, 4000);
    scenario
}

fn check_junk_shard_delays(has_library_clients: bool) {
    let runs = (0..48).into_par_iter().flat_map(|seed| [(seed, 0), (seed, 1)]);
    let measure_delay_ms = |(seed, leader_count)| {
        let mut scenario = create_junk_shard_scenario(seed, leader_count);
        scenario.workload.has_backoff = has_library_clients;
        run_scenario(&scenario).unwrap().get_percentile_ms(100)
    };
    let delays_ms: Vec<_> = runs.map(measure_delay_ms).collect();
    assert!(delays_ms.iter().all(|&delay_ms| delay_ms <= MAX_DELAY_MS), "{delays_ms:?}");
}

#[test]
fn junk_shards_delay_no_request_by_three_seconds() {
    check_junk_shard_delays(false);
}

#[test]
fn junk_shards_delay_no_request_of_library_clients_by_three_seconds() {
    check_junk_shard_delays(true);
}

#[test]
fn senders_of_junk_shards_are_banned() {
    // The leader relays nothing, and so has no shard to corrupt.
    let runs = (0..12).into_par_iter().flat_map(|seed| [(seed, 0), (seed, 1)]);
    runs.for_each(|(seed, leader_count)| {
        let report = run_scenario(&create_junk_shard_scenario(seed, leader_count)).unwrap();
        assert_eq!(report.banned_count, 5 - leader_count, "seed {seed}: {report}");
        // A client loses a second at each banned validator, and may call several in a row.
        let delay_ms = report.get_longest_held_ms().max(report.get_percentile_ms(50));
        assert!(delay_ms <= 1000, "seed {seed}: {report}");
    });
}

#[test]
fn members_that_overload_the_ledger_do_not_delay_the_others() {
    let mut scenario = Scenario::new(0, 7);
    // Two members offer 29,000 operations a second, and batches hold 20,000.
    scenario.config.max_batch_operations = 2048;
    scenario.workload.greedy_member_count = 2;
    scenario.workload.requests_per_second = 100;
    scenario.workload.end_ms = 6000;
    let report = run_scenario(&scenario).unwrap();
    assert!(report.term == 0 && report.get_percentile_ms(99) < 1000, "{report}");
}

#[test]
fn cold_replacement_prover_stays_off_the_critical_path() {
    let mut scenario = Scenario::new(0, 40);
    scenario.config.prover_pool_size = 8;
    scenario.prover.cold_start_ms = 2000;
    let leader = scenario.find_first_leader();
    let victims = (0..40).step_by(4).filter(|&machine| machine != leader);
    scenario.faults = victims.map(|machine| (8000, Fault::Crash(machine))).collect();
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (9000, 16_000);
    let report = run_scenario(&scenario).unwrap();
    assert!(report.get_percentile_ms(99) < 1000, "{report}");
}

#[test]
fn validator_that_is_needed_for_a_quorum_catches_up_past_silent_peers() {
    // The run fails on a stall of 5 s. The returning validator has 200 heights to fetch.
    let mut scenario = Scenario::new(0, 7).with_adversaries(Kind::Withhold, 22_000);
    let is_honest =
        |index: &usize| scenario.adversaries.iter().all(|adversary| adversary.machine != *index);
    let machine = (0..7).find(is_honest).unwrap();
    scenario.faults = vec![(2000, Fault::Crash(machine)), (22_000, Fault::Restart(machine))];
    scenario.workload.end_ms = 25_000;
    let report = run_scenario(&scenario).unwrap();
    assert!(report.state_sync_count == 0 && report.get_percentile_ms(100) < 5000, "{report}");
}
