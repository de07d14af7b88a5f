//! Changes every cell of the two tables that differ from circuit 1, and lists the cells that are free.

use p3_field::{Field, PrimeCharacteristicRing};
use silverbrook_circuit2::tables::{BatchTable, OperationRow};
use silverbrook_stark::Val;
use silverbrook_stark::testing::TraceChecker;
use silverbrook_tables::NodeColumns;

use crate::fixtures::*;
use crate::{create_change, create_traces, create_witness, list_public_values};

/// Checks that the free cells of table `table_index` are exactly those of `list_free_columns`, which
/// takes a row and the index of each column.
fn assert_free_cells(
    table_index: usize,
    list_free_columns: impl Fn(&[Val], &[usize]) -> Vec<usize>,
) {
    // With the mixed batch, these fill whole pairs of rows.
    let changes = [create_change(1, u32::MAX), create_change(1, 0), create_change(0, 1)];
    let batch = create_traces(&create_witness(&changes, &create_mixed_batch()));
    let (trace, public_values) = (&batch.traces[table_index], list_public_values(&batch));
    let checker = TraceChecker::new(&BatchTable::ALL, &batch.traces, &public_values);
    assert_eq!(checker.check_all(), Ok(()));

    let (columns, mut expected) = (Vec::from_iter(0..trace.width), Vec::new());
    for (index, row) in trace.row_slices().enumerate() {
        expected.extend(list_free_columns(row, &columns).into_iter().map(|column| (index, column)));
    }
    expected.sort_unstable();
    for delta in [Val::ONE, Val::NEG_ONE] {
        assert_eq!(checker.find_unconstrained_cells(table_index, delta), expected);
    }
}

#[test]
fn operation_table_has_no_free_cell_that_circuit_1_lacks() {
    assert_free_cells(1, |row, columns| {
        let (row, column) = (OperationRow::from_row(row), OperationRow::from_row(columns).common);
        let mut free = Vec::from_iter(list_free_inverses(&row.common, &column));
        if (row.common.is_transfer + row.common.is_open + row.is_set_quota).is_zero() {
            for access in [column.from, column.to] {
                free.extend(access.previous.tentative.into_iter().chain([access.address]));
            }
        }
        free
    });
}

/// The checker does not hash, so it leaves the digests of padding rows to the proof system.
#[test]
fn only_positions_and_digests_of_tree_padding_rows_are_free() {
    assert_free_cells(0, |row, columns| {
        let column = NodeColumns::from_row(columns);
        let cells = [&[column.level, column.index], column.digests.as_flattened()].concat();
        if NodeColumns::from_row(row).is_active.is_zero() { cells } else { Vec::new() }
    });
}
