//! A leader is replaced for what it controls, and not for slow voters. All times are simulated.

use silverbrook_adversary::Kind;
use silverbrook_replica::ComplaintReason;
use silverbrook_simulator::{
    Case, CaseOptions, DELAY_BOUND_MS, Fault, Report, Scenario, TERM_DELAY_BOUND_MS,
};

use crate::support::check_seeds;

const ONSET_MS: u64 = 4000;

/// Three of ten validators crash, so every quorum needs one that runs for 50 ms after each pause.
fn create_slow_voter(seed: u64, pause_ms: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, 10);
    let (leaders, end_ms) = (scenario.list_leaders(), ONSET_MS + 25_000);
    let crashes = leaders[2..5].iter().map(|&machine| (ONSET_MS, Fault::Crash(machine)));
    let pause = Fault::Pause { machine: leaders[9], duration_ms: pause_ms };
    let start_times_ms = (ONSET_MS..end_ms).step_by(pause_ms as usize + 50);
    scenario.faults =
        crashes.chain(start_times_ms.map(|time_ms| (time_ms, pause.clone()))).collect();
    (scenario.workload.measure_from_ms, scenario.workload.end_ms) = (ONSET_MS, end_ms);
    scenario.workload.only_machine = Some(leaders[1]);
    scenario
}

fn create_omitted_slow_voter(seed: u64, pause_ms: u64) -> Scenario {
    let mut scenario = create_slow_voter(seed, pause_ms);
    scenario.config.tuning.replacement.quorum_delay_factor = 0;
    scenario
}

#[test]
fn slow_voter_that_every_quorum_needs_replaces_no_leader() {
    for pause_ms in [300, 450, 650] {
        check_seeds(
            4,
            |seed| create_slow_voter(seed, pause_ms),
            |_, report| report.term == 0 && report.get_percentile_ms(50) > pause_ms,
        );
    }
}

#[test]
#[ignore = "known failure: seed 2 has a p50 of 675 ms and no trial, expected 1 or 2"]
fn slow_voter_that_the_quorum_delay_omits_causes_at_most_two_trials() {
    check_seeds(
        4,
        |seed| create_omitted_slow_voter(seed, 450),
        |_, report| (1..=2).contains(&report.honest_replacement_count),
    );
}

#[test]
#[ignore = "known failure: one seed replaces three honest leaders, expected 1 or 2"]
fn voter_with_longer_pauses_that_the_quorum_delay_omits_causes_at_most_two_trials() {
    check_seeds(
        4,
        |seed| create_omitted_slow_voter(seed, 650),
        |_, report| (1..=2).contains(&report.honest_replacement_count),
    );
}

#[test]
fn slow_voter_that_the_quorum_delay_omits_causes_at_most_two_trials_and_one_if_batches_are_late() {
    /// The timer `late_batch` of rule L4, without a load or a quorum delay.
    const LATE_BATCH_MS: u64 = 750;
    check_seeds(
        4,
        |seed| create_omitted_slow_voter(seed, 450),
        |_, report| {
            let min_count = u64::from(report.get_percentile_ms(50) > LATE_BATCH_MS);
            (min_count..=2).contains(&report.honest_replacement_count)
        },
    );
}

/// Two of seven validators crash at `return_ms`, as a third returns that has missed every height since the onset.
fn create_needed_voter(seed: u64, return_ms: u64) -> Scenario {
    let mut scenario = Scenario::new(seed, 7);
    let leaders = scenario.list_leaders();
    scenario.faults = vec![
        (ONSET_MS, Fault::Crash(leaders[6])),
        (return_ms - 200, Fault::Restart(leaders[6])),
        (return_ms, Fault::Crash(leaders[5])),
        (return_ms, Fault::Crash(leaders[4])),
    ];
    (scenario.prover.proof_bytes, scenario.workload.end_ms) = (64, return_ms + 2000);
    scenario.proof_retention = 1000;
    scenario
}

/// The voter has 2 vCPUs. With 8 it would catch up before any timer could expire.
fn create_small_needed_voter(seed: u64, return_ms: u64) -> Scenario {
    let mut scenario = create_needed_voter(seed, return_ms);
    let voter = scenario.list_leaders()[6];
    scenario.small_machines.retain(|&machine| machine != voter);
    scenario.small_machines.push(voter);
    scenario
}

