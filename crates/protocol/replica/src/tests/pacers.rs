use silverbrook_mempool::Deadlines;
use silverbrook_types::Round;

use super::*;
use crate::leader::batch_pacer::{BatchPacer, PacerInput, Permit};
use crate::vote_pacer::VotePacer;

const MAX_COUNT: usize = 16_384;

fn create_input(unfinalized_count: u64, waiting_count: usize) -> PacerInput {
    let deadlines = Deadlines {
        timeout_ms: 1000,
        allowance_ms: 400,
        load_ms: 400,
        fair_share: 160,
        total_share: 64_000,
        clock: Default::default(),
    };
    PacerInput { settings: SETTINGS, deadlines, unfinalized_count, waiting_count }
}

/// The batches that the next second has, while `waiting_count` operations are always waiting.
fn count_cuts(pacer: &mut BatchPacer, start_ms: u64, waiting_count: usize) -> usize {
    let input = create_input(0, waiting_count);
    let is_cut = |&time_ms: &u64| {
        let is_due = matches!(pacer.get_permit(create_time(time_ms), input), Permit::Now { .. });
        is_due.then(|| pacer.record_cut(create_time(time_ms), input)).is_some()
    };
    (start_ms..start_ms + 1000).filter(is_cut).count()
}

#[test]
fn o5_slow_rounds_delay_only_batches_that_can_grow() {
    let mut pacer = BatchPacer::new(MAX_COUNT);
    pacer.record_preferred_count(Some(5000));
    // Full batches start with a burst of 4, and then keep intervals of 45 and 30 ms.
    let cases = [(0, 4999), (2000, 5000), (4000, MAX_COUNT)];
    assert_eq!(cases.map(|(time_ms, count)| count_cuts(&mut pacer, time_ms, count)), [17, 26, 37]);
    (0..=100).for_each(|round| pacer.observe_round(create_time(400 * round), Some(Round(round))));
    assert_eq!(
        cases.map(|(time_ms, count)| count_cuts(&mut pacer, 40_000 + time_ms, count)),
        [6, 9, 37]
    );
}

#[test]
fn o5_expensive_requests_lower_the_length_of_a_full_batch_only_briefly() {
    let mut pacer = BatchPacer::new(MAX_COUNT);
    pacer.record_preferred_count(Some(500));
    assert!(pacer.is_full(500));
    (0..40).for_each(|_| pacer.record_preferred_count(None));
    assert!(!pacer.is_full(5000));
}

#[test]
fn o5_window_follows_the_rate_of_finality() {
    let mut pacer = BatchPacer::new(MAX_COUNT);
    (0..12).for_each(|_| pacer.record_finality(create_time(0)));
    for (time_ms, expected) in [(400, 12), (1000, 8)] {
        let window = (0..64).find(|&count| {
            pacer.get_permit(create_time(time_ms), create_input(count, MAX_COUNT))
                == Permit::AfterFinality
        });
        assert_eq!(window, Some(expected));
    }
}

#[test]
fn o4_voter_admits_one_window_and_then_one_height_per_interval() {
    let (mut pacer, mut height) = (VotePacer::default(), Height(0));
    for time_ms in (0..=7000).step_by(7) {
        height = pacer.get_max_height(create_time(time_ms), height, 50);
    }
    assert_eq!(height, Height(64 + 140));
    assert_eq!(pacer.get_max_height(create_time(HOUR_MS), height, 50), height + 64);
}

#[test]
fn o4_voter_that_has_caught_up_votes_after_one_interval() {
    let mut pacer = VotePacer::default();
    pacer.get_max_height(create_time(0), Height(0), 50);
    assert_eq!(pacer.get_max_height(create_time(50), Height(1000), 50), Height(1001));
}
