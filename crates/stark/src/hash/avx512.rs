//! Poseidon2 on several packed states at once, with AVX-512. Hashing is most of the prover's time.
//!
//! The library permutes one state in registers, which leaves execution ports idle at every round
//! boundary. Here each step passes over several independent states in the L1 cache, and the partial
//! rounds use a shorter recurrence. `journal/prover-speed.md` has the measurements.
//!
//! Safety: the module is compiled only for targets that have the instructions, none of which
//! accesses memory. Every function that returns a `PackedVal` documents why it is below `P`.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;
use std::sync::LazyLock;

use p3_field::{Field, PrimeCharacteristicRing, PrimeField32};
use p3_koala_bear::{
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_FINAL as FINAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_EXTERNAL_INITIAL as INITIAL_CONSTANTS,
    KOALABEAR_POSEIDON2_RC_16_INTERNAL as PARTIAL_CONSTANTS,
};

use super::WIDTH;
use crate::config::{PackedVal, Val};

type State = [PackedVal; WIDTH];

const P: i32 = Val::ORDER_U32 as i32;
/// The inverse of `P` modulo 2^32.
const P_INVERSE: i32 = 0x8100_0001_u32 as i32;
/// States per pass.
const GROUP_SIZE: usize = 8;

/// The elements whose entries on the internal layer's diagonal are `d` and `-d`.
const PAIRS: [(usize, usize); 6] = [(3, 6), (4, 7), (5, 8), (9, 12), (10, 13), (11, 15)];
/// For each pair, `d` and `1 / (2 * d)`.
static PAIR_FACTORS: LazyLock<[(Val, Val); 6]> = LazyLock::new(|| {
    let invert = |exponent| Val::ONE.div_2exp_u64(exponent);
    [invert(1), Val::new(3), Val::new(4), invert(8), invert(3), invert(24)]
        .map(|factor| (factor, factor.double().inverse()))
});

pub fn permute_packed_many(states: &mut [State]) {
    for states in states.chunks_mut(GROUP_SIZE) {
        apply_external_layer(states);
        apply_full_rounds(states, &INITIAL_CONSTANTS);
        apply_partial_rounds(states);
        apply_full_rounds(states, &FINAL_CONSTANTS);
    }
}

#[inline(never)]
fn apply_full_rounds(states: &mut [State], rounds: &[[Val; WIDTH]; 4]) {
    for constants in rounds {
        let constants = constants.map(to_negative);
        for state in &mut *states {
            for (element, &constant) in state.iter_mut().zip(&constants) {
                *element = apply_sbox(*element, constant);
            }
        }
        apply_external_layer(states);
    }
}

#[inline(always)]
fn apply_external_layer(states: &mut [State]) {
    // Multiplies by the circulant matrix with first row (2, 3, 1, 1).
    #[inline(always)]
    fn mix_group([a, b, c, d]: [PackedVal; 4]) -> [PackedVal; 4] {
        let (low, high) = (a + b, c + d);
        let sum = low + high;
        let (with_b, with_d) = (sum + b, sum + d);
        [with_b + low, with_b + c.double(), with_d + high, with_d + a.double()]
    }
    for state in states {
        let groups = state.as_chunks().0;
        let (a, b) = (mix_group(groups[0]), mix_group(groups[1]));
        let (c, d) = (mix_group(groups[2]), mix_group(groups[3]));
        for column in 0..4 {
            let sum = (a[column] + b[column]) + (c[column] + d[column]);
            state[column] = a[column] + sum;
            state[column + 4] = b[column] + sum;
            state[column + 8] = c[column] + sum;
            state[column + 12] = d[column] + sum;
        }
    }
}

/// A partial round maps element `i` to `d_i * s_i + sum`. For a pair `(a, b)` with entries `d` and
/// `-d`, the mean `m = (a + b) / 2` therefore obeys `m[n + 1] = d^2 * m[n - 1] + sum[n]`, and
/// `(a - b) / 2` is `d * m[n - 1]`. The sum needs only the means, so a pair costs one update a
/// round instead of two. During the rounds a pair's slots hold its last two means.
#[inline(never)]
fn apply_partial_rounds(states: &mut [State]) {
    let factors = &*PAIR_FACTORS;
    let mut tails = [PackedVal::ZERO; GROUP_SIZE];
    for (state, tail) in states.iter_mut().zip(&mut tails) {
        for (&(first, second), &(_, factor)) in PAIRS.iter().zip(factors) {
            let (a, b) = (state[first], state[second]);
            (state[first], state[second]) = ((a + b).halve(), (a - b) * factor);
        }
        *tail = sum_tail(state, PAIRS.map(|(first, _)| first));
    }
    for &[even, odd] in PARTIAL_CONSTANTS.as_chunks().0 {
        apply_partial_round(states, &mut tails, even, const { get_slots(true) });
        apply_partial_round(states, &mut tails, odd, const { get_slots(false) });
    }
    for state in states {
        for (&(first, second), &(factor, _)) in PAIRS.iter().zip(factors) {
            let (mean, offset) = (state[first], state[second] * factor);
            (state[first], state[second]) = (mean + offset, mean - offset);
        }
    }
}

const fn get_slots(second: bool) -> [usize; 6] {
    if second { [6, 7, 8, 12, 13, 15] } else { [3, 4, 5, 9, 10, 11] }
}

