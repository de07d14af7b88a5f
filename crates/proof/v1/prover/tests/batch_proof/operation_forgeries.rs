//! Operation rows that no ordered batch contains. An auditor sees no operations, so only the
//! constraints exclude them.

use std::mem::take;

use p3_field::{Field, PrimeCharacteristicRing};
use silverbrook_circuit::{OperationsDigest, SizeClass};
use silverbrook_stark::Val;
use silverbrook_state::layout::LIMB_COUNT;
use silverbrook_types::AccountId;
use silverbrook_types::RowOutcome::{
    Applied, InsufficientFunds, Invalid, LinkedFailed, Opened, QuotaExceeded,
};

use crate::fixtures::*;
use crate::forging::*;

/// Only an active even row sends a pair, so the digest would not bind the odd row after padding.
#[test]
fn transfer_after_a_padding_row_is_rejected() {
    let transfer = create_transfer(0, 0, 1, 1);
    let operations =
        [transfer, transfer, create_transfer(0, 8, 8, 0), create_transfer(1, 4, 0, 100)];
    let witness = claim_outcomes(&operations, &[Applied, Applied, Invalid, Applied]);
    let traces = forge_traces(&witness, |rows, leaf_rows| {
        (rows[2].is_transfer, rows[2].outcome) = (Val::ZERO, Val::ZERO);
        let leaf = find_leaf(leaf_rows, rows[2].from.address);
        (leaf.final_slots, leaf.final_times) = Default::default();
    });
    let ordered_digest = OperationsDigest::compute(&operations[..2], &[Applied; 2]).unwrap();
    assert_eq!(traces.operations_digest, ordered_digest);
    assert_rejected(&traces, Defence::OperationRow);
}

/// An initial slot has group 0 and tentative value 0, which a group 0 would read as its balance.
#[test]
fn false_rejection_in_group_zero_is_rejected() {
    let mut witness = claim_outcomes(&[create_transfer(0, 0, 1, 10)], &[InsufficientFunds]);
    let balance = Val::from_u64(take(&mut witness.leaves[0].slots[0].value));
    let traces = forge_traces(&witness, |rows, leaf_rows| {
        for row in rows.iter_mut() {
            row.group -= Val::ONE;
            for access in [&mut row.from, &mut row.to] {
                access.is_first_in_group = Val::from_bool(!row.group.is_zero());
                access.group_difference_inverse = row.group.try_inverse().unwrap_or_default();
            }
        }
        let row = &mut rows[0];
        (row.from.previous.committed[0], row.from.new_committed[0]) = (balance, balance);
        leaf_rows[0].initial_slots[0].value[0] = balance;
        store_access(leaf_rows, row, &row.from, 1);
        store_access(leaf_rows, row, &row.to, 2);
    });
    assert_eq!(traces.transition.previous_root, create_state().root());
    assert_rejected(&traces, Defence::OperationRow);
}

#[test]
fn open_that_debits_more_than_one_unit_is_rejected() {
    let witness = claim_outcomes(&[create_open(1)], &[QuotaExceeded]);
    for index in 0..2 * LIMB_COUNT {
        let traces = forge_traces(&witness, |rows, leaf_rows| {
            let row = &mut rows[0];
            row.amount.as_flattened_mut()[index] += Val::ONE;
            row.from.result.as_flattened_mut()[index] -= Val::ONE;
            row.validity_inverse = row.validity_inverse.halve();
            store_access(leaf_rows, row, &row.from, 1);
        });
        assert_rejected(&traces, Defence::OperationRow);
    }
}

#[test]
fn open_that_debits_no_quota_is_rejected() {
    let witness = claim_outcomes(&[create_open(1)], &[Opened(AccountId(7))]);
    let traces = forge_traces(&witness, |rows, leaf_rows| {
        let row = &mut rows[0];
        (row.amount[0][0], row.is_valid, row.has_passed) = (Val::ZERO, Val::ZERO, Val::ONE);
        set_result(&mut row.from, Val::ZERO);
        store_access(leaf_rows, row, &row.from, 1);
    });
    assert_rejected(&traces, Defence::OperationRow);
}

#[test]
fn open_that_debits_another_members_quota_is_rejected() {
    let witness = claim_outcomes(&[create_open(0)], &[Opened(AccountId(7))]);
    let traces = forge_traces(&witness, |rows, leaf_rows| {
        let row = &mut rows[0];
        (row.member, row.new_to_owner_tag) = (Val::ONE, Val::TWO);
        row.owner_difference_inverse = -Val::TWO.inverse();
        find_leaf(leaf_rows, row.to.address).final_slots[1].owner_tag = Val::TWO;
    });
    assert_rejected(&traces, Defence::OperationRow);
}

/// The state is invalid, with an account at the account count. Even so the open is refused.
#[test]
fn open_of_an_owned_slot_is_rejected() {
    let mut witness = claim_outcomes(&[create_open(0)], &[Opened(AccountId(4))]);
    witness.account_count = 4;
    assert_rejected(&generate_traces(&witness), Defence::OperationRow);
}

#[test]
fn transfer_linked_to_an_open_is_rejected() {
    let operations = [link_transfer(create_transfer(0, 0, 1, 10)), create_open(1)];
    let witness = claim_outcomes(&operations, &[LinkedFailed, QuotaExceeded]);
    assert_rejected(&generate_traces(&witness), Defence::OperationRow);
}

/// The next row of the last row is the first. A group without an end has a free `is_applied`.
#[test]
fn group_that_wraps_around_the_table_is_rejected() {
    let row_count = SizeClass::ALL[0].max_operations();
    let operations = vec![link_transfer(create_transfer(0, 0, 1, 1000)); row_count];
    let witness = claim_outcomes(&operations, &vec![Applied; row_count]);
    let traces = forge_traces(&witness, |rows, _| rows[0].earlier_passed = Val::ZERO);
    assert_rejected(&traces, Defence::OperationRow);
}
