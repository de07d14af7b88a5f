use std::sync::Arc;

use silverbrook_types::{BatchProof, Signed, SignedProof, Transition};

use super::*;
use crate::Message;
use crate::assignments::Assignments;

fn create_assignments(heights: &[u64]) -> Assignments {
    let mut assignments = Assignments::default();
    for &height in heights {
        assert_eq!(assignments.insert_assignment(create_batch_ref(height)), None);
    }
    assignments
}

fn count_starts(assignments: &mut Assignments, time_ms: u64, interval_ms: u64) -> usize {
    let mut start_count = 0;
    assignments.start_waiting(create_time(time_ms), interval_ms, |_| {
        start_count += 1;
        true
    });
    start_count
}

fn create_proof(height: u64) -> Arc<SignedProof> {
    let zero: SignedProof = borsh::BorshDeserialize::deserialize(&mut &[0; 1024][..]).unwrap();
    let transition = Transition { height: Height(height), ..zero.value.transition };
    let value = BatchProof { batch_id: create_batch_ref(height).id, transition, ..zero.value };
    Arc::new(Signed { value, ..zero })
}

#[test]
fn v4_assignment_waits_for_its_batch_and_starts_once() {
    let mut assignments = create_assignments(&[1, 1]);
    assignments.start_waiting(create_time(0), 0, |_| false);
    assert_eq!([0, 1].map(|time_ms| count_starts(&mut assignments, time_ms, 0)), [1, 0]);
}

#[test]
fn v4_only_unused_proofs_start_at_a_bounded_rate() {
    for (signer, expected) in [(0, [1, 1, 1, 1]), (1, [1, 1, 1, 0])] {
        let mut assignments = Assignments::default();
        let start_counts = [1, 2, 3, 4].map(|height| {
            assignments.insert_assignment(create_batch_ref(height));
            let start_count = count_starts(&mut assignments, 0, 300);
            if start_count > 0 {
                assignments.insert_proof(create_proof(height));
                let proof = Arc::unwrap_or_clone(create_proof(height));
                assignments
                    .finalize_height(&Signed { signer: ValidatorIndex(signer), ..proof }, 300);
            }
            start_count
        });
        assert_eq!(start_counts, expected);
        assert_eq!(
            [299, 300].map(|time_ms| count_starts(&mut assignments, time_ms, 300)),
            [0, 1 - expected[3]]
        );
    }
}

#[test]
fn v4_excess_assignments_cancel_the_highest() {
    let cancelled = create_assignments(&[2, 3, 4]).insert_assignment(create_batch_ref(1));
    assert_eq!(cancelled, Some(create_batch_ref(4).id));
}

#[test]
fn v4_finished_proof_uses_no_capacity_and_stays_until_finality() {
    let mut assignments = create_assignments(&[1, 2, 3]);
    count_starts(&mut assignments, 0, 300);
    assignments.insert_proof(create_proof(1));
    assert_eq!(assignments.insert_assignment(create_batch_ref(4)), None);
    assignments.start_term();
    assert!(assignments.get_proof(create_batch_ref(1)).is_some());
    assignments.finalize_height(&create_proof(1), 300);
    assert!(assignments.get_proof(create_batch_ref(1)).is_none());
}

#[test]
fn v4_withdrawn_proof_is_sent_only_if_it_is_assigned_again() {
    let mut assignments = create_assignments(&[1, 2]);
    count_starts(&mut assignments, 0, 300);
    (1..=2).for_each(|height| assignments.withdraw_assignment(create_batch_ref(height).id));
    assignments.insert_assignment(create_batch_ref(2));
    assert!(matches!(assignments.insert_proof(create_proof(1)), Message::Completion(_)));
    assert!(matches!(assignments.insert_proof(create_proof(2)), Message::Proof(_)));
}

#[test]
fn v4_new_term_drops_waiting_assignments_and_gets_no_proof_unasked() {
    let mut assignments = create_assignments(&[1, 2]);
    count_starts(&mut assignments, 0, 300);
    assignments.insert_assignment(create_batch_ref(3));
    assignments.start_term();
    assert_eq!(count_starts(&mut assignments, 1000, 300), 0);
    assert!(matches!(assignments.insert_proof(create_proof(1)), Message::Completion(_)));
    assert!(assignments.get_proof(create_batch_ref(1)).is_some());
}

#[test]
fn o1_revert_cancels_proofs_of_the_old_branch_and_keeps_assignments_for_the_new_one() {
    let mut assignments = create_assignments(&[1, 2]);
    count_starts(&mut assignments, 0, 300);
    assignments.insert_assignment(create_batch_ref(3));
    assert_eq!(assignments.revert_above(Height(1)), [create_batch_ref(2).id]);
    assert_eq!(count_starts(&mut assignments, 1000, 300), 1);
}

#[test]
fn s6_new_epoch_signs_only_proofs_that_extend_its_seal() {
    let mut assignments = create_assignments(&[1, 2, 3]);
    count_starts(&mut assignments, 0, 300);
    (1..=2).for_each(|height| drop(assignments.insert_proof(create_proof(height))));
    let (signer, template) = (ValidatorIndex(7), Arc::unwrap_or_clone(create_proof(1)));
    assignments.start_epoch(
        |id| id == create_batch_ref(1).id,
        |value| Signed { value, signer, ..template.clone() },
    );
    let signers = [1, 2]
        .map(|height| assignments.get_proof(create_batch_ref(height)).map(|proof| proof.signer));
    assert_eq!(signers, [Some(signer), None]);
    assignments.insert_assignment(create_batch_ref(3));
    assert!(matches!(assignments.insert_proof(create_proof(3)), Message::Completion(_)));
}

/// Early batches are in no chain, so no revert removes their proofs, and a stall finalizes none.
#[test]
fn v4_proofs_of_one_height_replace_each_other_and_count_as_unused() {
    let mut assignments = Assignments::default();
    let siblings: Vec<_> =
        (1..=100).map(|index| BatchRef { height: Height(1), ..create_batch_ref(index) }).collect();
    let mut start_count = 0;
    for &batch in &siblings {
        assignments.insert_assignment(batch);
        let mut started_ids = Vec::new();
        assignments.start_waiting(create_time(0), 300, |batch| {
            started_ids.push(batch.id);
            true
        });
        for batch_id in started_ids {
            let proof = Arc::unwrap_or_clone(create_proof(1));
            let value = BatchProof { batch_id, ..proof.value };
            assignments.insert_proof(Arc::new(Signed { value, ..proof }));
            start_count += 1;
        }
    }
    let proofs = siblings.iter().filter_map(|&batch| assignments.get_proof(batch));
    assert_eq!((start_count, proofs.count()), (4, 1));
}
