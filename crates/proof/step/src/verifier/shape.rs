//! Everything that the verifier circuit takes from a verifying key, except its commitment.

use p3_air::symbolic::{AirLayout, ExtLeaf, SymbolicExpr, SymbolicExpressionExt};
use p3_batch_stark::symbolic::{
    get_constraint_layout, get_log_num_quotient_chunks, get_symbolic_constraints,
};
use p3_batch_stark::{BatchShape, StarkGenericConfig};
use p3_fri::FriParameters;
use p3_lookup::{Kind, LogUpGadget, Lookup};
use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::{Challenge, Table, Val, VerifyingKey};

pub struct ProofShape {
    pub tables: Vec<TableShape>,
    pub batch: BatchShape,
    pub fri: FriParameters<()>,
    /// Field count of the widest bus message.
    pub message_width: usize,
}

pub struct TableShape {
    pub log_height: usize,
    pub main: MatrixShape,
    pub preprocessed: MatrixShape,
    pub log_quotient_chunk_count: usize,
    /// The bus index of each LogUp column.
    pub lookup_buses: Vec<usize>,
    /// The table's constraints and those of LogUp, in the order in which the prover folds them.
    pub constraints: Vec<SymbolicExpressionExt<Val, Challenge>>,
}

#[derive(Clone, Copy)]
pub struct MatrixShape {
    pub width: usize,
    pub opens_next_row: bool,
}

impl ProofShape {
    /// Panics if a table has periodic columns, or if no table has a lookup.
    pub fn new<A: Table>(key: &VerifyingKey<A>) -> Self {
        let lookups = &key.common().lookups;
        let mut bus_names = Vec::new();
        let tables: Vec<_> = itertools::izip!(key.tables(), key.log_heights(), lookups)
            .map(|(table, &log_height, lookups)| {
                TableShape::new(table, log_height, lookups, &mut bus_names)
            })
            .collect();
        let messages =
            lookups.iter().flat_map(|table| table.iter()).flat_map(|lookup| &lookup.elements);
        let config = key.parameters().create_config();
        let batch = BatchShape {
            trace_widths: tables.iter().map(|table| table.main.width).collect(),
            public_value_counts: key.tables().iter().map(A::num_public_values).collect(),
            preprocessed_widths: tables.iter().map(|table| table.preprocessed.width).collect(),
            has_preprocessed_commitment: tables.iter().any(|table| table.preprocessed.width > 0),
            num_lookup_instances: lookups.iter().filter(|table| !table.is_empty()).count(),
            lookup_pow_bits: config.lookup_proof_of_work_bits(),
            has_randomization_commitment: false,
            ood_pow_bits: config.ood_proof_of_work_bits(),
        };
        let message_width =
            messages.map(Vec::len).max().expect("a circuit has at least one lookup");
        Self { tables, batch, fri: key.parameters().create_fri_parameters(()), message_width }
    }

    /// Returns the public values of every table, for a circuit in which one table has `values`.
    pub fn distribute_public_values<T: Copy>(&self, values: &[T]) -> Vec<Vec<T>> {
        let counts = self.batch.public_value_counts.iter();
        counts.map(|&count| if count > 0 { values.to_vec() } else { Vec::new() }).collect()
    }
}

impl TableShape {
    /// `bus_names` holds the buses of the earlier tables; a local lookup has an unnamed bus.
    fn new<'a, A: Table>(
        table: &A,
        log_height: usize,
        lookups: &'a [Lookup<Val>],
        bus_names: &mut Vec<Option<&'a str>>,
    ) -> Self {
        let layout = AirLayout::from_air(table);
        assert_eq!(layout.num_periodic_columns, 0, "periodic columns are not supported");
        let gadget = LogUpGadget::new();
        let (base, extension) =
            get_symbolic_constraints::<_, Challenge, _, _>(table, layout, lookups, &gadget);
        let order = get_constraint_layout::<_, Challenge, _, _>(table, layout, lookups, &gadget);
        let lifted =
            base.into_iter().map(|constraint| SymbolicExpr::Leaf(ExtLeaf::Base(constraint)));
        let mut constraints: Vec<_> = order
            .base_indices
            .into_iter()
            .zip(lifted)
            .chain(order.ext_indices.into_iter().zip(extension))
            .collect();
        constraints.sort_by_key(|&(index, _)| index);

        let find_bus = |lookup: &'a Lookup<Val>| {
            let name = match &lookup.kind {
                Kind::Global(name) => Some(name.as_str()),
                Kind::Local => None,
            };
            let known_index = bus_names.iter().position(|&known| name.is_some() && known == name);
            known_index.unwrap_or_else(|| {
                bus_names.push(name);
                bus_names.len() - 1
            })
        };
        Self {
            log_height,
            main: MatrixShape {
                width: layout.main_width,
                opens_next_row: !table.main_next_row_columns().is_empty(),
            },
            preprocessed: MatrixShape {
                width: layout.preprocessed_width,
                opens_next_row: !table.preprocessed_next_row_columns().is_empty(),
            },
            log_quotient_chunk_count: get_log_num_quotient_chunks::<_, Challenge, _, _>(
                table,
                layout,
                1 << log_height,
                lookups,
                0,
                &gadget,
            ),
            lookup_buses: lookups.iter().map(find_bus).collect(),
            constraints: constraints.into_iter().map(|(_, constraint)| constraint).collect(),
        }
    }

    /// Returns the shape of the LogUp matrix: an accumulator and one fraction per lookup.
    pub fn get_permutation_shape(&self) -> MatrixShape {
        let column_count = self.lookup_buses.len() + usize::from(!self.lookup_buses.is_empty());
        MatrixShape { width: column_count * EXTENSION_DEGREE, opens_next_row: true }
    }
}
