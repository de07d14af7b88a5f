//! Seeded fuzzing of the message decoder, and of running schedulers. The cluster asserts that every
//! stored aggregate and every input of a job is valid.

use silverbrook_aggregation::adversary::Strategy;
use silverbrook_aggregation::{LEAF_LENGTH, Message, Span};
use silverbrook_fuzz::{fuzz_decoder, generate_input, scale_count};
use silverbrook_types::encode;

use crate::cluster::{Cluster, create_proof};
use crate::scenario::{Fault, Scenario};

/// Each kind of message, about the last leaf and about the aggregate of `head`.
fn list_samples(head: u64) -> impl Iterator<Item = Message> {
    let end = head / LEAF_LENGTH * LEAF_LENGTH;
    [Span { start: end - LEAF_LENGTH, end }, Span::from_origin(head)].into_iter().flat_map(|span| {
        [
            Message::Claim(span),
            Message::Announcement(span),
            Message::Subscription(span.start),
            Message::Request(span),
            Message::Response(create_proof(span)),
        ]
    })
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
        let mut cluster = Cluster::new(Scenario::create_uniform(4, 500, Some(100)), seed);
        cluster.inject_fault(Fault::Collusion(Strategy {
            stops_proving: true,
            ..Strategy::default()
        }));
        for round in 0..400 {
            for (index, sample) in list_samples(cluster.get_head()).enumerate() {
                let bytes =
                    generate_input(&encode(&sample), seed << 32 | round << 8 | index as u64);
                let Ok(message) = borsh::from_slice::<Message>(&bytes) else { continue };
                (1..4).for_each(|to| cluster.deliver_message(0, to, message.clone()));
            }
            assert!(cluster.run_for(100).max_lag_ms <= 30_000);
        }
    }
}
