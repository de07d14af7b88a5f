//! Poseidon2 by GKR: one sumcheck per round carries a claim on the digests back to the inputs.

use silverbrook_stark::Val;
use silverbrook_stark::hash::{DIGEST_LENGTH, WIDTH};

use super::{Channel, verify_sumcheck};
use crate::element::{Element, sum_products};
use crate::point::tabulate_equality;
use crate::poseidon2::{
    FINAL_CONSTANTS, INITIAL_CONSTANTS, PARTIAL_CONSTANTS, SBOX_DEGREE, list_state_weights,
    transpose_external_layer, transpose_internal_layer,
};
use crate::table::CompiledTable;
use crate::{Check, VerifyError};

/// The state after some round, extended to `point` and combined with `weights`, equals `value`.
struct StateClaim<E> {
    point: Vec<E>,
    weights: [E; WIDTH],
    value: E,
}

/// Reduces the digest columns of `row`, the table's claimed value at `point`, to the returned point
/// and the claimed value of the committed columns there.
pub fn verify_hashes<E: Element>(
    table: &CompiledTable,
    channel: &mut impl Channel<Element = E>,
    point: &[E],
    row: &[E],
) -> Result<(Vec<E>, Vec<E>), VerifyError> {
    let variables = table.get_hash_variables();
    let combine_hashes = |selector: &[E], combine: &dyn Fn(usize, usize) -> E| {
        let values =
            table.hash_inputs.iter().enumerate().map(|(hash, &input)| combine(hash, input));
        sum_products(&tabulate_equality(selector), &values.collect::<Vec<_>>())
    };
    let selector = channel.sample_point(variables.len());
    let weights = list_state_weights(channel.sample_challenge(), DIGEST_LENGTH);
    let value = combine_hashes(&selector, &|hash, input| {
        let digest = table.get_committed_width() + hash * DIGEST_LENGTH;
        let weights = &weights[..DIGEST_LENGTH];
        sum_products(weights, &row[digest..]) - sum_products(weights, &row[input..])
    });
    let point = [&point[..variables.start], &selector, &point[variables.start..]].concat();

    let mut claim = StateClaim { point, weights, value };
    FINAL_CONSTANTS
        .iter()
        .rev()
        .try_for_each(|constants| claim.undo_full_round(channel, constants))?;
    PARTIAL_CONSTANTS
        .iter()
        .rev()
        .try_for_each(|&constant| claim.undo_partial_round(channel, constant))?;
    INITIAL_CONSTANTS
        .iter()
        .rev()
        .try_for_each(|constants| claim.undo_full_round(channel, constants))?;

    let weights = transpose_external_layer(claim.weights);
    let selector: Vec<_> = claim.point.drain(variables).collect();
    let row = channel.receive_elements(table.get_committed_width())?;
    let value = combine_hashes(&selector, &|_, input| sum_products(&weights, &row[input..]));
    channel.check_equal(claim.value, value, Check::HashInput)?;
    Ok((claim.point, row))
}

impl<E: Element> StateClaim<E> {
    fn undo_full_round(
        &mut self,
        channel: &mut impl Channel<Element = E>,
        constants: &[Val; WIDTH],
    ) -> Result<(), VerifyError> {
        let value = verify_sumcheck(channel, SBOX_DEGREE, &mut self.point, self.value)?;
        let sbox_inputs = channel.receive_elements(WIDTH)?;
        let cubes: Vec<_> = sbox_inputs.iter().map(|&x| x * x * x).collect();
        let expected = sum_products(&transpose_external_layer(self.weights), &cubes);
        channel.check_equal(value, expected, Check::HashRound)?;
        let state = sbox_inputs.iter().zip(constants).map(|(&x, &constant)| x - constant.into());
        self.weights = list_state_weights(channel.sample_challenge(), WIDTH);
        self.value = sum_products(&self.weights, &state.collect::<Vec<_>>());
        Ok(())
    }

    /// The other 15 elements pass through unchanged. The claim on them is what the S-box leaves, so
    /// they keep their weights, and only the S-box input needs a fresh one.
    fn undo_partial_round(
        &mut self,
        channel: &mut impl Channel<Element = E>,
        constant: Val,
    ) -> Result<(), VerifyError> {
        let value = verify_sumcheck(channel, SBOX_DEGREE, &mut self.point, self.value)?;
        let x = channel.receive_elements(1)?[0];
        self.weights = transpose_internal_layer(self.weights);
        let remainder = value - self.weights[0] * x * x * x;
        self.weights[0] = channel.sample_challenge();
        self.value = self.weights[0].mul_add(x - constant.into(), remainder);
        Ok(())
    }
}
