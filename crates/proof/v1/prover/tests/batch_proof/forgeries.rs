//! A dishonest prover builds traces for a false statement, and the real verifier rejects the proof.
//!
//! The hashes and range counts of each forgery are recomputed, and it is checked against the roots
//! and digest that it yields. Where a test names a bus, every row constraint holds, so that bus is
//! the only defence.

use p3_field::{Field, PrimeCharacteristicRing, PrimeField32};
use silverbrook_circuit::{OperationsDigest, TreeColumns};
use silverbrook_stark::Val;
use silverbrook_stark::hash::DIGEST_LENGTH;
use silverbrook_state::layout::{FIRST_QUOTA_ADDRESS, LIMB_BITS};
use silverbrook_tables::{AccessColumns, OPERATION_LEAF_LEVEL, join_pieces, split_pieces};
use silverbrook_types::RowOutcome::{
    Applied, InsufficientFunds, Invalid, LinkedFailed, NotOwner, Opened, QuotaExceeded,
    UnknownAccount,
};
use silverbrook_types::{AccountId, MemberOperation, RowOutcome};

use crate::fixtures::*;
use crate::forging::*;

#[track_caller]
fn assert_outcomes_rejected(operations: &[MemberOperation], outcomes: &[RowOutcome]) {
    let traces = forge_traces(&claim_outcomes(operations, outcomes), |_, _| {});
    assert_rejected(&traces, Defence::OperationRow);
}

/// Makes `access`, of `group`, read what `writer` wrote as its group's last value.
fn read_access(
    access: &mut AccessColumns<Val>,
    group: Val,
    writer: &AccessColumns<Val>,
    writer_group: Val,
) {
    access.previous.committed = writer.new_committed;
    access.previous.tentative = writer.result.map(join_pieces);
    access.previous.group = writer_group;
    access.group_difference_inverse = (group - writer_group).inverse();
}

#[test]
fn mint_by_a_larger_credit_is_rejected() {
    let witness = claim_outcomes(&[create_transfer(0, 0, 1, 10)], &[Applied]);
    let traces = forge_traces(&witness, |rows, leaf_rows| {
        set_result(&mut rows[0].to, Val::from_u32(11));
        store_access(leaf_rows, &rows[0], &rows[0].to, 2);
    });
    assert_rejected(&traces, Defence::OperationRow);
}

#[test]
fn mint_in_the_neighbouring_slot_is_rejected() {
    let witness = claim_outcomes(&[create_transfer(0, 0, 2, 10)], &[Applied]);
    let traces =
        forge_traces(&witness, |_, leaves| leaves[0].final_slots[1].committed[0] += Val::ONE);
    assert_rejected(&traces, Defence::Bus("memory"));
}

#[test]
fn change_to_any_element_of_a_subtree_that_is_not_accessed_is_rejected() {
    // The first sibling is the right child for account 0, and the left child for account 3.
    for (from, to) in [(0, 1), (3, 2)] {
        let witness = claim_outcomes(&[create_transfer(0, from, to, 10)], &[Applied]);
        for index in 0..DIGEST_LENGTH {
            let mut changed = witness.clone();
            changed.siblings[0][index] += Val::ONE;
            let (mut traces, changed) = (generate_traces(&witness), generate_traces(&changed));
            let rows = TreeColumns::from_rows_mut(&mut traces.traces[0].values);
            let sources = TreeColumns::from_rows(&changed.traces[0].values);
            for (row, source) in rows.iter_mut().zip(sources) {
                row.hashes[1] = source.hashes[1];
            }
            traces.transition.new_root = changed.transition.new_root;
            assert_rejected(&traces, Defence::TreeRow);
        }
    }
}

#[test]
fn invented_initial_balance_is_rejected() {
    let mut witness = claim_outcomes(&[create_transfer(0, 0, 1, 500)], &[Applied]);
    witness.leaves[0].slots[0].value = 500;
    let mut traces = generate_traces(&witness);
    traces.transition.previous_root = create_state().root();
    assert_rejected(&traces, Defence::Bus("tree"));
}

#[test]
fn overdraft_is_rejected() {
    assert_outcomes_rejected(&[create_transfer(0, 0, 1, 101)], &[Applied]);
}

#[test]
fn overdraft_that_wraps_the_field_is_rejected() {
    let witness = claim_outcomes(&[create_transfer(0, 0, 1, 101)], &[Applied]);
    let traces = forge_traces(&witness, |rows, leaf_rows| {
        set_result(&mut rows[0].from, Val::NEG_ONE);
        rows[0].has_passed = Val::ONE;
        store_access(leaf_rows, &rows[0], &rows[0].from, 1);
    });
    assert_rejected(&traces, Defence::Bus("range"));
}

