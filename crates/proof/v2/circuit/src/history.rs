//! The accumulator of all proved heights: a Merkle tree of fixed depth whose leaf `h` is the hash of
//! the public values of batch `h`.
//!
//! An aggregate that appends each batch that it verifies binds every state root and operations digest
//! on its way. The [`HistoryEntry`] of one height is all that a validator needs to append the next.
//!
//! `compress` is invertible, so a parent does not authenticate its children. Every check here hashes
//! from a leaf's public values up to the root.

use std::array;
use std::iter::successors;
use std::sync::LazyLock;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_stark::Val;
use silverbrook_stark::hash::{
    Digest, NonCanonicalLimb, compress, decode_state_root, encode_state_root, hash_values,
};
use silverbrook_types::limits::MAX_HEIGHT;
use silverbrook_types::{
    Digest as EncodedNode, FinalityHeader, Height, HistoryEntry, HistoryLeaf, StateRoot,
};

use crate::{BatchError, PublicValues};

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

/// Shows that `leaf` is in an accumulator that ends at its height or later.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct InclusionProof {
    pub leaf: HistoryLeaf,
    /// Leaf level first.
    pub siblings: [EncodedNode; HISTORY_DEPTH],
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum PathError {
    #[error("its leaf is malformed: {0}")]
    Leaf(#[from] BatchError),
    #[error("a sibling is malformed: {0}")]
    Sibling(#[from] NonCanonicalLimb),
    #[error("it has {actual} left siblings, expected {expected}")]
    SiblingCount { expected: usize, actual: usize },
    #[error("height 0 has no leaf")]
    GenesisHeight,
    #[error("it is for height {actual}, expected {expected}")]
    Height { expected: Height, actual: Height },
    #[error("it leads to the history root {actual}, expected {expected}")]
    Root { expected: EncodedNode, actual: EncodedNode },
    /// The path is valid, so it contradicts the header.
    #[error("the history has the state root {proved} at this height, not {certified}")]
    StateRoot { certified: StateRoot, proved: StateRoot },
}

/// Returns the entry of `leaf` and the new root. `parent` is the entry of the previous height, or
/// `None` at the first height of circuit 2.
pub fn append_leaf(
    parent: Option<&HistoryEntry>,
    leaf: HistoryLeaf,
) -> Result<(HistoryEntry, EncodedNode), PathError> {
    let height = leaf.transition.height;
    let path = match parent.map(decode_entry).transpose()? {
        Some((path, batch)) => path.derive_next(&batch),
        None => HistoryPath::create_first(height),
    };
    check_height(path.height, height)?;
    let left_siblings = list_left_levels(height).map(|level| encode_node(path.siblings[level]));
    let root = encode_node(path.compute_root(&PublicValues::from_leaf(&leaf)?));
    Ok((HistoryEntry { leaf, left_siblings: left_siblings.collect() }, root))
}

/// Returns the entry's path in the accumulator that ends at its height, and its public values.
pub fn decode_entry(entry: &HistoryEntry) -> Result<(HistoryPath, PublicValues<Val>), PathError> {
    let mut path = HistoryPath::create_first(entry.leaf.transition.height);
    let (expected, actual) = (list_left_levels(path.height).count(), entry.left_siblings.len());
    if actual != expected {
        return Err(PathError::SiblingCount { expected, actual });
    }
    for (level, &sibling) in list_left_levels(path.height).zip(&entry.left_siblings) {
        path.siblings[level] = decode_node(sibling)?;
    }
    Ok((path, PublicValues::from_leaf(&entry.leaf)?))
}

/// Whether `entry` is the one that `header` requires.
pub fn is_entry_of(header: &FinalityHeader, entry: Option<&HistoryEntry>) -> bool {
    let is_valid = |(root, entry): (_, &HistoryEntry)| {
        decode_entry(entry)
            .and_then(|(path, _)| {
                path.verify_state(&entry.leaf, header.height, header.state_root, root)
            })
            .is_ok()
    };
    header.history_root.is_some() == entry.is_some()
        && header.history_root.zip(entry).is_none_or(is_valid)
}

impl InclusionProof {
    /// Proves `height` in the accumulator that ends at `last_height`, which must not be lower. It
    /// reads one entry for each level, and none outside those heights.
    pub fn create<E: From<PathError>>(
        height: Height,
        last_height: Height,
        mut read_entry: impl FnMut(Height) -> Result<HistoryEntry, E>,
    ) -> Result<Self, E> {
        let entry = read_entry(height)?;
        let (mut path, _) = decode_entry(&entry)?;
        // Setting the lowest clear bit gives the last height under the next right sibling.
        let mut end = height;
        while end < last_height {
            end = last_height.min(Height(end.0 | (end.0 + 1)));
            let (other, batch) = decode_entry(&read_entry(end)?)?;
            path.update_sibling(&other, &batch);
        }
        Ok(Self { leaf: entry.leaf, siblings: path.siblings.map(encode_node) })
    }

    pub fn extract_entry(&self) -> HistoryEntry {
        let levels = list_left_levels(self.leaf.transition.height);
        HistoryEntry {
            leaf: self.leaf,
            left_siblings: levels.map(|level| self.siblings[level]).collect(),
        }
    }

    /// Checks that the accumulator with `history_root` has `state_root` at `height`.
    pub fn verify_state(
        &self,
        height: Height,
        state_root: StateRoot,
        history_root: EncodedNode,
    ) -> Result<(), PathError> {
        let mut path = HistoryPath::create_first(self.leaf.transition.height);
        for (sibling, &encoded) in path.siblings.iter_mut().zip(&self.siblings) {
            *sibling = decode_node(encoded)?;
        }
        path.verify_state(&self.leaf, height, state_root, history_root)
    }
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

    fn verify_state(
        &self,
        leaf: &HistoryLeaf,
        height: Height,
        state_root: StateRoot,
        expected: EncodedNode,
    ) -> Result<(), PathError> {
        check_height(height, self.height)?;
        let actual = encode_node(self.compute_root(&PublicValues::from_leaf(leaf)?));
        if actual != expected {
            return Err(PathError::Root { expected, actual });
        }
        let (certified, proved) = (state_root, leaf.transition.new_root);
        (certified == proved).then_some(()).ok_or(PathError::StateRoot { certified, proved })
    }

    fn compute_ancestor(&self, batch: &PublicValues<Val>, level: usize) -> Digest {
        let siblings = self.siblings[..level].iter().enumerate();
        siblings.fold(hash_values(batch.as_cells()), |node, (level, &sibling)| {
            let is_right = self.height.0 >> level & 1 == 1;
            if is_right { compress(sibling, node) } else { compress(node, sibling) }
        })
    }
}

/// The all-zero leaf has height 0, and a valid path at every empty position.
fn check_height(expected: Height, actual: Height) -> Result<(), PathError> {
    match actual {
        Height(0) => Err(PathError::GenesisHeight),
        _ if actual != expected => Err(PathError::Height { expected, actual }),
        _ => Ok(()),
    }
}

/// The levels at which the path of `height` has its sibling on the left.
fn list_left_levels(height: Height) -> impl Iterator<Item = usize> {
    (0..HISTORY_DEPTH).filter(move |level| height.0 >> level & 1 == 1)
}

fn encode_node(node: Digest) -> EncodedNode {
    EncodedNode(encode_state_root(node).0)
}

fn decode_node(node: EncodedNode) -> Result<Digest, NonCanonicalLimb> {
    decode_state_root(&StateRoot(node.0))
}
