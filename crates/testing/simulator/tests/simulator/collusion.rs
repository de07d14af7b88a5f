//! Attacks that once broke a bound, each as a strategy of the colluders. All times are simulated.

use clap::ValueEnum;
use silverbrook_adversary::Kind;
use silverbrook_simulator::{
    DELAY_BOUND_MS, Fault, Objective, Report, Scenario, TERM_DELAY_BOUND_MS, run_scenario,
    search_strategies,
};

use crate::support::{check_seeds, is_within_bound};

const ONSET_MS: u64 = 3000;

/// Clients stay with an honest validator that holds their request, so no failover hides a delay.
fn create_scenario(
    seed: u64,
    validator_count: u16,
    leader_count: usize,
    strategy: &str,
) -> Scenario {
    let mut scenario = (Scenario::new(seed, validator_count).with_uneven_load())
        .with_adversaries(Kind::Colluding, ONSET_MS)
        .with_faulty_leaders(leader_count);
    scenario.collusion = format!("complains=1,{strategy}").parse().unwrap();
    scenario.workload.retries_accepted_requests = false;
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (ONSET_MS, 12_000);
    scenario
}

fn run_fault_free(scenario: &Scenario) -> Report {
    run_scenario(&Scenario { adversaries: Vec::new(), ..scenario.clone() }).unwrap()
}

fn create_light_attack(kind: Kind, seed: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, 16).with_uneven_load().with_attack(kind);
    (scenario.prover.proof_bytes, scenario.workload.end_ms) = (64, 10_000);
    scenario.workload.retries_accepted_requests = false;
    match kind {
        Kind::InconsistentShards | Kind::JunkShards | Kind::SilentRelay => {
            scenario.with_sharded_proofs()
        }
        _ => scenario,
    }
}

#[test]
fn no_kind_of_adversary_exceeds_the_bound_or_replaces_an_honest_leader() {
    let kinds = Kind::value_variants();
    let create_scenario = |index: u64| {
        create_light_attack(kinds[index as usize % kinds.len()], index / kinds.len() as u64)
    };
    check_seeds(kinds.len() as u64, create_scenario, |scenario, report| {
        // P8 covers the members whose own validator is honest.
        let mut report = report.clone();
        report.samples.retain(|sample| {
            scenario.adversaries.iter().all(|faulty| faulty.machine != usize::from(sample.member))
        });
        is_within_bound(scenario, &report)
    });
}

fn assert_no_honest_leader_is_replaced(kind: Kind, seed: u64) {
    let report = run_scenario(&create_light_attack(kind, seed)).unwrap();
    let count = report.honest_replacement_count;
    assert_eq!(count, 0, "an honest leader was replaced: {kind}, seed {seed}: {report}");
}

/// On each seed, a faulty leader leaves honest validators behind or with a vote in its last round.
#[test]
fn honest_successor_of_a_faulty_leader_keeps_its_term() {
    assert_no_honest_leader_is_replaced(Kind::Flood, 26);
    for seed in [58, 119, 137, 149, 233, 299] {
        assert_no_honest_leader_is_replaced(Kind::Colluding, seed);
    }
}

#[test]
fn honest_successor_keeps_its_term_while_a_voter_catches_up_past_silent_peers() {
    assert_no_honest_leader_is_replaced(Kind::Colluding, 208);
}

#[test]
fn certified_height_is_proved_again_if_its_only_holder_withholds_the_proof() {
    let create_scenario = |seed| {
        let mut scenario =
            create_scenario(seed, 7, 1, "certificate_delay_ms=250,withholds_answers=1");
        scenario.adversaries.truncate(1);
        for machine in scenario.list_leaders().split_off(1) {
            scenario
                .faults
                .extend([(5000, Fault::PowerLoss(machine)), (5100, Fault::Restart(machine))]);
        }
        scenario
    };
    check_seeds(10, create_scenario, |_, report| report.get_percentile_ms(100) < 4000);
}

