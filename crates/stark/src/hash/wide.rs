//! Poseidon2 on the 64-bit lanes of [`super::ifma`]. Hashing is most of the prover's time.
//!
//! Magnitudes: a product is below 2^32, the external layer multiplies by at most 35, and every
//! value stays below 2^39, which leaves three bits of margin for `Lanes::cube`.
//!
//! Scales: a lane holds its element times a constant. Each S-box maps the scale `s` to
//! `s^3 / radix^2`. The input has scale 2^32; after the initial rounds it is changed to the radix,
//! which the S-box preserves, and at the end it is changed back.

use std::array;
use std::sync::LazyLock;

use p3_field::{Field, PrimeCharacteristicRing, PrimeField32};
use p3_koala_bear::{
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_FINAL as FINAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_INITIAL as INITIAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_INTERNAL as PARTIAL_CONSTANTS, KoalaBearParameters,
};
use p3_monty_31::PackedMontyField31AVX512;
use p3_symmetric::Permutation;

use super::ifma::{Factor, Lanes, RADIX_BITS};
use super::{Poseidon2, WIDTH};
use crate::config::{PackedVal, Val};

/// Half of the lanes of a packed state.
type State = [Lanes; WIDTH];

/// The elements whose entries on the internal layer's diagonal are `d` and `-d`, for `d` = 1/2,
/// 3, 4, 2^-8, 1/8 and 2^-24. Elements 0, 1, 2 and 14 have -2, 1, 2 and -1/16.
const PAIRS: [[usize; 6]; 2] = [[3, 4, 5, 9, 10, 11], [6, 7, 8, 12, 13, 15]];

struct Constants {
    initial: [[u64; WIDTH]; 4],
    partial: [u64; PARTIAL_CONSTANTS.len()],
    terminal: [[u64; WIDTH]; 4],
    /// Changes the scale after the initial rounds.
    entry: Factor,
    /// Half of `entry`.
    half_entry: Factor,
    pairs: [PairFactors; 6],
    minus_one_sixteenth: Factor,
    exit: Factor,
}

struct PairFactors {
    /// `entry / (2 * d)`
    entry: Factor,
    /// `d^2`
    square: Factor,
    /// `d`
    exit: Factor,
}

static CONSTANTS: LazyLock<Constants> = LazyLock::new(|| {
    let (radix, packed_scale) = (Val::TWO.exp_u64(RADIX_BITS), Val::TWO.exp_u64(32));
    let rescale = |constant: Val, scale: Val| u64::from((constant * scale).as_canonical_u32());
    let mut scale = packed_scale;
    let initial = INITIAL_CONSTANTS.map(|constants| {
        let scaled = constants.map(|constant| rescale(constant, scale));
        scale = scale.cube() / radix.square();
        scaled
    });
    let entry = radix.square() / scale;
    let invert = |exponent| Val::ONE.div_2exp_u64(exponent);
    let diagonal = [invert(1), Val::new(3), Val::new(4), invert(8), invert(3), invert(24)];
    Constants {
        initial,
        partial: PARTIAL_CONSTANTS.map(|constant| rescale(constant, radix)),
        terminal: FINAL_CONSTANTS.map(|row| row.map(|constant| rescale(constant, radix))),
        entry: Factor::new(entry),
        half_entry: Factor::new(entry.halve()),
        pairs: diagonal.map(|factor| PairFactors {
            entry: Factor::new(entry * factor.double().inverse()),
            square: Factor::new(factor.square() * radix),
            exit: Factor::new(factor * radix),
        }),
        minus_one_sixteenth: Factor::new(-invert(4) * radix),
        exit: Factor::new(packed_scale),
    }
});

impl Permutation<[PackedMontyField31AVX512<KoalaBearParameters>; WIDTH]> for Poseidon2 {
    fn permute_mut(&self, packed: &mut [PackedVal; WIDTH]) {
        let mut states = [[Lanes::splat(0); WIDTH]; 2];
        for (index, &vector) in packed.iter().enumerate() {
            [states[0][index], states[1][index]] = Lanes::split(vector);
        }
        permute_states(&mut states);
        for (index, vector) in packed.iter_mut().enumerate() {
            *vector = Lanes::merge([states[0][index], states[1][index]]);
        }
    }
}

/// Uses one lane of eight, and is still twice as fast as scalar code.
impl Permutation<[Val; WIDTH]> for Poseidon2 {
    fn permute_mut(&self, values: &mut [Val; WIDTH]) {
        let mut states = [values.map(|value| Lanes::splat(value.to_unique_u32().into()))];
        permute_states(&mut states);
        for (value, &lanes) in values.iter_mut().zip(&states[0]) {
            *value = Lanes::merge([lanes; 2]).0[0];
        }
    }
}

/// Permutes one or two states. Inputs and outputs are Montgomery forms below 2^32.
#[inline(always)]
fn permute_states(states: &mut [State]) {
    let constants = &*CONSTANTS;
    for group in states.as_flattened_mut().as_chunks_mut().0 {
        *group = mix_group(*group);
    }
    constants.initial.iter().for_each(|round| apply_full_round::<true>(states, round));
    apply_partial_rounds(states, constants);
    apply_full_round::<false>(states, &constants.terminal[0]);
    constants.terminal[1..].iter().for_each(|round| apply_full_round::<true>(states, round));
    for state in states {
        let sums = sum_columns(state);
        for (index, element) in state.iter_mut().enumerate() {
            *element = (*element + sums[index % 4]).multiply(constants.exit);
        }
    }
}

