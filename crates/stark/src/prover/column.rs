//! Column-major storage. Consecutive rows of one column fill the SIMD lanes.

use std::array;
use std::ops::{Deref, DerefMut};

use p3_field::{BasedVectorSpace, PackedFieldPow2, PackedValue, PrimeCharacteristicRing};
use p3_matrix::Matrix;
use rayon::prelude::*;

use crate::config::{EXTENSION_DEGREE, PackedChallenge, PackedVal, Val};
use crate::table::Trace;

pub const LANE_COUNT: usize = PackedVal::WIDTH;
/// Vectors of each column that one parallel task processes.
pub const BLOCK_LENGTH: usize = 16;

/// A slice of vectors that do not straddle cache lines. `PackedVal` itself is 4-byte aligned.
#[derive(Default)]
pub struct Column {
    storage: Vec<Val>,
    start: usize,
}

impl Column {
    /// Returns `length` zero vectors.
    pub fn new(length: usize) -> Self {
        let mut storage = Val::zero_vec((length + 1) * LANE_COUNT);
        let start = storage.as_ptr().align_offset(size_of::<PackedVal>()) % LANE_COUNT;
        storage.truncate(start + length * LANE_COUNT);
        Self { storage, start }
    }

    pub fn from_values(values: &[Val]) -> Self {
        let mut column = Self::new(values.len() / LANE_COUNT);
        column.as_values_mut().copy_from_slice(values);
        column
    }

    pub fn as_values(&self) -> &[Val] {
        &self.storage[self.start..]
    }

    pub fn as_values_mut(&mut self) -> &mut [Val] {
        &mut self.storage[self.start..]
    }

    /// Returns the rows that follow those of vector `index`. Row 0 follows the last row.
    #[inline]
    pub fn get_next(&self, index: usize) -> PackedVal {
        let (values, row) = (self.as_values(), index * LANE_COUNT + 1);
        match values.get(row..row + LANE_COUNT) {
            Some(rows) => *PackedVal::from_slice(rows),
            None => PackedVal::from_fn(|lane| values[(row + lane) % values.len()]),
        }
    }
}

impl Deref for Column {
    type Target = [PackedVal];

    #[inline]
    fn deref(&self) -> &[PackedVal] {
        PackedVal::pack_slice(self.as_values())
    }
}

impl DerefMut for Column {
    #[inline]
    fn deref_mut(&mut self) -> &mut [PackedVal] {
        PackedVal::pack_slice_mut(self.as_values_mut())
    }
}

/// One block of rows in each of several columns.
pub struct Block<'a> {
    /// The index of the block's first vector.
    pub start: usize,
    pub columns: Vec<&'a mut [PackedVal]>,
}

impl Block<'_> {
    pub fn len(&self) -> usize {
        self.columns[0].len()
    }

    /// Writes the coefficients of `value` to the columns of extension column `column`.
    #[inline]
    pub fn set_extension(&mut self, column: usize, offset: usize, value: PackedChallenge) {
        let columns = &mut self.columns[column * EXTENSION_DEGREE..];
        for (column, coefficient) in columns.iter_mut().zip(value.as_basis_coefficients_slice()) {
            column[offset] = *coefficient;
        }
    }
}

/// Returns `width` columns of `length` vectors. `fill` writes one block of at most `block_length`
/// vectors, in parallel, and reuses the scratch space that `create_scratch` returns.
pub fn generate_columns<Scratch>(
    width: usize,
    length: usize,
    block_length: usize,
    create_scratch: impl Fn() -> Scratch + Send + Sync,
    fill: impl Fn(&mut Scratch, &mut Block) + Send + Sync,
) -> Vec<Column> {
    let mut columns: Vec<_> = (0..width).into_par_iter().map(|_| Column::new(length)).collect();
    let mut chunks: Vec<_> = columns.iter_mut().map(|c| c.chunks_mut(block_length)).collect();
    let blocks: Vec<_> = (0..length)
        .step_by(block_length)
        .map(|start| Block { start, columns: chunks.iter_mut().flat_map(Iterator::next).collect() })
        .collect();
    blocks
        .into_par_iter()
        .with_min_len(2)
        .for_each_init(create_scratch, |scratch, mut block| fill(scratch, &mut block));
    columns
}

/// Returns vector `index` of the extension column whose coefficients start at `columns[0]`.
#[inline]
pub fn get_extension(columns: &[Column], index: usize) -> PackedChallenge {
    PackedChallenge::from_basis_coefficients_fn(|coefficient| columns[coefficient][index])
}

pub fn transpose_trace(trace: &Trace) -> Vec<Column> {
    let width = trace.width;
    let fill = |_: &mut (), block: &mut Block| {
        let groups = trace.values[block.start * LANE_COUNT * width..]
            .chunks_exact(LANE_COUNT * width)
            .take(block.len());
        for (offset, rows) in groups.enumerate() {
            if width < LANE_COUNT {
                for (index, column) in block.columns.iter_mut().enumerate() {
                    column[offset] = PackedVal::from_fn(|lane| rows[lane * width + index]);
                }
                continue;
            }
            // The last square overlaps its predecessor.
            for first in (0..width).step_by(LANE_COUNT).map(|first| first.min(width - LANE_COUNT)) {
                let square = transpose_square(array::from_fn(|lane| {
                    *PackedVal::from_slice(&rows[lane * width + first..][..LANE_COUNT])
                }));
                for (column, vector) in block.columns[first..].iter_mut().zip(square) {
                    column[offset] = vector;
                }
            }
        }
    };
    generate_columns(width, trace.height() / LANE_COUNT, 4 * BLOCK_LENGTH, || (), fill)
}

#[inline(always)]
pub fn transpose_square(mut rows: [PackedVal; LANE_COUNT]) -> [PackedVal; LANE_COUNT] {
    for level in 0..LANE_COUNT.ilog2() {
        let distance = 1 << level;
        for pair in 0..LANE_COUNT / 2 {
            let low = pair / distance * 2 * distance + pair % distance;
            (rows[low], rows[low + distance]) =
                rows[low].interleave(rows[low + distance], distance);
        }
    }
    rows
}