#[test]
fn certified_height_is_proved_again_if_all_its_holders_crash() {
    let create_scenario = |seed| {
        let mut scenario = Scenario::new(seed, 7);
        let (leader, loss_ms) = (scenario.find_first_leader(), 3000 + 3 * seed);
        for machine in 0..7 {
            scenario.faults.push((loss_ms, Fault::PowerLoss(machine)));
            scenario.faults.push((loss_ms + 100, Fault::Restart(machine)));
        }
        // The leader finalizes first. It shows its certificate, and crashes before it serves the proof.
        scenario.faults.push((loss_ms + 350, Fault::Crash(leader)));
        scenario.workload.end_ms = loss_ms + 2000;
        scenario
    };
    check_seeds(100, create_scenario, |_, report| report.get_percentile_ms(100) < 4000);
}

#[test]
fn leader_cannot_raise_its_limits_by_delaying_proofs() {
    for delay_ms in [200, 400, 800] {
        let strategy = format!(
            "proof_broadcast_delay_ms={delay_ms},withholds_answers=1,claimed_timeout_ms=60000"
        );
        check_seeds(4, |seed| create_scenario(seed, 16, 1, &strategy), is_within_bound);
    }
}

#[test]
fn unproved_work_of_a_faulty_leader_does_not_replace_its_successor() {
    let strategy = "stall_after_ms=1000,own_filler_rate=110000,withholds_answers=1";
    check_seeds(4, |seed| create_scenario(seed, 16, 2, strategy), is_within_bound);
}

#[test]
fn provers_that_claim_capacity_and_then_stall_do_not_replace_an_honest_leader() {
    for (undelayed_count, delay_ms) in [(0, 60_000), (1, 60_000), (3, 100)] {
        let strategy = format!(
            "reassigns_proof_signers=1,stall_after_ms=4000,withholds_answers=1,claimed_timeout_ms=1,\
             undelayed_proof_count={undelayed_count},prover_delay_ms={delay_ms}"
        );
        let create_scenario =
            |seed| create_scenario(seed, 52, 1, &strategy).with_uneven_machines(8);
        check_seeds(2, create_scenario, is_within_bound);
    }
}

#[test]
fn filler_requests_raise_the_delay_only_to_the_bound_of_the_largest_allowance() {
    const DEADLINE_MS: u64 = 3000;
    for (leader_count, strategy) in [
        (1, "own_filler_rate=40000,request_delay_ms=60000"),
        (2, "stall_after_ms=1000,own_filler_rate=110000,withholds_answers=1"),
    ] {
        check_seeds(
            4,
            |seed| create_scenario(seed, 16, leader_count, strategy),
            |_, report| {
                report.term == leader_count as u64
                    && report.get_percentile_ms(100) <= DEADLINE_MS / 2 + report.term * DEADLINE_MS
            },
        );
    }
}

#[test]
fn filler_requests_excuse_no_delay_of_a_request_within_its_fair_share() {
    let strategy = "own_filler_rate=40000,request_delay_ms=5000";
    check_seeds(4, |seed| create_scenario(seed, 16, 1, strategy), is_within_bound);
}

#[test]
fn batch_that_only_one_validator_receives_does_not_hide_censorship() {
    let strategy = "victim_percent=10,victim_delay_ms=60000,sends_decoy_batches=1";
    for requests_per_second in [1, 40] {
        for (seed_count, proof_bytes) in [(6, None), (20, Some(64))] {
            let create_scenario = |seed| {
                let mut scenario = create_scenario(seed, 16, 1, strategy);
                scenario.workload.requests_per_second = requests_per_second;
                scenario.prover.proof_bytes = proof_bytes.unwrap_or(scenario.prover.proof_bytes);
                scenario
            };
            check_seeds(seed_count, create_scenario, is_within_bound);
        }
    }
}

#[test]
fn different_reports_to_each_follower_do_not_replace_an_honest_leader() {
    for strategy in [
        "report_operation_count=1024,small_report_percent=20",
        "report_operation_count=1024,report_recipient_count=2",
    ] {
        let create_scenario = |seed| {
            let mut scenario = create_scenario(seed, 31, 0, strategy);
            scenario.workload.end_ms = 7000;
            scenario
        };
        check_seeds(2, create_scenario, is_within_bound);
    }
}

