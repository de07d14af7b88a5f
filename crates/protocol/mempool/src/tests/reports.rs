use rand::SeedableRng;
use rand::rngs::StdRng;

use super::*;
use crate::{ReportFetcher, ReportId, WatchList};

const REPORTER: ValidatorIndex = ValidatorIndex(1);

struct Fixture {
    watches: WatchList,
    history: RequestHistory,
    deadlines: Deadlines,
}

impl Fixture {
    fn new() -> Self {
        Self { watches: WatchList::default(), history: create_history(), deadlines: DEADLINES }
    }

    fn handle_report(&mut self, time_ms: u64, requests: &[SignedRequest]) -> bool {
        self.watches.handle_report(
            create_time(time_ms),
            REPORTER,
            requests.to_vec(),
            &self.history,
            &self.deadlines,
        )
    }

    /// The numbers of notices and of expired reports.
    fn count_actions(&mut self, time_ms: u64) -> (usize, usize) {
        let actions =
            self.watches.poll_actions(create_time(time_ms), &self.history, &self.deadlines);
        (actions.notices.len(), actions.expired.len())
    }
}

fn create_id(id: u128) -> ReportId {
    ReportId::new(REPORTER, &[create_request(0, id, 10)])
}

fn send_notice(fetcher: &mut ReportFetcher, watcher: u16, id: u128) -> bool {
    fetcher.handle_notice(create_time(0), ValidatorIndex(watcher), &[create_id(id)], &DEADLINES)
}

fn count_pulls(fetcher: &mut ReportFetcher, time_ms: u64) -> usize {
    fetcher.poll_pulls(create_time(time_ms), &DEADLINES, &mut StdRng::seed_from_u64(0)).len()
}

#[test]
fn r4_leader_pulls_no_report_that_it_has_and_queues_it_again_only_when_none_of_it_is_queued() {
    let (mut fetcher, history) = (ReportFetcher::new(&create_committee(7)), create_history());
    let requests = vec![create_request(0, 0, 10)];
    let poll_reports = |fetcher: &mut ReportFetcher, time_ms, is_queued| {
        fetcher.poll_due_reports(create_time(time_ms), &history, &DEADLINES, |_| is_queued)
    };
    assert!(fetcher.insert_report(create_time(0), REPORTER, &requests, &DEADLINES));
    let expected = [(create_id(0), requests)];
    assert_eq!(poll_reports(&mut fetcher, 0, false), expected);
    assert_eq!(poll_reports(&mut fetcher, 100, false), []);
    (0..7).for_each(|watcher| assert!(send_notice(&mut fetcher, watcher, 0)));
    assert_eq!(count_pulls(&mut fetcher, 100), 0);
    assert_eq!(poll_reports(&mut fetcher, 200, true), []);
    assert_eq!(poll_reports(&mut fetcher, 300, false), expected);
}

#[test]
fn r4_watcher_names_the_reports_of_a_whole_wait_in_one_notice() {
    let mut fixture = Fixture::new();
    // A report of the cost 100 adds 100 ms to the wait.
    fixture.deadlines.total_share = 1000;
    let mut frame_count = 0;
    for reporter in 0..40 {
        let (now, requests) =
            (create_time(70 * reporter), vec![create_request(0, reporter.into(), 100)]);
        let Fixture { watches, history, deadlines, .. } = &mut fixture;
        assert!(watches.handle_report(
            now,
            ValidatorIndex(reporter as u16),
            requests,
            history,
            deadlines
        ));
        frame_count += usize::from(fixture.count_actions(70 * reporter).0 > 0);
    }
    assert!((1..=5).contains(&frame_count), "{frame_count} notices");
}

#[test]
fn r5_each_leader_gets_one_notice_and_a_whole_deadline() {
    let mut fixture = Fixture::new();
    fixture.handle_report(0, &[create_request(0, 0, 10)]);
    for start_ms in [0, 1500] {
        fixture.deadlines.clock.term_start_ms = start_ms;
        let counts = [0, 700, 800, 1300].map(|age_ms| fixture.count_actions(start_ms + age_ms));
        assert_eq!(counts, [(1, 0), (0, 0), (0, 1), (0, 0)]);
        fixture.watches.restart_watches();
    }
}

#[test]
fn r5_complaint_repeats_in_a_new_slot_and_its_report_outlasts_the_watch() {
    let mut fixture = Fixture::new();
    fixture.handle_report(2500, &[create_request(0, 0, 10)]);
    let counts = [2500, 3500, 3900, 4000, 4400].map(|time_ms| fixture.count_actions(time_ms).1);
    assert_eq!(counts, [0, 1, 0, 1, 0]);
    for (time_ms, is_held) in [(9900, true), (10_000, false)] {
        fixture.count_actions(time_ms);
        assert!(fixture.watches.is_empty());
        assert_eq!(fixture.watches.get_requests(create_id(0)).is_some(), is_held);
    }
}

#[test]
fn r5_only_the_finality_of_all_its_requests_ends_a_watch() {
    let (mut fixture, requests) = (Fixture::new(), [0, 1].map(|id| create_request(0, id, 10)));
    let second = create_batch(2, 2, &requests[1..]);
    fixture.handle_report(0, &requests);
    fixture.history.handle_chain_event(&create_finalized_event(&create_batch(
        1,
        1,
        &requests[..1],
    )));
    fixture.history.handle_chain_event(&ChainEvent::Validated(second.clone()));
    assert_eq!([0, 900].map(|time_ms| fixture.count_actions(time_ms)), [(0, 0); 2]);
    fixture.deadlines.clock.finalized_ms = 750;
    assert_eq!(fixture.count_actions(1000), (0, 1));
    fixture.history.handle_chain_event(&create_finalized_event(&second));
    fixture.count_actions(1200);
    assert!(fixture.watches.is_empty());
}

