//! The first two rounds of a sumcheck over cubes, from one pass in the base field.
//!
//! A *quad* is four consecutive rows, which differ in the first two variables `X` and `Y`. Its cube has
//! 16 coefficients. Computing those takes half the instructions of one round in the extension field.

use silverbrook_stark::product_sum::MAX_GROUP_LENGTH;
use silverbrook_stark::{Challenge, Val};

use super::sum::ExtensionSum;
use super::sumcheck::Rounds;
use super::vector::{BaseVector, ExtensionVector, GROUP_SIZE, Vector, fill_array};
use crate::element::{Element, evaluate_polynomial, interpolate_line, sum_elements};

/// Coefficients by the power of `X`, then by that of `Y`. The constant is irrelevant.
pub type QuadPolynomial = [[Challenge; 4]; 4];

/// The powers of `X` and `Y`, and the multinomial factor, of each result of [`cube_quad`].
const MONOMIALS: [(usize, usize, u32); 15] = [
    (1, 0, 3),
    (2, 0, 3),
    (3, 0, 1),
    (0, 1, 3),
    (1, 1, 3),
    (2, 1, 3),
    (3, 1, 3),
    (0, 2, 3),
    (1, 2, 3),
    (2, 2, 3),
    (3, 2, 3),
    (0, 3, 1),
    (1, 3, 3),
    (2, 3, 3),
    (3, 3, 1),
];

/// A weighted sum of the cubes of quads, in the order of [`MONOMIALS`].
pub struct CubeSum([ExtensionSum; MONOMIALS.len()]);

impl CubeSum {
    pub const ZERO: Self = Self([ExtensionSum::ZERO; _]);

    /// Adds the cube of `get_quad(i)` times lane `i` of `weights`, for every lane.
    #[inline(always)]
    pub fn add_cubes(
        &mut self,
        weights: &ExtensionVector,
        get_quad: impl Fn(usize) -> [BaseVector; 4],
    ) {
        let mut terms = [[BaseVector::ZERO; MAX_GROUP_LENGTH]; MONOMIALS.len()];
        for first in (0..GROUP_SIZE).step_by(MAX_GROUP_LENGTH) {
            for offset in 0..MAX_GROUP_LENGTH {
                let cube = cube_quad(get_quad(first + offset));
                terms.iter_mut().zip(cube).for_each(|(terms, term)| terms[offset] = term);
            }
            for (sum, terms) in self.0.iter_mut().zip(&terms) {
                sum.add_multiples(terms, |row, offset| weights.0[row].as_lanes()[first + offset]);
            }
        }
    }

    pub fn reduce(&self, rounds: &Rounds) -> QuadPolynomial {
        let mut polynomial = QuadPolynomial::default();
        for (sum, (x, y, factor)) in self.0.iter().zip(MONOMIALS) {
            polynomial[x][y] = rounds.sum_lanes(&sum.reduce()) * Val::new(factor);
        }
        polynomial
    }
}

/// Binds `X` and `Y` in the sum of `polynomials`, which has `eq` of all other variables as weights.
pub fn prove_two_rounds(rounds: &mut Rounds, polynomials: &[QuadPolynomial]) {
    let sum: QuadPolynomial = std::array::from_fn(|x| {
        std::array::from_fn(|y| sum_elements(polynomials.iter().map(|it| it[x][y])))
    });
    let old_y = rounds.get_unbound_point()[1];
    let first = [1, 2, 3].map(|x| interpolate_line(sum[x][0], sum_elements(sum[x]), old_y));
    rounds.bind_variable(&[first]);
    let new_x = rounds.get_last_challenge();
    rounds.bind_variable(&[[1, 2, 3].map(|y| evaluate_polynomial(&sum.map(|it| it[y]), new_x))]);
}

/// Returns the coefficients of 1, `X`, `Y` and `XY` in the multilinear extension of a quad.
#[inline(always)]
pub fn expand_quad<T: Element>([first, second, third, fourth]: [T; 4]) -> [T; 4] {
    let slope = second - first;
    [first, slope, third - first, fourth - third - slope]
}

/// Returns the terms of `(a + bX + cY + dXY)^3`, with 21 multiplications.
#[inline(always)]
fn cube_quad(quad: [BaseVector; 4]) -> [BaseVector; MONOMIALS.len()] {
    let [a, b, c, d] = expand_quad(quad);
    let [aa, bb, cc, dd] = fill_array!(BaseVector::ZERO, |index| [a, b, c, d][index].square());
    let (ad, bc) = (a * d, b * c);
    let (outer, inner) = (ad + bc + bc, ad + bc + ad);
    [
        aa * b,
        bb * a,
        bb * b,
        aa * c,
        outer * a,
        inner * b,
        bb * d,
        cc * a,
        inner * c,
        outer * d,
        dd * b,
        cc * c,
        cc * d,
        dd * c,
        dd * d,
    ]
}
