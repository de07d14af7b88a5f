use std::sync::Arc;

use silverbrook_types::{
    BatchId, BatchProof, Height, Signed, SignedProof, Transition, ValidatorIndex,
};

use super::create_batch_ref;
use crate::assignments::Assignments;

fn get_id(height: u64) -> BatchId {
    create_batch_ref(height).id
}

fn create_proof(height: u64) -> Arc<SignedProof> {
    let (genesis_root, previous_root, new_root, batch_digest, outcomes, stark) = Default::default();
    let transition = Transition { genesis_root, height: Height(height), previous_root, new_root };
    let value = BatchProof { batch_id: get_id(height), batch_digest, transition, outcomes, stark };
    Arc::new(Signed { value, signer: ValidatorIndex(0), signature: Default::default() })
}

fn create_running(heights: &[u64]) -> Assignments {
    let mut assignments = Assignments::default();
    for &height in heights {
        assert_eq!(assignments.insert_assignment(create_batch_ref(height)), None);
    }
    assert_eq!(start_all(&mut assignments).len(), heights.len());
    assignments
}

fn start_all(assignments: &mut Assignments) -> Vec<BatchId> {
    let mut started = Vec::new();
    assignments.start_waiting(|id| {
        started.push(id);
        true
    });
    started
}

#[test]
fn v6_assignment_waits_for_its_batch_and_starts_once() {
    let mut assignments = Assignments::default();
    assignments.insert_assignment(create_batch_ref(1));
    assignments.start_waiting(|_| false);
    assert_eq!(start_all(&mut assignments), [get_id(1)]);
    assignments.insert_assignment(create_batch_ref(1));
    assert_eq!(start_all(&mut assignments), []);
}

#[test]
fn v6_excess_assignments_cancel_the_highest() {
    let mut assignments = Assignments::default();
    let insert = |height| assignments.insert_assignment(create_batch_ref(height));
    let cancelled: Vec<_> = (1..=20).rev().filter_map(insert).collect();
    let started = start_all(&mut assignments);
    assert!((1..10).contains(&started.len()));
    assert!(started.into_iter().chain(cancelled.into_iter().rev()).eq((1..=20).map(get_id)));
}

#[test]
fn v6_finished_proofs_use_no_capacity_and_stay_until_finality() {
    let mut assignments = Assignments::default();
    for height in 1..=20 {
        assert_eq!(assignments.insert_assignment(create_batch_ref(height)), None);
        start_all(&mut assignments);
        assert!(assignments.insert_proof(create_proof(height)));
    }
    assignments.finalize_height(Height(18));
    assert!(assignments.iterate_proofs().eq(&[19, 20].map(create_proof)));
}

#[test]
fn v6_withdrawn_proof_is_needed_only_if_it_is_assigned_again() {
    let mut assignments = create_running(&[1, 2]);
    assignments.withdraw_assignment(get_id(2));
    assert!(!assignments.insert_proof(create_proof(2)));
    assignments.withdraw_assignment(get_id(1));
    assignments.insert_assignment(create_batch_ref(1));
    assert_eq!(start_all(&mut assignments), []);
    assert!(assignments.insert_proof(create_proof(1)));
    assert_eq!(assignments.iterate_proofs().count(), 2);
}

#[test]
fn v6_new_term_drops_waiting_assignments_and_keeps_running_proofs() {
    let mut assignments = create_running(&[1]);
    assignments.insert_assignment(create_batch_ref(2));
    assignments.remove_waiting();
    assert_eq!(start_all(&mut assignments), []);
    assert!(assignments.insert_proof(create_proof(1)));
}

#[test]
fn o1_revert_cancels_proofs_of_the_old_branch_and_keeps_assignments_for_the_new_one() {
    let mut assignments = create_running(&[1, 2]);
    assignments.insert_proof(create_proof(1));
    assignments.insert_assignment(create_batch_ref(3));
    assert_eq!(assignments.revert_above(Height(1)), [get_id(2)]);
    assert!(!assignments.insert_proof(create_proof(2)));
    assert!(assignments.iterate_proofs().eq([&create_proof(1)]));
    assert_eq!(start_all(&mut assignments), [get_id(3)]);
}
