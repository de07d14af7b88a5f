//! What the tests of attacks share. `FUZZ_FACTOR` multiplies every number of seeds, and
//! `TRACE_SEED` prints the replicas' logs of one seed instead.

use rayon::prelude::*;
use silverbrook_fuzz::{is_in_shard, scale_count};
use silverbrook_simulator::{Report, Scenario, run_scenario};

/// Prints the result of every seed, and asserts that each passes the checkers and `is_expected`.
pub fn check_seeds(
    seed_count: u64,
    create_scenario: impl Fn(u64) -> Scenario + Sync,
    is_expected: impl Fn(&Scenario, &Report) -> bool + Sync,
) {
    let find_failure = |seed| {
        let scenario = create_scenario(seed);
        let (has_passed, description) = match run_scenario(&scenario) {
            Ok(report) => (is_expected(&scenario, &report), format!("seed {seed}: {report}")),
            Err(violation) => (false, format!("seed {seed}: {violation}")),
        };
        let kind = scenario.adversaries.first().map(|adversary| adversary.kind);
        let description = format!("{kind:?}, {description}");
        println!("{description}");
        (!has_passed).then_some(description)
    };
    if let Ok(seed) = std::env::var("TRACE_SEED") {
        silverbrook_simulator::print_replica_logs();
        find_failure(seed.parse().expect("TRACE_SEED is a number"));
        return;
    }
    let seed_count = scale_count(seed_count);
    let failures: Vec<_> = (0..seed_count)
        .into_par_iter()
        .filter(|&seed| is_in_shard(seed))
        .filter_map(find_failure)
        .collect();
    assert!(
        failures.is_empty(),
        "{} of {seed_count} seeds failed:\n{}",
        failures.len(),
        failures.join("\n")
    );
}

/// Gate G2 and promise P8.
pub fn is_within_bound(_: &Scenario, report: &Report) -> bool {
    report.honest_replacement_count == 0 && report.is_within_delay_bound()
}