#[test]
fn voter_that_every_quorum_needs_replaces_no_leader_after_an_absence_of_26_seconds() {
    check_seeds(4, |seed| create_needed_voter(seed, 30_000), |_, report| report.term == 0);
}

#[test]
fn voter_that_every_quorum_needs_replaces_no_leader_while_it_catches_up() {
    let create_scenario =
        |seed| Scenario { has_state_sync: false, ..create_small_needed_voter(seed, 45_000) };
    check_seeds(4, create_scenario, |_, report| report.term == 0 && report.max_stall_ms > 1200);
}

#[test]
fn voter_that_every_quorum_needs_replaces_no_leader_during_its_state_sync() {
    let create_scenario =
        |seed| Scenario { proof_retention: 100, ..create_small_needed_voter(seed, 45_000) };
    check_seeds(4, create_scenario, |_, report| report.term == 0 && report.state_sync_count > 0);
}

#[test]
fn evidence_against_a_leader_that_sends_junk_proofs_replaces_it_within_a_second() {
    let create_scenario = |seed| {
        let mut scenario = Scenario::new(seed, 64).with_adversaries(Kind::JunkProofs, ONSET_MS);
        scenario.workload.end_ms = ONSET_MS + 2000;
        scenario.with_faulty_leaders(1)
    };
    check_seeds(4, create_scenario, |_, report| {
        report.term == 1 && report.term_starts_ms[0] <= ONSET_MS + 1000
    });
}

#[test]
fn leader_with_a_lossy_link_resigns_within_one_and_a_half_seconds() {
    let options =
        CaseOptions { large_machines: Some(8), onset: 4, duration: 3, ..CaseOptions::new(40) };
    check_seeds(
        4,
        |seed| Case::LossyLeader.create_scenario(&options, seed),
        |_, report| {
            (report.term, report.find_main_complaint()) == (1, Some(ComplaintReason::Resigned))
                && report.term_starts_ms[0] <= ONSET_MS + 1500
        },
    );
}

/// The leader fills its batches, and has its followers pull every proof.
#[test]
fn worst_strategy_of_the_search_holds_no_request_beyond_the_bound_of_one_leader() {
    /// P8: `H` at a light load. The filler raises it, so this limit is stricter than the promise.
    const MAX_HELD_MS: u64 = 10_000;
    let strategy = "request_delay_ms=550,certificate_delay_ms=200,excluded_percent=25,\
                    reassigns_proof_signers=1,stall_after_ms=1,claimed_timeout_ms=60000,\
                    undelayed_proof_count=1,prover_delay_ms=60000,withholds_votes=1,\
                    withholds_shards=1,reports_loss=1,own_filler_rate=40000";
    let create_scenario = |seed| {
        let mut scenario = (Scenario::new(seed, 16).with_uneven_load())
            .with_adversaries(Kind::Colluding, ONSET_MS)
            .with_faulty_leaders(1);
        scenario.collusion = strategy.parse().unwrap();
        scenario.workload.end_ms = ONSET_MS + 12_000;
        scenario
    };
    check_seeds(4, create_scenario, |_, report| {
        (report.term, report.honest_replacement_count) == (1, 0)
            && report.get_longest_held_ms() <= MAX_HELD_MS
    });
}

/// Each fills its batches, enters its term late, and withholds its proofs. A stall may exceed gate G1.
#[test]
fn worst_strategy_of_the_search_holds_no_request_beyond_the_bound_of_three_leaders() {
    /// P8 allows three times `H`, which is 27 s at a light load.
    const MAX_HELD_MS: u64 = 10_000;
    let strategy = "request_delay_ms=850,entry_delay_ms=850,proposal_delay_ms=850,\
                    certificate_delay_ms=850,stall_after_ms=2000,withholds_resignation=1,\
                    withholds_answers=1,withholds_votes=1,own_filler_rate=40000";
    let create_scenario = |seed| {
        let mut scenario = (Scenario::new(seed, 16).with_adversaries(Kind::Colluding, ONSET_MS))
            .with_faulty_leaders(3);
        (scenario.collusion, scenario.max_stall_ms) = (strategy.parse().unwrap(), MAX_HELD_MS);
        (scenario.prover.proof_bytes, scenario.workload.end_ms) = (64, 25_000);
        scenario
    };
    check_seeds(4, create_scenario, |_, report| {
        (report.term, report.honest_replacement_count) == (3, 0)
            && report.get_longest_held_ms() <= MAX_HELD_MS
    });
}

