//! Evaluates every committed column out of domain, and reduces the claims to one codeword per height.
//!
//! All polynomials of one height are determined by the first coset, so only that coset is read.

use std::array;

use p3_field::{BasedVectorSpace, Field, PrimeCharacteristicRing, TwoAdicField};
use rayon::prelude::*;

use super::arithmetic::{LinearCombination, divide_all, list_lanes};
use super::column::{BLOCK_LENGTH, Block, Column, generate_columns, get_extension};
use super::domain::{Domain, Extension};
use crate::config::{Challenge, EXTENSION_DEGREE, PackedChallenge, PackedVal, Val};
use crate::lanes::prefetch;
use crate::preemption::wait_for_urgent_proofs;
use crate::product_sum::ProductSum;

/// Vectors per task. The weights of one block stay in the L1 cache while all columns use them.
const WEIGHT_BLOCK_LENGTH: usize = 64;

/// The opening points of one height: the out-of-domain point and its successor.
pub struct OpeningPoints<'a> {
    domain: &'a Domain,
    points: [Challenge; 2],
    /// For each point `z`, the extension column `x / (z - x)` over the first coset.
    weights: [Vec<Column>; 2],
}

/// A matrix and its evaluations at each opening point.
pub type Claim<'a> = (&'a Extension, &'a [Vec<Challenge>]);

impl<'a> OpeningPoints<'a> {
    pub fn new(domain: &'a Domain, zeta: Challenge) -> Self {
        let fill = |_: &mut (), block: &mut Block| {
            let points = &domain.cosets[0].points[block.start..][..block.len()];
            let mut weights: Vec<PackedChallenge> = points.iter().map(|&x| x.into()).collect();
            let denominators: Vec<_> = weights.iter().map(|&x| -x + zeta).collect();
            divide_all(&mut weights, &denominators);
            for (offset, weight) in weights.into_iter().enumerate() {
                block.set_extension(0, offset, weight);
            }
        };
        let length = domain.get_length();
        let weights = generate_columns(EXTENSION_DEGREE, length, WEIGHT_BLOCK_LENGTH, || (), fill);
        // Multiplying both `z` and `x` by the generator leaves a weight unchanged.
        let shift_down = |column: &Column| {
            let mut shifted = column.clone();
            shifted.as_values_mut().rotate_right(1);
            shifted
        };
        let successor_weights = weights.par_iter().map(shift_down).collect();
        let points = [zeta, zeta * Val::two_adic_generator(domain.log_height)];
        Self { domain, points, weights: [weights, successor_weights] }
    }

    /// Returns the value of each column of `matrix` at point `point`, by the barycentric formula.
    pub fn evaluate(&self, matrix: &Extension, point: usize) -> Vec<Challenge> {
        let (columns, length) = (&matrix[0], self.domain.get_length());
        let block_length = WEIGHT_BLOCK_LENGTH.min(length);
        let create_sums = || PackedChallenge::zero_vec(columns.len());
        let add_block = |mut sums: Vec<PackedChallenge>, block: usize| {
            let range = block * block_length..(block + 1) * block_length;
            let weights = array::from_fn(|index| &self.weights[point][index][range.clone()]);
            for (index, (sum, column)) in sums.iter_mut().zip(columns).enumerate() {
                let upcoming = columns.get(index + 1).map_or(&[][..], |next| &next[range.clone()]);
                *sum += sum_products(&column[range.clone()], weights, upcoming);
            }
            wait_for_urgent_proofs();
            sums
        };
        let sums = (0..length / block_length)
            .into_par_iter()
            .with_min_len(2)
            .with_max_len(4)
            .fold(create_sums, add_block)
            .reduce(create_sums, |left, right| {
                left.iter().zip(right).map(|(&x, y)| x + y).collect()
            });
        let log_height = self.domain.log_height;
        let ratio = (self.points[point] * Val::GENERATOR.inverse()).exp_power_of_2(log_height);
        let scale = (ratio - Challenge::ONE).div_2exp_u64(log_height as u64);
        let add_lanes = |sum| list_lanes(sum).into_iter().sum::<Challenge>();
        sums.into_iter().map(|sum| add_lanes(sum) * scale).collect()
    }

    /// Returns the extension of the sum of `alpha^i * (f(z) - f(x)) / (z - x)`, where `i` counts
    /// through the matrices, points `z` and columns `f` of `claims`.
    pub fn reduce(&self, claims: &[Claim], alpha: Challenge) -> Extension {
        let mut claimed_sums = [Challenge::ZERO; 2];
        let mut power = Challenge::ONE;
        let mut terms = Vec::new();
        for (matrix, evaluations) in claims {
            let width = matrix[0].len();
            let weights: Vec<_> = Iterator::collect(alpha.shifted_powers(power).take(width));
            for (claimed_sum, values) in claimed_sums.iter_mut().zip(*evaluations) {
                for &value in values {
                    *claimed_sum += value * power;
                    power *= alpha;
                }
            }
            let successor_factor = (evaluations.len() > 1).then(|| alpha.exp_u64(width as u64));
            terms.push((&matrix[0], LinearCombination::new(&weights), successor_factor));
        }
        let point_inverses = self.points.map(|point| point.inverse());

        let fill = |_: &mut (), block: &mut Block| {
            let mut differences = [claimed_sums.map(PackedChallenge::from); BLOCK_LENGTH];
            let differences = &mut differences[..block.len()];
            for (columns, weights, successor_factor) in &terms {
                let rows =
                    weights.apply_to_columns(columns, block.start..block.start + block.len());
                for ([at_zeta, at_successor], combination) in differences.iter_mut().zip(rows) {
                    *at_zeta -= combination;
                    if let Some(factor) = successor_factor {
                        *at_successor -= combination * *factor;
                    }
                }
            }
            for (offset, differences) in differences.iter().enumerate() {
                // 1 / (z - x) = (x / (z - x) + 1) / z
                let divide = |point: usize| {
                    let weight = get_extension(&self.weights[point], block.start + offset);
                    differences[point] * (weight + PackedVal::ONE) * point_inverses[point]
                };
                block.set_extension(0, offset, divide(0) + divide(1));
            }
        };
        let length = self.domain.get_length();
        let columns = generate_columns(EXTENSION_DEGREE, length, BLOCK_LENGTH, || (), fill);
        self.domain.extend(columns, Some(0))
    }
}

/// Returns the lane-wise inner product of `values` with an extension column, and prefetches
/// `upcoming`.
fn sum_products(
    values: &[PackedVal],
    weights: [&[PackedVal]; EXTENSION_DEGREE],
    upcoming: &[PackedVal],
) -> PackedChallenge {
    let mut sums = [ProductSum::ZERO; EXTENSION_DEGREE];
    for (index, values) in values.as_chunks::<4>().0.iter().enumerate() {
        upcoming.iter().skip(4 * index).take(4).for_each(prefetch);
        for (sum, weights) in sums.iter_mut().zip(weights) {
            sum.add_products(*values, weights.as_chunks().0[index]);
        }
    }
    PackedChallenge::from_basis_coefficients_fn(|index| sums[index].reduce())
}
