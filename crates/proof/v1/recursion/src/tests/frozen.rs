//! Existing ledgers depend on these values. If a test here fails, undo the change to the circuit.

use silverbrook_circuit::SizeClass;
use silverbrook_stark::Parameters;
use silverbrook_step::builder::Builder;
use silverbrook_step::genesis::ChunkClass;

use crate::layouts::{SHAPE, STEPS};
use crate::{KEY_SET, MAX_RANGE_PROOF_BYTES};

#[test]
fn keys_and_fingerprint_are_those_of_release_1() {
    let proof_parameters = "a0f0887554e352ecbdf9756f323b6aec81eb42ff864f865953c8166876a1dbf6";
    let fingerprint = "054eef3f4ff871d4efa1c16ee8ed7936ff167e0b535b01342c3f0d552cc78fa3";
    assert_eq!(KEY_SET.get_proof_parameters().to_string(), proof_parameters);
    assert_eq!(STEPS.fingerprint.trim(), fingerprint);
    assert_eq!(KEY_SET.check_keys(), Ok(()));
}

#[test]
fn compiled_keys_match_the_circuits() {
    assert!(STEPS.generate_key_file() == STEPS.key_file, "a step of circuit 1 has changed");
}

#[test]
fn step_with_one_more_constraint_has_another_fingerprint() {
    let mut builder = Builder::new();
    builder.hint_bit(false);
    let fingerprint = STEPS.compute_fingerprint(builder, STEPS.key_file);
    assert_ne!(fingerprint.to_string(), STEPS.fingerprint.trim());
}

#[test]
fn every_layer_has_100_proven_bits() {
    let step_key = SHAPE.create_verifying_key(Default::default());
    let chunks = ChunkClass::ALL
        .map(|class| class.create_verifying_key(Parameters::CIRCUIT_1).compute_security_bits());
    let batches = SizeClass::ALL
        .map(|class| silverbrook_circuit::get_verifying_key(class).compute_security_bits());
    let step = step_key.compute_security_bits();
    println!("step: {step:.2}, chunks: {chunks:.2?}, batches: {batches:.2?}");
    assert!(chunks.into_iter().chain(batches).chain([step]).all(|bits| bits >= 100.0));
    assert!(step_key.max_proof_size() < MAX_RANGE_PROOF_BYTES);
}
