//! The prover's side of `verifier::verify_sumcheck`.
//!
//! The verifier derives each constant coefficient. So the prover needs no claim, and skips equal
//! padding rows, which add only to that coefficient.

use std::ops::Range;

use silverbrook_stark::Challenge;
use silverbrook_stark::lanes::{prefetch, prefetch_slice};

use super::matrix::{Matrix, halve_length, run_tasks};
use super::product::{ProductTable, list_equality_factors};
use super::sum::ExtensionSum;
use super::vector::{BaseVector, ExtensionVector, Multiplier, Vector, fill_array};
use super::writer::ProofWriter;
use crate::element::sum_elements;
use crate::point::{GROUP_VARIABLE_COUNT, tabulate_equality};
use crate::table::MAX_DEGREE;

/// [`Summand::STREAMED_VARIABLE_COUNT`] for inputs in the base field.
pub const BASE_STREAMED_VARIABLE_COUNT: usize = 3;

/// The coefficients of `X`, `X^2` and `X^3`.
pub type Coefficients = [ExtensionVector; MAX_DEGREE];

/// A polynomial in the columns of an input matrix, which may have any form.
pub trait Summand: Sync {
    /// The variables that are bound before folded rows are first stored. An extension element has five
    /// times the bytes of a base element, so for a few rounds it is cheaper to read base inputs again.
    const STREAMED_VARIABLE_COUNT: usize = 1;

    fn get_shape(&self) -> SummandShape;

    /// Proves the first round from the input, or the first two.
    fn prove_input_rounds(&self, rounds: &mut Rounds);

    /// Returns the function that appends one row of the input, with its lowest variables bound to `point`.
    /// `point` has 1 to [`Self::STREAMED_VARIABLE_COUNT`] coordinates.
    fn create_folder(
        &self,
        point: &[Challenge],
    ) -> impl Fn(usize, &mut Vec<ExtensionVector>) + Sync;

    /// Expands the polynomial along the line through two folded rows.
    fn expand_folded(&self, rows: [&[ExtensionVector]; 2]) -> Coefficients;
}

#[derive(Clone, Copy)]
pub struct SummandShape {
    pub degree: usize,
    pub input_length: usize,
    pub folded_width: usize,
    /// The rough time to fold and expand one row, which sizes the parallel tasks.
    pub row_nanoseconds: usize,
}

/// The transcript and the weights of one sumcheck.
pub struct Rounds<'a> {
    writer: &'a mut ProofWriter,
    shape: SummandShape,
    /// The challenges so far, then the old coordinates.
    group_point: &'a mut [Challenge],
    bound_count: usize,
    /// The stored length of the rows, with the bound variables folded.
    length: usize,
    /// `eq` of the lane variables.
    lane_weights: ExtensionVector,
    /// `eq` of the group variables after the next one, at each pair of rows.
    pair_weights: ProductTable,
}

/// Element `i` of the array is the coefficient of `X^(i + 1)` in a round's polynomial.
pub type RoundPolynomial = [Challenge; MAX_DEGREE];

/// Replaces `point` by the challenges, and returns the folded row at them.
pub fn prove_sumcheck<S: Summand>(
    writer: &mut ProofWriter,
    summand: &S,
    point: &mut [Challenge],
) -> Vec<Challenge> {
    let (lane_point, group_point) = point.split_at_mut(GROUP_VARIABLE_COUNT);
    let mut rounds = Rounds::new(writer, summand.get_shape(), lane_point, group_point);
    let mut row = rounds.prove_group_rounds(summand);
    for round in 0..GROUP_VARIABLE_COUNT {
        let low: Vec<_> = row.iter().map(|cell| cell.shuffle_lanes(|lane| 2 * lane)).collect();
        let high: Vec<_> = row.iter().map(|cell| cell.shuffle_lanes(|lane| 2 * lane + 1)).collect();
        rounds.lane_weights =
            ExtensionVector::from_lanes(&tabulate_equality(&lane_point[round + 1..]));
        let polynomial = summand.expand_folded([&low, &high]).map(|it| rounds.sum_lanes(&it));
        lane_point[round] = rounds.send_polynomial(&polynomial);
        row.clear();
        push_folded_row([&low, &high], &Multiplier::new(lane_point[round]), &mut row);
    }
    row.iter().map(|cell| cell.get_lane(0)).collect()
}

