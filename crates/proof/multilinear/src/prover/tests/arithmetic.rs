//! The vector arithmetic and the closed forms agree with the library and with their definitions.

use p3_field::{BasedVectorSpace, Field};
use silverbrook_stark::Challenge;

use super::super::vector::{ExtensionVector, GROUP_SIZE, Multiplier, Vector};
use super::*;
use crate::element::sum_products;
use crate::point::{Weights, tabulate_equality};

#[test]
fn vector_products_of_extreme_coefficients_equal_the_library_products() {
    // The last two have the smallest and the largest Montgomery forms.
    let unit = Val::TWO.exp_u64(32).inverse();
    let extremes = [Val::ZERO, Val::NEG_ONE, unit, -unit];
    let create_value = |seed: usize| {
        Challenge::from_basis_coefficients_fn(|index| extremes[seed >> (2 * index) & 3])
    };
    let values: Vec<_> = (0..1 << 10).map(create_value).collect();
    for (lanes, &factor) in itertools::iproduct!(values.chunks(GROUP_SIZE), &values) {
        let vector = ExtensionVector::from_lanes(lanes);
        let scaled = vector.scale(&Multiplier::new(factor));
        let results = [vector * ExtensionVector::broadcast(factor), scaled, vector.square()];
        for (lane, &value) in lanes.iter().enumerate() {
            let expected = [value * factor, value * factor, value * value];
            assert_eq!(results.map(|result| result.get_lane(lane)), expected);
        }
    }
}

#[test]
fn successor_weights_are_those_of_the_point_rotated_within_each_block() {
    let coordinates: Vec<_> = Iterator::collect(Challenge::GENERATOR.powers().skip(9).take(12));
    let (point, target) = coordinates.split_at(6);
    for log_height in 1..=point.len() {
        let mut weights = tabulate_equality(point);
        weights.chunks_mut(1 << log_height).for_each(|block| block.rotate_right(1));
        let actual = Weights::Successor { point: point.to_vec(), log_height }.evaluate(target);
        assert_eq!(actual, sum_products(&weights, &tabulate_equality(target)));
    }
}
