//! The low-degree extension of single columns, and the constants of each evaluation domain.
//!
//! A column of `n` rows is extended to `COSET_COUNT` cosets of the trace domain. Row `r` of coset
//! `c` is the evaluation at `g * w^(COSET_COUNT * r + c)`, where `g` generates the field's
//! multiplicative group and `w` has order `COSET_COUNT * n`. Evaluations stay in this order, and
//! coefficients stay in the order that the inverse transform leaves, so no pass reorders data.

use std::array;

use p3_field::{
    Field, PackedFieldPow2, PackedValue, PrimeCharacteristicRing, TwoAdicField,
    batch_multiplicative_inverse,
};
use rayon::prelude::*;

use super::column::Column;
use super::packed_trace::PackedTrace;
use crate::config::{LOG_BLOWUP, PackedVal, Val};
use crate::lanes::LANE_COUNT;
use crate::preemption::wait_for_urgent_proofs;

pub const COSET_COUNT: usize = 1 << LOG_BLOWUP;
const LOG_LANE_COUNT: usize = LANE_COUNT.ilog2() as usize;
/// Transforms of at most this many vectors run level by level, within the L1 cache.
const LEAF_LENGTH: usize = 256;

/// A matrix's low-degree extension: the columns of each coset.
pub type Extension = [Vec<Column>; COSET_COUNT];

pub struct Domain {
    pub log_height: usize,
    pub cosets: [Coset; COSET_COUNT],
    trace_inverse: Twiddles,
}

pub struct Coset {
    pub points: Column,
    /// The value of the trace domain's vanishing polynomial, which is constant on a coset.
    pub vanishing_value: Val,
    /// The vanishing polynomial divided by `x - 1`.
    pub first_row_selector: Column,
    forward: Twiddles,
    inverse: Twiddles,
}

/// The butterfly factors of one coset. They include its shift, so no pass scales coefficients.
pub struct Twiddles {
    /// The factors for butterflies `distance` vectors apart are at `distance..2 * distance`.
    across_vectors: Column,
    /// Element `level` has the factors for butterflies `2^level` lanes apart.
    within_vector: [PackedVal; LOG_LANE_COUNT],
}

impl Domain {
    pub fn new(log_height: usize) -> Self {
        let generator = Val::two_adic_generator(log_height);
        let cosets = array::from_fn(|index| {
            let root = Val::two_adic_generator(log_height + LOG_BLOWUP);
            let shift = Val::GENERATOR * root.exp_u64(index as u64);
            let points = generator.shifted_powers(shift).collect_n(1 << log_height);
            let vanishing_value = shift.exp_power_of_2(log_height) - Val::ONE;
            let scale = vanishing_value.inverse();
            let inverses: Vec<_> = points.iter().map(|&x| (x - Val::ONE) * scale).collect();
            Coset {
                points: Column::from_values(&points),
                vanishing_value,
                first_row_selector: Column::from_values(&batch_multiplicative_inverse(&inverses)),
                forward: Twiddles::new(log_height, generator, shift),
                inverse: Twiddles::new(log_height, generator.inverse(), shift.inverse()),
            }
        });
        let trace_inverse = Twiddles::new(log_height, generator.inverse(), Val::ONE);
        Self { log_height, cosets, trace_inverse }
    }

    /// Returns the number of vectors in a column.
    pub fn get_length(&self) -> usize {
        (1 << self.log_height) / LANE_COUNT
    }

    /// Extends `columns`, which are evaluations on coset `source`, or on the trace domain if
    /// `source` is `None`.
    pub fn extend(&self, columns: Vec<Column>, source: Option<usize>) -> Extension {
        self.extend_each(columns.into_par_iter(), source)
    }

    /// Copies each column just before its transforms, which then find it in the cache.
    pub fn extend_trace(&self, trace: &PackedTrace) -> Extension {
        self.extend_each((0..trace.width()).into_par_iter().map(|c| trace.copy_column(c)), None)
    }

    fn extend_each(
        &self,
        columns: impl IndexedParallelIterator<Item = Column>,
        source: Option<usize>,
    ) -> Extension {
        let inverse = source.map_or(&self.trace_inverse, |index| &self.cosets[index].inverse);
        let scale = Val::ONE.div_2exp_u64(self.log_height as u64);
        let extend_column = |mut column: Column| {
            let mut cosets: [Column; COSET_COUNT] = Default::default();
            if let Some(index) = source {
                cosets[index] = column.clone();
            }
            inverse.interpolate(&mut column, scale.into());
            cosets.par_iter_mut().zip(&self.cosets).for_each(|(output, coset)| {
                if output.is_empty() {
                    let mut values = Vec::with_capacity(column.len());
                    coset.forward.evaluate(&column, &mut values);
                    *output = values.into();
                }
            });
            cosets
        };
        group_by_coset(columns.with_max_len(1).map(extend_column).collect())
    }
}

/// Takes the cosets of each column, and returns the columns of each coset.
pub fn group_by_coset(columns: Vec<[Column; COSET_COUNT]>) -> Extension {
    let mut extension = Extension::default();
    for cosets in columns {
        extension.iter_mut().zip(cosets).for_each(|(columns, column)| columns.push(column));
    }
    extension
}

