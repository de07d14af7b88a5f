//! Poseidon2 of one state, with its 16 elements across the lanes of two registers.
//!
//! A transcript is a chain of about 2,000 permutations, so only their latency matters.
//!
//! A lane holds its element times the radix, which the S-box preserves. An S-box output is below 2^32,
//! the external layer multiplies by at most 35, and every S-box input is below 2^39.

use std::array;
use std::sync::LazyLock;

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use p3_koala_bear::{
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_FINAL as FINAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_INITIAL as INITIAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_INTERNAL as PARTIAL_CONSTANTS,
};
use p3_symmetric::Permutation;

use super::ifma::{Factor, LaneFactors, Lanes, Offset, P, RADIX_BITS};
use super::{Poseidon2, WIDTH, compute_internal_diagonal};
use crate::config::Val;

/// Elements 0 to 7, then elements 8 to 15.
type State = [Lanes; 2];

struct Constants {
    initial: [State; 4],
    /// Each has `4 * P` added, so that an S-box output can be subtracted. The last is zero.
    partial: [u64; PARTIAL_CONSTANTS.len() + 1],
    terminal: [State; 4],
    diagonal: [LaneFactors; 2],
    entry: Factor,
    fifteen: Factor,
    exit: Factor,
}

static CONSTANTS: LazyLock<Constants> = LazyLock::new(|| {
    let (radix, input_scale) = (Val::TWO.exp_u64(RADIX_BITS), Val::TWO.exp_u64(32));
    let rescale = |constant: Val| u64::from((constant * radix).as_canonical_u32());
    let load_round = |constants: [Val; WIDTH]| {
        [0, 8].map(|first| Lanes::from_array(array::from_fn(|i| rescale(constants[first + i]))))
    };
    let diagonal = compute_internal_diagonal().map(|entry| Factor::new(entry * radix));
    Constants {
        initial: INITIAL_CONSTANTS.map(load_round),
        partial: array::from_fn(|round| {
            4 * P + rescale(PARTIAL_CONSTANTS.get(round).copied().unwrap_or_default())
        }),
        terminal: FINAL_CONSTANTS.map(load_round),
        diagonal: [0, 8].map(|first| LaneFactors::new(array::from_fn(|i| diagonal[first + i]))),
        entry: Factor::new(radix.square() / input_scale),
        fifteen: Factor::new(Val::new(15) * radix),
        exit: Factor::new(input_scale),
    }
});

impl Permutation<[Val; WIDTH]> for Poseidon2 {
    fn permute_mut(&self, values: &mut [Val; WIDTH]) {
        let constants = &*CONSTANTS;
        // `multiply` requires lanes that are not zero.
        let enter = |half: Lanes| (half + Lanes::splat(P)).multiply(constants.entry);
        let [low, high] = Lanes::widen(*values);
        let mut state = apply_external_layer([enter(low), enter(high)]);
        for round in &constants.initial {
            state = apply_full_round(state, round);
        }
        state = apply_partial_rounds(state, constants);
        for round in &constants.terminal {
            state = apply_full_round(state, round);
        }
        *values =
            Lanes::narrow([state[0].multiply(constants.exit), state[1].multiply(constants.exit)]);
    }
}

#[inline(always)]
fn apply_full_round([low, high]: State, constants: &State) -> State {
    let inputs = [low + constants[0], high + constants[1]];
    apply_external_layer(Lanes::cube_each(inputs, &[Offset::ZERO; 2]))
}

#[inline(always)]
fn apply_external_layer([low, high]: State) -> State {
    let (low, high) = (mix_groups(low), mix_groups(high));
    let sums = low + high;
    let swapped = sums.swap_groups();
    [low + sums + swapped, high + sums + swapped]
}

/// Multiplies both groups of four lanes by the circulant matrix with first row (2, 3, 1, 1).
#[inline(always)]
fn mix_groups(first: Lanes) -> Lanes {
    let [second, third, fourth] = first.rotate_groups();
    (first + first + second) + (second + second) + (third + fourth)
}

/// `head` is element 0 and `tail` the sum of the others, each in every lane. The next `tail` follows
/// from the products, which do not depend on this round's S-box, so only the S-boxes form a chain.
/// `tail` stays below 2^37, and every element below 2^38.
#[inline(always)]
fn apply_partial_rounds([mut low, mut high]: State, constants: &Constants) -> State {
    let mut head = low.broadcast_first() + Lanes::splat(constants.partial[0]);
    let mut tail = (low.replace_first(Lanes::splat(0)) + high).sum_lanes();
    for &next_constant in &constants.partial[1..] {
        let [cube] = Lanes::cube_each([head], &[Offset::ZERO]);
        head = (tail + Lanes::splat(next_constant)).subtract(cube);
        let (sum, scaled_tail) = (tail + cube, tail.multiply(constants.fifteen));
        low = low.multiply_lanes(&constants.diagonal[0]).replace_first(Lanes::splat(0));
        high = high.multiply_lanes(&constants.diagonal[1]);
        tail = cube.multiply_small(15, (low + high).sum_lanes() + scaled_tail);
        (low, high) = (low + sum, high + sum);
    }
    [low.replace_first(head), high]
}
