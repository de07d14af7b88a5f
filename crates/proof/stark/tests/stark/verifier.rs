//! No change to a valid proof or to its statement is accepted, and none causes a panic.

use std::sync::LazyLock;

use crate::support::{Circuit, TestTable};
use p3_commit::Mmcs;
use p3_field::{PrimeCharacteristicRing, PrimeField32};
use p3_matrix::Matrix;
use rand::rngs::SmallRng;
use rand::{RngExt, SeedableRng};
use rayon::prelude::*;
use serde_json::Value;
use silverbrook_stark::config::create_mmcs;
use silverbrook_stark::mmcs::OpeningError;
use silverbrook_stark::{Proof, Trace, Val, VerifyError, VerifyingKey};

struct Fixture {
    circuit: Circuit,
    key: VerifyingKey<TestTable>,
    bytes: Vec<u8>,
}

static FIXTURE: LazyLock<Fixture> = LazyLock::new(|| {
    let circuit = Circuit::new(10, 7);
    let proof = circuit.create_key().prove(&circuit.traces, &circuit.public_values).unwrap();
    let key = VerifyingKey::new(circuit.tables.clone(), &circuit.log_heights, circuit.parameters)
        .unwrap();
    let bytes = key.encode_proof(&proof);
    key.verify_bytes(&bytes, &circuit.public_values).unwrap();
    Fixture { circuit, key, bytes }
});

impl Fixture {
    fn verify_bytes(&self, bytes: &[u8]) -> Result<(), VerifyError> {
        self.key.verify_bytes(bytes, &self.circuit.public_values)
    }

    /// Asserts that no result of `mutate` is accepted at any node of the proof's JSON form, and
    /// returns how many reached the verifier. Only the ends of each array are visited.
    fn assert_mutations_fail(&self, mutate: impl Fn(&Value) -> Vec<Value> + Sync) -> usize {
        let json = serde_json::to_value(self.key.decode_proof(&self.bytes).unwrap()).unwrap();
        let count_at = |pointer: String| {
            let proofs = mutate(json.pointer(&pointer).unwrap()).into_iter().filter_map(|node| {
                let mut mutated = json.clone();
                *mutated.pointer_mut(&pointer).unwrap() = node;
                serde_json::from_value::<Proof>(mutated).ok()
            });
            let assert_fails = |proof: &Proof| {
                let result = self.key.verify(proof, &self.circuit.public_values);
                assert!(result.is_err(), "a mutation at {pointer} was accepted");
            };
            proofs.inspect(assert_fails).count()
        };
        list_pointers(&json, String::new()).into_par_iter().map(count_at).sum()
    }
}

fn list_pointers(node: &Value, pointer: String) -> Vec<String> {
    let children: Vec<(String, &Value)> = match node {
        Value::Object(fields) => fields.iter().map(|(name, child)| (name.clone(), child)).collect(),
        Value::Array(items) => (items.iter().enumerate())
            .filter(|(index, _)| items.len() <= 4 || [0, items.len() - 1].contains(index))
            .map(|(index, child)| (index.to_string(), child))
            .collect(),
        _ => Vec::new(),
    };
    let descendants = children
        .into_iter()
        .flat_map(|(name, child)| list_pointers(child, format!("{pointer}/{name}")));
    descendants.chain([pointer.clone()]).collect()
}

#[test]
fn growing_shrinking_or_emptying_any_vector_is_rejected() {
    let mutation_count = FIXTURE.assert_mutations_fail(|node| match node.as_array() {
        Some(items) if !items.is_empty() => {
            let grown = [&items[..], &items[..1]].concat();
            vec![grown.into(), items[1..].into(), Value::Array(Vec::new())]
        }
        _ => Vec::new(),
    });
    assert!(mutation_count > 100, "only {mutation_count} mutations were tried");
}

#[test]
fn changing_any_scalar_or_removing_any_option_is_rejected() {
    let mutation_count = FIXTURE.assert_mutations_fail(|node| match node {
        Value::Null => Vec::new(),
        Value::Number(number) => vec![(number.as_u64().unwrap() ^ 1).into(), Value::Null],
        _ => vec![Value::Null],
    });
    assert!(mutation_count > 100, "only {mutation_count} mutations were tried");
}

