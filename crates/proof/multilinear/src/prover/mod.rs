//! The prover. Each module mirrors the verifier's of the same name, and soundness rests on none.

mod bus;
mod cubes;
mod hash;
mod matrix;
mod opening;
mod product;
mod quadratic;
mod round_inputs;
mod sum;
mod sumcheck;
mod table;
#[cfg(test)]
mod tests;
mod vector;
mod whir;
mod writer;

use silverbrook_stark::commitment::{CommittedMatrices, Encoder};
use silverbrook_stark::spinning_pool::run_with_spinning_pool;
use silverbrook_stark::{Challenge, Trace, Val};

use self::matrix::Matrix;
use self::opening::{StackedTable, evaluate_columns};
use self::quadratic::QuadraticProgram;
use self::sumcheck::prove_sumcheck;
use self::table::{LineProgram, pack_inputs};
use self::vector::BaseVector;
use self::writer::ProofWriter;
use crate::VerifyingKey;
use crate::key::BusPoint;
use crate::verifier::opening::Opening;

/// A verifying key with the programs and transform factors that proving needs.
pub struct ProvingKey<'a> {
    key: &'a VerifyingKey,
    /// By table.
    programs: Vec<TableProgram>,
    /// By oracle.
    encoders: Vec<Encoder>,
}

/// The form in which a table's sumcheck evaluates its constraints and messages.
enum TableProgram {
    Quadratic(QuadraticProgram),
    General(LineProgram),
}

/// The inputs of each table's program.
type Inputs = [Matrix<BaseVector>];

impl<'a> ProvingKey<'a> {
    pub fn new(key: &'a VerifyingKey) -> Self {
        let encoders = key.oracles.iter().map(|it| Encoder::new(it.log_length, it.log_blowup));
        let programs = key.tables.iter().map(|table| match QuadraticProgram::new(table) {
            Some(program) => TableProgram::Quadratic(program),
            None => TableProgram::General(LineProgram::new(table)),
        });
        Self { key, programs: programs.collect(), encoders: encoders.collect() }
    }

    /// Proves one trace per table, on the current Rayon pool. A witness that violates a constraint
    /// yields a proof that the verifier rejects.
    ///
    /// # Panics
    /// If the dimensions of `traces` or the number of `public_values` differ from the key's.
    pub fn prove_traces(&self, traces: &[Trace], public_values: &[Val]) -> Vec<u8> {
        let expected = self.key.tables.iter().map(|it| (it.width, it.width << it.log_height));
        itertools::assert_equal(traces.iter().map(|it| (it.width, it.values.len())), expected);
        assert_eq!(public_values.len(), self.key.public_value_count, "wrong public value count");
        run_with_spinning_pool(|| self.run_protocol(traces, public_values))
    }

    fn run_protocol(&self, traces: &[Trace], public_values: &[Val]) -> Vec<u8> {
        let inputs = self.pack_traces(traces);
        let writer = &mut ProofWriter::new(self.key, public_values);
        let committed = self.commit_tables(writer, &inputs);
        let bus = bus::prove_buses(writer, self.key, &inputs, public_values);
        let mut openings = self.prove_tables(writer, &inputs, public_values, &bus);
        openings.extend(self.prove_hashes(writer, &inputs, &openings));
        self.prove_openings(writer, &inputs, committed, &openings);
        writer.encode_proof()
    }

    fn pack_traces(&self, traces: &[Trace]) -> Vec<Matrix<BaseVector>> {
        self.key.tables.iter().zip(traces).map(|(table, it)| pack_inputs(table, it)).collect()
    }

    fn stack_tables<'b>(&self, inputs: &'b Inputs) -> Vec<StackedTable<'b>> {
        let stack_table = |(index, cells)| StackedTable::new(self.key, index, cells);
        inputs.iter().enumerate().map(stack_table).collect()
    }

    fn commit_tables(&self, writer: &mut ProofWriter, inputs: &Inputs) -> CommittedMatrices {
        let tables = self.stack_tables(inputs);
        let columns: Vec<_> = tables
            .iter()
            .flat_map(|table| (0..table.column_count).map(move |index| (table, index)))
            .collect();
        let copy_column = |column: usize| columns[column].0.copy_column(columns[column].1);
        let committed = self.encoders[0].commit_columns(columns.len(), copy_column);
        writer.send_words(&committed.tree.get_root());
        committed
    }

    fn prove_tables(
        &self,
        writer: &mut ProofWriter,
        inputs: &Inputs,
        public_values: &[Val],
        bus: &BusPoint<Challenge>,
    ) -> Vec<Opening<Challenge>> {
        let (key, mut openings) = (self.key, Vec::new());
        for (table_index, (table, cells)) in key.tables.iter().zip(inputs).enumerate() {
            let (weights, _) = key.list_output_weights(table_index, bus, writer.sample_challenge());
            let point = bus.point[..table.log_height].to_vec();
            let mut opening = Opening { table_index, point, is_next_row: false };
            let row = match &self.programs[table_index] {
                TableProgram::Quadratic(program) => {
                    let summand = program.create_summand(table, cells, &weights);
                    prove_sumcheck(writer, &summand, &mut opening.point);
                    evaluate_columns(cells, table.width, &opening)
                }
                TableProgram::General(program) => {
                    let summand = program.create_summand(table, cells, public_values, &weights);
                    prove_sumcheck(writer, &summand, &mut opening.point)
                }
            };
            writer.send_elements(&row[..table.width]);
            openings.push(opening.clone());
            if !table.next_columns.is_empty() {
                let opening = Opening { is_next_row: true, ..opening };
                openings.push(self.send_row(writer, inputs, opening));
            }
        }
        openings
    }

    /// Takes the openings of [`Self::prove_tables`], and returns one more per table with hashes.
    fn prove_hashes(
        &self,
        writer: &mut ProofWriter,
        inputs: &Inputs,
        openings: &[Opening<Challenge>],
    ) -> Vec<Opening<Challenge>> {
        let prove_table = |opening: &Opening<_>| {
            let (table, cells) =
                (&self.key.tables[opening.table_index], &inputs[opening.table_index]);
            let point = hash::prove_hashes(writer, table, cells, &opening.point);
            self.send_row(writer, inputs, Opening { point, ..*opening })
        };
        openings.iter().filter(|opening| opening.has_digests(self.key)).map(prove_table).collect()
    }

    fn send_row(
        &self,
        writer: &mut ProofWriter,
        inputs: &Inputs,
        opening: Opening<Challenge>,
    ) -> Opening<Challenge> {
        let width = self.key.tables[opening.table_index].get_committed_width();
        writer.send_elements(&evaluate_columns(&inputs[opening.table_index], width, &opening));
        opening
    }

    fn prove_openings(
        &self,
        writer: &mut ProofWriter,
        inputs: &Inputs,
        committed: CommittedMatrices,
        openings: &[Opening<Challenge>],
    ) {
        let (oracles, tables) = (&self.key.oracles, self.stack_tables(inputs));
        let (message, weights) =
            opening::combine_openings(writer, &tables, oracles[0].log_length, openings);
        whir::prove_claims(writer, oracles, &self.encoders, committed, message, weights);
    }
}
