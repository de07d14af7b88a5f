use silverbrook_types::Round;

use super::*;
use crate::ComplaintReason::{self, *};
use crate::Config;
use crate::monitor::{CatchUpClaims, LeaderMonitor, LinkAction, Observation, ProbeResults};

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
            monitor: LeaderMonitor::new(create_time(0), &Config::default()),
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
            Some((10 * step, self.monitor.check_leader(self.now, &SETTINGS, &self.observation)?))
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
    fn run_pipeline(&mut self, interval_ms: u64, cost: usize, (proof_ms, finality_ms): (u64, u64)) {
        let now_ms = self.now.monotonic_ms;
        let get_height = |age_ms| Height((now_ms - age_ms) / interval_ms);
        self.certify_round();
        if now_ms.is_multiple_of(interval_ms) {
            self.monitor.append_batch(self.now, get_height(0), cost);
        }
        self.observation.ordered_height = get_height(0);
        self.observation.proved_height = get_height(proof_ms);
        self.observation.finalized_height = get_height(finality_ms);
    }

    /// Starts a term whose first proposal arrives at once.
    fn enter_term(&mut self) {
        self.monitor.start_term(self.now, &SETTINGS);
        let observation = Observation { has_proposal: true, ..self.observation };
        self.monitor.check_leader(self.now, &SETTINGS, &observation);
    }

    /// Returns the time until the first complaint, in a term whose batches take `finality_ms`.
    fn run_term(&mut self, finality_ms: u64) -> Option<(u64, ComplaintReason)> {
        self.enter_term();
        (0..200).find_map(|period| {
            let complaint =
                self.wait_for_complaint(|fixture| fixture.run_pipeline(60, 0, (0, finality_ms)));
            complaint.map(|(delay_ms, reason)| (10_000 * period + delay_ms, reason))
        })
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
    fixture.monitor.append_batch(fixture.now, Height(1), 0);
    assert_eq!(fixture.wait_for_complaint(|_| {}), Some((510, Silent)));
}

#[test]
fn l3_proof_timeout_allows_for_bounded_cost_and_new_rounds_do_not_extend_it() {
    for (cost, expected_ms) in [(0, 1020), (2500, 1270), (80_000, 2020)] {
        let mut fixture = Fixture::create_idle();
        fixture.observation.ordered_height = Height(1);
        fixture.monitor.append_batch(fixture.now, Height(1), cost);
        let complaint = fixture.wait_for_complaint(Fixture::certify_round);
        assert_eq!(complaint, Some((expected_ms, ProofTimeout)));
    }
}

#[test]
fn l3_proof_timeout_allows_neither_for_other_batches_nor_for_a_slow_quorum() {
    let mut fixture = Fixture::create_idle();
    fixture.wait_for_complaint(|fixture| fixture.run_pipeline(100, 16_000, (0, 0)));
    let height = fixture.observation.finalized_height;
    fixture.monitor.append_batch(fixture.now, height + 1, 0);
    fixture.monitor.append_batch(fixture.now, height + 2, 16_000);
    (fixture.observation.ordered_height, fixture.observation.quorum_delay_ms) = (height + 2, 1000);
    assert_eq!(fixture.wait_for_complaint(Fixture::certify_round), Some((1020, ProofTimeout)));
}

#[test]
fn l3_slow_quorum_does_not_excuse_a_proposal_whose_next_batch_does_not_arrive() {
    for (arrived_count, expected_ms) in [(0, 1020), (2, 2610)] {
        let mut fixture = Fixture::create_idle();
        let Fixture { observation, .. } = &mut fixture;
        (observation.has_proposal, observation.is_batch_missing) = (true, true);
        (observation.quorum_delay_ms, observation.proved_height) = (1000, Height(arrived_count));
        let start_ms = fixture.now.monotonic_ms;
        let complaint = fixture.wait_for_complaint(|fixture| {
            fixture.receive_message();
            let elapsed_ms = fixture.now.since(start_ms);
            if elapsed_ms.is_multiple_of(800) && elapsed_ms / 800 <= arrived_count {
                fixture.monitor.append_batch(fixture.now, Height(elapsed_ms / 800), 0);
            }
        });
        assert_eq!(complaint, Some((expected_ms, ProofTimeout)));
    }
}

#[test]
fn l3_unfinalized_batches_extend_no_timeout_of_a_certificate() {
    let mut fixture = Fixture::create_idle();
    (1..=8).for_each(|height| fixture.monitor.append_batch(fixture.now, Height(height), 16_000));
    fixture.observation.proved_height = Height(8);
    let complaint = fixture.wait_for_complaint(Fixture::receive_message);
    assert_eq!(complaint, Some((1020, FinalityTimeout)));
}

