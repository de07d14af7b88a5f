//! The prover's side of `verifier::verify_sumcheck`.
//!
//! The verifier derives each constant coefficient. So the prover needs no claim, and skips equal
//! padding rows, which add only to that coefficient.

use std::ops::Range;

use silverbrook_stark::Challenge;

use super::matrix::{Matrix, halve_length, run_tasks};
use super::product::{ProductTable, list_equality_factors};
use super::vector::{BaseVector, ExtensionVector, Multiplier, Vector};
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

    /// Expands the polynomial along the line through input rows `2 * pair` and `2 * pair + 1`.
    fn expand_input(&self, pair: usize) -> Coefficients;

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

/// Replaces `point` by the challenges, and returns the folded row at them.
pub fn prove_sumcheck<S: Summand>(
    writer: &mut ProofWriter,
    summand: &S,
    point: &mut [Challenge],
) -> Vec<Challenge> {
    let SummandShape { degree, input_length, row_nanoseconds, .. } = summand.get_shape();
    let (lane_point, group_point) = point.split_at_mut(GROUP_VARIABLE_COUNT);
    let mut send_round = |sums: &[Coefficients], lane_weights: ExtensionVector| {
        for power in 0..degree {
            let sum = sum_elements(sums.iter().map(|sums| sums[power]));
            writer.send_elements(&[(sum * lane_weights).sum_lanes()]);
        }
        writer.sample_challenge()
    };
    let lane_weights = ExtensionVector::from_lanes(&tabulate_equality(lane_point));
    // In each round, `eq` of the later group variables at each pair of rows.
    let mut weights = ProductTable::new(&list_equality_factors(&group_point[1..]));

    let sums = run_tasks(input_length / 2, row_nanoseconds / 2, |pairs| {
        sum_pairs(degree, pairs, &weights, |pair| summand.expand_input(pair))
    });
    group_point[0] = send_round(&sums, lane_weights);
    let streamed_count = S::STREAMED_VARIABLE_COUNT.min(group_point.len());
    let mut length = halve_length(input_length, 1 << (group_point.len() - 1));
    for round in 1..streamed_count {
        let sums = expand_streamed(
            summand,
            length,
            &mut weights,
            summand.create_folder(&group_point[..round]),
        );
        group_point[round] = send_round(&sums, lane_weights);
        length = halve_length(length, 1 << (group_point.len() - 1 - round));
    }
    let (mut rows, mut sums) = fold_and_expand(
        summand,
        length,
        &mut weights,
        summand.create_folder(&group_point[..streamed_count]),
    );
    for round in streamed_count..group_point.len() {
        group_point[round] = send_round(&sums, lane_weights);
        let length = halve_length(rows.get_length(), 1 << (group_point.len() - 1 - round));
        let point = Multiplier::new(group_point[round]);
        (rows, sums) = fold_and_expand(summand, length, &mut weights, |pair, cells| {
            push_folded_row(rows.get_pair(pair), &point, cells);
        });
    }

    let mut row = rows.get_row(0).to_vec();
    for round in 0..GROUP_VARIABLE_COUNT {
        let low: Vec<_> = row.iter().map(|cell| cell.shuffle_lanes(|lane| 2 * lane)).collect();
        let high: Vec<_> = row.iter().map(|cell| cell.shuffle_lanes(|lane| 2 * lane + 1)).collect();
        let lane_weights =
            ExtensionVector::from_lanes(&tabulate_equality(&lane_point[round + 1..]));
        lane_point[round] = send_round(&[summand.expand_folded([&low, &high])], lane_weights);
        row.clear();
        push_folded_row([&low, &high], &Multiplier::new(lane_point[round]), &mut row);
    }
    row.iter().map(|cell| cell.get_lane(0)).collect()
}

/// Appends the combination of the `index`th run of rows of `inputs`. Each column has one weight per row.
#[inline(always)]
pub fn push_combined_row<'a>(
    inputs: &Matrix<BaseVector>,
    index: usize,
    get_weights: impl Fn(usize) -> &'a [Multiplier],
    cells: &mut Vec<ExtensionVector>,
) {
    let row_count = get_weights(0).len();
    let rows: [_; 1 << BASE_STREAMED_VARIABLE_COUNT] =
        std::array::from_fn(|row| inputs.get_row(index * row_count + row.min(row_count - 1)));
    cells.extend((0..rows[0].len()).map(|column| match get_weights(column).as_array() {
        Some(weights) => BaseVector::combine_few(&[rows[0][column], rows[1][column]], weights),
        None => Vector::combine(get_weights(column), |row| rows[row][column]),
    }));
}

#[inline(always)]
fn push_folded_row<T: Vector>(
    [low, high]: [&[T]; 2],
    point: &Multiplier,
    cells: &mut Vec<ExtensionVector>,
) {
    cells.extend(low.iter().zip(high).map(|(&low, &high)| low.interpolate(high, point)));
}

/// [`fold_and_expand`] without keeping the rows.
fn expand_streamed(
    summand: &impl Summand,
    length: usize,
    weights: &mut ProductTable,
    push_row: impl Fn(usize, &mut Vec<ExtensionVector>) + Sync,
) -> Vec<Coefficients> {
    let SummandShape { degree, folded_width, row_nanoseconds, .. } = summand.get_shape();
    weights.sum_lowest_bit();
    run_tasks(length / 2, 2 * row_nanoseconds, |pairs| {
        let mut cells = Vec::with_capacity(2 * folded_width);
        sum_pairs(degree, pairs, weights, |pair| {
            cells.clear();
            (2 * pair..2 * pair + 2).for_each(|index| push_row(index, &mut cells));
            summand.expand_folded(cells.split_at(folded_width).into())
        })
    })
}

/// Returns `length` folded rows, and sums of the next round. It expands a pair while it is cached.
fn fold_and_expand(
    summand: &impl Summand,
    length: usize,
    weights: &mut ProductTable,
    push_row: impl Fn(usize, &mut Vec<ExtensionVector>) + Sync,
) -> (Matrix<ExtensionVector>, Vec<Coefficients>) {
    let SummandShape { degree, folded_width, row_nanoseconds, .. } = summand.get_shape();
    weights.sum_lowest_bit();
    Matrix::generate_blocks(folded_width, length, row_nanoseconds, |rows, cells| {
        if length == 1 {
            push_row(0, cells);
        }
        sum_pairs(degree, rows.start / 2..rows.end / 2, weights, |pair| {
            let start = cells.len();
            (2 * pair..2 * pair + 2).for_each(|index| push_row(index, cells));
            summand.expand_folded(cells[start..].split_at(folded_width).into())
        })
    })
}

#[inline(always)]
fn sum_pairs(
    degree: usize,
    pairs: Range<usize>,
    weights: &ProductTable,
    mut expand_pair: impl FnMut(usize) -> Coefficients,
) -> Coefficients {
    let mut sums = [ExtensionVector::ZERO; MAX_DEGREE];
    for pair in pairs {
        let (coefficients, weight) = (expand_pair(pair), weights.get_multiplier(pair));
        for (sum, coefficient) in sums[..degree].iter_mut().zip(&coefficients) {
            *sum += coefficient.scale(&weight);
        }
    }
    sums
}
