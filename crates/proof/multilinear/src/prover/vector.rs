//! One value for each of a group's 16 rows, in as many SIMD registers as the target needs.

use std::array;
use std::ops::{Add, AddAssign, Mul, Sub};

use p3_field::{Algebra, BasedVectorSpace, PackedValue, PrimeCharacteristicRing};
use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::{Challenge, PackedVal, Val};

use super::sum::ExtensionSum;
use crate::element::Element;
use crate::point::GROUP_VARIABLE_COUNT;

pub const GROUP_SIZE: usize = 1 << GROUP_VARIABLE_COUNT;
pub const REGISTER_COUNT: usize = GROUP_SIZE / PackedVal::WIDTH;

#[derive(Clone, Copy, PartialEq)]
#[repr(align(64))]
pub struct BaseVector(pub [PackedVal; REGISTER_COUNT]);

/// One vector per coefficient.
#[derive(Clone, Copy)]
pub struct ExtensionVector(pub [BaseVector; EXTENSION_DEGREE]);

/// An extension element as the matrix of multiplication by it, which needs 5 reductions instead of 9.
#[derive(Clone, Copy)]
pub struct Multiplier<T = Val>(pub [[T; EXTENSION_DEGREE]; EXTENSION_DEGREE]);

/// A table's cells before the first round of a sumcheck, or after it.
pub trait Vector: Element + Send + Sync {
    fn scale(self, factor: &Multiplier) -> ExtensionVector;

    fn square(self) -> Self;

    fn add_to(self, sum: ExtensionVector) -> ExtensionVector;

    /// Returns the value at `point` of the line through `(0, self)` and `(1, high)`.
    #[inline(always)]
    fn interpolate(self, high: Self, point: &Multiplier) -> ExtensionVector {
        self.add_to((high - self).scale(point))
    }

    /// Returns the sum of `get_value(i)` times `weights[i]`.
    fn combine(weights: &[Multiplier], get_value: impl Fn(usize) -> Self) -> ExtensionVector;
}

/// Evaluates `$value` for each index, the first eight without a loop. The compiler unrolls no loop
/// with so large a body, and would keep every operand in memory.
macro_rules! fill_array {
    ($zero:expr, |$index:ident| $value:expr) => {
        fill_array!($zero, |$index| $value, [0, 1, 2, 3, 4, 5, 6, 7])
    };
    ($zero:expr, |$index:ident| $value:expr, [$($unrolled:literal),*]) => {{
        let mut array = [$zero; _];
        $(if let (Some(slot), $index) = (array.get_mut($unrolled), $unrolled) {
            *slot = $value;
        })*
        for ($index, slot) in array.iter_mut().enumerate().skip([$($unrolled),*].len()) {
            *slot = $value;
        }
        array
    }};
}
pub(super) use fill_array;

macro_rules! impl_elementwise {
    ($vector:ty, $trait:ident, $method:ident) => {
        impl $trait for $vector {
            type Output = Self;

            #[inline(always)]
            fn $method(self, other: Self) -> Self {
                Self(fill_array!(self.0[0], |index| self.0[index].$method(other.0[index])))
            }
        }
    };
    ($vector:ty) => {
        impl_elementwise!($vector, Add, add);
        impl_elementwise!($vector, Sub, sub);

        impl Mul<Val> for $vector {
            type Output = Self;

            #[inline(always)]
            fn mul(self, factor: Val) -> Self {
                Self(fill_array!(self.0[0], |index| self.0[index] * factor))
            }
        }

        impl Element for $vector {}
    };
}
impl_elementwise!(BaseVector);
impl_elementwise!(BaseVector, Mul, mul);
impl_elementwise!(ExtensionVector);

impl BaseVector {
    pub const ZERO: Self = Self([PackedVal::ZERO; REGISTER_COUNT]);

