//! A trace whose rows are already in SIMD lanes, so that a wide table is never stored row by row.

use p3_field::PackedValue;
use p3_matrix::Matrix;
use rayon::prelude::*;

use super::column::{BLOCK_LENGTH, Column};
use crate::config::PackedVal;
use crate::lanes::{LANE_COUNT, pack_rows, prefetch};
use crate::preemption::wait_for_urgent_proofs;
use crate::table::Trace;

/// How many blocks ahead [`PackedTrace::copy_column`] prefetches.
const PREFETCH_DISTANCE: usize = 2;

/// The cells of one table, in blocks of rows. A block stores one column after another.
pub struct PackedTrace {
    width: usize,
    /// Vectors of each column in one block.
    block_length: usize,
    blocks: Vec<Column>,
}

impl PackedTrace {
    /// Returns a trace of `width` columns and the height of `inputs`, on the current Rayon pool.
    /// `fill_row` receives one row of `inputs` per lane, and must write every column.
    ///
    /// # Panics
    /// If the height of `inputs` is not a power of two, or is below the lane count.
    pub fn derive_from(
        inputs: &Trace,
        width: usize,
        fill_row: impl Fn(&[PackedVal], &mut [PackedVal]) + Sync,
    ) -> Self {
        let length = inputs.height() / LANE_COUNT;
        assert!(length.is_power_of_two(), "height {} does not fill the lanes", inputs.height());
        let (block_length, vector_cell_count) =
            (BLOCK_LENGTH.min(length), LANE_COUNT * inputs.width);
        let fill_block = |cells: &[_]| {
            let (mut input, mut row) = (Column::new(inputs.width), Column::new(width));
            let mut block = Column::new(width * block_length);
            for (offset, rows) in cells.chunks_exact(vector_cell_count).enumerate() {
                pack_rows(rows, inputs.width, |column, vector| input[column] = vector);
                fill_row(&input, &mut row);
                for (column, &vector) in block.chunks_exact_mut(block_length).zip(&*row) {
                    column[offset] = vector;
                }
            }
            wait_for_urgent_proofs();
            block
        };
        let blocks = inputs.values.par_chunks_exact(block_length * vector_cell_count);
        Self { width, block_length, blocks: blocks.with_max_len(1).map(fill_block).collect() }
    }

    /// # Panics
    /// As [`Self::derive_from`] does.
    pub fn from_rows(trace: &Trace) -> Self {
        Self::derive_from(trace, trace.width, |input, row| row.copy_from_slice(input))
    }

    pub fn to_rows(&self) -> Trace {
        let get_cell = |cell: usize| {
            let (vector, lane) = (cell / self.width / LANE_COUNT, cell / self.width % LANE_COUNT);
            let vectors = self.get_vectors(vector / self.block_length, cell % self.width);
            vectors[vector % self.block_length].as_slice()[lane]
        };
        Trace::new((0..self.count_cells()).into_par_iter().map(get_cell).collect(), self.width)
    }

    pub(super) fn width(&self) -> usize {
        self.width
    }

    pub(super) fn count_cells(&self) -> usize {
        self.blocks.len() * self.block_length * LANE_COUNT * self.width
    }

    pub(super) fn copy_column(&self, column: usize) -> Column {
        let mut vectors = Vec::with_capacity(self.blocks.len() * self.block_length);
        for block in 0..self.blocks.len() {
            if block + PREFETCH_DISTANCE < self.blocks.len() {
                self.get_vectors(block + PREFETCH_DISTANCE, column).iter().for_each(prefetch);
            }
            vectors.extend_from_slice(self.get_vectors(block, column));
        }
        Column::from(vectors)
    }

    /// Copies the columns that `reads` lists, and leaves the others empty.
    pub(super) fn copy_columns(&self, reads: &[Vec<usize>; 2]) -> Vec<Column> {
        let copy = |column: usize| {
            let is_read = reads.iter().any(|indices| indices.contains(&column));
            if is_read { self.copy_column(column) } else { Column::default() }
        };
        (0..self.width).into_par_iter().with_max_len(8).map(copy).collect()
    }

    fn get_vectors(&self, block: usize, column: usize) -> &[PackedVal] {
        &self.blocks[block][column * self.block_length..][..self.block_length]
    }
}
