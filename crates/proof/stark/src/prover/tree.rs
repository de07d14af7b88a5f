//! Builds and opens the Merkle trees that [`crate::mmcs`] verifies.
//!
//! Leaves are numbered in bit-reversed order of their evaluation points. Siblings are thus rows
//! `r` and `r + n/2` of one coset, and each level is a lane-wise operation on two halves.

use std::array;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, OnceLock};

use p3_field::{PackedValue, PrimeCharacteristicRing};
use p3_symmetric::Permutation;
use p3_util::reverse_bits_len;

use super::column::BLOCK_LENGTH;
use super::domain::{COSET_COUNT, Extension};
use crate::config::{Commitment, LOG_BLOWUP, PackedVal, Val};
use crate::hash::{Digest, Poseidon2, RATE, WIDTH, compress_packed, permute_many, truncate};
use crate::lanes::{LANE_COUNT, prefetch};
use crate::mmcs::Siblings;
use crate::preemption::wait_for_urgent_proofs;
use crate::spinning_pool::{collect_elements, map_tasks};

/// The columns of each coset of one matrix.
pub type MatrixView<'a> = [Vec<&'a [PackedVal]>; COSET_COUNT];

/// The levels that a [`TreeTop`] omits. With 84 queries, an opening then hashes up to 1,260 leaf vectors.
const OMITTED_LEVEL_COUNT: usize = 4;

/// A tree without the digests of its lowest levels, which are most of its size and of its hashing.
#[derive(Clone)]
pub struct TreeTop(Tree);

#[derive(Clone)]
pub struct Tree {
    /// Leaf level first, down to one vector per coset.
    packed_levels: Vec<Level>,
    /// The remaining levels in leaf order, up to the root.
    top_levels: Vec<Vec<Digest>>,
}

#[derive(Clone)]
struct Level {
    /// Vectors per coset.
    length: usize,
    /// Blocks of at most `BLOCK_LENGTH` vectors, coset after coset. Empty if the level is omitted.
    blocks: Arc<[Block]>,
}

#[derive(Default)]
struct Block {
    digests: OnceLock<Vec<Digest<PackedVal>>>,
    /// Set by the first of two child blocks to be hashed.
    has_child: AtomicBool,
}

/// Extended matrices and their tree.
pub struct CommittedMatrices {
    pub matrices: Vec<Extension>,
    pub tree: Tree,
}

impl CommittedMatrices {
    pub fn new(matrices: Vec<Extension>) -> Self {
        Self { tree: Tree::new(&list_views(&matrices)), matrices }
    }

    /// Hashes nothing. `top` is of equal `matrices`, or else no opening verifies.
    pub fn with_tree_top(matrices: Vec<Extension>, top: TreeTop) -> Self {
        Self { matrices, tree: top.0 }
    }

    /// `Tree::open`, which also recomputes the nodes that a `TreeTop` omits.
    pub fn open(&self, indices: &[usize]) -> Siblings {
        let (views, levels) = (list_views(&self.matrices), &self.tree.packed_levels);
        let omitted = levels.iter().take_while(|level| level.blocks.is_empty());
        let columns: Vec<_> = omitted.map(|level| select_columns(&views, level.length)).collect();
        let get_node = |(level, index)| match columns.get(..=level) {
            None => self.tree.get_node(level, index),
            Some(columns) => {
                let length = levels[level].length;
                let (coset, row) = locate_node(index, get_depth(COSET_COUNT * length));
                get_lane(&hash_subtree(columns, length, coset, row / LANE_COUNT), row % LANE_COUNT)
            }
        };
        let siblings = self.tree.list_siblings(indices);
        Siblings {
            sibling_hashes: collect_elements(siblings.len(), 16, |index| get_node(siblings[index])),
        }
    }

    /// Returns the row of each matrix on the path of leaf `index`.
    pub fn get_rows(&self, index: usize) -> Vec<Vec<Val>> {
        let get_row = |matrix: &Extension| {
            let depth = get_depth(COSET_COUNT * matrix[0][0].len());
            let (coset, row) = locate_node(index >> (self.tree.get_depth() - depth), depth);
            matrix[coset].iter().map(|column| column.as_values()[row]).collect()
        };
        self.matrices.iter().map(get_row).collect()
    }
}

