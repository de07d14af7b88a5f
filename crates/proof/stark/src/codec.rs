//! The proof encoding: little-endian 32-bit words, each a canonical field element.
//!
//! The verifying key fixes every dimension except the sibling count of each Merkle opening, which
//! depends on the query indices. That count is the only length in the encoding; the verifier
//! rejects any value but the exact one. Allocation is therefore bounded by the key.

use p3_batch_stark::BatchCommitments;
use p3_field::integers::QuotientMap;
use p3_field::{BasedVectorSpace, PrimeCharacteristicRing, PrimeField32};
use p3_fri::{BatchMultiOpening, CommitPhaseMultiStep, FriProof};
use p3_lookup::LookupTerminal;
use p3_merkle_tree::PrunedMerklePaths;

use crate::config::{
    Challenge, Commitment, EXTENSION_DEGREE, LOG_FINAL_POLYNOMIAL_LENGTH, Proof, QUERY_COUNT, Val,
};
use crate::error::VerifyError;
use crate::hash::DIGEST_LENGTH;
use crate::mmcs::Siblings;
use crate::shape::{Shape, get_tree_depth};

const FORMAT_VERSION: usize = 1;
const WORD_SIZE: usize = 4;

pub(crate) fn encode_proof(shape: &Shape, proof: &Proof) -> Vec<u8> {
    let mut writer = Writer(Vec::new());
    writer.write_values(&[Val::from_usize(FORMAT_VERSION)]);
    let (commitments, fri) = (&proof.commitments, &proof.opening_proof);
    for commitment in [&commitments.main, &commitments.quotient_chunks]
        .into_iter()
        .chain(&commitments.permutation)
        .chain(&fri.commit_phase_commits)
    {
        writer.write_values(commitment.roots().as_flattened());
    }
    proof.lookup_terminals.iter().flatten().for_each(|sum| writer.write_challenges(&[sum.0]));

    let tables = &proof.opened_values.instances;
    let bases = || tables.iter().map(|table| &table.base_opened_values);
    let main = bases().flat_map(|base| [&base.trace_local].into_iter().chain(&base.trace_next));
    let quotient = bases().flat_map(|base| &base.quotient_chunks);
    let preprocessed = bases()
        .flat_map(|base| &base.preprocessed)
        .flat_map(|rows| [&rows.local].into_iter().chain(&rows.next));
    let permutation =
        tables.iter().flat_map(|table| [&table.permutation_local, &table.permutation_next]);
    for row in main.chain(quotient).chain(preprocessed).chain(permutation) {
        writer.write_challenges(row);
    }

    writer.write_challenges(&fri.final_poly);
    writer.write_values(&[fri.query_pow_witness]);
    if shape.parameters.batch_grinding_bits > 0 {
        writer.write_values(&[fri.batch_pow_witness]);
    }
    if shape.parameters.commit_grinding_bits > 0 {
        writer.write_values(&fri.commit_pow_witnesses);
    }
    for opening in &fri.input_openings {
        opening.opened_values.iter().flatten().for_each(|row| writer.write_values(row));
        writer.write_siblings(&opening.opening_proof);
    }
    for opening in &fri.commit_phase_openings {
        opening.sibling_values.iter().for_each(|row| writer.write_challenges(row));
        writer.write_siblings(&opening.opening_proof);
    }
    writer.0
}

pub(crate) fn decode_proof(shape: &Shape, bytes: &[u8]) -> Result<Proof, VerifyError> {
    let (minimum, maximum) = compute_size_range(shape);
    if !(minimum..=maximum).contains(&bytes.len()) || !bytes.len().is_multiple_of(WORD_SIZE) {
        return Err(VerifyError::Size { actual: bytes.len(), minimum, maximum });
    }
    let words = bytes.as_chunks().0.iter().map(|&word| u32::from_le_bytes(word));
    let max_word = words.clone().max().unwrap_or(0);
    if max_word >= Val::ORDER_U32 {
        return Err(VerifyError::Malformed(format!(
            "a field element is {max_word}, expected a value below {}",
            Val::ORDER_U32
        )));
    }
    let values: Vec<Val> = words.map(Val::from_int).collect();
    let mut reader = Reader(&values);
    let proof = reader.read_proof(shape)?;
    match reader.0.len() {
        0 => Ok(proof),
        count => Err(VerifyError::Malformed(format!("{count} trailing words, expected 0"))),
    }
}

/// Returns the encoded size in bytes with no Merkle siblings and with as many as are possible.
pub(crate) fn compute_size_range(shape: &Shape) -> (usize, usize) {
    let commitment_count = 2 + usize::from(shape.has_lookups()) + shape.log_arities.len();
    let mut challenge_count = (1 << LOG_FINAL_POLYNOMIAL_LENGTH)
        + shape.tables.iter().filter(|table| !table.lookups.is_empty()).count();
    let mut word_count = 2
        + commitment_count * DIGEST_LENGTH
        + usize::from(shape.parameters.batch_grinding_bits > 0);
    let mut sibling_count = 0;
    for matrices in &shape.trees {
        for matrix in matrices {
            challenge_count += matrix.point_count * matrix.width;
            word_count += QUERY_COUNT * matrix.width;
        }
        word_count += 1;
        sibling_count += get_max_sibling_count(get_tree_depth(matrices));
    }
    for (log_arity, depth) in shape.list_fri_rounds() {
        challenge_count += QUERY_COUNT * ((1 << log_arity) - 1);
        word_count += 1 + usize::from(shape.parameters.commit_grinding_bits > 0);
        sibling_count += get_max_sibling_count(depth);
    }
    let minimum = WORD_SIZE * (word_count + EXTENSION_DEGREE * challenge_count);
    (minimum, minimum + WORD_SIZE * DIGEST_LENGTH * sibling_count)
}

