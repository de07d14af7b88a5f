//! What one peer can make a validator verify and send.

use std::cell::Cell;

use silverbrook_aggregation::*;
use silverbrook_peers::PeerTable;
use silverbrook_types::{ValidatorIndex, encode};

use crate::cluster::{EncodingVerifier, create_proof};

pub const PEER: ValidatorIndex = ValidatorIndex(1);
pub const LEAF: Span = Span { start: LEAF_LENGTH, end: 2 * LEAF_LENGTH };
/// Past the lag from which a validator hedges.
const HEDGING_TIME_MS: u64 = 20_000;

struct CountingVerifier {
    verdict: Verdict,
    call_count: Cell<usize>,
}

impl Verifier for CountingVerifier {
    fn verify_range(&self, _: &RangeProof) -> Verdict {
        self.call_count.update(|count| count + 1);
        self.verdict
    }
}

/// One of 400 validators, whose only task is `LEAF`.
pub fn create_scheduler() -> Scheduler {
    let mut peers = PeerTable::new(ValidatorIndex(0), 400);
    peers.set_connected(PEER, true);
    let mut scheduler = Scheduler::new(0, peers, 8, LEAF.end, 0);
    scheduler.handle_stored_aggregate(0, create_proof(Span::from_origin(LEAF.start)));
    scheduler
}

/// Runs for long enough to claim and start a task.
fn run_ticks(scheduler: &mut Scheduler, end_ms: u64) -> Vec<Output> {
    (end_ms - 1000..=end_ms).step_by(100).flat_map(|now_ms| scheduler.run_tick(now_ms)).collect()
}

#[test]
fn only_the_first_response_to_a_request_is_verified_and_only_an_invalid_one_is_reported() {
    for verdict in [Verdict::Invalid, Verdict::Unknown] {
        let mut scheduler = create_scheduler();
        let verifier = CountingVerifier { verdict, call_count: Cell::new(0) };
        let mut outputs = Vec::new();
        for (now_ms, expected_count) in [(HEDGING_TIME_MS, 0), (21_000, 1), (22_000, 1)] {
            for span in [LEAF, Span::from_origin(LEAF.end), LEAF] {
                for message in [Message::Response(create_proof(span)), Message::Announcement(LEAF)]
                {
                    scheduler.handle_message(now_ms, PEER, message, &verifier);
                }
            }
            assert_eq!(verifier.call_count.get(), expected_count);
            outputs.extend(scheduler.run_tick(now_ms));
        }
        assert_eq!(outputs.contains(&Output::ReportOffender(PEER)), verdict == Verdict::Invalid);
    }
}

#[test]
fn repeated_requests_get_a_node_once_and_the_aggregate_within_the_budget() {
    let mut scheduler = create_scheduler();
    run_ticks(&mut scheduler, HEDGING_TIME_MS);
    let output = JobOutput { bytes: encode(&LEAF), step_count: 1 };
    scheduler.handle_job_result(HEDGING_TIME_MS, Some(output), &EncodingVerifier);
    for (span, expected_count) in [(LEAF, 1), (Span::from_origin(LEAF.start), 2)] {
        let mut outputs = Vec::new();
        for _ in 0..100 {
            let request = Message::Request(span);
            scheduler.handle_message(HEDGING_TIME_MS, PEER, request, &EncodingVerifier);
            outputs.extend(scheduler.run_tick(HEDGING_TIME_MS));
        }
        let message = Message::Response(create_proof(span));
        let response = Output::Send { to: vec![PEER], message };
        assert_eq!(outputs.iter().filter(|output| **output == response).count(), expected_count);
    }
}

#[test]
fn validator_that_is_catching_up_neither_proves_nor_slows_ordering() {
    for (certified_head, is_catching_up) in [(LEAF.end + 2, false), (1000, true)] {
        let mut scheduler = create_scheduler();
        scheduler.handle_head(0, LEAF.end, certified_head);
        let outputs = run_ticks(&mut scheduler, 2 * THROTTLE_LAG_MS);
        assert_eq!(
            outputs.iter().any(|output| matches!(output, Output::Prove(_))),
            !is_catching_up
        );
        assert_eq!(scheduler.get_min_batch_interval_ms() == 0, is_catching_up);
    }
}

