//! The prover and the keys, checked against the library's unmodified prover and verifier.

use crate::support::{Circuit, TestTable};
use p3_batch_stark::{BatchProof, ProverData, StarkInstance, prove_batch, verify_batch};
use p3_commit::ExtensionMmcs;
use p3_dft::Radix2DitParallel;
use p3_field::PrimeCharacteristicRing;
use p3_fri::TwoAdicFriPcs;
use p3_koala_bear::{Poseidon2KoalaBear, default_koalabear_poseidon2_16};
use p3_uni_stark::StarkConfig;
use silverbrook_stark::config::ProximityBound;
use silverbrook_stark::mmcs::{LibraryMmcs, create_library_mmcs};
use silverbrook_stark::{Challenge, Parameters, ProvingKey, Val, VerifyError, VerifyingKey};

type LibraryChallenger = p3_challenger::DuplexChallenger<Val, Poseidon2KoalaBear<16>, 16, 8>;
type LibraryPcs = TwoAdicFriPcs<
    Val,
    Radix2DitParallel<Val>,
    LibraryMmcs,
    ExtensionMmcs<Val, Challenge, LibraryMmcs>,
>;
type LibraryConfig = StarkConfig<LibraryPcs, Challenge, LibraryChallenger>;

fn create_library_config(parameters: Parameters) -> LibraryConfig {
    let parameters = parameters.create_fri_parameters(ExtensionMmcs::new(create_library_mmcs()));
    let pcs = LibraryPcs::new(Radix2DitParallel::default(), create_library_mmcs(), parameters);
    LibraryConfig::new(pcs, LibraryChallenger::new(default_koalabear_poseidon2_16()))
}

fn assert_matches_library(circuit: &Circuit) {
    let (key, config) = (circuit.create_key(), create_library_config(circuit.parameters));
    let data =
        ProverData::from_airs_and_degrees(&config, &circuit.tables, &circuit.log_heights).unwrap();
    let traces: Vec<_> = circuit.traces.iter().collect();
    let instances = StarkInstance::new_multiple(&circuit.tables, &traces, &circuit.public_values);
    // With one thread, both provers find the smallest proof-of-work witness.
    let pool = rayon::ThreadPoolBuilder::new().num_threads(1).build().unwrap();
    let expected = pool.install(|| prove_batch(&config, &instances, &data)).unwrap();
    let proof = pool.install(|| key.prove(&circuit.traces, &circuit.public_values)).unwrap();
    let serialized = postcard::to_allocvec(&proof).unwrap();
    assert!(serialized == postcard::to_allocvec(&expected).unwrap(), "the proofs differ");
    let (tables, tree_top) = (circuit.tables.clone(), key.copy_tree_top());
    let rebuilt =
        ProvingKey::with_tree_top(tables, &circuit.log_heights, circuit.parameters, tree_top)
            .unwrap();
    let proof = pool.install(|| rebuilt.prove(&circuit.traces, &circuit.public_values)).unwrap();
    assert!(serialized == postcard::to_allocvec(&proof).unwrap(), "a tree top changes the proof");

    let converted: BatchProof<LibraryConfig> = postcard::from_bytes(&serialized).unwrap();
    verify_batch(&config, &circuit.tables, &converted, &circuit.public_values, &data.common)
        .unwrap();
    let key = key.verifying_key();
    let bytes = key.encode_proof(&proof);
    assert!(bytes.len() <= key.max_proof_size());
    assert!(postcard::to_allocvec(&key.decode_proof(&bytes).unwrap()).unwrap() == serialized);
    key.verify_bytes(&bytes, &circuit.public_values).unwrap();
}

#[test]
fn proof_equals_library_proof_for_equal_heights() {
    assert_matches_library(&Circuit::new(6, 6));
}

#[test]
fn proof_equals_library_proof_for_mixed_heights() {
    for parameters in [Parameters::CIRCUIT_1, Parameters::CIRCUIT_2] {
        assert_matches_library(&Circuit { parameters, ..Circuit::new(10, 7) });
        assert_matches_library(&Circuit { parameters, ..Circuit::new(7, 13) });
    }
}