#[test]
fn negative_amount_is_rejected() {
    let witness = claim_outcomes(&[create_transfer(0, 1, 0, 1)], &[Applied]);
    let traces = forge_traces(&witness, |rows, leaf_rows| {
        let row = &mut rows[0];
        row.amount[0][0] = Val::NEG_ONE;
        row.validity_inverse = -row.validity_inverse;
        row.has_passed = Val::ONE;
        set_result(&mut row.from, Val::ONE);
        set_result(&mut row.to, Val::from_u32(99));
        store_access(leaf_rows, row, &row.from, 1);
        store_access(leaf_rows, row, &row.to, 2);
    });
    assert_rejected(&traces, Defence::Bus("range"));
}

/// The field order is `508 * 2^22 + 1`, so a borrow of -508 adds the field order to a balance.
#[test]
fn borrow_that_is_not_boolean_is_rejected() {
    let witness = claim_outcomes(&[create_transfer(0, 0, 1, 10)], &[Applied]);
    let traces = forge_traces(&witness, |rows, leaf_rows| {
        let carry = -Val::from_u32(Val::ORDER_U32 >> LIMB_BITS);
        let from = &mut rows[0].from;
        from.carries[0] = carry;
        from.result[0] = split_pieces(91);
        from.result[1] = split_pieces((-carry).as_canonical_u32());
        from.new_committed = from.result.map(join_pieces);
        store_access(leaf_rows, &rows[0], &rows[0].from, 1);
    });
    assert_rejected(&traces, Defence::OperationRow);
}

#[test]
fn debit_of_another_members_account_is_rejected() {
    let witness = claim_outcomes(&[create_transfer(0, 4, 0, 10)], &[Applied]);
    assert_rejected(&generate_traces(&witness), Defence::OperationRow);

    let traces = forge_traces(&witness, |rows, _| {
        let row = &mut rows[0];
        row.from.previous.owner_tag = Val::ONE;
        row.owner_tags_inverse = Val::ONE;
        (row.is_foreign, row.is_authorized, row.has_passed) = (Val::ZERO, Val::ONE, Val::ONE);
    });
    assert_rejected(&traces, Defence::Bus("memory"));
}

#[test]
fn every_misreported_outcome_is_rejected() {
    let honest = execute_operations(create_state(), &create_mixed_batch());
    let claims = [Applied, Invalid, UnknownAccount, NotOwner, InsufficientFunds, LinkedFailed];
    let claims =
        [&claims[..], &[Opened(AccountId(7)), Opened(AccountId(8)), QuotaExceeded]].concat();
    for index in 0..honest.outcomes.len() {
        for &claim in claims.iter().filter(|&&claim| claim != honest.outcomes[index]) {
            let mut outcomes = honest.outcomes.clone();
            outcomes[index] = claim;
            let traces = generate_traces(&claim_outcomes(&honest.operations, &outcomes));
            assert!(check_constraints(&traces).is_err(), "operation {index} as {claim:?}");
        }
    }
    assert_outcomes_rejected(&[create_transfer(0, 4, 0, 1000)], &[InsufficientFunds]);
}

#[test]
fn false_rejection_is_rejected() {
    let operations = [create_transfer(0, 0, 1, 10)];
    assert_outcomes_rejected(&operations, &[InsufficientFunds]);
    assert_outcomes_rejected(&[create_open(0)], &[QuotaExceeded]);

    // A borrow from every limb keeps the arithmetic valid if the high limb may exceed its range.
    let traces =
        forge_traces(&claim_outcomes(&operations, &[InsufficientFunds]), |rows, leaves| {
            rows[0].from.carries[2] = Val::ONE;
            rows[0].from.result[2] = split_pieces(1 << LIMB_BITS);
            rows[0].has_passed = Val::ZERO;
            store_access(leaves, &rows[0], &rows[0].from, 1);
        });
    assert_rejected(&traces, Defence::Bus("range"));
}

