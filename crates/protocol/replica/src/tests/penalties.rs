use std::collections::BTreeMap;
use std::sync::Arc;

use silverbrook_broadcast::{BroadcastOutput, Broadcaster, PayloadKind, Redundancy, Topic};
use silverbrook_mempool::ReportId;
use silverbrook_simulator::mocks::{MockProofSystem, MockSigner, create_members};
use silverbrook_simulator::{Circuit, ProverModel};
use silverbrook_types::{ChangeError, Epoch, FinalityCertificate, MemberIndex, Term};

use super::*;
use crate::job::{JobResult, Verdict};
use crate::outbox::Outbox;
use crate::{Context, Message, Output, Replica};

const PEER: ValidatorIndex = ValidatorIndex(1);

pub fn create_context() -> Context {
    let (committee, index, model) =
        (create_committee(4), ValidatorIndex(0), ProverModel::new(Circuit::V2));
    Context {
        members: create_members(&committee, Arc::default()),
        committee,
        index,
        signer: Arc::new(MockSigner { index, meter: Arc::default() }),
        proof_system: Arc::new(MockProofSystem {
            meter: Arc::default(),
            skips_check: false,
            model,
        }),
        prover_thread_count: 8,
    }
}

/// Whether a new replica mutes a peer after `send_inputs`.
fn is_peer_muted(send_inputs: impl FnOnce(&mut Replica, Time)) -> bool {
    let mut replica =
        Replica::new(create_context(), Default::default(), Default::default(), 0, create_time(0))
            .unwrap();
    send_inputs(&mut replica, create_time(HOUR_MS));
    std::iter::from_fn(|| replica.poll_output()).any(|output| matches!(output, Output::Mute { .. }))
}

#[test]
fn b4_first_unrequested_response_pauses_its_sender_except_soon_after_a_start() {
    let send_message = |age_ms: u64, message: Message| {
        is_peer_muted(|replica, _| {
            [0, age_ms].into_iter().for_each(|now_ms| replica.handle_tick(create_time(now_ms)));
            replica.handle_message(create_time(age_ms), PEER, message)
        })
    };
    assert!(send_message(60_000, Message::Batches(Vec::new())));
    assert!(!send_message(59_999, Message::Batches(Vec::new())));
    assert!(!send_message(60_000, Message::LossReport));
}

#[test]
fn b4_request_entitles_a_peer_to_a_response_for_one_to_two_minutes() {
    for (age_ms, expected) in [(60_000, true), (120_000, false)] {
        let mut outbox = Outbox::new(&create_committee(4), ValidatorIndex(0), Height(0));
        outbox.expire_requests(create_time(0));
        outbox.send_request(vec![PEER], Message::HistoryRequest(Height(1)));
        [60_000, age_ms].into_iter().for_each(|now_ms| outbox.expire_requests(create_time(now_ms)));
        assert_eq!((outbox.has_asked(PEER), outbox.record_response(PEER)), (expected, expected));
    }
}

#[test]
fn b4_messages_of_a_later_epoch_are_free_only_if_that_epoch_is_verified() {
    for (latest_epoch, expected) in [(0, true), (1, true), (2, false), (3, false)] {
        let is_muted = is_peer_muted(|replica, now| {
            for _ in 0..10_000 {
                replica.admit_message(now, PEER, Epoch(2), Message::Keepalive, Epoch(latest_epoch));
            }
        });
        assert_eq!(is_muted, expected, "latest_epoch {latest_epoch}");
    }
}

#[test]
fn b4_messages_that_waited_for_their_epoch_are_free() {
    let is_muted = is_peer_muted(|replica, now| {
        for _ in 0..10_000 {
            let message = Message::Notice(vec![ReportId::new(PEER, &[]); 100]);
            replica.admit_message(now, PEER, Epoch(1), message, Epoch(1));
        }
        *replica = replica.start_next_epoch(now, create_context(), Default::default()).unwrap();
    });
    assert!(!is_muted);
}

