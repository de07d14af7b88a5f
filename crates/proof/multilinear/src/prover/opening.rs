//! The first oracle, and the prover's side of `verifier::opening`.

use p3_field::PrimeCharacteristicRing;
use rayon::prelude::*;
use silverbrook_stark::{Challenge, PackedVal};

use super::matrix::{Matrix, run_tasks};
use super::product::{ProductTable, expand_product, list_equality_factors};
use super::sum::ExtensionSum;
use super::vector::{BaseVector, ExtensionVector, GROUP_SIZE, Multiplier, Vector, fill_array};
use super::writer::ProofWriter;
use crate::VerifyingKey;
use crate::element::{list_powers, sum_elements};
use crate::point::{GROUP_VARIABLE_COUNT, MIN_VARIABLE_COUNT, Weights};
use crate::verifier::opening::Opening;

/// The committed columns of one table, joined into columns of the first oracle.
pub struct StackedTable<'a> {
    cells: &'a Matrix<BaseVector>,
    committed_width: usize,
    /// The logarithms of the group counts of the table and of the oracle's columns.
    log_table_length: usize,
    log_oracle_length: usize,
    pub column_count: usize,
}

impl<'a> StackedTable<'a> {
    pub fn new(key: &VerifyingKey, table_index: usize, cells: &'a Matrix<BaseVector>) -> Self {
        let table = &key.tables[table_index];
        Self {
            cells,
            committed_width: table.get_committed_width(),
            log_table_length: table.log_height - GROUP_VARIABLE_COUNT,
            log_oracle_length: key.oracles[0].log_length - GROUP_VARIABLE_COUNT,
            column_count: key.column_ranges[table_index].len(),
        }
    }

    pub fn copy_column(&self, column: usize) -> Vec<PackedVal> {
        (0..1 << self.log_oracle_length).flat_map(|group| self.get_cell(column, group).0).collect()
    }

    /// Returns the inner product of each committed column of the table with `weights`.
    pub fn evaluate_columns(&self, weights: &Weights<Challenge>) -> Vec<Challenge> {
        let weights = tabulate_weights(weights, self.log_table_length + GROUP_VARIABLE_COUNT);
        let weights = weights.as_chunks::<4>().0;
        let sums = run_tasks(weights.len(), 20 * self.committed_width, |quads| {
            let mut sums = vec![ExtensionSum::ZERO; self.committed_width];
            for quad in quads {
                let rows: [_; 4] = std::array::from_fn(|i| self.cells.get_row(4 * quad + i));
                for (column, sum) in sums.iter_mut().enumerate() {
                    let cells = fill_array!(BaseVector::ZERO, |i| rows[i][column]);
                    sum.add_base_products(&cells, &weights[quad]);
                }
            }
            sums.iter().map(|sum| sum.reduce().sum_lanes()).collect()
        });
        let sum_column = |column| sum_elements(sums.iter().map(|sums: &Vec<_>| sums[column]));
        (0..self.committed_width).map(sum_column).collect()
    }

    #[inline(always)]
    fn get_cell(&self, column: usize, group: usize) -> BaseVector {
        let table_column = ((column << self.log_oracle_length) + group) >> self.log_table_length;
        let row = self.cells.get_row(group & ((1 << self.log_table_length) - 1));
        row[..self.committed_width].get(table_column).copied().unwrap_or(BaseVector::ZERO)
    }
}

/// Returns the combination of the first oracle's columns, and the weights of each claim on it.
pub fn combine_openings(
    writer: &mut ProofWriter,
    tables: &[StackedTable],
    variable_count: usize,
    openings: &[Opening<Challenge>],
) -> (Vec<ExtensionVector>, Vec<Vec<ExtensionVector>>) {
    let selector = writer.sample_point(variable_count - MIN_VARIABLE_COUNT);
    let column_challenge = writer.sample_challenge();
    let combine_columns = |table: &StackedTable| {
        let weights = Multiplier::from_each(&list_powers(column_challenge, table.column_count));
        collect_groups(variable_count, |group| {
            Vector::combine(&weights, |i| table.get_cell(i, group))
        })
    };
    let tabulate = |it: &Opening<_>| tabulate_weights(&it.get_weights(&selector), variable_count);
    let (messages, weights): (Vec<_>, Vec<_>) = rayon::join(
        || tables.par_iter().map(combine_columns).collect(),
        || openings.par_iter().map(tabulate).collect(),
    );
    let cross_terms = openings.par_iter().zip(&weights).flat_map(|(opening, weights)| {
        let others = messages.par_iter().enumerate().filter(|it| it.0 != opening.table_index);
        others.map(|(_, message)| ExtensionVector::compute_inner_product(weights, message))
    });
    writer.send_elements(&cross_terms.collect::<Vec<_>>());

    let table_weights =
        Multiplier::from_each(&list_powers(writer.sample_challenge(), tables.len()));
    let combine_tables = |group: usize| Vector::combine(&table_weights, |i| messages[i][group]);
    (collect_groups(variable_count, combine_tables), weights)
}

/// Returns a vector of `2^variable_count` elements, computed in parallel by groups.
pub fn collect_groups(
    variable_count: usize,
    compute_group: impl Fn(usize) -> ExtensionVector + Send + Sync,
) -> Vec<ExtensionVector> {
    let groups = (0..(1 << variable_count) / GROUP_SIZE).into_par_iter();
    groups.with_min_len(32).map(compute_group).collect()
}

/// Returns the `2^variable_count` elements that `weights` describes.
pub fn tabulate_weights(
    weights: &Weights<Challenge>,
    variable_count: usize,
) -> Vec<ExtensionVector> {
    let factors: Vec<[Challenge; 2]> = match weights {
        Weights::Point(point) | Weights::Successor { point, .. } => list_equality_factors(point),
        Weights::Powers(base) => list_power_factors(*base, variable_count),
    };
    let (lane_factors, group_factors) = factors.split_at(GROUP_VARIABLE_COUNT);
    let lanes = ExtensionVector::from_lanes(&expand_product(lane_factors));
    let scales = ProductTable::new(group_factors);
    let Weights::Successor { log_height, .. } = weights else {
        return collect_groups(variable_count, |group| lanes.scale(&scales.get_multiplier(group)));
    };
    // Lane 0 of a group is the last lane of the group before it in its block.
    let first_lane = ExtensionVector::from_lanes(&[lanes.get_lane(GROUP_SIZE - 1)]);
    let other_lanes = lanes.shuffle_lanes(|lane| lane + GROUP_SIZE - 1) - first_lane;
    let mask = (1 << (log_height - GROUP_VARIABLE_COUNT)) - 1;
    collect_groups(variable_count, |group| {
        let previous = group & !mask | group.wrapping_sub(1) & mask;
        first_lane.scale(&scales.get_multiplier(previous))
            + other_lanes.scale(&scales.get_multiplier(group))
    })
}

/// Returns the factors of [`Weights::Powers`] for a [`ProductTable`].
pub fn list_power_factors<T: PrimeCharacteristicRing>(base: T, count: usize) -> Vec<[T; 2]> {
    let squares = std::iter::successors(Some(base), |power| Some(power.square()));
    let mut factors: Vec<_> = squares.take(count).map(|power| [T::ONE, power]).collect();
    factors.reverse();
    factors
}
