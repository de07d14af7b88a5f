//! LogUp by GKR: the fractions `count / fingerprint` of all messages, added in a binary tree, sum to
//! zero. A parent is `(n0 * d1 + n1 * d0) / (d0 * d1)`, and no level is committed.

use super::{Channel, verify_sumcheck};
use crate::element::{Element, add_fractions, interpolate_line, sum_products};
use crate::key::BusPoint;
use crate::point::{GROUP_VARIABLE_COUNT, MIN_VARIABLE_COUNT, tabulate_equality};
use crate::{Check, VerifyError, VerifyingKey};

/// Returns a point, and the claimed `numerator + denominator_weight * (denominator - 1)` of the
/// leaves at it.
pub fn verify_buses<E: Element>(
    key: &VerifyingKey,
    channel: &mut impl Channel<Element = E>,
) -> Result<(BusPoint<E>, E), VerifyError> {
    let fingerprint =
        key.create_fingerprint(channel.sample_challenge(), channel.sample_challenge());
    let numerators = channel.receive_elements(1 << MIN_VARIABLE_COUNT)?;
    let denominators = channel.receive_elements(1 << MIN_VARIABLE_COUNT)?;
    let fractions = numerators.iter().zip(&denominators).map(|(&n, &d)| [n, d]);
    // A zero denominator would pass, but the layers below show that each is a product of fingerprints.
    let [total, _] = fractions.fold([E::zero(), E::one()], add_fractions);
    channel.check_equal(total, E::zero(), Check::BusBalance)?;

    let mut point = channel.sample_point(MIN_VARIABLE_COUNT);
    let weights = tabulate_equality(&point);
    let mut fraction = [numerators, denominators].map(|values| sum_products(&weights, &values));
    while point.len() < key.get_bus_variable_count() {
        let weight = channel.sample_challenge();
        let combine = |[numerator, denominator]: [E; 2]| weight.mul_add(denominator, numerator);
        let claim = verify_sumcheck(channel, 2, &mut point, combine(fraction))?;
        let values = channel.receive_elements(4)?;
        let (low, high) = ([values[0], values[1]], [values[2], values[3]]);
        channel.check_equal(claim, combine(add_fractions(low, high)), Check::BusLayer)?;
        let side = channel.sample_challenge();
        point.insert(GROUP_VARIABLE_COUNT, side);
        fraction = [0, 1].map(|part| interpolate_line(low[part], high[part], side));
    }
    let denominator_weight = channel.sample_challenge();
    let claim = denominator_weight.mul_add(fraction[1] - E::one(), fraction[0]);
    Ok((BusPoint { fingerprint, point, denominator_weight }, claim))
}
