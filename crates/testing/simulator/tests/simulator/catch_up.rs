//! Validators that return after a long partition, while the ledger goes on.

use silverbrook_simulator::{Direction, Fault, Scenario};

use crate::support::check_seeds;

const PARTITION_START_MS: u64 = 3000;
const PARTITION_MS: u64 = 60_000;

/// Three followers of 16 validators miss several hundred heights, whose proofs their peers keep.
fn create_lag_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, 16);
    let heal_ms = PARTITION_START_MS + PARTITION_MS;
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (heal_ms, heal_ms + 30_000);
    scenario.workload.requests_per_second = 200;
    scenario.proof_retention = 10_000;
    let leader = scenario.find_first_leader();
    let isolated = (1..=3).map(|offset| (leader + offset) % 16).collect();
    let partition = Fault::Partition { isolated, direction: Direction::Both, closes_links: true };
    scenario.faults = vec![(PARTITION_START_MS, partition), (heal_ms, Fault::Heal)];
    scenario
}

#[test]
#[ignore = "known failure: it pulls every missing proof, although peers keep only unfinalized ones"]
fn validator_that_is_behind_pulls_at_most_one_proof_for_each_height() {
    check_seeds(2, create_lag_scenario, |_, report| {
        let pull_count = report.messages.get("proof_request").map_or(0, |&(count, _)| count);
        println!("{pull_count} pulls for {} heights", report.height);
        pull_count <= 3 * report.height
    });
}
