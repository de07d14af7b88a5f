//! Seeded runs with crash, network, disk and clock faults. Each run applies every checker.

use clap::ValueEnum;
use rayon::prelude::*;
use silverbrook_simulator::{Direction, Fault, Profile, Report, Scenario, run_scenario};

/// Runs `seed_count` seeds at 4 and at 7 validators, and one at 16.
fn run_profile(profile: Profile, seed_count: u64) -> Vec<Report> {
    let small = (0..seed_count).flat_map(|seed| [(seed, 4), (seed, 7)]);
    let runs: Vec<_> = small.chain([(0, 16)]).collect();
    let run = |(seed, validator_count)| {
        run_scenario(&profile.generate_scenario(seed, validator_count)).unwrap_or_else(
            |violation| {
                panic!("{profile:?}, seed {seed}, {validator_count} validators: {violation}")
            },
        )
    };
    let reports: Vec<_> = runs.into_par_iter().map(run).collect();
    assert!(reports.iter().all(|report| report.saved_count > 0));
    reports
}

#[test]
fn run_depends_only_on_its_scenario() {
    let run = |seed| run_scenario(&Profile::Combined.generate_scenario(seed, 7)).unwrap();
    assert_eq!(run(1), run(1));
    assert_ne!(run(1), run(2));
}

fn check_eight_votes_and_certificates_per_validator(validator_count: u16) {
    let mut scenario = Scenario::new(0, validator_count);
    scenario.workload.end_ms = 5000;
    let report = run_scenario(&scenario).unwrap();
    assert!(report.batch_count >= 20, "too few batches: {report}");
    let (vote_count, validator_count) =
        (report.count_votes_per_batch(), u64::from(validator_count));
    assert!(vote_count >= 2 * (validator_count - 1), "too few votes: {report}");
    assert!(vote_count <= 8 * validator_count, "over 8 votes per validator: {report}");
}

#[test]
fn votes_and_certificates_per_batch_are_at_most_eight_per_validator() {
    [4, 16, 31].into_iter().for_each(check_eight_votes_and_certificates_per_validator);
}

/// Known failure: with two collectors in each part and their sums, a batch takes about 1,450 messages.
#[test]
#[should_panic(expected = "over 8 votes per validator")]
fn votes_and_certificates_per_batch_are_at_most_eight_per_validator_among_100() {
    check_eight_votes_and_certificates_per_validator(100);
}

#[test]
fn committees_of_one_to_three_validators_finalize() {
    for validator_count in 1..=3 {
        let report = run_scenario(&Profile::Crashes.generate_scenario(0, validator_count)).unwrap();
        assert!(report.saved_count > 0);
    }
}

#[test]
fn promises_hold_through_crashes_pauses_and_power_loss() {
    run_profile(Profile::Crashes, 25);
}

#[test]
fn promises_hold_through_partitions_loss_and_reordering() {
    run_profile(Profile::Network, 25);
}

#[test]
fn promises_hold_through_wiped_and_rolled_back_disks() {
    let reports = run_profile(Profile::Disks, 25);
    assert!(reports.iter().any(|report| report.recovery_count > 0));
    assert!(reports.iter().any(|report| report.state_sync_count > 0));
}

#[test]
fn quorum_syncs_from_the_only_validator_that_finalized_and_then_pruned_its_proofs() {
    // In this seed one validator is 23 heights ahead and keeps 16 proofs, and two are recovering.
    let report = run_scenario(&Profile::Damage.generate_short_scenario(300_108, 7)).unwrap();
    assert!(report.state_sync_count > 0, "{report}");
}

#[test]
fn promises_hold_through_lost_history_and_safety_records() {
    assert!(run_profile(Profile::Damage, 15).iter().any(|report| report.recovery_count > 0));
}

#[test]
fn promises_hold_through_clock_steps() {
    run_profile(Profile::Clocks, 15);
}

#[test]
fn promises_hold_through_all_faults_at_once() {
    run_profile(Profile::Combined, 25);
}

#[test]
fn promises_hold_with_a_third_of_the_validators_run_as_twins() {
    run_profile(Profile::Twins, 25);
}

#[test]
fn promises_hold_in_short_scenarios_of_every_profile() {
    let mut runs = Vec::new();
    for &profile in Profile::value_variants() {
        runs.push((profile, 0, 100));
        runs.extend((0..40).flat_map(|seed| [(profile, seed, 4), (profile, seed, 7)]));
    }
    runs.into_par_iter().for_each(|(profile, seed, validator_count)| {
        if let Err(violation) =
            run_scenario(&profile.generate_short_scenario(seed, validator_count))
        {
            panic!("{profile:?}, seed {seed}, {validator_count} validators: {violation}");
        }
    });
}

