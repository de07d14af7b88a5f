//! Fills the columns of `silverbrook-tables` from an executed batch, for the provers of both circuits.
//!
//! Invariants: all work runs on the caller's spinning pool or Rayon pool; nothing here checks a constraint, because
//! only the verifier is trusted.

mod memory;
mod tree;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use silverbrook_stark::spinning_pool::{collect_elements, map_items};
use silverbrook_stark::{Trace, Val};
use silverbrook_tables::{RangeColumns, SizeClass, TableKind};

pub use self::memory::fill_tables;
pub use self::tree::{Roots, generate_nodes};

/// Rows that one task fills: tens of microseconds.
const TASK_ROW_COUNT: usize = 128;

/// Returns the range table that provides each cell that is in range, of those that `list_cells`
/// returns for each of `rows`.
pub fn generate_range_trace<R: Sync, I: Iterator<Item = Val>>(
    class: SizeClass,
    rows: &[R],
    list_cells: impl Fn(&R) -> I + Sync,
) -> Trace {
    let height = class.get_table_height(TableKind::Range);
    let counts = map_items(rows.chunks(8 * TASK_ROW_COUNT), |rows| {
        let mut counts = vec![0_u32; height];
        // Unlike a loop, `for_each` unrolls nested iterators.
        rows.iter().flat_map(&list_cells).for_each(|cell| {
            if let Some(count) = counts.get_mut(cell.as_canonical_u32() as usize) {
                *count += 1;
            }
        });
        counts
    });
    generate_trace(height, |index| {
        let mut cells = [Val::ZERO; RangeColumns::WIDTH];
        let row = RangeColumns::from_row_mut(&mut cells);
        row.value = Val::from_usize(index);
        row.lookup_count = Val::from_u32(counts.iter().map(|counts| counts[index]).sum());
        cells
    })
}

/// Returns the trace whose row `i` is `get_row(i)`. The threads share its first writes to memory.
pub fn generate_trace<const WIDTH: usize>(
    height: usize,
    get_row: impl Fn(usize) -> [Val; WIDTH] + Sync,
) -> Trace {
    Trace::new(collect_elements(height, TASK_ROW_COUNT, get_row).into_flattened(), WIDTH)
}
