//! Five of sixteen validators, the leader among them, follow each kind of adversary. The figures
//! start 10 s after the onset, and are compared with the fault-free run of the same seed.

use clap::ValueEnum;
use rayon::prelude::*;
use silverbrook_adversary::Kind;
use silverbrook_fuzz::scale_count;
use silverbrook_simulator::{Report, Scenario, run_scenario};

/// Large enough to dominate the bandwidth, as real proofs do, and too small to be sent as shards.
const DIRECT_PROOF_BYTES: usize = 100_000;
/// The rest was in flight at the end of the 12 s: at most the 1.5 s of a leader that keeps its term.
const MIN_THROUGHPUT_PERCENT: usize = 87;
const MAX_DELAY_MS: u64 = 3000;
/// For the worst seed of a kind whose faults start within the measured period. The median seed has
/// the same limit as for the other kinds.
const MAX_LATE_ONSET_RATIO: f64 = 2.25;

struct Run {
    seed: u64,
    report: Report,
    fault_free: Report,
}

impl Run {
    fn compute_ratio(&self, measure: fn(&Report) -> u64) -> f64 {
        measure(&self.report) as f64 / measure(&self.fault_free) as f64
    }
}

/// Erasure coding is much of the cost of a run, so only the kinds that attack it use it.
fn run_kinds(seed_count: u64, direct_proof_bytes: usize) -> Vec<(Kind, Vec<Run>)> {
    let run = |kind: Option<Kind>, seed, is_sharded: bool| {
        let scenario = Scenario::new(seed, 16).with_scaled_load().with_uneven_load();
        let mut scenario = scenario.with_attack(kind.unwrap_or(Kind::Mixed));
        scenario.adversaries.retain(|_| kind.is_some());
        if !is_sharded {
            scenario.prover.proof_bytes = direct_proof_bytes;
        }
        run_scenario(&scenario).unwrap_or_else(|it| panic!("{kind:?}, seed {seed}: {it}"))
    };
    let seeds = || (0..scale_count(seed_count)).into_par_iter();
    let fault_free: Vec<_> =
        seeds().map(|seed| [false, true].map(|it| run(None, seed, it))).collect();
    let run_kind = |&kind: &Kind| {
        use Kind::{
            Colluding, InconsistentShards, JunkShards, SilentProver, SilentRelay, Withhold,
        };
        let is_sharded = matches!(
            kind,
            InconsistentShards | JunkShards | SilentRelay | SilentProver | Withhold | Colluding
        );
        let runs = seeds().map(|seed| Run {
            seed,
            report: run(Some(kind), seed, is_sharded),
            fault_free: fault_free[seed as usize][usize::from(is_sharded)].clone(),
        });
        (kind, runs.collect())
    };
    Kind::value_variants().par_iter().map(run_kind).collect()
}

/// The median and the maximum over the seeds.
fn summarize_ratios(runs: &[Run], measure: fn(&Report) -> u64) -> (f64, f64) {
    let mut ratios: Vec<_> = runs.iter().map(|run| run.compute_ratio(measure)).collect();
    ratios.sort_by(f64::total_cmp);
    (ratios[ratios.len() / 2], ratios[ratios.len() - 1])
}

#[test]
fn five_faulty_of_sixteen_cost_no_throughput_and_keep_the_p99_ratio_bounded() {
    let mut failures = Vec::new();
    for (kind, runs) in run_kinds(4, 64) {
        let (median, max) = summarize_ratios(&runs, Report::get_worst_minute_p99_ms);
        let (_, member_max) = summarize_ratios(&runs, Report::get_worst_member_p99_ms);
        let replaced_count: u64 = runs.iter().map(|run| run.report.honest_replacement_count).sum();
        println!(
            "{kind} ratios: p99 median {median:.2} max {max:.2}, member max {member_max:.2}; \
             {replaced_count} honest leaders replaced"
        );
        // Sleepers turn within the measured period, so some seeds contain a change of leader.
        let has_late_onset = matches!(kind, Kind::Sleeper | Kind::Mixed);
        let max_ratio = if kind == Kind::Colluding { 4.0 } else { 2.0 };
        let max_seed_ratio = if has_late_onset { MAX_LATE_ONSET_RATIO } else { max_ratio };
        if median > max_ratio || max > max_seed_ratio || member_max > 2.0 * max_ratio {
            failures.push(format!("{kind}: p99"));
        }
        let is_provable = matches!(kind, Kind::JunkProofs | Kind::ForeignProofs);
        let is_bannable = matches!(
            kind,
            Kind::Equivocate | Kind::InconsistentShards | Kind::Replay | Kind::FalseHeights
        );
        for Run { seed, report, .. } in runs {
            let bounds = [
                ("throughput", report.get_throughput_percent() >= MIN_THROUGHPUT_PERCENT),
                ("longest delay", report.get_percentile_ms(100) <= MAX_DELAY_MS),
                ("honest leaders", report.honest_replacement_count == 0),
                ("evidence", !is_provable || report.evidence_count > 0),
                ("bans", !is_bannable || report.banned_count > 0),
            ];
            let violated = bounds.into_iter().filter(|(_, holds)| !holds);
            failures
                .extend(violated.map(|(name, _)| format!("{kind}, seed {seed}: {name}: {report}")));
        }
    }
    assert!(failures.is_empty(), "{}", failures.join("\n"));
}

#[test]
fn five_faulty_of_sixteen_at_most_double_the_memory_and_the_bandwidth() {
    for (kind, runs) in run_kinds(1, DIRECT_PROOF_BYTES) {
        let (_, memory) = summarize_ratios(&runs, |report| report.max_replica_bytes);
        let (_, bandwidth) = summarize_ratios(&runs, |report| report.median_kilobits_per_second);
        println!("{kind} ratios: memory {memory:.2}, bandwidth {bandwidth:.2}");
        assert!(memory <= 2.0 && bandwidth <= 2.0, "{kind}");
    }
}