#[test]
fn equal_or_equivocated_reports_with_false_notices_do_not_replace_an_honest_leader() {
    for (is_equal, operation_count) in [(1, 1), (1, 1024), (0, 30)] {
        let strategy = format!(
            "sends_equal_reports={is_equal},report_operation_count={operation_count},\
             sends_false_notices=1,withholds_answers=1,filler_rate=10000"
        );
        let create_scenario = |seed| {
            let mut scenario = create_scenario(seed, 16, 0, &strategy);
            scenario.prover.proof_bytes = 64;
            scenario
        };
        check_seeds(4, create_scenario, |scenario, report| {
            is_within_bound(scenario, report)
                && (is_equal == 0 || report.messages.contains_key("report_response"))
        });
    }
}

#[test]
fn collectors_that_serve_only_the_leader_do_not_replace_it() {
    let create_scenario = |seed| {
        let mut scenario = create_scenario(seed, 40, 0, "certifies_only_to_leader=1");
        // Only colluders have more threads than the leader, so every collector is one.
        let faulty: Vec<_> = scenario.adversaries.iter().map(|faulty| faulty.machine).collect();
        scenario.small_machines = (0..40).filter(|machine| !faulty.contains(machine)).collect();
        (scenario.prover.proof_bytes, scenario.workload.end_ms) = (64, 20_000);
        scenario
    };
    check_seeds(3, create_scenario, |scenario, report| {
        let limit_ms = run_fault_free(scenario).get_percentile_ms(50) * 5 / 4;
        is_within_bound(scenario, report) && report.get_percentile_ms(50) <= limit_ms
    });
}

#[test]
fn pulls_from_one_voter_while_the_faulty_abstain_do_not_replace_an_honest_leader() {
    let create_scenario = |seed| {
        let mut scenario = create_scenario(seed, 100, 0, "pull_flood_ms=1000,withholds_votes=1");
        scenario.workload.end_ms = 7000;
        scenario
    };
    check_seeds(2, create_scenario, is_within_bound);
}

#[test]
fn false_proved_heights_at_most_double_the_bandwidth() {
    check_seeds(
        2,
        |seed| create_scenario(seed, 16, 0, "false_proved_height_count=8"),
        |scenario, report| {
            let limit = 2 * run_fault_free(scenario).median_kilobits_per_second;
            is_within_bound(scenario, report) && report.median_kilobits_per_second <= limit
        },
    );
}

/// Every client uses one follower, and three of its guests offer more than the batches hold.
#[test]
fn guests_that_flood_a_validator_delay_neither_its_member_nor_its_other_guests() {
    let create_scenario = |seed| {
        let mut scenario = Scenario::new(seed, 16);
        let workload = &mut scenario.workload;
        (workload.greedy_member_count, workload.requests_per_second, workload.end_ms) =
            (3, 320, 6000);
        scenario.workload.only_machine = Some(usize::from(scenario.find_first_leader() == 0));
        (scenario.config.max_batch_operations, scenario.prover.proof_bytes) = (2048, 64);
        scenario
    };
    check_seeds(3, create_scenario, is_within_bound);
}

#[test]
fn reports_that_bypass_the_successor_of_a_stalled_leader_do_not_replace_it() {
    let strategy = "request_delay_ms=5000,report_operation_count=1";
    check_seeds(6, |seed| create_scenario(seed, 16, 1, strategy), is_within_bound);
}

#[test]
fn premature_requests_do_not_make_the_leader_refuse_a_reported_one() {
    let strategy = "premature_request_count=2,report_operation_count=1";
    check_seeds(4, |seed| create_scenario(seed, 16, 0, strategy), is_within_bound);
}

#[test]
fn replacing_queued_requests_at_most_doubles_the_memory() {
    check_seeds(
        2,
        |seed| create_scenario(seed, 16, 0, "premature_request_count=64"),
        |scenario, report| {
            report.max_replica_bytes <= 2 * run_fault_free(scenario).max_replica_bytes
        },
    );
}