/// Implements [`Summand::create_folder`] for `inputs`. Each column is multiplied by its element of
/// `scales`, or by the last.
pub fn create_base_folder<'a>(
    inputs: &'a Matrix<BaseVector>,
    point: &[Challenge],
    scales: &[Challenge],
) -> impl Fn(usize, &mut Vec<ExtensionVector>) + Sync + use<'a> {
    let (equality, row_count) = (tabulate_equality(point), 1 << point.len());
    let products = itertools::iproduct!(scales, &equality).map(|(&scale, &weight)| scale * weight);
    let weights: Vec<_> = products.map(Multiplier::new).collect();
    move |index, cells| match row_count {
        2 => push_combined_row::<2>(inputs, index, &weights, cells),
        4 => push_combined_row::<4>(inputs, index, &weights, cells),
        _ => push_combined_row::<{ 1 << BASE_STREAMED_VARIABLE_COUNT }>(
            inputs, index, &weights, cells,
        ),
    }
}

impl<'a> Rounds<'a> {
    fn new(
        writer: &'a mut ProofWriter,
        shape: SummandShape,
        lane_point: &[Challenge],
        group_point: &'a mut [Challenge],
    ) -> Self {
        Self {
            lane_weights: ExtensionVector::from_lanes(&tabulate_equality(lane_point)),
            pair_weights: ProductTable::new(&list_equality_factors(&group_point[1..])),
            length: shape.input_length,
            bound_count: 0,
            writer,
            shape,
            group_point,
        }
    }

    /// The old coordinates of the group variables that are not yet bound.
    pub fn get_unbound_point(&self) -> &[Challenge] {
        &self.group_point[self.bound_count..]
    }

    /// Returns the sum of the lanes of `vector`, weighted by `eq` of the lane variables.
    pub fn sum_lanes(&self, vector: &ExtensionVector) -> Challenge {
        (*vector * self.lane_weights).sum_lanes()
    }

    /// `expand_pair` expands the summand along the line through rows `2 * pair` and `2 * pair + 1`.
    pub fn prove_round(&mut self, expand_pair: impl Fn(usize) -> Coefficients + Sync) {
        let sums = run_tasks(self.length / 2, self.shape.row_nanoseconds / 2, |pairs| {
            self.sum_pairs(pairs, &expand_pair)
        });
        self.bind_variable(&sums);
    }

    /// Sends the sum of `polynomials`, and samples the challenge for the next group variable.
    pub fn bind_variable(&mut self, polynomials: &[RoundPolynomial]) {
        let sum_power = |power| sum_elements(polynomials.iter().map(|it| it[power]));
        let challenge = self.send_polynomial(&std::array::from_fn(sum_power));
        self.group_point[self.bound_count] = challenge;
        self.bound_count += 1;
        self.length = halve_length(self.length, 1 << self.get_unbound_point().len());
        self.pair_weights.sum_lowest_bit();
    }

    pub fn get_last_challenge(&self) -> Challenge {
        self.group_point[self.bound_count - 1]
    }

    fn send_polynomial(&mut self, polynomial: &RoundPolynomial) -> Challenge {
        self.writer.send_elements(&polynomial[..self.shape.degree]);
        self.writer.sample_challenge()
    }

    /// Binds every group variable, and returns the remaining row.
    fn prove_group_rounds<S: Summand>(&mut self, summand: &S) -> Vec<ExtensionVector> {
        summand.prove_input_rounds(self);
        while self.bound_count < S::STREAMED_VARIABLE_COUNT.min(self.group_point.len()) {
            let push_row = summand.create_folder(&self.group_point[..self.bound_count]);
            let sums = self.expand_streamed(summand, push_row);
            self.bind_variable(&sums);
        }
        let push_row = summand.create_folder(&self.group_point[..self.bound_count]);
        let (mut rows, mut sums) = self.fold_and_expand(summand, push_row);
        while self.bound_count < self.group_point.len() {
            self.bind_variable(&sums);
            let challenge = Multiplier::new(self.get_last_challenge());
            if self.length > 1 && rows.can_halve_blocks(self.shape.row_nanoseconds) {
                sums = self.fold_in_place(summand, &mut rows, &challenge);
            } else {
                (rows, sums) = self.fold_and_expand(summand, |pair, cells| {
                    push_folded_row(rows.get_pair(pair), &challenge, cells);
                });
            }
        }
        rows.get_row(0).to_vec()
    }

