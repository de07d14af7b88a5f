//! Checks the Merkle paths of all queries in one tree.

use std::collections::BTreeMap;

use itertools::izip;
use silverbrook_stark::hash::Digest;

use crate::builder::{Builder, Level, RightInput, TREE_TOP_DEPTH, Wire};
use crate::hashing::compress_all;

/// The sampled indices. A tree of depth `d` is opened at their `d` most significant bits.
pub struct QueryIndices {
    /// The bits of each index, least significant first.
    pub bits: Vec<Vec<Wire>>,
    /// The integer in the [`TREE_TOP_DEPTH`] most significant bits of each index.
    prefixes: Vec<Wire>,
}

impl QueryIndices {
    pub fn new(builder: &mut Builder, bits: Vec<Vec<Wire>>) -> Self {
        let compose_prefix = |bits: &Vec<Wire>| {
            let prefix = builder.compose_bits(&bits[bits.len() - TREE_TOP_DEPTH..]);
            builder.materialize(prefix)
        };
        Self { prefixes: bits.iter().map(compose_prefix).collect(), bits }
    }
}

/// Checks one Merkle path per query against `root`. The deepest of `leaves_by_depth` start the
/// paths, and the others are compressed into the node at their depth.
pub fn check_paths(
    builder: &mut Builder,
    root: Wire,
    mut leaves_by_depth: BTreeMap<usize, Vec<Wire>>,
    queries: &QueryIndices,
    siblings: &[Digest],
) {
    assert!(
        leaves_by_depth.keys().all(|&depth| depth > TREE_TOP_DEPTH),
        "a leaf is in the tree top"
    );
    let (tree_depth, mut nodes) = leaves_by_depth.pop_last().expect("a tree has a matrix");
    let get_index = |bits: &Vec<Wire>| builder.read_bits(&bits[bits.len() - tree_depth..]);
    let leaf_indices: Vec<_> = queries.bits.iter().map(get_index).collect();
    let mut siblings = siblings.iter().copied();
    for (level, depth) in (TREE_TOP_DEPTH..tree_depth).rev().enumerate() {
        let indices = leaf_indices.iter().map(|index| index >> level);
        let path_digests = indices.clone().zip(nodes.iter().map(|&node| builder.get_block(node)));
        let digests = add_siblings(path_digests.collect(), &mut siblings);
        let steps = izip!(nodes, indices, &queries.bits).map(|(node, index, bits)| {
            let swap = bits[bits.len() - 1 - depth];
            (node, RightInput::Sibling { digest: digests[&(index ^ 1)], swap })
        });
        if depth == TREE_TOP_DEPTH {
            let complete_level = |level| add_siblings(level, &mut siblings);
            return builder.check_tree_top(
                root,
                steps.collect(),
                &queries.prefixes,
                complete_level,
            );
        }
        nodes = compress_all(builder, steps);
        if let Some(leaves) = leaves_by_depth.remove(&depth) {
            nodes = compress_all(
                builder,
                nodes.into_iter().zip(leaves.into_iter().map(RightInput::Wire)),
            );
        }
    }
}

/// Completes one level. A proof holds only the siblings that no query computes, by ascending index.
fn add_siblings(mut level: Level, siblings: &mut impl Iterator<Item = Digest>) -> Level {
    for index in level.keys().copied().collect::<Vec<_>>() {
        level.entry(index ^ 1).or_insert_with(|| siblings.next().unwrap_or_default());
    }
    level
}
