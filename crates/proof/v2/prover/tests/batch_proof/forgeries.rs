//! A dishonest prover builds consistent traces that abuse what circuit 2 adds, and the real verifier
//! rejects the proof. It checks the buses first, so they balance wherever a constraint fails.

use p3_field::{Field, PrimeCharacteristicRing, PrimeField32};
use silverbrook_circuit2::get_verifying_key;
use silverbrook_circuit2::list_rows;
use silverbrook_executor::Witness;
use silverbrook_executor::collect_leaves;
use silverbrook_multilinear::{Check, VerifyError};
use silverbrook_prover2::{BatchTraces, MemoryTraces};
use silverbrook_stark::Val;
use silverbrook_state::layout::{EMPTY_ADDRESS, FIRST_QUOTA_ADDRESS, STATE_ROOT_LEVEL};
use silverbrook_tables::operations_digest::{OperationFields, encode_outcome};
use silverbrook_tables::{NodeColumns, OPERATION_LEAF_LEVEL};
use silverbrook_types::RowOutcome;
use silverbrook_types::limits::MAX_ACCOUNTS;

use crate::fixtures::*;
use crate::{create_change, create_traces, create_witness};

fn find_failed_check(batch: &BatchTraces) -> Option<Check> {
    let key = get_verifying_key(batch.class);
    match key.verify_proof(&batch.prove_traces(), batch.public_values.as_cells()) {
        Ok(()) => None,
        Err(VerifyError::Failed(check)) => Some(check),
        Err(error) => panic!("{error}"),
    }
}

/// Returns the tables for the rows of `witness` after `edit`, and loads the leaves that they access.
fn forge_rows(
    witness: &mut Witness,
    edit: impl FnOnce(&mut [OperationFields<Val>]),
) -> MemoryTraces {
    let mut rows = list_rows(&witness.get_statement()).unwrap();
    edit(&mut rows);
    let addresses =
        rows.iter().flat_map(|row| row.addresses.map(|address| address.as_canonical_u32()));
    (witness.leaves, witness.siblings) = collect_leaves(&create_state(), addresses);
    MemoryTraces::from_rows(&rows, &witness.leaves, witness.account_count)
}

#[test]
fn quota_change_of_any_slot_but_its_members_quota_is_rejected() {
    let own_address = FIRST_QUOTA_ADDRESS;
    // An account, the next unopened account, another member's quota and a slot that must stay zero.
    for address in [own_address, 1, 7, FIRST_QUOTA_ADDRESS + 1, EMPTY_ADDRESS + 1] {
        let mut witness = create_witness(&[create_change(0, 1_000_000)], &[]);
        let traces = forge_rows(&mut witness, |rows| rows[0].addresses[0] = Val::from_u32(address));
        let expected = (address != own_address).then_some(Check::Constraints);
        assert_eq!(find_failed_check(&traces.complete_traces(&witness)), expected, "{address}");
    }
}

#[test]
fn quota_change_of_a_slot_with_an_owner_is_rejected() {
    let mut witness = create_witness(&[create_change(0, 1_000_000)], &[]);
    witness.leaves[0].slots[0].owner_tag = 1;
    assert_eq!(find_failed_check(&create_traces(&witness)), Some(Check::Constraints));
}

#[test]
fn quota_change_that_also_credits_an_account_is_rejected() {
    let mut witness = create_witness(&[create_change(0, 1_000_000)], &[]);
    let mut traces = forge_rows(&mut witness, |rows| {
        (rows[0].is_transfer, rows[0].addresses[1]) = (Val::ONE, Val::ONE);
    });
    traces.get_rows_mut().0[0].common.is_transfer = Val::ZERO;
    assert_eq!(find_failed_check(&traces.complete_traces(&witness)), Some(Check::Constraints));
}

#[test]
fn open_hidden_in_the_padding_by_a_negative_quota_flag_is_rejected() {
    let witness = create_witness(&[], &[]);
    let mut traces = MemoryTraces::generate(&witness);
    let row = &mut traces.get_rows_mut().0[4];
    (row.common.is_open, row.is_set_quota) = (Val::ONE, Val::NEG_ONE);
    let row = &mut row.common;
    row.amount[0][0] = Val::ONE;
    row.outcome = Val::from_u8(encode_outcome(RowOutcome::QuotaExceeded));
    [row.from.address, row.to.address] = [Val::from_u32(FIRST_QUOTA_ADDRESS); 2];
    // These flags debit three times the amount less the value, so a value of 3 stays.
    [row.from.previous.committed[0], row.from.result[0][0], row.from.new_committed[0]] =
        [Val::from_u8(3); 3];
    assert_eq!(find_failed_check(&traces.complete_traces(&witness)), Some(Check::Constraints));
}

