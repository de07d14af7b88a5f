//! The witness of the hash sumchecks: the S-box inputs of every round of Poseidon2.

use p3_field::PrimeCharacteristicRing;
use p3_poseidon2::GenericPoseidon2LinearLayers;
use silverbrook_stark::hash::WIDTH;
use silverbrook_stark::lanes::{prefetch, prefetch_slice};
use silverbrook_stark::{PackedVal, Val};

use super::matrix::Matrix;
use super::vector::{BaseVector, GROUP_SIZE, REGISTER_COUNT};
use crate::poseidon2::{FINAL_CONSTANTS, INITIAL_CONSTANTS, LinearLayers, PARTIAL_CONSTANTS};
use crate::table::CompiledTable;

/// One state per SIMD register of a [`BaseVector`].
type States = [[PackedVal; WIDTH]; REGISTER_COUNT];

/// Returns one matrix per round. Row `i` has hash `i mod hash_count` of a group of the table.
pub fn generate_round_inputs(
    table: &CompiledTable,
    cells: &Matrix<BaseVector>,
) -> Vec<Matrix<BaseVector>> {
    let hash_count = table.hash_inputs.len();
    let get_input = |index: usize| {
        &cells.get_row(index / hash_count)[table.hash_inputs[index % hash_count]..][..WIDTH]
    };
    // The last row stands for all later ones only if the hashes of a padding row are equal.
    let mut length = hash_count * cells.get_length();
    if (length - hash_count..length).any(|index| get_input(index) != get_input(length - 1)) {
        length = (hash_count << table.log_height) / GROUP_SIZE;
    }
    let widths = [
        &[WIDTH; INITIAL_CONSTANTS.len()][..],
        &[1; PARTIAL_CONSTANTS.len()],
        &[WIDTH; FINAL_CONSTANTS.len()],
    ];
    Matrix::generate_each(&widths.concat(), length, 1500, |index, rounds| {
        prefetch_slice(get_input(index + 1));
        push_round_inputs(get_input(index), rounds);
    })
}

fn push_round_inputs(input: &[BaseVector], rounds: &mut [Vec<BaseVector>]) {
    let mut states: States = [[PackedVal::ZERO; WIDTH]; _];
    for (register, state) in states.iter_mut().enumerate() {
        state.iter_mut().zip(input).for_each(|(element, input)| *element = input.0[register]);
        LinearLayers::external_linear_layer(state);
    }
    let (initial_rounds, rounds) = rounds.split_at_mut(INITIAL_CONSTANTS.len());
    let (partial_rounds, final_rounds) = rounds.split_at_mut(PARTIAL_CONSTANTS.len());
    for (cells, constants) in initial_rounds.iter_mut().zip(&INITIAL_CONSTANTS) {
        push_sbox_inputs(&mut states, constants, cells);
        finish_full_round(&mut states);
    }
    for (cells, constant) in partial_rounds.iter_mut().zip(PARTIAL_CONSTANTS) {
        push_sbox_inputs(&mut states, &[constant], cells);
        for state in &mut states {
            state[0] = state[0].cube();
            LinearLayers::internal_linear_layer(state);
        }
    }
    for (round, (cells, constants)) in final_rounds.iter_mut().zip(&FINAL_CONSTANTS).enumerate() {
        if round > 0 {
            finish_full_round(&mut states);
        }
        push_sbox_inputs(&mut states, constants, cells);
    }
}

/// Adds `constants` to the first elements of `states`, and appends the sums to `cells`.
#[inline(always)]
fn push_sbox_inputs(states: &mut States, constants: &[Val], cells: &mut Vec<BaseVector>) {
    cells.extend(constants.iter().enumerate().map(|(index, &constant)| {
        let mut vector = BaseVector::ZERO;
        for (register, state) in vector.0.iter_mut().zip(&mut *states) {
            state[index] += constant;
            *register = state[index];
        }
        vector
    }));
    // The next row's stores would otherwise wait for memory.
    cells.spare_capacity_mut().iter().take(constants.len()).for_each(prefetch);
}

#[inline(always)]
fn finish_full_round(states: &mut States) {
    for state in states {
        state.iter_mut().for_each(|element| *element = element.cube());
        LinearLayers::external_linear_layer(state);
    }
}