#[test]
fn unsolicited_proofs_do_not_displace_those_that_the_leader_asked_for() {
    for (large_count, max_proofs_per_batch) in [(10, 3), (130, 2)] {
        let create_scenario = |seed| {
            let mut scenario = create_scenario(seed, 130, 0, "sends_mismatched_proofs=1")
                .with_large_machines(large_count);
            scenario.workload.end_ms = 6000;
            scenario
        };
        check_seeds(2, create_scenario, |scenario, report| {
            is_within_bound(scenario, report)
                && report.proof_count < max_proofs_per_batch * report.batch_count
        });
    }
}

/// The checkers fail if an honest validator mutes another.
#[test]
fn large_proofs_of_the_most_frequent_batches_mute_no_honest_prover() {
    let create_scenario = |seed| {
        let mut scenario = Scenario::new(seed, 7);
        (scenario.config.batch_interval_ms, scenario.prover.base_ms) = (0, 20);
        (scenario.prover.proof_bytes, scenario.workload.requests_per_second) = (300_000, 40);
        scenario
    };
    check_seeds(2, create_scenario, |_, report| report.batch_count > 200 && report.term == 0);
}

#[test]
fn leader_cannot_raise_the_batch_interval_by_outpacing_aggregation() {
    for (proof_bytes, end_ms) in [(None, 60_000), (Some(64), 150_000)] {
        let create_scenario = |seed| {
            let mut scenario =
                create_scenario(seed, 7, 1, "batch_interval_ms=5").with_large_machines(7);
            (scenario.prover.base_ms, scenario.workload.requests_per_second) = (30, 100);
            (scenario.aggregation.step_ms, scenario.aggregation.max_lag_ms) = (1000, 45_000);
            scenario.prover.proof_bytes = proof_bytes.unwrap_or(scenario.prover.proof_bytes);
            scenario.workload.end_ms = end_ms;
            scenario
        };
        check_seeds(2, create_scenario, is_within_bound);
    }
}

#[test]
fn false_completions_under_overload_do_not_replace_an_honest_leader() {
    let strategy = "request_delay_ms=5000,prover_delay_ms=60000,sends_false_completions=1,\
                    sends_mismatched_proofs=1,filler_rate=110000";
    check_seeds(8, |seed| create_scenario(seed, 16, 1, strategy), is_within_bound);
}

#[test]
fn shards_that_never_decode_delay_no_request_beyond_the_bound() {
    check_seeds(
        2,
        |seed| create_scenario(seed, 16, 1, "undecodable_kilobytes=4000"),
        is_within_bound,
    );
}

#[test]
fn forwards_to_followers_at_most_double_their_bandwidth() {
    let create_scenario = |seed| {
        let mut scenario = create_scenario(seed, 31, 0, "expired_forward_rate=64");
        scenario.prover.proof_bytes = 390_000;
        scenario
    };
    check_seeds(1, create_scenario, |scenario, report| {
        report.median_kilobits_per_second <= 2 * run_fault_free(scenario).median_kilobits_per_second
    });
}

#[test]
fn latency_recovers_within_three_seconds_after_every_machine_pauses_for_one() {
    let create_scenario = |seed| {
        let mut scenario =
            Scenario::new(seed, 100).with_uneven_machines(32).with_validator_weight(4);
        scenario
            .faults
            .extend((0..100).map(|machine| (3000, Fault::Pause { machine, duration_ms: 1000 })));
        scenario.workload.requests_per_second = 500;
        (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (7000, 9000);
        scenario
    };
    check_seeds(2, create_scenario, |_, report| report.get_percentile_ms(99) < 600);
}

#[test]
fn search_finds_a_longer_delay_than_that_of_honest_validators_and_none_beyond_the_bound() {
    let scenario = create_scenario(0, 7, 1, "");
    let fault_free_ms = run_fault_free(&scenario).get_percentile_ms(99);
    let worst = search_strategies(&[scenario], Objective::Delay, 2).swap_remove(0);
    let delay_ms =
        worst.result.unwrap_or_else(|(_, violation)| panic!("{}: {violation}", worst.parameters));
    let expected_ms = 3 * fault_free_ms..=DELAY_BOUND_MS + TERM_DELAY_BOUND_MS;
    assert!(expected_ms.contains(&delay_ms), "{}: {delay_ms} ms", worst.parameters);
}
