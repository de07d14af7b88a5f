//! Sums of many extension field products, with one reduction per coefficient.

use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::product_sum::ProductSum;
use silverbrook_stark::{PackedVal, Val};

use super::vector::{BaseVector, ExtensionVector, Multiplier, REGISTER_COUNT, fill_array};

/// By register, then by coefficient.
#[derive(Clone, Copy)]
pub struct ExtensionSum([[ProductSum; EXTENSION_DEGREE]; REGISTER_COUNT]);

/// Runs `$update` with the sum, the register and the index of each coefficient. The compiler would
/// not inline a closure of this size.
macro_rules! update_each {
    ($self:ident, |$sum:ident, $register:ident, $row:ident| $update:block) => {
        for ($register, sums) in $self.0.iter_mut().enumerate() {
            let _: [(); EXTENSION_DEGREE] = fill_array!((), |$row| {
                let $sum = &mut sums[$row];
                $update
            });
        }
    };
}

impl ExtensionSum {
    pub const ZERO: Self = Self([[ProductSum::ZERO; _]; _]);

    /// Adds `values[i]` times the extension element whose coefficients are `get_factor(_, i)`.
    #[inline(always)]
    pub fn add_multiples<const N: usize>(
        &mut self,
        values: &[BaseVector; N],
        get_factor: impl Fn(usize, usize) -> Val,
    ) {
        update_each!(self, |sum, register, row| {
            sum.add_multiples(
                get_registers(values, register),
                fill_array!(Val::default(), |index| get_factor(row, index)),
            );
        });
    }

    /// Adds `values[i]` times `factors[i]`.
    #[inline(always)]
    pub fn add_base_products<const N: usize>(
        &mut self,
        values: &[BaseVector; N],
        factors: &[ExtensionVector; N],
    ) {
        update_each!(self, |sum, register, row| {
            sum.add_products(
                get_registers(values, register),
                fill_array!(PackedVal::default(), |index| factors[index].0[row].0[register]),
            );
        });
    }

    #[inline(always)]
    pub fn add_scaled(&mut self, value: &ExtensionVector, factor: &Multiplier) {
        update_each!(self, |sum, register, row| {
            let ([a, b, c, d, e], [f, g, h, i, j]) =
                (get_registers(&value.0, register), factor.0[row]);
            sum.add_multiples([a, b, c, d], [f, g, h, i]);
            sum.add_multiples([e], [j]);
        });
    }

    #[inline(always)]
    pub fn add_product(&mut self, value: &ExtensionVector, factor: &ExtensionVector) {
        update_each!(self, |sum, register, row| {
            let factor = Multiplier::from_coefficients(get_registers(&factor.0, register));
            let ([a, b, c, d, e], [f, g, h, i, j]) =
                (get_registers(&value.0, register), factor.0[row]);
            sum.add_products([a, b, c, d], [f, g, h, i]);
            sum.add_products([e], [j]);
        });
    }

    #[inline(always)]
    pub fn reduce(&self) -> ExtensionVector {
        ExtensionVector(fill_array!(BaseVector::ZERO, |row| {
            BaseVector(fill_array!(PackedVal::default(), |register| self.0[register][row].reduce()))
        }))
    }
}

#[inline(always)]
fn get_registers<const N: usize>(vectors: &[BaseVector; N], register: usize) -> [PackedVal; N] {
    fill_array!(PackedVal::default(), |index| vectors[index].0[register])
}
