//! Batches that run ahead of the rounds that order them.

use std::sync::Arc;

use silverbrook_consensus::safety::{SafetyError, SafetyRules};
use silverbrook_simulator::mocks::{MockSigner, certify_by_all, create_committee};
use silverbrook_simulator::{Profile, Scenario, run_scenario};
use silverbrook_types::{
    BatchId, Block, BlockStatement, QuorumCertificate, Round, SafetyRecord, Term, ValidatorIndex,
};

/// Shorter than a round, so that the leader is always as far ahead as it may be.
const SHORT_INTERVAL_MS: u64 = 10;

#[test]
fn batches_follow_each_other_faster_than_one_is_broadcast_and_certified() {
    let mut scenario = Scenario::new(0, 16).with_peak_load().with_large_machines(16);
    scenario.config.batch_interval_ms = SHORT_INTERVAL_MS;
    scenario.workload.operations_per_request = 100;
    scenario.prover.per_operation_us = 20;
    let measured_ms = scenario.workload.end_ms - scenario.workload.measure_from_ms;
    let report = run_scenario(&scenario).unwrap();
    // A round that also carries its batch takes 62 simulated milliseconds here.
    assert!(measured_ms / report.batch_count <= 55, "{report}");
    assert_eq!(report.term, 0, "{report}");
}

#[test]
fn promises_hold_through_faults_while_the_leader_is_ahead() {
    for profile in [Profile::Combined, Profile::Twins, Profile::Byzantine] {
        for seed in 0..12 {
            let mut scenario = profile.generate_scenario(seed, [4, 7][seed as usize % 2]);
            scenario.config.batch_interval_ms = SHORT_INTERVAL_MS;
            if let Err(violation) = run_scenario(&scenario) {
                panic!("{profile:?}, seed {seed}: {violation}");
            }
        }
    }
}

#[test]
fn block_gets_no_vote_until_its_own_parent_is_certified() {
    let committee = create_committee(0, 4, Arc::default());
    let signer = Arc::new(MockSigner { index: ValidatorIndex(0), meter: Arc::default() });
    let mut rules = SafetyRules::new(&committee, 0, signer, Some(SafetyRecord::default()));
    let create_child = |parent: BlockStatement, id| Block {
        round: parent.round.next(),
        term: Term(0),
        parent,
        tip: BatchId([id; 32]),
    };
    let genesis = QuorumCertificate::genesis(&committee).statement;
    let [first, conflicting] = [1, 2].map(|id| create_child(genesis, id).get_statement());
    let refusal = Err(SafetyError::UnsafeExtension(Round(2)));
    assert_eq!(rules.check_vote(&create_child(first, 3), None), refusal);

    rules.observe_quorum(certify_by_all(&committee, first).verify(&committee).unwrap());
    assert_eq!(rules.check_vote(&create_child(first, 3), None), Ok(()));
    assert_eq!(rules.check_vote(&create_child(conflicting, 3), None), refusal);
}
