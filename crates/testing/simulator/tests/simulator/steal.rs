//! A third of the validators fail on machines with the test bed's CPU steal, so that every certificate
//! waits for the slowest honest one. All times are simulated.

use silverbrook_adversary::Kind;
use silverbrook_simulator::{Case, CaseOptions, Scenario};

use crate::support::check_seeds;

const ONSET_MS: u64 = 4000;
/// A request is settled if it was created this long after the onset, and after the last faulty leader was replaced.
const SETTLING_MS: u64 = 5000;

fn create_options(faulty_leaders: usize) -> CaseOptions {
    CaseOptions {
        steal: Some(100),
        large_machines: Some(24),
        library_clients: true,
        requests: 100,
        onset: (ONSET_MS / 1000) as u16,
        duration: 10,
        faulty_leaders,
        ..CaseOptions::new(67)
    }
}

fn check_case(case: Case, faulty_leaders: usize, max_p99_ms: u64) {
    check_case_with(case, &create_options(faulty_leaders), max_p99_ms);
}

/// Gate G2, and the limit of the settled p99.
fn check_case_with(case: Case, options: &CaseOptions, max_p99_ms: u64) {
    check_seeds(
        6,
        |seed| case.create_scenario(options, seed),
        |_, report| {
            let start_ms = report.term_starts_ms.last().unwrap_or(&ONSET_MS) + SETTLING_MS;
            let p99_ms = report.get_period_percentile_ms(start_ms.., 99);
            println!("the settled p99 is {p99_ms} ms");
            report.honest_replacement_count == 0 && p99_ms <= max_p99_ms
        },
    );
}

/// The limit of 1,700 ms only guards against a regression. The next two tests have the target.
#[test]
fn third_that_crashes_or_sends_junk_proofs_has_no_honest_leader_replaced() {
    check_case(Case::Crash, 1, 1700);
    check_case(Case::Attack(Kind::JunkProofs), 1, 1700);
}

#[test]
#[ignore = "known failure: seed 2 has 1,513 ms, expected at most 1,500; the other 47 of 48 pass"]
fn crashed_third_leaves_a_settled_p99_within_one_and_a_half_seconds() {
    check_case(Case::Crash, 1, 1500);
}

#[test]
#[ignore = "known failure: 2 of 48 seeds exceed 1,500 ms, one of them seed 5 with 1,522"]
fn third_that_sends_junk_proofs_leaves_a_settled_p99_within_one_and_a_half_seconds() {
    check_case(Case::Attack(Kind::JunkProofs), 1, 1500);
}

#[test]
#[ignore = "known failure: an honest leader is replaced on 2 of 24 seeds, one of them seed 5"]
fn colluding_third_leaves_an_honest_leader_a_settled_p99_within_two_seconds() {
    check_case(Case::Attack(Kind::Colluding), 0, 2000);
}

#[test]
#[ignore = "known failure: on all 6 seeds a faulty leader keeps its term, with a p99 of 2.1 to 3.3 s"]
fn colluding_third_with_two_leaders_leaves_a_settled_p99_within_two_seconds() {
    check_case(Case::Attack(Kind::Colluding), 2, 2000);
}

#[test]
#[ignore = "takes core-hours: 18 runs of 400 validators"]
fn faulty_third_of_four_hundred_keeps_the_limits_of_the_settled_p99() {
    for (case, faulty_leaders, max_p99_ms) in [
        (Case::Crash, 1, 1500),
        (Case::Attack(Kind::JunkProofs), 1, 1500),
        (Case::Attack(Kind::Colluding), 2, 2000),
    ] {
        let options = CaseOptions {
            validators: 400,
            large_machines: Some(32),
            requests: 2700,
            ..create_options(faulty_leaders)
        };
        check_case_with(case, &options, max_p99_ms);
    }
}

/// The claims lower the median, so more honest validators trail. The full code needs them as relays.
#[test]
fn third_that_claims_fast_checks_and_relays_nothing_delays_no_request_by_two_seconds() {
    let strategy = "claimed_timeout_ms=1,claimed_check_ms=1,withholds_shards=1,withholds_answers=1,\
                    complains=1,reports_loss=1";
    let options = CaseOptions {
        steal: Some(100),
        library_clients: true,
        requests: 100,
        onset: (ONSET_MS / 1000) as u16,
        duration: 3,
        faulty_leaders: 0,
        collusion: strategy.parse().unwrap(),
        ..CaseOptions::new(130)
    };
    check_seeds(
        2,
        |seed| Case::Attack(Kind::Colluding).create_scenario(&options, seed),
        |_, report| report.term == 0 && report.get_longest_held_ms() <= 2000,
    );
}

/// The colluders fill one site, whose collectors form every certificate early with their private votes.
/// They show only some, so the other heights need an honest voter that is too slow for the usual rate of batches.
fn create_certificate_gaps(seed: u64) -> Scenario {
    let strategy = "withholds_votes=1,withholds_answers=1,claimed_timeout_ms=60000,complains=1,\
                    shown_certificate_period=2";
    let options = CaseOptions {
        steal: Some(0),
        large_machines: Some(24),
        library_clients: true,
        requests: 100,
        onset: (ONSET_MS / 1000) as u16,
        duration: 14,
        faulty_leaders: 0,
        faulty_site: true,
        collusion: strategy.parse().unwrap(),
        ..CaseOptions::new(67)
    };
    let mut scenario = Case::Attack(Kind::Colluding).create_scenario(&options, seed);
    scenario.adversaries.iter_mut().for_each(|adversary| adversary.onset_ms = 0);
    let is_small_and_honest = |&machine: &usize| {
        scenario.small_machines.contains(&machine)
            && scenario.adversaries.iter().all(|adversary| adversary.machine != machine)
    };
    let voter = scenario.list_leaders().into_iter().rfind(is_small_and_honest).unwrap();
    scenario.steal_percents[voter] = 78;
    scenario
}

#[test]
fn certificates_of_only_some_heights_pass_the_checkers_and_let_no_request_expire() {
    check_seeds(4, create_certificate_gaps, |_, report| report.expired_count == 0);
}

#[test]
#[ignore = "known failure: of 48 seeds, 18 replace an honest leader, and seed 0 holds a request for 4.3 s"]
fn certificates_of_only_some_heights_do_not_make_the_leader_outrun_a_needed_voter() {
    check_seeds(4, create_certificate_gaps, |_, report| {
        report.term == 0 && report.get_longest_held_ms() <= 4000
    });
}
