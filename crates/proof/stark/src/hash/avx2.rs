//! Poseidon2's partial rounds on the 32-bit lanes of AVX2, with a fifth fewer instructions than the
//! library's.
//!
//! A partial round maps element `i` to `d_i * s_i + sum`. For a pair `(a, b)` with entries `d` and
//! `-d`, the total `t = a + b` therefore obeys `t[n + 1] = d^2 * t[n - 1] + 2 * sum[n]`, and `a - b`
//! is `d * t[n - 1]`. The sum needs only the totals, so a pair costs one update a round instead of two.
//!
//! Safety: the module is compiled only for targets that have these instructions, and none of them
//! accesses memory. A `PackedVal` is one register of Montgomery forms below `P`.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::array;
use std::mem::transmute;
use std::sync::LazyLock;

use p3_field::{Field, PrimeCharacteristicRing, PrimeField32};
use p3_koala_bear::{
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_FINAL as FINAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_INITIAL as INITIAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_INTERNAL as PARTIAL_CONSTANTS, KoalaBearParameters,
    Poseidon2ExternalLayerKoalaBear,
};
use p3_monty_31::PackedMontyField31AVX2;
use p3_poseidon2::{ExternalLayer, ExternalLayerConstants, ExternalLayerConstructor};
use p3_symmetric::Permutation;

use super::pairs::{PAIRS, list_pair_factors};
use super::{Poseidon2, WIDTH};
use crate::config::{PackedVal, Val};

const P: i32 = Val::ORDER_U32 as i32;

type FullRounds = Poseidon2ExternalLayerKoalaBear<WIDTH>;

struct Constants {
    full_rounds: FullRounds,
    /// The `d` of each pair, and its inverse.
    factors: [Val; 6],
    inverses: [Val; 6],
}

static CONSTANTS: LazyLock<Constants> = LazyLock::new(|| {
    let constants = ExternalLayerConstants::new(INITIAL_CONSTANTS.into(), FINAL_CONSTANTS.into());
    let factors = list_pair_factors();
    let inverses = factors.map(|factor| factor.inverse());
    Constants { full_rounds: FullRounds::new_from_constants(constants), factors, inverses }
});

impl Permutation<[PackedMontyField31AVX2<KoalaBearParameters>; WIDTH]> for Poseidon2 {
    fn permute_mut(&self, state: &mut [PackedVal; WIDTH]) {
        let constants = &*CONSTANTS;
        ExternalLayer::<_, WIDTH, 3>::permute_state_initial(&constants.full_rounds, state);
        apply_partial_rounds(state, constants);
        ExternalLayer::<_, WIDTH, 3>::permute_state_terminal(&constants.full_rounds, state);
    }
}

/// During the rounds, a pair's slots hold its last two totals.
fn apply_partial_rounds(state: &mut [PackedVal; WIDTH], constants: &Constants) {
    for pair in 0..PAIRS[0].len() {
        let (a, b) = (state[PAIRS[0][pair]], state[PAIRS[1][pair]]);
        state[PAIRS[0][pair]] = a + b;
        state[PAIRS[1][pair]] = (a - b) * constants.inverses[pair];
    }
    for &[first, second] in PARTIAL_CONSTANTS.as_chunks().0 {
        apply_partial_round::<0>(state, first);
        apply_partial_round::<1>(state, second);
    }
    for pair in 0..PAIRS[0].len() {
        let difference = state[PAIRS[1][pair]] * constants.factors[pair];
        let a = (state[PAIRS[0][pair]] + difference).halve();
        (state[PAIRS[0][pair]], state[PAIRS[1][pair]]) = (a, a - difference);
    }
}

/// The current totals are in `PAIRS[SLOT]`. Overwrites the older ones.
#[inline(always)]
fn apply_partial_round<const SLOT: usize>(state: &mut [PackedVal; WIDTH], constant: Val) {
    let head = (state[0] + constant).cube();
    let [a, b, c, d, e, f] = array::from_fn(|pair| state[PAIRS[SLOT][pair]]);
    let tail = ((a + b) + (c + d)) + ((e + f) + (state[1] + state[2]) + state[14]);
    let sum = tail + head;
    state[0] = tail - head;
    state[1] += sum;
    state[2] = state[2].double() + sum;
    state[14] = add_signed(sum, negate(divide::<4>(state[14])));
    let (sum, [a, b, c, d, e, f]) = (sum.double(), PAIRS[1 - SLOT]);
    state[a] = add_signed(sum, divide::<2>(state[a]));
    state[b] = (multiply::<3, 28>(state[b]) + state[b]) + sum;
    state[c] = multiply::<4, 27>(state[c]) + sum;
    state[d] = add_signed(sum, divide::<16>(state[d]));
    state[e] = add_signed(sum, divide::<6>(state[e]));
    state[f] = add_signed(sum, divide::<24>(reduce(divide::<24>(state[f]), P)));
}

/// Returns `value / 2^BITS` between `-P` and `P`, from `1 / 2^BITS = -(P - 1) / 2^BITS`. `BITS` is at
/// most 24.
#[inline(always)]
fn divide<const BITS: i32>(value: PackedVal) -> __m256i {
    unsafe {
        let value = transmute::<PackedVal, __m256i>(value);
        let low = _mm256_and_si256(value, _mm256_set1_epi32((1 << BITS) - 1));
        let product = _mm256_mullo_epi32(low, _mm256_set1_epi32(P >> BITS));
        _mm256_sub_epi32(_mm256_srli_epi32::<BITS>(value), product)
    }
}

/// Returns `value * 2^BITS`. `BITS` is at most 6, and `REST` is `31 - BITS`.
#[inline(always)]
fn multiply<const BITS: i32, const REST: i32>(value: PackedVal) -> PackedVal {
    unsafe {
        let value = transmute::<PackedVal, __m256i>(value);
        let multiple = _mm256_mullo_epi32(_mm256_srli_epi32::<REST>(value), _mm256_set1_epi32(P));
        // The difference is below 2^31 + 2^(24 + BITS), and so below `2 * P`.
        reduce(_mm256_sub_epi32(_mm256_slli_epi32::<BITS>(value), multiple), -P)
    }
}

#[inline(always)]
fn negate(value: __m256i) -> __m256i {
    unsafe { _mm256_sub_epi32(_mm256_setzero_si256(), value) }
}

/// Requires `-P < addend < P`. Its sign shows on which side the sum can leave the range.
#[inline(always)]
fn add_signed(value: PackedVal, addend: __m256i) -> PackedVal {
    unsafe {
        let sum = _mm256_add_epi32(transmute::<PackedVal, __m256i>(value), addend);
        let corrected = _mm256_sub_epi32(sum, _mm256_sign_epi32(_mm256_set1_epi32(P), addend));
        transmute::<__m256i, PackedVal>(_mm256_min_epu32(sum, corrected))
    }
}

/// Returns whichever of `value` and `value + correction` is from 0 to `P - 1`. One of them must be.
#[inline(always)]
fn reduce(value: __m256i, correction: i32) -> PackedVal {
    unsafe {
        let corrected = _mm256_add_epi32(value, _mm256_set1_epi32(correction));
        transmute::<__m256i, PackedVal>(_mm256_min_epu32(value, corrected))
    }
}
