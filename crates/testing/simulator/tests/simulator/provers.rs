//! The leader's choice of provers, and the size of its batches. All times are simulated.

use silverbrook_adversary::Kind;
use silverbrook_simulator::{Case, CaseOptions, MachineKind};

use crate::support::{check_seeds, is_within_bound};

const ONSET_MS: u64 = 4000;

fn create_options(validator_count: u16, large_count: usize, duration: u16) -> CaseOptions {
    let large_machines = Some(large_count);
    CaseOptions { large_machines, onset: 4, duration, ..CaseOptions::new(validator_count) }
}

#[test]
fn small_machines_get_no_batch_and_no_retry_under_overload() {
    let options = CaseOptions {
        peak_rate: 600_000,
        leader: Some(MachineKind::Small),
        ..create_options(60, 12, 7)
    };
    let create_scenario = |seed| {
        let mut scenario = Case::Overload.create_scenario(&options, seed);
        scenario.workload.measure_from_ms = ONSET_MS + 1000;
        scenario
    };
    check_seeds(2, create_scenario, |_, report| {
        report.refusal_count > 0 && report.small_machine_proof_count == 0 && report.term == 0
    });
}

#[test]
fn burst_with_uniform_keys_is_spread_over_the_provers() {
    let options = CaseOptions { uniform_keys: true, ..create_options(32, 32, 5) };
    check_seeds(
        4,
        |seed| Case::Burst.create_scenario(&options, seed),
        |_, report| report.get_period_percentile_ms(ONSET_MS.., 99) <= 700,
    );
}

#[test]
fn silent_or_slow_provers_delay_no_request_of_an_honest_leader_by_over_twice_the_p99() {
    let options = CaseOptions { faulty_leaders: 0, requests: 100, ..create_options(16, 8, 6) };
    for kind in [Kind::SilentProver, Kind::SlowProver, Kind::SilentDelegate] {
        let create_scenario = |seed| Case::Attack(kind).create_scenario(&options, seed);
        check_seeds(8, create_scenario, |scenario, report| {
            let steady_ms = report.get_period_percentile_ms(..ONSET_MS - 500, 99);
            is_within_bound(scenario, report) && report.get_percentile_ms(100) <= 2 * steady_ms
        });
    }
}