    /// [`Self::fold_and_expand`] without keeping the rows.
    fn expand_streamed(
        &self,
        summand: &impl Summand,
        push_row: impl Fn(usize, &mut Vec<ExtensionVector>) + Sync,
    ) -> Vec<RoundPolynomial> {
        let SummandShape { folded_width, row_nanoseconds, .. } = self.shape;
        run_tasks(self.length / 2, 2 * row_nanoseconds, |pairs| {
            let mut cells = Vec::with_capacity(2 * folded_width);
            self.sum_pairs(pairs, |pair| {
                cells.clear();
                (2 * pair..2 * pair + 2).for_each(|index| push_row(index, &mut cells));
                summand.expand_folded(cells.split_at(folded_width).into())
            })
        })
    }

    /// Returns the folded rows, and sums of the next round. It expands a pair while it is cached.
    fn fold_and_expand(
        &self,
        summand: &impl Summand,
        push_row: impl Fn(usize, &mut Vec<ExtensionVector>) + Sync,
    ) -> (Matrix<ExtensionVector>, Vec<RoundPolynomial>) {
        let SummandShape { folded_width, row_nanoseconds, .. } = self.shape;
        Matrix::generate_blocks(folded_width, self.length, row_nanoseconds, |rows, cells| {
            if self.length == 1 {
                push_row(0, cells);
            }
            self.sum_pairs(rows.start / 2..rows.end / 2, |pair| {
                let start = cells.len();
                (2 * pair..2 * pair + 2).for_each(|index| push_row(index, cells));
                summand.expand_folded(cells[start..].split_at(folded_width).into())
            })
        })
    }

    /// [`Self::fold_and_expand`] into the memory of `rows`, which the same thread probably has cached.
    fn fold_in_place(
        &self,
        summand: &impl Summand,
        rows: &mut Matrix<ExtensionVector>,
        challenge: &Multiplier,
    ) -> Vec<RoundPolynomial> {
        let width = self.shape.folded_width;
        rows.halve_blocks(self.length, |rows, cells| {
            self.sum_pairs(rows.start / 2..rows.end / 2, |pair| {
                let start = (2 * pair - rows.start) * width;
                for row_start in [start, start + width] {
                    for column in 0..width {
                        let (low, high) = (2 * row_start + column, 2 * row_start + column + width);
                        for upcoming in [low, high].map(|index| index + 4 * width.max(2)) {
                            prefetch_slice(cells.get(upcoming).map_or(&[], std::slice::from_ref));
                        }
                        cells[row_start + column] = cells[low].interpolate(cells[high], challenge);
                    }
                }
                summand.expand_folded(cells[start..][..2 * width].split_at(width).into())
            })
        })
    }

    #[inline(always)]
    fn sum_pairs(
        &self,
        pairs: Range<usize>,
        mut expand_pair: impl FnMut(usize) -> Coefficients,
    ) -> RoundPolynomial {
        let (mut polynomial, degree) = ([Challenge::default(); MAX_DEGREE], self.shape.degree);
        for (pairs, factor, weights) in self.pair_weights.list_runs(pairs) {
            let mut sums = [ExtensionSum::ZERO; MAX_DEGREE];
            for (pair, weight) in pairs.zip(weights) {
                for (sum, coefficient) in sums[..degree].iter_mut().zip(&expand_pair(pair)) {
                    sum.add_scaled(coefficient, weight);
                }
            }
            for (coefficient, sum) in polynomial[..degree].iter_mut().zip(&sums) {
                *coefficient += factor * self.sum_lanes(&sum.reduce());
            }
        }
        polynomial
    }
}

/// Appends the combination of the `index`th run of `N` rows of `inputs`. `weights` has `N` elements for
/// each column, and the last of them also apply to all later columns.
fn push_combined_row<const N: usize>(
    inputs: &Matrix<BaseVector>,
    index: usize,
    weights: &[Multiplier],
    cells: &mut Vec<ExtensionVector>,
) {
    let rows: [_; N] = std::array::from_fn(|row| inputs.get_row(index * N + row));
    let upcoming: [_; N] = std::array::from_fn(|row| inputs.get_row((index + 1) * N + row));
    let weights = weights.as_chunks::<N>().0;
    cells.extend((0..rows[0].len()).map(|column| {
        upcoming.iter().for_each(|row| prefetch(&row[column]));
        let values = fill_array!(BaseVector::ZERO, |row| rows[row][column]);
        BaseVector::combine_few(&values, &weights[column.min(weights.len() - 1)])
    }));
}

#[inline(always)]
pub fn push_folded_row<T: Vector>(
    [low, high]: [&[T]; 2],
    point: &Multiplier,
    cells: &mut Vec<ExtensionVector>,
) {
    cells.extend(low.iter().zip(high).map(|(&low, &high)| low.interpolate(high, point)));
}