    #[inline(always)]
    pub fn from_fn(get_lane: impl Fn(usize) -> Val) -> Self {
        Self(array::from_fn(|register| {
            PackedVal::from_fn(|lane| get_lane(register * PackedVal::WIDTH + lane))
        }))
    }

    #[inline(always)]
    pub fn as_lanes(&self) -> &[Val] {
        PackedVal::unpack_slice(&self.0)
    }

    #[inline(always)]
    fn sum_products<const N: usize>(left: &[Self; N], right: &[Self; N]) -> Self {
        Self(fill_array!(PackedVal::ZERO, |register| PackedVal::dot_product::<N>(
            &fill_array!(PackedVal::ZERO, |index| left[index].0[register]),
            &fill_array!(PackedVal::ZERO, |index| right[index].0[register]),
        )))
    }

    #[inline(always)]
    fn sum_multiples<const N: usize>(values: &[Self; N], factors: &[Val; N]) -> Self {
        Self(fill_array!(PackedVal::ZERO, |register| PackedVal::mixed_dot_product(
            &fill_array!(PackedVal::ZERO, |index| values[index].0[register]),
            factors,
        )))
    }

    /// Returns the sum of `values[i]` times `weights[i]`, with one reduction per coefficient.
    #[inline(always)]
    pub fn combine_few<const N: usize>(
        values: &[Self; N],
        weights: &[Multiplier; N],
    ) -> ExtensionVector {
        ExtensionVector(fill_array!(Self::ZERO, |row| {
            Self::sum_multiples(values, &fill_array!(Val::ZERO, |index| weights[index].0[row][0]))
        }))
    }
}

impl Vector for BaseVector {
    #[inline(always)]
    fn scale(self, factor: &Multiplier) -> ExtensionVector {
        ExtensionVector(fill_array!(self, |row| self * factor.0[row][0]))
    }

    #[inline(always)]
    fn square(self) -> Self {
        Self(fill_array!(PackedVal::ZERO, |register| self.0[register].square()))
    }

    #[inline(always)]
    fn add_to(self, mut sum: ExtensionVector) -> ExtensionVector {
        sum.0[0] = sum.0[0] + self;
        sum
    }

    #[inline(always)]
    fn combine(weights: &[Multiplier], get_value: impl Fn(usize) -> Self) -> ExtensionVector {
        let (mut sum, (groups, rest)) = (ExtensionSum::ZERO, weights.as_chunks::<4>());
        for (group, weights) in groups.iter().enumerate() {
            let values: [_; 4] = fill_array!(Self::ZERO, |index| get_value(4 * group + index));
            sum.add_multiples(&values, |row, index| weights[index].0[row][0]);
        }
        for (index, weight) in rest.iter().enumerate() {
            sum.add_multiples(&[get_value(4 * groups.len() + index)], |row, _| weight.0[row][0]);
        }
        sum.reduce()
    }
}

impl From<Val> for BaseVector {
    #[inline(always)]
    fn from(value: Val) -> Self {
        Self([value.into(); REGISTER_COUNT])
    }
}

impl ExtensionVector {
    pub const ZERO: Self = Self([BaseVector::ZERO; EXTENSION_DEGREE]);

    /// Lanes past the end of `values` are zero.
    pub fn from_lanes(values: &[Challenge]) -> Self {
        Self(array::from_fn(|index| {
            BaseVector::from_fn(|lane| values.get(lane).map_or(Val::ZERO, |&it| split(it)[index]))
        }))
    }

    #[inline(always)]
    pub fn broadcast(value: Challenge) -> Self {
        Self(split(value).map(BaseVector::from))
    }

    #[inline(always)]
    pub fn get_lane(&self, lane: usize) -> Challenge {
        Challenge::from_basis_coefficients_fn(|index| self.0[index].as_lanes()[lane])
    }

    pub fn sum_lanes(&self) -> Challenge {
        Challenge::from_basis_coefficients_fn(|index| {
            self.0[index].as_lanes().iter().copied().sum::<Val>()
        })
    }

