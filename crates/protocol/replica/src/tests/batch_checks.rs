use std::sync::Arc;

use silverbrook_broadcast::{BroadcastMessage, PayloadKind, Redundancy, Topic};
use silverbrook_simulator::mocks::certify_by_all;
use silverbrook_types::{ChainBatch, FinalityHeader, Term, encode};

use super::penalties::create_context;
use super::*;
use crate::batch_payload::BatchPayload;
use crate::{Message, Output, Replica};

/// The batch checks of a follower that has verified no proof, and knows a certificate of `certified_height`.
fn count_batch_checks(certified_height: u64) -> usize {
    let now = create_time(0);
    let create_replica = |index| {
        let context = crate::Context { index: ValidatorIndex(index), ..create_context() };
        let replica = Replica::new(context.clone(), Default::default(), Default::default(), 0, now);
        (replica.unwrap(), context)
    };
    let leader = create_replica(0).0.get_leader();
    let (mut replica, context) = create_replica((leader.0 + 1) % 4);
    let start = *context.committee.start_header();
    let header = FinalityHeader { height: Height(certified_height), ..start };
    let certificate = Message::FinalityCertificate(certify_by_all(&context.committee, header));
    let batch = Arc::new(ChainBatch::new(start.get_batch_ref(), 1, Arc::default()));
    let (kind, redundancy) = (PayloadKind::Batch, Redundancy::Low);
    let broadcast = Message::Broadcast(BroadcastMessage::Direct {
        topic: Topic { term: Term(0), height: batch.height, kind, redundancy },
        payload: encode(&BatchPayload { batch, parent_tip: None }),
    });
    let mut check_count = 0;
    for message in [certificate, broadcast] {
        replica.handle_message(now, leader, message);
        replica.handle_tick(now);
        while let Some(output) = replica.poll_output() {
            if let Output::Job(job) = output {
                check_count += usize::from(job.get_name() == "check_batch");
                replica.handle_job_result(now, job.run(&context));
                replica.handle_tick(now);
            }
        }
    }
    assert_eq!(replica.get_status().ordered_height, Height(1));
    check_count
}

#[test]
fn o6_validator_checks_no_batch_while_it_lacks_the_proofs_of_over_four_certified_heights() {
    assert_eq!([4, 5].map(count_batch_checks), [1, 0]);
}
