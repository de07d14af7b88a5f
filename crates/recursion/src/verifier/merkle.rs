//! Checks the Merkle paths of all queries in one tree.

use std::collections::BTreeMap;

use silverbrook_stark::hash::Digest;

use crate::builder::{Builder, RightInput, Wire};
use crate::hashing::compress_all;

/// Checks one Merkle path per query against `root`. The deepest of `leaves_by_depth` start the
/// paths, and the others are compressed into the node at their depth. A path follows the most
/// significant of its query's bits.
pub fn check_paths(
    builder: &mut Builder,
    root: Wire,
    mut leaves_by_depth: BTreeMap<usize, Vec<Wire>>,
    query_bits: &[Vec<Wire>],
    siblings: &[Digest],
) {
    let (tree_depth, mut nodes) = leaves_by_depth.pop_last().expect("a tree has a matrix");
    let get_index = |bits: &Vec<Wire>| builder.read_bits(&bits[bits.len() - tree_depth..]);
    let leaf_indices: Vec<_> = query_bits.iter().map(get_index).collect();
    let mut siblings = siblings.iter().copied();
    for (level, depth) in (0..tree_depth).rev().enumerate() {
        let indices = leaf_indices.iter().map(|index| index >> level);
        let path_digests = indices.clone().zip(nodes.iter().map(|&node| builder.get_block(node)));
        let digests = add_siblings(path_digests.collect(), &mut siblings);
        let pairs = itertools::izip!(nodes, indices, query_bits).map(|(node, index, bits)| {
            let swap = bits[bits.len() - 1 - depth];
            (node, RightInput::Sibling { digest: digests[&(index ^ 1)], swap })
        });
        nodes = compress_all(builder, pairs);
        if let Some(leaves) = leaves_by_depth.remove(&depth) {
            nodes = compress_all(
                builder,
                nodes.into_iter().zip(leaves.into_iter().map(RightInput::Wire)),
            );
        }
    }
    nodes.into_iter().for_each(|node| builder.connect(node, root, "Merkle root"));
}

/// Completes one level. A proof holds only the siblings that no query computes, by ascending index.
fn add_siblings(
    mut digests: BTreeMap<usize, Digest>,
    siblings: &mut impl Iterator<Item = Digest>,
) -> BTreeMap<usize, Digest> {
    for index in digests.keys().copied().collect::<Vec<_>>() {
        digests.entry(index ^ 1).or_insert_with(|| siblings.next().unwrap_or_default());
    }
    digests
}
