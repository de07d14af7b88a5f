//! The prover's counterpart of `Channel`.

use p3_challenger::{CanObserve, CanSampleBits, FieldChallenger};
use p3_field::BasedVectorSpace;
use silverbrook_stark::commitment::CommittedMatrices;
use silverbrook_stark::config::{Challenger, create_challenger};
use silverbrook_stark::grinding::find_proof_of_work;
use silverbrook_stark::spinning_pool::collect_elements;
use silverbrook_stark::{Challenge, Val};

use crate::encoding::encode_words;
use crate::{Oracle, VerifyingKey};

pub struct ProofWriter {
    words: Vec<Val>,
    challenger: Challenger,
}

impl ProofWriter {
    pub fn new(key: &VerifyingKey, public_values: &[Val]) -> Self {
        let mut challenger = create_challenger();
        challenger.observe_slice(&key.digest);
        challenger.observe_slice(public_values);
        Self { words: Vec::new(), challenger }
    }

    pub fn send_words(&mut self, words: &[Val]) {
        self.challenger.observe_slice(words);
        self.words.extend_from_slice(words);
    }

    pub fn send_elements(&mut self, elements: &[Challenge]) {
        elements.iter().for_each(|element| self.send_words(element.as_basis_coefficients_slice()));
    }

    pub fn sample_challenge(&mut self) -> Challenge {
        self.challenger.sample_algebra_element()
    }

    pub fn sample_point(&mut self, variable_count: usize) -> Vec<Challenge> {
        (0..variable_count).map(|_| self.sample_challenge()).collect()
    }

    /// Returns the leaf indices of the queries.
    pub fn answer_queries(&mut self, oracle: &Oracle, matrix: &CommittedMatrices) -> Vec<usize> {
        self.words.push(find_proof_of_work(&mut self.challenger, oracle.grinding_bits));
        let sample_index = |_| self.challenger.sample_bits(oracle.get_depth());
        let indices: Vec<usize> = (0..oracle.query_count).map(sample_index).collect();
        let rows = collect_elements(indices.len(), 8, |query| matrix.get_rows(indices[query]));
        self.words.extend(rows.into_iter().flatten().flatten());
        self.words.extend(matrix.tree.open(&indices).sibling_hashes.into_flattened());
        indices
    }

    pub fn encode_proof(&self) -> Vec<u8> {
        encode_words(&self.words)
    }
}
