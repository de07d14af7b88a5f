//! Searches the colluders' parameters for the longest lag.

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use silverbrook_aggregation::adversary::Strategy;

use crate::cluster::Report;
use crate::scenario::{Fault, Scenario};

const PARAMETER_COUNT: u32 = 15;
const CANDIDATES_PER_GENERATION: u64 = 12;
const SEEDS_PER_CANDIDATE: u64 = 2;
const RUN_DURATION_MS: u64 = 90_000;

pub struct SearchResult {
    /// The last generation's strategy with the highest mean of its runs' longest lags.
    pub strategy: Strategy,
    pub runs: Vec<Run>,
}

#[derive(Debug)]
pub struct Run {
    pub strategy: Strategy,
    #[expect(dead_code, reason = "a failed assertion prints it")]
    pub seed: u64,
    pub report: Report,
}

/// An evolution strategy: the first generation is random, and each later one holds the best of its
/// predecessor, run on new seeds, and mutations of it.
pub fn search_strategies(scenario: Scenario, generation_count: u64, seed: u64) -> SearchResult {
    let mut rng = StdRng::seed_from_u64(seed);
    let mut result = SearchResult { strategy: Strategy::WORST, runs: Vec::new() };
    for generation in 0..generation_count {
        let mutation_count = if generation == 0 { 2 * PARAMETER_COUNT } else { 2 };
        let create_candidate = |index| {
            let mut strategy = result.strategy;
            if index > 0 {
                (0..mutation_count).for_each(|_| mutate_strategy(&mut strategy, &mut rng));
            }
            (strategy, u64::from(rng.random::<u32>()))
        };
        let candidates: Vec<_> = (0..CANDIDATES_PER_GENERATION).map(create_candidate).collect();
        let run_candidate = |(strategy, first_seed)| {
            let run_seed = |seed| {
                let report = scenario.run(Fault::Collusion(strategy), RUN_DURATION_MS, seed);
                Run { strategy, seed, report }
            };
            (first_seed..first_seed + SEEDS_PER_CANDIDATE).map(run_seed).collect()
        };
        let measured: Vec<Vec<_>> = candidates.into_par_iter().map(run_candidate).collect();
        let sum_lags = |runs: &&Vec<Run>| runs.iter().map(|run| run.report.max_lag_ms).sum::<u64>();
        result.strategy = measured.iter().max_by_key(sum_lags).unwrap()[0].strategy;
        result.runs.extend(measured.into_iter().flatten());
    }
    result
}

/// The delays lie on both sides of each timeout of the protocol.
fn mutate_strategy(strategy: &mut Strategy, rng: &mut StdRng) {
    let percent = *[0, 0, 10, 30, 50, 70, 90, 100, 100].choose(rng).unwrap();
    let delay_ms = *[0, 240, 500, 1_700, 2_000, 4_000, 7_000, 10_000, 14_000].choose(rng).unwrap();
    let phase_ms = *[0, 2_000, 5_000, 15_000, 35_000, 50_000].choose(rng).unwrap();
    match rng.random_range(0..PARAMETER_COUNT) {
        0 => strategy.honest_ms = phase_ms,
        1 => strategy.attack_ms = phase_ms + 10_000,
        2 => strategy.stops_proving ^= true,
        3 => strategy.claimed_node_percent = percent,
        4 => strategy.claims_extensions ^= true,
        5 => strategy.announced_leaf_percent = percent,
        6 => strategy.announced_branch_percent = percent,
        7 => strategy.announces_aggregates ^= true,
        8 => strategy.excluded_percent = percent,
        9 => strategy.withheld_percent = percent,
        10 => strategy.announcement_delay_ms = delay_ms,
        11 => strategy.response_delay_ms = delay_ms,
        12 => strategy.junk_percent = percent * u64::from(rng.random_ratio(1, 4)),
        13 => strategy.misaligns_aggregates ^= true,
        _ => strategy.drains_budgets ^= true,
    }
}
