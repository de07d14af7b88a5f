//! Poseidon2 as layers, which the proof walks from the output to the input.

use std::array;
use std::sync::LazyLock;

use p3_field::PrimeCharacteristicRing;
pub use p3_koala_bear::GenericPoseidon2LinearLayersKoalaBear as LinearLayers;
pub use p3_koala_bear::{
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_FINAL as FINAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_INITIAL as INITIAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_INTERNAL as PARTIAL_CONSTANTS,
};
use silverbrook_stark::Val;
use silverbrook_stark::hash::{WIDTH, compute_internal_diagonal};

use crate::element::{Element, list_powers, sum_elements};

pub const SBOX_DEGREE: usize = 3;
pub const ROUND_COUNT: usize =
    INITIAL_CONSTANTS.len() + PARTIAL_CONSTANTS.len() + FINAL_CONSTANTS.len();

static DIAGONAL: LazyLock<[Val; WIDTH]> = LazyLock::new(compute_internal_diagonal);

/// Returns the powers of `challenge` as weights of the first `count` state elements.
pub fn list_state_weights<E: Element>(challenge: E, count: usize) -> [E; WIDTH] {
    let powers = list_powers(challenge, count);
    array::from_fn(|index| powers.get(index).copied().unwrap_or(E::zero()))
}

/// Turns `weights` of the external layer's outputs into weights of its inputs with the same sum.
///
/// The layer multiplies each group of four by the circulant matrix with first row (2, 3, 1, 1), and
/// adds the sum of all groups to each.
pub fn transpose_external_layer<E: Element>(weights: [E; WIDTH]) -> [E; WIDTH] {
    let sums: [E; 4] = array::from_fn(|i| sum_elements(weights[i..].iter().copied().step_by(4)));
    let groups: [[E; 4]; 4] = array::from_fn(|group| {
        let group: [E; 4] = array::from_fn(|i| weights[4 * group + i] + sums[i]);
        let total = sum_elements(group);
        array::from_fn(|i| total + group[i] + group[(i + 3) % 4] * Val::TWO)
    });
    array::from_fn(|index| groups.as_flattened()[index])
}

/// The same for the internal layer, whose matrix is symmetric.
pub fn transpose_internal_layer<E: Element>(weights: [E; WIDTH]) -> [E; WIDTH] {
    let total = sum_elements(weights);
    array::from_fn(|index| weights[index] * DIAGONAL[index] + total)
}
