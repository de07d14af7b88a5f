use silverbrook_types::Round;

use super::*;
use crate::ComplaintReason::{self, *};
use crate::monitor::{LeaderMonitor, Observation};

struct Fixture {
    monitor: LeaderMonitor,
    observation: Observation,
    now: Time,
}

impl Fixture {
    fn new() -> Self {
        let observation =
            Observation { can_observe: true, is_leader_usable: true, ..Observation::default() };
        Self {
            monitor: LeaderMonitor::new(create_time(0), HOUR_MS),
            observation,
            now: create_time(0),
        }
    }

    fn create_idle() -> Self {
        let mut fixture = Self::new();
        assert_eq!(fixture.wait_for_complaint(|_| {}), None);
        fixture
    }

    /// Calls `update` every 10 ms for up to 10 s. Returns the first complaint with its delay.
    fn wait_for_complaint(
        &mut self,
        mut update: impl FnMut(&mut Self),
    ) -> Option<(u64, ComplaintReason)> {
        (1..=1000).find_map(|step| {
            self.now.monotonic_ms += 10;
            self.observation.timely_reply_ms = self.now.monotonic_ms;
            update(self);
            Some((10 * step, self.monitor.check_leader(self.now, &SETTINGS, self.observation)?))
        })
    }

    fn receive_message(&mut self) {
        self.monitor.record_leader_message(self.now);
    }

    fn certify_round(&mut self) {
        self.receive_message();
        self.observation.certified_round = Round(self.now.monotonic_ms);
    }

    /// One step of a pipeline with a batch every `interval_ms`, which is ordered at once, proved after
    /// `proof_ms` and finalized after `finality_ms`.
    fn run_pipeline(
        &mut self,
        interval_ms: u64,
        work_ms: u64,
        (proof_ms, finality_ms): (u64, u64),
    ) {
        let now_ms = self.now.monotonic_ms;
        let get_height = |age_ms| Height((now_ms - age_ms) / interval_ms);
        self.certify_round();
        if now_ms.is_multiple_of(interval_ms) {
            self.monitor.append_batch(self.now, get_height(0), work_ms, 0);
        }
        self.observation.ordered_height = get_height(0);
        self.observation.proved_height = get_height(proof_ms);
        self.observation.finalized_height = get_height(finality_ms);
    }

    fn read_clock_ms(&self) -> u64 {
        self.monitor.get_deadlines(&SETTINGS).clock.read_ms(self.now)
    }
}

#[test]
fn l2_unusable_leader_gets_a_complaint_at_once_except_after_a_start() {
    for (mut fixture, expected_ms) in [(Fixture::create_idle(), 10), (Fixture::new(), 500)] {
        fixture.observation.is_leader_usable = false;
        assert_eq!(fixture.wait_for_complaint(|_| {}), Some((expected_ms, Unusable)));
    }
}

#[test]
fn l2_silence_counts_only_while_a_batch_is_unfinalized() {
    let mut fixture = Fixture::create_idle();
    fixture.monitor.append_batch(fixture.now, Height(1), 0, 0);
    assert_eq!(fixture.wait_for_complaint(|_| {}), Some((510, Silent)));
}

#[test]
fn l3_deadline_allows_for_bounded_work_and_new_rounds_do_not_extend_it() {
    for (work_ms, cost, expected_ms) in [(0, 0, 1010), (100, 3000, 1510), (500, 80_000, 2010)] {
        let mut fixture = Fixture::create_idle();
        fixture.monitor.append_batch(fixture.now, Height(1), work_ms, cost);
        assert_eq!(
            fixture.wait_for_complaint(Fixture::certify_round),
            Some((expected_ms, FinalityTimeout))
        );
    }
}

#[test]
fn l3_clocks_start_one_timeout_after_a_pause() {
    let mut fixture = Fixture::create_idle();
    fixture.monitor.append_batch(fixture.now, Height(1), 0, 0);
    fixture.now.monotonic_ms += 3000;
    assert_eq!(fixture.wait_for_complaint(Fixture::certify_round), Some((2020, FinalityTimeout)));
}

