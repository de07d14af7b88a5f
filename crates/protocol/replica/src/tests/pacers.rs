use silverbrook_mempool::Deadlines;
use silverbrook_types::Round;

use super::*;
use crate::leader::batch_pacer::{BatchPacer, PacerInput};
use crate::vote_pacer::VotePacer;

fn get_delay_ms(
    pacer: &mut BatchPacer,
    time_ms: u64,
    unfinalized_count: u64,
    is_full: bool,
) -> Option<u64> {
    let deadlines = Deadlines {
        timeout_ms: 1000,
        allowance_ms: 400,
        load_ms: 400,
        fair_share: 160,
        total_share: 64_000,
        clock: Default::default(),
    };
    pacer.get_delay_ms(
        create_time(time_ms),
        PacerInput { settings: SETTINGS, deadlines, unfinalized_count, is_full },
    )
}

#[test]
fn o5_slow_rounds_delay_only_batches_that_are_not_full() {
    let mut pacer = BatchPacer::default();
    pacer.record_cut(create_time(0));
    assert_eq!(
        [false, true].map(|is_full| get_delay_ms(&mut pacer, 10, 0, is_full)),
        [Some(50), Some(20)]
    );
    (0..=100).for_each(|round| pacer.observe_round(create_time(400 * round), Some(Round(round))));
    pacer.record_cut(create_time(40_000));
    assert!(get_delay_ms(&mut pacer, 40_000, 0, false) > Some(190));
    assert_eq!(get_delay_ms(&mut pacer, 40_000, 0, true), Some(30));
}

#[test]
fn o5_window_follows_the_rate_of_finality() {
    let mut pacer = BatchPacer::default();
    (0..12).for_each(|_| pacer.record_finality(create_time(0)));
    for (time_ms, expected) in [(400, 12), (1000, 8)] {
        let window =
            (0..64).find(|&count| get_delay_ms(&mut pacer, time_ms, count, true).is_none());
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
