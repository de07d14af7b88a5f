//! The channel of the native verifier.

use p3_challenger::{CanObserve, CanSampleBits, FieldChallenger, GrindingChallenger};
use p3_commit::Mmcs;
use p3_field::{BasedVectorSpace, PrimeCharacteristicRing};
use p3_matrix::Dimensions;
use silverbrook_stark::config::{
    Challenger, Commitment, EXTENSION_DEGREE, create_challenger, create_mmcs,
};
use silverbrook_stark::hash::{DIGEST_LENGTH, Digest};
use silverbrook_stark::mmcs::Siblings;
use silverbrook_stark::{Challenge, Val};

use super::{Channel, OpenedRow};
use crate::{Check, Oracle, VerifyError, WordReader};

pub struct NativeChannel<'a> {
    reader: WordReader<'a>,
    challenger: Challenger,
}

impl<'a> NativeChannel<'a> {
    pub fn new(proof: &'a [u8]) -> Self {
        Self { reader: WordReader::new(proof), challenger: create_challenger() }
    }

    pub fn check_end(&self) -> Result<(), VerifyError> {
        self.reader.check_end()
    }

    fn receive_words(&mut self, count: usize) -> Result<Vec<Val>, VerifyError> {
        let words = self.reader.read_words(count)?;
        self.challenger.observe_slice(&words);
        Ok(words)
    }
}

impl Channel for NativeChannel<'_> {
    type Element = Challenge;
    type Digest = Digest;

    fn observe_scalars(&mut self, scalars: &[Challenge]) {
        for scalar in scalars {
            let coefficients: &[Val] = scalar.as_basis_coefficients_slice();
            self.challenger.observe(coefficients[0]);
        }
    }

    fn receive_elements(&mut self, count: usize) -> Result<Vec<Challenge>, VerifyError> {
        Ok(group_words(&self.receive_words(count * EXTENSION_DEGREE)?, EXTENSION_DEGREE))
    }

    fn receive_root(&mut self) -> Result<Digest, VerifyError> {
        Ok(self.receive_words(DIGEST_LENGTH)?.as_chunks().0[0])
    }

    fn sample_challenge(&mut self) -> Challenge {
        self.challenger.sample_algebra_element()
    }

    fn query_oracle(
        &mut self,
        oracle: &Oracle,
        root: Digest,
    ) -> Result<Vec<OpenedRow<Challenge>>, VerifyError> {
        if !self.challenger.check_witness(oracle.grinding_bits, self.reader.read_words(1)?[0]) {
            return Err(VerifyError::Failed(Check::ProofOfWork));
        }
        let depth = oracle.get_depth();
        let indices: Vec<usize> =
            (0..oracle.query_count).map(|_| self.challenger.sample_bits(depth)).collect();
        let words = self.reader.read_words(oracle.query_count * oracle.width)?;
        let rows: Vec<_> = words.chunks(oracle.width).map(|row| vec![row]).collect();
        let siblings = Siblings { sibling_hashes: self.reader.read_siblings(&indices, depth)? };
        let dimensions = [Dimensions { width: oracle.width, height: 1 << depth }];
        create_mmcs()
            .verify_multi_batch(
                &Commitment::new(vec![root]),
                &dimensions,
                &indices,
                &rows,
                &siblings,
            )
            .map_err(|_| VerifyError::Failed(Check::MerkleRoot))?;
        let open_row = |(index, row): (&usize, &[Val])| OpenedRow {
            index_bits: (0..depth).map(|bit| Challenge::from_bool(index >> bit & 1 == 1)).collect(),
            values: group_words(row, oracle.value_width),
        };
        Ok(indices.iter().zip(words.chunks(oracle.width)).map(open_row).collect())
    }

    fn check_equal(
        &mut self,
        left: Challenge,
        right: Challenge,
        check: Check,
    ) -> Result<(), VerifyError> {
        (left == right).then_some(()).ok_or(VerifyError::Failed(check))
    }
}

/// Returns one element for every `value_width` words, which are its first coefficients.
fn group_words(words: &[Val], value_width: usize) -> Vec<Challenge> {
    let create_element = |words: &[Val]| {
        Challenge::from_basis_coefficients_fn(|index| words.get(index).copied().unwrap_or_default())
    };
    words.chunks(value_width).map(create_element).collect()
}
