use silverbrook_consensus::safety::SafetyError;
use silverbrook_consensus::{Consensus, ConsensusError, ConsensusMessage, Output, ProposalMessage};
use silverbrook_types::*;

use crate::cluster::{Cluster, TIPS, create_keys};

/// Sends the last validator a block of term 0 that `sender` has signed.
fn send_block(
    cluster: &mut Cluster,
    sender: usize,
    round: u64,
    tip: BatchId,
) -> Result<(), ConsensusError> {
    let (from, certificates) =
        (cluster.nodes[sender].index, cluster.nodes[0].consensus.get_certificates());
    let block =
        Block { round: Round(round), term: Term(0), parent: certificates.quorum.statement, tip };
    let proposal = Signed::new(block, cluster.committee.domain(), from, &*create_keys(from));
    let message = ConsensusMessage::Proposal(ProposalMessage { proposal, certificates });
    cluster.nodes[3].consensus.handle_message(cluster.now, from, message)
}

#[test]
fn s4_one_round_locks_everyone_and_a_second_runs_only_on_request() {
    let mut cluster = Cluster::new();
    let start_tip = cluster.committee.start_header().batch_id;
    (0..3).for_each(|_| cluster.propose_tip(0, TIPS[0], false));
    assert_eq!(
        cluster.map_nodes(Consensus::get_lock),
        [Some(Lock { round: Round(3), tip: TIPS[0] }); 4]
    );
    assert_eq!(cluster.map_nodes(Consensus::get_committed_tip), [Some(start_tip); 4]);
    (0..3).for_each(|_| cluster.propose_tip(0, TIPS[0], true));
    assert_eq!(cluster.map_nodes(Consensus::get_committed_tip), [Some(TIPS[0]); 4]);
    assert_eq!(cluster.map_nodes(Consensus::get_round), [Round(5); 4]);
}

#[test]
fn f2_batch_that_is_cut_during_a_round_names_the_next() {
    let mut cluster = Cluster::new();
    let leader = &mut cluster.nodes[0].consensus;
    assert_eq!(leader.get_proposal_round(), Round(3));
    leader.try_propose_block(cluster.now, TIPS[0], false);
    assert_eq!(leader.get_proposal_round(), Round(4));
    cluster.deliver_messages();
    assert_eq!(cluster.nodes[0].consensus.get_proposal_round(), Round(4));
    cluster.propose_tip(0, TIPS[1], false);
    assert_eq!(cluster.nodes[0].consensus.get_lock(), Some(Lock { round: Round(4), tip: TIPS[1] }));
}

#[test]
fn f2_early_vote_leaves_after_its_lock_is_stored_and_the_lock_survives_a_restart() {
    let mut cluster = Cluster::new();
    (0..2).for_each(|_| cluster.propose_tip(0, TIPS[0], false));
    let stored = cluster.nodes[1].stored.as_ref().and_then(|it| it.high_certificate.as_ref());
    assert_eq!(stored.map(|certificate| certificate.statement.round), Some(Round(2)));
    let header = cluster.create_header(TIPS[0], Round(3));
    cluster.nodes[1].consensus.sign_finality_vote(header, Height(0)).unwrap();
    cluster.deliver_messages();
    let (voted, stored) = cluster.nodes[1].finality_votes.remove(0);
    cluster.nodes.iter_mut().for_each(|node| node.is_connected = false);
    cluster.restart_node(1, stored);
    assert_eq!(
        (voted, cluster.nodes[1].consensus.get_lock()),
        (header, Some(Lock { round: Round(3), tip: TIPS[0] }))
    );
}

#[test]
fn f2_second_header_is_signed_only_for_another_batch() {
    let mut cluster = Cluster::new();
    let [first, sibling, _] = TIPS.map(|tip| cluster.create_header(tip, Round(3)));
    let mut sign_vote =
        |header, height| cluster.nodes[1].consensus.sign_finality_vote(header, Height(height));
    assert_eq!([first, sibling, first].map(|header| sign_vote(header, 0)), [Ok(()); 3]);
    assert_eq!(
        sign_vote(FinalityHeader { timestamp_ms: 1, ..first }, 0),
        Err(SafetyError::ConflictingHeader(Height(1)))
    );
    assert_eq!(sign_vote(first, 1), Err(SafetyError::AlreadyFinalized(Height(1))));
}

#[test]
fn s2_block_needs_the_leader_and_a_certificate_of_the_previous_round() {
    let mut cluster = Cluster::new();
    assert_eq!(
        send_block(&mut cluster, 1, 3, TIPS[0]),
        Err(ConsensusError::NotLeader { term: Term(0) })
    );
    let expected = ConsensusError::UnjustifiedRound { round: Round(4), parent_round: Round(2) };
    assert_eq!(send_block(&mut cluster, 0, 4, TIPS[0]), Err(expected));
    assert_eq!(cluster.nodes[3].consensus.get_candidate(), None);
}

#[test]
fn s1_second_block_of_a_round_is_evidence_and_no_candidate() {
    let mut cluster = Cluster::new();
    TIPS[..2].iter().for_each(|&tip| send_block(&mut cluster, 0, 3, tip).unwrap());
    let voter = &mut cluster.nodes[3].consensus;
    assert!(matches!(voter.poll_output(), Some(Output::Equivocation(_))));
    assert_eq!(voter.get_candidate().map(|block| block.tip), Some(TIPS[0]));
    voter.vote_for_candidate();
    assert_eq!(voter.get_candidate(), None);
}

#[test]
fn certificates_that_a_worker_has_verified_are_not_selected_again() {
    let mut cluster = Cluster::new();
    cluster.propose_tip(0, TIPS[0], false);
    let (from, message) = (
        cluster.nodes[0].index,
        ConsensusMessage::Sync(cluster.nodes[0].consensus.get_certificates()),
    );
    let follower = &mut cluster.nodes[1].consensus;
    let new = follower.select_new(message.get_certificates());
    assert!(!new.is_empty());
    follower.adopt_certificates(from, new.verify(&cluster.committee).unwrap());
    assert!(follower.select_new(message.get_certificates()).is_empty());
    assert_eq!(follower.get_certified().tip, TIPS[0]);
}
