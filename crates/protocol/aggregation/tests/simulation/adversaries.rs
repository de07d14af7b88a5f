//! The bound of `crates/protocol/aggregation/README.md`: a faulty third neither delays the aggregate by 30 s nor slows
//! ordering. `FUZZ_FACTOR` multiplies the seeds and generations.

use rayon::prelude::*;
use silverbrook_aggregation::LEAF_LENGTH;
use silverbrook_aggregation::adversary::Strategy;
use silverbrook_fuzz::scale_count;

use crate::cluster::Report;
use crate::scenario::{Fault, Scenario};
use crate::search::search_strategies;

const MAX_LAG_MS: u64 = 30_000;
/// Includes the bursts of all faulty validators' budgets.
const MAX_VOTER_KBIT_PER_SECOND: u64 = 25_000;
const MAX_WORKER_KBIT_PER_SECOND: u64 = 200_000;
const RUN_DURATION_MS: u64 = 50_000;
/// Never helps, so honest validators must keep up while they hedge.
const SUSTAINED_STRATEGY: Strategy =
    Strategy { honest_ms: 0, stops_proving: true, claims_extensions: true, ..Strategy::WORST };
/// Claims every node, and announces without delay the proofs that it withholds.
const EAGER_STRATEGY: Strategy = Strategy {
    attack_ms: 60_000,
    claimed_node_percent: 100,
    announcement_delay_ms: 0,
    ..SUSTAINED_STRATEGY
};

fn is_within_bound(report: &Report) -> bool {
    report.max_lag_ms <= MAX_LAG_MS && report.max_interval_ms == 0
}

fn assert_bound(scenario: Scenario, seed_count: u64) {
    for (name, fault) in [
        ("no fault", Fault::None),
        ("crash", Fault::Crash),
        ("junk", Fault::Collusion(Strategy::create_junk())),
        ("collusion", Fault::Collusion(Strategy::WORST)),
        ("sustained collusion", Fault::Collusion(SUSTAINED_STRATEGY)),
        ("eager collusion", Fault::Collusion(EAGER_STRATEGY)),
    ] {
        let run_seed = |seed| {
            let report = scenario.run(fault, RUN_DURATION_MS, seed);
            assert!(
                is_within_bound(&report)
                    && report.max_voter_kbit_per_second <= MAX_VOTER_KBIT_PER_SECOND
                    && report.max_worker_kbit_per_second <= MAX_WORKER_KBIT_PER_SECOND,
                "{name}, seed {seed}: {report:?}"
            );
            report
        };
        let seeds = (0..scale_count(seed_count)).into_par_iter();
        let mut reports: Vec<_> = seeds.map(run_seed).collect();
        reports.sort_by_key(|report| report.max_lag_ms);
        let (median, worst) = (reports[reports.len() / 2], reports[reports.len() - 1]);
        println!(
            "{} validators, {name}: worst lag {} ms; median seed: {median:?}",
            scenario.validator_count, worst.max_lag_ms,
        );
    }
}

fn assert_search_finds_no_violation(scenario: Scenario, generation_count: u64) {
    let result = search_strategies(scenario, scale_count(generation_count), 0);
    let worst = result.runs.iter().max_by_key(|run| run.report.max_lag_ms).unwrap();
    println!("{} runs ended at {:?}; longest lag in {worst:?}", result.runs.len(), result.strategy);
    for run in &result.runs {
        assert!(is_within_bound(&run.report), "{run:?}");
    }
}

#[test]
fn five_faulty_of_sixteen_stay_within_the_bound() {
    assert_bound(Scenario::SMALL, 100);
}

#[test]
fn steps_of_one_second_stay_within_the_bound() {
    assert_bound(Scenario::create_uniform(16, 1_000, Some(40)), 20);
}

#[test]
fn highest_batch_rate_stays_within_the_bound_on_both_circuits_and_within_half_of_it_without_faults()
{
    for scenario in [Scenario::PEAK, Scenario { leaf_length: LEAF_LENGTH, ..Scenario::PEAK }] {
        assert_bound(scenario, 50);
        (0..scale_count(10)).into_par_iter().for_each(|seed| {
            let report = scenario.run(Fault::None, 300_000, seed);
            assert!(report.max_lag_ms <= MAX_LAG_MS / 2, "seed {seed}: {report:?}");
        });
    }
}

#[test]
fn faulty_third_of_four_hundred_stays_within_the_bound() {
    assert_bound(Scenario::LARGE, 10);
}

#[test]
fn search_at_sixteen_finds_no_strategy_that_breaks_the_bound() {
    assert_search_finds_no_violation(Scenario::SMALL, 8);
}

#[test]
#[ignore = "takes about 20 core-minutes"]
fn search_at_four_hundred_finds_no_strategy_that_breaks_the_bound() {
    assert_search_finds_no_violation(Scenario::LARGE, 6);
}

/// Shows that the adversary has an effect, and that the other tests can fail.
#[test]
fn colluders_break_the_bound_if_honest_validators_are_three_times_slower() {
    let scenario = Scenario::create_uniform(16, 2_500, Some(100));
    assert!(is_within_bound(&scenario.run(Fault::Crash, RUN_DURATION_MS, 0)));
    let report = scenario.run(Fault::Collusion(SUSTAINED_STRATEGY), 2 * RUN_DURATION_MS, 0);
    assert!(report.max_lag_ms > MAX_LAG_MS && report.max_interval_ms > 0, "{report:?}");
}