impl Tree {
    pub fn new(matrices: &[MatrixView]) -> Self {
        let leaf_length = matrices.iter().map(|matrix| matrix[0][0].len()).max().unwrap_or(1);
        let lengths = (0..=leaf_length.ilog2()).map(|level| leaf_length >> level);
        let columns: Vec<_> =
            lengths.clone().map(|length| select_columns(matrices, length)).collect();
        let packed_levels: Vec<_> = lengths.map(Level::new).collect();
        // In bit-reversed order, consecutive tasks complete a subtree.
        let block_count = leaf_length.div_ceil(BLOCK_LENGTH);
        map_tasks(COSET_COUNT * block_count, |task| {
            let block = reverse_bits_len(task % block_count, block_count.ilog2() as usize);
            hash_path(&packed_levels, &columns, task / block_count, block * BLOCK_LENGTH);
        });

        let mut tree = Self { packed_levels, top_levels: Vec::new() };
        let level = tree.packed_levels.len() - 1;
        let mut nodes: Vec<_> =
            (0..COSET_COUNT * LANE_COUNT).map(|index| tree.get_node(level, index)).collect();
        while nodes.len() > 1 {
            let mut states = nodes.as_flattened().as_chunks().0.to_vec();
            permute_many(&mut states);
            nodes = states.into_iter().map(truncate).collect();
            tree.top_levels.push(nodes.clone());
        }
        tree
    }

    pub fn get_depth(&self) -> usize {
        get_depth(COSET_COUNT * self.packed_levels[0].length)
    }

    pub fn get_root(&self) -> Digest {
        self.get_node(self.get_depth(), 0)
    }

    pub fn get_commitment(&self) -> Commitment {
        Commitment::new(vec![self.get_root()])
    }

    pub fn copy_top(&self) -> TreeTop {
        let mut tree = self.clone();
        let omitted_count = OMITTED_LEVEL_COUNT.min(tree.packed_levels.len() - 1);
        tree.packed_levels[..omitted_count]
            .iter_mut()
            .for_each(|level| level.blocks = Arc::default());
        TreeTop(tree)
    }

    /// Returns the siblings that authenticate the leaves `indices`. No level may be omitted.
    pub fn open(&self, indices: &[usize]) -> Siblings {
        let siblings = self.list_siblings(indices).into_iter();
        Siblings {
            sibling_hashes: siblings.map(|(level, index)| self.get_node(level, index)).collect(),
        }
    }

    /// Returns the level and the index of each sibling of an opening.
    fn list_siblings(&self, indices: &[usize]) -> Vec<(usize, usize)> {
        let mut nodes = indices.to_vec();
        nodes.sort_unstable();
        let mut siblings = Vec::new();
        for level in 0..self.get_depth() {
            nodes.dedup();
            for children in nodes.chunk_by(|left, right| left / 2 == right / 2) {
                if let [child] = children {
                    siblings.push((level, child ^ 1));
                }
            }
            nodes.iter_mut().for_each(|node| *node /= 2);
        }
        siblings
    }

    fn get_node(&self, level: usize, index: usize) -> Digest {
        let Some(digests) = self.packed_levels.get(level) else {
            return self.top_levels[level - self.packed_levels.len()][index];
        };
        let (coset, row) = locate_node(index, get_depth(COSET_COUNT * digests.length));
        get_lane(&digests.get_digests(coset, row / LANE_COUNT)[0], row % LANE_COUNT)
    }
}

impl Level {
    fn new(length: usize) -> Self {
        let block_count = COSET_COUNT * length.div_ceil(BLOCK_LENGTH);
        Self { length, blocks: (0..block_count).map(|_| Block::default()).collect() }
    }

    fn get_block(&self, coset: usize, vector: usize) -> &Block {
        &self.blocks[coset * self.length.div_ceil(BLOCK_LENGTH) + vector / BLOCK_LENGTH]
    }

    /// Returns the digests from index `vector` to the end of its block.
    fn get_digests(&self, coset: usize, vector: usize) -> &[Digest<PackedVal>] {
        let block = self.get_block(coset, vector).digests.get();
        &block.expect("a block is hashed before it is read")[vector % BLOCK_LENGTH..]
    }
}

/// Returns the coset and the row of node `index` in a level of `2^depth` nodes.
pub fn locate_node(index: usize, depth: usize) -> (usize, usize) {
    let exponent = reverse_bits_len(index, depth);
    (exponent % COSET_COUNT, exponent >> LOG_BLOWUP)
}

