//! A fixed-depth Merkle tree that stores only the nodes above a dense prefix of slots.

use std::array;
use std::sync::LazyLock;

use fixedbitset::FixedBitSet;
use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::Val;
use silverbrook_stark::hash::{DIGEST_LENGTH, Digest};
use silverbrook_stark::lanes::{prefetch, prefetch_slice};

use crate::layout::{
    ACCOUNT_ROOT_LEVEL, SLOTS_PER_LEAF, Slot, encode_leaf, hash_pair, hash_pairs, split_slot,
};

/// The slots below a node of level 1.
const SLOTS_PER_PARENT: usize = 2 * SLOTS_PER_LEAF;

/// A task of a rehash has this many stale nodes of level 1. Fewer leave SIMD lanes empty, and the
/// children of more do not fit the L2 cache.
const MIN_TASK_LENGTH: usize = 256;
const MAX_TASK_LENGTH: usize = 2048;
const TASKS_PER_THREAD: usize = 2;
/// How many nodes ahead a rehash prefetches values.
const PREFETCH_DISTANCE: usize = 32;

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
        let mut stale_parents = FixedBitSet::with_capacity(values.len().div_ceil(SLOTS_PER_PARENT));
        stale_parents.insert_range(..);
        let mut tree = Self { values, levels: vec![Vec::new(); root_level], stale_parents };
        tree.rehash();
        tree
    }

    pub fn get_root(&self) -> Digest {
        self.get_node(self.levels.len(), 0)
    }

    pub fn get_slot(&self, index: u32) -> Slot {
        self.values.get(index as usize).map(|value| value.to_slot()).unwrap_or_default()
    }

    #[inline]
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
        let indices: Vec<_> = self.stale_parents.ones().map(|index| index as u32).collect();
        self.stale_parents.clear();
        for (level, nodes) in (1..).zip(&mut self.levels) {
            nodes.resize(self.values.len().div_ceil(SLOTS_PER_LEAF << level), Digest::default());
        }
        let levels = self.levels.iter_mut().map(Vec::as_mut_slice).collect();
        let task_length = (indices.len() / (TASKS_PER_THREAD * rayon::current_num_threads()))
            .clamp(MIN_TASK_LENGTH, MAX_TASK_LENGTH);
        Subtree { values: &self.values, levels, first_parent: 0 }.rehash(&indices, task_length);
    }
}

/// The stored part of the subtree of one node.
struct Subtree<'a, T> {
    values: &'a [T],
    /// From level 1 up to the subtree's root.
    levels: Vec<&'a mut [Digest]>,
    /// The index in the whole tree of the first node of level 1.
    first_parent: u32,
}

impl<T: SlotValue> Subtree<'_, T> {
    /// Recomputes the nodes of level 1 at `indices`, which are sorted, and their ancestors. Halves are
    /// parallel tasks until they have at most `task_length` of them, so no level ends in a barrier.
    fn rehash(mut self, indices: &[u32], task_length: usize) {
        let height = self.levels.len();
        if indices.len() <= task_length {
            let mut indices: Vec<_> = indices.iter().map(|it| it - self.first_parent).collect();
            for level in 1..=height {
                self.hash_level(level, &indices);
                indices.iter_mut().for_each(|index| *index /= 2);
                indices.dedup();
            }
            return;
        }
        let [left, right] = self.split_halves();
        let (low, high) = indices.split_at(indices.partition_point(|&it| it < right.first_parent));
        rayon::join(|| left.rehash(low, task_length), || right.rehash(high, task_length));
        self.hash_level(height, &[0]);
    }

    fn split_halves(&mut self) -> [Subtree<'_, T>; 2] {
        let height = self.levels.len() - 1;
        let (left, right) = (self.levels[..height].iter_mut().zip((0..height).rev()))
            .map(|(nodes, log_length)| nodes.split_at_mut(nodes.len().min(1 << log_length)))
            .unzip();
        let (low, high) = self.values.split_at(self.values.len().min(SLOTS_PER_LEAF << height));
        let first_parent = self.first_parent;
        [
            Subtree { values: low, levels: left, first_parent },
            Subtree {
                values: high,
                levels: right,
                first_parent: first_parent + (1 << (height - 1)),
            },
        ]
    }

    /// Computes those nodes of `level` at `indices` that are stored. Only the last can lack a child.
    fn hash_level(&mut self, level: usize, indices: &[u32]) {
        let (lower_levels, upper_levels) = self.levels.split_at_mut(level - 1);
        let nodes = &mut *upper_levels[0];
        let indices = &indices[..indices.partition_point(|&index| (index as usize) < nodes.len())];
        // Loads the children of the next level while this one is hashed.
        let prefetch_pair = |position: usize| {
            let left = indices[position] as usize & !1;
            prefetch(&nodes[left]);
            prefetch(&nodes[(left + 1).min(nodes.len() - 1)][DIGEST_LENGTH - 1]);
        };
        let mut digests = vec![Digest::default(); indices.len()];
        match lower_levels.last() {
            None => hash_pairs(&mut digests, |position| {
                prefetch_pair(position);
                if let Some(&upcoming) = indices.get(position + PREFETCH_DISTANCE) {
                    prefetch_slice(get_family(self.values, upcoming));
                }
                encode_leaf_pair(get_family(self.values, indices[position]))
            }),
            Some(children) => hash_pairs(&mut digests, |position| {
                prefetch_pair(position);
                let left = 2 * indices[position] as usize;
                [children[left], *children.get(left + 1).unwrap_or_else(|| &EMPTY_NODES[level - 1])]
            }),
        }
        indices.iter().zip(digests).for_each(|(&index, digest)| nodes[index as usize] = digest);
    }
}

/// Returns the stored values below node `index` of level 1.
#[inline(always)]
fn get_family<T>(values: &[T], index: u32) -> &[T] {
    let rest = &values[index as usize * SLOTS_PER_PARENT..];
    &rest[..rest.len().min(SLOTS_PER_PARENT)]
}

/// [`encode_leaf`] for two adjacent leaves, in a form that compiles to SIMD instructions.
#[inline(always)]
fn encode_leaf_pair<T: SlotValue>(values: &[T]) -> [Digest; 2] {
    let slots: [_; SLOTS_PER_PARENT] = match values.as_array() {
        Some(values) => values.map(T::to_slot),
        None => {
            array::from_fn(|index| values.get(index).map_or(Slot::default(), |it| it.to_slot()))
        }
    };
    let elements = slots.map(split_slot);
    let mut leaves = [Digest::default(); 2];
    for (output, &element) in leaves.as_flattened_mut().iter_mut().zip(elements.as_flattened()) {
        *output = Val::from_u32(element);
    }
    leaves
}
