//! Hashes the top levels of a Merkle tree once, for all the paths that cross them.
//!
//! Which paths share a node depends on the query indices, so static wiring cannot express it. The
//! nodes get consecutive bus addresses, by heap index, and the bus counts the paths through each:
//! - The last row of a path takes one message from the address that its index selects.
//! - The row of a node puts out each child as often as it likes, and takes its own digest as often
//!   as both together. The root's digest is an ordinary wire.
//!
//! Each address has one provider and its other messages have one sign. So, from the bottom up, each
//! count is the number of paths, and every node on a path equals its parent's input.

use std::collections::BTreeMap;

use silverbrook_stark::hash::Digest;

use super::{Builder, RightInput, Wire};

/// With 84 queries, these levels cost 63 permutations instead of 504.
pub const TREE_TOP_DEPTH: usize = 6;
const BOTTOM_NODE_COUNT: usize = 1 << TREE_TOP_DEPTH;

/// The digests of one level that are known so far, by index.
pub type Level = BTreeMap<usize, Digest>;

/// The part that a permutation has in a tree top.
#[derive(Clone, Copy)]
pub(super) enum TreeTopRole {
    None,
    /// The digest goes to the address of `first_node` plus the value of `index`.
    PathEnd {
        first_node: Wire,
        index: Wire,
    },
    /// The digest goes to the address of `node`, which is `None` for the root.
    Node {
        path_counts: [u32; 2],
        node: Option<Wire>,
    },
}

impl Builder {
    /// Constrains the compression of each of `last_steps` to be the node of the tree `root` at
    /// depth [`TREE_TOP_DEPTH`] and at the matching one of `indices`, which the caller has
    /// constrained to be in range. `add_siblings` completes each level, from the bottom up.
    pub fn check_tree_top(
        &mut self,
        root: Wire,
        last_steps: Vec<(Wire, RightInput)>,
        indices: &[Wire],
        mut add_siblings: impl FnMut(Level) -> Level,
    ) {
        let nodes: Vec<_> =
            (0..2 * BOTTOM_NODE_COUNT).map(|_| self.allocate(Digest::default())).collect();
        let mut path_counts = [0; 2 * BOTTOM_NODE_COUNT];
        let mut level = Level::new();
        let first_node = nodes[BOTTOM_NODE_COUNT];
        let roles = indices.iter().map(|&index| TreeTopRole::PathEnd { first_node, index });
        for ([digest, _], &index) in
            self.permute_with_roles(last_steps, roles).into_iter().zip(indices)
        {
            let heap_index =
                BOTTOM_NODE_COUNT + self.get_integer(index) as usize % BOTTOM_NODE_COUNT;
            path_counts[heap_index] += 1;
            if *level.entry(heap_index).or_insert(self.get_block(digest)) != self.get_block(digest)
            {
                self.failed_checks.insert("Merkle root");
            }
        }
        for depth in (0..TREE_TOP_DEPTH).rev() {
            for (child, digest) in add_siblings(level) {
                let is_sibling = path_counts[child] == 0;
                self.values[nodes[child].index()] =
                    if is_sibling { self.take_hint(digest) } else { digest };
            }
            let parents = 1 << depth..2 << depth;
            for parent in parents.clone() {
                path_counts[parent] = path_counts[2 * parent] + path_counts[2 * parent + 1];
            }
            let inputs = parents
                .clone()
                .map(|parent| (nodes[2 * parent], RightInput::Wire(nodes[2 * parent + 1])));
            let roles = parents.clone().map(|parent| TreeTopRole::Node {
                path_counts: [path_counts[2 * parent], path_counts[2 * parent + 1]],
                node: (depth > 0).then_some(nodes[parent]),
            });
            let outputs = self.permute_with_roles(inputs.collect(), roles);
            if depth == 0 {
                self.connect(outputs[0][0], root, "Merkle root");
            }
            let on_paths = parents.zip(outputs).filter(|&(parent, _)| path_counts[parent] > 0);
            level =
                on_paths.map(|(parent, [digest, _])| (parent, self.get_block(digest))).collect();
        }
    }
}
