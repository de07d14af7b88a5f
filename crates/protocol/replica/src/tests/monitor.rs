use silverbrook_types::{Height, Round, Time};

use super::{HOUR_MS, create_time};
use crate::ComplaintReason::{self, *};
use crate::monitor::{LeaderMonitor, Observation, TYPICAL_PERCENT};

const TIMEOUT_MS: u64 = 1000;
const TYPICAL_MS: u64 = TIMEOUT_MS * TYPICAL_PERCENT / 100;
/// Between the limits of L4 and L3.
const LATE_MS: u64 = (TYPICAL_MS + TIMEOUT_MS) / 2;

/// A monitor that checks its leader every millisecond.
struct Follower {
    monitor: LeaderMonitor,
    observation: Observation,
    now: Time,
    is_leader_silent: bool,
}

impl Follower {
    fn new() -> Self {
        let monitor = LeaderMonitor::new(create_time(0), TIMEOUT_MS);
        let (observation, now) = (Observation::default(), create_time(HOUR_MS));
        Self { monitor, observation, now, is_leader_silent: false }
    }

    /// The first complaint within `duration_ms`, and the time until it.
    fn find_complaint(&mut self, duration_ms: u64) -> Option<(ComplaintReason, u64)> {
        (1..=duration_ms).find_map(|elapsed_ms| {
            self.now.monotonic_ms += 1;
            if !self.is_leader_silent {
                self.monitor.record_leader_message(self.now);
            }
            Some((self.monitor.check_leader(self.now, self.observation)?, elapsed_ms))
        })
    }

    #[track_caller]
    fn expect_complaint(&mut self, expected: ComplaintReason) -> u64 {
        let (reason, elapsed_ms) = self.find_complaint(100 * TIMEOUT_MS).unwrap();
        assert_eq!(reason, expected);
        elapsed_ms
    }

    fn append_batch(&mut self, owed_ms: u64, work_ms: u64) {
        self.monitor.append_batch(self.now, Height(1), self.now.monotonic_ms - owed_ms, work_ms);
    }

    /// Finalizes 40 batches, one at a time, with a cycle of latencies. Returns the first complaint.
    fn run_batches(&mut self, latencies_ms: &[u64], work_ms: u64) -> Option<ComplaintReason> {
        latencies_ms.iter().cycle().take(40).find_map(|&latency_ms| {
            self.append_batch(0, work_ms);
            let end = create_time(self.now.monotonic_ms + latency_ms);
            let complaint = self.find_complaint(latency_ms);
            self.now = end;
            assert!(self.monitor.finalize_height(self.now, Height(1)));
            complaint.map(|(reason, _)| reason)
        })
    }

    fn start_certified_term(&mut self) {
        self.monitor.start_term(self.now);
        self.observation.certified_round = self.observation.certified_round.next();
    }

    /// Lets `term_count` terms end without a certificate. Returns the timeout after each.
    fn fail_terms(&mut self, term_count: usize, has_quorum: bool) -> Vec<u64> {
        self.observation.proposed_round = has_quorum.then_some(Round(1));
        self.monitor.start_term(self.now);
        let fail_term = |_| {
            self.expect_complaint(RoundTimeout);
            self.monitor.start_term(self.now);
            self.monitor.get_timeout_ms(self.now)
        };
        (0..term_count).map(fail_term).collect()
    }
}

#[test]
fn l1_ineligible_leader_gets_a_complaint_at_once_and_causes_no_backoff() {
    let mut follower = Follower::new();
    for reason in [Unusable, Resigned, TermEnded, Timestamp].repeat(10) {
        follower.observation.ineligibility = Some(reason);
        assert_eq!(follower.expect_complaint(reason), 1);
        follower.start_certified_term();
    }
    assert_eq!(follower.monitor.get_timeout_ms(follower.now), TIMEOUT_MS);
}

#[test]
fn l1_leader_has_time_to_connect_after_a_start() {
    let mut follower = Follower::new();
    follower.monitor.restart_timers(follower.now);
    follower.observation.ineligibility = Some(Unusable);
    assert!((2..=TIMEOUT_MS).contains(&follower.expect_complaint(Unusable)));
}

#[test]
fn l1_long_run_of_terms_without_a_certificate_is_rate_limited() {
    let mut follower = Follower::new();
    (0..100).for_each(|_| follower.monitor.start_term(follower.now));
    follower.observation.ineligibility = Some(Resigned);
    assert!((2..=TIMEOUT_MS).contains(&follower.expect_complaint(Resigned)));
}

