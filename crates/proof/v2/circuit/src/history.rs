//! The accumulator of all proved heights: a Merkle tree of fixed depth whose leaf `h` is the hash of
//! the public values of batch `h`.
//!
//! An aggregate that appends each batch that it verifies binds every state root and operations digest
//! on its way. The path of the next height is all that a validator needs to append.

use std::array;
use std::iter::successors;
use std::sync::LazyLock;

use silverbrook_stark::Val;
use silverbrook_stark::hash::{Digest, compress, hash_values};
use silverbrook_types::Height;
use silverbrook_types::limits::MAX_HEIGHT;

use crate::PublicValues;

pub const HISTORY_DEPTH: usize = MAX_HEIGHT.ilog2() as usize;

/// The root of an empty subtree, by level. No batch has height 0, so none has the empty leaf.
pub static EMPTY_NODES: LazyLock<Vec<Digest>> = LazyLock::new(|| {
    let leaf = hash_values(&[Val::default(); PublicValues::WIDTH]);
    successors(Some(leaf), |&node| Some(compress(node, node))).take(HISTORY_DEPTH + 1).collect()
});

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct HistoryPath {
    /// Only its low [`HISTORY_DEPTH`] bits are read. The leaf binds the height itself.
    pub height: Height,
    /// Leaf level first.
    pub siblings: [Digest; HISTORY_DEPTH],
}

impl HistoryPath {
    /// The path of the first height that circuit 2 proves, in the empty tree.
    pub fn create_first(height: Height) -> Self {
        Self { height, siblings: array::from_fn(|level| EMPTY_NODES[level]) }
    }

    /// The root of the tree in which this path's batch has the public values `batch`.
    pub fn compute_root(&self, batch: &PublicValues<Val>) -> Digest {
        self.compute_ancestor(batch, HISTORY_DEPTH)
    }

    /// The path of the next height, once `batch` is appended at this one.
    pub fn derive_next(&self, batch: &PublicValues<Val>) -> Self {
        let mut next = Self { height: self.height.next(), ..*self };
        let carry_count = HISTORY_DEPTH.min(self.height.0.trailing_ones() as usize);
        next.siblings[..carry_count].copy_from_slice(&EMPTY_NODES[..carry_count]);
        next.update_sibling(self, batch);
        next
    }

    /// Updates this path after `batch` was appended along `other`.
    pub fn update_sibling(&mut self, other: &Self, batch: &PublicValues<Val>) {
        if let Some(level) = ((self.height.0 ^ other.height.0) % MAX_HEIGHT).checked_ilog2() {
            self.siblings[level as usize] = other.compute_ancestor(batch, level as usize);
        }
    }

    fn compute_ancestor(&self, batch: &PublicValues<Val>, level: usize) -> Digest {
        let siblings = self.siblings[..level].iter().enumerate();
        siblings.fold(hash_values(batch.as_cells()), |node, (level, &sibling)| {
            let is_right = self.height.0 >> level & 1 == 1;
            if is_right { compress(sibling, node) } else { compress(node, sibling) }
        })
    }
}
