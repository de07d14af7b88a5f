//! Seeded fuzzing of the message decoder, and of running schedulers. The cluster asserts that every
//! stored aggregate is valid, and that no job or verification exceeds its limits.

use silverbrook_aggregation::{Job, Message, Span};
use silverbrook_fuzz::{fuzz_decoder, scale_count};
use silverbrook_types::{ValidatorIndex, encode};

use crate::cluster::{Behavior, Cluster, STEP_LENGTH, TICK_MS, create_proof};

/// One message of each kind, about the positions just below `head`.
fn list_samples(head: u64) -> [Message; 10] {
    let (span, whole) =
        (Span { start: head - STEP_LENGTH, end: head }, Span { start: 0, end: head });
    let prefix = create_proof(Span { start: 0, end: span.start });
    [
        Message::Status { term_vote: 1, aggregate_end: head },
        Message::Probe(span.start),
        Message::Flush(head),
        Message::Job(Job { span: whole, ranges: vec![prefix] }),
        Message::JobResult { span, bytes: Some(create_proof(span).bytes) },
        Message::JobResult { span, bytes: None },
        Message::RunningJob(span),
        Message::Handover(create_proof(span)),
        Message::AggregateRequest,
        Message::AggregateResponse(Some(create_proof(whole))),
    ]
}

#[test]
fn fuzzed_messages_decode_within_the_heap_limit() {
    for sample in list_samples(100) {
        fuzz_decoder::<Message>(&encode(&sample), 5000);
    }
}

#[test]
fn aggregation_continues_while_a_peer_sends_fuzzed_messages() {
    for seed in 0..scale_count(8) {
        let mut cluster = Cluster::new(4, 4, seed);
        cluster.batch_interval_ms = Some(100);
        // Odd seeds make the first coordinator the faulty validator.
        let faulty_index = (cluster.get_coordinator() + 1 - seed as usize % 2) % 4;
        cluster.set_behavior(faulty_index, Behavior::Fuzzing);
        for tick in 0..200 {
            for (index, sample) in list_samples(cluster.head).iter().enumerate() {
                let case_index = seed << 32 | tick << 8 | index as u64;
                let Some(message) = mutate_message(sample, case_index) else { continue };
                for (index, node) in cluster.nodes.iter_mut().enumerate() {
                    if index != faulty_index {
                        let from = ValidatorIndex(faulty_index as u16);
                        node.scheduler.handle_message(cluster.now_ms, from, message.clone());
                    }
                }
            }
            cluster.run_for(TICK_MS);
        }
        cluster.run_until_stored(cluster.head, 120_000);
    }
}

pub fn mutate_message(message: &Message, case_index: u64) -> Option<Message> {
    borsh::from_slice(&silverbrook_fuzz::generate_input(&encode(message), case_index)).ok()
}
