//! False witnesses, provers that change their witness between phases, and altered proofs.

use itertools::Itertools;
use rayon::prelude::*;

use super::super::bus::prove_buses;
use super::super::writer::ProofWriter;
use super::*;
use crate::Check::{self, *};
use crate::WordReader;
use crate::encoding::encode_words;

const ACTIVE_COUNT: usize = 20;

fn create_witness() -> Witness {
    Witness::new([9, 6], ACTIVE_COUNT)
}

fn change_cell(table: usize, row: usize, column: usize) -> Witness {
    let mut witness = create_witness();
    witness.0[table].row_mut(row)[column] += Val::ONE;
    witness
}

/// Proves the commitment, the buses, the tables, the hashes and the openings from one witness each.
pub(super) fn verify_mixed_proof(witnesses: [&Witness; 5]) -> Result<(), VerifyError> {
    let (key, public_values) = (witnesses[0].create_key(), &[FIRST_VALUE]);
    let prover = ProvingKey::new(&key);
    let [committed, buses, tables, hashes, opened] = witnesses.map(|it| prover.pack_traces(&it.0));
    let writer = &mut ProofWriter::new(&key, public_values);
    let committed = prover.commit_tables(writer, &committed);
    let bus = prove_buses(writer, &key, &buses, public_values);
    let mut openings = prover.prove_tables(writer, &tables, public_values, &bus);
    openings.extend(prover.prove_hashes(writer, &hashes, &openings));
    prover.prove_openings(writer, &opened, committed, &openings);
    key.verify_proof(&writer.encode_proof(), public_values)
}

#[track_caller]
pub(super) fn assert_fails(result: Result<(), VerifyError>, expected: Check) {
    assert_eq!(result, Err(VerifyError::Failed(expected)));
}

#[test]
fn violated_constraint_in_a_first_inner_or_last_row_is_rejected() {
    let column = CounterColumns::from_row(&[0, 1, 2, 3]);
    let values = [0, 15, 16, 511].map(|row| (row, column.value));
    for (row, column) in values.into_iter().chain([(100, column.cube), (511, column.is_last)]) {
        assert_fails(change_cell(0, row, column).prove_and_verify(), Constraints);
    }
}

#[test]
fn message_without_a_receiver_is_rejected_even_under_the_bus_proof_of_a_valid_witness() {
    let (valid, mut forged) = (create_witness(), create_witness());
    forged.get_rows_mut().0[ACTIVE_COUNT].is_active = Val::ONE;
    assert_fails(forged.prove_and_verify(), BusBalance);
    assert_fails(verify_mixed_proof([&forged, &valid, &forged, &forged, &forged]), Constraints);
}

#[test]
fn change_to_any_input_or_digest_element_of_a_hash_is_rejected() {
    for column in (0..HasherColumns::WIDTH).filter(|&column| column != 2 * WIDTH) {
        assert_fails(change_cell(1, 63 - column, column).prove_and_verify(), HashRound);
    }
}

#[test]
fn digest_of_another_input_is_rejected_at_the_opening() {
    let (valid, forged) = (create_witness(), change_cell(1, 3, WIDTH - 1));
    assert_fails(verify_mixed_proof([&forged, &forged, &forged, &valid, &forged]), Opening);
}

#[test]
fn commitment_that_differs_from_the_proved_witness_in_any_column_is_rejected() {
    let valid = create_witness();
    assert_eq!(verify_mixed_proof([&valid; 5]), Ok(()));
    for (table, width) in [CounterColumns::WIDTH, 2 * WIDTH + 1].into_iter().enumerate() {
        for column in 0..width {
            let forged = change_cell(table, column, column);
            // The claims are false of the message, or the message is not the committed one.
            for opened in [&forged, &valid] {
                assert_fails(
                    verify_mixed_proof([&forged, &valid, &valid, &valid, opened]),
                    Opening,
                );
            }
        }
    }
}

#[test]
fn proof_holds_only_for_its_public_values_and_key() {
    let witness = create_witness();
    let (mut key, proof) = (witness.create_key(), witness.create_proof());
    let other_value = [FIRST_VALUE + Val::ONE];
    assert_fails(key.verify_proof(&proof, &other_value), BusLayer);
    let other_proof = ProvingKey::new(&key).prove_traces(&witness.0, &other_value);
    assert_fails(key.verify_proof(&other_proof, &other_value), Constraints);
    let expected = VerifyError::PublicValueCount { expected: 1, actual: 0 };
    assert_eq!(key.verify_proof(&proof, &[]), Err(expected));
    key.digest[0] += Val::ONE;
    assert_fails(key.verify_proof(&proof, &[FIRST_VALUE]), BusLayer);
}

/// The stride is below the length of every element, digest and row.
#[test]
fn change_to_any_element_of_a_proof_is_rejected_and_every_check_rejects_some() {
    let witness = create_witness();
    let (key, proof) = (witness.create_key(), witness.create_proof());
    let words = WordReader::new(&proof).read_words(proof.len() * 8 / 31).unwrap();
    let find_failed_check = |index: usize| {
        let mut words = words.clone();
        words[index] += Val::ONE;
        match key.verify_proof(&encode_words(&words), &[FIRST_VALUE]) {
            Err(VerifyError::Failed(check)) => Some(check),
            // One proof of work in 2^15 stays valid, and then selects other queries.
            Err(VerifyError::Truncated { .. }) => None,
            result => panic!("word {index}: {result:?}"),
        }
    };
    let checks: Vec<_> =
        (0..words.len()).into_par_iter().step_by(4).map(find_failed_check).collect();
    let expected =
        [BusBalance, BusLayer, Constraints, HashRound, HashInput, ProofOfWork, MerkleRoot, Opening];
    itertools::assert_equal(checks.into_iter().flatten().sorted().dedup(), expected);
}

#[test]
fn proof_has_one_accepted_encoding() {
    let witness = create_witness();
    let (key, proof) = (witness.create_key(), witness.create_proof());
    let verify = |bytes: &[u8]| key.verify_proof(bytes, &[FIRST_VALUE]).unwrap_err();
    for length in (0..proof.len()).rev().step_by(997).chain(0..9) {
        assert!(matches!(verify(&proof[..length]), VerifyError::Truncated { .. }), "{length}");
    }
    assert!(matches!(verify(&[&proof[..], &[0]].concat()), VerifyError::TrailingData { .. }));
    let value = u32::MAX / 2;
    assert_eq!(verify(&[0xff; 64]), VerifyError::NonCanonicalWord { index: 0, value });

    let mut reader = WordReader::new(&[1, 0, 0, 0x80]);
    assert_eq!(reader.read_words(1), Ok(vec![Val::ONE]));
    assert_eq!(reader.check_end(), Err(VerifyError::TrailingData { word_count: 1 }));
}
