//! Seeded fuzzing of the peer-message decoders, and of replicas with mutated, signed messages.
//! `FUZZ_FACTOR` multiplies the number of cases.

use std::collections::BTreeMap;

use borsh::{BorshDeserialize, BorshSerialize};
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use silverbrook_adversary::{Kind, mutate_bytes};
use silverbrook_broadcast::{BroadcastMessage, Topic};
use silverbrook_replica::{BatchPayload, Message};
use silverbrook_simulator::{Fault, Profile, Scenario, run_scenario};
use silverbrook_types::{SignedProof, encode};

/// The number of values of `Message::name`.
const MESSAGE_KIND_COUNT: usize = 23;
/// Borsh reserves up to 1 MiB for a byte string before it finds that the input is shorter.
const MAX_RESERVED_BYTES: u64 = 2 << 20;

fn scale_count(count: u64) -> u64 {
    count * std::env::var("FUZZ_FACTOR").map_or(1, |text| text.parse().unwrap())
}

/// A decoder never panics, accepts one encoding per value, and allocates in proportion to its input.
fn fuzz_decoder<T: BorshSerialize + BorshDeserialize>(sample: &[u8]) {
    assert!(borsh::from_slice::<T>(sample).is_ok());
    let mut rng = StdRng::seed_from_u64(sample.len() as u64);
    for _ in 0..scale_count(10_000) {
        let mut bytes = sample.to_vec();
        (0..rng.random_range(1..=3)).for_each(|_| mutate_bytes(&mut rng, &mut bytes));
        let mut decoded = None;
        let usage = allocation_counter::measure(|| decoded = borsh::from_slice::<T>(&bytes).ok());
        assert!(usage.bytes_max <= MAX_RESERVED_BYTES + 64 * bytes.len() as u64, "{bytes:?}");
        assert!(decoded.is_none_or(|value| encode(&value) == bytes), "{bytes:?}");
    }
}

#[test]
fn decoders_survive_mutations_of_every_kind_of_message() {
    let runs = [(0, 4), (1, 4), (2, 4), (3, 4), (4, 4), (5, 7), (0, 8)];
    let reports =
        runs.map(|(seed, size)| run_scenario(&Profile::Combined.generate_scenario(seed, size)));
    let samples: Vec<_> =
        reports.into_iter().flat_map(|report| report.unwrap().sample_frames).collect();
    let by_kind: BTreeMap<_, _> = samples.iter().rev().cloned().collect();
    assert_eq!(by_kind.len(), MESSAGE_KIND_COUNT, "{:?}", by_kind.keys());
    let shard = samples.iter().rfind(|(kind, _)| *kind == "proof_broadcast").unwrap();
    assert!(matches!(
        borsh::from_slice(&shard.1),
        Ok(Message::Broadcast(BroadcastMessage::Shard(_)))
    ));
    let frames: Vec<_> = by_kind.values().chain([&shard.1]).collect();
    frames.into_par_iter().for_each(|frame| {
        fuzz_decoder::<Message>(frame);
        match borsh::from_slice(frame).unwrap() {
            Message::Broadcast(BroadcastMessage::Direct { topic: Topic::Batch(_), payload }) => {
                fuzz_decoder::<BatchPayload>(&payload);
            }
            Message::Broadcast(BroadcastMessage::Direct { payload, .. }) => {
                fuzz_decoder::<SignedProof>(&payload)
            }
            _ => {}
        }
    });
}

#[test]
fn replicas_keep_every_promise_when_peers_send_mutated_signed_messages() {
    let count_bans = |seed| {
        let validator_count = if seed % 50 == 0 { 8 } else { 4 };
        let scenario = Scenario::new(seed, validator_count).with_sharded_proofs();
        let mut scenario = scenario.with_adversaries(Kind::Mutate, seed * 37 % 1500);
        // A restart lifts the machine's bans, and makes it ask for reports, blocks and history.
        let machine = seed as usize % 4;
        scenario.faults = vec![(800, Fault::Crash(machine)), (1600, Fault::Restart(machine))];
        scenario.workload.end_ms = 2500;
        run_scenario(&scenario)
            .unwrap_or_else(|violation| panic!("seed {seed}: {violation}"))
            .banned_count
    };
    assert!((0..scale_count(400)).into_par_iter().map(count_bans).sum::<usize>() > 0);
}
