//! Batches whose timestamps are old, after an outage or from a leader with a slow clock.

use rayon::prelude::*;
use silverbrook_fuzz::scale_count;
use silverbrook_simulator::{Fault, Report, Scenario, run_scenario};

const ONSET_MS: u64 = 12_000;
const RECONNECT_MS: u64 = 300;

/// `list_faults` gets the order of leaders.
fn check_seeds(
    end_ms: u64,
    list_faults: impl Fn(&[usize]) -> Vec<Fault> + Sync,
    check_report: impl Fn(&Report, &str) + Sync,
) {
    (0..scale_count(8)).into_par_iter().for_each(|seed| {
        for validator_count in [4, 7] {
            let mut scenario = Scenario::new(seed, validator_count);
            scenario.workload.end_ms = end_ms;
            let faults = list_faults(&scenario.list_leaders());
            scenario.faults = faults.into_iter().map(|fault| (ONSET_MS, fault)).collect();
            check_report(
                &run_scenario(&scenario).unwrap(),
                &format!("seed {seed}, {validator_count} validators"),
            );
        }
    });
}

#[test]
fn leader_whose_proposal_an_outage_has_outlasted_is_replaced_within_the_leader_timeout() {
    for duration_ms in [11_000, 100_000] {
        let return_ms = ONSET_MS + duration_ms;
        let pause_half = |leaders: &[usize]| {
            leaders[leaders.len() / 2..]
                .iter()
                .map(|&machine| Fault::Pause { machine, duration_ms })
                .collect()
        };
        check_seeds(return_ms + 5000, pause_half, |report, label| {
            let delay_ms = report.saved_operations.range(return_ms..).next().unwrap().0 - return_ms;
            assert!(delay_ms <= 5000, "{label}: {delay_ms} ms after a pause of {duration_ms} ms");
            let term_start_ms = *report.term_starts_ms.last().expect(label);
            assert!(term_start_ms <= return_ms + RECONNECT_MS + 1000, "{label}: {term_start_ms}");
        });
    }
}

#[test]
fn leader_whose_clock_is_behind_is_replaced_before_it_backdates_a_batch() {
    // Timestamps never decrease, so they reach the limit of 2 s + `T` only gradually.
    let skew_leader =
        |leaders: &[usize]| vec![Fault::SkewClock { machine: leaders[0], offset_ms: -6000 }];
    check_seeds(25_000, skew_leader, |report, label| {
        let age_ms = report.max_timestamp_age_ms;
        assert!(
            report.term == 1 && age_ms < 4000,
            "{label}: term {}, age {age_ms} ms",
            report.term
        );
    });
}
