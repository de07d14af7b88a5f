//! Evaluates a table's combined constraints, divided by the vanishing polynomial, on one coset.

use p3_air::{AirBuilder, RowWindow};
use p3_field::{BasedVectorSpace, Field, TwoAdicField};
use p3_lookup::{Count, InteractionBuilder};

use super::arithmetic::{LinearCombination, list_descending_powers};
use super::column::{BLOCK_LENGTH, Block, Column, generate_columns, get_extension};
use super::domain::{COSET_COUNT, Domain, Extension};
use super::lookup::{LookupArgument, Registers};
use super::window::WindowBlock;
use crate::config::{Challenge, EXTENSION_DEGREE, PackedChallenge, PackedVal, Val};
use crate::shape::TableShape;
use crate::table::Table;

/// Everything that the constraints of one table read.
pub struct QuotientInput<'a, A> {
    pub table: &'a A,
    pub shape: &'a TableShape,
    pub domain: &'a Domain,
    pub public_values: &'a [Val],
    pub main: &'a Extension,
    pub preprocessed: Option<&'a Extension>,
    pub lookups: &'a LookupArgument<'a>,
    /// The permutation trace and the table's total, if it has lookups.
    pub permutation: Option<(&'a Extension, Challenge)>,
}

impl<A: Table> QuotientInput<'_, A> {
    /// Returns the extension of quotient chunk `chunk`. `alpha` combines the constraints.
    pub fn compute_chunk(&self, chunk: usize, alpha: Challenge) -> Extension {
        let (shape, coset_index) =
            (self.shape, (chunk * COSET_COUNT) >> self.shape.log_chunk_count);
        let coset = &self.domain.cosets[coset_index];
        let scale = coset.vanishing_value.inverse();
        let mut weights = list_descending_powers(alpha, shape.get_total_constraint_count());
        weights.iter_mut().for_each(|weight| *weight *= scale);
        let (table_weights, lookup_weights) = weights.split_at(shape.constraint_count);
        let table_weights = LinearCombination::new(table_weights);
        let generator = Val::two_adic_generator(shape.log_height);
        let last_point = generator.inverse();

        let create_scratch = || {
            let preprocessed = self.preprocessed.map_or(&[][..], |matrix| &matrix[coset_index]);
            let windows = [
                WindowBlock::new(&self.main[coset_index], &shape.reads.main),
                WindowBlock::new(preprocessed, &shape.reads.preprocessed),
            ];
            (windows, Registers::default(), Column::new(shape.constraint_count))
        };
        let fill = |scratch: &mut ([WindowBlock; 2], Registers, Column), block: &mut Block| {
            let (windows, registers, constraints) = scratch;
            windows.iter_mut().for_each(|window| window.load(block.start, block.len()));
            for offset in 0..block.len() {
                let index = block.start + offset;
                let is_first_row = coset.first_row_selector[index];
                let is_last_row = coset.first_row_selector.get_next(index) * generator;
                let is_transition = coset.points[index] - last_point;
                self.table.eval(&mut ConstraintCollector {
                    main: windows[0].get_window(offset),
                    preprocessed: windows[1].get_window(offset),
                    public_values: self.public_values,
                    is_first_row,
                    is_last_row,
                    is_transition,
                    outputs: constraints.iter_mut(),
                });
                let mut sum = table_weights.apply(constraints);
                if let Some((permutation, total)) = self.permutation {
                    let columns = &permutation[coset_index];
                    let running_sum = get_extension(columns, index);
                    let mut row_end = running_sum;
                    self.lookups.evaluate(
                        windows,
                        offset,
                        registers,
                        |lookup, count, denominator| {
                            let fraction =
                                get_extension(&columns[EXTENSION_DEGREE * (lookup + 1)..], index);
                            sum += (denominator * fraction - count) * lookup_weights[lookup];
                            row_end += fraction;
                        },
                    );
                    let next_sum =
                        PackedChallenge::from_basis_coefficients_fn(|k| columns[k].get_next(index));
                    let boundary_constraints = [
                        running_sum * is_first_row,
                        (next_sum - row_end) * is_transition,
                        (-row_end + total) * is_last_row,
                    ];
                    let weights = &lookup_weights[shape.lookups.len()..];
                    for (constraint, &weight) in boundary_constraints.into_iter().zip(weights) {
                        sum += constraint * weight;
                    }
                }
                block.set_extension(0, offset, sum);
            }
        };
        let length = self.domain.get_length();
        let columns =
            generate_columns(EXTENSION_DEGREE, length, BLOCK_LENGTH, create_scratch, fill);
        self.domain.extend(columns, Some(coset_index))
    }
}

/// The builder through which the prover evaluates a table on one vector of rows.
pub struct ConstraintCollector<'a> {
    main: RowWindow<'a, PackedVal>,
    preprocessed: RowWindow<'a, PackedVal>,
    public_values: &'a [Val],
    is_first_row: PackedVal,
    is_last_row: PackedVal,
    is_transition: PackedVal,
    outputs: std::slice::IterMut<'a, PackedVal>,
}

impl<'a> AirBuilder for ConstraintCollector<'a> {
    type F = Val;
    type Expr = PackedVal;
    type Var = PackedVal;
    type PreprocessedWindow = RowWindow<'a, PackedVal>;
    type MainWindow = RowWindow<'a, PackedVal>;
    type PublicVar = Val;
    type PeriodicVar = Val;

    #[inline]
    fn main(&self) -> Self::MainWindow {
        self.main
    }

    #[inline]
    fn preprocessed(&self) -> &Self::PreprocessedWindow {
        &self.preprocessed
    }

    #[inline]
    fn public_values(&self) -> &[Val] {
        self.public_values
    }

    #[inline]
    fn is_first_row(&self) -> PackedVal {
        self.is_first_row
    }

    #[inline]
    fn is_last_row(&self) -> PackedVal {
        self.is_last_row
    }

    #[inline]
    fn is_transition(&self) -> PackedVal {
        self.is_transition
    }

    #[inline(always)]
    fn assert_zero<I: Into<PackedVal>>(&mut self, value: I) {
        *self.outputs.next().expect("a table's constraint count is constant") = value.into();
    }
}

/// Messages are evaluated from the key's compiled lookups instead.
impl InteractionBuilder for ConstraintCollector<'_> {
    #[inline(always)]
    fn push_interaction<E: Into<PackedVal>>(
        &mut self,
        _: &str,
        _: impl IntoIterator<Item = E>,
        _: impl Into<Count<PackedVal>>,
    ) {
    }

    #[inline(always)]
    fn push_local_interaction(
        &mut self,
        _: impl IntoIterator<Item = (Vec<PackedVal>, Count<PackedVal>)>,
    ) {
    }
}
