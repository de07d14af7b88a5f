//! Seeded fuzzing of the state-sync messages, and of both of their handlers.

use std::sync::atomic::{AtomicU64, Ordering};

use silverbrook_fuzz::{fuzz_decoder, generate_input, scale_count};
use silverbrook_types::{Height, encode, limits};

use super::{Behaviour, HONEST, Source, open_storage};
use crate::protocol::{Message, Request, Response};
use crate::server::answer_request;

const SAMPLE_REQUESTS: [Request; 5] = [
    Request::Proof { height: Height(295) },
    Request::Inventory,
    Request::Offer,
    Request::Chunk { height: Height(250), index: 1 },
    Request::Batches { first_height: Height(200), count: 3 },
];

#[test]
fn fuzzed_requests_get_an_answer_of_bounded_size() {
    let source = Source::generate(250, None);
    for request in SAMPLE_REQUESTS {
        for message in fuzz_decoder(&encode(&Message::Request(request)), 300) {
            let Message::Request(request) = message else { continue };
            let response = answer_request(&source.storage, &source.epochs, request);
            assert!(encode(&response).len() <= limits::MAX_MESSAGE_BYTES, "{request:?}");
        }
    }
}

#[test]
fn fuzzed_responses_decode_within_the_heap_limit() {
    let source = Source::generate(250, None);
    let answers =
        SAMPLE_REQUESTS.map(|request| answer_request(&source.storage, &source.epochs, request));
    assert!(!answers.iter().any(|answer| matches!(answer, Response::Refusal(_))));
    for response in answers.into_iter().chain(SAMPLE_REQUESTS.map(Response::Refusal)) {
        assert!(!fuzz_decoder::<Message>(&encode(&Message::Response(response)), 2000).is_empty());
    }
}

#[test]
fn sync_among_peers_with_fuzzed_responses_installs_only_the_true_state() {
    static CASE_INDEX: AtomicU64 = AtomicU64::new(0);
    let fuzzing: Behaviour = |_, response| {
        let case_index = CASE_INDEX.fetch_add(1, Ordering::Relaxed);
        // Half of the offers stay valid, so that this peer is also asked for its snapshot.
        if matches!(response, Response::Offer(_)) && case_index.is_multiple_of(2) {
            return Some(response);
        }
        let sample = encode(&response);
        (0..).find_map(|retry| {
            borsh::from_slice(&generate_input(&sample, case_index << 16 | retry)).ok()
        })
    };
    let source = Source::generate(250, None);
    let peers = [&[fuzzing; 6][..], &[HONEST]].concat();
    for _ in 0..scale_count(5) {
        let (_directory, storage) = open_storage(&source.epochs);
        source.sync(&storage, &peers).unwrap();
        source.check_synced(&storage);
    }
}
