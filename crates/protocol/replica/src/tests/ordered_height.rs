//! A client takes a key as unpaid once it has read the ordered heights of a quorum. So the status must cover
//! every batch that this validator's votes can have certified.

use std::sync::Arc;

use silverbrook_broadcast::{BroadcastMessage, PayloadKind, Redundancy, Topic};
use silverbrook_consensus::{Certificates, ConsensusMessage, ProposalMessage};
use silverbrook_simulator::mocks::{MockSigner, certify_by_all};
use silverbrook_types::{
    Block, BlockStatement, ChainBatch, Complaint, ComplaintSubject, QuorumCertificate,
    RecoveredState, Round, SafetyRecord, Signed, Term, encode,
};

use super::penalties::create_context;
use super::*;
use crate::batch_payload::BatchPayload;
use crate::{Context, Message, Replica};

fn create_replica(index: ValidatorIndex, state: RecoveredState) -> Replica {
    let context = Context { index, ..create_context() };
    Replica::new(context, Default::default(), state, 0, create_time(0)).unwrap()
}

fn create_state(safety: SafetyRecord, batches: Vec<Arc<ChainBatch>>) -> RecoveredState {
    RecoveredState { safety: Some(safety), batches, ..RecoveredState::default() }
}

fn create_first_batch() -> Arc<ChainBatch> {
    let start = create_context().committee.start_header().get_batch_ref();
    Arc::new(ChainBatch::new(start, 1, Arc::default()))
}

fn certify_tip(tip: BatchId) -> QuorumCertificate {
    let committee = create_context().committee;
    let parent_tip = committee.start_header().batch_id;
    let statement = BlockStatement { tip, round: Round(1), parent_tip, parent_round: Round(0) };
    certify_by_all(&committee, statement)
}

#[test]
fn proposal_that_omits_a_certified_batch_does_not_lower_the_ordered_height() {
    let (committee, batch) = (create_context().committee, create_first_batch());
    let complaint = Complaint { term: Term(0), subject: ComplaintSubject::TimeSlot(0) };
    let (quorum, term) = (certify_tip(batch.id), Some(certify_by_all(&committee, complaint)));
    let leaders = [None, term.clone()].map(|term_certificate| {
        let safety = SafetyRecord { term_certificate, ..SafetyRecord::default() };
        create_replica(ValidatorIndex(0), create_state(safety, Vec::new())).get_leader()
    });
    let follower = committee.validators().find(|index| !leaders.contains(index)).unwrap();
    let mut replica = create_replica(follower, RecoveredState::default());
    let (kind, redundancy) = (PayloadKind::Batch, Redundancy::Low);
    let broadcast = Message::Broadcast(BroadcastMessage::Direct {
        topic: Topic { term: Term(0), height: batch.height, kind, redundancy },
        payload: encode(&BatchPayload { batch: batch.clone(), parent_tip: None }),
    });
    let block =
        Block { round: Round(2), term: Term(1), parent: quorum.statement, tip: batch.parent };
    let certificates = Certificates { quorum, timeout: None, term };
    let signer = MockSigner { index: leaders[1], meter: Arc::default() };
    let proposal = Signed::new(block, committee.domain(), leaders[1], &signer);
    let sync = ConsensusMessage::Sync(certificates.clone());
    let proposal = ConsensusMessage::Proposal(ProposalMessage { proposal, certificates });

    for (sender, message) in [
        (leaders[0], broadcast),
        (leaders[1], Message::Consensus(sync)),
        (leaders[1], Message::Consensus(proposal)),
    ] {
        replica.handle_message(create_time(0), sender, message);
        replica.handle_tick(create_time(0));
        assert_eq!(replica.get_status().ordered_height, Height(1));
    }
    assert_eq!(replica.get_leader(), leaders[1]);
}

#[test]
fn ordered_height_covers_the_stored_batches_while_the_certified_tip_is_missing() {
    let high_certificate = Some(certify_tip(create_batch_ref(2).id));
    let safety = SafetyRecord { high_certificate, ..SafetyRecord::default() };
    let state = create_state(safety, vec![create_first_batch()]);
    let mut replica = create_replica(ValidatorIndex(0), state);
    replica.handle_tick(create_time(0));
    assert_eq!(replica.get_status().ordered_height, Height(1));
}
