//! Lays a finished circuit out as wiring (preprocessed) and witness (main) traces.

use std::array;
use std::mem::take;
use std::sync::Arc;

use p3_air::BaseAir;
use p3_field::{BasedVectorSpace, PrimeCharacteristicRing};
use rayon::prelude::*;
use silverbrook_stark::poseidon2::fill_permutations;
use silverbrook_stark::{Challenge, Trace, Val};

use super::tree_top::TreeTopRole;
use super::{
    Builder, GateOperation, HornerOperation, PackOperation, PermutationOperation, RightInput, Wire,
};
use crate::tables::{
    Block, CircuitTable, ConstrainedWiring, Extension, GATE_LANE_COUNT, GateColumns, GateWiring,
    HornerColumns, HornerWiring, PackWiring, PermutationColumns, PermutationWiring, Port,
    TABLE_COUNT, WireBus, distribute_public_block,
};

/// A finished circuit with its witness.
pub struct Circuit {
    builder: Builder,
    row_counts: [usize; TABLE_COUNT],
    log_heights: Vec<usize>,
}

impl Builder {
    /// Makes `public_block` the public value.
    pub fn finish(mut self, public_block: Wire) -> Circuit {
        for bit in take(&mut self.unchecked_bits) {
            self.assert_bit(bit.into(), "bit");
        }
        self.scalars_by_block.remove(&public_block);
        self.unpack(public_block);
        self.packs.rotate_right(1);
        let row_counts = [
            self.permutations.len(),
            self.gates.len().div_ceil(GATE_LANE_COUNT),
            self.packs.len(),
            self.horner_steps.len(),
        ];
        Circuit { builder: self, row_counts, log_heights: Vec::new() }
    }
}

