//! Extension field kernels that the prover's phases share.

use std::array;

use p3_field::{
    Algebra, BasedVectorSpace, PackedFieldExtension, PrimeCharacteristicRing,
    batch_multiplicative_inverse,
};

use crate::config::{Challenge, EXTENSION_DEGREE, PackedChallenge, PackedVal, Val};

/// A linear combination of base field vectors with extension field weights.
pub struct LinearCombination {
    /// Element `k` lists coefficient `k` of every weight, so that reductions can be delayed.
    coefficients: [Vec<Val>; EXTENSION_DEGREE],
}

impl LinearCombination {
    pub fn new(weights: &[Challenge]) -> Self {
        let get_coefficient = |weight: &Challenge, index: usize| -> Val {
            weight.as_basis_coefficients_slice()[index]
        };
        let coefficients = array::from_fn(|index| {
            weights.iter().map(|weight| get_coefficient(weight, index)).collect()
        });
        Self { coefficients }
    }

    /// Combines `values`, which has one vector per weight.
    #[inline]
    pub fn apply(&self, values: &[PackedVal]) -> PackedChallenge {
        PackedChallenge::from_basis_coefficients_fn(|index| {
            PackedVal::batched_linear_combination(values, &self.coefficients[index])
        })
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
