//! Verifies the Merkle openings of all queries together, one tree level at a time, with SIMD.
//!
//! The commitment and the opening format are the library's. Matrices of equal height share a leaf
//! hash, a shorter matrix is compressed into the level of its height, and an opening lists only
//! the siblings that no other query yields: leaf level first, left to right.

use p3_commit::{BatchOpening, BatchOpeningRef, Mmcs};
use p3_koala_bear::Poseidon2KoalaBear;
use p3_matrix::{Dimensions, Matrix};
use p3_merkle_tree::{MerkleTreeMmcs, PrunedMerklePaths};
use p3_symmetric::{PaddingFreeSponge, TruncatedPermutation};

use crate::config::{PackedVal, Val};
use crate::hash::{
    DIGEST_LENGTH, Digest, RATE, WIDTH, concatenate, get_library_permutation, permute_many,
    truncate,
};

type Sponge = PaddingFreeSponge<Poseidon2KoalaBear<WIDTH>, WIDTH, RATE, DIGEST_LENGTH>;
type Compression = TruncatedPermutation<Poseidon2KoalaBear<WIDTH>, 2, DIGEST_LENGTH, WIDTH>;

/// The library's implementation of the same commitment, with a scalar verifier.
pub type LibraryMmcs = MerkleTreeMmcs<PackedVal, PackedVal, Sponge, Compression, 2, DIGEST_LENGTH>;
pub type Siblings = PrunedMerklePaths<Val, DIGEST_LENGTH>;
type Root = <LibraryMmcs as Mmcs<Val>>::Commitment;

#[derive(Clone, Debug)]
pub struct PackedMmcs {
    library: LibraryMmcs,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OpeningError {
    /// The count or the width of the opened rows, or an index, does not match the dimensions.
    Shape,
    /// Two queries open the same row with different values.
    InconsistentRows,
    SiblingCount,
    RootMismatch,
}

pub fn create_library_mmcs() -> LibraryMmcs {
    let permutation = get_library_permutation();
    LibraryMmcs::new(Sponge::new(permutation.clone()), Compression::new(permutation.clone()), 0)
}

impl PackedMmcs {
    pub(crate) fn new() -> Self {
        Self { library: create_library_mmcs() }
    }
}

impl Mmcs<Val> for PackedMmcs {
    type ProverData<M> = <LibraryMmcs as Mmcs<Val>>::ProverData<M>;
    type Commitment = Root;
    type Proof = Vec<Digest>;
    type MultiProof = Siblings;
    type Error = OpeningError;

    fn commit<M: Matrix<Val>>(&self, inputs: Vec<M>) -> (Root, Self::ProverData<M>) {
        self.library.commit(inputs)
    }

