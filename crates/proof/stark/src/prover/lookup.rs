//! The LogUp argument of one table: the fraction of each lookup, and the permutation trace.

use p3_air::symbolic::BaseEntry;
use p3_field::{BasedVectorSpace, PrimeCharacteristicRing};
use rayon::prelude::*;

use super::arithmetic::{LinearCombination, divide_all, list_descending_powers};
use super::column::{BLOCK_LENGTH, Block, Column, generate_columns};
use super::window::WindowBlock;
use crate::config::{Challenge, EXTENSION_DEGREE, PackedChallenge, PackedVal, Val};
use crate::program::{Instruction, Message, Program};

/// A table's lookups under fixed challenges and public values.
pub struct LookupArgument<'a> {
    program: &'a Program,
    public_values: &'a [Val],
    /// For each lookup, its bus's offset and the weights of a message's fields.
    fingerprints: Vec<(PackedChallenge, LinearCombination)>,
}

/// Scratch space for one vector of rows.
#[derive(Default)]
pub struct Registers {
    values: Vec<PackedVal>,
    fields: Vec<PackedVal>,
}

impl<'a> LookupArgument<'a> {
    /// `challenges` has an offset and a base for each lookup.
    pub fn new(program: &'a Program, public_values: &'a [Val], challenges: &[Challenge]) -> Self {
        let fingerprints = program.lookups.iter().zip(challenges.as_chunks().0);
        let fingerprints = fingerprints.map(|(messages, &[offset, base])| {
            let width = messages.first().map_or(0, |message| message.fields.len());
            (offset.into(), LinearCombination::new(&list_descending_powers(base, width)))
        });
        Self { program, public_values, fingerprints: fingerprints.collect() }
    }

    /// Returns the running sum followed by one extension column per lookup, and the total.
    /// Columns of `main` that no lookup reads may be empty.
    pub fn generate_trace(
        &self,
        length: usize,
        main: &[Column],
        preprocessed: &[Column],
    ) -> (Vec<Column>, Challenge) {
        let (lookup_count, reads) = (self.fingerprints.len(), self.program.list_reads());
        let create_scratch = || {
            let windows = [
                WindowBlock::new(main, &reads.main),
                WindowBlock::new(preprocessed, &reads.preprocessed),
            ];
            (windows, Registers::default(), Vec::new(), Vec::new())
        };
        let width = EXTENSION_DEGREE * (lookup_count + 1);
        let mut columns = generate_columns(
            width,
            length,
            BLOCK_LENGTH,
            create_scratch,
            |(windows, registers, fractions, denominators), block: &mut Block| {
                windows.iter_mut().for_each(|window| window.load(block.start, block.len()));
                fractions.clear();
                denominators.clear();
                for offset in 0..block.len() {
                    self.evaluate(windows, offset, registers, |_, numerator, denominator| {
                        fractions.push(numerator);
                        denominators.push(denominator);
                    });
                }
                divide_all(fractions, denominators);
                for (offset, row) in fractions.chunks_exact(lookup_count).enumerate() {
                    block.set_extension(0, offset, row.iter().copied().sum());
                    for (lookup, &fraction) in row.iter().enumerate() {
                        block.set_extension(lookup + 1, offset, fraction);
                    }
                }
            },
        );
        let accumulate = |row_sums: &mut Column| {
            let cells = row_sums.as_values_mut().iter_mut();
            cells.fold(Val::ZERO, |sum, cell| sum + std::mem::replace(cell, sum))
        };
        let total: Vec<_> = columns[..EXTENSION_DEGREE].par_iter_mut().map(accumulate).collect();
        (columns, Challenge::from_basis_coefficients_fn(|index| total[index]))
    }

    /// Calls `consume(lookup index, numerator, denominator)` for each lookup, in order.
    /// `windows` holds the main and the preprocessed rows.
    #[inline]
    pub fn evaluate(
        &self,
        windows: &[WindowBlock; 2],
        offset: usize,
        Registers { values, fields }: &mut Registers,
        mut consume: impl FnMut(usize, PackedChallenge, PackedChallenge),
    ) {
        self.run_program(windows[0].get_rows(offset), windows[1].get_rows(offset), values);
        for (index, messages) in self.program.lookups.iter().enumerate() {
            let (bus_offset, weights) = &self.fingerprints[index];
            let mut fingerprint = |message: &Message| {
                fields.clear();
                fields.extend(message.fields.iter().map(|&register| values[register]));
                *bus_offset - weights.apply(fields)
            };
            let (mut numerator, mut denominator) = (PackedChallenge::ZERO, PackedChallenge::ONE);
            for (position, message) in messages.iter().enumerate() {
                let (term, count) = (fingerprint(message), values[message.count]);
                if let Some(flag) = message.flag.map(|register| values[register]) {
                    numerator += flag * count;
                    denominator += (term - PackedVal::ONE) * flag;
                } else if position == 0 {
                    (numerator, denominator) = (count.into(), term);
                } else {
                    numerator = numerator * term + denominator * count;
                    denominator *= term;
                }
            }
            consume(index, numerator, denominator);
        }
    }

    fn run_program(
        &self,
        main: [&[PackedVal]; 2],
        preprocessed: [&[PackedVal]; 2],
        values: &mut Vec<PackedVal>,
    ) {
        values.resize(self.program.instructions.len(), PackedVal::ZERO);
        for (register, instruction) in self.program.instructions.iter().enumerate() {
            values[register] = match *instruction {
                Instruction::Load(BaseEntry::Main { offset }, column) => main[offset][column],
                Instruction::Load(BaseEntry::Preprocessed { offset }, column) => {
                    preprocessed[offset][column]
                }
                Instruction::Load(BaseEntry::Public, index) => self.public_values[index].into(),
                Instruction::Constant(value) => value.into(),
                Instruction::Add(left, right) => values[left] + values[right],
                Instruction::Subtract(left, right) => values[left] - values[right],
                Instruction::Multiply(left, right) => values[left] * values[right],
                Instruction::Negate(operand) => -values[operand],
                Instruction::Load(BaseEntry::Periodic, _) | Instruction::RowSelector(_) => {
                    unreachable!("key generation rejects periodic columns and selectors in lookups")
                }
            };
        }
    }
}
