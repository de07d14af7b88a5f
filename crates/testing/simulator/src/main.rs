//! Runs many seeds in parallel, and prints each failure and the simulated figures.

use std::process::ExitCode;

use clap::Parser;
use rayon::prelude::*;
use silverbrook_adversary::{Kind, Parameters};
use silverbrook_simulator::{
    Fault, Noise, Objective, Profile, Report, Scenario, run_scenario, search_strategies,
};

/// Simulates validators under faults and checks the ledger's promises. All times are simulated.
#[derive(Parser)]
struct Arguments {
    #[arg(long, value_enum, default_value = "combined")]
    profile: Profile,
    #[arg(long, default_value_t = 4, value_parser = clap::value_parser!(u16).range(1..=1024))]
    validators: u16,
    #[arg(long, default_value_t = 0)]
    first_seed: u64,
    /// Number of consecutive seeds to run.
    #[arg(long, default_value_t = 1, value_parser = clap::value_parser!(u64).range(1..))]
    seeds: u64,
    /// Run a quarter of the time with denser faults, for many seeds of a large committee.
    #[arg(long)]
    short: bool,
    /// Submit 30,000 transfers a second.
    #[arg(long)]
    peak_load: bool,
    /// Keep the batch rate and proving time of --peak-load with small payloads. It runs ten times faster.
    #[arg(long, conflicts_with = "peak_load")]
    scaled_load: bool,
    /// Submit this many transfers a second instead.
    #[arg(long, value_parser = clap::value_parser!(u64).range(100..))]
    rate: Option<u64>,
    /// Stop the load after this many seconds.
    #[arg(long)]
    duration: Option<u64>,
    /// A third of the validators, the leader among them, turn this kind after 3 s.
    #[arg(long, value_enum)]
    byzantine: Option<Kind>,
    /// Exactly this many of the first leaders are among them.
    #[arg(long, requires = "byzantine")]
    faulty_leaders: Option<usize>,
    /// The strategy of `colluding`. Omitted parameters are 0, which is honest.
    #[arg(long, value_name = "NAME=NUMBER,...", default_value_t = Parameters::get_worst())]
    collusion: Parameters,
    /// Search for the strategy with the highest mean of this over the seeds, from --collusion on.
    #[arg(long, value_enum, requires = "byzantine")]
    search: Option<Objective>,
    /// Each generation of the search tries 20 strategies.
    #[arg(long, default_value_t = 10)]
    generations: usize,
    /// The figures cover the time from this second on.
    #[arg(long)]
    measure_from: Option<u64>,
    /// Use uneven members, bursts to three times the rate, and idempotency keys.
    #[arg(long)]
    uneven_load: bool,
    /// Use proofs of this size instead. Small ones are not sent as shards, which is much faster.
    #[arg(long, value_parser = clap::value_parser!(u32).range(..1_000_000))]
    proof_bytes: Option<u32>,
    /// Lose this share of all frames, and add up to 5 ms of jitter.
    #[arg(long, value_parser = clap::value_parser!(u32).range(..100))]
    loss_percent: Option<u32>,
    /// Only this many random validators have 8 vCPUs, and a quarter have slow disks.
    #[arg(long)]
    fast_provers: Option<usize>,
    /// Print the faults, and the replicas' logs with simulated times.
    #[arg(long)]
    trace: bool,
}

fn main() -> ExitCode {
    let arguments = Arguments::parse();
    if arguments.trace {
        tracing_subscriber::fmt()
            .with_max_level(tracing::Level::DEBUG)
            .without_time()
            .with_target(false)
            .with_ansi(false)
            .init();
    }
    let seeds = arguments.first_seed..arguments.first_seed.saturating_add(arguments.seeds);
    if let Some(objective) = arguments.search {
        let scenarios: Vec<_> = seeds.map(|seed| arguments.create_scenario(seed)).collect();
        return run_search(&scenarios, objective, arguments.generations);
    }
    // Seeds differ tenfold in cost, so each thread takes one at a time.
    let mut reports: Vec<_> = (seeds.par_bridge())
        .filter_map(|seed| {
            let result = run_scenario(&arguments.create_scenario(seed));
            result
                .inspect_err(|violation| println!("seed {seed}: {violation}"))
                .ok()
                .map(|violation| (seed, violation))
        })
        .collect();
    reports.sort_by_key(|(seed, _)| *seed);
    print_worst("p99", &reports, |report| report.get_percentile_ms(99));
    if let [(_, report)] = &reports[..] {
        print!("{}", report.format_messages());
    } else {
        print_worst("stall", &reports, |report| report.max_stall_ms);
        let counts = reports.iter().map(|(_, report)| report.honest_replacement_count);
        println!("{} terms of honest leaders ended", counts.sum::<u64>());
    }
    println!("{} of {} seeds passed", reports.len(), arguments.seeds);
    if reports.len() as u64 == arguments.seeds { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

impl Arguments {
    fn create_scenario(&self, seed: u64) -> Scenario {
        let mut scenario = match self.short {
            true => self.profile.generate_short_scenario(seed, self.validators),
            false => self.profile.generate_scenario(seed, self.validators),
        };
        if let Some(kind) = self.byzantine {
            scenario = scenario.with_attack(kind);
        }
        if let Some(loss_percent) = self.loss_percent {
            let noise = Noise { loss_percent, duplicate_percent: 0, jitter_ms: 5 };
            scenario.faults.push((0, Fault::SetNoise(noise)));
        }
        scenario.collusion = self.collusion;
        if let Some(count) = self.faulty_leaders {
            scenario = scenario.with_faulty_leaders(count);
        }
        if self.uneven_load {
            scenario = scenario.with_uneven_load();
        }
        if let Some(seconds) = self.measure_from {
            scenario.workload.measure_from_ms = seconds.saturating_mul(1000);
        }
        if let Some(seconds) = self.duration {
            scenario.workload.end_ms = seconds.saturating_mul(1000);
        }
        scenario = match (self.peak_load, self.scaled_load) {
            (true, _) => scenario.with_peak_load(),
            (_, true) => scenario.with_scaled_load(),
            _ => scenario,
        };
        if let Some(byte_count) = self.proof_bytes {
            scenario.prover.proof_bytes = byte_count as usize;
        }
        if let Some(count) = self.fast_provers {
            scenario = scenario.with_uneven_machines(count);
        }
        if let Some(rate) = self.rate {
            scenario.workload.requests_per_second =
                rate / scenario.workload.operations_per_request as u64;
        }
        scenario
    }
}

fn run_search(scenarios: &[Scenario], objective: Objective, generation_count: usize) -> ExitCode {
    let trials = search_strategies(scenarios, objective, generation_count);
    for trial in trials.iter().take(5) {
        match &trial.result {
            Ok(value) => println!("{objective:?} {value}: {}", trial.parameters),
            Err((seed, violation)) => println!("seed {seed}: {violation}: {}", trial.parameters),
        }
    }
    if trials[0].result.is_ok() { ExitCode::SUCCESS } else { ExitCode::FAILURE }
}

fn print_worst(name: &str, reports: &[(u64, Report)], measure: impl Fn(&Report) -> u64) {
    if let Some((seed, report)) = reports.iter().max_by_key(|(_, report)| measure(report)) {
        println!("worst simulated {name}, seed {seed}: {report}");
    }
}