/// Overwrites the older mean of each pair, which is in `slots`.
#[inline(always)]
fn apply_partial_round(
    states: &mut [State],
    tails: &mut [PackedVal; GROUP_SIZE],
    constant: Val,
    slots: [usize; 6],
) {
    let constant = to_negative(constant);
    for state in &mut *states {
        state[0] = apply_sbox(state[0], constant);
    }
    for (state, tail) in states.iter_mut().zip(tails) {
        let sum = *tail + state[0];
        state[0] = *tail - state[0];
        state[1] += sum;
        state[2] = state[2].double() + sum;
        state[14] = sum - divide_by_power_of_two::<4>(state[14]);
        state[slots[0]] = sum + divide_by_power_of_two::<2>(state[slots[0]]);
        state[slots[1]] = sum + multiply_small::<9>(state[slots[1]]);
        state[slots[2]] = sum + multiply_small::<16>(state[slots[2]]);
        state[slots[3]] = sum + divide_by_power_of_two::<16>(state[slots[3]]);
        state[slots[4]] = sum + divide_by_power_of_two::<6>(state[slots[4]]);
        // 2^-24 is -127.
        state[slots[5]] = sum + multiply_small::<{ 127 * 127 }>(state[slots[5]]);
        *tail = sum_tail(state, slots);
    }
}

/// Returns the sum of elements 1 to 15, where `slots` hold the current means.
#[inline(always)]
fn sum_tail(state: &State, [a, b, c, d, e, f]: [usize; 6]) -> PackedVal {
    let means = (state[a] + state[b]) + (state[c] + state[d]) + (state[e] + state[f]);
    (means + (state[1] + state[2])) + (means + state[14])
}

/// Returns the Montgomery form of `value`, minus `P`.
#[inline(always)]
fn to_negative(value: Val) -> i32 {
    value.to_unique_u32() as i32 - P
}

/// Returns `(value + constant)^3` for a constant from [`to_negative`].
///
/// Operands lie in `-P..P`, so each signed Montgomery reduction yields a value in `-P..P`.
#[inline(always)]
fn apply_sbox(value: PackedVal, constant: i32) -> PackedVal {
    unsafe {
        let reduce = |product| {
            let quotient = hide(_mm512_mul_epi32(product, _mm512_set1_epi32(P_INVERSE)));
            _mm512_mul_epi32(quotient, _mm512_set1_epi32(P))
        };
        let get_high = |vector| _mm512_shuffle_epi32::<_MM_PERM_DDBB>(vector);
        let merge_high = |even, odd| _mm512_mask_shuffle_epi32::<_MM_PERM_DDBB>(odd, 0x5555, even);
        let multiply_by_square = |base| {
            let square = _mm512_mul_epi32(base, base);
            _mm512_mul_epi32(hide(get_high(_mm512_sub_epi32(square, reduce(square)))), base)
        };
        let base = _mm512_add_epi32(to_vector(value), _mm512_set1_epi32(constant));
        let (even, odd) = (multiply_by_square(base), multiply_by_square(hide(get_high(base))));
        let (even, odd) =
            (_mm512_sub_epi32(even, reduce(even)), _mm512_sub_epi32(odd, reduce(odd)));
        from_signed(merge_high(even, odd))
    }
}

/// With `value = high * 2^K + low`, the result is `high - low * (P - 1) / 2^K`, in `-P..P`.
#[inline(always)]
fn divide_by_power_of_two<const K: u32>(value: PackedVal) -> PackedVal {
    unsafe {
        let low = _mm512_and_si512(to_vector(value), _mm512_set1_epi32((1 << K) - 1));
        let product = _mm512_mullo_epi32(low, _mm512_set1_epi32((P - 1) >> K));
        from_signed(_mm512_sub_epi32(_mm512_srli_epi32::<K>(to_vector(value)), product))
    }
}

/// Multiplies by `FACTOR < 2^14`. The quotient by `P` is estimated in single precision with an
/// error below 2^-8 and rounded to nearest, which leaves a remainder in `-P..P`.
#[inline(always)]
fn multiply_small<const FACTOR: i32>(value: PackedVal) -> PackedVal {
    unsafe {
        let ratio = _mm512_set1_ps((f64::from(FACTOR) / f64::from(P)) as f32);
        let quotient =
            _mm512_cvtps_epi32(_mm512_mul_ps(_mm512_cvtepi32_ps(to_vector(value)), ratio));
        let product = _mm512_mullo_epi32(to_vector(value), _mm512_set1_epi32(FACTOR));
        from_signed(_mm512_sub_epi32(product, _mm512_mullo_epi32(quotient, _mm512_set1_epi32(P))))
    }
}

#[inline(always)]
fn to_vector(value: PackedVal) -> __m512i {
    unsafe { transmute(value) }
}

/// Takes Montgomery forms in `-P..P`. Of `x` and `x + P`, the smaller as unsigned is in `0..P`.
#[inline(always)]
fn from_signed(vector: __m512i) -> PackedVal {
    unsafe { transmute(_mm512_min_epu32(vector, _mm512_add_epi32(vector, _mm512_set1_epi32(P)))) }
}

/// Stops the compiler from merging two 32-bit multiplications into slower 64-bit ones.
#[inline(always)]
fn hide(mut vector: __m512i) -> __m512i {
    unsafe {
        std::arch::asm!("/* {0} */", inout(zmm_reg) vector, options(pure, nomem, nostack, preserves_flags));
    }
    vector
}