#[test]
fn job_that_pauses_for_its_limit_ends_within_its_claim() {
    // With 8 threads and no measurement, a step is assumed to take 750 ms.
    const STEP_MS: u64 = 750;
    const CLAIM_TIMEOUT_MS: u64 = 2_000 + 3 * STEP_MS;
    let (mut scheduler, mut claim_time_ms) = (create_scheduler(), None);
    for now_ms in (0..HEDGING_TIME_MS).step_by(100) {
        for output in scheduler.run_tick(now_ms) {
            match output {
                Output::Send { message: Message::Claim(LEAF), .. } => claim_time_ms = Some(now_ms),
                Output::Prove(job) => {
                    let end_ms = now_ms + job.max_pause_ms + STEP_MS;
                    return assert_eq!(end_ms, claim_time_ms.unwrap() + CLAIM_TIMEOUT_MS);
                }
                _ => {}
            }
        }
    }
    panic!("no job started");
}

#[test]
fn validator_that_trails_its_peers_aggregates_keeps_a_bounded_lag() {
    // At 20 batches a second, the peer's aggregate is 8 s old, and this validator is 15 s behind.
    let mut scheduler = create_scheduler();
    for now_ms in (0..300_000).step_by(100) {
        let head = LEAF.end + now_ms / 50;
        scheduler.handle_head(now_ms, head, head + 300);
        let span = Span::from_origin(head + 140);
        scheduler.handle_message(now_ms, PEER, Message::Announcement(span), &EncodingVerifier);
        for output in scheduler.run_tick(now_ms) {
            if let Output::Send { message: Message::Request(_), .. } = output {
                let response = Message::Response(create_proof(span));
                scheduler.handle_message(now_ms, PEER, response, &EncodingVerifier);
            }
        }
        assert!(scheduler.get_aggregate_end() <= head);
        assert!(scheduler.get_lag_ms(now_ms) <= THROTTLE_LAG_MS, "at {now_ms} ms");
    }
}

#[test]
fn lag_slows_ordering_only_for_the_time_that_the_process_ran() {
    let (mut paused, mut running) = (create_scheduler(), create_scheduler());
    run_ticks(&mut paused, 120_000);
    (0..=120_000).step_by(100).for_each(|now_ms| drop(running.run_tick(now_ms)));
    assert_eq!(
        [paused, running].map(|scheduler| scheduler.get_min_batch_interval_ms()),
        [66, 3000]
    );
}

#[test]
fn outage_of_the_aggregators_does_not_slow_ordering_ten_seconds_after_it() {
    const OUTAGE_END_MS: u64 = 185_000;
    const MAX_INTERVAL_MS: u64 = 250;
    // This validator only votes, and has no link to one that aggregates.
    let mut peers = PeerTable::new(ValidatorIndex(0), 4);
    let mut scheduler = Scheduler::new(0, peers.clone(), 0, LEAF.end, 0);
    scheduler.handle_stored_aggregate(0, create_proof(Span::from_origin(LEAF.start)));
    (0..OUTAGE_END_MS).step_by(100).for_each(|now_ms| drop(scheduler.run_tick(now_ms)));

    peers.set_connected(PEER, true);
    scheduler.handle_peers(peers);
    scheduler.handle_stored_aggregate(OUTAGE_END_MS, create_proof(Span::from_origin(LEAF.end)));
    for now_ms in (OUTAGE_END_MS..=OUTAGE_END_MS + 10_000).step_by(100) {
        scheduler.run_tick(now_ms);
    }
    let interval_ms = scheduler.get_min_batch_interval_ms();
    assert!(
        interval_ms <= MAX_INTERVAL_MS,
        "the batch interval is {interval_ms} ms without any lag, expected at most {MAX_INTERVAL_MS}"
    );
}

#[test]
fn trailing_validator_starts_a_job_only_once_the_lag_is_urgent() {
    for (is_trailing, end_ms, expected) in
        [(false, 5000, true), (true, 5000, false), (true, 25_000, true)]
    {
        let mut scheduler = create_scheduler();
        scheduler.set_trailing(is_trailing);
        let mut outputs = (0..end_ms).step_by(100).flat_map(|now_ms| scheduler.run_tick(now_ms));
        assert_eq!(outputs.any(|output| matches!(output, Output::Prove(_))), expected);
    }
}
