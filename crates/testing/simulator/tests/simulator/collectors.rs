//! Site collectors that fail or lie (rules F5 and R6). All times are simulated.

use silverbrook_adversary::Kind;
use silverbrook_simulator::{Fault, Report, Scenario, run_scenario};

use crate::support::{check_seeds, is_within_bound};

const VALIDATOR_COUNT: u16 = 64;
const ONSET_MS: u64 = 8000;
const SETTLING_MS: u64 = 3000;

/// Only faulty validators have large machines, so at the onset every collector is faulty.
fn create_scenario(seed: u64, kind: Kind, strategy: &str) -> Scenario {
    let mut scenario = (Scenario::new(seed, VALIDATOR_COUNT).with_uneven_load())
        .with_adversaries(kind, ONSET_MS)
        .with_faulty_leaders(0);
    scenario.collusion = format!("complains=1,{strategy}").parse().unwrap();
    let faulty: Vec<_> = scenario.adversaries.iter().map(|faulty| faulty.machine).collect();
    let machines = 0..usize::from(VALIDATOR_COUNT);
    scenario.small_machines = machines.filter(|machine| !faulty.contains(machine)).collect();
    scenario.workload.retries_accepted_requests = false;
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (4000, 15_000);
    scenario.prover.proof_bytes = 64;
    scenario
}

/// No leader is replaced, P8 holds, and the median latency settles within a quarter of that after a
/// crash of the same validators.
fn check_attack(kind: Kind, strategy: &str) {
    let is_expected = |scenario: &Scenario, report: &Report| {
        let crashes = scenario.adversaries.iter().map(|it| (ONSET_MS, Fault::Crash(it.machine)));
        let (adversaries, faults) = (Vec::new(), crashes.collect());
        let crashed = run_scenario(&Scenario { adversaries, faults, ..scenario.clone() }).unwrap();
        let [actual_ms, reference_ms] = [report, &crashed]
            .map(|report| report.get_period_percentile_ms(ONSET_MS + SETTLING_MS.., 50));
        println!("the settled median is {actual_ms} ms, and {reference_ms} ms after a crash");
        is_within_bound(scenario, report)
            && crashed.honest_replacement_count == 0
            && 4 * actual_ms <= 5 * reference_ms
    };
    check_seeds(3, |seed| create_scenario(seed, kind, strategy), is_expected);
}

#[test]
fn silent_collectors_are_replaced_while_every_honest_vote_is_needed() {
    check_attack(Kind::Colluding, "withholds_votes=1");
}

#[test]
fn collectors_that_omit_voters_are_replaced_while_every_honest_vote_is_needed() {
    check_attack(Kind::Colluding, "omitted_voter_period=2");
    check_attack(Kind::Colluding, "omitted_voter_period=4");
}

#[test]
fn collectors_that_omit_voters_and_repeat_an_old_certificate_are_replaced() {
    check_attack(Kind::Colluding, "omitted_voter_period=2,repeats_certificates=1");
}

#[test]
fn collectors_that_send_their_sums_after_the_repeated_votes_are_replaced() {
    check_attack(Kind::Colluding, "sum_delay_ms=300");
}

#[test]
fn leader_that_repeats_a_collector_in_its_plan_has_no_honest_validator_paused() {
    let create_attack = |seed| {
        let mut scenario = (Scenario::new(seed, 100).with_uneven_load())
            .with_adversaries(Kind::Colluding, 0)
            .with_faulty_leaders(1);
        scenario.collusion = "repeats_collectors=1".parse().unwrap();
        (scenario.workload.end_ms, scenario.prover.proof_bytes) = (8000, 64);
        scenario
    };
    check_seeds(2, create_attack, |_, report| report.honest_replacement_count == 0);
}

#[test]
fn collectors_that_send_invalid_sums_are_replaced_while_every_honest_vote_is_needed() {
    check_attack(Kind::Colluding, "sends_invalid_sums=1");
}

#[test]
fn collectors_that_send_sums_but_no_certificates_are_replaced() {
    check_attack(Kind::Colluding, "certifies_only_to_leader=1");
}

#[test]
fn invalid_votes_in_every_part_delay_no_later_batch() {
    check_attack(Kind::BadVotes, "");
}

/// A voter sends two votes to two collectors. Each sends it a proposal, a QC and a finality certificate.
#[test]
fn votes_and_certificates_per_batch_are_at_most_ten_per_validator_and_a_constant_for_sums() {
    for validator_count in [100, 200] {
        let mut scenario = Scenario::new(0, validator_count);
        (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (6000, 8000);
        scenario.prover.proof_bytes = 64;
        let report = run_scenario(&scenario).unwrap();
        assert!(report.batch_count >= 20, "{report}");
        let expected = 2 * u64::from(validator_count - 1)..=10 * u64::from(validator_count) + 400;
        assert!(expected.contains(&report.count_votes_per_batch()), "{report}");
    }
}

/// No vote is repeated, so the leader cannot tell these collectors from slow voters.
#[test]
fn collectors_that_delay_their_sums_less_than_a_repeat_replace_no_leader() {
    for strategy in ["sum_delay_ms=100", "sum_delay_ms=200"] {
        check_seeds(2, |seed| create_scenario(seed, Kind::Colluding, strategy), is_within_bound);
    }
}

/// Their parts forward directly after one timeout.
#[test]
fn collectors_that_delay_or_drop_merged_requests_replace_no_leader() {
    for strategy in ["merge_delay_ms=200", "merge_delay_ms=400", "merge_delay_ms=60000"] {
        let is_expected = |scenario: &Scenario, report: &Report| {
            let count_messages = |kind| report.messages.get(kind).map_or(0, |&(count, _)| count);
            is_within_bound(scenario, report)
                && count_messages("part_forward") > 0
                && count_messages("forward") > 0
        };
        let create_attack = |seed| {
            let mut scenario = create_scenario(seed, Kind::Colluding, strategy);
            scenario.config.tuning.pacing.merge_request_rate = 0;
            scenario
        };
        check_seeds(2, create_attack, is_expected);
    }
}

#[test]
fn small_leader_gets_under_half_as_many_forwards_as_there_are_requests() {
    let mut scenario = Scenario::new(0, VALIDATOR_COUNT).with_large_machines(24);
    scenario.small_machines.push(scenario.find_first_leader());
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (4000, 5000);
    (scenario.workload.requests_per_second, scenario.workload.operations_per_request) = (5000, 1);
    scenario.prover.proof_bytes = 64;
    let report = run_scenario(&scenario).unwrap();
    let counts = ["forward", "merged_forward"].map(|kind| report.messages.get(kind));
    let forward_count: u64 = counts.into_iter().flatten().map(|&(count, _)| count).sum();
    assert!(2 * forward_count < 5000, "{forward_count} forwards: {report}");
}
