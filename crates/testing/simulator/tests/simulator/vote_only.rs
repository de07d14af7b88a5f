//! Ledgers in which few validators prove (rule V1). All times are simulated.

use silverbrook_adversary::Kind;
use silverbrook_simulator::{Fault, Scenario};

use crate::support::check_seeds;

const ONSET_MS: u64 = 4000;
/// P8 with one faulty leader, from the arrival at an honest validator.
const MAX_HELD_MS: u64 = 2850;

/// The provers share a site, and their votes are too late for the QCs of the second leader.
fn create_distant_provers(seed: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, 40);
    let leaders = scenario.list_leaders();
    let distant_site = if leaders[1] % 4 < 2 { 3 } else { 0 };
    scenario.vote_only_machines = (0..40).filter(|machine| machine % 4 != distant_site).collect();
    scenario.faults = vec![(ONSET_MS, Fault::Crash(leaders[0]))];
    (scenario.workload.end_ms, scenario.prover.proof_bytes) = (10_000, 64);
    scenario
}

#[test]
fn new_leader_whose_nearest_quorum_only_votes_keeps_its_term() {
    check_seeds(4, create_distant_provers, |_, report| report.term == 1);
}

/// The thread count without the `f` largest claims is 0.
#[test]
fn leader_that_censors_is_replaced_if_only_a_third_proves() {
    let create_scenario = |seed| {
        let mut scenario =
            Scenario::new(seed, 16).with_adversaries(Kind::Censor, ONSET_MS).with_faulty_leaders(1);
        let is_faulty = |machine| scenario.adversaries.iter().any(|it| it.machine == machine);
        let provers = Vec::from_iter((0..16).filter(|&machine| !is_faulty(machine)).take(5));
        scenario.vote_only_machines = (0..16).filter(|it| !provers.contains(it)).collect();
        scenario.workload.end_ms = 15_000;
        scenario
    };
    check_seeds(4, create_scenario, |_, report| {
        report.term == 1 && report.get_longest_held_ms() <= MAX_HELD_MS
    });
}
