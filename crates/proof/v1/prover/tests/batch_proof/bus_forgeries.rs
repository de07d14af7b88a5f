//! Forgeries of the buses themselves: counts, positions and the range table.
//!
//! Where a test expects a row constraint, every bus balances, so that constraint is the only defence.

use p3_field::PrimeCharacteristicRing;
use silverbrook_circuit::{SizeClass, TreeColumns};
use silverbrook_prover::BatchTraces;
use silverbrook_stark::Val;
use silverbrook_state::layout::STATE_ROOT_LEVEL;
use silverbrook_tables::{
    AccessColumns, InitialSlotColumns, OPERATION_LEAF_LEVEL, RangeColumns, split_pieces,
};
use silverbrook_types::RowOutcome::{Applied, Invalid};

use crate::fixtures::*;
use crate::forging::*;

fn create_valid_traces() -> BatchTraces {
    generate_traces(&claim_outcomes(&[create_transfer(0, 0, 1, 10)], &[Applied]))
}

fn get_tree_rows(traces: &mut BatchTraces) -> &mut [TreeColumns<Val>] {
    TreeColumns::from_rows_mut(&mut traces.traces[0].values)
}

/// Account 0 pays its whole balance twice. The second copy of its leaf is in row 2 of the leaf
/// table, and no tree row receives it.
fn forge_double_spend() -> BatchTraces {
    let witness = claim_outcomes(&[create_transfer(0, 0, 2, 100); 2], &[Applied; 2]);
    let mut second_load = LeafRow::default();
    let mut traces = forge_traces(&witness, |rows, leaf_rows| {
        let [first, second, ..] = rows else { unreachable!() };
        second.from = AccessColumns {
            time_gap: split_pieces(2),
            group_difference_inverse: Val::ONE.halve(),
            ..first.from
        };
        second.has_passed = Val::ONE;
        store_access(leaf_rows, second, &second.from, 3);
        second_load = leaf_rows[0];
        store_access(leaf_rows, first, &first.from, 1);
    });
    LeafRow::from_rows_mut(&mut traces.traces[2].values)[2] = second_load;
    traces
}

/// Adds a copy of the unchanged leaf on `side` of the first tree row. No tree row receives it.
fn duplicate_leaf(side: usize) -> BatchTraces {
    let id = 2 * side as u32;
    let mut traces = generate_traces(&claim_outcomes(&[create_transfer(0, id, id, 1)], &[Invalid]));
    let rows = LeafRow::from_rows_mut(&mut traces.traces[2].values);
    let final_slots = rows[0].initial_slots.map(InitialSlotColumns::to_slot);
    rows[1] = LeafRow { final_slots, final_times: Default::default(), ..rows[0] };
    traces
}

#[test]
fn leaf_loaded_twice_is_rejected() {
    assert_rejected(&forge_double_spend(), Defence::Bus("tree"));
}

#[test]
fn leaf_received_by_a_padding_row_is_rejected() {
    for side in 0..2 {
        let mut traces = duplicate_leaf(side);
        let rows = get_tree_rows(&mut traces);
        rows[rows.len() - 1] = TreeColumns { is_active: Val::ZERO, ..rows[0] };
        assert_rejected(&traces, Defence::TreeRow);
    }
}

#[test]
fn leaf_received_twice_by_its_parent_is_rejected() {
    for side in 0..2 {
        let mut traces = duplicate_leaf(side);
        get_tree_rows(&mut traces)[0].is_accessed[side] = Val::TWO;
        assert_rejected(&traces, Defence::TreeRow);
    }
}

/// The second copy has a whole path of its own, which sends the state roots a second time.
#[test]
fn second_state_tree_is_rejected() {
    let mut traces = forge_double_spend();
    let rows = get_tree_rows(&mut traces);
    let start = rows.len() - STATE_ROOT_LEVEL - 1;
    rows.copy_within(..=STATE_ROOT_LEVEL, start);
    assert_rejected(&traces, Defence::Bus("tree"));
}

/// An auditor accepts any operations digest, so a prover may extend the operation trees downwards.
#[test]
fn operation_trees_cannot_reach_the_state_tree() {
    for class in SizeClass::ALL {
        assert!(OPERATION_LEAF_LEVEL - class.tree_height() > STATE_ROOT_LEVEL, "{class:?}");
    }
}

/// Such a pair could exchange a slot's content at one time for the same content at an earlier time.
#[test]
fn leaf_rows_with_opposite_counts_are_rejected() {
    let mut traces = create_valid_traces();
    let rows = LeafRow::from_rows_mut(&mut traces.traces[2].values);
    rows[1] = rows[0];
    rows[2] = LeafRow { is_active: Val::NEG_ONE, ..rows[0] };
    assert_rejected(&traces, Defence::LeafRow);
}

#[test]
fn tree_rows_with_opposite_counts_are_rejected() {
    let mut traces = create_valid_traces();
    let [.., first, second] = get_tree_rows(&mut traces) else { unreachable!() };
    (first.is_active, second.is_active) = (Val::ONE, Val::NEG_ONE);
    assert_rejected(&traces, Defence::TreeRow);
}

/// The overdraft leaves a low piece of -1, which the forged range table provides.
#[test]
fn range_table_with_a_negative_entry_is_rejected() {
    let witness = claim_outcomes(&[create_transfer(0, 0, 1, 101)], &[Applied]);
    let forge_overdraft = |edit: fn(&mut [RangeColumns<Val>])| {
        let mut traces = forge_traces(&witness, |rows, leaf_rows| {
            let row = &mut rows[0];
            set_result(&mut row.from, Val::NEG_ONE);
            row.from.result[0] = [Val::NEG_ONE, Val::ZERO];
            row.has_passed = Val::ONE;
            store_access(leaf_rows, row, &row.from, 1);
        });
        let rows = RangeColumns::from_rows_mut(&mut traces.traces[3].values);
        rows[rows.len() - 1] = RangeColumns { value: Val::NEG_ONE, lookup_count: Val::ONE };
        edit(rows);
        traces
    };
    assert_rejected(&forge_overdraft(|_| {}), Defence::RangeRow);
    // Consecutive values from -1 satisfy the transition constraint.
    assert_rejected(&forge_overdraft(|rows| rows.rotate_right(1)), Defence::RangeRow);
}
