//! Fills the columns of `silverbrook-tables` from an executed batch, for the provers of both circuits.
//!
//! Invariants: all work runs on the caller's rayon pool; nothing here checks a constraint, because
//! only the verifier is trusted.

mod memory;
mod tree;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use silverbrook_stark::{Trace, Val};
use silverbrook_tables::{RangeColumns, SizeClass, TableKind};

pub use self::memory::fill_tables;
pub use self::tree::{Roots, generate_nodes};

/// Returns the range table that provides each of `cells` that is in range.
pub fn generate_range_trace(class: SizeClass, cells: impl Iterator<Item = Val>) -> Trace {
    let mut trace = Trace::new(
        Val::zero_vec(class.get_table_height(TableKind::Range) * RangeColumns::WIDTH),
        RangeColumns::WIDTH,
    );
    let rows = RangeColumns::from_rows_mut(&mut trace.values);
    for (index, row) in rows.iter_mut().enumerate() {
        row.value = Val::from_usize(index);
    }
    for cell in cells {
        if let Some(row) = rows.get_mut(cell.as_canonical_u32() as usize) {
            row.lookup_count += Val::ONE;
        }
    }
    trace
}
