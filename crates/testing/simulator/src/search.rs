//! Searches the colluders' parameters for the strategy that costs honest validators most.

use rand::rngs::StdRng;
use rand::seq::{IndexedMutRandom, IndexedRandom};
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use silverbrook_adversary::Parameters;

use crate::{Report, Scenario, Violation, run_scenario};

const GENERATION_SIZE: usize = 20;
/// A generation consists of mutations of this many of the best strategies so far.
const PARENT_COUNT: usize = 4;
/// A search for the longest wait measures a stall up to this, instead of reporting a violation.
const MAX_MEASURED_STALL_MS: u64 = 25_000;

#[derive(Clone, Copy, Debug, clap::ValueEnum)]
pub enum Objective {
    /// The p99 of the worst minute.
    Delay,
    /// The longest time for which an honest validator held a request, which promise P8 bounds.
    Wait,
    /// The terms that honest leaders lost.
    Replacements,
    /// The largest heap of an honest replica.
    Memory,
    /// What the median honest validator receives.
    Bandwidth,
}

pub struct Trial {
    pub parameters: Parameters,
    /// The mean of the objective over the scenarios, or the first violation with its seed.
    pub result: Result<u64, (u64, Violation)>,
}

/// Returns every trial, the most harmful first. The search starts from the strategy of the first
/// scenario, and depends only on the arguments.
pub fn search_strategies(
    scenarios: &[Scenario],
    objective: Objective,
    generation_count: usize,
) -> Vec<Trial> {
    let mut rng = StdRng::seed_from_u64(scenarios[0].seed);
    let mut trials = vec![run_trial(scenarios, objective, scenarios[0].collusion)];
    for _ in 0..generation_count {
        let mut candidates = Vec::new();
        while candidates.len() < GENERATION_SIZE {
            let parent = trials[rng.random_range(0..trials.len().min(PARENT_COUNT))].parameters;
            let candidate = mutate_parameters(parent, &mut rng);
            if trials.iter().all(|trial| trial.parameters != candidate) {
                candidates.push(candidate);
            }
        }
        trials.par_extend(
            candidates.into_par_iter().map(|candidate| run_trial(scenarios, objective, candidate)),
        );
        trials.sort_by_key(|trial| std::cmp::Reverse(*trial.result.as_ref().unwrap_or(&u64::MAX)));
    }
    trials
}

impl Objective {
    fn measure_report(self, report: &Report) -> u64 {
        match self {
            Self::Delay => report.get_worst_minute_p99_ms(),
            Self::Wait => report.get_longest_held_ms(),
            Self::Replacements => report.honest_replacement_count,
            Self::Memory => report.max_replica_bytes,
            Self::Bandwidth => report.median_kilobits_per_second,
        }
    }
}

fn run_trial(scenarios: &[Scenario], objective: Objective, parameters: Parameters) -> Trial {
    let values = scenarios.par_iter().map(|scenario| {
        let mut scenario = Scenario { collusion: parameters, ..scenario.clone() };
        if matches!(objective, Objective::Wait) {
            scenario.max_stall_ms = scenario.max_stall_ms.max(MAX_MEASURED_STALL_MS);
        }
        let result = run_scenario(&scenario);
        let report = result.map_err(|violation| (scenario.seed, violation))?;
        Ok(objective.measure_report(&report).div_ceil(scenarios.len() as u64))
    });
    let values: Result<Vec<_>, _> = values.collect::<Vec<_>>().into_iter().collect();
    Trial {
        parameters,
        result: values.map(|values| values.into_iter().fold(0, u64::saturating_add)),
    }
}

fn mutate_parameters(mut parameters: Parameters, rng: &mut StdRng) -> Parameters {
    let mut fields = parameters.list_fields();
    fields.retain(|(.., candidates)| !candidates.is_empty());
    for _ in 0..rng.random_range(1..=5) {
        let (_, value, candidates) = fields.choose_mut(rng).expect("there are parameters");
        **value = candidates.choose(rng).copied().filter(|_| rng.random_ratio(2, 3)).unwrap_or(0);
    }
    parameters
}