#[test]
fn proof_equals_library_proof_for_every_constraint_degree() {
    let circuit = (1..=5).fold(Circuit::new(7, 8), |circuit, exponent| {
        circuit.add_power_table(exponent, 6 + exponent as usize)
    });
    assert_matches_library(&circuit);
}

#[test]
fn proof_equals_library_proof_without_lookups_or_preprocessed_columns() {
    assert_matches_library(&Circuit::empty().add_power_table(3, 15));
}

#[test]
fn invalid_witness_yields_a_rejected_proof() {
    // A boundary constraint, a range check, the local lookup, a Poseidon2 round and a bus count.
    for (table, cell) in [(0, 0), (0, 5), (0, 10), (1, 500), (2, 7)] {
        let mut circuit = Circuit::new(7, 6);
        circuit.traces[table].values[cell] += Val::ONE;
        let key = circuit.create_key();
        let proof = key.prove(&circuit.traces, &circuit.public_values).unwrap();
        let result = key.verifying_key().verify(&proof, &circuit.public_values);
        assert!(matches!(result, Err(VerifyError::Rejected(_))), "table {table}, cell {cell}");
    }
}

#[test]
fn witness_with_wrong_dimensions_is_refused() {
    let (key, other) = (Circuit::new(7, 6).create_key(), Circuit::new(7, 7));
    let error = key.prove(&other.traces, &other.public_values).err().unwrap();
    assert_eq!(error.to_string(), "the cell count of table 0 is 1408, expected 704");
    assert!(key.prove(&other.traces[1..], &other.public_values).is_err());
}

#[test]
fn unsupported_circuits_get_no_key() {
    let describe_error = |tables: &[TestTable], log_heights: &[usize]| {
        ProvingKey::new(tables.to_vec(), log_heights, Parameters::CIRCUIT_2)
            .err()
            .unwrap()
            .to_string()
    };
    let power = |exponent| [TestTable::Power { exponent }];
    assert!(describe_error(&[], &[]).contains("0 tables"));
    assert!(describe_error(&power(2), &[5]).contains("log_height is 5"));
    assert!(describe_error(&power(2), &[23]).contains("log_height is 23"));
    assert!(describe_error(&power(6), &[6]).contains("degree exceeds 5"));
    assert!(describe_error(&[TestTable::Range], &[7]).contains("preprocessed"));
    assert!(
        VerifyingKey::with_preprocessed_root(
            vec![TestTable::Range],
            &[6],
            Parameters::CIRCUIT_2,
            None
        )
        .is_err()
    );
}

#[test]
fn key_requires_one_hundred_proven_bits() {
    let create_key = |table_count: usize, log_height: usize| {
        let tables = vec![TestTable::Hash { log_height }; table_count];
        let root = Some(Default::default());
        VerifyingKey::with_preprocessed_root(
            tables,
            &vec![log_height; table_count],
            Parameters::CIRCUIT_1,
            root,
        )
    };
    let bits = [10, 17, 22].map(|height| create_key(1, height).unwrap().compute_security_bits());
    // The query phase alone gives less than one bit per query, plus the grinding bits.
    assert!(102.0 > bits[0] && bits[0] > bits[1] && bits[1] > bits[2] && bits[2] >= 100.0);
    assert!(create_key(40, 22).err().unwrap().to_string().contains("proven security is 9"));
}

#[test]
fn quintic_bound_needs_both_kinds_of_grinding() {
    let create_key = |parameters| {
        let tables = vec![TestTable::Hash { log_height: 20 }];
        VerifyingKey::with_preprocessed_root(tables, &[20], parameters, Some(Default::default()))
    };
    assert_eq!(Parameters::CIRCUIT_2.proximity_bound, ProximityBound::Quintic);
    assert!(create_key(Parameters::CIRCUIT_2).is_ok());
    assert!(create_key(Parameters { batch_grinding_bits: 0, ..Parameters::CIRCUIT_2 }).is_err());
    assert!(create_key(Parameters { commit_grinding_bits: 0, ..Parameters::CIRCUIT_2 }).is_err());
}
