//! Seeded fuzzing of the peer-message decoders, and of replicas with mutated, signed messages.
//! `FUZZ_FACTOR` multiplies the number of cases.

use std::collections::BTreeMap;

use rayon::prelude::*;
use silverbrook_adversary::Kind;
use silverbrook_broadcast::{BroadcastMessage, PayloadKind};
use silverbrook_fuzz::{fuzz_decoder, scale_count};
use silverbrook_replica::{BatchPayload, Message};
use silverbrook_simulator::{Fault, Profile, Scenario, run_scenario};
use silverbrook_types::SignedProof;

/// The values of `Message::get_name` that these runs produce.
const MESSAGE_KIND_COUNT: usize = 41;
const CASE_COUNT: u64 = 10_000;

#[test]
fn decoders_survive_mutations_of_every_kind_of_message() {
    let runs = [(0, 4), (1, 4), (2, 4), (3, 4), (4, 4), (5, 7), (0, 8)];
    let scenarios = runs.map(|(seed, size)| Profile::Combined.generate_scenario(seed, size));
    let lossy = Scenario::new(0, 16).with_sharded_proofs().with_adversaries(Kind::SilentRelay, 0);
    // Only a large committee has collectors, and these leave their voters unserved.
    let large = [0, 1, 2].map(|seed| {
        let mut large =
            Scenario::new(seed, 32).with_adversaries(Kind::Colluding, 0).with_faulty_leaders(0);
        let faulty = Vec::from_iter(large.adversaries.iter().map(|faulty| faulty.machine));
        large.small_machines = (0..32).filter(|machine| !faulty.contains(machine)).collect();
        large.collusion = "certifies_only_to_leader=1".parse().unwrap();
        (large.workload.end_ms, large.prover.proof_bytes) = (4000, 64);
        large.config.tuning.pacing.merge_request_rate = 0;
        large
    });
    // A member whose window is full asks for credit.
    let mut greedy = Scenario::new(0, 40);
    (greedy.workload.greedy_member_count, greedy.workload.requests_per_second) = (1, 2000);
    greedy.workload.end_ms = 1000;
    // The leader pulls only a report that has not reached it.
    let mut pulling =
        Scenario::new(0, 7).with_adversaries(Kind::Colluding, 0).with_faulty_leaders(0);
    pulling.collusion = "sends_equal_reports=1,report_operation_count=1".parse().unwrap();
    (pulling.workload.end_ms, pulling.prover.proof_bytes) = (4000, 64);
    let reports = (large.into_iter().chain([greedy, pulling, lossy.with_faulty_leaders(0)]))
        .chain(scenarios)
        .map(|scenario| run_scenario(&scenario));
    let samples: Vec<_> = reports.flat_map(|report| report.unwrap().sample_frames).collect();
    let by_kind: BTreeMap<_, _> = samples.iter().rev().cloned().collect();
    assert_eq!(by_kind.len(), MESSAGE_KIND_COUNT, "{:?}", by_kind.keys());
    let shard = samples.iter().rfind(|(kind, _)| *kind == "proof_broadcast").unwrap();
    assert!(matches!(
        borsh::from_slice(&shard.1),
        Ok(Message::Broadcast(BroadcastMessage::Shard(_)))
    ));
    let frames: Vec<_> = by_kind.values().chain([&shard.1]).collect();
    frames.into_par_iter().for_each(|frame| {
        fuzz_decoder::<Message>(frame, CASE_COUNT);
        match borsh::from_slice(frame).unwrap() {
            Message::Broadcast(BroadcastMessage::Direct { topic, payload })
                if topic.kind == PayloadKind::Batch =>
            {
                fuzz_decoder::<BatchPayload>(&payload, CASE_COUNT);
            }
            Message::Broadcast(
                BroadcastMessage::Direct { payload, .. }
                | BroadcastMessage::Delegated { payload, .. },
            ) => {
                fuzz_decoder::<SignedProof>(&payload, CASE_COUNT);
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
