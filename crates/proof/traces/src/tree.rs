//! Hashes each accessed node, and records it as a row of the tree table.

use std::array;

use p3_field::{Field, PrimeCharacteristicRing, PrimeField32};
use silverbrook_stark::hash::Digest;
use silverbrook_stark::lanes::prefetch_slice;
use silverbrook_stark::spinning_pool::{collect_elements, map_items};
use silverbrook_stark::{Trace, Val};
use silverbrook_state::layout::{
    COUNT_NODE_INDEX, COUNT_NODE_LEVEL, STATE_ROOT_LEVEL, encode_account_count, hash_pair,
    hash_pairs,
};
use silverbrook_tables::operations_digest::{OPERATION_TREE_DEPTH, OperationFields};
use silverbrook_tables::{
    LeafColumns, NodeColumns, OPERATION_LEAF_LEVEL, OperationColumns, SizeClass,
};

use crate::{TASK_ROW_COUNT, generate_trace};

/// The lower levels of a tree are hashed as at most this many independent subtrees.
const MAX_SUBTREE_COUNT: usize = 64;

pub struct Roots {
    /// Old and new.
    pub state: [Digest; 2],
    /// Even and odd.
    pub operations: [Digest; 2],
}

/// The accessed positions of one level in ascending order, with their digests in both trees.
struct Nodes {
    indices: Vec<u32>,
    digests: Vec<[Digest; 2]>,
}

/// The inputs of one row.
#[derive(Default)]
struct Parent<'a> {
    index: u32,
    is_accessed: [bool; 2],
    /// By side, then by tree. `None` is the zero digest.
    children: [[Option<&'a Digest>; 2]; 2],
}

/// Returns the rows of [`NodeColumns`]. `get_row` returns a row of the operation table, and whether
/// it sets a quota.
pub fn generate_nodes<'a>(
    class: SizeClass,
    get_row: impl Fn(usize) -> (&'a OperationColumns<Val>, Val) + Sync,
    leaf_rows: &[LeafColumns<Val>],
    siblings: &[Digest],
) -> (Trace, Roots) {
    let mut padding = [Val::ZERO; NodeColumns::WIDTH];
    NodeColumns::from_row_mut(&mut padding).digests = [hash_pair(Default::default()); 2];
    let mut nodes = generate_trace(class.tree_height(), |_| padding);
    let mut writer = RowWriter { unused_rows: NodeColumns::from_rows_mut(&mut nodes.values) };
    let row_count = class.max_operations();
    let counts = [get_row(0).0.account_count, get_row(row_count - 1).0.new_account_count];
    let state = writer.write_state_tree(counts, leaf_rows, siblings);
    let operations = writer.write_operation_tree(row_count, |index| {
        let (row, is_set_quota) = get_row(index);
        OperationFields { is_set_quota, ..row.get_fields() }
    });
    (nodes, Roots { state, operations })
}

impl Nodes {
    /// Collects the nodes that `get_node` returns for the positions below `count`, in parallel.
    fn collect(
        count: usize,
        get_node: impl Fn(usize) -> Option<(u32, [Digest; 2])> + Sync,
    ) -> Self {
        let nodes = collect_elements(count, 4 * TASK_ROW_COUNT, get_node);
        let (indices, digests) = nodes.into_iter().flatten().unzip();
        Self { indices, digests }
    }
}

struct RowWriter<'a> {
    unused_rows: &'a mut [NodeColumns<Val>],
}

struct Subtree<'a, 'b> {
    /// The highest level written so far.
    nodes: Nodes,
    /// By level, like `siblings`.
    node_counts: Vec<usize>,
    siblings: Vec<&'b [Digest]>,
    writer: RowWriter<'a>,
}

impl<'a> RowWriter<'a> {
    fn write_state_tree(
        &mut self,
        account_counts: [Val; 2],
        leaf_rows: &[LeafColumns<Val>],
        mut siblings: &[Digest],
    ) -> [Digest; 2] {
        let leaves = Nodes::collect(leaf_rows.len(), |index| {
            let row = &leaf_rows[index];
            row.is_active.is_one().then(|| (row.index.as_canonical_u32(), row.encode_leaves()))
        });
        let (mut nodes, depth) = self.write_subtrees(leaves, 0, &mut siblings);
        let mut siblings = siblings.iter();
        for level in depth..STATE_ROOT_LEVEL {
            if level == COUNT_NODE_LEVEL {
                nodes.indices.push(COUNT_NODE_INDEX);
                nodes.digests.push(account_counts.map(encode_account_count));
            }
            nodes = self.write_level(level + 1, &find_parents(&nodes, || siblings.next()));
        }
        nodes.digests[0]
    }

    fn write_operation_tree(
        &mut self,
        row_count: usize,
        get_fields: impl Fn(usize) -> OperationFields<Val> + Sync,
    ) -> [Digest; 2] {
        let leaves = Nodes::collect(row_count / 2, |index| {
            let (even, odd) = (get_fields(2 * index), get_fields(2 * index + 1));
            let is_active = (even.is_transfer + even.is_open + even.is_set_quota).is_one();
            is_active.then(|| (index as u32, [even.encode_leaf(false), odd.encode_leaf(true)]))
        });
        let (mut nodes, depth) = self.write_subtrees(leaves, OPERATION_LEAF_LEVEL, &mut &[][..]);
        for level in depth + 1..=OPERATION_TREE_DEPTH {
            let mut parents = find_parents(&nodes, || None);
            if level == OPERATION_TREE_DEPTH && parents.is_empty() {
                parents.push(Parent::default());
            }
            nodes = self.write_level(OPERATION_LEAF_LEVEL + level, &parents);
        }
        nodes.digests[0]
    }

