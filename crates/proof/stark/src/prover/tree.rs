//! Builds and opens the Merkle trees that [`crate::mmcs`] verifies.
//!
//! Leaves are numbered in bit-reversed order of their evaluation points. Siblings are thus rows
//! `r` and `r + n/2` of one coset, and each level is a lane-wise operation on two halves.

use std::array;
use std::sync::OnceLock;
use std::sync::atomic::{AtomicBool, Ordering};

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
use crate::spinning_pool::map_tasks;

/// The columns of each coset of one matrix.
pub type MatrixView<'a> = [Vec<&'a [PackedVal]>; COSET_COUNT];

pub struct Tree {
    /// Leaf level first, down to one vector per coset.
    packed_levels: Vec<Level>,
    /// The remaining levels in leaf order, up to the root.
    top_levels: Vec<Vec<Digest>>,
}

struct Level {
    /// Vectors per coset.
    length: usize,
    /// Blocks of at most `BLOCK_LENGTH` vectors, coset after coset.
    blocks: Vec<Block>,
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
        let views: Vec<MatrixView> = matrices
            .iter()
            .map(|cosets| cosets.each_ref().map(|columns| columns.iter().map(|c| &**c).collect()))
            .collect();
        Self { tree: Tree::new(&views), matrices }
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
        let select_columns = |length: usize| -> MatrixView {
            array::from_fn(|coset| {
                let columns = matrices.iter().flat_map(|matrix| &matrix[coset]);
                columns.copied().filter(|column| column.len() == length).collect()
            })
        };
        let columns: Vec<_> = lengths.clone().map(select_columns).collect();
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

    /// Returns the siblings that authenticate the leaves `indices`.
    pub fn open(&self, indices: &[usize]) -> Siblings {
        let mut nodes = indices.to_vec();
        nodes.sort_unstable();
        let mut sibling_hashes = Vec::new();
        for level in 0..self.get_depth() {
            nodes.dedup();
            for children in nodes.chunk_by(|left, right| left / 2 == right / 2) {
                if let [child] = children {
                    sibling_hashes.push(self.get_node(level, child ^ 1));
                }
            }
            nodes.iter_mut().for_each(|node| *node /= 2);
        }
        Siblings { sibling_hashes }
    }

    fn get_node(&self, level: usize, index: usize) -> Digest {
        let Some(digests) = self.packed_levels.get(level) else {
            return self.top_levels[level - self.packed_levels.len()][index];
        };
        let (coset, row) = locate_node(index, get_depth(COSET_COUNT * digests.length));
        let vectors = &digests.get_digests(coset, row / LANE_COUNT)[0];
        array::from_fn(|element| vectors[element].as_slice()[row % LANE_COUNT])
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

/// Hashes the leaf block that starts at vector `start`, and then each ancestor whose other child is
/// hashed, so that no thread waits. A node is the hash of its row, the compression of its children,
/// or the compression of both.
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
        let digests = match nodes {
            None => hash_rows(row_columns, start, block_length),
            Some(nodes) if row_columns.is_empty() => nodes,
            Some(nodes) => compress_each(&nodes, &hash_rows(row_columns, start, block_length)),
        };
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
