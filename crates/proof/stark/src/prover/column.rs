//! Column-major storage. Consecutive rows of one column fill the SIMD lanes.

use std::ops::{Deref, DerefMut};

use p3_field::{BasedVectorSpace, PackedValue, PrimeCharacteristicRing};
use parking_lot::Mutex;
use rayon::prelude::*;

use crate::config::{EXTENSION_DEGREE, PackedChallenge, PackedVal, Val};
use crate::lanes::LANE_COUNT;
use crate::preemption::wait_for_urgent_proofs;

/// Vectors of each column that one parallel task processes.
pub const BLOCK_LENGTH: usize = 16;
/// Zeroing fewer vectors than this takes less time than waking another thread.
const MIN_ZEROING_TASK_LENGTH: usize = 4096;

/// The rows of one column. Its size is a power of two, which allocators serve without waste.
#[derive(Clone, Default)]
pub struct Column(Vec<PackedVal>);

impl Column {
    /// Returns `length` zero vectors.
    pub fn new(length: usize) -> Self {
        Self(PackedVal::zero_vec(length))
    }

    pub fn from_values(values: &[Val]) -> Self {
        Self(PackedVal::pack_slice(values).to_vec())
    }

    pub fn as_values(&self) -> &[Val] {
        PackedVal::unpack_slice(&self.0)
    }

    pub fn as_values_mut(&mut self) -> &mut [Val] {
        // The library has no mutable counterpart of `unpack_slice`.
        #[allow(unsafe_code)]
        // SAFETY: `PackedValue` guarantees that a vector has the layout of `[Val; LANE_COUNT]`.
        unsafe {
            std::slice::from_raw_parts_mut(self.0.as_mut_ptr().cast(), self.0.len() * LANE_COUNT)
        }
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

impl From<Vec<PackedVal>> for Column {
    fn from(vectors: Vec<PackedVal>) -> Self {
        Self(vectors)
    }
}

impl Deref for Column {
    type Target = [PackedVal];

    #[inline]
    fn deref(&self) -> &[PackedVal] {
        &self.0
    }
}

impl DerefMut for Column {
    #[inline]
    fn deref_mut(&mut self) -> &mut [PackedVal] {
        &mut self.0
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
    let indices = (0..width).into_par_iter().with_min_len(MIN_ZEROING_TASK_LENGTH.div_ceil(length));
    let mut columns: Vec<_> = indices.map(|_| Column::new(length)).collect();
    let mut chunks: Vec<_> = columns.iter_mut().map(|c| c.chunks_mut(block_length)).collect();
    let blocks = (0..length).step_by(block_length).map(|start| Block {
        start,
        columns: chunks.iter_mut().flat_map(Iterator::next).collect(),
    });
    // Threads take one block at a time, so all finish together whatever their speeds, and each
    // creates its scratch space once.
    let worker_count = rayon::current_num_threads().min(blocks.len());
    let queue = Mutex::new(blocks);
    let take_block = || queue.lock().next();
    (0..worker_count).into_par_iter().with_max_len(1).for_each(|_| {
        let mut scratch = None;
        while let Some(mut block) = take_block() {
            wait_for_urgent_proofs();
            fill(scratch.get_or_insert_with(&create_scratch), &mut block);
        }
    });
    columns
}

/// Returns vector `index` of the extension column whose coefficients start at `columns[0]`.
#[inline]
pub fn get_extension(columns: &[Column], index: usize) -> PackedChallenge {
    PackedChallenge::from_basis_coefficients_fn(|coefficient| columns[coefficient][index])
}
