//! Eight 64-bit lanes with the 52-bit multiplier of AVX-512 IFMA.
//!
//! A 31-bit element leaves no headroom in a 32-bit lane, so each addition there takes three
//! instructions. Here a lane holds any congruent integer below 2^52, and an addition takes one.
//!
//! Safety: the module is compiled only for targets that have these instructions, and none of them
//! accesses memory. Stable Rust offers them in no other form.
#![allow(unsafe_code)]

use std::arch::x86_64::*;
use std::mem::transmute;
use std::ops::Add;

use p3_field::PrimeField32;

use crate::config::{PackedVal, Val};

pub const P: u64 = Val::ORDER_U32 as u64;
/// The Montgomery radix of [`Lanes::multiply`] is `2^RADIX_BITS`.
pub const RADIX_BITS: u64 = 52;
const RADIX_MASK: u64 = (1 << RADIX_BITS) - 1;
/// `-1 / P` modulo the radix. With `a = P - 1`, `a^3` is zero there.
const NEGATIVE_INVERSE: u64 = (1 + (P - 1) * (P - 2)).wrapping_neg() & RADIX_MASK;
/// `(radix - 1) / radix` modulo `P`, from `1 / radix = (1 + NEGATIVE_INVERSE * P) / radix`.
const CARRY_CORRECTION: u64 =
    P + 1 - ((1 + NEGATIVE_INVERSE as u128 * P as u128) >> RADIX_BITS) as u64;

#[derive(Clone, Copy)]
pub struct Lanes(__m512i);

impl Add for Lanes {
    type Output = Self;

    #[inline(always)]
    fn add(self, other: Self) -> Self {
        Self(unsafe { _mm512_add_epi64(self.0, other.0) })
    }
}

/// A multiplicand and its product with `NEGATIVE_INVERSE`.
#[derive(Clone, Copy)]
pub struct Factor {
    value: u64,
    scaled: u64,
}

impl Factor {
    pub fn new(value: Val) -> Self {
        let value = u64::from(value.as_canonical_u32());
        Self { value, scaled: value.wrapping_mul(NEGATIVE_INVERSE) }
    }
}

impl Lanes {
    #[inline(always)]
    pub fn splat(value: u64) -> Self {
        Self(unsafe { _mm512_set1_epi64(value as i64) })
    }

    /// Returns the Montgomery forms (radix 2^32) in the even and in the odd lanes of `vector`.
    #[inline(always)]
    pub fn split(vector: PackedVal) -> [Self; 2] {
        unsafe {
            let vector = transmute::<PackedVal, __m512i>(vector);
            [Self(_mm512_maskz_mov_epi32(0x5555, vector)), Self(_mm512_srli_epi64::<32>(vector))]
        }
    }

    /// Inverts [`Self::split`] for values below 2^32.
    #[inline(always)]
    pub fn merge([even, odd]: [Self; 2]) -> PackedVal {
        // SAFETY: 2^32 < 3 * P, so two conditional subtractions leave a canonical element.
        unsafe {
            let subtract =
                |x| _mm512_min_epu32(x, _mm512_sub_epi32(x, _mm512_set1_epi32(P as i32)));
            let merged = _mm512_mask_shuffle_epi32::<_MM_PERM_CCAA>(even.0, 0xaaaa, odd.0);
            transmute::<__m512i, PackedVal>(subtract(subtract(merged)))
        }
    }

    /// Returns `self + MULTIPLE * P - other`. Requires `other <= MULTIPLE * P`.
    #[inline(always)]
    pub fn subtract<const MULTIPLE: u64>(self, other: Self) -> Self {
        Self(unsafe { _mm512_sub_epi64((self + Self::splat(MULTIPLE * P)).0, other.0) })
    }

    #[inline(always)]
    pub fn shift_left<const BITS: u32>(self) -> Self {
        Self(unsafe { _mm512_slli_epi64::<BITS>(self.0) })
    }

    /// Returns a congruent value below `2^31 + self / 128`.
    #[inline(always)]
    pub fn reduce(self) -> Self {
        unsafe {
            let multiple = _mm512_mul_epu32(_mm512_srli_epi64::<31>(self.0), Self::splat(P).0);
            Self(_mm512_sub_epi64(self.0, multiple))
        }
    }

    /// Returns `self * factor / radix`. The result is below 2^32 if `self` is below 2^45.
    #[inline(always)]
    pub fn multiply(self, factor: Factor) -> Self {
        self.multiply_scaled(Self::splat(factor.value), Self::splat(factor.scaled))
    }

    /// Returns `self^3 / radix^2`. The result is below 2^32 if `self` is below 2^42.
    #[inline(always)]
    pub fn cube(self) -> Self {
        let (zero, inverse) = (Self::splat(0).0, Self::splat(NEGATIVE_INVERSE).0);
        let scaled = Self(unsafe { _mm512_madd52lo_epu64(zero, self.0, inverse) });
        self.multiply_scaled(self, scaled).multiply_scaled(self, scaled)
    }

    /// Montgomery multiplication. The result is below `2 * P + self * factor / radix`.
    ///
    /// The quotient makes the low halves of `self * factor` and `quotient * P` add up to
    /// `radix - 1` instead of zero. That sum never carries, so only the high halves are needed.
    #[inline(always)]
    fn multiply_scaled(self, factor: Self, scaled: Self) -> Self {
        unsafe {
            let quotient = _mm512_madd52lo_epu64(Self::splat(NEGATIVE_INVERSE).0, self.0, scaled.0);
            let high = _mm512_madd52hi_epu64(Self::splat(CARRY_CORRECTION).0, self.0, factor.0);
            Self(_mm512_madd52hi_epu64(high, quotient, Self::splat(P).0))
        }
    }
}
