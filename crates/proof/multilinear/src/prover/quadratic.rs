//! The sumcheck of a table of degree at most 2, over a few combinations of its columns.
//!
//! The weighted sum of such a table's outputs is `L + x[1] * M[1] + ... + x[k] * M[k]`, where the `x`
//! are columns and `L` and the `M` are linear forms. The tree table has 53 columns, and `k` is 3.

use std::collections::BTreeMap;

use itertools::{Itertools, iproduct};
use p3_air::symbolic::BaseEntry;
use p3_field::{Field, PrimeCharacteristicRing};
use silverbrook_stark::program::Instruction;
use silverbrook_stark::{Challenge, Val};

use super::matrix::Matrix;
use super::sum::ExtensionSum;
use super::sumcheck::{Coefficients, Rounds, Summand, SummandShape, push_folded_row};
use super::vector::{BaseVector, ExtensionVector, Multiplier, Vector};
use crate::table::CompiledTable;

/// The factors of a monomial in ascending order. `None` is the constant 1.
type Monomial = [Option<usize>; 2];
type Polynomial = BTreeMap<Monomial, Val>;

/// The non-constant terms of each output of a table's program.
pub struct QuadraticProgram {
    /// `L`, then each `M`.
    forms: Vec<Form>,
}

struct Form {
    /// The column that multiplies this form. `None` for `L`.
    factor: Option<usize>,
    columns: Vec<usize>,
    /// For each of `columns`, the outputs that have its term, and the term's coefficient there.
    terms: Vec<Vec<(usize, Val)>>,
}

/// A row is `L`, then each `x` and its `M`.
pub struct QuadraticSummand {
    degree: usize,
    rows: Matrix<ExtensionVector>,
}

impl QuadraticProgram {
    /// `None` if `table` has a higher degree, or reads more than the current row.
    pub fn new(table: &CompiledTable) -> Option<Self> {
        let registers = expand_registers(table)?;
        let mut terms = BTreeMap::<Monomial, Vec<_>>::new();
        for (output, &register) in table.program.outputs.iter().enumerate() {
            for (&monomial, &coefficient) in &registers[register] {
                if monomial != [None, None] && !coefficient.is_zero() {
                    terms.entry(monomial).or_default().push((output, coefficient));
                }
            }
        }
        // After `L`, each form takes all remaining terms with the most frequent factor.
        let (mut forms, mut next_factor) = (Vec::new(), Some(None));
        while let Some(factor) = next_factor {
            let extracted = terms.extract_if(.., |monomial, _| monomial.contains(&factor));
            let (columns, form_terms) = extracted
                .filter_map(|([a, b], terms)| Some((if a == factor { b } else { a }?, terms)))
                .unzip();
            forms.push(Form { factor, columns, terms: form_terms });
            let counts = terms.keys().flatten().copied().counts();
            next_factor = counts.into_iter().map(|(it, count)| (count, it)).max().map(|it| it.1);
        }
        Some(Self { forms })
    }

    /// `weights` has one element per output of the table's program.
    pub fn create_summand(
        &self,
        table: &CompiledTable,
        cells: &Matrix<BaseVector>,
        weights: &[Challenge],
    ) -> QuadraticSummand {
        let sum_weights = |terms: &Vec<(usize, Val)>| {
            Multiplier::new(terms.iter().map(|&(output, factor)| weights[output] * factor).sum())
        };
        let weights: Vec<Vec<_>> =
            self.forms.iter().map(|form| form.terms.iter().map(sum_weights).collect()).collect();
        let row_nanoseconds = 5 * weights.iter().map(Vec::len).sum::<usize>() + 20;
        let width = 2 * self.forms.len() - 1;
        let rows = Matrix::generate(width, cells.get_length(), row_nanoseconds, |index, output| {
            let row = cells.get_row(index);
            cells.prefetch_rows(index + 1, 1);
            for (form, weights) in self.forms.iter().zip(&weights) {
                output.extend(form.factor.map(|column| row[column].add_to(ExtensionVector::ZERO)));
                output.push(Vector::combine(weights, |term| row[form.columns[term]]));
            }
        });
        QuadraticSummand { degree: table.degree, rows }
    }
}

impl Summand for QuadraticSummand {
    fn get_shape(&self) -> SummandShape {
        let folded_width = self.rows.get_row(0).len();
        SummandShape {
            degree: self.degree,
            input_length: self.rows.get_length(),
            folded_width,
            row_nanoseconds: 60 * folded_width,
        }
    }

    fn prove_input_rounds(&self, rounds: &mut Rounds) {
        rounds.prove_round(|pair| {
            self.rows.prefetch_rows(2 * (pair + 1), 2);
            self.expand_folded(self.rows.get_pair(pair))
        });
    }

    fn create_folder(
        &self,
        point: &[Challenge],
    ) -> impl Fn(usize, &mut Vec<ExtensionVector>) + Sync {
        let point = Multiplier::new(point[0]);
        move |pair, cells| {
            self.rows.prefetch_rows(2 * (pair + 1), 2);
            push_folded_row(self.rows.get_pair(pair), &point, cells);
        }
    }

    fn expand_folded(&self, [low, high]: [&[ExtensionVector]; 2]) -> Coefficients {
        let [mut linear, mut quadratic] = [ExtensionSum::ZERO; 2];
        for (low, high) in low[1..].as_chunks::<2>().0.iter().zip(high[1..].as_chunks::<2>().0) {
            let slopes = [high[0] - low[0], high[1] - low[1]];
            linear.add_product(&low[0], &slopes[1]);
            linear.add_product(&slopes[0], &low[1]);
            quadratic.add_product(&slopes[0], &slopes[1]);
        }
        [linear.reduce() + high[0] - low[0], quadratic.reduce(), ExtensionVector::ZERO]
    }
}

/// Returns each register of the table's program as a polynomial in the columns.
fn expand_registers(table: &CompiledTable) -> Option<Vec<Polynomial>> {
    let mut registers: Vec<Polynomial> = Vec::new();
    for &instruction in &table.program.instructions {
        let list_terms = |register: usize, sign: Val| {
            registers[register].iter().map(move |(&monomial, &factor)| (monomial, factor * sign))
        };
        let (plus, minus) = (Val::ONE, Val::NEG_ONE);
        let terms: Vec<_> = match instruction {
            Instruction::Load(BaseEntry::Main { offset: 0 }, column) => {
                vec![([None, Some(column)], plus)]
            }
            Instruction::Load(..) | Instruction::RowSelector(_) => return None,
            Instruction::Constant(value) => vec![([None, None], value)],
            Instruction::Add(a, b) => list_terms(a, plus).chain(list_terms(b, plus)).collect(),
            Instruction::Subtract(a, b) => {
                list_terms(a, plus).chain(list_terms(b, minus)).collect()
            }
            Instruction::Negate(a) => list_terms(a, minus).collect(),
            Instruction::Multiply(a, b) => iproduct!(list_terms(a, plus), list_terms(b, plus))
                .map(|(left, right)| Some((multiply_monomials(left.0, right.0)?, left.1 * right.1)))
                .collect::<Option<_>>()?,
        };
        registers.push(terms.into_iter().into_grouping_map().sum().into_iter().collect());
    }
    Some(registers)
}

/// `None` if the product's degree exceeds 2.
fn multiply_monomials(left: Monomial, right: Monomial) -> Option<Monomial> {
    let mut factors = [left[0], left[1], right[0], right[1]];
    factors.sort_unstable();
    factors[1].is_none().then_some([factors[2], factors[3]])
}
