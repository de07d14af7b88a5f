use silverbrook_consensus::{Certificates, Consensus, ConsensusMessage, Output};
use silverbrook_types::*;

use crate::cluster::{Cluster, TIPS, create_keys};

#[test]
fn s3_new_leader_learns_a_locked_block_from_the_timeouts() {
    let mut cluster = Cluster::new();
    cluster.nodes[1].is_connected = false;
    (0..2).for_each(|_| cluster.propose_tip(0, TIPS[0], false));
    (cluster.nodes[0].is_connected, cluster.nodes[1].is_connected) = (false, true);
    cluster.send_complaints(&[2, 3]);
    let leader = &cluster.nodes[1].consensus;
    assert!(leader.is_established_leader());
    assert_eq!((leader.get_round(), leader.get_certified().tip), (Round(6), TIPS[0]));
    assert_eq!(cluster.nodes[2].consensus.get_lock().map(|lock| lock.tip), Some(TIPS[0]));
}

#[test]
fn s3_certificate_that_arrives_after_a_timeout_of_its_round_is_no_lock() {
    let mut cluster = Cluster::new();
    cluster.propose_tip(0, TIPS[0], false);
    cluster.nodes[0].is_connected = false;
    cluster.send_complaints(&[2, 3]);
    let (from, certificates) =
        (cluster.nodes[0].index, cluster.nodes[0].consensus.get_certificates());
    let follower = &mut cluster.nodes[2].consensus;
    follower.apply_certificates(from, &certificates).unwrap();
    assert_eq!((follower.get_certified().tip, follower.get_lock()), (TIPS[0], None));
}

/// The first leader shows its last certificate and proposal only to node 3. Its twin, which has
/// neither, helps the next leader to time out the certified round, and then withholds its vote.
#[test]
fn l5_new_leader_proposes_in_a_round_without_earlier_votes() {
    let mut cluster = Cluster::new();
    let twin_record = cluster.nodes[0].stored.clone();
    cluster.propose_tip(0, TIPS[0], false);
    (cluster.nodes[1].is_connected, cluster.nodes[2].is_connected) = (false, false);
    cluster.propose_tip(0, TIPS[1], false);
    cluster.nodes.iter_mut().enumerate().for_each(|(index, node)| node.is_connected = index != 3);
    cluster.restart_node(0, twin_record);
    cluster.send_complaints(&[1, 2]);
    assert!(cluster.nodes[1].consensus.is_established_leader());

    (cluster.nodes[0].is_connected, cluster.nodes[3].is_connected) = (false, true);
    cluster.propose_tip(1, TIPS[2], false);
    assert_eq!(cluster.nodes[1].consensus.get_certified().tip, TIPS[2]);
}

#[test]
fn l5_new_leader_needs_one_timeout_certificate_if_no_voter_is_ahead() {
    let mut cluster = Cluster::new();
    cluster.nodes[0].is_connected = false;
    cluster.send_complaints(&[2, 3]);
    let leader = &cluster.nodes[1].consensus;
    assert!(leader.is_established_leader());
    assert_eq!(leader.get_certified().round, Round(4));
}

/// A faulty validator reports a round without a QC, and combines that with two honest timeouts. Its
/// certificate reaches the leader while the leader's own is being aggregated.
#[test]
fn l5_proposal_holds_the_leaders_own_timeout_certificate_and_not_a_peers() {
    let mut cluster = Cluster::with_pipeline_depth(2);
    (cluster.nodes[0].is_connected, cluster.nodes[3].is_connected) = (false, false);
    cluster.send_complaints(&[1, 2]);
    let (committee, now) = (cluster.committee.clone(), cluster.now);
    let indexes = [0, 1, 2, 3].map(|node| cluster.nodes[node].index);
    let leader = &mut cluster.nodes[1].consensus;
    let (round, high_round) = (leader.get_round() + 2, leader.get_certified().round);
    let sign_timeout = |node: usize, high_round| {
        let statement = TimeoutStatement { round, high_round };
        let digest = statement.get_signing_digest(committee.domain());
        Vote { statement, signature: create_keys(indexes[node]).sign_vote(digest) }
    };
    let mut collector = VoteCollector::default();
    let votes = [(1, high_round), (2, high_round), (0, high_round + 2)];
    let set = votes.into_iter().find_map(|(node, high_round)| {
        collector.add_vote(&committee, indexes[node], sign_timeout(node, high_round))
    });
    let Collected::Certified(timeout) =
        collector.handle_aggregation(&committee, set.unwrap().aggregate(&committee))
    else {
        panic!("three timeouts make a certificate")
    };

    let certificates = leader.get_certificates();
    let (vote, high_certificate) = (sign_timeout(3, high_round), certificates.quorum.clone());
    let message = ConsensusMessage::Timeout { vote, high_certificate };
    leader.handle_message(now, indexes[3], message).unwrap();
    let Some(Output::Aggregate(set)) = leader.poll_output() else { panic!("no quorum") };
    let certificates = Certificates { timeout: Some(timeout.into_inner()), ..certificates };
    leader.handle_message(now, indexes[0], ConsensusMessage::Sync(certificates)).unwrap();
    leader.handle_aggregation(set.aggregate(&committee));

    cluster.nodes[0].is_connected = true;
    cluster.deliver_messages();
    assert!(cluster.nodes[1].consensus.is_established_leader());
}

