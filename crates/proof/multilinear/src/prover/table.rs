//! The sumcheck of one table's constraints and messages.

use std::ops::Sub;

use itertools::Itertools;
use p3_air::symbolic::{BaseEntry, SymbolicExpression, SymbolicVariable};
use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::lanes::prefetch_slice;
use silverbrook_stark::program::{Instruction, Program};
use silverbrook_stark::{Challenge, Trace, Val};

use super::matrix::{Matrix, push_group};
use super::sumcheck::{
    BASE_STREAMED_VARIABLE_COUNT, Coefficients, Rounds, Summand, SummandShape, create_base_folder,
};
use super::vector::{BaseVector, ExtensionVector, GROUP_SIZE, Multiplier, Vector, fill_array};
use crate::table::{CompiledTable, MAX_DEGREE, run_program};

/// A table's program along a line of inputs. It loads the inputs at 0 from row offset 0, and those
/// at 1 from offset 1.
pub struct LineProgram {
    program: Program,
    /// For each output, the power of the line's variable and the output of the table's program.
    terms: Vec<(usize, usize)>,
}

/// The weighted sum of the outputs of a table's program.
pub struct TableSummand<'a> {
    table: &'a CompiledTable,
    program: &'a Program,
    cells: &'a Matrix<BaseVector>,
    public_values: &'a [Val],
    /// For each power from 1, registers and their weights.
    combinations: [(Vec<usize>, Vec<Multiplier>); MAX_DEGREE],
}

/// Coefficients, lowest power first.
#[derive(Clone)]
struct Polynomial(Vec<SymbolicExpression<Val>>);

/// Returns the inputs of `table`'s program in each row of `trace`.
pub fn pack_inputs(table: &CompiledTable, trace: &Trace) -> Matrix<BaseVector> {
    let (width, height) = (table.width, 1 << table.log_height);
    let groups: Vec<_> = trace.values.chunks(GROUP_SIZE * width).collect();
    let mut length = groups.len();
    if table.get_input_count() == width {
        length -= groups.array_windows().rev().take_while(|[left, right]| left == right).count();
    }
    Matrix::generate(table.get_input_count(), length, 5 * width, |index, cells| {
        prefetch_slice(groups.get(index + 1).copied().unwrap_or_default());
        push_group(groups[index], width, cells);
        let get_row = |lane: usize| index * GROUP_SIZE + lane;
        cells.extend(table.next_columns.iter().map(|column| {
            BaseVector::from_fn(|lane| trace.values[(get_row(lane) + 1) % height * width + column])
        }));
        if table.has_selectors {
            let select_row = |row| BaseVector::from_fn(|lane| Val::from_bool(get_row(lane) == row));
            cells.extend([0, height - 1].map(select_row));
        }
    })
}

impl LineProgram {
    pub fn new(table: &CompiledTable) -> Self {
        let load = |entry, index| SymbolicExpression::from(SymbolicVariable::new(entry, index));
        let get_input = |index| {
            let [low, high] = [0, 1].map(|offset| load(BaseEntry::Main { offset }, index));
            Polynomial(vec![low.clone(), high - low])
        };
        let get_public_value = |index| Polynomial(vec![load(BaseEntry::Public, index)]);
        let mut registers: Vec<Polynomial> = Vec::new();
        for &instruction in &table.program.instructions {
            let get = |index: usize| registers[index].clone();
            registers.push(match instruction {
                Instruction::Constant(value) => value.into(),
                Instruction::Add(a, b) => get(a).add_terms(get(b).0),
                Instruction::Subtract(a, b) => get(a) - get(b),
                Instruction::Negate(a) => Polynomial::from(Val::ZERO) - get(a),
                Instruction::Multiply(a, b) => get(a).multiply(&get(b)),
                _ => table.load_value(instruction, get_input, get_public_value),
            });
        }
        let (mut terms, mut expressions) = (Vec::new(), Vec::new());
        for (output, &register) in table.program.outputs.iter().enumerate() {
            terms.extend((1..registers[register].0.len()).map(|power| (power, output)));
            expressions.extend_from_slice(&registers[register].0[1..]);
        }
        Self { program: Program::compile(&expressions, &[]), terms }
    }