#[test]
fn spend_before_receive_is_rejected() {
    let operations = [create_transfer(0, 1, 2, 10), create_transfer(0, 0, 1, 10)];
    let traces = forge_traces(&claim_outcomes(&operations, &[Applied; 2]), |rows, leaf_rows| {
        let [spend, receive, ..] = rows else { unreachable!() };
        // The credit at time 4 reads the initial slot, and the debit at time 1 reads the credit.
        receive.to.previous = leaf_rows[0].initial_slots[1].to_slot();
        receive.to.group_difference_inverse = receive.group.inverse();
        receive.to.time_gap = split_pieces(3);
        set_result(&mut receive.to, Val::from_u32(10));
        read_access(&mut spend.from, spend.group, &receive.to, receive.group);
        spend.from.time_gap = [-Val::from_u32(4), Val::ZERO];
        set_result(&mut spend.from, Val::ZERO);
        spend.has_passed = Val::ONE;
        store_access(leaf_rows, spend, &spend.from, 1);
    });
    assert_rejected(&traces, Defence::Bus("range"));
}

#[test]
fn half_applied_linked_group_is_rejected() {
    let (valid, overdraft) = (create_transfer(0, 0, 1, 10), create_transfer(0, 0, 1, 1000));
    assert_outcomes_rejected(&[link_transfer(valid), overdraft], &[Applied, InsufficientFunds]);
    assert_outcomes_rejected(&[link_transfer(overdraft), valid], &[InsufficientFunds, Applied]);
    assert_outcomes_rejected(&[link_transfer(valid), valid], &[LinkedFailed, Applied]);
    assert_outcomes_rejected(&[link_transfer(valid), valid], &[LinkedFailed; 2]);
    assert_outcomes_rejected(&[link_transfer(valid)], &[LinkedFailed]);
}

#[test]
fn spend_of_a_rolled_back_credit_is_rejected() {
    let operations = [
        link_transfer(create_transfer(0, 0, 1, 10)),
        create_transfer(0, 0, 0, 1),
        create_transfer(0, 1, 2, 10),
    ];
    let witness = claim_outcomes(&operations, &[LinkedFailed, Invalid, Applied]);
    let traces = forge_traces(&witness, |rows, leaf_rows| {
        let row = &mut rows[2];
        (row.from.is_first_in_group, row.from.group_difference_inverse) = (Val::ZERO, Val::ZERO);
        set_result(&mut row.from, Val::ZERO);
        row.has_passed = Val::ONE;
        store_access(leaf_rows, row, &row.from, 5);
    });
    assert_rejected(&traces, Defence::OperationRow);
}

#[test]
fn invalid_open_is_rejected() {
    assert_outcomes_rejected(&[create_open(1)], &[Opened(AccountId(7))]);
    assert_outcomes_rejected(&[create_open(0)], &[Opened(AccountId(8))]);
    assert_outcomes_rejected(&[create_open(0)], &[Opened(AccountId(4))]);
}

#[test]
fn false_account_count_is_rejected() {
    let mut witness = claim_outcomes(&[create_open(0)], &[Opened(AccountId(8))]);
    witness.account_count = 8;
    let mut traces = generate_traces(&witness);
    traces.transition.previous_root = create_state().root();
    assert_rejected(&traces, Defence::Bus("tree"));
}

/// The auditor does not see the operations, so a prover may put any address in the digest.
#[test]
fn transfer_from_a_quota_slot_is_rejected() {
    let witness = claim_outcomes(&[create_open(0)], &[Opened(AccountId(7))]);
    let traces = forge_traces(&witness, |rows, _| {
        let row = &mut rows[0];
        assert_eq!(row.from.address, Val::from_u32(FIRST_QUOTA_ADDRESS));
        (row.is_transfer, row.is_open, row.outcome) = (Val::ONE, Val::ZERO, Val::ZERO);
        set_result(&mut row.to, Val::ONE);
    });
    assert_rejected(&traces, Defence::OperationRow);
}

/// The two omitted operations are equal, which is the case that an untagged leaf would allow.
#[test]
fn omitted_operations_are_rejected() {
    let operations = [create_transfer(0, 0, 1, 1); 4];
    let mut traces = generate_traces(&claim_outcomes(&operations[..2], &[Applied; 2]));
    let full = generate_traces(&claim_outcomes(&operations, &[Applied; 4]));
    traces.operations_digest = OperationsDigest::compute(&operations, &[Applied; 4]).unwrap();
    assert_rejected(&traces, Defence::Bus("tree"));

    // The hashes of the full batch, with its second pair declared as not accessed.
    let rows = TreeColumns::from_rows_mut(&mut traces.traces[0].values);
    for (row, source) in rows.iter_mut().zip(TreeColumns::from_rows(&full.traces[0].values)) {
        if row.level.as_canonical_u32() as usize > OPERATION_LEAF_LEVEL {
            row.hashes = source.hashes;
        }
    }
    assert_rejected(&traces, Defence::TreeRow);
}