impl Twiddles {
    pub fn new(log_height: usize, generator: Val, shift: Val) -> Self {
        let list_factors = |level: usize| {
            let [base, start] =
                [generator, shift].map(|x| x.exp_power_of_2(log_height - level - 1));
            base.shifted_powers(start).collect_n(1 << level)
        };
        let mut across_vectors = Column::new((1 << log_height) / LANE_COUNT);
        for level in LOG_LANE_COUNT..log_height {
            across_vectors.as_values_mut()[1 << level..2 << level]
                .copy_from_slice(&list_factors(level));
        }
        let within_vector = array::from_fn(|level| {
            let factors = list_factors(level);
            PackedVal::from_fn(|lane| factors[lane % factors.len()])
        });
        Self { across_vectors, within_vector }
    }

    /// Decimation in frequency: replaces evaluations by coefficients, multiplied by
    /// `scale * row count`.
    fn interpolate(&self, values: &mut [PackedVal], scale: PackedVal) {
        wait_for_urgent_proofs();
        if values.len() > LEAF_LENGTH {
            self.apply_two_levels::<true>(values, values.len() / 4);
            let quarters = values.chunks_exact_mut(values.len() / 4);
            return quarters.for_each(|quarter| self.interpolate(quarter, scale));
        }
        let mut distance = values.len();
        while distance >= 4 {
            distance /= 4;
            self.apply_two_levels::<true>(values, distance);
        }
        if distance == 2 {
            self.apply_first_level::<true>(values);
        }
        for group in values.as_chunks_mut::<4>().0 {
            let [mut a, mut b, mut c, mut d] = group.map(|vector| vector * scale);
            for level in (0..LOG_LANE_COUNT).rev() {
                let factor = self.within_vector[level];
                (a, b) = apply_butterfly::<true>(a.interleave(b, 1 << level), factor);
                (c, d) = apply_butterfly::<true>(c.interleave(d, 1 << level), factor);
            }
            *group = [a, b, c, d];
        }
    }

    /// Decimation in time: the steps of `interpolate` in reverse. Appends the evaluations to `output`.
    pub fn evaluate(&self, coefficients: &[PackedVal], output: &mut Vec<PackedVal>) {
        wait_for_urgent_proofs();
        let start = output.len();
        if coefficients.len() > LEAF_LENGTH {
            let length = coefficients.len() / 4;
            coefficients.chunks(length).for_each(|quarter| self.evaluate(quarter, output));
            return self.apply_two_levels::<false>(&mut output[start..], length);
        }
        for input in coefficients.as_chunks::<4>().0 {
            let [mut a, mut b, mut c, mut d] = *input;
            for level in 0..LOG_LANE_COUNT {
                let factor = self.within_vector[level];
                (a, b) = apply_butterfly::<false>((a, b), factor);
                (c, d) = apply_butterfly::<false>((c, d), factor);
                (a, b) = a.interleave(b, 1 << level);
                (c, d) = c.interleave(d, 1 << level);
            }
            output.extend([a, b, c, d]);
        }
        let values = &mut output[start..];
        let mut distance = 1 << (values.len().ilog2() % 2);
        if distance == 2 {
            self.apply_first_level::<false>(values);
        }
        while distance < values.len() {
            self.apply_two_levels::<false>(values, distance);
            distance *= 4;
        }
    }

    /// Applies the butterflies between adjacent vectors.
    fn apply_first_level<const INVERSE: bool>(&self, values: &mut [PackedVal]) {
        let factor = self.across_vectors[1];
        for [a, b] in values.as_chunks_mut().0 {
            (*a, *b) = apply_butterfly::<INVERSE>((*a, *b), factor);
        }
    }

    /// Applies the butterflies `distance` and `2 * distance` vectors apart in one pass.
    fn apply_two_levels<const INVERSE: bool>(&self, values: &mut [PackedVal], distance: usize) {
        let [_, near, far_low, far_high] =
            array::from_fn(|index| &self.across_vectors[index * distance..][..distance]);
        for block in values.chunks_exact_mut(4 * distance) {
            let (low, high) = block.split_at_mut(2 * distance);
            let ((first, second), (third, fourth)) =
                (low.split_at_mut(distance), high.split_at_mut(distance));
            for index in 0..distance {
                let (mut a, mut b) = (first[index], second[index]);
                let (mut c, mut d) = (third[index], fourth[index]);
                if !INVERSE {
                    (a, b) = apply_butterfly::<INVERSE>((a, b), near[index]);
                    (c, d) = apply_butterfly::<INVERSE>((c, d), near[index]);
                }
                (a, c) = apply_butterfly::<INVERSE>((a, c), far_low[index]);
                (b, d) = apply_butterfly::<INVERSE>((b, d), far_high[index]);
                if INVERSE {
                    (a, b) = apply_butterfly::<INVERSE>((a, b), near[index]);
                    (c, d) = apply_butterfly::<INVERSE>((c, d), near[index]);
                }
                (first[index], second[index], third[index], fourth[index]) = (a, b, c, d);
            }
        }
    }
}

/// Moves bit-reversed coefficients to the order that [`Twiddles::evaluate`] takes.
pub fn interleave_coefficients(coefficients: &mut [PackedVal]) {
    for [a, b] in coefficients.as_chunks_mut().0 {
        for level in (0..LOG_LANE_COUNT).rev() {
            (*a, *b) = a.interleave(*b, 1 << level);
        }
    }
}

#[inline(always)]
fn apply_butterfly<const INVERSE: bool>(
    (low, high): (PackedVal, PackedVal),
    factor: PackedVal,
) -> (PackedVal, PackedVal) {
    if INVERSE {
        (low + high, (low - high) * factor)
    } else {
        let product = high * factor;
        (low + product, low - product)
    }
}
