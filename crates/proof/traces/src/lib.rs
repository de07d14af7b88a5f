//! Fills the columns of `silverbrook-tables` from an executed batch, for the provers of both circuits.
//!
//! Invariants: all work runs on the caller's rayon pool; nothing here checks a constraint, because
//! only the verifier is trusted.

mod memory;
mod tree;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use rayon::prelude::*;
use silverbrook_stark::{Trace, Val};
use silverbrook_tables::{RangeColumns, SizeClass, TableKind};

pub use self::memory::fill_tables;
pub use self::tree::{Roots, generate_nodes};

/// Rows that one task fills: tens of microseconds.
const TASK_ROW_COUNT: usize = 256;

/// Returns the range table that provides each of `cells` that is in range.
pub fn generate_range_trace(class: SizeClass, cells: impl Iterator<Item = Val>) -> Trace {
    let mut counts = vec![0_u32; class.get_table_height(TableKind::Range)];
    // Unlike a loop, `for_each` unrolls nested iterators.
    cells.for_each(|cell| {
        if let Some(count) = counts.get_mut(cell.as_canonical_u32() as usize) {
            *count += 1;
        }
    });
    let mut trace =
        Trace::new(Val::zero_vec(counts.len() * RangeColumns::WIDTH), RangeColumns::WIDTH);
    let rows = RangeColumns::from_rows_mut(&mut trace.values);
    for (index, (row, count)) in rows.iter_mut().zip(counts).enumerate() {
        (row.value, row.lookup_count) = (Val::from_usize(index), Val::from_u32(count));
    }
    trace
}

/// Returns the trace whose row `i` is `get_row(i)`. The threads share its first writes to memory.
pub fn generate_trace<const WIDTH: usize>(
    height: usize,
    get_row: impl Fn(usize) -> [Val; WIDTH] + Send + Sync,
) -> Trace {
    let rows: Vec<_> =
        (0..height).into_par_iter().with_min_len(TASK_ROW_COUNT).map(get_row).collect();
    Trace::new(rows.into_flattened(), WIDTH)
}
