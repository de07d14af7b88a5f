//! Extension field kernels that the prover's phases share.

use std::array;
use std::ops::Range;

use p3_field::{
    BasedVectorSpace, PackedFieldExtension, PrimeCharacteristicRing, batch_multiplicative_inverse,
};

use super::column::{BLOCK_LENGTH, Column};
use crate::config::{Challenge, EXTENSION_DEGREE, PackedChallenge, PackedVal, Val};
use crate::product_sum::{MAX_GROUP_LENGTH, ProductSum};

/// A linear combination of base field vectors with extension field weights.
pub struct LinearCombination {
    /// For each group of weights, coefficient `k` of every weight. The last group is zero-padded.
    groups: Vec<[[Val; MAX_GROUP_LENGTH]; EXTENSION_DEGREE]>,
}

impl LinearCombination {
    pub fn new(weights: &[Challenge]) -> Self {
        let split_group = |group: &[Challenge]| {
            let get_coefficient = |member: usize, index: usize| -> Val {
                group.get(member).map_or(Val::ZERO, |w| w.as_basis_coefficients_slice()[index])
            };
            array::from_fn(|index| array::from_fn(|member| get_coefficient(member, index)))
        };
        Self { groups: weights.chunks(MAX_GROUP_LENGTH).map(split_group).collect() }
    }

    /// Combines `values`, which has one vector per weight.
    pub fn apply(&self, values: &[PackedVal]) -> PackedChallenge {
        let mut sums = [ProductSum::ZERO; EXTENSION_DEGREE];
        let (full, rest) = values.as_chunks();
        for (values, group) in full.iter().zip(&self.groups) {
            add_group(&mut sums, values, group);
        }
        if !rest.is_empty() {
            let values = array::from_fn(|member| rest[member.min(rest.len() - 1)]);
            add_group(&mut sums, &values, &self.groups[full.len()]);
        }
        PackedChallenge::from_basis_coefficients_fn(|index| sums[index].reduce())
    }

    /// Combines `columns`, one per weight, at `BLOCK_LENGTH` or fewer consecutive vectors.
    pub fn apply_to_columns(
        &self,
        columns: &[Column],
        range: Range<usize>,
    ) -> impl Iterator<Item = PackedChallenge> {
        let mut sums = [[ProductSum::ZERO; EXTENSION_DEGREE]; BLOCK_LENGTH];
        for (columns, group) in columns.chunks(MAX_GROUP_LENGTH).zip(&self.groups) {
            let [a, b, c, d] =
                array::from_fn(|member| &columns[member.min(columns.len() - 1)][range.clone()]);
            for (offset, sums) in sums[..range.len()].iter_mut().enumerate() {
                add_group(sums, &[a[offset], b[offset], c[offset], d[offset]], group);
            }
        }
        sums.into_iter()
            .take(range.len())
            .map(|sums| PackedChallenge::from_basis_coefficients_fn(|k| sums[k].reduce()))
    }
}

#[inline(always)]
fn add_group(
    sums: &mut [ProductSum; EXTENSION_DEGREE],
    values: &[PackedVal; MAX_GROUP_LENGTH],
    weights: &[[Val; MAX_GROUP_LENGTH]; EXTENSION_DEGREE],
) {
    for (sum, weights) in sums.iter_mut().zip(weights) {
        sum.add_multiples(*values, *weights);
    }
}

/// Returns `base^(count - 1)`, ..., `base`, 1: the weights of Horner's rule.
pub fn list_descending_powers(base: Challenge, count: usize) -> Vec<Challenge> {
    let mut powers: Vec<_> = Iterator::collect(base.powers().take(count));
    powers.reverse();
    powers
}

pub fn list_lanes(vector: PackedChallenge) -> Vec<Challenge> {
    <PackedChallenge as PackedFieldExtension<Val, Challenge>>::to_ext_iter([vector]).collect()
}

/// Replaces each `numerator` by `numerator / denominator`, with one field inversion in all.
///
/// Every denominator depends on a challenge, so it is zero with negligible probability.
pub fn divide_all(numerators: &mut [PackedChallenge], denominators: &[PackedChallenge]) {
    let mut product = PackedChallenge::ONE;
    for (numerator, &denominator) in numerators.iter_mut().zip(denominators) {
        *numerator *= product;
        product *= denominator;
    }
    let lanes = list_lanes(product);
    let mut inverse: PackedChallenge =
        PackedFieldExtension::<Val, _>::from_ext_slice(&batch_multiplicative_inverse(&lanes));
    for (numerator, &denominator) in numerators.iter_mut().zip(denominators).rev() {
        *numerator *= inverse;
        inverse *= denominator;
    }
}
