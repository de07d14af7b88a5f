//! Fills the tree table level by level. Each node is hashed once, as its row is written.

use std::{array, mem};

use p3_field::{Field, PrimeCharacteristicRing, PrimeField32};
use rayon::prelude::*;
use silverbrook_circuit::operations_digest::OPERATION_TREE_DEPTH;
use silverbrook_circuit::tables::{
    LeafColumns, OPERATION_LEAF_LEVEL, OperationColumns, TreeColumns,
};
use silverbrook_stark::hash::{Digest, WIDTH};
use silverbrook_stark::poseidon2::fill_permutations;
use silverbrook_stark::{Trace, Val};
use silverbrook_state::layout::{
    COUNT_NODE_INDEX, COUNT_NODE_LEVEL, STATE_ROOT_LEVEL, encode_account_count, feed_forward,
};

type Row = TreeColumns<Val>;

pub(crate) struct Roots {
    /// Old and new.
    pub state: [Digest; 2],
    /// Even and odd.
    pub operations: [Digest; 2],
}

/// One position of a level, with its digest in both trees.
#[derive(Clone, Default)]
struct Node {
    index: u32,
    digests: [Digest; 2],
}

/// The inputs of one row.
#[derive(Default)]
struct Parent<'a> {
    index: u32,
    is_accessed: [bool; 2],
    /// By side, then by tree. `None` is the zero digest.
    children: [[Option<&'a Digest>; 2]; 2],
}

/// `trace` must be zero on entry.
pub(crate) fn fill_table(
    trace: &mut Trace,
    operation_rows: &[OperationColumns<Val>],
    leaf_rows: &[LeafColumns<Val>],
    siblings: &[Digest],
) -> Roots {
    let mut writer = RowWriter { unused_rows: Row::from_rows_mut(&mut trace.values) };
    let state = writer.write_state_tree(operation_rows, leaf_rows, siblings);
    let operations = writer.write_operation_tree(operation_rows);

    let mut padding = [Row::default()];
    hash_rows(&mut padding, &[Parent::default()], |_, _| {});
    writer.unused_rows.par_iter_mut().with_min_len(256).for_each(|row| *row = padding[0]);
    Roots { state, operations }
}

struct RowWriter<'a> {
    unused_rows: &'a mut [Row],
}

impl RowWriter<'_> {
    fn write_state_tree(
        &mut self,
        operation_rows: &[OperationColumns<Val>],
        leaf_rows: &[LeafColumns<Val>],
        siblings: &[Digest],
    ) -> [Digest; 2] {
        let mut nodes: Vec<Node> = (leaf_rows.iter())
            .filter(|row| row.is_active.is_one())
            .map(|row| Node { index: row.index.as_canonical_u32(), digests: row.encode_leaves() })
            .collect();
        let mut siblings = siblings.iter();
        for level in 0..STATE_ROOT_LEVEL {
            if level == COUNT_NODE_LEVEL {
                let last_row = &operation_rows[operation_rows.len() - 1];
                let counts = [operation_rows[0].account_count, last_row.new_account_count];
                nodes.push(Node {
                    index: COUNT_NODE_INDEX,
                    digests: counts.map(encode_account_count),
                });
            }
            nodes = self.write_level(level + 1, &find_parents(&nodes, || siblings.next()));
        }
        nodes[0].digests
    }

    fn write_operation_tree(&mut self, operation_rows: &[OperationColumns<Val>]) -> [Digest; 2] {
        let mut nodes: Vec<Node> = (0..)
            .zip(operation_rows.as_chunks().0)
            .filter(|(_, [even, _])| (even.is_transfer + even.is_open).is_one())
            .map(|(index, [even, odd])| Node {
                index,
                digests: [even.get_fields().encode_leaf(false), odd.get_fields().encode_leaf(true)],
            })
            .collect();
        for level in 1..=OPERATION_TREE_DEPTH {
            let mut parents = find_parents(&nodes, || None);
            if level == OPERATION_TREE_DEPTH && parents.is_empty() {
                parents.push(Parent::default());
            }
            nodes = self.write_level(OPERATION_LEAF_LEVEL + level, &parents);
        }
        nodes[0].digests
    }

    fn write_level(&mut self, level: usize, parents: &[Parent]) -> Vec<Node> {
        let rows;
        (rows, self.unused_rows) = mem::take(&mut self.unused_rows).split_at_mut(parents.len());
        hash_rows(rows, parents, |row, parent| {
            row.is_active = Val::ONE;
            row.level = Val::from_usize(level);
            row.index = Val::from_u32(parent.index);
            row.is_accessed = parent.is_accessed.map(Val::from_bool);
        })
    }
}

/// Pairs up `nodes`, which are sorted by index, and takes each missing child from `next_sibling`.
fn find_parents<'a>(
    nodes: &'a [Node],
    mut next_sibling: impl FnMut() -> Option<&'a Digest>,
) -> Vec<Parent<'a>> {
    let create_parent = |family: &'a [Node]| {
        let children = [0, 1].map(|side| family.iter().find(|node| node.index % 2 == side));
        Parent {
            index: family[0].index / 2,
            is_accessed: children.map(|child| child.is_some()),
            children: children.map(|child| match child {
                Some(node) => node.digests.each_ref().map(Some),
                None => [next_sibling(); 2],
            }),
        }
    };
    nodes.chunk_by(|left, right| left.index / 2 == right.index / 2).map(create_parent).collect()
}

/// Writes the hash columns of each row and calls `write_header` on it, in parallel.
fn hash_rows(
    rows: &mut [Row],
    parents: &[Parent],
    write_header: impl Fn(&mut Row, &Parent) + Sync,
) -> Vec<Node> {
    /// Small enough for a task's rows to stay in the cache between the passes below.
    const TASK_ROW_COUNT: usize = 64;
    let get_input = |children: &[Digest; 2]| -> [Val; WIDTH] {
        array::from_fn(|index| children.as_flattened()[index])
    };
    let tasks = rows.par_chunks_mut(TASK_ROW_COUNT).zip(parents.par_chunks(TASK_ROW_COUNT));
    let mut nodes = vec![Node::default(); parents.len()];
    tasks.zip(nodes.par_chunks_mut(TASK_ROW_COUNT)).for_each(|((rows, parents), nodes)| {
        for (row, parent) in rows.iter_mut().zip(parents) {
            write_header(row, parent);
            for (tree, hash) in row.hashes.iter_mut().enumerate() {
                hash.children =
                    parent.children.map(|child| child[tree].copied().unwrap_or_default());
            }
        }
        for tree in 0..2 {
            fill_permutations(
                rows,
                |row| get_input(&row.hashes[tree].children),
                |row, columns, output| {
                    let hash = &mut row.hashes[tree];
                    hash.permutation = *columns;
                    hash.digest = feed_forward(&get_input(&hash.children), output);
                },
            );
        }
        for (node, (row, parent)) in nodes.iter_mut().zip(rows.iter().zip(parents)) {
            node.index = parent.index;
            node.digests = row.hashes.each_ref().map(|hash| hash.digest);
        }
    });
    nodes
}
