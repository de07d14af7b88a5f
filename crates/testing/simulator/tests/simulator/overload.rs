//! Members offer more than the batches hold.

use silverbrook_simulator::{Burst, Fault, Scenario, run_scenario};
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;

/// The encoding of a greedy member's request, which has no extension.
const REQUEST_BYTES: u64 = 26 * MAX_REQUEST_OPERATIONS as u64 + 100;

#[test]
fn forwarded_bytes_stay_within_twice_the_offered_bytes() {
    let mut scenario = Scenario::new(0, 40);
    // Two members offer 50 full requests a second, and batches hold 20.
    scenario.config.max_batch_operations = 2048;
    scenario.workload.greedy_member_count = 2;
    scenario.workload.requests_per_second = 1000;
    scenario.workload.retries_accepted_requests = false;
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (2000, 6000);
    let offered_bytes = 4 * 50 * REQUEST_BYTES;
    let report = run_scenario(&scenario).unwrap();
    let (_, forwarded_bytes) = report.messages["forward"];
    assert!(forwarded_bytes < 2 * offered_bytes, "{forwarded_bytes} bytes; {report}");
    assert!(report.term == 0 && report.get_percentile_ms(99) < 1000, "{report}");
}

#[test]
fn leader_that_cuts_a_backlog_at_the_largest_proof_is_not_replaced() {
    let mut scenario = Scenario::new(0, 7);
    // A proof holds a quarter of the operations that a batch may have, and provers keep up.
    scenario.prover.max_operation_count = scenario.config.max_batch_operations / 4;
    scenario.prover.per_operation_us = 5;
    scenario.workload.greedy_member_count = 2;
    scenario.workload.requests_per_second = 350;
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (2000, 8000);
    let report = run_scenario(&scenario).unwrap();
    assert_eq!(report.term, 0, "{report}");
}

/// Gate G4. Clients that retry accepted requests make the greedy members guests of every validator.
#[test]
fn light_guests_keep_their_latency_while_heavy_members_fail_over_to_every_validator() {
    let create_scenario = |seed, greedy_member_count| {
        let mut scenario = Scenario::new(seed, 40);
        // Four members offer 40 full requests a second, and batches hold 20.
        scenario.config.max_batch_operations = 2048;
        // The greedy members wait for their own backlog.
        scenario.max_stall_ms = 25_000;
        scenario.workload.greedy_member_count = greedy_member_count;
        scenario.workload.requests_per_second = 400;
        (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (6000, 10_000);
        let leader = scenario.list_leaders()[0];
        let followers = scenario.small_machines.iter().filter(|&&machine| machine != leader);
        scenario.faults = followers.take(4).map(|&machine| (1000, Fault::Crash(machine))).collect();
        scenario
    };
    crate::support::check_seeds(
        4,
        |seed| create_scenario(seed, 4),
        |scenario, report| {
            let steady = run_scenario(&create_scenario(scenario.seed, 0)).unwrap();
            let p99s_ms = [&steady, report].map(|report| report.get_worst_member_p99_ms());
            println!("the worst light member's p99 goes from {p99s_ms:?} ms");
            report.term == 0 && p99s_ms[1] <= 2 * p99s_ms[0]
        },
    );
}

/// A control cycle: after 4 idle seconds, one member sends its third of 120,000 transfers within 100 ms.
#[test]
fn burst_of_one_member_after_an_idle_period_is_not_paced_by_its_window() {
    let create_scenario = |seed, member_zipf_exponent| {
        let mut scenario = Scenario::new(seed, 128).with_large_machines(128);
        let workload = &mut scenario.workload;
        (workload.idle_ms, workload.measure_from_ms, workload.end_ms) = (1500..5500, 5500, 5600);
        (workload.requests_per_second, workload.operations_per_request) = (400, 1);
        (workload.member_zipf_exponent, workload.retries_accepted_requests) =
            (member_zipf_exponent, false);
        workload.burst = Burst {
            period_ms: 5500..5600,
            member_count: 128,
            operations_per_request: 1000,
            is_excess: false,
        };
        scenario.prover.proof_bytes = 64;
        scenario
    };
    crate::support::check_seeds(
        3,
        |seed| create_scenario(seed, 20.0),
        |scenario, uneven| {
            let even = run_scenario(&create_scenario(scenario.seed, 0.0)).unwrap();
            let times_ms =
                [&even, uneven].map(|report| report.stages.find_max_cut_ms(5500..).unwrap());
            println!("even and uneven members wait up to {times_ms:?} ms for a cut");
            // Credit takes one round trip of up to 60 ms, and the rest of the burst one acknowledgement.
            times_ms[1] <= times_ms[0] + 150
        },
    );
}
