use super::*;
use crate::{Forwarder, Reporter};

/// The validator of member 0. The leader may pass a request over for 500 ms.
struct Fixture {
    forwarder: Forwarder,
    reporter: Reporter,
    history: RequestHistory,
    deadlines: Deadlines,
}

impl Fixture {
    fn new(requests: &[SignedRequest]) -> Self {
        let (mut forwarder, history) =
            (Forwarder::new(MemberIndex(0), 400, 1 << 20), create_history());
        for signed in requests {
            let request = verify_request(signed.clone());
            forwarder.insert_request(create_time(0), request, &history, &DEADLINES).unwrap();
        }
        Self { forwarder, reporter: Reporter::new(MemberIndex(0)), history, deadlines: DEADLINES }
    }

    fn handle_event(&mut self, event: ChainEvent) {
        self.history.handle_chain_event(&event);
        self.forwarder.handle_chain_event(create_time(0), &event, &self.history);
    }

    fn poll_report(&mut self, time_ms: u64) -> Option<Vec<u128>> {
        let (now, held) = (create_time(time_ms), self.forwarder.iterate_held());
        self.reporter.poll_report(now, held, &self.history, &self.deadlines).as_ref().map(list_ids)
    }

    /// The first time at which the leader is unfair, if it orders `others` every 20 ms.
    fn find_unfair_ms(&mut self, others: &[SignedRequest]) -> Option<u64> {
        (0..9000).step_by(20).find(|&time_ms| {
            let now = create_time(time_ms);
            self.reporter.record_ordered(now, &Batch::new(others.to_vec()), &self.deadlines);
            self.poll_report(time_ms);
            self.reporter.is_leader_unfair(now, &self.deadlines)
        })
    }
}

#[test]
fn r3_report_holds_one_quantum_with_the_own_member_first_and_has_a_constant_rate() {
    let requests =
        [(1, 0), (0, 1), (0, 2), (0, 3)].map(|(member, id)| create_request(member, id, 50));
    let mut fixture = Fixture::new(&requests);
    let reports = [480, 500, 980, 1000].map(|time_ms| fixture.poll_report(time_ms));
    assert_eq!(reports, [None, Some(vec![1, 2]), None, Some(vec![3, 1])]);
}

#[test]
fn r3_request_is_judged_only_up_to_the_first_certified_batch_that_is_missing() {
    let mut fixture = Fixture::new(&[create_request(0, 7, 10)]);
    fixture.deadlines.clock.unseen_ms = 3000;
    assert_eq!([3480, 3500].map(|time_ms| fixture.poll_report(time_ms)), [None, Some(vec![7])]);
}

#[test]
fn r3_large_request_and_load_give_more_time_and_a_stall_does_not_count() {
    for (cost, load_ms, stopped_ms, due_ms) in
        [(200, 0, 0, 1000), (10, 400, 0, 700), (10, 0, 3000, 3500)]
    {
        let mut fixture = Fixture::new(&[create_request(0, 7, cost)]);
        (fixture.deadlines.load_ms, fixture.deadlines.clock.stopped_ms) = (load_ms, stopped_ms);
        let reports = [due_ms - 20, due_ms].map(|time_ms| fixture.poll_report(time_ms));
        assert_eq!(reports, [None, Some(vec![7])]);
    }
}

#[test]
fn r3_ordered_request_is_reported_if_later_batches_are_finalized_without_it() {
    let requests = [create_request(0, 7, 10)];
    let (mut fixture, batch) = (Fixture::new(&requests), create_batch(1, 1, &requests));
    fixture.handle_event(ChainEvent::Validated(batch.clone()));
    assert_eq!(fixture.poll_report(2000), None);
    fixture.deadlines.clock.finalized_ms = 500;
    assert_eq!(fixture.poll_report(2020), Some(vec![7]));
    fixture.handle_event(create_finalized_event(&batch));
    assert_eq!(fixture.poll_report(5000), None);
}

#[test]
fn r3_only_a_busy_leader_that_serves_the_member_may_keep_passing_over_its_request() {
    let filler: Vec<_> = (0..2).map(|id| create_request(9, id, 1000)).collect();
    let served = vec![create_request(1, 100, 10)];
    let both = [filler.clone(), served.clone()].concat();
    for (others, expected_ms) in
        [(vec![], Some(1260)), (served, Some(1260)), (filler, Some(1260)), (both, None)]
    {
        let mut fixture = Fixture::new(&[create_request(1, 0, 10)]);
        assert_eq!(fixture.find_unfair_ms(&others), expected_ms, "{} others", others.len());
    }
}

#[test]
fn r3_one_late_request_is_no_reason_to_complain_and_a_complaint_lapses() {
    for (last_ms, is_expected) in [(1240, false), (1250, true)] {
        let mut fixture = Fixture::new(&[create_request(0, 0, 10)]);
        [500, last_ms].into_iter().for_each(|time_ms| _ = fixture.poll_report(time_ms));
        let is_unfair =
            |time_ms| fixture.reporter.is_leader_unfair(create_time(time_ms), &DEADLINES);
        assert_eq!([3200, 3250].map(is_unfair), [is_expected, false]);
    }
}

#[test]
fn r3_request_that_a_leader_with_a_tolerable_clock_may_refuse_is_no_reason_to_complain() {
    let request = Request { expiry_ms: 2900, ..create_request(0, 0, 10).request };
    let signed = mocks::sign_request(request, create_committee(4).genesis_root());
    assert_eq!(Fixture::new(&[signed]).find_unfair_ms(&[]), None);
}

#[test]
fn r3_only_a_report_without_effect_shows_that_the_validator_is_unheard() {
    // The guest's request is too large for a report.
    for (member, cost, expected_ms) in [(0, 10, Some(2260)), (1, 1000, None)] {
        let mut fixture = Fixture::new(&[create_request(member, 0, cost)]);
        let unheard_ms = (0..20_000).step_by(20).find(|&time_ms| {
            fixture.poll_report(time_ms);
            fixture.reporter.is_unheard()
        });
        assert_eq!(unheard_ms, expected_ms);
        fixture.reporter.start_term();
        fixture.poll_report(20_000);
        assert!(!fixture.reporter.is_unheard());
    }
}
