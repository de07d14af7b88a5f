//! The first oracle, and the prover's side of `verifier::opening`.

use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::lanes::prefetch;
use silverbrook_stark::spinning_pool::collect_elements;
use silverbrook_stark::{Challenge, PackedVal};

use super::matrix::{Matrix, run_tasks};
use super::product::{ProductTable, expand_product, list_equality_factors};
use super::sum::ExtensionSum;
use super::vector::{
    BaseVector, ExtensionVector, GROUP_SIZE, Multiplier, REGISTER_COUNT, Vector, fill_array,
};
use super::writer::ProofWriter;
use crate::VerifyingKey;
use crate::element::{list_powers, sum_elements};
use crate::point::{GROUP_VARIABLE_COUNT, MIN_VARIABLE_COUNT, Weights};
use crate::verifier::opening::Opening;

/// How many rows ahead [`StackedTable::copy_column`] prefetches.
const PREFETCH_DISTANCE: usize = 16;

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
        let length = 1 << self.log_oracle_length;
        let mut registers = Vec::with_capacity(length * REGISTER_COUNT);
        for group in 0..length {
            prefetch(self.get_cell(column, (group + PREFETCH_DISTANCE) % length));
            registers.extend_from_slice(&self.get_cell(column, group).0);
        }
        registers
    }

    /// Returns one group of the sum of this table's oracle columns, each times its element of `weights`.
    fn combine_columns(&self, group: usize, weights: &[Multiplier]) -> ExtensionVector {
        Vector::combine(&weights[..self.column_count], |column| {
            prefetch(self.get_cell(column, group + 1));
            *self.get_cell(column, group)
        })
    }

    #[inline(always)]
    fn get_cell(&self, column: usize, group: usize) -> &BaseVector {
        let table_column = ((column << self.log_oracle_length) + group) >> self.log_table_length;
        let row = self.cells.get_row(group & ((1 << self.log_table_length) - 1));
        row[..self.committed_width].get(table_column).unwrap_or(&BaseVector::ZERO)
    }
}

/// Returns the inner product of each of the first `width` columns of `cells` with the weights of
/// `opening`.
pub fn evaluate_columns(
    cells: &Matrix<BaseVector>,
    width: usize,
    opening: &Opening<Challenge>,
) -> Vec<Challenge> {
    let variable_count = opening.point.len();
    let weights = WeightVector::new(&opening.get_weights(&[]), variable_count);
    let sums = run_tasks((1 << variable_count) / (4 * GROUP_SIZE), 20 * width, |quads| {
        let mut sums = vec![ExtensionSum::ZERO; width];
        for quad in quads {
            let (rows, upcoming) = (cells.get_quad(quad), cells.get_quad(quad + 1));
            let factors = std::array::from_fn(|row| weights.compute_group(4 * quad + row));
            for (column, sum) in sums.iter_mut().enumerate() {
                upcoming.iter().for_each(|row| prefetch(&row[column]));
                let cells: [_; 4] = fill_array!(BaseVector::ZERO, |row| rows[row][column]);
                sum.add_base_products(&cells, &factors);
            }
        }
        sums.iter().map(|sum| sum.reduce().sum_lanes()).collect()
    });
    add_lists(&sums)
}

