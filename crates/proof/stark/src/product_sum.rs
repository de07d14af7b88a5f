//! A lane-wise sum of many products with one modular reduction in all.
//!
//! The library reduces after every four products, which takes as many instructions as the products.

use crate::config::{PackedVal, Val};

pub use self::backend::ProductSum;

/// The products of this many canonical elements sum to less than 2^64.
pub const MAX_GROUP_LENGTH: usize = 4;

impl ProductSum {
    /// Adds each of `values` times the factor at its index. `N` is 1 to [`MAX_GROUP_LENGTH`].
    #[inline(always)]
    pub fn add_multiples<const N: usize>(&mut self, values: [PackedVal; N], factors: [Val; N]) {
        let mut vectors = values;
        for index in 0..N {
            vectors[index] = factors[index].into();
        }
        self.add_products(values, vectors);
    }
}

#[cfg(target_feature = "avx2")]
mod backend {
    //! Safety: the module is compiled only for targets that have these instructions, and none of
    //! them accesses memory. A `PackedVal` is one register of canonical Montgomery forms.
    #![allow(unsafe_code)]

    #[cfg(not(target_feature = "avx512f"))]
    use std::arch::x86_64::{
        __m256i as Register, _mm256_add_epi64 as add, _mm256_mul_epu32 as multiply,
        _mm256_or_si256 as combine_bits, _mm256_set1_epi64x as splat,
        _mm256_shuffle_epi32 as shuffle, _mm256_slli_epi64 as shift_left,
        _mm256_srli_epi64 as shift_right, _mm256_sub_epi64 as subtract,
    };
    #[cfg(target_feature = "avx512f")]
    use std::arch::x86_64::{
        __m512i as Register, _mm512_add_epi64 as add, _mm512_mul_epu32 as multiply,
        _mm512_or_si512 as combine_bits, _mm512_set1_epi64 as splat,
        _mm512_shuffle_epi32 as shuffle, _mm512_slli_epi64 as shift_left,
        _mm512_srli_epi64 as shift_right, _mm512_sub_epi64 as subtract,
    };
    use std::mem::{transmute, zeroed};

    use p3_field::PrimeField32;

    use super::*;

    const P: i64 = Val::ORDER_U32 as i64;
    /// `2^32` modulo `P`, which is below 2^25.
    const RADIX: i64 = (1 << 32) % P;
    /// `1 / P` modulo 2^32.
    const INVERSE: i64 = 2 - P;
    /// Copies the odd 32-bit lanes to the even ones.
    const ODD_LANES: i32 = 0xf5;

    /// Holds up to 2^24 groups of products. Each array has the even lanes, then the odd ones.
    #[derive(Clone, Copy)]
    pub struct ProductSum {
        /// The sum modulo 2^64.
        wrapped: [Register; 2],
        /// The sum of the upper 32 bits of each group.
        high: [Register; 2],
    }

    impl ProductSum {
        pub const ZERO: Self = unsafe { zeroed() };

        /// Adds the inner product of `left` and `right`. `N` is 1 to [`MAX_GROUP_LENGTH`].
        #[inline(always)]
        pub fn add_products<const N: usize>(
            &mut self,
            left: [PackedVal; N],
            right: [PackedVal; N],
        ) {
            const { assert!(N >= 1 && N <= MAX_GROUP_LENGTH) };
            unsafe {
                let (mut even, mut odd) = (splat(0), splat(0));
                for index in 0..N {
                    let left = transmute::<PackedVal, Register>(left[index]);
                    let right = transmute::<PackedVal, Register>(right[index]);
                    even = add(even, multiply(left, right));
                    odd =
                        add(odd, multiply(shuffle::<ODD_LANES>(left), shuffle::<ODD_LANES>(right)));
                }
                self.wrapped = [add(self.wrapped[0], even), add(self.wrapped[1], odd)];
                self.high[0] = add(self.high[0], shift_right::<32>(even));
                self.high[1] = add(self.high[1], shift_right::<32>(odd));
            }
        }

        #[inline(always)]
        pub fn reduce(&self) -> PackedVal {
            unsafe {
                // Each total is congruent to its sum, and below 2^58.
                let (mut totals, mut multiples) = (self.wrapped, self.wrapped);
                for (half, &high) in self.high.iter().enumerate() {
                    let low = subtract(self.wrapped[half], shift_left::<32>(high));
                    let top = multiply(shift_right::<32>(high), splat(RADIX * RADIX % P));
                    totals[half] = add(add(low, top), multiply(high, splat(RADIX)));
                    multiples[half] = multiply(multiply(totals[half], splat(INVERSE)), splat(P));
                }
                // The lower halves of a total and its multiple of `P` are equal, and the upper
                // halves are below `P`.
                let join_upper_halves = |[even, odd]: [Register; 2]| {
                    let odd = shift_left::<32>(shift_right::<32>(odd));
                    transmute::<Register, PackedVal>(combine_bits(shift_right::<32>(even), odd))
                };
                join_upper_halves(totals) - join_upper_halves(multiples)
            }
        }
    }
}

#[cfg(not(target_feature = "avx2"))]
mod backend {
    use p3_field::PrimeCharacteristicRing;

    use super::*;

    #[derive(Clone, Copy)]
    pub struct ProductSum(PackedVal);

    impl ProductSum {
        pub const ZERO: Self = Self(PackedVal::ZERO);

        #[inline(always)]
        pub fn add_products<const N: usize>(
            &mut self,
            left: [PackedVal; N],
            right: [PackedVal; N],
        ) {
            self.0 += PackedVal::dot_product(&left, &right);
        }

        #[inline(always)]
        pub fn reduce(&self) -> PackedVal {
            self.0
        }
    }
}

#[cfg(test)]
mod tests {
    use p3_field::{Field, PackedValue, PrimeCharacteristicRing};

    use super::*;

    #[test]
    fn sum_of_up_to_the_maximum_of_extreme_groups_equals_the_library_sum() {
        // `unit` and its negation have the smallest and the largest Montgomery forms.
        let unit = Val::TWO.exp_u64(32).inverse();
        let values = [-unit, unit, Val::ZERO, Val::NEG_ONE, Val::GENERATOR.exp_u64(1000)];
        let left = PackedVal::from_fn(|lane| values[lane % values.len()]);
        for factor in values {
            let mut sum = ProductSum::ZERO;
            assert_eq!(sum.reduce(), PackedVal::ZERO);
            for group_count in 1..=1_usize << 24 {
                sum.add_multiples([left; MAX_GROUP_LENGTH], [factor; MAX_GROUP_LENGTH]);
                if group_count < 1000 || group_count.is_power_of_two() {
                    let term_count = Val::from_usize(MAX_GROUP_LENGTH * group_count);
                    assert_eq!(sum.reduce(), left * (factor * term_count), "{group_count} groups");
                }
            }
        }
    }
}
