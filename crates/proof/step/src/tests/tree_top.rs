//! Forged paths through the shared top of a Merkle tree.

use std::collections::BTreeMap;

use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::hash::{Digest, compress};
use silverbrook_stark::testing::TraceChecker;
use silverbrook_stark::{Trace, Val};

use super::tables::{check_circuit, create_values};
use crate::builder::{Builder, Circuit, Level, RightInput, TREE_TOP_DEPTH};
use crate::tables::{PermutationColumns, WireBus};

const BOTTOM_NODE_COUNT: usize = 1 << TREE_TOP_DEPTH;

fn create_leaf(index: usize) -> Digest {
    create_values(8 * index as u64)
}

/// Each of `paths` claims that the leaf with the first index lies under the bottom node with the
/// second. In truth, leaf `i` is the left child of bottom node `i`.
fn build_paths(paths: &[(usize, usize)]) -> Circuit {
    let sibling = create_values(999);
    let mut nodes: BTreeMap<_, _> = (0..BOTTOM_NODE_COUNT)
        .map(|index| (BOTTOM_NODE_COUNT + index, compress(create_leaf(index), sibling)))
        .collect();
    for index in (1..BOTTOM_NODE_COUNT).rev() {
        nodes.insert(index, compress(nodes[&(2 * index)], nodes[&(2 * index + 1)]));
    }
    let mut builder = Builder::new();
    let root = builder.hint(&nodes[&1]);
    let swap = builder.hint_bit(false);
    let create_step = |&(leaf, _): &(usize, usize)| {
        (builder.hint(&create_leaf(leaf)), RightInput::Sibling { digest: sibling, swap })
    };
    let steps = paths.iter().map(create_step).collect();
    let indices: Vec<_> =
        paths.iter().map(|&(_, index)| builder.materialize(Val::from_usize(index))).collect();
    let add_siblings = |level: Level| {
        level.keys().map(|index| (index ^ 1, nodes[&(index ^ 1)])).chain(level.clone()).collect()
    };
    builder.check_tree_top(root, steps, &indices, add_siblings);
    builder.finish(root).pad(&[7, 6, 6, 6])
}

fn get_rows(traces: &mut [Trace]) -> &mut [PermutationColumns<Val>] {
    PermutationColumns::from_rows_mut(&mut traces[0].values)
}

#[test]
fn shared_and_repeated_paths_leave_no_free_cell() {
    let circuit = build_paths(&[(2, 2), (3, 3), (3, 3), (40, 40), (63, 63)]);
    assert!(circuit.get_failed_checks().is_empty());
    let (tables, traces) = (circuit.create_tables(WireBus::Constrained), circuit.create_traces());
    let public_values = circuit.get_public_values();
    let checker = TraceChecker::new(&tables, &traces, &public_values);
    assert_eq!(checker.check_all(), Ok(()));
    assert_eq!(checker.find_unconstrained_cells(0, Val::ONE), []);
}

#[test]
fn leaf_at_another_index_is_refused() {
    for paths in [&[(3, 2)][..], &[(2, 2), (3, 2)], &[(3, 2), (2, 2)], &[(2, 3), (3, 2)]] {
        let circuit = build_paths(paths);
        assert_eq!(circuit.get_failed_checks(), ["Merkle root"], "{paths:?}");
        assert!(check_circuit(&circuit, &circuit.create_traces()).is_err(), "{paths:?}");
    }
}

#[test]
fn path_counts_cannot_detach_a_forged_node() {
    // Rows 0 and 1 end the paths, and row 3 is their parent. The rows above it stay honest.
    let honest = build_paths(&[(2, 2), (3, 3)]);
    let mut forged_traces = build_paths(&[(9, 2), (3, 3)]).create_traces();
    let width = PermutationColumns::WIDTH;
    assert_eq!(get_rows(&mut forged_traces)[3].path_counts, [Val::ONE; 2]);
    for (counts, has_upper_counts) in
        itertools::iproduct!([[1, 1], [1, -1], [0, 0], [0, 1], [0, 2]], [true, false])
    {
        let mut traces = honest.create_traces();
        traces[0].values[..4 * width].copy_from_slice(&forged_traces[0].values[..4 * width]);
        let rows = get_rows(&mut traces);
        rows[3].path_counts = counts.map(Val::from_i32);
        if !has_upper_counts {
            rows[4..].iter_mut().for_each(|row| row.path_counts = [Val::ZERO; 2]);
        }
        assert!(check_circuit(&honest, &traces).is_err(), "{counts:?}");
    }
}