fn get_depth(vector_count: usize) -> usize {
    (vector_count * LANE_COUNT).ilog2() as usize
}

fn get_lane(vectors: &Digest<PackedVal>, lane: usize) -> Digest {
    array::from_fn(|element| vectors[element].as_slice()[lane])
}

fn list_views(matrices: &[Extension]) -> Vec<MatrixView<'_>> {
    matrices
        .iter()
        .map(|cosets| cosets.each_ref().map(|columns| columns.iter().map(|c| &**c).collect()))
        .collect()
}

/// Returns the columns of `matrices` that have `length` vectors.
fn select_columns<'a>(matrices: &[MatrixView<'a>], length: usize) -> MatrixView<'a> {
    array::from_fn(|coset| {
        let columns = matrices.iter().flat_map(|matrix| &matrix[coset]);
        columns.copied().filter(|column| column.len() == length).collect()
    })
}

/// Returns one vector of a level with `length` vectors per coset. `columns` has the columns of each
/// level from the leaves up to that one.
fn hash_subtree(
    columns: &[MatrixView],
    length: usize,
    coset: usize,
    vector: usize,
) -> Digest<PackedVal> {
    let (own, lower) = columns.split_last().expect("a tree has a leaf level");
    let hash_child = |child| [hash_subtree(lower, 2 * length, coset, child)];
    let nodes = (!lower.is_empty())
        .then(|| compress_each(&hash_child(vector), &hash_child(vector + length)));
    add_rows(nodes, &own[coset], vector, 1)[0]
}

/// Returns `length` vectors of a level, from `start`. `nodes` are the compressions of their children,
/// or `None` for leaves. A node is the hash of its row, that compression, or the compression of both.
fn add_rows(
    nodes: Option<Vec<Digest<PackedVal>>>,
    columns: &[&[PackedVal]],
    start: usize,
    length: usize,
) -> Vec<Digest<PackedVal>> {
    match nodes {
        None => hash_rows(columns, start, length),
        Some(nodes) if columns.is_empty() => nodes,
        Some(nodes) => compress_each(&nodes, &hash_rows(columns, start, length)),
    }
}

/// Hashes the leaf block that starts at vector `start`, and then each ancestor whose other child is
/// hashed, so that no thread waits.
fn hash_path(levels: &[Level], columns: &[MatrixView], coset: usize, start: usize) {
    let mut children: Option<&Level> = None;
    for (level, columns) in levels.iter().zip(columns) {
        let (start, block_length) = (start % level.length, BLOCK_LENGTH.min(level.length));
        let (block, row_columns) = (level.get_block(coset, start), &columns[coset]);
        let has_two_children = children.is_some_and(|it| it.length > BLOCK_LENGTH);
        if has_two_children && !block.has_child.swap(true, Ordering::AcqRel) {
            return;
        }
        let nodes = children.map(|children| {
            let left = &children.get_digests(coset, start)[..block_length];
            compress_each(left, children.get_digests(coset, start + level.length))
        });
        let digests = add_rows(nodes, row_columns, start, block_length);
        block.digests.get_or_init(|| digests);
        children = Some(level);
    }
}

fn compress_each(
    left: &[Digest<PackedVal>],
    right: &[Digest<PackedVal>],
) -> Vec<Digest<PackedVal>> {
    wait_for_urgent_proofs();
    left.iter().zip(right).map(|(&left, &right)| compress_packed(left, right)).collect()
}

/// Returns the hashes of vectors `start..start + length` of `columns`.
fn hash_rows(columns: &[&[PackedVal]], start: usize, length: usize) -> Vec<Digest<PackedVal>> {
    let mut states = [[PackedVal::ZERO; WIDTH]; BLOCK_LENGTH];
    let states = &mut states[..length];
    for (index, group) in columns.chunks(RATE).enumerate() {
        wait_for_urgent_proofs();
        for (element, column) in group.iter().enumerate() {
            for (state, vector) in states.iter_mut().zip(&column[start..]) {
                state[element] = *vector;
            }
        }
        // Hardware prefetchers cannot follow hundreds of columns.
        let upcoming = columns.chunks(RATE).nth(index + 1).unwrap_or_default();
        for (offset, state) in states.iter_mut().enumerate() {
            upcoming.iter().for_each(|column| prefetch(&column[start + offset]));
            Poseidon2.permute_mut(state);
        }
    }
    states.iter().map(|&state| truncate(state)).collect()
}