    /// Writes the levels above `leaves` until at most [`MAX_SUBTREE_COUNT`] nodes remain, and returns
    /// those nodes and the number of levels. Removes the siblings that it uses from `siblings`.
    ///
    /// Each subtree is one task, because a level is too little work to wake the threads for.
    fn write_subtrees(
        &mut self,
        leaves: Nodes,
        leaf_level: usize,
        siblings: &mut &[Digest],
    ) -> (Nodes, usize) {
        let is_too_low = |&level: &usize| count_nodes(&leaves.indices, level) > MAX_SUBTREE_COUNT;
        let depth = (0..).take_while(is_too_low).count();
        let mut digests = leaves.digests.iter().copied();
        let mut subtrees: Vec<_> = (leaves.indices.chunk_by(|a, b| a >> depth == b >> depth))
            .map(|indices| {
                let digests = digests.by_ref().take(indices.len()).collect();
                let node_counts: Vec<_> =
                    (0..=depth).map(|level| count_nodes(indices, level)).collect();
                let unused_rows = self.take_rows(node_counts[1..].iter().sum());
                let nodes = Nodes { indices: indices.to_vec(), digests };
                Subtree { nodes, node_counts, siblings: Vec::new(), writer: Self { unused_rows } }
            })
            .collect();
        for level in 0..depth {
            for subtree in &mut subtrees {
                let count = 2 * subtree.node_counts[level + 1] - subtree.node_counts[level];
                subtree.siblings.push(siblings.split_off(..count).unwrap_or_default());
            }
        }
        map_items(&mut subtrees, |subtree| {
            for (level, siblings) in (leaf_level + 1..).zip(&subtree.siblings) {
                let mut siblings = siblings.iter();
                let parents = find_parents(&subtree.nodes, || siblings.next());
                subtree.nodes = subtree.writer.write_level(level, &parents);
            }
        });
        let (indices, digests) = subtrees
            .iter()
            .map(|subtree| (subtree.nodes.indices[0], subtree.nodes.digests[0]))
            .unzip();
        (Nodes { indices, digests }, depth)
    }

    fn take_rows(&mut self, count: usize) -> &'a mut [NodeColumns<Val>] {
        self.unused_rows.split_off_mut(..count).expect("the size class holds the batch")
    }

    fn write_level(&mut self, level: usize, parents: &[Parent]) -> Nodes {
        let rows = self.take_rows(parents.len());
        let mut digests = vec![[Digest::default(); 2]; parents.len()];
        let tasks = rows.chunks_mut(TASK_ROW_COUNT).zip(parents.chunks(TASK_ROW_COUNT));
        map_items(tasks.zip(digests.chunks_mut(TASK_ROW_COUNT)), |((rows, parents), digests)| {
            prefetch_slice(rows);
            for (row, parent) in rows.iter_mut().zip(parents) {
                row.is_active = Val::ONE;
                row.level = Val::from_usize(level);
                row.index = Val::from_u32(parent.index);
                row.is_accessed = parent.is_accessed.map(Val::from_bool);
                row.children = array::from_fn(|tree| {
                    array::from_fn(|side| parent.children[side][tree].copied().unwrap_or_default())
                });
            }
            hash_pairs(digests.as_flattened_mut(), |index| rows[index / 2].children[index % 2]);
            rows.iter_mut().zip(digests).for_each(|(row, digests)| row.digests = *digests);
        });
        Nodes { indices: parents.iter().map(|parent| parent.index).collect(), digests }
    }
}

/// Returns how many ancestors the sorted `indices` have `level` levels above them.
fn count_nodes(indices: &[u32], level: usize) -> usize {
    let boundaries = indices.windows(2).filter(|pair| (pair[0] ^ pair[1]) >> level != 0);
    indices.len().min(1) + boundaries.count()
}

/// Pairs up `nodes`, and takes each missing child from `next_sibling`.
fn find_parents<'a>(
    nodes: &'a Nodes,
    mut next_sibling: impl FnMut() -> Option<&'a Digest>,
) -> Vec<Parent<'a>> {
    let mut parents = Vec::with_capacity(nodes.indices.len());
    let mut digests = nodes.digests.iter();
    for family in nodes.indices.chunk_by(|left, right| left / 2 == right / 2) {
        let mut parent = Parent { index: family[0] / 2, ..Parent::default() };
        if family.len() == 1 {
            parent.children = [[next_sibling(); 2]; 2];
        }
        for (index, [first, second]) in family.iter().zip(&mut digests) {
            parent.is_accessed[*index as usize % 2] = true;
            parent.children[*index as usize % 2] = [Some(first), Some(second)];
        }
        parents.push(parent);
    }
    parents
}