#[test]
fn r5_request_that_a_leader_with_a_tolerable_clock_may_refuse_is_not_watched() {
    for expiry_ms in [1000, limits::MAX_EXPIRY_MS - 1000] {
        let (mut fixture, mut signed) = (Fixture::new(), create_request(0, 0, 10));
        signed.request.expiry_ms = 10_000 + expiry_ms;
        assert!(fixture.handle_report(10_000, &[signed]) && fixture.watches.is_empty());
    }
}

#[test]
fn r4_every_report_at_the_honest_rate_is_watched_until_its_deadline() {
    let mut fixture = Fixture::new();
    for index in 0..20 {
        assert!(fixture.handle_report(500 * index, &[create_request(0, index.into(), 100)]));
        let counts = [0, 100, 400].map(|age_ms| fixture.count_actions(500 * index + age_ms));
        assert_eq!(counts.map(|(notice_count, _)| notice_count), [1, 0, 0]);
        assert!(counts[2].1 >= usize::from(index >= 1), "report {index}");
    }
}

#[test]
fn r4_reports_beyond_the_size_or_the_rate_are_refused() {
    let mut fixture = Fixture::new();
    assert!(!fixture.handle_report(0, &[0, 1].map(|id| create_request(0, id, 101))));
    assert_eq!(
        (0..10).filter(|&id| fixture.handle_report(0, &[create_request(0, id, 10)])).count(),
        3
    );
}

#[test]
fn r4_leader_pulls_a_report_from_its_third_watcher_of_seven_on_and_once_per_notice() {
    let mut fetcher = ReportFetcher::new(&create_committee(7));
    for (watcher, id) in [(2, 0), (3, 0), (3, 0), (4, 1)] {
        send_notice(&mut fetcher, watcher, id);
    }
    assert_eq!(count_pulls(&mut fetcher, 0), 0);
    send_notice(&mut fetcher, 5, 0);
    assert_eq!([0, 100, 200].map(|time_ms| count_pulls(&mut fetcher, time_ms)), [3, 0, 0]);
    [2, 6].into_iter().for_each(|watcher| assert!(send_notice(&mut fetcher, watcher, 0)));
    assert_eq!(count_pulls(&mut fetcher, 300), 2);
    send_notice(&mut fetcher, 0, 0);
    assert_eq!([1, 0, 0].map(|id| fetcher.complete_pull(create_id(id))), [false, true, false]);
    assert_eq!(count_pulls(&mut fetcher, 400), 0);
}

#[test]
fn r4_false_notices_use_up_only_the_rate_of_their_sender() {
    let mut fetcher = ReportFetcher::new(&create_committee(7));
    assert_eq!((0..10).filter(|&id| send_notice(&mut fetcher, 2, id)).count(), 3);
    assert!(send_notice(&mut fetcher, 3, 10));
}

#[test]
fn r5_leader_first_gets_the_time_that_all_watched_reports_take_at_the_fair_shares() {
    for (reporter_count, expected_ms) in [(1, 0), (400, 500)] {
        let mut fixture = Fixture::new();
        for reporter in 0..reporter_count {
            let (requests, Fixture { watches, history, .. }) = (
                vec![create_request(
                    0,
                    reporter.into(),
                    100 - 50 * usize::from(reporter_count == 1),
                )],
                &mut fixture,
            );
            watches.handle_report(
                create_time(0),
                ValidatorIndex(reporter),
                requests,
                history,
                &DEADLINES,
            );
        }
        let counts: Vec<_> =
            (0..30).map(|step| (100 * step, fixture.count_actions(100 * step))).collect();
        let notice_ms = counts.iter().find(|(_, counts)| counts.0 > 0).unwrap().0;
        let expiry_ms = counts.iter().find(|(_, counts)| counts.1 > 0).unwrap().0;
        assert_eq!((notice_ms, expiry_ms), (expected_ms, expected_ms + 800));
    }
}

#[test]
fn r5_short_lived_request_with_the_same_id_ends_a_watch_between_two_polls() {
    let (mut fixture, signed) = (Fixture::new(), create_request(0, 0, 10));
    fixture.handle_report(0, std::slice::from_ref(&signed));
    let twin = SignedRequest { request: Request { expiry_ms: 1, ..signed.request }, ..signed };
    for batch in [create_batch(1, 1, &[twin]), create_batch(2, 2, &[])] {
        fixture.history.handle_chain_event(&create_finalized_event(&batch));
        fixture.watches.remove_completed(create_time(0), &fixture.history);
    }
    assert_eq!([0, 1000].map(|time_ms| fixture.count_actions(time_ms)), [(0, 0); 2]);
}

#[test]
fn r4_every_watcher_of_400_is_asked_within_half_a_timeout_and_only_once() {
    let mut fetcher = ReportFetcher::new(&create_committee(400));
    (0..267).for_each(|watcher| assert!(send_notice(&mut fetcher, watcher, 0)));
    let mut rng = StdRng::seed_from_u64(0);
    let mut list_targets = |times_ms: std::ops::Range<u64>| -> Vec<_> {
        let pulls = times_ms
            .flat_map(|time_ms| fetcher.poll_pulls(create_time(time_ms), &DEADLINES, &mut rng));
        pulls.map(|(watcher, _)| watcher.0).collect()
    };
    let mut targets = list_targets(0..500);
    targets.sort_unstable();
    assert_eq!((targets, list_targets(500..5000)), ((0..267).collect(), Vec::new()));
}
