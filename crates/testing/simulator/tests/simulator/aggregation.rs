//! The aggregation scheduler together with the replica. The scheduler's own tests search for attacks.

use rayon::prelude::*;
use silverbrook_adversary::Kind;
use silverbrook_simulator::{Fault, Property, Scenario, run_scenario};

fn create_scenario(seed: u64, validator_count: u16, step_ms: u64, end_ms: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, validator_count).with_large_machines(usize::MAX);
    scenario.prover.proof_bytes = 64;
    (scenario.aggregation.step_ms, scenario.workload.end_ms) = (step_ms, end_ms);
    scenario
}

#[test]
fn aggregate_stays_within_its_bound_while_a_third_cheats() {
    for kind in [Kind::JunkProofs, Kind::Withhold] {
        let measure_lag = |seed| {
            let scenario = create_scenario(seed, 16, 800, 65_000).with_adversaries(kind, 3000);
            run_scenario(&scenario).unwrap().max_aggregate_lag_ms
        };
        let lag_ms = (0..4).into_par_iter().map(measure_lag).max().unwrap();
        println!("{kind}: lag {lag_ms} ms");
        // Without an effective attack the lag stays near 9 s.
        assert!(kind == Kind::JunkProofs || lag_ms > 14_000, "lag {lag_ms} ms");
    }
}

#[test]
fn aggregate_stays_within_its_bound_when_a_third_does_not_return_from_a_power_loss() {
    let mut scenario = create_scenario(0, 16, 800, 60_000);
    scenario.faults.extend((0..16).map(|machine| (15_000, Fault::PowerLoss(machine))));
    scenario.faults.extend((5..16).map(|machine| (16_000, Fault::Restart(machine))));
    run_scenario(&scenario).unwrap();
}

/// The validators aggregate under 5 batches a second, and would order over 15.
#[test]
fn shortage_of_capacity_slows_ordering_and_replaces_no_leader() {
    (0..4).into_par_iter().for_each(|seed| {
        let mut scenario = create_scenario(seed, 4, 5000, 550_000);
        let violation = run_scenario(&scenario).unwrap_err();
        assert_eq!(violation.property, Property::AggregateLag, "seed {seed}");

        (scenario.aggregation.max_lag_ms, scenario.workload.measure_from_ms) = (200_000, 250_000);
        let report =
            run_scenario(&scenario).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
        let summary = format!("seed {seed}: {} batches in 300 s; {report}", report.batch_count);
        println!("{summary}");
        assert!((300..5 * 300).contains(&report.batch_count), "{summary}");
        assert!(report.get_percentile_ms(99) < 1000, "{summary}");
        assert!(report.term == 0 && report.expired_count == 0, "{summary}");
    });
}
