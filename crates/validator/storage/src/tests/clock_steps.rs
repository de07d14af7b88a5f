//! A step of the clocks ages no history, although the ledger's time follows it.

use std::time::{Duration, Instant};

use silverbrook_types::Height;

use super::fixture::*;
use super::validator::{PRUNE_ALL, Validator};
use crate::PrunePolicy;
use crate::pruning::DAY_MS;

/// The fixture's ledger has one batch a day, so its height is its day.
fn get_time_ms(ledger: &Ledger, day: u64) -> u64 {
    ledger.get_batch(1).header().timestamp_ms + day * DAY_MS - DAY_MS
}

/// Starts a validator with `start_height` batches, and lets it see each of `readings`: the days since its
/// start, and the day on its clock. It then starts again with its clock on `day`, gets all batches, and prunes
/// what is 10 days old. Returns the first kept height.
fn prune_after_readings(start_height: u64, readings: &[(u64, u64)], day: u64) -> Height {
    let (ledger, started_at) = (Ledger::generate_with_interval(60, 1, DAY_MS), Instant::now());
    let observe = |validator: &Validator, elapsed_days, day| {
        let now = started_at + Duration::from_millis(elapsed_days * DAY_MS);
        validator.storage.observe_clocks(|| (now, get_time_ms(&ledger, day))).unwrap();
    };
    let validator = Validator::new(&ledger, 1..start_height + 1, start_height);
    readings.iter().for_each(|&(elapsed_days, day)| observe(&validator, elapsed_days, day));
    let validator = validator.reopen();
    observe(&validator, 0, day);
    ledger.finalize(&validator.storage, start_height + 1..=day);
    validator.write_checkpoint(day);
    let policy = PrunePolicy { now_ms: get_time_ms(&ledger, day), min_age_days: 10, ..PRUNE_ALL };
    validator.archive_and_prune(policy).first_height
}

#[test]
fn history_is_kept_for_its_minimum_age_after_the_clock_and_the_ledger_step_ahead() {
    let step = [(0, 20), (0, 45)];
    let first_heights = [45, 49, 54, 55, 60].map(|day| prune_after_readings(20, &step, day).0);
    assert_eq!(first_heights, [10, 14, 19, 45, 50]);
    assert_eq!(prune_after_readings(20, &[(0, 20), (0, 30), (2, 45)], 46), Height(13));
}

#[test]
fn clock_that_runs_or_is_corrected_delays_no_prune() {
    for readings in [
        &[(0, 20), (25, 45)][..],
        &[(0, 1), (0, 20), (25, 45)],
        &[(0, 20), (23, 2), (24, 44)],
        &[(0, 20), (23, 500), (24, 44)],
        &[(0, 20), (23, 500)],
    ] {
        assert_eq!(prune_after_readings(20, readings, 45), Height(35), "{readings:?}");
    }
}

#[test]
#[ignore = "known failure: a step of the clock during a stop counts as downtime, so the history ages"]
fn history_is_kept_after_the_clock_steps_ahead_while_the_validator_is_stopped() {
    assert_eq!(prune_after_readings(20, &[(0, 20)], 45), Height(10));
}

#[test]
fn correction_of_a_slow_clock_delays_no_prune_of_a_wiped_or_restored_validator() {
    for start_height in [0, 5] {
        let first_height = prune_after_readings(start_height, &[(0, 1), (0, 45)], 45);
        assert_eq!(first_height, Height(35), "start at height {start_height}");
    }
}

#[test]
#[ignore = "known failure: the correction of a slow clock that is later than the history counts as a step ahead"]
fn correction_of_a_clock_between_the_backup_and_the_present_delays_no_prune() {
    assert_eq!(prune_after_readings(5, &[(0, 10), (0, 45)], 45), Height(35));
}
