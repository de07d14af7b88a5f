//! A fixed-depth Merkle tree that stores only the nodes above a dense prefix of slots.

use std::array;
use std::sync::LazyLock;

use fixedbitset::FixedBitSet;
use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::Val;
use silverbrook_stark::hash::Digest;

use crate::layout::{
    ACCOUNT_ROOT_LEVEL, SLOTS_PER_LEAF, Slot, encode_leaf, hash_pair, hash_pairs_parallel,
    split_slot,
};

/// The slots below a node of level 1.
const SLOTS_PER_PARENT: usize = 2 * SLOTS_PER_LEAF;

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
    /// After a change here, call [`Tree::mark_stale`], and [`Tree::rehash`] before reading a node.
    pub values: Vec<T>,
    /// `levels[i]` holds the nodes of level `i + 1` that have a value below them.
    levels: Vec<Vec<Digest>>,
    /// The nodes of level 1 whose values changed since the last rehash.
    stale_parents: FixedBitSet,
}

impl<T: SlotValue> Tree<T> {
    pub fn new(values: Vec<T>, root_level: usize) -> Self {
        let mut tree = Self { values, levels: Vec::new(), stale_parents: FixedBitSet::new() };
        for level in 1..=root_level {
            let nodes = tree.hash_nodes(level, tree.count_nodes(level), |index| index);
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

    /// Records that the value at `index` was changed, added or removed.
    pub fn mark_stale(&mut self, index: u32) {
        self.stale_parents.grow_and_insert(index as usize / SLOTS_PER_PARENT);
    }

    /// Recomputes the ancestors of the stale values.
    pub fn rehash(&mut self) {
        let mut indices: Vec<_> = self.stale_parents.ones().map(|index| index as u32).collect();
        self.stale_parents.clear();
        for level in 1..=self.levels.len() {
            let digests = self.hash_nodes(level, indices.len(), |index| indices[index] as usize);
            let node_count = self.count_nodes(level);
            let nodes = &mut self.levels[level - 1];
            nodes.resize(node_count, Digest::default());
            for (&index, digest) in indices.iter().zip(digests) {
                if let Some(node) = nodes.get_mut(index as usize) {
                    *node = digest;
                }
            }
            indices.iter_mut().for_each(|index| *index /= 2);
            indices.dedup();
        }
    }

    /// Computes the nodes of `level` at `get_index(0..count)` from their children.
    ///
    /// Only the last node of a level can lack a child. The others are loaded with few instructions,
    /// so that many cache misses overlap.
    fn hash_nodes(
        &self,
        level: usize,
        count: usize,
        get_index: impl Fn(usize) -> usize + Sync,
    ) -> Vec<Digest> {
        if level == 1 {
            let families = self.values.as_chunks().0;
            hash_pairs_parallel(count, |position| match families.get(get_index(position)) {
                Some(values) => encode_leaf_pair(values),
                None => self.get_children(level, get_index(position) as u32),
            })
        } else {
            let families = self.levels[level - 2].as_chunks().0;
            hash_pairs_parallel(count, |position| match families.get(get_index(position)) {
                Some(&children) => children,
                None => self.get_children(level, get_index(position) as u32),
            })
        }
    }

    #[cold]
    fn get_children(&self, level: usize, index: u32) -> [Digest; 2] {
        [self.get_node(level - 1, 2 * index), self.get_node(level - 1, 2 * index + 1)]
    }

    fn count_nodes(&self, level: usize) -> usize {
        self.values.len().div_ceil(SLOTS_PER_LEAF << level)
    }
}

/// [`encode_leaf`] for two adjacent leaves, in a form that compiles to SIMD instructions.
#[inline(always)]
fn encode_leaf_pair<T: SlotValue>(values: &[T; SLOTS_PER_PARENT]) -> [Digest; 2] {
    let elements = values.map(|value| split_slot(value.to_slot()));
    let mut leaves = [Digest::default(); 2];
    for (output, &element) in leaves.as_flattened_mut().iter_mut().zip(elements.as_flattened()) {
        *output = Val::from_u32(element);
    }
    leaves
}
