//! A table's constraints and bus messages, compiled to straight-line code.

use std::ops::{Range, Sub};

use p3_air::symbolic::{AirLayout, BaseEntry};
use p3_air::{Air, BaseAir};
use p3_field::PrimeCharacteristicRing;
use p3_lookup::InteractionSymbolicBuilder;
use silverbrook_stark::config::MIN_LOG_HEIGHT;
use silverbrook_stark::hash::{DIGEST_LENGTH, WIDTH};
use silverbrook_stark::program::{Instruction, Program, RowSelector};
use silverbrook_stark::{Challenge, Val};

use crate::element::Element;
use crate::parameters::MAX_LOG_HEIGHT;
use crate::point::GROUP_VARIABLE_COUNT;

pub const MAX_DEGREE: usize = 3;

/// An AIR whose constraints, message fields and counts have degree at most 3. A row selector counts
/// as a column, and is 0 or 1.
pub trait Table: BaseAir<Val> + Air<InteractionSymbolicBuilder<Val, Challenge>> {
    /// Returns the first of the 16 input columns `x` of each hash in a row. Their number is zero or a
    /// power of two.
    ///
    /// The row ends with 8 columns per hash, which the proof system constrains to the first 8
    /// elements of `Poseidon2(x) + x` in every row.
    fn list_hash_inputs(&self) -> Vec<usize>;
}

pub struct CompiledTable {
    pub log_height: usize,
    pub width: usize,
    pub hash_inputs: Vec<usize>,
    /// The outputs are the constraints, then the count and the fields of each message.
    pub program: Program,
    pub degree: usize,
    pub constraint_count: usize,
    pub messages: Vec<Message>,
    /// The columns that the program reads in the next row.
    pub next_columns: Vec<usize>,
    pub has_selectors: bool,
}

pub struct Message {
    pub bus: String,
    /// The bound on the count's magnitude that the table declares.
    pub max_count: u32,
    /// The outputs are the count and the fields.
    pub program: Program,
}

impl CompiledTable {
    pub fn new(table: &impl Table, log_height: usize) -> Result<Self, String> {
        if !(MIN_LOG_HEIGHT..=MAX_LOG_HEIGHT).contains(&log_height) {
            return Err(format!(
                "log_height is {log_height}, expected {MIN_LOG_HEIGHT} to {MAX_LOG_HEIGHT}"
            ));
        }
        let builder = InteractionSymbolicBuilder::from_air(table, AirLayout::from_air(table));
        // Anything else would be left unproved.
        let is_supported = table.preprocessed_width() + table.num_periodic_columns() == 0
            && table.public_boundary_io().is_empty()
            && builder.extension_constraints().is_empty()
            && builder.local_interactions().is_empty()
            && builder.exclusive_interactions().is_empty()
            && builder.indexed_reads().is_empty()
            && builder.indexed_tables().is_empty();
        if !is_supported {
            return Err("expected only main columns, base constraints and bus messages".into());
        }
        let (width, hash_inputs) = (table.width(), table.list_hash_inputs());
        let input_end = hash_inputs.iter().map(|first| first + WIDTH).max().unwrap_or(1);
        if hash_inputs.len().count_ones() > 1
            || input_end + DIGEST_LENGTH * hash_inputs.len() > width
        {
            return Err(format!("hash inputs {hash_inputs:?} do not suit a width of {width}"));
        }

        let mut outputs = builder.base_constraints();
        let constraint_count = outputs.len();
        let mut messages = Vec::new();
        for interaction in builder.global_interactions() {
            let start = outputs.len();
            outputs.push(interaction.count.clone());
            outputs.extend_from_slice(&interaction.fields);
            messages.push(Message {
                bus: interaction.bus_name.clone(),
                max_count: interaction.count_weight,
                program: Program::compile(&outputs[start..], &[]),
            });
        }
        let program = Program::compile(&outputs, &[]);
        let degree = compute_degree(&program);
        if degree > MAX_DEGREE {
            return Err(format!("the degree is {degree}, expected at most {MAX_DEGREE}"));
        }
        let [_, next_columns] = program.list_reads().main;
        if next_columns.iter().any(|column| column + DIGEST_LENGTH * hash_inputs.len() >= width) {
            return Err("a digest column is read in the next row".into());
        }
        let has_selectors = program.has_selectors();
        Ok(Self {
            log_height,
            width,
            hash_inputs,
            program,
            degree,
            constraint_count,
            messages,
            next_columns,
            has_selectors,
        })
    }