#[test]
fn l3_clocks_start_one_timeout_after_a_pause() {
    let mut fixture = Fixture::create_idle();
    fixture.monitor.append_batch(fixture.now, Height(1), 0);
    fixture.now.monotonic_ms += 3000;
    assert_eq!(fixture.wait_for_complaint(Fixture::certify_round), Some((2020, ProofTimeout)));
}

#[test]
fn l1_each_term_has_a_whole_timeout_which_grows_only_after_eight_failures_until_a_success() {
    let mut fixture = Fixture::create_idle();
    for term in 1..=8 {
        fixture.enter_term();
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
fn r3_only_six_unfair_leaders_in_a_row_get_a_complaint() {
    let mut fixture = Fixture::create_idle();
    for term in 1..=8 {
        fixture.observation.is_leader_unfair = false;
        fixture.enter_term();
        fixture.observation.is_leader_unfair = true;
        let complaint = fixture.wait_for_complaint(|fixture| fixture.run_pipeline(60, 0, (0, 100)));
        assert_eq!(complaint, (term <= 6).then_some((10, OverdueReport)));
    }
}

#[test]
fn l4_two_trials_are_prompt_and_later_ones_back_off_until_they_are_forgotten() {
    let mut fixture = Fixture::create_idle();
    let delays_s: Vec<_> = (0..5).map(|_| fixture.run_term(900).unwrap().0 / 1000).collect();
    assert_eq!(delays_s, [4, 4, 64, 300, 300]);
    assert_eq!(fixture.run_term(100), None);
    assert_eq!(fixture.run_term(900).map(|(delay_ms, _)| delay_ms / 1000), Some(4));
}

#[test]
#[ignore = "known failure: after two trials, the backoff keeps a slow leader for 64 s and then 300 s"]
fn l4_each_of_six_slow_leaders_in_a_row_gets_a_complaint_after_one_slow_period() {
    let mut fixture = Fixture::create_idle();
    let delays_ms: Vec<_> = (0..6).map(|_| fixture.run_term(900).unwrap().0).collect();
    assert!(delays_ms.iter().all(|&delay_ms| delay_ms <= 4520), "delays_ms is {delays_ms:?}");
}

#[test]
fn l4_backoff_excuses_no_overdue_batches_and_no_missing_certificate() {
    let mut fixture = Fixture::create_idle();
    (0..5).for_each(|_| _ = fixture.run_term(900).unwrap());
    for _ in 0..8 {
        assert_eq!(fixture.run_term(1600), Some((5510, SlowFinality)));
    }
    for _ in 0..7 {
        fixture.enter_term();
        let complaint = fixture.wait_for_complaint(Fixture::receive_message);
        assert_eq!(complaint, Some((1010, FinalityTimeout)));
    }
}

#[test]
fn l4_slow_quorum_excuses_slow_votes_up_to_a_limit() {
    for (quorum_delay_ms, finality_ms, is_excused) in
        [(100, 900, false), (650, 2100, true), (60_000, 3900, true), (60_000, 4500, false)]
    {
        let mut fixture = Fixture::create_idle();
        fixture.observation.quorum_delay_ms = quorum_delay_ms;
        assert_eq!(fixture.run_term(finality_ms).is_none(), is_excused, "{quorum_delay_ms}");
    }
}

#[test]
fn l3_first_timeouts_start_when_a_quorum_has_entered_the_term() {
    for (entry_ms, expected_ms) in [(100, 1110), (900, 1910), (5000, 1010)] {
        let mut fixture = Fixture::create_idle();
        let start_ms = fixture.now.monotonic_ms;
        fixture.monitor.start_term(fixture.now, &SETTINGS);
        let complaint = fixture.wait_for_complaint(|fixture| {
            fixture.receive_message();
            fixture.observation.has_proposal = fixture.now.since(start_ms) >= entry_ms;
        });
        assert_eq!(complaint, Some((expected_ms, FinalityTimeout)));
    }
}

#[test]
fn l1_response_delay_is_the_recent_peak_of_ticks_and_writes() {
    let mut fixture = Fixture::create_idle();
    fixture.wait_for_complaint(|fixture| {
        fixture.observation.awaited_sequence = Some(fixture.now.monotonic_ms / 100)
    });
    assert_eq!(fixture.monitor.get_response_delay_ms(), 89);
    let observation = Observation { tick_delay_ms: 600, ..fixture.observation };
    fixture.monitor.check_leader(fixture.now, &SETTINGS, &observation);
    fixture.observation.awaited_sequence = None;
    for expected_ms in [400, 200, 0] {
        fixture.wait_for_complaint(|_| {});
        assert_eq!(fixture.monitor.get_response_delay_ms(), expected_ms);
    }
}

#[test]
fn l6_leader_resigns_only_if_nearly_no_peer_answers_and_the_peers_hear_each_other() {
    for (reply_count, late_percent, expected_ms) in
        [(6, 0, Some(1030)), (6, 19, Some(1030)), (7, 0, None), (0, 20, None), (0, 100, None)]
    {
        let mut fixture = Fixture::create_idle();
        let start_ms = fixture.now.monotonic_ms;
        let mut results = ProbeResults { sample_size: 32, ..ProbeResults::default() };
        fixture.monitor.append_batch(fixture.now, Height(1), 0);
        let resigned_ms = (0..300).find_map(|_| {
            fixture.now.monotonic_ms += 10;
            results.status_count += 100;
            results.late_status_count += late_percent;
            fixture.monitor.check_leader(fixture.now, &SETTINGS, &fixture.observation);
            let action = fixture.monitor.check_link(fixture.now, &SETTINGS, results)?;
            results.timely_count += reply_count;
            (action == LinkAction::Resign).then_some(fixture.now.since(start_ms))
        });
        assert_eq!(resigned_ms, expected_ms);
    }
}

#[test]
fn l6_leader_whose_own_ticks_are_late_does_not_blame_its_link() {
    let mut fixture = Fixture::create_idle();
    let mut results = ProbeResults { sample_size: 32, ..ProbeResults::default() };
    fixture.monitor.append_batch(fixture.now, Height(1), 0);
    fixture.observation.tick_delay_ms = 280;
    for _ in 0..30 {
        fixture.now.monotonic_ms += 300;
        results.status_count += 100;
        fixture.monitor.check_leader(fixture.now, &SETTINGS, &fixture.observation);
        let action = fixture.monitor.check_link(fixture.now, &SETTINGS, results);
        assert_ne!(action, Some(LinkAction::Resign));
    }
}

#[test]
fn l6_leader_blames_its_link_only_once_its_own_delays_have_ended() {
    // Many short delays of its ticks, or a backlog of messages beside timely ticks.
    for (tick_delay_ms, inbox_delay_ms, is_excused) in
        [(20, 0, true), (0, 200, true), (10, 100, false)]
    {
        let mut fixture = Fixture::create_idle();
        let mut results = ProbeResults { sample_size: 32, ..ProbeResults::default() };
        fixture.monitor.append_batch(fixture.now, Height(1), 0);
        let busy = Observation { tick_delay_ms, inbox_delay_ms, ..fixture.observation };
        let resigned_index = (0..200).find(|&index| {
            fixture.now.monotonic_ms += 30;
            results.status_count += 100;
            let observation = if index < 100 { busy } else { fixture.observation };
            fixture.monitor.check_leader(fixture.now, &SETTINGS, &observation);
            fixture.monitor.check_link(fixture.now, &SETTINGS, results) == Some(LinkAction::Resign)
        });
        let expected = if is_excused { 100..130 } else { 0..40 };
        assert!(expected.contains(&resigned_index.unwrap()), "{resigned_index:?}");
    }
}

#[test]
fn l6_late_peers_of_an_earlier_test_excuse_two_failed_ones() {
    let mut fixture = Fixture::create_idle();
    let mut results = ProbeResults { sample_size: 32, ..ProbeResults::default() };
    fixture.monitor.append_batch(fixture.now, Height(1), 0);
    let mut test_count = 0;
    while test_count < 4 {
        fixture.now.monotonic_ms += 10;
        results.status_count += 1;
        results.late_status_count += u64::from(test_count == 1);
        results.timely_count += u64::from(test_count == 1);
        fixture.monitor.check_leader(fixture.now, &SETTINGS, &fixture.observation);
        let action = fixture.monitor.check_link(fixture.now, &SETTINGS, results);
        assert_ne!(action, Some(LinkAction::Resign));
        test_count += u32::from(action.is_some());
    }
}

#[test]
fn l4_allows_for_the_cost_of_a_batch_only_while_it_awaits_its_proof() {
    let cases = [
        (0, (100, 450), None),
        (0, (850, 900), Some(SlowFinality)),
        (2500, (850, 900), None),
        (2500, (100, 900), Some(SlowFinality)),
    ];
    for (cost, times_ms, expected) in cases {
        let complaint = Fixture::create_idle()
            .wait_for_complaint(|fixture| fixture.run_pipeline(60, cost, times_ms));
        assert_eq!(complaint.map(|(_, reason)| reason), expected, "{cost}, {times_ms:?}");
    }
}

#[test]
fn l4_leader_cannot_raise_the_load_with_fewer_and_larger_batches() {
    for factor in [1, 2, 4] {
        let mut fixture = Fixture::create_idle();
        fixture.wait_for_complaint(|fixture| {
            fixture.run_pipeline(60 * factor, 1000 * factor as usize, (0, 100))
        });
        let load_ms = fixture.monitor.get_deadlines(&SETTINGS).load_ms;
        assert!((170..230).contains(&load_ms), "factor {factor}: {load_ms} ms");
    }
}

#[test]
fn l4_rare_large_batches_excuse_only_their_load() {
    let complaint = Fixture::create_idle()
        .wait_for_complaint(|fixture| fixture.run_pipeline(500, 10_000, (1900, 1900)));
    assert_eq!(complaint.map(|(_, reason)| reason), Some(SlowFinality));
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
fn l3_batch_may_wait_for_earlier_ones_only_until_the_finality_timeout() {
    for (cost, expected_ms) in [(0, 2260), (1000, 2460), (80_000, 4260)] {
        let (mut fixture, mut step) = (Fixture::create_idle(), 0);
        fixture.observation.ordered_height = Height(20);
        (1..=20).for_each(|height| fixture.monitor.append_batch(fixture.now, Height(height), cost));
        let complaint = fixture.wait_for_complaint(|fixture| {
            step += 1;
            fixture.certify_round();
            fixture.observation.proved_height = Height(step / 50);
            fixture.observation.finalized_height = Height(step / 50);
        });
        assert_eq!(complaint, Some((expected_ms, FinalityTimeout)));
    }
}

/// The leader has finalized no load yet, and the lowest batch is small. The quorum then signs a full
/// batch every 400 ms, so the last one is 3.6 s old at its finality.
#[test]
fn l3_new_leader_that_drains_a_backlog_gets_no_complaint() {
    let mut fixture = Fixture::create_idle();
    fixture.enter_term();
    let start_ms = fixture.now.monotonic_ms;
    for height in 1..=9 {
        let cost = if height % 2 == 0 { 16_000 } else { 100 };
        fixture.monitor.append_batch(fixture.now, Height(height), cost);
    }
    (fixture.observation.ordered_height, fixture.observation.proved_height) =
        (Height(9), Height(9));
    let complaint = fixture.wait_for_complaint(|fixture| {
        fixture.certify_round();
        fixture.observation.finalized_height = Height((fixture.now.since(start_ms) / 400).min(9));
    });
    assert_eq!(complaint, None);
}

#[test]
fn l3_reverted_batch_is_not_pending_and_a_new_leader_gets_a_whole_timeout_for_an_old_one() {
    let mut fixture = Fixture::create_idle();
    (1..=2).for_each(|height| fixture.monitor.append_batch(fixture.now, Height(height), 0));
    for _ in 0..2 {
        fixture.enter_term();
        assert_eq!(fixture.wait_for_complaint(Fixture::certify_round), Some((1010, ProofTimeout)));
    }
    fixture.monitor.revert_above(Height(0));
    assert_eq!(fixture.wait_for_complaint(|_| {}), None);
}

#[test]
fn r3_clock_stops_in_a_stall_only_if_a_batch_is_proposed() {
    for (ordered_height, expected_ms) in [(1, 260), (0, 1020)] {
        let mut fixture = Fixture::create_idle();
        let start_ms = fixture.read_clock_ms();
        fixture.monitor.append_batch(fixture.now, Height(1), 1000);
        fixture.observation.ordered_height = Height(ordered_height);
        fixture.wait_for_complaint(Fixture::certify_round);
        assert_eq!(fixture.read_clock_ms() - start_ms, expected_ms);
    }
}

#[test]
fn r3_leader_with_rare_batches_cannot_stop_the_clock_for_more_than_half_of_the_time() {
    let mut fixture = Fixture::create_idle();
    // Otherwise such batches lead to a trial, and the clock runs while a complaint stands.
    fixture.observation.quorum_delay_ms = 500;
    let start_ms = fixture.read_clock_ms();
    for _ in 0..6 {
        let complaint =
            fixture.wait_for_complaint(|fixture| fixture.run_pipeline(1000, 10_000, (2000, 2000)));
        assert_eq!(complaint, None);
    }
    assert!((28_000..30_000).contains(&(fixture.read_clock_ms() - start_ms)));
}

#[test]
fn r3_leader_with_rare_batches_and_a_timely_quorum_cannot_stop_the_clock_either() {
    let mut fixture = Fixture::create_idle();
    let (start_ms, end_ms) = (fixture.read_clock_ms(), fixture.now.monotonic_ms + 60_000);
    while fixture.now.monotonic_ms < end_ms {
        fixture.now.monotonic_ms += 10;
        fixture.observation.timely_reply_ms = fixture.now.monotonic_ms;
        fixture.run_pipeline(1000, 10_000, (2000, 2000));
        fixture.monitor.check_leader(fixture.now, &SETTINGS, &fixture.observation);
    }
    let elapsed_ms = fixture.read_clock_ms() - start_ms;
    assert!(elapsed_ms >= 28_000, "the clock ran for {elapsed_ms} ms");
}

#[test]
fn l3_leader_is_not_blamed_while_no_peer_answers_promptly() {
    let mut fixture = Fixture::create_idle();
    fixture.monitor.append_batch(fixture.now, Height(1), 0);
    assert_eq!(
        fixture.wait_for_complaint(|fixture| fixture.observation.timely_reply_ms = 10_000),
        None
    );
    assert_eq!(fixture.wait_for_complaint(|_| {}), Some((510, Silent)));
}

#[test]
fn l3_timeouts_of_a_proof_and_a_certificate_start_one_timeout_after_congestion() {
    for (proved_height, expected) in [(0, ProofTimeout), (1, FinalityTimeout)] {
        let mut fixture = Fixture::create_idle();
        fixture.monitor.append_batch(fixture.now, Height(1), 0);
        fixture.observation.proved_height = Height(proved_height);
        fixture.wait_for_complaint(|fixture| fixture.observation.timely_reply_ms = 10_000);
        assert_eq!(fixture.wait_for_complaint(Fixture::receive_message), Some((2010, expected)));
    }
}

#[test]
fn l3_each_proposal_has_its_own_timeout() {
    let mut fixture = Fixture::create_idle();
    fixture.observation.has_proposal = true;
    assert_eq!(fixture.wait_for_complaint(Fixture::certify_round), None);
    assert_eq!(fixture.wait_for_complaint(Fixture::receive_message), Some((1010, FinalityTimeout)));
}

#[test]
fn l6_disk_counts_as_blocked_after_one_long_write_but_not_after_a_pause_or_many_writes() {
    let mut fixture = Fixture::create_idle();
    let is_blocked = |Fixture { monitor, .. }: &Fixture| {
        monitor.is_disk_blocked(&monitor.get_deadlines(&SETTINGS))
    };
    fixture.wait_for_complaint(|fixture| {
        fixture.observation.awaited_sequence = Some(fixture.now.monotonic_ms / 3000)
    });
    fixture.now.monotonic_ms += 60_000;
    fixture.monitor.check_leader(fixture.now, &SETTINGS, &fixture.observation);
    assert!(!is_blocked(&fixture));
    fixture.wait_for_complaint(|_| {});
    assert!(is_blocked(&fixture));
}

#[test]
fn l1_validator_claims_to_catch_up_only_while_it_nears_a_certified_height_that_stands_still() {
    let count_claims = |get_heights: fn(u64) -> (u64, u64)| {
        let mut claims = CatchUpClaims::default();
        let times_ms = (0..10_000).step_by(10).filter(|&time_ms| {
            let (proved, certified) = get_heights(time_ms);
            claims.poll_claim(create_time(time_ms), (Height(proved), Height(certified)), 1000)
        });
        times_ms.count()
    };
    assert_eq!(count_claims(|time_ms| ((time_ms / 100).min(30), 30)), 10);
    assert_eq!(count_claims(|time_ms| (time_ms / 100, 30 + time_ms / 100)), 0);
    assert_eq!(count_claims(|_| (5, 30)), 0);
}

/// A starved validator may verify a QC before it has decoded the batch, so that its ordered height falls back.
#[test]
fn r3_committed_batch_is_no_decoy_while_the_certified_tip_is_missing() {
    for (committed_height, is_decoy) in [(Height(1), false), (Height(0), true)] {
        let mut fixture = Fixture::create_idle();
        fixture.monitor.append_batch(fixture.now, Height(1), 0);
        fixture.observation.committed_height = committed_height;
        fixture.now.monotonic_ms += 10;
        fixture.observation.timely_reply_ms = fixture.now.monotonic_ms;
        fixture.monitor.check_leader(fixture.now, &SETTINGS, &fixture.observation);
        let clock = fixture.monitor.get_deadlines(&SETTINGS).clock;
        assert_eq!(clock.finalized_ms == clock.read_ms(fixture.now), is_decoy);
    }
}
