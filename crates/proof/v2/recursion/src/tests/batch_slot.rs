//! Damaged proofs, and real proofs of false statements, through the native verifier and a step.

use std::collections::BTreeMap;

use rayon::prelude::*;
use silverbrook_circuit2::get_verifying_key;
use silverbrook_executor::execute_batch;
use silverbrook_multilinear::{Check, VerifyError};
use silverbrook_prover2::MemoryTraces;
use silverbrook_step::StepInput;
use silverbrook_step::builder::Builder;
use silverbrook_step::testing::{
    Forgery, MINT_IN_LEAF, MINT_IN_TRANSFER, create_transfer, find_free_hints,
};

use super::{HISTORY, build_chain, check_chain, create_batch_slot};
use crate::testing::ProvedBatch;
use crate::{KEY_SET, RangeError};

/// Proves a forged transfer from account 0 to account 1, as the batch after [`HISTORY`].
fn prove_forged_batch(forge: Forgery) -> ProvedBatch {
    let mut ledger = HISTORY.0.clone();
    let (genesis_root, height) = (ledger.descriptor.compute_root(), ledger.height.next());
    let operations = [create_transfer(0, 1, 1)];
    let (witness, _) = execute_batch(&mut ledger.state, genesis_root, height, &operations).unwrap();
    let mut traces = MemoryTraces::generate(&witness);
    let (rows, leaf_rows) = traces.get_rows_mut();
    forge(&mut rows[0].common, &mut leaf_rows[0]);
    let (traces, honest) =
        (traces.complete_traces(&witness), ledger.prover.prove_witness(&witness));
    assert_ne!(traces.public_values.transition.new_root, honest.public_values.transition.new_root);
    ProvedBatch { public_values: traces.public_values, proof: traces.prove_traces(), ..honest }
}

fn find_failed_native_check(batch: &ProvedBatch) -> Option<Check> {
    match get_verifying_key(batch.class).verify_proof(&batch.proof, batch.public_values.as_cells())
    {
        Err(VerifyError::Failed(check)) => Some(check),
        _ => None,
    }
}

/// Flips the lowest bit of every `stride`-th word of a valid proof, one at a time.
fn damage_words(
    valid: &ProvedBatch,
    stride: usize,
) -> impl ParallelIterator<Item = (Check, ProvedBatch)> {
    let words = (0..valid.proof.len() * 8 / 31).into_par_iter().step_by(stride);
    words.map(|word| {
        let mut batch = valid.clone();
        batch.proof[word * 31 / 8] ^= 1 << (word * 31 % 8);
        (find_failed_native_check(&batch).expect("a damaged proof fails a check"), batch)
    })
}

fn assert_slot_fails(check: Check, batch: &ProvedBatch) {
    let checks = check_chain(&[&create_batch_slot(batch)], &[0]);
    assert!(checks.contains(&check.get_name()), "{check:?} is not in {checks:?}");
}

#[test]
fn minting_batch_is_rejected_by_both_verifiers_even_in_an_unused_slot() {
    for (forge, expected) in
        [(MINT_IN_LEAF, Check::BusBalance), (MINT_IN_TRANSFER, Check::Constraints)]
    {
        let batch = prove_forged_batch(forge);
        assert_eq!(find_failed_native_check(&batch), Some(expected));
        let slots = [&HISTORY.1[3], &batch].map(create_batch_slot);
        for order in [&[0, 1][..], &[0]] {
            assert_eq!(check_chain(&[&slots[0], &slots[1]], order), [expected.get_name()]);
        }
    }
}

/// The aggregator ignores the failed checks, and proves each step under its real key.
#[test]
fn steps_over_a_minting_batch_yield_rejected_proofs_at_every_depth() {
    let batch = prove_forged_batch(MINT_IN_TRANSFER);
    let statement = batch.as_child().get_statement();
    let mut proof = KEY_SET.forge_step(statement, &[&create_batch_slot(&batch)]);
    for depth in 1..=2 {
        assert!(matches!(KEY_SET.verify_range(&proof), Err(RangeError::Stark(_))));
        let slot = KEY_SET.create_range_slot(&proof).unwrap();
        assert_eq!(check_chain(&[&slot], &[0]), ["bus balance"], "depth {depth}");
        if depth == 1 {
            proof = KEY_SET.forge_step(statement, &[&slot]);
        }
    }
}

#[test]
fn circuit_fails_the_check_that_the_native_verifier_fails() {
    // Class 0 has two oracles, and class 6 has four.
    for valid in [&HISTORY.1[0], &HISTORY.0.clone().prove_next_batch(6)] {
        damage_words(valid, 8 * 37).for_each(|(check, batch)| assert_slot_fails(check, &batch));
    }
}

/// The stride of the test above misses the hash input check, and the opening check in some runs.
#[test]
fn circuit_has_each_equation_of_the_native_verifier() {
    use Check::*;

    let batches: BTreeMap<_, _> = damage_words(&HISTORY.1[0], 32).collect();
    for check in [BusBalance, BusLayer, Constraints, HashRound, HashInput, Opening] {
        assert_slot_fails(check, &batches[&check]);
    }
}

#[test]
fn sampled_hints_of_a_batch_that_follows_another_are_constrained() {
    let slots = [2, 3].map(|index| create_batch_slot(&HISTORY.1[index]));
    let build = |builder| build_chain(builder, &[&slots[0], &slots[1]], &[0, 1]);
    let hint_count = build(Builder::new()).get_hint_count();
    assert_eq!(find_free_hints((hint_count / 2..hint_count).step_by(151), build), [0; 0]);
}
