//! Every check runs, and every message reaches the transcript, whatever the format of a proof.

use itertools::Itertools;
use rayon::prelude::*;
use silverbrook_stark::Challenge;
use silverbrook_stark::config::EXTENSION_DEGREE;
use silverbrook_stark::hash::DIGEST_LENGTH;

use super::*;
use crate::Check::{self, *};
use crate::encoding::encode_words;
use crate::point::MIN_VARIABLE_COUNT;
use crate::verifier::native::NativeChannel;
use crate::{Channel, OpenedRow, Oracle, WordReader};

/// The native channel, but it goes on after a failed equation.
pub(super) struct Recorder<'a> {
    channel: NativeChannel<'a>,
    word_count: usize,
    /// The first word of each element and root, with the number of challenges before it.
    messages: Vec<(usize, usize)>,
    /// The word that holds each oracle's proof of work. The opened rows follow it.
    work_words: Vec<usize>,
    /// The challenges, and each query's bits.
    challenges: Vec<Vec<Challenge>>,
    checks: Vec<Check>,
    pub failed_checks: Vec<Check>,
}

impl Recorder<'_> {
    fn note_messages(&mut self, count: usize, length: usize) {
        for _ in 0..count {
            self.messages.push((self.word_count, self.challenges.len()));
            self.word_count += length;
        }
    }
}

impl Channel for Recorder<'_> {
    type Element = Challenge;
    type Digest = Digest;

    fn observe_scalars(&mut self, scalars: &[Challenge]) {
        self.channel.observe_scalars(scalars);
    }

    fn receive_elements(&mut self, count: usize) -> Result<Vec<Challenge>, VerifyError> {
        self.note_messages(count, EXTENSION_DEGREE);
        self.channel.receive_elements(count)
    }

    fn receive_root(&mut self) -> Result<Digest, VerifyError> {
        self.note_messages(1, DIGEST_LENGTH);
        self.channel.receive_root()
    }

    fn sample_challenge(&mut self) -> Challenge {
        let challenge = self.channel.sample_challenge();
        self.challenges.push(vec![challenge]);
        challenge
    }

    fn query_oracle(
        &mut self,
        oracle: &Oracle,
        root: Digest,
    ) -> Result<Vec<OpenedRow<Challenge>>, VerifyError> {
        self.work_words.push(self.word_count);
        let rows = self.channel.query_oracle(oracle, root)?;
        let count_nodes = |level| rows.iter().map(|row| &row.index_bits[level..]).unique().count();
        let count_siblings = |level| 2 * count_nodes(level + 1) - count_nodes(level);
        let sibling_count: usize = (0..oracle.get_depth()).map(count_siblings).sum();
        self.word_count += 1 + oracle.query_count * oracle.width + DIGEST_LENGTH * sibling_count;
        self.challenges.push(rows.iter().flat_map(|row| row.index_bits.clone()).collect());
        Ok(rows)
    }

    fn check_equal(&mut self, a: Challenge, b: Challenge, check: Check) -> Result<(), VerifyError> {
        self.checks.push(check);
        self.failed_checks.extend((a != b).then_some(check));
        Ok(())
    }
}

pub(super) fn record_verifier<'a>(
    key: &VerifyingKey,
    proof: &'a [u8],
    public_values: &[Val],
) -> Recorder<'a> {
    let mut recorder = Recorder {
        channel: NativeChannel::new(proof),
        word_count: 0,
        messages: Vec::new(),
        work_words: Vec::new(),
        challenges: Vec::new(),
        checks: Vec::new(),
        failed_checks: Vec::new(),
    };
    let public_values = public_values.iter().copied().map(Challenge::from).collect_vec();
    if let Err(VerifyError::Failed(check)) = key.run_verifier(&mut recorder, &public_values) {
        recorder.failed_checks.push(check);
    }
    recorder
}

fn create_proof() -> (VerifyingKey, Vec<u8>) {
    let witness = Witness::new([13, 6], 20);
    let (key, proof) = (witness.create_key(), witness.create_proof());
    assert_eq!((key.oracles.len(), key.verify_proof(&proof, &[FIRST_VALUE])), (3, Ok(())));
    (key, proof)
}

fn add_to_word(proof: &[u8], index: usize, term: usize) -> Vec<u8> {
    let mut words = WordReader::new(proof).read_words(proof.len() * 8 / 31).unwrap();
    words[index] += Val::from_usize(term);
    encode_words(&words)
}

#[test]
fn every_bus_layer_and_full_round_has_a_check_and_no_challenge_is_fixed() {
    let (key, proof) = create_proof();
    let record = record_verifier(&key, &proof, &[FIRST_VALUE]);
    let layer_count = key.get_bus_variable_count() - MIN_VARIABLE_COUNT;
    let checks = [BusBalance, BusLayer, Constraints, HashRound, HashInput, Opening];
    let expected = [1, layer_count, 1, 8, 1, 1].into_iter().zip(checks);
    itertools::assert_equal(record.checks.into_iter().dedup_with_count(), expected);
    assert!(record.challenges.iter().all_unique());
    let other_proof = Witness::new([13, 6], 21).create_proof();
    let other = record_verifier(&key, &other_proof, &[FIRST_VALUE]);
    assert!(record.challenges.iter().zip_eq(&other.challenges).all(|(a, b)| a != b));
}

#[test]
fn change_to_any_message_changes_the_next_challenge() {
    let (key, proof) = create_proof();
    let valid = record_verifier(&key, &proof, &[FIRST_VALUE]);
    valid.messages.par_iter().for_each(|&(word, next)| {
        let changed = add_to_word(&proof, word, 1);
        let changed = record_verifier(&key, &changed, &[FIRST_VALUE]);
        assert_ne!(changed.challenges.get(next), valid.challenges.get(next), "word {word}");
    });
}

#[test]
fn every_oracle_checks_its_proof_of_work_and_each_opened_row() {
    let (key, proof) = create_proof();
    let work_words = record_verifier(&key, &proof, &[FIRST_VALUE]).work_words;
    let fails = |word, term, check| {
        key.verify_proof(&add_to_word(&proof, word, term), &[FIRST_VALUE])
            == Err(VerifyError::Failed(check))
    };
    for (oracle, word) in key.oracles.iter().zip_eq(work_words) {
        assert!((1..4).any(|term| fails(word, term, ProofOfWork)));
        let mut rows = (0..oracle.query_count).map(|query| word + 1 + query * oracle.width);
        assert!(rows.all(|row| fails(row, 1, MerkleRoot)));
    }
}

/// With 15 bits, 0.25 of these witnesses pass on average. With 10 bits, 8 do.
#[test]
fn few_other_witnesses_pass_the_proof_of_work() {
    let witness = Witness::new([6, 6], 20);
    let (key, proof) = (witness.create_key(), witness.create_proof());
    let word = record_verifier(&key, &proof, &[FIRST_VALUE]).work_words[0];
    let passes = |&term: &usize| {
        key.verify_proof(&add_to_word(&proof, word, term), &[FIRST_VALUE])
            != Err(VerifyError::Failed(ProofOfWork))
    };
    assert!((1..=1 << 13).into_par_iter().filter(passes).count() < 8);
}