impl Circuit {
    /// Returns the names of the checks that the witness fails, sorted.
    pub fn get_failed_checks(&self) -> Vec<&'static str> {
        self.builder.failed_checks.iter().copied().collect()
    }

    /// Returns the number of rows of each table, before padding.
    pub fn get_row_counts(&self) -> [usize; TABLE_COUNT] {
        self.row_counts
    }

    #[cfg(feature = "testing")]
    pub fn get_hint_count(&self) -> usize {
        self.builder.hint_count
    }

    pub fn get_public_block(&self) -> Block {
        self.builder.get_block(self.builder.packs[0].block)
    }

    /// Returns the public values of each table of a padded circuit.
    pub fn get_public_values(&self) -> Vec<Vec<Val>> {
        distribute_public_block(self.get_public_block(), self.log_heights.len())
    }

    /// Fills the tables with operations on the zero wire, so padding rows have no free cell.
    /// A table past the end of `log_heights` is omitted.
    ///
    /// Panics if a table is too short, which depends only on the circuit.
    pub fn pad(mut self, log_heights: &[usize]) -> Self {
        let heights: [usize; TABLE_COUNT] = array::from_fn(|index| get_height(log_heights, index));
        assert!(
            self.row_counts.iter().zip(&heights).all(|(count, height)| count <= height),
            "the circuit has {:?} rows, but the tables have {heights:?}",
            self.row_counts
        );
        let [permutation_count, gate_row_count, pack_count, horner_count] = heights;
        let zero = Wire::ZERO;
        let builder = &mut self.builder;
        builder.permute_all([(zero, RightInput::Wire(zero))]);
        let padding = builder.permutations[self.row_counts[0]];
        builder.permutations.resize(permutation_count, padding);
        builder.gates.resize(gate_row_count * GATE_LANE_COUNT, GateOperation::create_zero());
        builder.packs.resize(pack_count, PackOperation { block: zero, scalars: [zero; _] });
        let padding = HornerOperation { block: zero, point: zero, accumulator: zero, output: zero };
        builder.horner_steps.resize(horner_count, padding);
        Self { log_heights: log_heights.to_vec(), ..self }
    }

    /// Returns the tables with their wiring.
    pub fn create_tables(&self, bus: WireBus) -> Vec<CircuitTable> {
        let mut wirings = self.allocate_traces(CircuitTable::preprocessed_width);
        let mut port_counts = vec![0_u32; self.builder.values.len()];
        self.fill_wirings(&mut wirings, |address| {
            port_counts[address.index()] += 1;
            Val::ZERO
        });
        // The first port of a wire takes the count and leaves zero, which gives the others -1.
        self.fill_wirings(&mut wirings, |address| {
            Val::from_u32(take(&mut port_counts[address.index()])) - Val::ONE
        });
        if bus == WireBus::Constrained {
            let rows =
                wirings[0].values.chunks(PermutationWiring::WIDTH).zip(&self.builder.permutations);
            let cells = rows.flat_map(|(row, operation)| {
                let is_path_end = matches!(operation.role, TreeTopRole::PathEnd { .. });
                row.iter().copied().chain([Val::from_bool(is_path_end)])
            });
            wirings[0] = Trace::new(cells.collect(), ConstrainedWiring::WIDTH);
        }
        let tables =
            CircuitTable::create_unwired(bus, self.log_heights.len()).into_iter().zip(wirings);
        tables
            .map(|(table, wiring)| CircuitTable { wiring: Some(Arc::new(wiring)), ..table })
            .collect()
    }

    pub fn create_traces(&self) -> Vec<Trace> {
        let builder = &self.builder;
        let get_extension = |wire: Wire| -> Extension<Val> {
            array::from_fn(|index| builder.values[wire.index()][index])
        };
        let mut traces = self.allocate_traces(CircuitTable::width);
        let [permutations, gates, packs, horner_steps] = &mut traces;

        let rows = PermutationColumns::from_rows_mut(&mut permutations.values);
        let mut rows: Vec<_> = rows.iter_mut().zip(&builder.permutations).collect();
        fill_permutations(
            &mut rows,
            |(_, operation)| builder.get_input_state(operation.left, operation.right),
            |(row, operation), &rounds, &output| {
                let input = builder.get_input_state(operation.left, operation.right);
                let swap = builder.get_block(operation.get_swap())[0];
                let output_offset = builder.get_block(operation.get_output_offset())[0];
                let path_counts = match operation.role {
                    TreeTopRole::Node { path_counts, .. } => path_counts.map(Val::from_u32),
                    TreeTopRole::None | TreeTopRole::PathEnd { .. } => [Val::ZERO; 2],
                };
                **row =
                    PermutationColumns { input, swap, output_offset, path_counts, rounds, output };
            },
        );

        let rows = GateColumns::from_rows_mut(&mut gates.values).par_iter_mut();
        rows.zip(&builder.gates).for_each(|(row, gate)| row.values = gate.wires.map(get_extension));

        let rows = packs.values.as_chunks_mut().0.iter_mut();
        rows.zip(&builder.packs).for_each(|(row, pack)| *row = builder.get_block(pack.block));

        let rows = HornerColumns::from_rows_mut(&mut horner_steps.values).par_iter_mut();
        rows.zip(&builder.horner_steps).for_each(|(row, step)| {
            let point = builder.get_value(step.point);
            let third_power = point.cube();
            *row = HornerColumns {
                block: builder.get_block(step.block),
                point: get_extension(step.point),
                third_power: get_coefficients(third_power),
                fourth_power: get_coefficients(third_power * point),
                accumulator: get_extension(step.accumulator),
                output: get_extension(step.output),
            };
        });
        traces.into_iter().take(self.log_heights.len()).collect()
    }

    fn allocate_traces(&self, get_width: fn(&CircuitTable) -> usize) -> [Trace; TABLE_COUNT] {
        let tables = CircuitTable::create_unwired(WireBus::Implicit, TABLE_COUNT);
        array::from_fn(|index| {
            let width = get_width(&tables[index]);
            Trace::new(Val::zero_vec(width * get_height(&self.log_heights, index)), width)
        })
    }

    /// Calls `get_multiplicity` once for every port, with the port's address.
    fn fill_wirings(
        &self,
        [permutations, gates, packs, horner_steps]: &mut [Trace; TABLE_COUNT],
        mut get_multiplicity: impl FnMut(Wire) -> Val,
    ) {
        let builder = &self.builder;
        let mut create_port = |wire| {
            let root = builder.find_root(wire);
            Port { address: Val::from_u32(root.0), multiplicity: get_multiplicity(root) }
        };
        let rows = PermutationWiring::from_rows_mut(&mut permutations.values);
        for (row, operation) in rows.iter_mut().zip(&builder.permutations) {
            let left = create_port(operation.left);
            let (right, length_tag) = match operation.right {
                RightInput::Wire(wire) => (create_port(wire), Val::ZERO),
                RightInput::Tagged(wire, tag) => (create_port(wire), tag),
                RightInput::Sibling { .. } => (Port { multiplicity: Val::ZERO, ..left }, Val::ZERO),
            };
            let swap = create_port(operation.get_swap());
            let create_node_port =
                |node: Wire, multiplicity| Port { address: Val::from_u32(node.0), multiplicity };
            let digest = match operation.role {
                TreeTopRole::PathEnd { first_node, .. } => {
                    create_node_port(first_node, Val::NEG_ONE)
                }
                TreeTopRole::Node { node: Some(node), .. } => create_node_port(node, Val::ZERO),
                TreeTopRole::Node { node: None, .. } | TreeTopRole::None => {
                    create_port(operation.outputs[0])
                }
            };
            *row = PermutationWiring {
                left,
                right,
                swap,
                output_offset: create_port(operation.get_output_offset()),
                digest,
                capacity: create_port(operation.outputs[1]),
                length_tag,
                is_shared_node: Val::from_bool(matches!(operation.role, TreeTopRole::Node { .. })),
                has_parent: Val::from_bool(matches!(
                    operation.role,
                    TreeTopRole::Node { node: Some(_), .. }
                )),
            };
        }
        for (row, gate) in
            GateWiring::from_rows_mut(&mut gates.values).iter_mut().zip(&builder.gates)
        {
            *row = GateWiring {
                ports: gate.wires.map(&mut create_port),
                coefficients: gate.coefficients,
            };
        }
        for (row, pack) in
            PackWiring::from_rows_mut(&mut packs.values).iter_mut().zip(&builder.packs)
        {
            *row = PackWiring {
                block: create_port(pack.block),
                scalars: pack.scalars.map(&mut create_port),
            };
        }
        let rows = HornerWiring::from_rows_mut(&mut horner_steps.values);
        for (row, step) in rows.iter_mut().zip(&builder.horner_steps) {
            *row = HornerWiring {
                block: create_port(step.block),
                point: create_port(step.point),
                accumulator: create_port(step.accumulator),
                output: create_port(step.output),
            };
        }
    }
}

impl PermutationOperation {
    fn get_output_offset(&self) -> Wire {
        match self.role {
            TreeTopRole::PathEnd { index, .. } => index,
            TreeTopRole::None | TreeTopRole::Node { .. } => Wire::ZERO,
        }
    }

    fn get_swap(&self) -> Wire {
        match self.right {
            RightInput::Sibling { swap, .. } => swap,
            RightInput::Wire(_) | RightInput::Tagged(..) => Wire::ZERO,
        }
    }
}

fn get_coefficients(value: Challenge) -> Extension<Val> {
    array::from_fn(|index| value.as_basis_coefficients_slice()[index])
}

fn get_height(log_heights: &[usize], table_index: usize) -> usize {
    log_heights.get(table_index).map_or(0, |log_height| 1 << log_height)
}
