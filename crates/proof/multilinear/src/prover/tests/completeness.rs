//! Valid witnesses have proofs.

use rayon::ThreadPoolBuilder;
use silverbrook_stark::hash::{encode_state_root, hash_values};

use super::*;

#[test]
fn tables_of_any_relative_height_verify_with_one_to_three_oracles() {
    for log_heights in [[6, 6], [8, 6], [6, 9], [13, 7], [10, 12]] {
        assert_eq!(Witness::new(log_heights, 50).prove_and_verify(), Ok(()), "{log_heights:?}");
    }
}

/// The prover stores padding once, and splits its work by the stored length and the thread count.
#[test]
fn any_amount_of_padding_verifies_on_any_number_of_threads() {
    for (index, active_count) in (0..=512).step_by(13).chain([496, 497, 512]).enumerate() {
        let pool = ThreadPoolBuilder::new().num_threads(1 + index % 3).build().unwrap();
        let result = pool.install(|| Witness::new([9, 9], active_count).prove_and_verify());
        assert_eq!(result, Ok(()), "{active_count} active rows");
    }
}

#[test]
fn padding_rows_with_two_different_hashes_verify() {
    let mut witness = Witness::new([6, 9], 5);
    witness.get_rows_mut().1[5..].iter_mut().for_each(|row| row.inputs[1][3] = Val::ONE);
    witness.fill_digests();
    assert_eq!(witness.prove_and_verify(), Ok(()));
}

/// Pins the format for every SIMD width. On one thread the proof of work is the least one.
#[test]
fn proof_on_one_thread_has_the_recorded_digest() {
    let pool = ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let proof = pool.install(|| Witness::new([10, 7], 50).create_proof());
    let bytes: Vec<_> = proof.into_iter().map(Val::from_u8).collect();
    let expected = "8b7fe246db517c734a228336212c89697c981d3fa9c8943a4e58372f49b43e70";
    assert_eq!(encode_state_root(hash_values(&bytes)).to_string(), expected);
}
