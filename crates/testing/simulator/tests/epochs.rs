//! Every checker holds through seals, with each kind of fault.

use rayon::prelude::*;
use silverbrook_simulator::{Fault, Profile, Report, Scenario, run_scenario};

/// Slightly longer than the shortest epoch, and prime to the periods of faults and timers.
const CHANGE_INTERVAL_MS: usize = 1370;

fn run_with_seals(mut scenario: Scenario, interval_ms: usize) -> Report {
    let times_ms = (1000..scenario.workload.end_ms).step_by(interval_ms);
    scenario.faults.extend(times_ms.map(|time_ms| (time_ms, Fault::SubmitChange)));
    scenario.faults.sort_by_key(|&(time_ms, _)| time_ms);
    let Scenario { seed, validator_count, .. } = scenario;
    run_scenario(&scenario).unwrap_or_else(|violation| {
        panic!("seed {seed}, {validator_count} validators: {violation}")
    })
}

fn run_profile(profile: Profile) {
    let runs: Vec<_> = (0..16).flat_map(|seed| [(seed, 4), (seed, 7)]).collect();
    let reports = runs.par_iter().map(|&(seed, count)| {
        run_with_seals(profile.generate_scenario(seed, count), CHANGE_INTERVAL_MS)
    });
    let seal_count: u64 = reports.map(|report| report.seal_count).sum();
    assert!(seal_count >= 3 * runs.len() as u64, "{seal_count} seals");
}

#[test]
fn promises_hold_through_seals_with_crashes_partitions_and_lost_disks() {
    run_profile(Profile::Combined);
}

#[test]
fn promises_hold_when_a_disk_returns_to_an_earlier_epoch() {
    run_with_seals(Profile::Disks.generate_scenario(43, 4), 2691);
    run_with_seals(Profile::Damage.generate_scenario(23, 7), 1951);
    run_with_seals(Profile::Disks.generate_scenario(200, 7), 1174);
    run_profile(Profile::Damage);
}

#[test]
fn promises_hold_through_seals_with_twins() {
    run_profile(Profile::Twins);
}

#[test]
fn promises_hold_through_seals_with_adversaries() {
    run_profile(Profile::Byzantine);
}

#[test]
fn handover_replaces_no_leader_and_delays_no_request_by_two_seconds() {
    check_handovers(2000);
}

#[test]
#[ignore = "known failure: the longest wait is 1,140 to 1,351 ms"]
fn handover_replaces_no_leader_and_delays_no_request_by_a_second() {
    check_handovers(1000);
}

fn check_handovers(max_latency_ms: u64) {
    (0..8).into_par_iter().for_each(|seed| {
        let report = run_with_seals(Scenario::new(seed, 16).with_scaled_load(), CHANGE_INTERVAL_MS);
        assert!(report.seal_count >= 3 && report.state_sync_count == 0, "seed {seed}: {report}");
        assert!(report.complaint_counts.is_empty(), "seed {seed}: {report}");
        assert!(report.get_percentile_ms(100) < max_latency_ms, "seed {seed}: {report}");
    });
}
