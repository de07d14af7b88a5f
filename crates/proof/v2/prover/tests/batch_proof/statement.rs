//! A proof holds for one statement.

use std::collections::HashSet;

use silverbrook_circuit2::{BatchError, verify_batch};
use silverbrook_executor::{Witness, execute_batch};
use silverbrook_prover2::prove_batch;
use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::{Amount, BatchInput, BatchSalt, BatchStatement, MemberIndex, RowOutcome};

use crate::fixtures::*;
use crate::{create_change, create_input, create_witness};

#[test]
fn proof_fails_for_a_change_to_any_part_of_its_statement() {
    let witness = create_witness(&[create_change(1, 3)], &create_mixed_batch());
    let proof = prove_batch(&witness);
    assert_eq!(verify_batch(&witness.get_statement(), &proof).err(), None);
    let edits: [fn(&mut Witness); _] = [
        |witness| witness.transition.genesis_root.0[31] ^= 0x80,
        |witness| witness.transition.height.0 += 1 << 20,
        |witness| witness.transition.previous_root = witness.transition.new_root,
        |witness| witness.transition.new_root = witness.transition.previous_root,
        |witness| witness.member_count += 1,
        |witness| witness.quota_changes.clear(),
        |witness| witness.quota_changes[0].quota += 1,
        |witness| witness.quota_changes[0].member = MemberIndex(0),
        |witness| witness.operations[1] = create_transfer(0, 0, 0, 2),
        |witness| witness.outcomes[0] = RowOutcome::InsufficientFunds,
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut changed = witness.clone();
        edit(&mut changed);
        let result = verify_batch(&changed.get_statement(), &proof);
        assert!(matches!(result, Err(BatchError::Proof(_))), "edit {index}: {result:?}");
    }
    for member_count in [0, MAX_MEMBERS + 1] {
        let result =
            verify_batch(&BatchStatement { member_count, ..witness.get_statement() }, &proof);
        assert_eq!(result, Err(BatchError::MemberCount(member_count)));
    }
}

#[test]
fn proof_of_circuit_1_is_refused() {
    let witness = create_witness(&[], &create_mixed_batch());
    let proof = silverbrook_prover::prove_batch(&witness);
    assert!(matches!(verify_batch(&witness.get_statement(), &proof), Err(BatchError::Proof(_))));
}

#[test]
fn salt_is_proved_and_changes_both_roots_of_the_operations_digest_but_no_outcome() {
    for operations in [vec![create_transfer(0, 0, 1, 2)], create_mixed_batch()] {
        let unsalted = create_witness(&[], &operations);
        let mut roots = HashSet::new();
        for amounts in [[0, 0], [1, u64::MAX], [u64::MAX, 1 << 63]] {
            let salt = Some(BatchSalt(amounts.map(Amount)));
            let input = BatchInput { salt, ..create_input(&[], &operations) };
            let (witness, _) =
                execute_batch(&mut create_state(), GENESIS_ROOT, HEIGHT, input).unwrap();
            assert_eq!(
                (witness.transition, &witness.outcomes),
                (unsalted.transition, &unsalted.outcomes)
            );
            let proof = prove_batch(&witness);
            let leaf = verify_batch(&witness.get_statement(), &proof).unwrap();
            assert!(leaf.operations_digest.chunks(32).all(|root| roots.insert(root.to_vec())));
            assert!(verify_batch(&unsalted.get_statement(), &proof).is_err());
        }
    }
}