/// Each level supplies at most one sibling per query and at most one per pair of nodes.
fn get_max_sibling_count(depth: usize) -> usize {
    (0..depth).map(|level| QUERY_COUNT.min(1 << level)).sum()
}

struct Writer(Vec<u8>);

impl Writer {
    fn write_values(&mut self, values: &[Val]) {
        self.0.extend(values.iter().flat_map(|value| value.as_canonical_u32().to_le_bytes()));
    }

    fn write_challenges(&mut self, values: &[Challenge]) {
        values.iter().for_each(|value| self.write_values(value.as_basis_coefficients_slice()));
    }

    fn write_siblings(&mut self, siblings: &Siblings) {
        self.write_values(&[Val::from_usize(siblings.sibling_hashes.len())]);
        self.write_values(siblings.sibling_hashes.as_flattened());
    }
}

struct Reader<'a>(&'a [Val]);

impl<'a> Reader<'a> {
    fn read_proof(&mut self, shape: &Shape) -> Result<Proof, VerifyError> {
        let version = self.read_integer()?;
        if version != FORMAT_VERSION {
            return Err(VerifyError::Malformed(format!(
                "format version is {version}, expected {FORMAT_VERSION}"
            )));
        }
        let commitments = BatchCommitments {
            main: self.read_commitment()?,
            quotient_chunks: self.read_commitment()?,
            permutation: shape.has_lookups().then(|| self.read_commitment()).transpose()?,
            random: None,
        };
        let commit_phase_commits = try_map(&shape.log_arities, |_| self.read_commitment())?;
        let lookup_terminals = try_map(&shape.tables, |table| {
            let sum = self.read_challenges(usize::from(!table.lookups.is_empty()))?;
            Ok(sum.first().copied().map(LookupTerminal))
        })?;
        let evaluations = try_map(&shape.trees, |matrices| {
            try_map(matrices, |matrix| {
                try_map(0..matrix.point_count, |_| self.read_challenges(matrix.width))
            })
        })?;
        let final_poly = self.read_challenges(1 << LOG_FINAL_POLYNOMIAL_LENGTH)?;
        let query_pow_witness = self.read_values(1)?[0];
        let batch_pow_witness = self.read_work_witness(shape.parameters.batch_grinding_bits)?;
        let commit_pow_witnesses = try_map(&shape.log_arities, |_| {
            self.read_work_witness(shape.parameters.commit_grinding_bits)
        })?;
        let input_openings = try_map(&shape.trees, |matrices| {
            let opened_values = try_map(0..QUERY_COUNT, |_| {
                try_map(matrices, |matrix| Ok(self.read_values(matrix.width)?.to_vec()))
            })?;
            Ok(BatchMultiOpening { opened_values, opening_proof: self.read_siblings()? })
        })?;
        let commit_phase_openings = try_map(&shape.log_arities, |log_arity| {
            let sibling_values =
                try_map(0..QUERY_COUNT, |_| self.read_challenges((1 << log_arity) - 1))?;
            Ok(CommitPhaseMultiStep { sibling_values, opening_proof: self.read_siblings()? })
        })?;
        Ok(Proof {
            commitments,
            opened_values: shape.group_by_table(evaluations),
            opening_proof: FriProof {
                batch_pow_witness,
                commit_phase_commits,
                commit_pow_witnesses,
                input_openings,
                commit_phase_openings,
                final_poly,
                query_pow_witness,
            },
            lookup_terminals,
            degree_bits: shape.tables.iter().map(|table| table.log_height).collect(),
            lookup_pow_witness: shape.has_lookups().then_some(Val::ZERO),
            ood_pow_witness: Val::ZERO,
        })
    }

    fn read_values(&mut self, count: usize) -> Result<&'a [Val], VerifyError> {
        let remaining = self.0.len();
        self.0.split_off(..count).ok_or_else(|| {
            VerifyError::Malformed(format!("{remaining} words remain, expected at least {count}"))
        })
    }

    /// Without grinding, the witness is zero and is not encoded.
    fn read_work_witness(&mut self, grinding_bits: usize) -> Result<Val, VerifyError> {
        Ok(if grinding_bits > 0 { self.read_values(1)?[0] } else { Val::ZERO })
    }

    fn read_integer(&mut self) -> Result<usize, VerifyError> {
        Ok(self.read_values(1)?[0].as_canonical_u32() as usize)
    }

    fn read_challenges(&mut self, count: usize) -> Result<Vec<Challenge>, VerifyError> {
        let values = self.read_values(count * EXTENSION_DEGREE)?;
        Ok(values.as_chunks().0.iter().map(|&coefficients| Challenge::new(coefficients)).collect())
    }

    fn read_commitment(&mut self) -> Result<Commitment, VerifyError> {
        Ok(Commitment::new(self.read_values(DIGEST_LENGTH)?.as_chunks().0.to_vec()))
    }

    fn read_siblings(&mut self) -> Result<Siblings, VerifyError> {
        let word_count = self.read_integer()?.saturating_mul(DIGEST_LENGTH);
        Ok(PrunedMerklePaths {
            sibling_hashes: self.read_values(word_count)?.as_chunks().0.to_vec(),
        })
    }
}

fn try_map<I: IntoIterator, T>(
    items: I,
    read: impl FnMut(I::Item) -> Result<T, VerifyError>,
) -> Result<Vec<T>, VerifyError> {
    items.into_iter().map(read).collect()
}