/// Returns the combination of the first oracle's columns, and the weights of each claim on it.
pub fn combine_openings(
    writer: &mut ProofWriter,
    tables: &[StackedTable],
    variable_count: usize,
    openings: &[Opening<Challenge>],
) -> (Vec<ExtensionVector>, Vec<WeightVector>) {
    let selector = writer.sample_point(variable_count - MIN_VARIABLE_COUNT);
    let max_column_count = tables.iter().map(|table| table.column_count).fold(0, usize::max);
    let column_weights =
        Multiplier::from_each(&list_powers(writer.sample_challenge(), max_column_count));
    let create_weights =
        |it: &Opening<_>| WeightVector::new(&it.get_weights(&selector), variable_count);
    let weights: Vec<_> = openings.iter().map(create_weights).collect();
    // Each opening's weights are applied to the combination of each other table.
    let mut cross_terms = Vec::from_iter(itertools::iproduct!(0..openings.len(), 0..tables.len()));
    cross_terms.retain(|&(opening, table)| openings[opening].table_index != table);
    let group_count = (1 << variable_count) / GROUP_SIZE;
    let (messages, sums) =
        Matrix::generate_blocks(tables.len(), group_count, 1500, |groups, cells| {
            let (mut sums, mut factors) = (vec![ExtensionSum::ZERO; cross_terms.len()], Vec::new());
            for group in groups {
                let start = cells.len();
                cells.extend(
                    tables.iter().map(|table| table.combine_columns(group, &column_weights)),
                );
                factors.clear();
                factors.extend(weights.iter().map(|weights| weights.compute_group(group)));
                for (sum, &(opening, table)) in sums.iter_mut().zip(&cross_terms) {
                    sum.add_product(&cells[start + table], &factors[opening]);
                }
            }
            sums.iter().map(|sum| sum.reduce().sum_lanes()).collect()
        });
    writer.send_elements(&add_lists(&sums));

    let table_weights =
        Multiplier::from_each(&list_powers(writer.sample_challenge(), tables.len()));
    let combine_tables =
        |group: usize| Vector::combine(&table_weights, |i| messages.get_row(group)[i]);
    (collect_groups(variable_count, combine_tables), weights)
}

/// Returns a vector of `2^variable_count` elements, computed in parallel by groups.
pub fn collect_groups(
    variable_count: usize,
    compute_group: impl Fn(usize) -> ExtensionVector + Sync,
) -> Vec<ExtensionVector> {
    collect_elements((1 << variable_count) / GROUP_SIZE, 64, compute_group)
}

/// Returns the element-wise sum of `lists`, which is not empty.
fn add_lists(lists: &[Vec<Challenge>]) -> Vec<Challenge> {
    (0..lists[0].len()).map(|index| sum_elements(lists.iter().map(|list| list[index]))).collect()
}

/// Computes any group of the vector that a [`Weights`] describes.
pub struct WeightVector {
    lanes: ExtensionVector,
    scales: ProductTable,
    /// For [`Weights::Successor`]: lane 0, which is the last lane of the previous group in its block,
    /// and the mask of a group's index within its block.
    carried: Option<(ExtensionVector, usize)>,
}

impl WeightVector {
    pub fn new(weights: &Weights<Challenge>, variable_count: usize) -> Self {
        let factors: Vec<[Challenge; 2]> = match weights {
            Weights::Point(point) | Weights::Successor { point, .. } => {
                list_equality_factors(point)
            }
            Weights::Powers(base) => list_power_factors(*base, variable_count),
        };
        let (lane_factors, group_factors) = factors.split_at(GROUP_VARIABLE_COUNT);
        let mut lanes = ExtensionVector::from_lanes(&expand_product(lane_factors));
        let mut carried = None;
        if let Weights::Successor { log_height, .. } = weights {
            let first_lane = ExtensionVector::from_lanes(&[lanes.get_lane(GROUP_SIZE - 1)]);
            lanes = lanes.shuffle_lanes(|lane| lane + GROUP_SIZE - 1) - first_lane;
            carried = Some((first_lane, (1 << (log_height - GROUP_VARIABLE_COUNT)) - 1));
        }
        Self { lanes, scales: ProductTable::new(group_factors), carried }
    }

    pub fn compute_group(&self, group: usize) -> ExtensionVector {
        let weights = self.lanes.scale(&self.scales.get_multiplier(group));
        let Some((first_lane, mask)) = &self.carried else { return weights };
        let previous = group & !mask | group.wrapping_sub(1) & mask;
        weights + first_lane.scale(&self.scales.get_multiplier(previous))
    }
}

/// Returns the factors of [`Weights::Powers`] for a [`ProductTable`].
pub fn list_power_factors<T: PrimeCharacteristicRing>(base: T, count: usize) -> Vec<[T; 2]> {
    let squares = std::iter::successors(Some(base), |power| Some(power.square()));
    let mut factors: Vec<_> = squares.take(count).map(|power| [T::ONE, power]).collect();
    factors.reverse();
    factors
}
