//! A binary BLAKE3 Merkle tree, for receipts, the lane table and erasure-coded shards.
//!
//! Leaves are digests from [`Digest::compute`]. Inner nodes use keyed BLAKE3, so that no inner node
//! equals a leaf. A missing right sibling is the zero digest.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::Digest;
use crate::hash_queue::HashQueue;

const NODE_KEY: &[u8; 32] = b"silverbrook merkle inner node v1";

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct MerkleTree {
    levels: Vec<Vec<Digest>>,
}

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct MerklePath {
    pub index: u32,
    pub siblings: Vec<Digest>,
}

impl MerkleTree {
    pub fn new(leaves: Vec<Digest>) -> Self {
        let levels = std::iter::successors(Some(leaves), |level| {
            (level.len() > 1).then(|| hash_pairs(level.chunks(2)))
        });
        Self { levels: levels.collect() }
    }

    /// The zero digest for a tree without leaves.
    pub fn root(&self) -> Digest {
        get_node(&self.levels[self.levels.len() - 1], 0)
    }

    /// Replaces existing leaves. `leaves` is in increasing order of index.
    pub fn update_leaves(&mut self, leaves: &[(usize, Digest)]) {
        leaves.iter().for_each(|&(index, leaf)| self.levels[0][index] = leaf);
        let mut indexes: Vec<_> = leaves.iter().map(|&(index, _)| index).collect();
        for depth in 1..self.levels.len() {
            indexes.iter_mut().for_each(|index| *index /= 2);
            indexes.dedup();
            let parents =
                hash_pairs(indexes.iter().map(|index| &self.levels[depth - 1][2 * index..]));
            for (&index, parent) in indexes.iter().zip(parents) {
                self.levels[depth][index] = parent;
            }
        }
    }

    pub fn get_path(&self, index: usize) -> MerklePath {
        let levels = self.levels[..self.levels.len() - 1].iter().enumerate();
        let siblings = levels.map(|(depth, level)| get_node(level, (index >> depth) ^ 1));
        MerklePath { index: index as u32, siblings: siblings.collect() }
    }
}

impl MerklePath {
    /// Continues the path, which ends at the root of a subtree, with that root's path `upper`.
    #[must_use]
    pub fn join(mut self, upper: &Self) -> Self {
        self.index |= upper.index << self.siblings.len();
        self.siblings.extend(&upper.siblings);
        self
    }

    /// Whether `leaf` is at `self.index` under `root`.
    pub fn verify(&self, leaf: Digest, root: Digest) -> bool {
        if self.siblings.len() >= 32 || self.index >> self.siblings.len() != 0 {
            return false;
        }
        let hash_level = |node, (depth, &sibling)| match self.index >> depth & 1u32 {
            0 => hash_node(node, sibling),
            _ => hash_node(sibling, node),
        };
        self.siblings.iter().enumerate().fold(leaf, hash_level) == root
    }
}

/// The root of each of several trees. `nodes` holds their leaves in order, `leaf_counts` of each.
pub fn compute_roots(mut nodes: Vec<Digest>, leaf_counts: &[usize]) -> Vec<Digest> {
    let mut end = 0;
    let get_range = |count: &usize| {
        end += count;
        end - count..end
    };
    // A tree's next level overwrites the start of its current one.
    let mut levels: Vec<_> = leaf_counts.iter().map(get_range).collect();
    let mut unfinished: Vec<_> = levels.iter_mut().collect();
    while !unfinished.is_empty() {
        unfinished.retain(|level| level.len() > 1);
        let pairs = unfinished.iter().flat_map(|level| nodes[level.start..level.end].chunks(2));
        let parents = hash_pairs(pairs);
        let indexes = unfinished.iter_mut().flat_map(|level| {
            level.end -= level.len() / 2;
            level.clone()
        });
        indexes.zip(parents).for_each(|(index, parent)| nodes[index] = parent);
    }
    levels.into_iter().map(|level| get_node(&nodes[level], 0)).collect()
}

fn get_node(level: &[Digest], index: usize) -> Digest {
    level.get(index).copied().unwrap_or_default()
}

/// The parent of the first two nodes of each slice.
fn hash_pairs<'a>(pairs: impl Iterator<Item = &'a [Digest]>) -> Vec<Digest> {
    let mut queue = HashQueue::with_key(NODE_KEY);
    pairs.for_each(|pair| queue.push_bytes([pair[0].0, get_node(pair, 1).0].as_flattened()));
    queue.into_digests()
}

fn hash_node(left: Digest, right: Digest) -> Digest {
    Digest(blake3::keyed_hash(NODE_KEY, [left.0, right.0].as_flattened()).into())
}