#[test]
fn accepted_request_is_saved_although_the_clock_steps_past_its_expiry_and_back() {
    let mut scenario = Scenario::new(0, 4);
    (scenario.workload.end_ms, scenario.workload.retries_accepted_requests) = (3000, false);
    let (isolated, direction) = (vec![0, 1], Direction::Both);
    let partition = Fault::Partition { isolated, direction, closes_links: false };
    scenario.faults = vec![(2000, partition), (5000, Fault::Heal)];
    for machine in 0..4 {
        scenario.faults.push((3000, Fault::SkewClock { machine, offset_ms: 200_000 }));
        scenario.faults.push((4000, Fault::SkewClock { machine, offset_ms: 0 }));
    }
    let report = run_scenario(&scenario).unwrap();
    // The partition lasts 3 s.
    assert!((2500..5000).contains(&report.get_percentile_ms(100)), "{report}");
}

#[test]
fn finality_resumes_within_five_seconds_after_an_hour_without_quorum() {
    run_profile(Profile::Outage, 3);
}

#[test]
fn requests_expire_unsaved_while_more_than_a_third_is_cut_off() {
    let mut scenario = Scenario::new(0, 7);
    let (isolated, direction) = (vec![0, 1, 2], Direction::Both);
    scenario.faults = vec![
        (0, Fault::Partition { isolated, direction, closes_links: true }),
        (80_000, Fault::Heal),
    ];
    let report = run_scenario(&scenario).unwrap();
    assert_eq!(report.saved_count, 0);
    assert!(report.expired_count > 300);
}

#[test]
fn rolled_back_validator_detects_its_stale_record() {
    let mut scenario = Scenario::new(0, 4);
    // With validator 3 stopped, every certificate carries the vote of validator 0.
    scenario.faults = vec![
        (2000, Fault::BackUpDisk(0)),
        (2000, Fault::Crash(3)),
        (4000, Fault::Restart(3)),
        (5000, Fault::Crash(0)),
        (5000, Fault::RollBackDisk(0)),
        (5100, Fault::Restart(0)),
    ];
    assert_eq!(run_scenario(&scenario).unwrap().recovery_count, 1);
}

#[test]
fn leader_restored_from_a_recent_backup_does_not_propose_twice_in_a_round() {
    (0..100).into_par_iter().for_each(|seed| {
        let mut scenario = Scenario::new(seed, 4);
        (scenario.workload.end_ms, scenario.config.batch_interval_ms) = (5000, 10);
        let leader = scenario.find_first_leader();
        // The one remaining peer sees the leader's last proposals, but cannot certify them or replace it.
        let backup_ms = 2000 + seed;
        scenario.faults = vec![
            (backup_ms, Fault::BackUpDisk(leader)),
            (backup_ms + 200, Fault::Crash(leader)),
            (backup_ms + 200, Fault::RollBackDisk(leader)),
            (backup_ms + 200, Fault::Restart(leader)),
        ];
        for machine in [1, 2].map(|offset| (leader + offset) % 4) {
            scenario.faults.push((backup_ms, Fault::PowerLoss(machine)));
            scenario.faults.push((backup_ms + 600, Fault::Restart(machine)));
        }
        let report = run_scenario(&scenario).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert_eq!(report.evidence_count, 0, "seed {seed}");
    });
}

#[test]
fn committee_of_two_or_three_resumes_after_a_wiped_or_rolled_back_disk() {
    (0..120).into_par_iter().for_each(|seed| {
        let validator_count = 2 + (seed % 2) as u16;
        let machine = (seed / 2) as usize % usize::from(validator_count);
        let crash_ms = 3000 + 7 * seed;
        let is_wiped = seed < 60;
        let mut scenario = Scenario::new(seed, validator_count);
        scenario.faults = vec![
            (1000, Fault::BackUpDisk(machine)),
            (crash_ms, Fault::Crash(machine)),
            (
                crash_ms,
                if is_wiped { Fault::WipeDisk(machine) } else { Fault::RollBackDisk(machine) },
            ),
            (crash_ms + 1 + 300 * (seed % 5), Fault::Restart(machine)),
        ];
        let report = run_scenario(&scenario).unwrap_or_else(|error| panic!("seed {seed}: {error}"));
        assert!(report.get_percentile_ms(100) < 5000, "seed {seed}: {report}");
    });
}