/// Whether a new replica at height 0 mutes a relay that passes on its shard of a large batch of each of `heights`.
fn is_relay_muted(heights: impl Iterator<Item = u64>) -> bool {
    let (committee, now) = (create_committee(31), create_time(0));
    let (index, members) = (ValidatorIndex(2), create_members(&committee, Arc::default()));
    let signer = Arc::new(MockSigner { index, meter: Arc::default() });
    let context =
        Context { committee: committee.clone(), members, index, signer, ..create_context() };
    let mut replica =
        Replica::new(context, Default::default(), Default::default(), 0, now).unwrap();
    let (leader, relay) = (replica.get_leader(), PEER);
    let [mut origin, mut relay_broadcaster] = [leader, relay].map(|index| {
        let signer = Arc::new(MockSigner { index, meter: Arc::default() });
        Broadcaster::new(committee.clone(), index, signer, 0)
    });
    let take_messages = |broadcaster: &mut Broadcaster, receiver| -> Vec<_> {
        let outputs = std::iter::from_fn(|| broadcaster.poll_output());
        let select_message = |output| match output {
            BroadcastOutput::Send { to, message } if to.contains(&receiver) => Some(message),
            _ => None,
        };
        outputs.filter_map(select_message).collect()
    };
    let (peers, mut messages) = (Vec::from_iter(committee.validators()), BTreeMap::new());
    for height in heights.map(Height) {
        let shards = messages.entry(height).or_insert_with(|| {
            let (kind, redundancy) = (PayloadKind::Batch, Redundancy::Full);
            origin.broadcast(
                Topic { term: Term(0), height, kind, redundancy },
                &[7; 1_000_000],
                &peers,
            );
            for message in take_messages(&mut origin, relay) {
                relay_broadcaster.handle_message(leader, message);
            }
            take_messages(&mut relay_broadcaster, index)
        });
        assert_eq!(shards.len(), 1);
        replica.handle_message(now, relay, Message::Broadcast(shards[0].clone()));
    }
    std::iter::from_fn(|| replica.poll_output()).any(|output| matches!(output, Output::Mute { .. }))
}

/// After a state sync, the shards that have waited for the new replica precede its first certificate.
#[test]
fn b4_first_shards_of_later_heights_are_free_until_a_replica_knows_the_certified_height() {
    assert!(!is_relay_muted(300..364));
    assert!(is_relay_muted(std::iter::repeat_n(300, 64)));
    assert!(is_relay_muted(2000..2064));
}

#[test]
fn b5_change_that_another_clock_accepts_leads_to_no_ban() {
    let member = MemberIndex(0);
    for (error, expected) in [
        (ChangeError::NoticePeriod { member, minutes: 1 }, false),
        (ChangeError::RateLimited { member, delay_ms: 1 }, false),
        (ChangeError::Expired { expiry_ms: 0, now_ms: 1 }, false),
        (ChangeError::Approval(member), true),
    ] {
        let verdict = Verdict::Change { sender: PEER, result: Err(error.clone()) };
        let is_muted =
            is_peer_muted(|replica, now| replica.handle_job_result(now, JobResult(verdict)));
        assert_eq!(is_muted, expected, "{error}");
    }
}

/// Three peers send invalid certificates of `certificate_count` heights. Returns the numbers of jobs
/// and of muted peers after one tick and the results of its jobs.
fn count_jobs_and_mutes(certificate_count: u16) -> (usize, usize) {
    let (context, now) = (create_context(), create_time(0));
    let mut replica =
        Replica::new(context.clone(), Default::default(), Default::default(), 0, now).unwrap();
    for index in 0..certificate_count {
        let mut certificate = FinalityCertificate::genesis(&context.committee).into_inner();
        certificate.statement.height = Height((1 + index).into());
        let message = Message::FinalityCertificate(certificate);
        replica.handle_message(now, ValidatorIndex(1 + index % 3), message);
    }
    replica.handle_tick(now);
    let (mut outputs, mut job_count) = (Vec::new(), 0);
    for output in Vec::from_iter(std::iter::from_fn(|| replica.poll_output())) {
        match output {
            Output::Job(job) => {
                job_count += 1;
                replica.handle_job_result(now, job.run(&context));
            }
            output => outputs.push(output),
        }
    }
    outputs.extend(std::iter::from_fn(|| replica.poll_output()));
    (job_count, outputs.iter().filter(|output| matches!(output, Output::Mute { .. })).count())
}

/// A slow machine takes longer for a job than the leader for a certificate.
#[test]
fn b5_one_job_verifies_the_certificates_of_all_waiting_messages() {
    assert_eq!(count_jobs_and_mutes(4), (1, 3));
}

#[test]
fn b5_three_certificates_are_verified_without_a_job() {
    assert_eq!(count_jobs_and_mutes(3), (0, 3));
}
