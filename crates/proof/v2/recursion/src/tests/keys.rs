//! Ledgers depend on these keys. Other keys are another circuit.

use silverbrook_circuit2::get_verifying_key;
use silverbrook_stark::Parameters;
use silverbrook_stark::config::ProximityBound;
use silverbrook_step::genesis::ChunkClass;
use silverbrook_step::tables::WireBus;
use silverbrook_tables::SizeClass;
use silverbrook_types::limits::BRIDGED_PARAMETERS;

use crate::layouts::{BRANCH, LEAF};
use crate::{BRIDGED_KEY_SET, KEY_SET, MAX_RANGE_PROOF_BYTES, STEPS};

#[test]
fn key_sets_have_the_recorded_digests() {
    let digests = [&KEY_SET, &BRIDGED_KEY_SET].map(|set| set.get_proof_parameters().to_string());
    assert_eq!(
        digests,
        [
            "6f396fa0986cead2bd95ab5c77f55ca78267bdde00656aad634e78379d6a0453",
            "b2d2c788495f475426ee6c82bdb1831906f2e11bc0af7423f71d6571f7fee113"
        ]
    );
    assert_eq!(BRIDGED_KEY_SET.get_proof_parameters(), BRIDGED_PARAMETERS);
    assert_eq!(KEY_SET.check_keys(), Ok(()));
}

#[test]
fn compiled_keys_match_the_circuits() {
    assert!(STEPS.generate_key_file() == STEPS.key_file, "a step of circuit 2 has changed");
}

#[test]
fn every_layer_has_100_proven_bits_under_the_quintic_bound() {
    let step_keys = [&LEAF, &BRANCH].map(|shape| shape.create_verifying_key(Default::default()));
    for key in &step_keys {
        assert_eq!(key.parameters().proximity_bound, ProximityBound::Quintic);
        assert_eq!(key.tables()[0].bus, WireBus::Constrained);
        let size_bound = KEY_SET.encode_proof(0, &[]).len() + key.max_proof_size();
        assert!(size_bound <= MAX_RANGE_PROOF_BYTES, "a proof can have {size_bound} bytes");
    }
    let steps = step_keys.map(|key| key.compute_security_bits());
    let chunks = ChunkClass::ALL
        .map(|class| class.create_verifying_key(Parameters::CIRCUIT_2).compute_security_bits());
    let batches = SizeClass::ALL.map(|class| get_verifying_key(class).compute_security_bits());
    println!("steps: {steps:.2?}, chunks: {chunks:.2?}, batches: {batches:.2?}");
    assert!(steps.into_iter().chain(chunks).chain(batches).all(|bits| bits >= 100.0));
}