    /// `weights` has one element per output of the table's program.
    pub fn create_summand<'a>(
        &'a self,
        table: &'a CompiledTable,
        cells: &'a Matrix<BaseVector>,
        public_values: &'a [Val],
        weights: &[Challenge],
    ) -> TableSummand<'a> {
        let terms = self.terms.iter().zip(&self.program.outputs);
        let terms = terms.map(|(&(power, output), &register)| ((power, register), weights[output]));
        let mut combinations: [(Vec<_>, Vec<_>); MAX_DEGREE] = Default::default();
        let merged_terms = terms.into_grouping_map().sum().into_iter();
        for ((power, register), weight) in merged_terms.sorted_by_key(|&(key, _)| key) {
            combinations[power - 1].extend([(register, Multiplier::new(weight))]);
        }
        TableSummand { table, program: &self.program, cells, public_values, combinations }
    }
}

impl TableSummand<'_> {
    fn expand_rows<T: Vector>(&self, rows: [&[T]; 2]) -> Coefficients {
        let mut registers = Vec::new();
        run_program(self.program, &mut registers, |instruction| match instruction {
            Instruction::Load(BaseEntry::Main { offset }, index) => rows[offset][index],
            Instruction::Load(_, index) => self.public_values[index].into(),
            _ => unreachable!("a line program loads its selectors as inputs"),
        });
        fill_array!(ExtensionVector::ZERO, |power| {
            let (indices, weights) = &self.combinations[power];
            Vector::combine(weights, |term| registers[indices[term]])
        })
    }
}

impl Summand for TableSummand<'_> {
    const STREAMED_VARIABLE_COUNT: usize = BASE_STREAMED_VARIABLE_COUNT;

    fn get_shape(&self) -> SummandShape {
        SummandShape {
            degree: self.table.degree,
            input_length: self.cells.get_length(),
            folded_width: self.table.get_input_count(),
            row_nanoseconds: 20 * self.table.width + 5 * self.program.instructions.len(),
        }
    }

    fn prove_input_rounds(&self, rounds: &mut Rounds) {
        rounds.prove_round(|pair| self.expand_rows(self.cells.get_pair(pair)));
    }

    fn create_folder(
        &self,
        point: &[Challenge],
    ) -> impl Fn(usize, &mut Vec<ExtensionVector>) + Sync {
        create_base_folder(self.cells, point, &[Challenge::ONE])
    }

    fn expand_folded(&self, rows: [&[ExtensionVector]; 2]) -> Coefficients {
        self.expand_rows(rows)
    }
}

impl Polynomial {
    fn add_terms(self, terms: impl IntoIterator<Item = SymbolicExpression<Val>>) -> Self {
        Self(self.0.into_iter().zip_longest(terms).map(|pair| pair.reduce(|a, b| a + b)).collect())
    }

    fn multiply(&self, other: &Self) -> Self {
        let mut product = vec![SymbolicExpression::ZERO; self.0.len() + other.0.len() - 1];
        for (shift, left) in self.0.iter().enumerate() {
            for (sum, right) in product[shift..].iter_mut().zip(&other.0) {
                *sum += left.clone() * right.clone();
            }
        }
        Self(product)
    }
}

impl From<Val> for Polynomial {
    fn from(value: Val) -> Self {
        Self(vec![value.into()])
    }
}

impl Sub for Polynomial {
    type Output = Self;

    fn sub(mut self, other: Self) -> Self {
        self.0.resize(self.0.len().max(other.0.len()), SymbolicExpression::ZERO);
        self.0.iter_mut().zip(other.0).for_each(|(left, right)| *left -= right);
        self
    }
}