#[test]
fn l1_each_term_has_a_whole_timeout_which_grows_only_after_eight_failures_until_a_success() {
    let mut fixture = Fixture::create_idle();
    for term in 1..=8 {
        fixture.monitor.start_term(fixture.now, &SETTINGS);
        let expected_ms = if term < 8 { 1010 } else { 2010 };
        assert_eq!(
            fixture.wait_for_complaint(Fixture::receive_message),
            Some((expected_ms, FinalityTimeout))
        );
    }
    assert_eq!(fixture.wait_for_complaint(Fixture::certify_round), None);
    assert_eq!(fixture.monitor.get_deadlines(&SETTINGS).timeout_ms, 1000);
}

#[test]
fn l2_long_run_of_terms_without_a_certificate_is_rate_limited() {
    let mut fixture = Fixture::create_idle();
    fixture.observation.has_leader_resigned = true;
    for term in 1..=20 {
        fixture.monitor.start_term(fixture.now, &SETTINGS);
        assert_eq!(
            fixture.wait_for_complaint(|_| {}),
            Some((if term <= 16 { 10 } else { 500 }, Resigned))
        );
    }
}

#[test]
fn l4_only_six_slow_or_unfair_leaders_in_a_row_get_a_complaint() {
    for (finality_ms, expected_ms, expected) in
        [(900, 4510, SlowFinality), (100, 10, OverdueReport)]
    {
        let mut fixture = Fixture::create_idle();
        fixture.observation.is_leader_unfair = expected == OverdueReport;
        for term in 1..=8 {
            fixture.monitor.start_term(fixture.now, &SETTINGS);
            let complaint =
                fixture.wait_for_complaint(|fixture| fixture.run_pipeline(60, 0, (0, finality_ms)));
            assert_eq!(complaint.map(|(_, reason)| reason), (term <= 6).then_some(expected));
            assert!(
                complaint.is_none_or(|(delay_ms, _)| delay_ms.abs_diff(expected_ms) <= 10),
                "{complaint:?}"
            );
        }
    }
}

#[test]
fn l4_allows_for_the_work_of_a_batch_only_while_it_awaits_its_proof() {
    let cases = [
        (0, (100, 450), None),
        (0, (850, 900), Some(SlowFinality)),
        (250, (850, 900), None),
        (250, (100, 900), Some(SlowFinality)),
    ];
    for (work_ms, times_ms, expected) in cases {
        let complaint = Fixture::create_idle()
            .wait_for_complaint(|fixture| fixture.run_pipeline(60, work_ms, times_ms));
        assert_eq!(complaint.map(|(_, reason)| reason), expected, "{work_ms}, {times_ms:?}");
    }
}

#[test]
fn l4_leader_cannot_raise_the_load_with_fewer_and_larger_batches() {
    for factor in [1, 2, 4] {
        let mut fixture = Fixture::create_idle();
        fixture.wait_for_complaint(|fixture| {
            fixture.run_pipeline(60 * factor, 100 * factor, (0, 100))
        });
        let load_ms = fixture.monitor.get_deadlines(&SETTINGS).load_ms;
        assert!((170..230).contains(&load_ms), "factor {factor}: {load_ms} ms");
    }
}

#[test]
fn l4_timely_moments_do_not_excuse_a_leader_that_is_late_most_of_the_time() {
    let mut fixture = Fixture::create_idle();
    let mut run_period = |late_percent| {
        fixture.wait_for_complaint(|fixture| {
            let is_late = fixture.now.monotonic_ms / 100 % 100 < late_percent;
            fixture.run_pipeline(60, 0, (0, if is_late { 900 } else { 100 }))
        })
    };
    assert!((0..10).all(|_| run_period(40).is_none()));
    assert!((0..10).any(|_| run_period(65).is_some()));
}

#[test]
fn l4_complaint_lapses_soon_after_a_long_slow_period() {
    let mut fixture = Fixture::create_idle();
    let mut run_step = |finality_ms| {
        fixture.wait_for_complaint(|fixture| fixture.run_pipeline(60, 0, (0, finality_ms)))
    };
    assert!((0..5000).all(|_| run_step(900).is_some()));
    assert!((0..110).any(|_| run_step(100).is_none()));
}

