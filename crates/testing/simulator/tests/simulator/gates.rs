//! The gates of `crates/testing/simulator/README.md`, at 30,000 transfers a second and for 45 s from the onset.
//! `FUZZ_FACTOR=100` runs 100 seeds at 16 validators, and 10 at 400. All times are simulated.

use clap::ValueEnum;
use rayon::prelude::*;
use silverbrook_adversary::Kind;
use silverbrook_fuzz::scale_count;
use silverbrook_simulator::{Case, CaseOptions, CaseResult, Circuit, Fault, MachineKind, Noise};

const DISTURBANCES: [Case; 4] = [Case::Steady, Case::Burst, Case::Stall, Case::Crash];
const MAIN_ATTACKS: [Case; 3] =
    [Case::Attack(Kind::JunkProofs), Case::Attack(Kind::Flood), Case::Attack(Kind::Colluding)];
/// G4.
const WINDOW_MS: u64 = 20_000;
const MIN_THROUGHPUT_PERCENT: u64 = 90;

/// Each condition with its name.
type Conditions = Vec<(&'static str, bool)>;

fn check_runs<T: Copy + Send + std::fmt::Debug>(
    variants: &[T],
    seed_count: u64,
    run_variant: impl Fn(T, u64) -> (CaseResult, Conditions) + Sync,
) {
    let runs: Vec<_> = variants
        .iter()
        .flat_map(|&variant| (0..seed_count).map(move |seed| (variant, seed)))
        .collect();
    let run_count = runs.len();
    let find_failure = |(variant, seed)| {
        let (result, mut conditions) = run_variant(variant, seed);
        conditions.push(("checkers", result.violation.is_none()));
        let names: Vec<_> =
            conditions.iter().filter(|(_, holds)| !holds).map(|(name, _)| name).collect();
        (!names.is_empty()).then(|| format!("{variant:?}, seed {seed}: {names:?}: {result}"))
    };
    let failures: Vec<_> = runs.into_par_iter().filter_map(find_failure).collect();
    assert!(
        failures.is_empty(),
        "{} of {run_count} runs failed:\n{}",
        failures.len(),
        failures.join("\n")
    );
}

fn run_case(case: Case, options: &CaseOptions, seed: u64) -> CaseResult {
    case.measure_scenario(options, &case.create_scenario(options, seed))
}

/// Checks G1 to G3, and P8. A burst has uniform keys, which cost more.
fn check_gates(cases: &[Case], options: &CaseOptions, seed_count: u64) {
    check_runs(cases, seed_count, |case, seed| {
        let options = CaseOptions { uniform_keys: case == Case::Burst, ..options.clone() };
        let result = run_case(case, &options, seed);
        let conditions = case.check_gates(&result);
        (result, conditions)
    });
}

/// Half of the machines are large, so that the honest ones can prove the load.
fn create_small_ledger() -> CaseOptions {
    CaseOptions { large_machines: Some(8), requests: 100, ..CaseOptions::new(16) }
}

fn list_attacks() -> Vec<Case> {
    Kind::value_variants().iter().copied().map(Case::Attack).collect()
}

#[test]
fn sixteen_validators_pass_the_gates_through_a_burst_a_stall_and_crashes() {
    check_gates(&DISTURBANCES, &create_small_ledger(), scale_count(1));
}

#[test]
fn sixteen_validators_pass_the_gates_with_junk_proofs_a_flood_and_collusion() {
    check_gates(&MAIN_ATTACKS, &create_small_ledger(), scale_count(1));
}

#[test]
#[ignore = "known failure: of 2,800 runs, 52 exceed the wait, with up to 6.0 s, and 55 miss G3"]
fn sixteen_validators_pass_the_gates_with_every_adversary() {
    check_gates(&list_attacks(), &create_small_ledger(), scale_count(1));
}

#[test]
fn sixteen_validators_pass_the_gates_on_circuit_1() {
    let options =
        CaseOptions { circuit: Circuit::V1, large_machines: Some(16), ..create_small_ledger() };
    check_gates(&[&DISTURBANCES[..], &MAIN_ATTACKS].concat(), &options, scale_count(1));
}

#[test]
#[ignore = "takes about 90 core-minutes for each seed"]
fn four_hundred_validators_with_small_leaders_pass_the_gates() {
    let options = CaseOptions { leader: Some(MachineKind::Small), ..CaseOptions::new(400) };
    let cases = [&DISTURBANCES[..], &list_attacks()].concat();
    check_gates(&cases, &options, scale_count(1).div_ceil(10));
}

#[test]
fn backlog_of_a_stall_of_three_seconds_drains_in_two() {
    let options = CaseOptions { duration: 15, ..create_small_ledger() };
    check_runs(&[Case::Stall], scale_count(4), |case, seed| {
        let result = run_case(case, &options, seed);
        let is_drained = result.get_drain_ms().is_some_and(|drain_ms| drain_ms <= 2000);
        let has_stalled = result.get_longest_wait_ms() >= 3000;
        (result, vec![("drain", is_drained), ("stall", has_stalled)])
    });
}

/// Real clients send about four transfers in a request, which costs every validator more.
fn create_small_requests() -> CaseOptions {
    CaseOptions {
        requests: 7500,
        leader: Some(MachineKind::Small),
        onset: 4,
        duration: 12,
        ..create_small_ledger()
    }
}

#[test]
fn small_leader_keeps_its_term_while_it_drains_a_backlog_of_small_requests() {
    let options = CaseOptions {
        validators: 48,
        large_machines: Some(16),
        duration: 9,
        ..create_small_requests()
    };
    check_runs(&[Case::Stall], scale_count(2), |case, seed| {
        let result = run_case(case, &options, seed);
        let conditions = vec![("G2", result.report.term == 0)];
        (result, conditions)
    });
}

#[test]
fn small_leader_keeps_its_term_while_clients_repeat_small_requests_at_every_validator() {
    check_runs(&[Case::Stall], scale_count(2), |case, seed| {
        let result = run_case(case, &create_small_requests(), seed);
        let conditions = vec![("G2", result.report.honest_replacement_count == 0)];
        (result, conditions)
    });
}

#[test]
#[ignore = "known failure: the backlog outlasts the load on 11 of 24 seeds"]
fn small_leader_passes_the_gates_with_a_backlog_of_small_requests() {
    check_gates(&[Case::Stall], &create_small_requests(), scale_count(8));
}

/// Weaker than G3, because the backlog may last until the end of the load.
#[test]
fn small_leader_keeps_its_term_and_drains_small_requests_if_clients_back_off() {
    let options = CaseOptions { duration: 30, ..create_small_requests() };
    check_runs(&[Case::Stall], scale_count(2), |case, seed| {
        let mut scenario = case.create_scenario(&options, seed);
        scenario.workload.has_backoff = true;
        let result = case.measure_scenario(&options, &scenario);
        let conditions =
            vec![("G2", result.report.term == 0), ("drain", result.get_drain_ms().is_some())];
        (result, conditions)
    });
}

#[test]
fn faulty_third_leaves_capacity_for_three_times_the_load() {
    let options = CaseOptions {
        rate: 90_000,
        large_machines: Some(16),
        duration: 20,
        ..create_small_ledger()
    };
    check_runs(&[&MAIN_ATTACKS[..], &[Case::Crash]].concat(), scale_count(1), |case, seed| {
        let result = run_case(case, &options, seed);
        let rate = result.report.get_saved_rate(result.onset_ms..result.end_ms);
        (
            result,
            vec![("throughput", 100 * rate >= MIN_THROUGHPUT_PERCENT * u64::from(options.rate))],
        )
    });
}

/// The capacity is the highest rate of any window, in the overload or at a fraction of its rate.
#[test]
fn overload_for_five_minutes_keeps_the_throughput_and_the_light_members_latency() {
    let options = CaseOptions {
        validators: 7,
        large_machines: Some(2),
        uniform_keys: true,
        rate: 15_000,
        peak_rate: 200_000,
        duration: 300,
        ..create_small_ledger()
    };
    let list_rates = |result: &CaseResult| -> Vec<_> {
        let starts_ms = (result.onset_ms..result.end_ms).step_by(WINDOW_MS as usize);
        starts_ms
            .map(|start_ms| result.report.get_saved_rate(start_ms..start_ms + WINDOW_MS))
            .collect()
    };
    check_runs(&[Case::Overload], scale_count(1), |case, seed| {
        let result = run_case(case, &options, seed);
        let (report, rates) = (&result.report, list_rates(&result));
        let lighter_rates = [2, 4].into_iter().flat_map(|divisor| {
            let peak_rate = options.peak_rate / divisor;
            list_rates(&run_case(
                case,
                &CaseOptions { peak_rate, duration: 20, ..options.clone() },
                seed,
            ))
        });
        let capacity = lighter_rates.chain(rates.clone()).max().unwrap();
        println!("seed {seed}: capacity {capacity}, rates {rates:?}");
        let light_p99_ms = report.get_period_percentile_ms(result.onset_ms.., 99);
        let conditions = vec![
            ("twice the capacity", u64::from(options.peak_rate) >= 2 * capacity),
            (
                "throughput",
                rates.iter().all(|rate| 100 * rate >= MIN_THROUGHPUT_PERCENT * capacity),
            ),
            ("refusals", report.refusal_count > 0 && report.expired_count == 0),
            ("light members", light_p99_ms <= 2 * result.get_steady_p99_ms()),
            ("G2", report.honest_replacement_count == 0),
        ];
        (result, conditions)
    });
}

// A known failure: it rises from 0.5 to 1.4 s, because a saturated ledger has only batches of the largest class.
#[test]
#[should_panic(expected = "light members")]
fn overload_of_a_hundred_validators_at_most_doubles_the_light_members_latency() {
    let options = CaseOptions { weight: Some(4), onset: 4, duration: 4, ..CaseOptions::new(100) };
    check_runs(&[Case::Overload], scale_count(1), |case, seed| {
        let result = run_case(case, &options, seed);
        let light_p99_ms = result.report.get_period_percentile_ms(result.onset_ms.., 99);
        let conditions = vec![("light members", light_p99_ms <= 2 * result.get_steady_p99_ms())];
        (result, conditions)
    });
}

const TRIGGER_START_MS: u64 = 5000;
const TRIGGER_END_MS: u64 = TRIGGER_START_MS + 2000;

#[derive(Clone, Copy, Debug)]
enum Trigger {
    Pause,
    Loss,
    Burst,
}

#[test]
fn load_is_stable_five_seconds_after_a_pause_or_burst_of_two_seconds() {
    check_stability(Circuit::V2, &[Trigger::Pause, Trigger::Burst]);
}

#[test]
fn load_that_is_stable_before_a_trigger_of_two_seconds_is_stable_five_seconds_after_it() {
    check_stability(Circuit::V2, &[Trigger::Pause, Trigger::Loss, Trigger::Burst]);
}

#[test]
#[ignore = "known failure: p99 before the burst is 1.17 s, expected at most 1 s; p50 after it is 1.23 s"]
fn load_on_circuit_1_is_stable_five_seconds_after_a_burst_of_two_seconds() {
    check_stability(Circuit::V1, &[Trigger::Burst]);
}

#[test]
fn honest_leader_keeps_its_term_through_two_seconds_of_packet_loss() {
    check_runs(&[Trigger::Loss], scale_count(6), |trigger, seed| {
        let result = run_trigger(Circuit::V2, trigger, seed);
        let conditions = vec![("G2", result.report.honest_replacement_count == 0)];
        (result, conditions)
    });
}

/// The ledger has the link costs of 400 validators.
fn run_trigger(circuit: Circuit, trigger: Trigger, seed: u64) -> CaseResult {
    let options = CaseOptions {
        weight: Some(4),
        circuit,
        uniform_keys: true,
        onset: 5,
        duration: 10,
        ..CaseOptions::new(100)
    };
    let mut scenario = Case::Steady.create_scenario(&options, seed);
    match trigger {
        Trigger::Pause => {
            let pause = |machine| {
                (
                    TRIGGER_START_MS,
                    Fault::Pause { machine, duration_ms: TRIGGER_END_MS - TRIGGER_START_MS },
                )
            };
            scenario.faults = (0..scenario.count_machines()).map(pause).collect();
        }
        Trigger::Loss => {
            let set_loss =
                |loss_percent| Fault::SetNoise(Noise { loss_percent, ..Noise::default() });
            scenario.faults = vec![(TRIGGER_START_MS, set_loss(40)), (TRIGGER_END_MS, set_loss(0))];
        }
        Trigger::Burst => {
            scenario.workload.burst.period_ms = TRIGGER_START_MS..TRIGGER_END_MS;
            scenario.workload.burst.operations_per_request *= 6;
        }
    }
    Case::Steady.measure_scenario(&options, &scenario)
}

/// The ledger has no metastable state.
fn check_stability(circuit: Circuit, triggers: &[Trigger]) {
    check_runs(triggers, scale_count(1), |trigger, seed| {
        let result = run_trigger(circuit, trigger, seed);
        let get_late_ms =
            |percent| result.report.get_period_percentile_ms(TRIGGER_END_MS + 5000.., percent);
        let steady_ms = result.get_steady_p99_ms();
        let conditions = vec![
            ("stable before", steady_ms <= 1000),
            ("stable after", get_late_ms(50) <= steady_ms && get_late_ms(99) <= 2 * steady_ms),
        ];
        (result, conditions)
    });
}