#[test]
fn flipping_a_bit_is_rejected() {
    let (fixture, mut random) = (&*FIXTURE, SmallRng::seed_from_u64(1));
    let bit_count = 8 * fixture.bytes.len();
    let sampled = (0..4000).map(|_| random.random_range(0..bit_count));
    let bits: Vec<_> = (0..512).chain(sampled).collect();
    bits.into_par_iter().for_each(|bit| {
        let mut bytes = fixture.bytes.clone();
        bytes[bit / 8] ^= 1 << (bit % 8);
        assert!(fixture.verify_bytes(&bytes).is_err(), "bit {bit} is not bound");
    });
}

#[test]
fn adding_the_modulus_to_a_word_is_malformed() {
    for index in (0..FIXTURE.bytes.len() / 4).step_by(997) {
        let mut bytes = FIXTURE.bytes.clone();
        let word = &mut bytes.as_chunks_mut().0[index];
        *word = (u32::from_le_bytes(*word) + Val::ORDER_U32).to_le_bytes();
        assert!(matches!(FIXTURE.verify_bytes(&bytes), Err(VerifyError::Malformed(_))));
    }
}

#[test]
fn unknown_version_is_refused_by_name() {
    let bytes = [&77_u32.to_le_bytes(), &FIXTURE.bytes[4..]].concat();
    let message = FIXTURE.verify_bytes(&bytes).unwrap_err().to_string();
    assert!(message.contains("format version is 77"), "{message}");
}

#[test]
fn truncated_or_extended_bytes_do_not_decode() {
    let (length, maximum) = (FIXTURE.bytes.len(), FIXTURE.key.max_proof_size());
    for new_length in (length - 33..length + 33).chain([0, 4, length / 2, maximum, maximum + 4]) {
        let mut bytes = FIXTURE.bytes.clone();
        bytes.resize(new_length, 0);
        assert_eq!(FIXTURE.key.decode_proof(&bytes).is_ok(), new_length == length);
    }
    let result = FIXTURE.verify_bytes(&vec![0; maximum + 4]);
    assert!(matches!(result, Err(VerifyError::Size { .. })));
}

#[test]
fn every_public_value_is_bound_by_the_transcript() {
    for (table, values) in FIXTURE.circuit.public_values.iter().enumerate() {
        for index in 0..values.len() {
            let mut public_values = FIXTURE.circuit.public_values.clone();
            public_values[table][index] += Val::ONE;
            let error = FIXTURE.key.verify_bytes(&FIXTURE.bytes, &public_values).unwrap_err();
            // Constraints are checked after the opening argument, which fails only if the
            // challenges changed.
            assert!(error.to_string().contains("InvalidOpeningArgument"), "{error}");
        }
    }
    assert!(FIXTURE.key.verify_bytes(&FIXTURE.bytes, &[]).is_err());
}

#[test]
fn proof_holds_only_for_its_own_key() {
    let Fixture { circuit, key, bytes } = &*FIXTURE;
    let verify = |log_heights: &[usize], root| {
        let key = VerifyingKey::with_preprocessed_root(
            circuit.tables.clone(),
            log_heights,
            circuit.parameters,
            root,
        );
        key.unwrap().verify_bytes(bytes, &circuit.public_values)
    };
    verify(&circuit.log_heights, key.preprocessed_root()).unwrap();
    assert!(verify(&circuit.log_heights, Some(Default::default())).is_err());
    assert!(verify(&[8, 10, 6], key.preprocessed_root()).is_err());
}

#[test]
fn every_row_of_a_shared_merkle_node_is_authenticated() {
    let create_matrix =
        |height: usize| Trace::new((0..3 * height).map(Val::from_usize).collect(), 3);
    let matrices = vec![create_matrix(4), create_matrix(32)];
    let dimensions: Vec<_> = matrices.iter().map(Matrix::dimensions).collect();
    let (mmcs, indices) = (create_mmcs(), [9, 30, 9, 8, 12]);
    let (root, data) = mmcs.commit(matrices);
    let (rows, siblings) = mmcs.open_multi_batch(&indices, &data);
    let verify = |rows: &[Vec<Vec<Val>>]| {
        mmcs.verify_multi_batch(&root, &dimensions, &indices, rows, &siblings)
    };
    verify(&rows).unwrap();
    for (query, matrix) in (0..indices.len()).flat_map(|query| [(query, 0), (query, 1)]) {
        let mut changed = rows.clone();
        changed[query][matrix][2] += Val::ONE;
        assert!(verify(&changed).is_err(), "query {query}, matrix {matrix}");
        // The sponge has no padding, so a trailing zero would not change the row's hash.
        let mut extended = rows.clone();
        extended[query][matrix].push(Val::ZERO);
        assert_eq!(verify(&extended), Err(OpeningError::Shape));
    }
}