/// The external layer is [`mix_group`] followed by the addition of [`sum_columns`]. A round starts
/// with the second step of the preceding layer, if `ADD_SUMS`, and ends with the first of its own.
#[inline(never)]
fn apply_full_round<const ADD_SUMS: bool>(states: &mut [State], constants: &[u64; WIDTH]) {
    for state in states {
        let sums = if ADD_SUMS { sum_columns(state) } else { [Lanes::splat(0); 4] };
        for (group, constants) in state.as_chunks_mut().0.iter_mut().zip(constants.chunks(4)) {
            for index in 0..4 {
                group[index] = (group[index] + sums[index] + Lanes::splat(constants[index])).cube();
            }
            *group = mix_group(*group);
        }
    }
}

/// Multiplies by the circulant matrix with first row (2, 3, 1, 1).
#[inline(always)]
fn mix_group([a, b, c, d]: [Lanes; 4]) -> [Lanes; 4] {
    let (low, high) = (a + b, c + d);
    let sum = low + high;
    let (with_b, with_d) = (sum + b, sum + d);
    [with_b + low, with_b + (c + c), with_d + high, with_d + (a + a)]
}

#[inline(always)]
fn sum_columns(state: &State) -> [Lanes; 4] {
    array::from_fn(|i| (state[i] + state[i + 4]) + (state[i + 8] + state[i + 12]))
}

/// A partial round maps element `i` to `d_i * s_i + sum`. For a pair `(a, b)` with entries `d` and
/// `-d`, the mean `m = (a + b) / 2` therefore obeys `m[n + 1] = d^2 * m[n - 1] + sum[n]`, and
/// `(a - b) / 2` is `d * m[n - 1]`. The sum needs only the means, so a pair costs one update a
/// round instead of two. During the rounds a pair's slots hold its last two means.
#[inline(never)]
fn apply_partial_rounds(states: &mut [State], constants: &Constants) {
    let mut tails = [Lanes::splat(0); 2];
    for (state, tail) in states.iter_mut().zip(&mut tails) {
        let sums = sum_columns(state);
        for index in [0, 1, 2, 14] {
            state[index] = (state[index] + sums[index % 4]).multiply(constants.entry);
        }
        for (pair, factors) in constants.pairs.iter().enumerate() {
            let (first, second) = (PAIRS[0][pair], PAIRS[1][pair]);
            let (a, b) = (state[first] + sums[first % 4], state[second] + sums[second % 4]);
            state[first] = (a + b).multiply(constants.half_entry);
            state[second] = a.subtract::<128>(b).multiply(factors.entry);
        }
        state[0] = (state[0] + Lanes::splat(constants.partial[0])).cube();
        *tail = sum_tail(state, PAIRS[0]);
    }
    for next in constants.partial[1..].chunks(2) {
        apply_partial_round::<1>(states, &mut tails, Some(next[0]), constants);
        apply_partial_round::<0>(states, &mut tails, next.get(1).copied(), constants);
    }
    for state in states {
        for (pair, factors) in constants.pairs.iter().enumerate() {
            let (first, second) = (PAIRS[0][pair], PAIRS[1][pair]);
            let (mean, offset) = (state[first], state[second].multiply(factors.exit));
            (state[first], state[second]) = (mean + offset, mean.subtract::<4>(offset));
        }
    }
}

/// Overwrites the older mean of each pair, which is in `PAIRS[SLOT]`. Element 0 has already passed
/// this round's S-box, and passes the next round's here, so that no instruction waits for it.
///
/// By induction a tail is below 2^33, a sum below 3 * 2^32, a mean below 2^34 and element 1, which
/// accumulates every sum, below 2^38. An unreduced tail is then below 2^39.
#[inline(always)]
fn apply_partial_round<const SLOT: usize>(
    states: &mut [State],
    tails: &mut [Lanes],
    next_constant: Option<u64>,
    constants: &Constants,
) {
    let slots = PAIRS[SLOT];
    for (state, tail) in states.iter_mut().zip(tails) {
        let sum = *tail + state[0];
        let head = tail.subtract::<4>(state[0]);
        state[0] = next_constant.map_or(head, |constant| (head + Lanes::splat(constant)).cube());
        state[1] = state[1] + sum;
        state[2] = state[2].shift_left::<1>().reduce() + sum;
        state[14] = state[14].multiply(constants.minus_one_sixteenth) + sum;
        // Small squares are cheaper as shifts, since the multipliers limit the speed.
        state[slots[1]] = (state[slots[1]].shift_left::<3>() + state[slots[1]]).reduce() + sum;
        state[slots[2]] = state[slots[2]].shift_left::<4>().reduce() + sum;
        for pair in [0, 3, 4, 5] {
            state[slots[pair]] = state[slots[pair]].multiply(constants.pairs[pair].square) + sum;
        }
        *tail = sum_tail(state, slots);
    }
}

/// Returns the sum of elements 1 to 15, where `slots` hold the current means.
#[inline(always)]
fn sum_tail(state: &State, [a, b, c, d, e, f]: [usize; 6]) -> Lanes {
    let means = (state[a] + state[b]) + (state[c] + state[d]) + (state[e] + state[f]);
    ((means + (state[1] + state[2])) + (means + state[14])).reduce()
}
