//! Moves data between rows of scalars and vectors that hold one row per SIMD lane.

use p3_field::{PackedFieldPow2, PackedValue, PrimeCharacteristicRing};

use crate::config::{PackedVal, Val};

pub const LANE_COUNT: usize = PackedVal::WIDTH;
const CACHE_LINE_BYTES: usize = 64;

/// Calls `store(column, vector)` for each of the `width` columns of `LANE_COUNT` rows. A column
/// may be stored twice.
#[inline(always)]
pub fn pack_rows(rows: &[Val], width: usize, mut store: impl FnMut(usize, PackedVal)) {
    if width < LANE_COUNT {
        for column in 0..width {
            store(column, PackedVal::from_fn(|lane| rows[lane * width + column]));
        }
        return;
    }
    for first in list_squares(width) {
        let mut square = [PackedVal::ZERO; LANE_COUNT];
        for (lane, row) in square.iter_mut().enumerate() {
            *row = *PackedVal::from_slice(&rows[lane * width + first..][..LANE_COUNT]);
        }
        transpose_square(&mut square);
        for (offset, &vector) in square.iter().enumerate() {
            store(first + offset, vector);
        }
    }
}

/// Writes lane `i` of `columns` to row `i` of `rows`. Requires at least `LANE_COUNT` columns.
#[inline(always)]
pub fn unpack_rows(columns: &[PackedVal], rows: &mut [Val]) {
    let width = columns.len();
    for first in list_squares(width) {
        let mut square = [PackedVal::ZERO; LANE_COUNT];
        square.copy_from_slice(&columns[first..first + LANE_COUNT]);
        transpose_square(&mut square);
        for (lane, row) in square.iter().enumerate() {
            rows[lane * width + first..][..LANE_COUNT].copy_from_slice(row.as_slice());
        }
    }
}

/// Starts to load the first cache line of `value` into the L2 cache.
#[inline(always)]
pub fn prefetch<T>(value: &T) {
    prefetch_address(std::ptr::from_ref(value).cast());
}

/// [`prefetch`] for every cache line of `values`.
#[inline(always)]
pub fn prefetch_slice<T>(values: &[T]) {
    for offset in (0..size_of_val(values)).step_by(CACHE_LINE_BYTES) {
        prefetch_address(values.as_ptr().cast::<i8>().wrapping_add(offset));
    }
}

#[inline(always)]
#[allow(unsafe_code, unused_variables)]
fn prefetch_address(address: *const i8) {
    // SAFETY: the instruction is part of x86-64 and has no effect but on timing.
    #[cfg(target_arch = "x86_64")]
    unsafe {
        use std::arch::x86_64::{_MM_HINT_T1, _mm_prefetch};
        _mm_prefetch::<_MM_HINT_T1>(address);
    }
}

/// Returns the first column of each square. The last square may overlap its predecessor.
#[inline(always)]
fn list_squares(width: usize) -> impl Iterator<Item = usize> {
    (0..width.div_ceil(LANE_COUNT)).map(move |index| (index * LANE_COUNT).min(width - LANE_COUNT))
}

#[inline(always)]
fn transpose_square(rows: &mut [PackedVal; LANE_COUNT]) {
    const { assert!(LANE_COUNT <= 16) };
    swap_blocks::<1>(rows);
    swap_blocks::<2>(rows);
    swap_blocks::<4>(rows);
    swap_blocks::<8>(rows);
}

/// Transposes each 2-by-2 arrangement of blocks that have `SIZE` rows and lanes.
#[inline(always)]
fn swap_blocks<const SIZE: usize>(rows: &mut [PackedVal]) {
    if SIZE < LANE_COUNT {
        for pair in 0..LANE_COUNT / 2 {
            let low = pair / SIZE * 2 * SIZE + pair % SIZE;
            (rows[low], rows[low + SIZE]) = rows[low].interleave(rows[low + SIZE], SIZE);
        }
    }
}
