//! The range table: row `i` provides the value `i` to any number of lookups.

use p3_air::{AirBuilder, WindowAccess};
use p3_field::{Algebra, PrimeCharacteristicRing};
use p3_lookup::LookupBus;
use silverbrook_stark::{TableBuilder, Val, impl_columns};
use silverbrook_state::layout::LIMB_BITS;

/// A larger table would dominate the cost of the smallest size class.
pub const PIECE_BITS: usize = LIMB_BITS / 2;

const RANGE_BUS: LookupBus = LookupBus::new("range");

/// The low and the high [`PIECE_BITS`] bits of one limb.
pub type Pieces<T> = [T; 2];

#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct RangeColumns<T> {
    pub value: T,
    pub lookup_count: T,
}
impl_columns!(RangeColumns);

pub fn split_pieces(limb: u32) -> Pieces<Val> {
    [limb % (1 << PIECE_BITS), limb >> PIECE_BITS].map(Val::from_u32)
}

pub fn join_pieces<E: Algebra<Val>>([low, high]: Pieces<impl Into<E>>) -> E {
    low.into() + high.into() * Val::from_u32(1 << PIECE_BITS)
}

/// Constrains `value` to be below `2^PIECE_BITS`.
pub fn check_range<AB: TableBuilder>(builder: &mut AB, value: impl Into<AB::Expr>) {
    RANGE_BUS.lookup_key(builder, [value], 1);
}

pub fn eval_range<AB: TableBuilder>(builder: &mut AB) {
    let main = builder.main();
    let row = RangeColumns::from_row(main.current_slice());
    let next = RangeColumns::from_row(main.next_slice());
    // The verifying key fixes the height, so this prevents an entry outside the range.
    builder.when_first_row().assert_zero(row.value);
    builder.when_transition().assert_eq(next.value, row.value + Val::ONE);
    RANGE_BUS.table_entry(builder, [row.value], row.lookup_count);
}
