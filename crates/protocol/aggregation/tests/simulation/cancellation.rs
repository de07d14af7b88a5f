//! When a running job is cancelled, and what a slow validator takes next.

use silverbrook_aggregation::*;
use silverbrook_peers::PeerTable;
use silverbrook_types::{ValidatorIndex, encode};

use crate::cluster::{EncodingVerifier, create_proof};
use crate::limits::{LEAF, PEER, create_scheduler};

const GENESIS_UNIT: Span = Span { start: 0, end: LEAF_LENGTH };

/// A scheduler under virtual time.
struct Validator {
    scheduler: Scheduler,
    now_ms: u64,
}

impl Validator {
    /// Has 2 threads, and a genesis proof of `unit_count` units, of which it has no part.
    fn create_at_genesis(unit_count: u64) -> Self {
        let mut peers = PeerTable::new(ValidatorIndex(0), 4);
        peers.set_connected(PEER, true);
        Self { scheduler: Scheduler::new(0, peers, 2, unit_count * LEAF_LENGTH, 0), now_ms: 0 }
    }

    /// Returns once it proves `LEAF`.
    fn start_proving_leaf() -> Self {
        let mut validator = Self { scheduler: create_scheduler(), now_ms: 0 };
        assert_eq!(validator.run_until_job().span, LEAF);
        validator
    }

    fn run_for(&mut self, duration_ms: u64) -> Vec<Output> {
        let run_tick = |_| {
            self.now_ms += 100;
            self.scheduler.run_tick(self.now_ms)
        };
        (0..duration_ms / 100).flat_map(run_tick).collect()
    }

    fn run_until_job(&mut self) -> Job {
        let mut outputs = (0..1000).flat_map(|_| self.run_for(100));
        let job = outputs.find_map(|output| match output {
            Output::Prove(job) => Some(job),
            _ => None,
        });
        job.expect("no job started within 100 s")
    }

    fn receive_message(&mut self, message: Message) {
        self.scheduler.handle_message(self.now_ms, PEER, message, &EncodingVerifier);
    }

    /// The peer announces `proof`, and sends it once it is requested. Returns the outputs after that.
    fn supply_proof(&mut self, proof: RangeProof) -> Vec<Output> {
        let request = Output::Send { to: vec![PEER], message: Message::Request(proof.span) };
        let is_requested = (0..100).any(|_| {
            self.receive_message(Message::Announcement(proof.span));
            let outputs = self.run_for(100);
            assert!(!outputs.contains(&Output::Cancel), "an announcement cancelled the job");
            outputs.contains(&request)
        });
        assert!(is_requested, "{:?} was not requested", proof.span);
        self.receive_message(Message::Response(proof));
        self.run_for(1000)
    }

    /// Finalizes one more leaf after the aggregate, and returns how long its job takes to start.
    fn measure_start_delay_ms(&mut self) -> u64 {
        let (start_ms, head) = (self.now_ms, self.scheduler.get_aggregate_end() + LEAF_LENGTH);
        self.scheduler.handle_head(start_ms, head, head);
        self.run_until_job();
        self.now_ms - start_ms
    }

    /// Stores an aggregate up to `end`, and ends the running job without a proof.
    fn cancel_job(&mut self, end: Position) {
        self.scheduler.handle_stored_aggregate(self.now_ms, create_proof(Span::from_origin(end)));
        assert!(self.run_for(100).contains(&Output::Cancel));
        self.scheduler.handle_job_result(self.now_ms, None, &EncodingVerifier);
    }
}

fn count_cancellations(outputs: &[Output]) -> usize {
    outputs.iter().filter(|&output| *output == Output::Cancel).count()
}

#[test]
fn job_is_cancelled_once_by_a_valid_proof_and_never_by_an_invalid_one() {
    for span in [GENESIS_UNIT, LEAF, Span::from_origin(LEAF.end)] {
        let junk = RangeProof { span, bytes: Default::default() };
        for (proof, expected_count) in [(create_proof(span), 1), (junk, 0)] {
            let mut validator = Validator::start_proving_leaf();
            if span == GENESIS_UNIT {
                validator = Validator::create_at_genesis(1);
                assert_eq!(validator.run_until_job().span, GENESIS_UNIT);
            }
            validator.receive_message(Message::Claim(span));
            let outputs = validator.supply_proof(proof);
            assert_eq!(count_cancellations(&outputs), expected_count, "{span:?}");
        }
    }
}