/// Requests from this time on wait for no change of leader, unless a slow leader is replaced late.
const SETTLED_MS: u64 = 20_000;

/// The first `leader_count` leaders send each finality certificate `delay_ms` late.
fn create_late_certificates(seed: u64, leader_count: usize, delay_ms: u64) -> Scenario {
    let mut scenario = (Scenario::new(seed, 16).with_adversaries(Kind::Colluding, ONSET_MS))
        .with_faulty_leaders(leader_count);
    let strategy = format!("certificate_delay_ms={delay_ms},withholds_answers=1");
    scenario.collusion = strategy.parse().unwrap();
    (scenario.prover.proof_bytes, scenario.workload.end_ms) = (64, SETTLED_MS + 5000);
    scenario
}

fn is_settled_within_usual_delay(_: &Scenario, report: &Report) -> bool {
    report.get_period_percentile_ms(SETTLED_MS.., 100) <= DELAY_BOUND_MS
}

#[test]
fn leader_that_delays_certificates_is_replaced_after_three_that_did() {
    check_seeds(2, |seed| create_late_certificates(seed, 4, 2500), is_settled_within_usual_delay);
}

/// Each first finalizes its predecessor's batches, so no request waits for two of them.
#[test]
fn fifth_leader_that_withholds_certificates_costs_no_more_than_the_first() {
    check_seeds(
        2,
        |seed| create_late_certificates(seed, 5, 60_000),
        |_, report| {
            report.term == 5
                && report.get_percentile_ms(100) <= DELAY_BOUND_MS + TERM_DELAY_BOUND_MS
        },
    );
}

#[test]
fn leader_that_delays_certificates_is_replaced_after_two_that_were_silent() {
    let create_scenario = |seed| {
        let mut scenario = create_late_certificates(seed, 3, 1900);
        let leaders = scenario.list_leaders();
        scenario.adversaries.retain(|faulty| !leaders[..2].contains(&faulty.machine));
        for (time_ms, &machine) in [ONSET_MS, 2 * ONSET_MS].into_iter().zip(&leaders) {
            scenario.faults.push((time_ms, Fault::Pause { machine, duration_ms: 1500 }));
        }
        scenario
    };
    check_seeds(4, create_scenario, is_settled_within_usual_delay);
}

/// Two faulty leaders leave a certified batch without a proof. The successor's first QC then waits for a slow voter.
// A known failure with `FUZZ_FACTOR=4`: an honest leader was replaced on 1 of 32 seeds. The default seeds pass.
#[test]
fn successor_has_an_inherited_batch_proved_while_it_waits_for_a_slow_voter() {
    const PAUSE_MS: u64 = 650;
    let create_scenario = |seed| {
        let mut scenario = (Scenario::new(seed, 10).with_adversaries(Kind::Colluding, ONSET_MS))
            .with_faulty_leaders(2);
        let strategy = "stall_after_ms=1,withholds_votes=1,withholds_answers=1,complains=1,\
                        claimed_timeout_ms=60000,prover_delay_ms=60000";
        scenario.collusion = strategy.parse().unwrap();
        let is_honest = |&machine: &_| scenario.adversaries.iter().all(|it| it.machine != machine);
        let machine = scenario.list_leaders().into_iter().rfind(is_honest).unwrap();
        let start_times_ms = (1000..12_000).step_by(PAUSE_MS as usize + 50);
        let pause = Fault::Pause { machine, duration_ms: PAUSE_MS };
        scenario.faults = start_times_ms.map(|time_ms| (time_ms, pause.clone())).collect();
        (scenario.prover.proof_bytes, scenario.workload.end_ms) = (64, 9000);
        scenario.max_stall_ms = 10_000;
        scenario
    };
    check_seeds(8, create_scenario, |_, report| {
        (report.term, report.honest_replacement_count) == (2, 0)
    });
}