#[test]
fn l2_silence_counts_only_while_a_batch_is_unfinalized() {
    let mut follower = Follower { is_leader_silent: true, ..Follower::new() };
    assert_eq!(follower.find_complaint(10 * TIMEOUT_MS), None);
    follower.append_batch(0, 0);
    assert!((2..TIMEOUT_MS).contains(&follower.expect_complaint(Silent)));
    follower.monitor.revert_above(Height(1));
    assert_eq!(follower.expect_complaint(Silent), 1);
    follower.monitor.revert_above(Height(0));
    assert_eq!(follower.find_complaint(1), None);
}

#[test]
fn l2_each_round_has_its_own_timer() {
    let mut follower = Follower::new();
    follower.observation.proposed_round = Some(Round(1));
    let limit_ms = follower.expect_complaint(RoundTimeout);
    assert!((2..TIMEOUT_MS).contains(&limit_ms));
    follower.observation.proposed_round = Some(Round(2));
    assert_eq!(follower.expect_complaint(RoundTimeout), limit_ms);
}

#[test]
fn l2_new_rounds_do_not_extend_a_term_without_a_certificate() {
    let mut follower = Follower::new();
    follower.monitor.start_term(follower.now);
    let complaint = (1..=10).find_map(|round| {
        follower.observation.proposed_round = Some(Round(round));
        follower.find_complaint(TIMEOUT_MS / 10)
    });
    assert_eq!(complaint.unwrap().0, RoundTimeout);
}

#[test]
fn l3_ordering_a_request_does_not_restart_its_timer() {
    let mut follower = Follower::new();
    follower.observation.waiting_since_ms = Some(follower.now.monotonic_ms);
    assert_eq!(follower.expect_complaint(FinalityTimeout), TIMEOUT_MS + 1);
    follower.observation.waiting_since_ms = None;
    follower.append_batch(LATE_MS, 10 * TIMEOUT_MS);
    assert_eq!(follower.expect_complaint(FinalityTimeout), TIMEOUT_MS + 1 - LATE_MS);
}

#[test]
fn l3_leader_is_not_blamed_for_time_before_its_term_or_without_observation() {
    let mut follower = Follower::new();
    follower.append_batch(10 * TIMEOUT_MS, 0);
    follower.start_certified_term();
    // L6: the term inherits a batch.
    assert_eq!(follower.expect_complaint(FinalityTimeout), TIMEOUT_MS * 3 / 2 + 1);
    follower.now.monotonic_ms += HOUR_MS;
    follower.monitor.restart_timers(follower.now);
    assert_eq!(follower.expect_complaint(FinalityTimeout), TIMEOUT_MS + 1);
}

#[test]
fn l4_leader_just_under_the_timeout_gets_a_complaint_despite_many_fast_batches() {
    assert_eq!(Follower::new().run_batches(&[LATE_MS, 1, 1, 1, 1], 0), Some(SlowFinality));
}

#[test]
fn l4_tolerates_the_work_of_a_batch_and_an_occasional_late_one() {
    assert_eq!(Follower::new().run_batches(&[LATE_MS], LATE_MS - TYPICAL_MS), None);
    assert_eq!(
        Follower::new().run_batches(&[LATE_MS, TYPICAL_MS, TYPICAL_MS, TYPICAL_MS], 0),
        None
    );
}

#[test]
fn l4_complaint_lapses_soon_after_a_long_slow_period() {
    let mut follower = Follower::new();
    assert!((0..100).all(|_| follower.run_batches(&[LATE_MS], 0).is_some()));
    assert!((0..10).any(|_| follower.run_batches(&[TYPICAL_MS], 0).is_none()));
}

#[test]
fn l6_second_failed_term_does_not_raise_the_timeout_again() {
    assert_eq!(Follower::new().fail_terms(2, true), [TIMEOUT_MS * 3 / 2; 2]);
}

#[test]
fn l6_terms_without_a_quorum_do_not_raise_the_timeout() {
    assert_eq!(Follower::new().fail_terms(200, false), [TIMEOUT_MS; 200]);
}

#[test]
fn l6_backoff_has_a_ceiling_and_decays() {
    let mut follower = Follower::new();
    let timeouts_ms = follower.fail_terms(200, true);
    assert!((4 * TIMEOUT_MS..8 * TIMEOUT_MS).contains(timeouts_ms.iter().max().unwrap()));
    let later = create_time(follower.now.monotonic_ms + HOUR_MS / 60);
    assert_eq!(follower.monitor.get_timeout_ms(later), TIMEOUT_MS);
}

#[test]
fn l6_limit_of_l4_grows_when_successive_leaders_are_equally_slow() {
    let mut follower = Follower::new();
    let run_term = |_| {
        follower.start_certified_term();
        follower.run_batches(&[TYPICAL_MS + 1], 0)
    };
    let complaints: Vec<_> = (0..5).map(run_term).collect();
    assert!(complaints[0] == Some(SlowFinality) && complaints.contains(&None), "{complaints:?}");
}