/// A padding row may hold any fields, so only the flag in the digest tells it from a quota change.
#[test]
fn quota_change_has_another_digest_than_a_padding_row_with_its_fields() {
    let mut batch =
        create_traces(&create_witness(&[create_change(0, 3), create_change(1, 4)], &[]));
    let rows = NodeColumns::from_rows_mut(&mut batch.traces[0].values);
    let level = Val::from_usize(OPERATION_LEAF_LEVEL + 1);
    let odd_leaf = rows.iter().find(|row| row.level == level).unwrap().children[1][0];
    assert_ne!(odd_leaf[0], OperationFields::<Val>::default().encode_leaf(true)[0]);
}

/// The slot after the last account holds the quota of member 0, which would become a balance.
#[test]
fn open_in_a_full_tree_is_provable_only_as_quota_exceeded() {
    let create_full_witness = || {
        let mut witness = create_witness(&[create_change(1, 5)], &[create_open(1)]);
        witness.account_count = MAX_ACCOUNTS;
        witness
    };
    let mut witness = create_full_witness();
    witness.outcomes = vec![RowOutcome::QuotaExceeded];
    assert_eq!(
        find_failed_check(&forge_rows(&mut witness, |_| {}).complete_traces(&witness)),
        None
    );

    for has_capacity in [Val::ZERO, Val::ONE] {
        let mut witness = create_full_witness();
        let mut traces =
            forge_rows(&mut witness, |rows| rows[1].addresses[1] = Val::from_u32(MAX_ACCOUNTS));
        let row = &mut traces.get_rows_mut().0[1];
        (row.common.is_authorized, row.common.has_passed) = (Val::ONE, Val::ONE);
        row.has_capacity = has_capacity;
        assert_eq!(find_failed_check(&traces.complete_traces(&witness)), Some(Check::Constraints));
    }
}

#[test]
fn open_refused_for_a_false_lack_of_capacity_is_rejected() {
    let mut witness = create_witness(&[], &[create_open(0)]);
    witness.outcomes = vec![RowOutcome::QuotaExceeded];
    let mut traces = forge_rows(&mut witness, |_| {});
    let row = &mut traces.get_rows_mut().0[0];
    (row.has_capacity, row.free_slot_count_inverse) = (Val::ZERO, Val::ZERO);
    (row.common.is_authorized, row.common.has_passed) = (Val::ZERO, Val::ZERO);
    assert_eq!(find_failed_check(&traces.complete_traces(&witness)), Some(Check::Constraints));
}

#[test]
fn transfer_open_or_quota_change_of_a_member_at_the_member_count_is_rejected() {
    for mut witness in [
        create_witness(&[], &[create_transfer(1, 4, 0, 10)]),
        create_witness(&[], &[create_open(1)]),
        create_witness(&[create_change(1, 1)], &[]),
    ] {
        assert_eq!(find_failed_check(&create_traces(&witness)), None);
        witness.member_count = 1;
        assert_eq!(find_failed_check(&create_traces(&witness)), Some(Check::BusBalance));
    }
}

/// No constraint reads a digest column and none is committed, so only the hash sumchecks defend it.
#[test]
fn new_root_that_is_not_the_hash_of_its_children_is_rejected() {
    let mut batch = create_traces(&create_witness(&[], &[create_transfer(0, 0, 1, 10)]));
    let rows = NodeColumns::from_rows_mut(&mut batch.traces[0].values);
    let root = rows.iter_mut().find(|row| row.level == Val::from_usize(STATE_ROOT_LEVEL)).unwrap();
    root.digests[1][7] += Val::ONE;
    batch.public_values.transition.new_root = root.digests[1];
    assert_eq!(find_failed_check(&batch), Some(Check::HashRound));
}

/// Only an active even row sends a pair, so the digest would not bind the odd row after padding.
#[test]
fn quota_change_after_a_padding_row_is_rejected() {
    let changes =
        [(0, 1), (0, 1), (1, 0), (1, 1_000_000)].map(|change| create_change(change.0, change.1));
    let witness = create_witness(&changes, &[]);
    let mut traces = MemoryTraces::generate(&witness);
    let rows = traces.get_rows_mut().0;
    // Row 2 changes nothing. It becomes padding, and row 3 reads what it read.
    let (skipped, mut padding) = (rows[2].common, rows[4]);
    let (row, hidden) = (&mut padding.common, &mut rows[3].common);
    (row.index, row.group) = (skipped.index, skipped.group);
    for access in [&mut row.from, &mut row.to] {
        access.group_difference_inverse = row.group.inverse();
    }
    for (access, skipped) in [(&mut hidden.from, skipped.from), (&mut hidden.to, skipped.to)] {
        (access.previous, access.time_gap[0]) = (skipped.previous, skipped.time_gap[0] + Val::TWO);
        access.group_difference_inverse = (hidden.group - skipped.previous.group).inverse();
    }
    rows[2] = padding;
    let batch = traces.complete_traces(&witness);
    let ordered = create_traces(&create_witness(&changes[..2], &[])).public_values.transition;
    assert_eq!(batch.public_values.transition.operations_digest, ordered.operations_digest);
    assert_ne!(batch.public_values.transition.new_root, ordered.new_root);
    assert_eq!(find_failed_check(&batch), Some(Check::Constraints));
}