#[test]
fn complaints_add_up_only_within_a_time_slot_and_are_repeated_when_it_changes() {
    let mut cluster = Cluster::new();
    cluster.send_complaints(&[2]);
    cluster.now.unix_ms += 4000;
    for (node, term) in [(3, Term(0)), (2, Term(1))] {
        cluster.nodes[node].consensus.send_complaint(cluster.now);
        cluster.deliver_messages();
        assert_eq!(cluster.map_nodes(Consensus::get_term), [term; 4]);
    }
}

#[test]
fn complaints_about_a_report_need_a_quorum_and_count_in_every_term() {
    let (mut cluster, [collected, unknown]) = (Cluster::new(), [Digest([1; 32]), Digest([2; 32])]);
    cluster.nodes[3].consensus.collect_report_complaints(collected);
    let reporter = cluster.nodes[3].index;
    for (digest, nodes, term) in
        [(unknown, 0..4, 0), (collected, 0..2, 0), (collected, 2..3, 1), (collected, 0..3, 2)]
    {
        for node in &mut cluster.nodes[nodes] {
            node.consensus.send_report_complaint(cluster.now, reporter, digest);
        }
        cluster.deliver_messages();
        assert_eq!(cluster.map_nodes(Consensus::get_term), [Term(term); 4]);
        assert!(!cluster.nodes[3].consensus.has_leader_resigned());
    }
}

#[test]
fn complaint_of_the_leader_is_its_resignation() {
    let mut cluster = Cluster::new();
    cluster.send_complaints(&[0]);
    assert_eq!(cluster.map_nodes(Consensus::has_leader_resigned), [true; 4]);
}

fn sign_complaint(cluster: &Cluster, node: usize, statement: Complaint) -> Vote<Complaint> {
    let digest = statement.get_signing_digest(cluster.committee.domain());
    Vote { statement, signature: create_keys(cluster.nodes[node].index).sign_vote(digest) }
}

#[test]
fn resignation_to_one_validator_reaches_all() {
    let mut cluster = Cluster::new();
    let (leader, now) = (cluster.nodes[0].index, cluster.now);
    let vote = sign_complaint(&cluster, 0, Complaint::new(Term(0), now.unix_ms));
    let message = ConsensusMessage::Complaint { vote, term_certificate: None };
    cluster.nodes[3].consensus.handle_message(now, leader, message).unwrap();
    cluster.deliver_messages();
    assert_eq!(cluster.map_nodes(Consensus::has_leader_resigned), [true; 4]);
}

#[test]
fn only_the_leaders_complaint_about_a_time_slot_of_its_term_is_a_resignation() {
    let mut cluster = Cluster::new();
    let (sender, now) = (cluster.nodes[1].index, cluster.now);
    let current = Complaint::new(Term(0), now.unix_ms);
    let subject = ComplaintSubject::Report { digest: Digest([1; 32]), slot: 1 };
    for (signer, statement, is_error) in [
        (1, current, true),
        (0, Complaint { term: Term(4), ..current }, false),
        (0, Complaint { subject, ..current }, false),
    ] {
        let message = ConsensusMessage::Resignation(sign_complaint(&cluster, signer, statement));
        let result = cluster.nodes[3].consensus.handle_message(now, sender, message);
        assert_eq!(result.is_err(), is_error, "{statement:?}");
        cluster.deliver_messages();
        assert_eq!(cluster.map_nodes(Consensus::has_leader_resigned), [false; 4]);
    }
}
