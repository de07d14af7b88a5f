use silverbrook_consensus::{Consensus, ConsensusMessage};
use silverbrook_types::limits::RETRY_INTERVAL_MS;
use silverbrook_types::*;

use crate::cluster::Cluster;

const DEPTH: u64 = 2;

fn create_tip(index: u8) -> BatchId {
    BatchId([index; 32])
}

/// Node 0 leads, and has certified round 4.
fn create_cluster() -> Cluster {
    let cluster = Cluster::with_pipeline_depth(DEPTH);
    assert_eq!(cluster.map_nodes(Consensus::get_round), [Round(5); 4]);
    cluster
}

/// Has `leader` propose a pipelined block for each of `tips`, and gives them to `voters`.
fn pipeline_blocks(cluster: &mut Cluster, leader: usize, tips: &[u8], voters: &[usize]) {
    for tip in tips.iter().copied().map(create_tip) {
        let consensus = &mut cluster.nodes[leader].consensus;
        let (round, term) = (consensus.get_proposal_round(), consensus.get_term());
        consensus.try_pipeline_block(cluster.now, tip, 8);
        let parent_tip = consensus.find_pipelined_parent(tip).unwrap();
        let block = Block::create_pipelined(round, term, parent_tip, tip);
        voters
            .iter()
            .for_each(|&voter| cluster.nodes[voter].consensus.handle_pipelined_block(block));
    }
}

#[test]
fn s8_votes_run_ahead_of_the_certificates_by_the_pipeline_depth_also_after_a_restart() {
    let mut cluster = create_cluster();
    pipeline_blocks(&mut cluster, 0, &[1, 2, 3], &[1]);
    cluster.deliver_messages();
    cluster.restart_node(1, cluster.nodes[1].stored.clone());
    let stored = cluster.nodes[1].stored.clone().unwrap();
    assert_eq!((stored.last_voted_round, stored.last_voted_tip), (Round(7), Some(create_tip(3))));

    let block = Block::create_pipelined(Round(8), Term(0), create_tip(3), create_tip(4));
    cluster.nodes[1].consensus.handle_pipelined_block(block);
    assert_eq!(cluster.nodes[1].consensus.get_candidate(), None);
    let block = Block::create_pipelined(
        Round(5),
        Term(0),
        stored.high_certificate.unwrap().statement.tip,
        create_tip(1),
    );
    cluster.nodes[2].consensus.handle_pipelined_block(block);
    cluster.nodes[1].is_connected = false;
    cluster.propose_tip(0, create_tip(3), false);
    let (leader, certificates) =
        (cluster.nodes[0].index, cluster.nodes[0].consensus.get_certificates());
    cluster.nodes[1].consensus.apply_certificates(leader, &certificates).unwrap();
    assert_eq!(cluster.nodes[1].consensus.get_candidate().map(|block| block.round), Some(Round(8)));
}

#[test]
fn s3_pipelined_certificates_commit_nothing_and_lock_in_any_order() {
    let mut cluster = create_cluster();
    cluster.nodes[3].is_connected = false;
    pipeline_blocks(&mut cluster, 0, &[1, 2, 3], &[1, 2]);
    cluster.deliver_messages();
    let (from, leader) = (cluster.nodes[0].index, &mut cluster.nodes[0].consensus);
    assert_eq!((leader.get_certified().round, leader.get_committed_tip()), (Round(7), None));
    let mut certificates = leader.take_overtaken_certificates();
    certificates.push(leader.get_certificates());
    let follower = &mut cluster.nodes[3].consensus;
    certificates.iter().rev().for_each(|it| follower.apply_certificates(from, it).unwrap());
    let locks = follower.iterate_locks().map(|lock| (lock.round.0, lock.tip));
    assert_eq!(
        Vec::from_iter(locks)[1..],
        [(5, create_tip(1)), (6, create_tip(2)), (7, create_tip(3))]
    );
}

#[test]
fn s8_leader_repeats_pipelined_blocks_that_have_no_certificate() {
    let mut cluster = create_cluster();
    pipeline_blocks(&mut cluster, 0, &[1, 2], &[]);
    for (delay_ms, round) in [(RETRY_INTERVAL_MS - 1, 4), (1, 6)] {
        cluster.now.monotonic_ms += delay_ms;
        cluster.deliver_messages();
        assert_eq!(cluster.nodes[0].consensus.get_certified().round, Round(round));
    }
}

