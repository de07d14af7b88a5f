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

    fn finalize_request(&mut self, delay_ms: u64) {
        self.certify_round();
        let deadlines = self.monitor.get_deadlines(&SETTINGS);
        self.monitor.record_request_delay(self.now, delay_ms, &deadlines);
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
        fixture.monitor.start_term(fixture.now);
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
        fixture.monitor.start_term(fixture.now);
        assert_eq!(
            fixture.wait_for_complaint(|_| {}),
            Some((if term <= 16 { 10 } else { 500 }, Resigned))
        );
    }
}

#[test]
fn l4_only_six_slow_leaders_in_a_row_get_a_complaint() {
    let mut fixture = Fixture::create_idle();
    for term in 1..=8 {
        fixture.monitor.start_term(fixture.now);
        let complaint = fixture.wait_for_complaint(|fixture| fixture.finalize_request(900));
        assert_eq!(complaint, (term <= 6).then_some((3010, SlowFinality)));
    }
}

#[test]
fn l4_one_timely_request_ends_the_complaint() {
    let mut fixture = Fixture::create_idle();
    assert!(fixture.wait_for_complaint(|fixture| fixture.finalize_request(900)).is_some());
    let mut delays_ms = [300].into_iter().chain([900; 200]).cycle();
    assert_eq!(
        fixture.wait_for_complaint(|fixture| fixture.finalize_request(delays_ms.next().unwrap())),
        None
    );
}

#[test]
fn l4_validator_without_requests_judges_batches_and_allows_for_their_work() {
    for (work_ms, expected) in [(0, Some(SlowFinality)), (250, None)] {
        let complaint = Fixture::create_idle().wait_for_complaint(|fixture| {
            let height = fixture.now.monotonic_ms / 10;
            fixture.certify_round();
            fixture.monitor.append_batch(fixture.now, Height(height), work_ms, 0);
            fixture.observation.finalized_height = Height(height - 90);
        });
        assert_eq!(complaint.map(|(_, reason)| reason), expected);
    }
}

#[test]
fn l3_grace_period_excuses_age_but_no_stall() {
    for (steps_per_height, expected_ms) in [(50, 4010), (10_000, 1010)] {
        let (mut fixture, mut step) = (Fixture::create_idle(), 0);
        (1..=20).for_each(|height| fixture.monitor.append_batch(fixture.now, Height(height), 0, 0));
        fixture.observation.grace_ms = 3000;
        fixture.observation.finalized_height = Height(1);
        fixture.monitor.check_leader(fixture.now, &SETTINGS, fixture.observation);
        let complaint = fixture.wait_for_complaint(|fixture| {
            step += 1;
            fixture.certify_round();
            fixture.observation.finalized_height = Height(1 + step.min(300) / steps_per_height);
        });
        assert_eq!(complaint, Some((expected_ms, FinalityTimeout)));
    }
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
