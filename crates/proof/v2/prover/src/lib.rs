//! Turns an executed batch into the traces of circuit 2, and proves them.
//!
//! Invariants: every witness from the executor is provable; nothing here checks a constraint.

use std::sync::OnceLock;

use p3_field::{Field, PrimeCharacteristicRing};
use silverbrook_circuit2::tables::{BatchTable, OperationRow};
use silverbrook_circuit2::{PublicValues, get_verifying_key, list_rows, select_class};
use silverbrook_executor::{Leaf, Witness};
use silverbrook_multilinear::ProvingKey;
use silverbrook_stark::hash::encode_state_root;
use silverbrook_stark::spinning_pool::{map_items, run_with_spinning_pool};
use silverbrook_stark::{Trace, Val};
use silverbrook_tables::operations_digest::OperationFields;
use silverbrook_tables::{
    LeafColumns, OperationColumns, OperationsDigest, PublicValues as TransitionValues, SizeClass,
    TableKind,
};
use silverbrook_traces::{fill_tables, generate_nodes, generate_range_trace, generate_trace};
use silverbrook_types::Transition;

const VALID_WITNESS: &str = "the executor checked the height and gave each operation an outcome";

/// Returns the proof that [`silverbrook_circuit2::verify_batch`] accepts for the statement of `witness`. All work
/// runs on the current Rayon pool.
///
/// # Panics
/// May panic if `witness` was changed after the executor returned it.
pub fn prove_batch(witness: &Witness) -> Vec<u8> {
    let generate_traces = || MemoryTraces::generate(witness).complete_traces(witness);
    run_with_spinning_pool(generate_traces).prove_traces()
}

/// The operation and leaf tables. With the siblings, they determine the other two.
pub struct MemoryTraces {
    class: SizeClass,
    operations: Trace,
    leaves: Trace,
}

/// All tables of one batch, with the public values that their hashes yield.
pub struct BatchTraces {
    pub class: SizeClass,
    /// In the order of [`BatchTable::ALL`].
    pub traces: [Trace; BatchTable::ALL.len()],
    pub public_values: PublicValues<Val>,
}

impl MemoryTraces {
    pub fn generate(witness: &Witness) -> Self {
        let fields = list_rows(&witness.get_statement()).expect(VALID_WITNESS);
        Self::from_rows(&fields, &witness.leaves, witness.account_count)
    }

    /// Replays the rows with `fields` on the leaves that they access.
    pub fn from_rows(
        fields: &[OperationFields<Val>],
        accessed_leaves: &[Leaf],
        account_count: u32,
    ) -> Self {
        let class = select_class(fields);
        let leaf_count = class.get_table_height(TableKind::Leaf);
        let mut leaves = generate_trace(leaf_count, |_| [Val::ZERO; LeafColumns::WIDTH]);
        let mut common =
            generate_trace(class.max_operations(), |_| [Val::ZERO; OperationColumns::WIDTH]);
        let common_rows = OperationColumns::from_rows_mut(&mut common.values);
        fill_tables(
            (accessed_leaves, account_count),
            fields.iter().copied(),
            common_rows,
            LeafColumns::from_rows_mut(&mut leaves.values),
        );

        let mut operations = generate_trace(common_rows.len(), |index| {
            let mut cells = [Val::ZERO; OperationRow::WIDTH];
            let row = OperationRow::from_row_mut(&mut cells);
            row.common = common_rows[index];
            row.is_set_quota = fields.get(index).map_or(Val::ZERO, |fields| fields.is_set_quota);
            cells
        });
        let rows = OperationRow::from_rows_mut(&mut operations.values);
        map_items(rows.chunks_mut(512), |rows| {
            let mut inverse = Val::ZERO;
            rows.iter_mut().for_each(|row| fill_quota_flags(row, &mut inverse));
        });
        Self { class, operations, leaves }
    }

    pub fn get_rows_mut(&mut self) -> (&mut [OperationRow<Val>], &mut [LeafColumns<Val>]) {
        let operations = OperationRow::from_rows_mut(&mut self.operations.values);
        (operations, LeafColumns::from_rows_mut(&mut self.leaves.values))
    }

    /// Adds the tree and range tables. The roots are computed, not read from `witness`.
    pub fn complete_traces(self, witness: &Witness) -> BatchTraces {
        let Self { class, operations, leaves } = self;
        let rows = OperationRow::from_rows(&operations.values);
        let member_count = Val::from_usize(witness.member_count);
        let get_row = |index: usize| (&rows[index].common, rows[index].is_set_quota);
        let leaf_rows = LeafColumns::from_rows(&leaves.values);
        let (tree, roots) = generate_nodes(class, get_row, leaf_rows, &witness.siblings);
        let range = generate_range_trace(class, rows, |row| {
            row.common.get_range_checked_cells().chain([row.count_later_members(member_count)])
        });

        let [previous_root, new_root] = roots.state.map(encode_state_root);
        let transition = Transition { previous_root, new_root, ..witness.transition };
        let digest = OperationsDigest::from_roots(roots.operations);
        let transition = TransitionValues::new(&transition, &digest).expect(VALID_WITNESS);
        let public_values = PublicValues { transition, member_count };
        BatchTraces { class, traces: [tree, operations, leaves, range], public_values }
    }
}

impl BatchTraces {
    pub fn prove_traces(&self) -> Vec<u8> {
        get_proving_key(self.class).prove_traces(&self.traces, self.public_values.as_cells())
    }
}

/// Builds the key at the first call for `class`.
pub fn get_proving_key(class: SizeClass) -> &'static ProvingKey<'static> {
    // Building a key starts no Rayon task, so no other proof can run under the cell's lock.
    static KEYS: [OnceLock<ProvingKey>; SizeClass::ALL.len()] = [const { OnceLock::new() }; _];
    KEYS[class.index()].get_or_init(|| ProvingKey::new(get_verifying_key(class)))
}

/// Completes the flags that circuit 1 computed. `inverse` caches the last inverse of a free slot count.
fn fill_quota_flags(row: &mut OperationRow<Val>, inverse: &mut Val) {
    let free_slot_count: Val = row.count_free_slots();
    if !(free_slot_count * *inverse).is_one() {
        *inverse = free_slot_count.try_inverse().unwrap_or_default();
    }
    row.free_slot_count_inverse = *inverse;
    row.has_capacity = free_slot_count * row.free_slot_count_inverse;
    let common = &mut row.common;
    // Neither kind of row is linked, so no other row reads these flags.
    if (common.is_open + row.is_set_quota).is_one() {
        common.is_authorized = common.is_open * row.has_capacity + row.is_set_quota;
        common.has_passed = common.is_authorized * (Val::ONE - common.from.get_overflow());
    }
}