#[test]
fn l5_one_timeout_certificate_ends_all_pipelined_rounds() {
    let mut cluster = create_cluster();
    cluster.nodes[0].is_connected = false;
    pipeline_blocks(&mut cluster, 0, &[1, 2, 3], &[1, 2, 3]);
    cluster.send_complaints(&[2, 3]);
    let leader = &cluster.nodes[1].consensus;
    assert!(leader.is_established_leader());
    assert_eq!(leader.get_certified().round, Round(8));
}

/// The first leader shows its certificates only to node 3, which votes up to round 10. Its twin helps
/// the next leader to certify round 8, and then withholds its votes.
#[test]
fn l5_established_leader_abandons_the_rounds_in_which_a_needed_voter_has_signed() {
    let mut cluster = create_cluster();
    let twin_record = cluster.nodes[0].stored.clone();
    pipeline_blocks(&mut cluster, 0, &[1, 2, 3], &[1, 2]);
    cluster.deliver_messages();
    (cluster.nodes[1].is_connected, cluster.nodes[2].is_connected) = (false, false);
    cluster.propose_tip(0, create_tip(3), false);
    pipeline_blocks(&mut cluster, 0, &[4, 5, 6], &[3]);
    cluster.deliver_messages();
    assert_eq!(cluster.nodes[3].consensus.record().last_voted_round, Round(10));
    cluster.nodes.iter_mut().enumerate().for_each(|(index, node)| node.is_connected = index != 3);
    cluster.restart_node(0, twin_record);
    cluster.send_complaints(&[1, 2]);
    assert_eq!(cluster.nodes[1].consensus.get_certified().round, Round(8));

    (cluster.nodes[0].is_connected, cluster.nodes[3].is_connected) = (false, true);
    cluster.propose_tip(1, create_tip(7), false);
    cluster.propose_tip(1, create_tip(7), false);
    assert_eq!(cluster.nodes[1].consensus.get_certified().tip, create_tip(7));
}

#[test]
fn l5_voter_cannot_make_a_leader_abandon_a_round_that_no_earlier_leader_has_reached() {
    let mut cluster = create_cluster();
    (1..=2).for_each(|index| cluster.propose_tip(0, create_tip(index), false));
    pipeline_blocks(&mut cluster, 0, &[3], &[]);
    let (from, message) = (cluster.nodes[1].index, ConsensusMessage::Excluded(Round(7)));
    cluster.nodes[0].consensus.handle_message(cluster.now, from, message).unwrap();
    assert!(cluster.nodes[0].consensus.is_established_leader());
}

#[test]
fn s5_idle_leader_runs_the_rounds_that_a_wiped_validator_skips() {
    let mut cluster = create_cluster();
    let tip = cluster.committee.start_header().batch_id;
    cluster.restart_node(3, None);
    cluster.deliver_messages();
    for _ in 0..2 * DEPTH + 2 {
        assert!(cluster.nodes[3].consensus.record().is_recovering);
        cluster.propose_tip(0, tip, false);
    }
    (0..2).for_each(|_| cluster.propose_tip(0, tip, false));
    assert!(!cluster.nodes[3].consensus.record().is_recovering);
    assert_eq!(cluster.map_nodes(Consensus::get_round), [Round(11); 4]);
}

#[test]
fn s5_request_for_a_certified_round_does_not_displace_that_of_a_wiped_validator() {
    let mut cluster = create_cluster();
    let (tip, from) = (cluster.committee.start_header().batch_id, cluster.nodes[2].index);
    cluster.restart_node(3, None);
    for _ in 0..100 {
        let message = ConsensusMessage::RoundRequest(Round(0));
        cluster.nodes[0].consensus.handle_message(cluster.now, from, message).unwrap();
        cluster.propose_tip(0, tip, false);
        cluster.now.monotonic_ms += 100;
    }
    assert!(!cluster.nodes[3].consensus.record().is_recovering);
}

/// Each certificate that the leader learns late makes it ask for the timeouts of another round.
#[test]
fn l5_timeouts_that_abandon_no_vote_are_not_limited() {
    let mut cluster = create_cluster();
    cluster.nodes[3].is_connected = false;
    let leader = cluster.nodes[0].index;
    for index in 1..=12 {
        cluster.propose_tip(0, create_tip(index), false);
        cluster.propose_tip(0, create_tip(index), false);
        let certificates = cluster.nodes[0].consensus.get_certificates();
        let (expected, follower) =
            (certificates.get_round() + DEPTH, &mut cluster.nodes[3].consensus);
        let message = ConsensusMessage::TimeoutRequest(certificates);
        follower.handle_message(cluster.now, leader, message).unwrap();
        assert_eq!(follower.record().last_timeout_round, expected, "request {index}");
    }
}
