//! Turns an executed batch into the traces of the batch circuit, and proves them.
//!
//! Invariants: every witness from the executor is provable; all work runs on the caller's rayon
//! pool; nothing here checks a constraint, because only the verifier is trusted.

mod tree;

use std::sync::OnceLock;

use p3_air::BaseAir;
use p3_field::PrimeCharacteristicRing;
use silverbrook_circuit::{
    BatchTable, OperationsDigest, PublicValues, SizeClass, distribute_public_values, join_proof,
};
use silverbrook_executor::Witness;
use silverbrook_stark::hash::{Digest, encode_state_root};
use silverbrook_stark::{PackedTrace, Parameters, ProvingKey, Trace, Val};
use silverbrook_tables::operations_digest::OperationFields;
use silverbrook_tables::{LeafColumns, OperationColumns, TableKind};
use silverbrook_traces::{fill_tables, generate_range_trace};
use silverbrook_types::Transition;

/// Returns the proof that `silverbrook_circuit::verify_batch` accepts for `witness`.
///
/// # Panics
/// May panic if `witness` was changed after the executor returned it.
pub fn prove_batch(witness: &Witness) -> Vec<u8> {
    // Entering the pool once makes each of the many short parallel steps cheaper to start.
    rayon::scope(|_| {
        let class = SizeClass::select(&witness.operations, &witness.outcomes);
        let traces = MemoryTraces::generate(witness, class);
        traces.complete_packed(&witness.transition, &witness.siblings).prove()
    })
}

/// The operation and leaf tables. With the siblings, they determine the other two tables.
pub struct MemoryTraces {
    class: SizeClass,
    operations: Trace,
    leaves: Trace,
}

/// All tables of one batch, with the statement that their hashes yield.
pub struct BatchTraces<T = Trace> {
    pub class: SizeClass,
    /// In the order of [`BatchTable::ALL`].
    pub traces: [T; BatchTable::ALL.len()],
    pub transition: Transition,
    pub operations_digest: OperationsDigest,
}

impl MemoryTraces {
    /// `class` must hold the witness's operations.
    pub fn generate(witness: &Witness, class: SizeClass) -> Self {
        let mut traces = Self {
            class,
            operations: allocate_trace(class, BatchTable(TableKind::Operation)),
            leaves: allocate_trace(class, BatchTable(TableKind::Leaf)),
        };
        let (operation_rows, leaf_rows) = traces.get_rows_mut();
        let results = witness.operations.iter().zip(&witness.outcomes);
        let operations =
            results.map(|(operation, &outcome)| OperationFields::new(operation, outcome));
        fill_tables(
            (&witness.leaves, witness.account_count),
            operations,
            operation_rows,
            leaf_rows,
        );
        traces
    }

    pub fn get_rows_mut(&mut self) -> (&mut [OperationColumns<Val>], &mut [LeafColumns<Val>]) {
        (
            OperationColumns::from_rows_mut(&mut self.operations.values),
            LeafColumns::from_rows_mut(&mut self.leaves.values),
        )
    }

    /// Adds the tree and range tables. Only the genesis root and the height of `transition` are
    /// read: the roots are computed.
    pub fn complete_packed(
        self,
        transition: &Transition,
        siblings: &[Digest],
    ) -> BatchTraces<PackedTrace> {
        let operation_rows = OperationColumns::from_rows(&self.operations.values);
        let leaf_rows = LeafColumns::from_rows(&self.leaves.values);
        let ((tree, roots), [operations, leaves, range]) = rayon::join(
            || tree::generate_table(self.class, operation_rows, leaf_rows, siblings),
            || {
                let list_cells = OperationColumns::get_range_checked_cells;
                let range = generate_range_trace(self.class, operation_rows, list_cells);
                [&self.operations, &self.leaves, &range].map(PackedTrace::from_rows)
            },
        );
        let [previous_root, new_root] = roots.state.map(encode_state_root);
        BatchTraces {
            class: self.class,
            traces: [tree, operations, leaves, range],
            transition: Transition { previous_root, new_root, ..*transition },
            operations_digest: OperationsDigest::from_roots(roots.operations),
        }
    }

    /// [`Self::complete_packed`], with rows that a test can read and edit.
    pub fn complete(self, transition: &Transition, siblings: &[Digest]) -> BatchTraces {
        self.complete_packed(transition, siblings).convert_traces(PackedTrace::to_rows)
    }
}

impl<T> BatchTraces<T> {
    /// Returns the public values of each table.
    pub fn encode_public_values(&self) -> Vec<Vec<Val>> {
        let values = PublicValues::new(&self.transition, &self.operations_digest)
            .expect("the executor checked the height, and computed roots are canonical");
        distribute_public_values(&values)
    }

    fn convert_traces<U>(&self, convert: impl Fn(&T) -> U) -> BatchTraces<U> {
        let Self { class, transition, operations_digest, .. } = *self;
        let traces = self.traces.each_ref().map(convert);
        BatchTraces { class, traces, transition, operations_digest }
    }
}

impl BatchTraces {
    pub fn prove(&self) -> Vec<u8> {
        self.convert_traces(PackedTrace::from_rows).prove()
    }
}

impl BatchTraces<PackedTrace> {
    pub fn prove(self) -> Vec<u8> {
        let (key, public_values) = (get_proving_key(self.class), self.encode_public_values());
        let proof = key
            .prove_packed(self.traces.into(), &public_values)
            .expect("the traces were allocated with the heights of the key");
        join_proof(self.class, &key.verifying_key().encode_proof(&proof))
    }
}

/// Builds the key at the first call for `class`.
pub fn get_proving_key(class: SizeClass) -> &'static ProvingKey<BatchTable> {
    static KEYS: [OnceLock<ProvingKey<BatchTable>>; SizeClass::ALL.len()] =
        [const { OnceLock::new() }; SizeClass::ALL.len()];
    let cell = &KEYS[class.index()];
    cell.get().unwrap_or_else(|| {
        // Built outside the cell's lock: a rayon worker that waits in key generation can steal
        // another proof of the same class, which would deadlock on that lock.
        let key =
            ProvingKey::new(BatchTable::ALL.into(), &class.log_heights(), Parameters::CIRCUIT_1)
                .expect("the tables and heights are constants that a test checks");
        cell.get_or_init(|| key)
    })
}

fn allocate_trace(class: SizeClass, table: BatchTable) -> Trace {
    Trace::new(Val::zero_vec(class.get_table_height(table.0) * table.width()), table.width())
}
