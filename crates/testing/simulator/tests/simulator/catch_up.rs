//! Validators that return after a long partition, while the ledger goes on.

use silverbrook_adversary::Kind;
use silverbrook_replica::ComplaintReason;
use silverbrook_simulator::{Case, CaseOptions, Direction, Fault, Scenario};

use crate::support::check_seeds;

const PARTITION_START_MS: u64 = 3000;
const PARTITION_MS: u64 = 60_000;

/// Three followers of 16 validators miss several hundred heights, whose proofs their peers keep.
fn create_lag_scenario(seed: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, 16);
    let heal_ms = PARTITION_START_MS + PARTITION_MS;
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (heal_ms, heal_ms + 30_000);
    scenario.workload.requests_per_second = 200;
    (scenario.proof_retention, scenario.has_state_sync) = (10_000, false);
    let leader = scenario.find_first_leader();
    let isolated = (1..=3).map(|offset| (leader + offset) % 16).collect();
    let partition = Fault::Partition { isolated, direction: Direction::Both, closes_links: true };
    scenario.faults = vec![(PARTITION_START_MS, partition), (heal_ms, Fault::Heal)];
    scenario
}

#[test]
fn validator_that_is_behind_pulls_at_most_one_proof_for_each_height() {
    check_seeds(2, create_lag_scenario, |_, report| {
        let pull_count = report.messages.get("proof_request").map_or(0, |&(count, _)| count);
        println!("{pull_count} pulls for {} heights", report.height);
        pull_count <= 3 * report.height
    });
}

/// The partition ends at 34 s, and half of the validators have 2 vCPUs.
#[test]
fn site_that_was_cut_off_under_the_peak_load_fetches_every_height_in_half_that_time() {
    let options = CaseOptions {
        large_machines: Some(8),
        library_clients: true,
        requests: 100,
        onset: 4,
        duration: 50,
        ..CaseOptions::new(16)
    };
    check_seeds(
        2,
        |seed| Case::Partition.create_scenario(&options, seed),
        |_, report| {
            println!("{} heights behind, until {} ms", report.max_height_lag, report.lag_end_ms);
            report.term == 0 && report.lag_end_ms < 34_000 + 15_000
        },
    );
}

/// With fast provers the ledger adds over 20 heights a second. The partition ends at 34 s.
#[test]
fn site_that_was_cut_off_under_the_peak_load_fetches_every_height_within_ten_seconds() {
    let options = CaseOptions {
        large_machines: Some(16),
        proof_percent: 40,
        library_clients: true,
        requests: 100,
        onset: 4,
        duration: 50,
        ..CaseOptions::new(16)
    };
    check_seeds(
        2,
        |seed| Case::Partition.create_scenario(&options, seed),
        |_, report| {
            println!("{} heights behind, until {} ms", report.max_height_lag, report.lag_end_ms);
            report.term == 0 && report.max_height_lag > 500 && report.lag_end_ms < 44_000
        },
    );
}

/// The slow validators and the faulty third together are the 1.5 `f` + 1 signers of rule L5.
#[test]
fn starved_validators_that_catch_up_do_not_help_a_faulty_third_to_replace_the_leader() {
    let create_scenario = |seed| {
        let mut scenario =
            create_lag_scenario(seed).with_adversaries(Kind::Colluding, 0).with_faulty_leaders(0);
        scenario.collusion = "complains=1".parse().unwrap();
        let is_follower = |&machine: &usize| {
            machine != scenario.find_first_leader()
                && scenario.adversaries.iter().all(|adversary| adversary.machine != machine)
        };
        let isolated: Vec<_> =
            scenario.small_machines.iter().copied().filter(is_follower).take(3).collect();
        let get_steal_percent = |machine| if isolated.contains(&machine) { 60 } else { 0 };
        scenario.steal_percents = (0..16).map(get_steal_percent).collect();
        // Validators that have just lost their links complain too, but nobody hears them.
        scenario.faults[0].1 =
            Fault::Partition { isolated, direction: Direction::Both, closes_links: true };
        scenario
    };
    check_seeds(4, create_scenario, |_, report| {
        report.term == 0 && !report.complaint_counts.contains_key(&ComplaintReason::OverdueReport)
    });
}

/// The validators are down for 8 s, so the next leader drains a backlog of small requests.
fn create_power_loss(seed: u64, duration: u16) -> Scenario {
    let options = CaseOptions {
        steal: Some(100),
        library_clients: true,
        requests: 5000,
        large_machines: Some(12),
        onset: 4,
        duration,
        ..CaseOptions::new(64)
    };
    let mut scenario = Case::Steady.create_scenario(&options, seed);
    let machines = 0..scenario.count_machines();
    let losses = machines.clone().map(|machine| (4000, Fault::PowerLoss(machine)));
    let restarts = machines.map(|machine| (12_000, Fault::Restart(machine)));
    scenario.faults = losses.chain(restarts).collect();
    scenario
}

#[test]
fn power_loss_of_all_validators_replaces_only_the_leader_that_restarted() {
    check_seeds(10, |seed| create_power_loss(seed, 22), |_, report| report.term <= 1);
}

#[test]
#[ignore = "known failure: a successor with 44% steal on 2 vCPUs is replaced on seed 2, and resigns on seed 1"]
fn power_loss_of_all_validators_does_not_replace_a_starved_successor() {
    let create_scenario = |seed| {
        let mut scenario = create_power_loss(seed, 16);
        let successor = scenario.list_leaders()[1];
        scenario.small_machines.retain(|&machine| machine != successor);
        scenario.small_machines.push(successor);
        (scenario.steal_percents[successor], scenario.workload.idle_ms) = (44, 0..3500);
        scenario
    };
    check_seeds(4, create_scenario, |_, report| report.term <= 1);
}
