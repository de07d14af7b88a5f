//! Forgeries that run Poseidon2 backwards. Anyone can compute children for a truncated permutation.

use std::array;

use p3_field::{Field, PrimeCharacteristicRing, PrimeField32};
use p3_koala_bear::{
    GenericPoseidon2LinearLayersKoalaBear as LinearLayers,
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_FINAL as FINAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_INITIAL as INITIAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_INTERNAL as PARTIAL_CONSTANTS,
};
use p3_poseidon2::GenericPoseidon2LinearLayers;
use silverbrook_stark::Val;
use silverbrook_stark::hash::{DIGEST_LENGTH, Digest, WIDTH, compress, decode_state_root};
use silverbrook_state::layout::hash_pair;

use super::{HISTORY, check_chain, create_range_slot};
use crate::KEY_SET;

type State = [Val; WIDTH];

/// Returns the input for which the linear `layer` yields `output`, by Gauss-Jordan elimination.
fn invert_layer(layer: fn(&mut State), output: State) -> State {
    let mut pairs: [[State; 2]; WIDTH] = array::from_fn(|index| {
        let input = array::from_fn(|other| Val::from_bool(other == index));
        let mut image = input;
        layer(&mut image);
        [input, image]
    });
    for index in 0..WIDTH {
        let pivot_index = (index..WIDTH).find(|&other| !pairs[other][1][index].is_zero()).unwrap();
        pairs.swap(index, pivot_index);
        let scale = pairs[index][1][index].inverse();
        let pivot = pairs[index].map(|state| state.map(|element| element * scale));
        for pair in &mut pairs {
            let factor = pair[1][index];
            let terms = pair.as_flattened_mut().iter_mut().zip(pivot.as_flattened());
            terms.for_each(|(element, &term)| *element -= factor * term);
        }
        pairs[index] = pivot;
    }
    array::from_fn(|index| pairs.iter().zip(output).map(|(pair, x)| pair[0][index] * x).sum())
}

fn invert_permutation(mut state: State) -> State {
    let cube_root_exponent = (2 * u64::from(Val::ORDER_U32) - 1) / 3;
    let invert_sbox = |output: Val, constant: Val| output.exp_u64(cube_root_exponent) - constant;
    let invert_full_round = |state, constants: &State| {
        let state = invert_layer(LinearLayers::external_linear_layer, state);
        array::from_fn(|index| invert_sbox(state[index], constants[index]))
    };
    state = FINAL_CONSTANTS.iter().rfold(state, invert_full_round);
    for &constant in PARTIAL_CONSTANTS.iter().rev() {
        state = invert_layer(LinearLayers::internal_linear_layer, state);
        state[0] = invert_sbox(state[0], constant);
    }
    state = INITIAL_CONSTANTS.iter().rfold(state, invert_full_round);
    invert_layer(LinearLayers::external_linear_layer, state)
}

/// Returns two digests that [`compress`] maps to `parent`.
fn forge_children(parent: Digest) -> [Digest; 2] {
    let output = array::from_fn(|index| parent.get(index).copied().unwrap_or_default());
    let input = invert_permutation(output);
    let children = [0, DIGEST_LENGTH].map(|start| array::from_fn(|index| input[start + index]));
    assert_eq!(compress(children[0], children[1]), parent);
    children
}

/// The leaves of the state tree are raw balances, so a preimage would be a forged account.
#[test]
fn inversion_yields_no_preimage_in_the_state_tree() {
    let root = decode_state_root(&HISTORY.0.state.root()).unwrap();
    assert_ne!(hash_pair(forge_children(root)), root);
}

/// The path alone does not show that a key is in the set. The openings under the key do, because
/// they extend the path to a sponge output.
#[test]
fn key_from_an_inverted_path_has_no_openings() {
    let mut child = create_range_slot();
    let path = &mut child.key;
    (path.key, path.index) = (KEY_SET.get_root(), 0);
    for sibling in path.siblings.iter_mut().rev() {
        [path.key, *sibling] = forge_children(path.key);
    }
    let checks = check_chain(&[&child], &[0]);
    assert!(!checks.contains(&"key set") && checks.contains(&"Merkle root"), "{checks:?}");
}
