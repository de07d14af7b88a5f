use silverbrook_consensus::safety::SafetyError;
use silverbrook_consensus::{Consensus, Phase};
use silverbrook_types::limits::MAX_TIMEOUT_GROUPS;
use silverbrook_types::*;

use crate::cluster::{Cluster, TIPS};

/// What a release of format 1 or 2 would have stored.
fn convert_to_format_2(record: &SafetyRecord) -> SafetyRecord {
    let rounds = (record.last_voted_round, record.last_proposed_round);
    let certificates = (&record.high_certificate, &record.high_timeout, &record.term_certificate);
    borsh::from_slice(&encode(&(rounds, certificates, record.is_recovering))).unwrap()
}

#[test]
fn s5_wiped_validator_neither_signs_nor_locks_for_two_rounds() {
    let mut cluster = Cluster::new();
    cluster.propose_tip(0, TIPS[0], false);
    cluster.restart_node(3, None);
    let header = cluster.create_header(TIPS[0], Round(3));
    for tip in [TIPS[1], TIPS[2]] {
        assert_eq!(
            cluster.nodes[3].consensus.sign_finality_vote(header, Height(0)),
            Err(SafetyError::Recovering)
        );
        (0..2).for_each(|_| cluster.propose_tip(0, tip, false));
        assert_eq!(cluster.nodes[3].consensus.get_lock(), None);
    }
    cluster.nodes[1].is_connected = false;
    (0..2).for_each(|_| cluster.propose_tip(0, TIPS[2], true));
    assert_eq!(cluster.nodes[3].consensus.get_lock(), Some(Lock { round: Round(6), tip: TIPS[2] }));
}

#[test]
fn s5_certificate_exposes_a_vote_that_a_rollback_has_lost() {
    let mut cluster = Cluster::new();
    let backup = cluster.nodes[1].stored.clone();
    (0..2).for_each(|_| cluster.propose_tip(0, TIPS[0], false));
    for (stored, phase) in
        [(cluster.nodes[1].stored.clone(), Phase::Active), (backup, Phase::Recovering)]
    {
        cluster.restart_node(1, stored);
        assert_eq!(cluster.nodes[1].consensus.get_phase(), phase);
    }
}

#[test]
fn s5_certificate_exposes_a_lost_timeout_of_a_round_with_a_stored_vote() {
    let mut cluster = Cluster::new();
    cluster.propose_tip(0, TIPS[0], false);
    let backup = cluster.nodes[2].stored.clone();
    cluster.nodes[0].is_connected = false;
    cluster.send_complaints(&[2, 3]);
    cluster.restart_node(2, backup);
    assert_eq!(cluster.nodes[2].consensus.get_phase(), Phase::Recovering);
}

#[test]
fn s6_record_of_a_later_epoch_counts_as_lost() {
    let mut cluster = Cluster::new();
    let stored = cluster.nodes[1].stored.clone().unwrap();
    cluster.restart_node(1, Some(SafetyRecord { epoch: Epoch(1), ..stored }));
    assert_eq!(cluster.nodes[1].consensus.get_phase(), Phase::Recovering);
}

#[test]
fn s3_record_of_format_2_permits_no_lock_in_its_last_voted_round() {
    let mut cluster = Cluster::new();
    cluster.propose_tip(0, TIPS[0], false);
    let stored = cluster.nodes[1].stored.clone().unwrap();
    for (record, is_locked) in [(convert_to_format_2(&stored), false), (stored, true)] {
        cluster.restart_node(1, Some(record));
        let consensus = &cluster.nodes[1].consensus;
        assert_eq!(
            (consensus.get_certified().tip, consensus.get_lock().is_some()),
            (TIPS[0], is_locked)
        );
    }
}

#[test]
fn ledger_resumes_from_a_timeout_certificate_of_format_2_with_too_many_groups() {
    let mut cluster = Cluster::new();
    let groups = (0..=MAX_TIMEOUT_GROUPS as u64).map(|round| (Round(round), SignerSet::default()));
    let timeout = TimeoutCertificate {
        round: Round(1),
        groups: groups.collect(),
        signature: Default::default(),
    };
    let record = SafetyRecord {
        last_voted_round: Round(2),
        high_timeout: Some(timeout),
        ..SafetyRecord::default()
    };
    for node in 0..4 {
        cluster.nodes.iter_mut().for_each(|node| node.is_connected = false);
        cluster.restart_node(node, Some(convert_to_format_2(&record)));
    }
    cluster.nodes.iter_mut().for_each(|node| node.is_connected = true);
    (0..4).for_each(|node| cluster.send_reports(node));
    cluster.deliver_messages();
    // Round 2 has votes from before the restart, so it times out too.
    assert_eq!(cluster.nodes[0].consensus.get_certified().round, Round(3));
    (0..2).for_each(|_| cluster.propose_tip(0, TIPS[1], false));
    assert_eq!(
        cluster.map_nodes(Consensus::get_lock),
        [Some(Lock { round: Round(4), tip: TIPS[1] }); 4]
    );
}