    /// The digest columns, which follow these, are not committed.
    pub fn get_committed_width(&self) -> usize {
        self.width - DIGEST_LENGTH * self.hash_inputs.len()
    }

    /// The variables that select one of a row's hashes, which must exist.
    pub fn get_hash_variables(&self) -> Range<usize> {
        let start = GROUP_VARIABLE_COUNT;
        start..start + self.hash_inputs.len().ilog2() as usize
    }

    /// The inputs of the program are the row, the cells of `next_columns` and then, from this index,
    /// the selectors of the first and the last row.
    pub fn get_selector_index(&self) -> usize {
        self.width + self.next_columns.len()
    }

    pub fn get_input_count(&self) -> usize {
        self.get_selector_index() + 2 * usize::from(self.has_selectors)
    }

    /// Returns the value that a load or selector `instruction` reads.
    #[inline(always)]
    pub fn load_value<T: From<Val> + Sub<Output = T>>(
        &self,
        instruction: Instruction,
        get_input: impl Fn(usize) -> T,
        get_public_value: impl Fn(usize) -> T,
    ) -> T {
        let first_selector = self.get_selector_index();
        match instruction {
            Instruction::Load(BaseEntry::Main { offset: 0 }, column) => get_input(column),
            Instruction::Load(BaseEntry::Main { .. }, column) => {
                let offset = self.next_columns.iter().take_while(|&&other| other != column).count();
                get_input(self.width + offset)
            }
            Instruction::Load(_, index) => get_public_value(index),
            Instruction::RowSelector(RowSelector::First) => get_input(first_selector),
            Instruction::RowSelector(RowSelector::Last) => get_input(first_selector + 1),
            _ => T::from(Val::ONE) - get_input(first_selector + 1),
        }
    }
}

/// Replaces `registers` by those of `program`. `load` evaluates its loads and selectors.
#[inline(always)]
pub fn run_program<T: Element>(
    program: &Program,
    registers: &mut Vec<T>,
    load: impl Fn(Instruction) -> T,
) {
    registers.clear();
    registers.reserve(program.instructions.len());
    for &instruction in &program.instructions {
        registers.push(match instruction {
            Instruction::Load(..) | Instruction::RowSelector(_) => load(instruction),
            Instruction::Constant(value) => value.into(),
            Instruction::Add(a, b) => registers[a] + registers[b],
            Instruction::Subtract(a, b) => registers[a] - registers[b],
            Instruction::Negate(a) => T::zero() - registers[a],
            Instruction::Multiply(a, b) => {
                match [a, b].map(|register| program.instructions[register]) {
                    [Instruction::Constant(factor), _] => registers[b] * factor,
                    [_, Instruction::Constant(factor)] => registers[a] * factor,
                    _ => registers[a] * registers[b],
                }
            }
        });
    }
}

fn compute_degree(program: &Program) -> usize {
    let mut degrees: Vec<usize> = Vec::new();
    for &instruction in &program.instructions {
        degrees.push(match instruction {
            Instruction::Constant(_) | Instruction::Load(BaseEntry::Public, _) => 0,
            Instruction::Load(..) | Instruction::RowSelector(_) => 1,
            Instruction::Add(a, b) | Instruction::Subtract(a, b) => degrees[a].max(degrees[b]),
            Instruction::Multiply(a, b) => degrees[a] + degrees[b],
            Instruction::Negate(a) => degrees[a],
        });
    }
    degrees.into_iter().fold(1, usize::max)
}
