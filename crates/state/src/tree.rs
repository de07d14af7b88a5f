//! A fixed-depth Merkle tree that stores only the nodes above a dense prefix of slots.

use std::array;
use std::sync::LazyLock;

use silverbrook_stark::hash::Digest;

use crate::layout::{
    ACCOUNT_ROOT_LEVEL, SLOTS_PER_LEAF, Slot, encode_leaf, hash_pair, hash_pairs_parallel,
};

/// The digest of a subtree of zero slots, by level.
static EMPTY_NODES: LazyLock<Vec<Digest>> = LazyLock::new(|| {
    std::iter::successors(Some(Digest::default()), |&node| Some(hash_pair([node; 2])))
        .take(ACCOUNT_ROOT_LEVEL + 1)
        .collect()
});

/// A value that occupies one slot.
pub(crate) trait SlotValue: Copy + Sync {
    fn to_slot(self) -> Slot;
}

#[derive(Clone)]
pub(crate) struct Tree<T> {
    /// After a change here, call [`Tree::rehash`] with the affected leaves.
    pub values: Vec<T>,
    /// `levels[i]` holds the nodes of level `i + 1` that have a value below them.
    levels: Vec<Vec<Digest>>,
}

impl<T: SlotValue> Tree<T> {
    pub fn new(values: Vec<T>, root_level: usize) -> Self {
        let mut tree = Self { values, levels: Vec::with_capacity(root_level) };
        for level in 1..=root_level {
            let nodes = hash_pairs_parallel(tree.count_nodes(level), |index| {
                tree.get_children(level, index as u32)
            });
            tree.levels.push(nodes);
        }
        tree
    }

    pub fn get_root(&self) -> Digest {
        self.get_node(self.levels.len(), 0)
    }

    pub fn get_slot(&self, index: u32) -> Slot {
        self.values.get(index as usize).map(|value| value.to_slot()).unwrap_or_default()
    }

    pub fn get_node(&self, level: usize, index: u32) -> Digest {
        if level == 0 {
            let first_slot = index * SLOTS_PER_LEAF as u32;
            return encode_leaf(array::from_fn(|offset| self.get_slot(first_slot + offset as u32)));
        }
        *self.levels[level - 1].get(index as usize).unwrap_or_else(|| &EMPTY_NODES[level])
    }

    /// Recomputes the ancestors of the sorted leaf `indices`, which must include the leaf of every
    /// value that was changed, added or removed.
    pub fn rehash(&mut self, mut indices: Vec<u32>) {
        for level in 1..=self.levels.len() {
            indices.iter_mut().for_each(|index| *index /= 2);
            indices.dedup();
            let digests = hash_pairs_parallel(indices.len(), |index| {
                self.get_children(level, indices[index])
            });
            let node_count = self.count_nodes(level);
            let nodes = &mut self.levels[level - 1];
            nodes.resize(node_count, Digest::default());
            for (&index, digest) in indices.iter().zip(digests) {
                if let Some(node) = nodes.get_mut(index as usize) {
                    *node = digest;
                }
            }
        }
    }

    fn get_children(&self, level: usize, index: u32) -> [Digest; 2] {
        [self.get_node(level - 1, 2 * index), self.get_node(level - 1, 2 * index + 1)]
    }

    fn count_nodes(&self, level: usize) -> usize {
        self.values.len().div_ceil(SLOTS_PER_LEAF << level)
    }
}