    fn get_matrices<'a, M: Matrix<Val>>(&self, data: &'a Self::ProverData<M>) -> Vec<&'a M> {
        self.library.get_matrices(data)
    }

    fn open_batch<M: Matrix<Val>>(
        &self,
        index: usize,
        data: &Self::ProverData<M>,
    ) -> BatchOpening<Val, Self> {
        let (rows, path) = self.library.open_batch(index, data).unpack();
        BatchOpening::new(rows, path)
    }

    fn open_multi_batch<M: Matrix<Val>>(
        &self,
        indices: &[usize],
        data: &Self::ProverData<M>,
    ) -> (Vec<Vec<Vec<Val>>>, Siblings) {
        self.library.open_multi_batch(indices, data)
    }

    fn verify_batch(
        &self,
        root: &Root,
        dimensions: &[Dimensions],
        index: usize,
        opening: BatchOpeningRef<'_, Val, Self>,
    ) -> Result<(), OpeningError> {
        let siblings = Siblings { sibling_hashes: opening.opening_proof.clone() };
        let rows = [opening.opened_values.to_vec()];
        self.verify_multi_batch(root, dimensions, &[index], &rows, &siblings)
    }

    fn verify_multi_batch<R: AsRef<[Val]> + PartialEq>(
        &self,
        root: &Root,
        dimensions: &[Dimensions],
        indices: &[usize],
        rows: &[Vec<R>],
        siblings: &Siblings,
    ) -> Result<(), OpeningError> {
        let leaf_count = check_shape(dimensions, indices, rows)?;
        let mut queries: Vec<_> = indices.iter().copied().zip(rows).collect();
        queries.sort_unstable_by_key(|&(index, _)| index);
        let hash_level = |level: u32| hash_rows(dimensions, leaf_count >> level, level, &queries);

        let mut nodes: Vec<usize> = queries.iter().map(|&(index, _)| index).collect();
        nodes.dedup();
        let mut digests = hash_level(0)?;
        let mut supplied = siblings.sibling_hashes.iter().copied();
        for level in 1..=leaf_count.ilog2() {
            let mut known = digests.iter().copied();
            let mut pairs = Vec::with_capacity(nodes.len());
            for children in nodes.chunk_by(|left, right| left / 2 == right / 2) {
                let [left, right] = [0, 1].map(|side| {
                    let is_known = children.iter().any(|child| child % 2 == side);
                    if is_known { known.next() } else { supplied.next() }
                });
                let (left, right) = left.zip(right).ok_or(OpeningError::SiblingCount)?;
                pairs.push(concatenate(left, right));
            }
            nodes.iter_mut().for_each(|node| *node /= 2);
            nodes.dedup();
            digests = permute_and_truncate(pairs);
            if dimensions.iter().any(|matrix| matrix.height == leaf_count >> level) {
                let pairs = digests.iter().zip(hash_level(level)?);
                digests = permute_and_truncate(pairs.map(|(&l, r)| concatenate(l, r)).collect());
            }
        }
        if supplied.next().is_some() {
            return Err(OpeningError::SiblingCount);
        }
        if root.roots() != digests {
            return Err(OpeningError::RootMismatch);
        }
        Ok(())
    }
}

/// Returns the leaf count. The sponge has no padding, so row widths must be exact.
fn check_shape<R: AsRef<[Val]>>(
    dimensions: &[Dimensions],
    indices: &[usize],
    rows: &[Vec<R>],
) -> Result<usize, OpeningError> {
    let leaf_count = dimensions.iter().map(|matrix| matrix.height).max().unwrap_or(0);
    let widths = || dimensions.iter().map(|matrix| matrix.width);
    let is_valid = !indices.is_empty()
        && indices.len() == rows.len()
        && indices.iter().all(|&index| index < leaf_count)
        && dimensions.iter().all(|matrix| matrix.height.is_power_of_two())
        && rows.iter().all(|rows| rows.iter().map(|row| row.as_ref().len()).eq(widths()));
    is_valid.then_some(leaf_count).ok_or(OpeningError::Shape)
}

/// Hashes the rows of the matrices with `height` rows, once per distinct node of `level`.
fn hash_rows<R: AsRef<[Val]> + PartialEq>(
    dimensions: &[Dimensions],
    height: usize,
    level: u32,
    sorted_queries: &[(usize, &Vec<R>)],
) -> Result<Vec<Digest>, OpeningError> {
    let matrices = || (0..dimensions.len()).filter(|&index| dimensions[index].height == height);
    let width: usize = matrices().map(|index| dimensions[index].width).sum();
    let mut values = Vec::with_capacity(width * sorted_queries.len());
    let mut states = Vec::with_capacity(sorted_queries.len());
    for group in sorted_queries.chunk_by(|left, right| left.0 >> level == right.0 >> level) {
        for matrix in matrices() {
            // Only the first query's row is authenticated, but FRI uses the row of every query.
            let row = &group[0].1[matrix];
            if group[1..].iter().any(|(_, rows)| rows[matrix] != *row) {
                return Err(OpeningError::InconsistentRows);
            }
            values.extend_from_slice(row.as_ref());
        }
        states.push([Val::default(); WIDTH]);
    }
    for start in (0..width).step_by(RATE) {
        let length = RATE.min(width - start);
        for (state, row) in states.iter_mut().zip(values.chunks_exact(width)) {
            state[..length].copy_from_slice(&row[start..start + length]);
        }
        permute_many(&mut states);
    }
    Ok(states.into_iter().map(truncate).collect())
}

fn permute_and_truncate(mut states: Vec<[Val; WIDTH]>) -> Vec<Digest> {
    permute_many(&mut states);
    states.into_iter().map(truncate).collect()
}
