//! The checkers can fail: each test breaks one assumption, and expects the matching violation.

use rayon::prelude::*;
use silverbrook_adversary::Kind;
use silverbrook_simulator::{
    Direction, Fault, PlantedBug, Profile, Property, Scenario, run_scenario,
};

/// The properties that are violated in 40 seeds.
fn find_violations(create_scenario: impl Fn(u64) -> Scenario + Sync) -> Vec<Property> {
    let results = (0..40).into_par_iter().map(|seed| run_scenario(&create_scenario(seed)));
    results.filter_map(|result| Some(result.err()?.property)).collect()
}

/// The scenario is sound without `bug`, and violates `expected` with it.
fn assert_detected(bug: PlantedBug, expected: Property, create_scenario: fn(u64) -> Scenario) {
    assert_eq!(find_violations(create_scenario), []);
    let violations =
        find_violations(|seed| Scenario { planted_bug: Some(bug), ..create_scenario(seed) });
    assert!(violations.contains(&expected), "{violations:?}");
}

#[test]
fn quorum_too_small_for_the_faulty_validators_is_detected_as_a_fork() {
    // Two quorums of 3 in 4 share only two validators, and here both may be twins.
    let violations = find_violations(|seed| {
        Profile::Twins.vary_scenario(Scenario { twin_count: 2, ..Scenario::new(seed, 4) })
    });
    assert!(violations.contains(&Property::Agreement), "{violations:?}");
}

#[test]
fn skipped_proof_check_is_detected_as_an_unproved_state() {
    assert_detected(PlantedBug::SkippedProofCheck, Property::ProvedState, |seed| {
        Scenario::new(seed, 4).with_adversaries(Kind::ForeignProofs, 2000)
    });
}

#[test]
fn skipped_fsync_is_detected_as_a_lost_height() {
    assert_detected(PlantedBug::SkippedFsync, Property::Durability, |seed| {
        let faults = (0..4).flat_map(|machine| {
            [(4000, Fault::PowerLoss(machine)), (5000, Fault::Restart(machine))]
        });
        Scenario { faults: faults.collect(), ..Scenario::new(seed, 4) }
    });
}

#[test]
fn weak_rejoin_is_detected_as_a_contradicted_signature() {
    // Machines 3 and 4 are twins. Validator 2 loses its disk and moves to the side of the partition
    // that has not seen its votes.
    assert_detected(PlantedBug::WeakRejoin, Property::NoDoubleVote, |seed| {
        let mut scenario = Scenario { twin_count: 1, ..Scenario::new(seed, 4) };
        let isolate = |isolated| Fault::Partition {
            isolated,
            direction: Direction::Both,
            closes_links: false,
        };
        scenario.faults = vec![
            (0, isolate(vec![1, 4])),
            (3000, Fault::Crash(2)),
            (3000, Fault::WipeDisk(2)),
            (3000, isolate(vec![1, 2, 4])),
            (3000, Fault::Restart(2)),
            (8000, Fault::Crash(4)),
            (8000, Fault::Heal),
        ];
        scenario
    });
}

#[test]
fn more_than_a_third_withholding_is_detected_as_a_failure_to_converge() {
    let mut scenario = Scenario::new(0, 7).with_adversaries(Kind::Withhold, 2000);
    let mut third = scenario.adversaries[0];
    third.machine = (0..7)
        .find(|&index| scenario.adversaries.iter().all(|adversary| adversary.machine != index))
        .unwrap();
    scenario.adversaries.push(third);
    assert_eq!(run_scenario(&scenario).unwrap_err().property, Property::Convergence);
}

#[test]
fn leader_timeout_of_a_minute_is_detected_as_a_stall() {
    let mut scenario = Scenario::new(0, 4).with_adversaries(Kind::StopReading, 2000);
    scenario.config.leader_timeout_ms = 60_000;
    assert_eq!(run_scenario(&scenario).unwrap_err().property, Property::NoStall);
}

#[test]
fn full_certificate_for_a_state_whose_proof_fails_is_never_finalized() {
    let mut scenario = Scenario::new(0, 4);
    scenario.workload.end_ms = 2000;
    scenario.faults = vec![(4000, Fault::ForgeCertificate(0)), (9000, Fault::Heal)];
    // The victim bans every sender of the forgery. The checker still takes them for honest.
    let violation = run_scenario(&scenario).unwrap_err();
    assert_eq!(violation.property, Property::NoFalseBlame, "{violation}");
    scenario.planted_bug = Some(PlantedBug::SkippedProofCheck);
    let violation = run_scenario(&scenario).unwrap_err();
    assert_eq!(violation.property, Property::ProvedState, "{violation}");
}
