//! A matrix of vectors with one row per group. Its last stored row repeats to the end of the table,
//! so padding costs no time or memory.

use std::ops::Range;

use p3_field::PackedValue;
use silverbrook_stark::lanes::{pack_rows, prefetch_slice};
use silverbrook_stark::spinning_pool::{map_items, map_tasks};
use silverbrook_stark::{PackedVal, Val};

use super::vector::BaseVector;

/// A shorter task does not repay handing it to another thread.
const MIN_TASK_NANOSECONDS: usize = 5_000;
/// Several tasks per thread even out the threads' speeds.
const TASKS_PER_THREAD: usize = 4;

pub struct Matrix<T> {
    width: usize,
    length: usize,
    log_block_length: u32,
    /// Each block is allocated and written by one task.
    blocks: Vec<Vec<T>>,
}

impl<T: Send + Sync> Matrix<T> {
    /// `push_row` appends the `width` cells of one row, in about `row_nanoseconds`.
    pub fn generate(
        width: usize,
        length: usize,
        row_nanoseconds: usize,
        push_row: impl Fn(usize, &mut Vec<T>) + Sync,
    ) -> Self {
        let fill_block = |rows: Range<usize>, cells: &mut Vec<T>| {
            rows.for_each(|index| push_row(index, cells));
        };
        Self::generate_blocks(width, length, row_nanoseconds, fill_block).0
    }

    /// `fill_block` appends the cells of the rows of one task of [`run_tasks`].
    pub fn generate_blocks<R: Send>(
        width: usize,
        length: usize,
        row_nanoseconds: usize,
        fill_block: impl Fn(Range<usize>, &mut Vec<T>) -> R + Sync,
    ) -> (Self, Vec<R>) {
        let results = run_tasks(length, row_nanoseconds, |rows| {
            let mut cells = Vec::with_capacity(rows.len() * width);
            (fill_block(rows, &mut cells), cells)
        });
        let (results, blocks) = results.into_iter().unzip();
        let log_block_length = choose_task_length(length, row_nanoseconds).ilog2();
        (Self { width, length, log_block_length, blocks }, results)
    }

    /// Returns one matrix per element of `widths`. `push_rows` appends one row to each.
    pub fn generate_each(
        widths: &[usize],
        length: usize,
        row_nanoseconds: usize,
        push_rows: impl Fn(usize, &mut [Vec<T>]) + Sync,
    ) -> Vec<Self> {
        let results = run_tasks(length, row_nanoseconds, |rows| {
            let create_block = |width| Vec::with_capacity(rows.len() * width);
            let mut blocks: Vec<_> = widths.iter().map(create_block).collect();
            rows.for_each(|index| push_rows(index, &mut blocks));
            blocks.into_iter()
        });
        let (mut results, log_block_length) =
            (results, choose_task_length(length, row_nanoseconds).ilog2());
        let collect_matrix = |&width: &usize| {
            let blocks = results.iter_mut().flat_map(Iterator::next).collect();
            Self { width, length, log_block_length, blocks }
        };
        widths.iter().map(collect_matrix).collect()
    }

    /// The number of stored rows.
    pub fn get_length(&self) -> usize {
        self.length
    }

    #[inline(always)]
    pub fn get_row(&self, index: usize) -> &[T] {
        let index = index.min(self.length - 1);
        let offset = index & ((1 << self.log_block_length) - 1);
        &self.blocks[index >> self.log_block_length][offset * self.width..][..self.width]
    }

    /// Starts to load `count` rows from index `first`. Hardware prefetchers stop at each page.
    #[inline(always)]
    pub fn prefetch_rows(&self, first: usize, count: usize) {
        (first..first + count).for_each(|index| prefetch_slice(self.get_row(index)));
    }

    #[inline(always)]
    pub fn get_pair(&self, pair: usize) -> [&[T]; 2] {
        [self.get_row(2 * pair), self.get_row(2 * pair + 1)]
    }

    #[inline(always)]
    pub fn get_quad(&self, quad: usize) -> [&[T]; 4] {
        let ([a, b], [c, d]) = (self.get_pair(2 * quad), self.get_pair(2 * quad + 1));
        [a, b, c, d]
    }
}

impl<T: Copy + Send + Sync> Matrix<T> {
    /// Whether [`Self::halve_blocks`] would have tasks that are long enough, or only one.
    pub fn can_halve_blocks(&self, row_nanoseconds: usize) -> bool {
        let task_length = 1 << self.log_block_length >> 1;
        task_length >= 2
            && (self.blocks.len() == 1 || 2 * task_length * row_nanoseconds >= MIN_TASK_NANOSECONDS)
    }

    /// Merges pairs of rows in place, which leaves `length` rows. `merge_pairs` gets the cells of
    /// twice as many rows as its range has, and writes the merged rows to their first half.
    pub fn halve_blocks<R: Send>(
        &mut self,
        length: usize,
        merge_pairs: impl Fn(Range<usize>, &mut [T]) -> R + Sync,
    ) -> Vec<R> {
        let last_row = self.get_row(self.length - 1).to_vec();
        for index in self.length..2 * length {
            self.blocks.resize_with((index >> self.log_block_length) + 1, Vec::new);
            self.blocks[index >> self.log_block_length].extend_from_slice(&last_row);
        }
        (self.length, self.log_block_length) = (length, self.log_block_length - 1);
        map_items(self.blocks.iter_mut().enumerate(), |(block, cells)| {
            let first = block << self.log_block_length;
            let cell_count = cells.len() / 2;
            let result = merge_pairs(first..first + cell_count / self.width, cells);
            cells.truncate(cell_count);
            result
        })
    }
}

/// Splits `0..length` into ranges that start at even indices, and runs them in parallel.
pub fn run_tasks<R: Send>(
    length: usize,
    index_nanoseconds: usize,
    run_task: impl Fn(Range<usize>) -> R + Sync,
) -> Vec<R> {
    let task_length = choose_task_length(length, index_nanoseconds);
    map_tasks(length.div_ceil(task_length), |task| {
        run_task(task * task_length..length.min((task + 1) * task_length))
    })
}

/// Returns the stored length after pairs of rows are merged into a table of `full_length` rows.
pub fn halve_length(stored_length: usize, full_length: usize) -> usize {
    (stored_length / 2 + 1).next_multiple_of(2).min(full_length)
}

fn choose_task_length(length: usize, index_nanoseconds: usize) -> usize {
    let balanced_length = length / (TASKS_PER_THREAD * rayon::current_num_threads());
    1 << balanced_length.max(MIN_TASK_NANOSECONDS / index_nanoseconds).max(2).ilog2()
}

/// Appends one vector per column of `rows`, which are the rows of one group.
pub fn push_group(rows: &[Val], width: usize, cells: &mut Vec<BaseVector>) {
    let start = cells.len();
    cells.resize(start + width, BaseVector::ZERO);
    for (register, rows) in rows.chunks(PackedVal::WIDTH * width).enumerate() {
        pack_rows(rows, width, |column, vector| cells[start + column].0[register] = vector);
    }
}