#[test]
fn l3_batch_may_wait_for_earlier_ones_only_as_far_as_their_size_allows() {
    for (work_ms, expected_ms) in [(0, 1010), (100, 2610), (1000, 5010)] {
        let (mut fixture, mut step) = (Fixture::create_idle(), 0);
        // Batches without a QC would wait for votes, which L4 limits.
        fixture.observation.ordered_height = Height(20);
        (1..=20).for_each(|height| {
            fixture.monitor.append_batch(fixture.now, Height(height), work_ms, 0)
        });
        let complaint = fixture.wait_for_complaint(|fixture| {
            step += 1;
            fixture.certify_round();
            fixture.observation.finalized_height = Height(step / 50);
        });
        assert_eq!(complaint, Some((expected_ms, FinalityTimeout)));
    }
}

#[test]
fn l3_reverted_batch_is_not_owed_and_a_new_leader_gets_a_whole_deadline_for_an_old_one() {
    let mut fixture = Fixture::create_idle();
    (1..=2).for_each(|height| fixture.monitor.append_batch(fixture.now, Height(height), 0, 0));
    for _ in 0..2 {
        assert_eq!(
            fixture.wait_for_complaint(Fixture::certify_round),
            Some((1010, FinalityTimeout))
        );
        fixture.monitor.start_term(fixture.now, &SETTINGS);
    }
    fixture.observation.certified_round = Round(1);
    fixture.monitor.revert_above(Height(0));
    assert_eq!(fixture.wait_for_complaint(|_| {}), None);
}

#[test]
fn r3_clock_stops_in_a_stall_only_as_far_as_the_size_of_proposed_batches_allows() {
    for (ordered_height, work_ms, expected_ms) in [(1, 100, 260), (1, 10, 870), (0, 100, 1210)] {
        let mut fixture = Fixture::create_idle();
        let start_ms = fixture.read_clock_ms();
        fixture.monitor.append_batch(fixture.now, Height(1), work_ms, 0);
        fixture.observation.ordered_height = Height(ordered_height);
        fixture.wait_for_complaint(Fixture::certify_round);
        assert_eq!(fixture.read_clock_ms() - start_ms, expected_ms);
    }
}

#[test]
fn r3_leader_with_rare_batches_cannot_stop_the_clock_for_more_than_half_of_the_time() {
    let mut fixture = Fixture::create_idle();
    let start_ms = fixture.read_clock_ms();
    for _ in 0..6 {
        let complaint =
            fixture.wait_for_complaint(|fixture| fixture.run_pipeline(1000, 1000, (2000, 2000)));
        assert_eq!(complaint, None);
    }
    assert!((28_000..30_000).contains(&(fixture.read_clock_ms() - start_ms)));
}

#[test]
fn l3_leader_is_not_blamed_while_no_peer_answers_promptly() {
    let mut fixture = Fixture::create_idle();
    fixture.monitor.append_batch(fixture.now, Height(1), 0, 0);
    assert_eq!(
        fixture.wait_for_complaint(|fixture| fixture.observation.timely_reply_ms = 10_000),
        None
    );
    assert_eq!(fixture.wait_for_complaint(|_| {}), Some((510, Silent)));
}

#[test]
fn l3_each_proposal_has_its_own_deadline() {
    let mut fixture = Fixture::create_idle();
    fixture.observation.has_proposal = true;
    assert_eq!(fixture.wait_for_complaint(Fixture::certify_round), None);
    assert_eq!(fixture.wait_for_complaint(Fixture::receive_message), Some((1010, FinalityTimeout)));
}

#[test]
fn l2_disk_counts_as_blocked_after_one_long_write_but_not_after_a_pause_or_many_writes() {
    let mut fixture = Fixture::create_idle();
    let is_blocked = |Fixture { monitor, .. }: &Fixture| {
        monitor.is_disk_blocked(&monitor.get_deadlines(&SETTINGS))
    };
    fixture.wait_for_complaint(|fixture| {
        fixture.observation.awaited_sequence = Some(fixture.now.monotonic_ms / 3000)
    });
    fixture.now.monotonic_ms += 60_000;
    fixture.monitor.check_leader(fixture.now, &SETTINGS, fixture.observation);
    assert!(!is_blocked(&fixture));
    fixture.wait_for_complaint(|_| {});
    assert!(is_blocked(&fixture));
}