#[test]
fn shorter_aggregate_does_not_cancel_a_genesis_unit_after_it() {
    let mut validator = Validator::create_at_genesis(2);
    validator.receive_message(Message::Claim(GENESIS_UNIT));
    assert_eq!(validator.run_until_job().span, LEAF);
    assert_eq!(count_cancellations(&validator.supply_proof(create_proof(GENESIS_UNIT))), 0);
    assert_eq!(count_cancellations(&validator.supply_proof(create_proof(LEAF))), 1);
}

#[test]
fn proof_that_cancels_a_job_is_announced_and_served_in_place_of_its_result() {
    let mut validator = Validator::start_proving_leaf();
    let create_output = |message| Output::Send { to: vec![PEER], message };
    let outputs = validator.supply_proof(create_proof(LEAF));
    assert!(outputs.contains(&create_output(Message::Announcement(LEAF))));
    validator.receive_message(Message::Request(LEAF));
    assert!(validator.run_for(100).contains(&create_output(Message::Response(create_proof(LEAF)))));
}

#[test]
fn next_job_waits_for_the_end_of_a_cancelled_one_and_for_no_suspension() {
    let mut validator = Validator::start_proving_leaf();
    validator.supply_proof(create_proof(LEAF));
    assert!(!validator.run_for(20_000).iter().any(|output| matches!(output, Output::Prove(_))));
    let end_ms = validator.now_ms;
    validator.scheduler.handle_job_result(end_ms, None, &EncodingVerifier);
    assert_eq!(validator.run_until_job().span, Span::from_origin(LEAF.end));
    assert!(validator.now_ms - end_ms <= 300, "it waited {} ms", validator.now_ms - end_ms);
}

#[test]
fn validator_whose_long_job_was_cancelled_takes_the_next_one_later() {
    let [short_delay_ms, long_delay_ms] = [0, 25_000].map(|duration_ms| {
        let mut validator = Validator::start_proving_leaf();
        validator.run_for(duration_ms);
        validator.cancel_job(LEAF.end);
        validator.measure_start_delay_ms()
    });
    assert!(long_delay_ms >= short_delay_ms + 5000, "{short_delay_ms} and {long_delay_ms} ms");
}

#[test]
fn trailing_validator_with_slower_steps_starts_no_job_earlier() {
    let delays_ms = [1_000, 3_000, 6_000, 12_000, 20_000].map(|step_ms| {
        let mut validator = Validator::create_at_genesis(1);
        validator.run_until_job();
        validator.run_for(step_ms);
        let output = JobOutput { bytes: encode(&GENESIS_UNIT), step_count: 1 };
        validator.scheduler.handle_job_result(validator.now_ms, Some(output), &EncodingVerifier);
        validator.scheduler.set_trailing(true);
        validator.measure_start_delay_ms()
    });
    assert!(delays_ms.is_sorted() && delays_ms[0] >= 16_000, "{delays_ms:?}");
}

#[test]
fn trailing_validator_claims_no_other_task_after_a_lost_claim() {
    let mut validator = Validator { scheduler: create_scheduler(), now_ms: 0 };
    let is_claim =
        |output: &Output| matches!(output, Output::Send { message: Message::Claim(_), .. });
    // The tasks have been ready for longer than any backoff, and only the first is chosen.
    validator.scheduler.handle_head(0, 5 * LEAF_LENGTH, 5 * LEAF_LENGTH);
    validator.run_until_job();
    validator.run_for(4000);
    validator.cancel_job(3 * LEAF_LENGTH);
    assert!(validator.run_for(100).iter().any(is_claim));

    validator.scheduler.set_trailing(true);
    let aggregate = create_proof(Span::from_origin(4 * LEAF_LENGTH));
    validator.scheduler.handle_stored_aggregate(validator.now_ms, aggregate);
    assert!(!validator.run_for(5000).iter().any(is_claim));
}