    /// Lane `i` of the result is lane `select(i)`, modulo the lane count.
    #[inline(always)]
    pub fn shuffle_lanes(&self, select: impl Fn(usize) -> usize) -> Self {
        Self(fill_array!(BaseVector::ZERO, |index| {
            BaseVector::from_fn(|lane| self.0[index].as_lanes()[select(lane) % GROUP_SIZE])
        }))
    }

    #[inline(always)]
    pub fn multiply(self, factor: &Multiplier<BaseVector>) -> Self {
        Self(fill_array!(BaseVector::ZERO, |row| BaseVector::sum_products(&self.0, &factor.0[row])))
    }
}

impl Vector for ExtensionVector {
    #[inline(always)]
    fn scale(self, factor: &Multiplier) -> Self {
        Self(fill_array!(BaseVector::ZERO, |row| BaseVector::sum_multiples(
            &self.0,
            &factor.0[row]
        )))
    }

    /// Three products and one reduction per coefficient. The library reduces a sum of three twice,
    /// so each has a fourth, zero term.
    #[inline(always)]
    fn square(self) -> Self {
        let ([a, b, c, d, e], zero) = (self.0, BaseVector::ZERO);
        let (a2, c2, d2, f) = (a + a, c + c, d + d, b - e);
        Self([
            BaseVector::sum_products(&[a, e, c2, zero], &[a, b + f, d, zero]),
            BaseVector::sum_products(&[a2, c2, d, zero], &[b, e, d, zero]),
            BaseVector::sum_products(&[f, c2, d2, zero], &[f, a - d, e, zero]),
            BaseVector::sum_products(&[d, c2, e, zero], &[a2 - d, f, e, zero]),
            BaseVector::sum_products(&[a2, d2, c, zero], &[e, f, c, zero]),
        ])
    }

    #[inline(always)]
    fn add_to(self, sum: Self) -> Self {
        sum + self
    }

    #[inline(always)]
    fn combine(weights: &[Multiplier], get_value: impl Fn(usize) -> Self) -> Self {
        let mut sum = ExtensionSum::ZERO;
        for (index, weight) in weights.iter().enumerate() {
            sum.add_scaled(&get_value(index), weight);
        }
        sum.reduce()
    }
}

impl Mul for ExtensionVector {
    type Output = Self;

    #[inline(always)]
    fn mul(self, other: Self) -> Self {
        self.multiply(&Multiplier::from_coefficients(other.0))
    }
}

impl AddAssign for ExtensionVector {
    #[inline(always)]
    fn add_assign(&mut self, other: Self) {
        *self = *self + other;
    }
}

impl From<Val> for ExtensionVector {
    #[inline(always)]
    fn from(value: Val) -> Self {
        BaseVector::from(value).add_to(Self::ZERO)
    }
}

impl<T: Copy + Sub<Output = T>> Multiplier<T> {
    /// Column `i` is the element times `X^i`, where `X^5 = 1 - X^2`.
    #[inline(always)]
    pub fn from_coefficients([a, b, c, d, e]: [T; EXTENSION_DEGREE]) -> Self {
        let (f, g, h) = (b - e, a - d, e - c);
        let i = d - f;
        Self([[a, e, d, c, f], [b, a, e, d, c], [c, f, g, h, i], [d, c, f, g, h], [e, d, c, f, g]])
    }
}

impl Multiplier {
    #[inline(always)]
    pub fn new(value: Challenge) -> Self {
        Self::from_coefficients(split(value))
    }

    pub fn from_each(values: &[Challenge]) -> Vec<Self> {
        values.iter().copied().map(Self::new).collect()
    }
}

#[inline(always)]
fn split(value: Challenge) -> [Val; EXTENSION_DEGREE] {
    array::from_fn(|index| value.as_basis_coefficients_slice()[index])
}
