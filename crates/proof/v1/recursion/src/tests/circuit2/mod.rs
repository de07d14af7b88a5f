//! The batch proof of circuit 2, verified in the step tables. No recipe has such a slot yet.

mod channel;
mod history;

use std::cell::RefCell;
use std::collections::BTreeMap;

use rayon::prelude::*;
use silverbrook_circuit::SizeClass;
use silverbrook_circuit2::{PublicValues, get_verifying_key};
use silverbrook_executor::execute_batch;
use silverbrook_multilinear::VerifyError;
use silverbrook_prover2::{BatchTraces, MemoryTraces};
use silverbrook_stark::{ProvingKey, Val};
use silverbrook_types::{GenesisRoot, Height, MemberIndex, MemberOperation, Operation};

use self::channel::CircuitChannel;
use super::find_free_hints;
use crate::builder::{Builder, Circuit};
use crate::hashing::hash_scalars;
use crate::keys::STEP_LOG_HEIGHTS;
use crate::tables::distribute_public_block;
use crate::testing::TestLedger;

fn create_batch() -> BatchTraces {
    let operations =
        [MemberOperation { member: MemberIndex(0), operation: Operation::OpenAccount }];
    let state = &mut TestLedger::new(5, 1).state;
    let witness = execute_batch(state, GenesisRoot::default(), Height(1), &operations).unwrap().0;
    MemoryTraces::generate(&witness).complete_traces(&witness)
}

fn build_verifier(
    builder: Builder,
    class: SizeClass,
    public_values: &[Val],
    proof: &[u8],
) -> Circuit {
    let builder = RefCell::new(builder);
    let wires = builder.borrow_mut().hint_each(public_values);
    let mut channel = CircuitChannel::new(&builder, proof);
    let public_values = channel.wrap_wires(&wires);
    get_verifying_key(class).run_verifier(&mut channel, &public_values).unwrap();
    let mut builder = builder.into_inner();
    let public_block = hash_scalars(&mut builder, &wires);
    builder.finish(public_block)
}

fn build_blank_verifier(class: SizeClass) -> Circuit {
    build_verifier(Builder::new(), class, &[Val::default(); PublicValues::WIDTH], &[])
}

#[test]
fn verifier_circuit_of_a_valid_proof_is_provable_under_the_key_of_a_blank_one() {
    let batch = create_batch();
    let (public_values, proof) = (batch.public_values.as_cells(), batch.prove_traces());
    let circuit = build_verifier(Builder::new(), batch.class, public_values, &proof);
    assert_eq!(circuit.get_failed_checks(), [""; 0]);
    let log_heights = circuit.get_row_counts().map(|it| p3_util::log2_ceil_usize(it.max(64)));
    let tables = build_blank_verifier(batch.class).pad(log_heights).create_tables();
    let (key, circuit) = (ProvingKey::new(tables, &log_heights).unwrap(), circuit.pad(log_heights));
    let public_values = distribute_public_block(circuit.get_public_block());
    let step = key.prove(&circuit.create_traces(), &public_values).unwrap();
    let key = key.verifying_key();
    assert_eq!(key.verify_bytes(&key.encode_proof(&step), &public_values), Ok(()));
}

#[test]
fn circuit_fails_the_check_that_the_native_verifier_fails() {
    let batch = create_batch();
    let (public_values, proof) = (batch.public_values.as_cells(), batch.prove_traces());
    // The first bit of every 31st byte is the lowest bit of a word.
    (0..proof.len()).into_par_iter().step_by(31 * 37).for_each(|index| {
        let mut proof = proof.clone();
        proof[index] ^= 1;
        let result = get_verifying_key(batch.class).verify_proof(&proof, public_values);
        let Err(VerifyError::Failed(check)) = result else { panic!("byte {index}: {result:?}") };
        let circuit = build_verifier(Builder::new(), batch.class, public_values, &proof);
        assert!(circuit.get_failed_checks().contains(&check.get_name()), "byte {index}: {check:?}");
    });
}

/// The stride of the test above misses the hash input check, and the opening check in some runs.
#[test]
fn circuit_has_each_equation_of_the_native_verifier() {
    use silverbrook_multilinear::Check::*;

    let batch = create_batch();
    let (public_values, proof) = (batch.public_values.as_cells(), batch.prove_traces());
    let find_failed_check = |word: usize| {
        let mut proof = proof.clone();
        proof[word * 31 / 8] ^= 1 << (word * 31 % 8);
        match get_verifying_key(batch.class).verify_proof(&proof, public_values) {
            Err(VerifyError::Failed(check)) => Some((check, proof)),
            _ => None,
        }
    };
    let words = (0..proof.len() * 8 / 31).into_par_iter().step_by(32);
    let proofs: BTreeMap<_, _> = words.filter_map(find_failed_check).collect();
    for check in [BusBalance, BusLayer, Constraints, HashRound, HashInput, Opening] {
        let circuit = build_verifier(Builder::new(), batch.class, public_values, &proofs[&check]);
        assert!(circuit.get_failed_checks().contains(&check.get_name()), "{check:?}");
    }
}

#[test]
fn sampled_hints_of_the_verifier_circuit_are_constrained() {
    let batch = create_batch();
    let (public_values, proof) = (batch.public_values.as_cells(), batch.prove_traces());
    let build = |builder| build_verifier(builder, batch.class, public_values, &proof);
    let hint_count = build(Builder::new()).get_hint_count();
    assert_eq!(find_free_hints((0..hint_count).step_by(151), build), [0; 0]);
}

#[test]
fn several_proofs_of_any_class_fit_the_tables_of_one_step() {
    for class in SizeClass::ALL {
        let row_counts = build_blank_verifier(class).get_row_counts();
        let capacities = row_counts.iter().zip(STEP_LOG_HEIGHTS);
        let slot_count = capacities.map(|(&count, height)| (1 << height) / count.max(1)).min();
        println!("class {}: {row_counts:?} rows, {slot_count:?} slots", class.index());
        assert!(slot_count >= Some(4));
    }
}
