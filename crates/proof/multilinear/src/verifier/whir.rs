//! WHIR (ePrint 2024/1586): checks inner products with a *message*, the combination of the vectors
//! that an oracle's columns encode.
//!
//! The prover commits to the message as the next oracle. Queries to the old oracle become further
//! claims on it, and a sumcheck over its highest variables yields the next column weights.

use super::Channel;
use crate::element::{Element, evaluate_polynomial, interpolate_line, sum_products};
use crate::point::{Weights, tabulate_equality};
use crate::{Check, Oracle, VerifyError};
use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::Val;

/// The inner product of the message with `weights` is `value`.
pub struct Claim<E> {
    pub weights: Weights<E>,
    pub value: E,
}

/// Claims on a message of `variable_count` variables. Claim `i` has the factor `challenge^(i + 1)`.
struct ClaimGroup<E> {
    variable_count: usize,
    claims: Vec<Claim<E>>,
    challenge: E,
}

pub fn verify_claims<E: Element, C: Channel<Element = E>>(
    oracles: &[Oracle],
    channel: &mut C,
    mut root: C::Digest,
    mut column_weights: Vec<E>,
    mut claims: Vec<Claim<E>>,
) -> Result<(), VerifyError> {
    let (mut sum, mut groups, mut final_message) = (E::zero(), Vec::new(), Vec::new());
    let mut point = vec![E::zero(); oracles[0].log_length];
    for (index, oracle) in oracles.iter().enumerate() {
        let (queried_root, next_oracle) = (root, oracles.get(index + 1));
        if next_oracle.is_some() {
            root = channel.receive_root()?;
            // This sample selects one codeword from the list of the new oracle before the queries.
            let weights = Weights::Powers(channel.sample_challenge());
            claims.push(Claim { weights, value: channel.receive_elements(1)?[0] });
        } else {
            final_message = channel.receive_elements(1 << oracle.log_length)?;
        }
        let locate_row = oracle.create_point_map();
        claims.extend(channel.query_oracle(oracle, queried_root)?.iter().map(|row| Claim {
            weights: Weights::Powers(locate_row(&row.index_bits)),
            value: sum_products(&column_weights, &row.values),
        }));
        let group = ClaimGroup {
            variable_count: oracle.log_length,
            claims: std::mem::take(&mut claims),
            challenge: channel.sample_challenge(),
        };
        sum = sum + group.combine_claims(|claim| claim.value);
        groups.push(group);

        let bound = &mut point[next_oracle.map_or(0, |next| next.log_length)..oracle.log_length];
        for coordinate in bound.iter_mut().rev() {
            // The sum `h(0) + h(1)` determines the constant coefficient.
            let coefficients = channel.receive_elements(2)?;
            let constant = (sum - coefficients[0] - coefficients[1]) * Val::ONE.halve();
            *coordinate = channel.sample_challenge();
            sum = evaluate_polynomial(&coefficients, *coordinate).mul_add(*coordinate, constant);
        }
        if next_oracle.is_some() {
            column_weights = tabulate_equality(bound);
        }
    }

    let weight = groups.iter().fold(E::zero(), |total, group| {
        total + group.combine_claims(|claim| claim.weights.evaluate(&point[..group.variable_count]))
    });
    channel.check_equal(sum, weight * evaluate_vector(&final_message, &point), Check::Opening)
}

impl<E: Element> ClaimGroup<E> {
    fn combine_claims(&self, evaluate: impl Fn(&Claim<E>) -> E) -> E {
        let values: Vec<_> = self.claims.iter().map(evaluate).collect();
        evaluate_polynomial(&values, self.challenge) * self.challenge
    }
}

/// Returns the multilinear extension of `values` at the first coordinates of `point`.
fn evaluate_vector<E: Element>(values: &[E], point: &[E]) -> E {
    if let [value] = values {
        return *value;
    }
    let (low, high) = values.split_at(values.len() / 2);
    let coordinate = point[low.len().ilog2() as usize];
    interpolate_line(evaluate_vector(low, point), evaluate_vector(high, point), coordinate)
}
