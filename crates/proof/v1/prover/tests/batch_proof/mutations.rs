//! Changes every cell of a valid witness, one at a time, and lists the cells that are free.

use std::collections::BTreeSet;

use p3_air::BaseAir;
use p3_field::{Field, PrimeCharacteristicRing};
use silverbrook_circuit::{BatchTable, TreeColumns};
use silverbrook_stark::Val;
use silverbrook_stark::testing::TraceChecker;
use silverbrook_tables::{LeafColumns, OperationColumns, TableKind};

use crate::fixtures::*;

/// Returns the columns of `row` whose cell may change without a violation. `columns` holds the
/// index of each column.
fn list_free_columns(table: BatchTable, row: &[Val], columns: &[usize]) -> Vec<usize> {
    let mut free = Vec::new();
    match table {
        BatchTable(TableKind::Tree) => {
            let (row, column) = (TreeColumns::from_row(row), TreeColumns::from_row(columns));
            // Only messages read the position, and a padding row has none.
            if row.is_active.is_zero() {
                free.extend([column.level, column.index]);
            }
        }
        BatchTable(TableKind::Leaf) => {
            let (row, column) = (LeafColumns::from_row(row), LeafColumns::from_row(columns));
            // Only messages read any of these, and a padding row has none.
            if row.is_active.is_zero() {
                free.extend(columns.iter().filter(|&&index| index != column.is_active));
            }
        }
        BatchTable(TableKind::Operation) => {
            let (row, column) =
                (OperationColumns::from_row(row), OperationColumns::from_row(columns));
            free.extend(list_free_inverses(row, column));
            // A padding row has no memory message, reads no tentative value and has no amount.
            if (row.is_transfer + row.is_open).is_zero() {
                free.extend(column.from.previous.tentative);
                free.extend(column.to.previous.tentative);
                // The digest binds the padding row that completes the last pair.
                if row.index != Val::from_usize(create_mixed_batch().len()) {
                    free.extend([column.from.address, column.to.address]);
                }
            }
        }
        BatchTable(TableKind::Range) => {}
    }
    free
}

#[test]
fn only_the_listed_cells_are_free() {
    let batch = generate_traces(&execute_operations(create_state(), &create_mixed_batch()));
    let public_values = batch.encode_public_values();
    let checker = TraceChecker::new(&BatchTable::ALL, &batch.traces, &public_values);
    assert_eq!(checker.check_all(), Ok(()));

    for (table_index, table) in BatchTable::ALL.into_iter().enumerate() {
        let columns: Vec<usize> = (0..table.width()).collect();
        let mut expected = BTreeSet::new();
        for (row_index, row) in batch.traces[table_index].row_slices().enumerate() {
            let free_columns = list_free_columns(table, row, &columns);
            expected.extend(free_columns.into_iter().map(|column| (row_index, column)));
        }
        for delta in [Val::ONE, Val::NEG_ONE] {
            let actual = BTreeSet::from_iter(checker.find_unconstrained_cells(table_index, delta));
            let difference: Vec<_> = actual.symmetric_difference(&expected).collect();
            assert!(
                difference.is_empty(),
                "{table:?}, delta {delta}, (row, column): {difference:?}"
            );
        }
    }
}
