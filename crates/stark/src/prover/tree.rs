//! Builds and opens the Merkle trees that [`crate::mmcs`] verifies.
//!
//! Leaves are numbered in bit-reversed order of their evaluation points. Siblings are thus rows
//! `r` and `r + n/2` of one coset, and each level is a lane-wise operation on two halves.

use std::array;

use p3_field::{PackedValue, PrimeCharacteristicRing};
use p3_symmetric::Permutation;
use p3_util::reverse_bits_len;
use rayon::prelude::*;

use super::column::{BLOCK_LENGTH, prefetch};
use super::domain::{COSET_COUNT, Extension};
use crate::config::{Commitment, LOG_BLOWUP, PackedVal, Val};
use crate::hash::{DIGEST_LENGTH, Digest, Poseidon2, RATE, WIDTH, permute_many, truncate};
use crate::lanes::LANE_COUNT;
use crate::mmcs::Siblings;

/// The columns of each coset of one matrix.
pub type MatrixView<'a> = [Vec<&'a [PackedVal]>; COSET_COUNT];

pub struct Tree {
    /// Leaf level first, down to one vector per coset. A level lists coset after coset.
    packed_levels: Vec<Vec<Digest<PackedVal>>>,
    /// The remaining levels in leaf order, up to the root.
    top_levels: Vec<Vec<Digest>>,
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
        let mut packed_levels: Vec<Vec<_>> = Vec::new();
        for length in (0..=leaf_length.ilog2()).map(|level| leaf_length >> level) {
            let columns: MatrixView = array::from_fn(|coset| {
                let columns = matrices.iter().flat_map(|matrix| &matrix[coset]);
                columns.copied().filter(|column| column.len() == length).collect()
            });
            packed_levels.push(hash_level(length, &columns, packed_levels.last()));
        }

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
        get_depth(self.packed_levels[0].len())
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
        let (coset, row) = locate_node(index, get_depth(digests.len()));
        let vectors = &digests[coset * digests.len() / COSET_COUNT + row / LANE_COUNT];
        array::from_fn(|element| vectors[element].as_slice()[row % LANE_COUNT])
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

/// Returns a level with `length` vectors per coset: the hashes of the rows of `columns`, the
/// compressions of `children`, or the compression of both.
fn hash_level(
    length: usize,
    columns: &MatrixView,
    children: Option<&Vec<Digest<PackedVal>>>,
) -> Vec<Digest<PackedVal>> {
    let mut level = Vec::new();
    let block_length = BLOCK_LENGTH.min(length);
    rayon::iter::repeat_n([PackedVal::ZERO; DIGEST_LENGTH], COSET_COUNT * length)
        .with_min_len(1024)
        .collect_into_vec(&mut level);
    let blocks = level.par_chunks_exact_mut(block_length).enumerate();
    // A block of wide rows takes about a millisecond, and a block of plain nodes 15 microseconds.
    let max_task_length = if columns[0].is_empty() { 32 } else { 1 };
    blocks.with_max_len(max_task_length).for_each(|(block, digests)| {
        let (coset, start) = (block * block_length / length, block * block_length % length);
        let mut states = [[PackedVal::ZERO; WIDTH]; BLOCK_LENGTH];
        let states = &mut states[..block_length];
        for (index, group) in columns[coset].chunks(RATE).enumerate() {
            for (element, column) in group.iter().enumerate() {
                for (state, vector) in states.iter_mut().zip(&column[start..]) {
                    state[element] = *vector;
                }
            }
            // Hardware prefetchers cannot follow hundreds of columns.
            let upcoming = columns[coset].chunks(RATE).nth(index + 1).unwrap_or_default();
            for (offset, state) in states.iter_mut().enumerate() {
                upcoming.iter().for_each(|column| prefetch(&column[start + offset]));
                Poseidon2.permute_mut(state);
            }
        }
        if let Some(children) = children {
            let (left, right) = children[2 * length * coset + start..].split_at(length);
            for (offset, (state, row_hash)) in states.iter_mut().zip(&mut *digests).enumerate() {
                *row_hash = truncate(*state);
                state[..DIGEST_LENGTH].copy_from_slice(&left[offset]);
                state[DIGEST_LENGTH..].copy_from_slice(&right[offset]);
            }
            states.iter_mut().for_each(|state| Poseidon2.permute_mut(state));
            if !columns[coset].is_empty() {
                for (state, row_hash) in states.iter_mut().zip(&*digests) {
                    state[DIGEST_LENGTH..].copy_from_slice(row_hash);
                }
                states.iter_mut().for_each(|state| Poseidon2.permute_mut(state));
            }
        }
        for (digest, state) in digests.iter_mut().zip(states) {
            digest.copy_from_slice(&state[..DIGEST_LENGTH]);
        }
    });
    level
}
