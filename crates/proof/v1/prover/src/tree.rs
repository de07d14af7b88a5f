//! Expands the hashed nodes to rows with every round of their permutations.

use std::array;

use p3_field::PrimeCharacteristicRing;
use silverbrook_circuit::{SizeClass, TreeColumns};
use silverbrook_stark::hash::Digest;
use silverbrook_stark::poseidon2::trace_permutation;
use silverbrook_stark::{PackedTrace, PackedVal, Val};
use silverbrook_state::layout::feed_forward;
use silverbrook_tables::{LeafColumns, NodeColumns, OperationColumns};
use silverbrook_traces::{Roots, generate_nodes};

pub(crate) fn generate_table(
    class: SizeClass,
    operation_rows: &[OperationColumns<Val>],
    leaf_rows: &[LeafColumns<Val>],
    siblings: &[Digest],
) -> (PackedTrace, Roots) {
    let get_row = |index| (&operation_rows[index], Val::ZERO);
    let (nodes, roots) = generate_nodes(class, get_row, leaf_rows, siblings);
    (PackedTrace::derive_from(&nodes, TreeColumns::WIDTH, expand_row), roots)
}

fn expand_row(input: &[PackedVal], row: &mut [PackedVal]) {
    let (input, row) = (NodeColumns::from_row(input), TreeColumns::from_row_mut(row));
    (row.is_active, row.level, row.index) = (input.is_active, input.level, input.index);
    row.is_accessed = input.is_accessed;
    for (hash, children) in row.hashes.iter_mut().zip(&input.children) {
        let state = array::from_fn(|index| children.as_flattened()[index]);
        let (permutation, output) = trace_permutation(state);
        (hash.children, hash.permutation) = (*children, permutation);
        hash.digest = feed_forward(&state, &output);
    }
}
