//! Copies a block of rows out of column-major storage, in the layout that a table evaluates.

use p3_air::RowWindow;

use super::column::{BLOCK_LENGTH, Column};
use crate::config::PackedVal;
use crate::lanes::prefetch;

/// The current and the next rows of one block. Cells that are never read stay zero.
pub struct WindowBlock<'a> {
    columns: &'a [Column],
    /// The columns to copy for the current row and for the next.
    reads: &'a [Vec<usize>; 2],
    rows: [Column; 2],
}

impl<'a> WindowBlock<'a> {
    pub fn new(columns: &'a [Column], reads: &'a [Vec<usize>; 2]) -> Self {
        // A row that is never read needs only one vector of zeros per column.
        let get_length = |reads: &Vec<usize>| if reads.is_empty() { 1 } else { BLOCK_LENGTH };
        let rows = reads.each_ref().map(|reads| Column::new(get_length(reads) * columns.len()));
        Self { columns, reads, rows }
    }

    /// Loads vectors `start..start + length`, where `length <= BLOCK_LENGTH`.
    pub fn load(&mut self, start: usize, length: usize) {
        let width = self.columns.len();
        let [current, next] = self.rows.each_mut().map(|rows| &mut **rows);
        for (position, &index) in self.reads[0].iter().enumerate() {
            if let Some(&upcoming) = self.reads[0].get(position + 4) {
                self.columns[upcoming][start..start + length].iter().for_each(prefetch);
            }
            for (offset, vector) in self.columns[index][start..start + length].iter().enumerate() {
                current[offset * width + index] = *vector;
            }
        }
        for &index in &self.reads[1] {
            for offset in 0..length {
                next[offset * width + index] = self.columns[index].get_next(start + offset);
            }
        }
    }

    /// Returns the current and the next row of vector `start + offset`.
    #[inline]
    pub fn get_rows(&self, offset: usize) -> [&[PackedVal]; 2] {
        let width = self.columns.len();
        let get_start = |row: usize| if self.reads[row].is_empty() { 0 } else { offset * width };
        [&self.rows[0][get_start(0)..][..width], &self.rows[1][get_start(1)..][..width]]
    }

    #[inline]
    pub fn get_window(&self, offset: usize) -> RowWindow<'_, PackedVal> {
        let [current, next] = self.get_rows(offset);
        RowWindow::from_two_rows(current, next)
    }
}
