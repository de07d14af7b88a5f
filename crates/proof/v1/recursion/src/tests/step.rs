//! Dishonest witnesses for the step circuit.

use p3_field::PrimeCharacteristicRing;
use silverbrook_circuit::SizeClass;
use silverbrook_stark::hash::{hash_values, split_genesis_root};
use silverbrook_stark::{ProvingKey, Val};
use silverbrook_types::limits::MAX_HEIGHT;
use silverbrook_types::{GenesisRoot, Height, StateRoot};

use super::{FIRST_RANGE, HISTORY, find_free_hints};
use crate::aggregation::{assign_slots, create_witness};
use crate::builder::{Builder, Circuit};
use crate::keys::{KEY_SET, KeySet, STEP_LOG_HEIGHTS};
use crate::step::{ChildWitness, Claim, StepWitness, build_step};
use crate::tables::distribute_public_block;
use crate::testing::TestLedger;
use crate::verifier::ProofHints;
use crate::{Checkpoint, Child, RangeError, RangeProof, RangeStatement, verify_range};

/// Builds a step with exactly `slots`, whether or not that is a recipe.
pub fn build_chain(
    builder: Builder,
    genesis_root: GenesisRoot,
    slots: &[ChildWitness],
    order: &[usize],
) -> Circuit {
    let witness = StepWitness {
        genesis_root: split_genesis_root(&genesis_root),
        key_set_root: KEY_SET.get_root(),
        slots: slots.iter().collect(),
        order: order.to_vec(),
    };
    build_step(builder, &witness)
}

pub fn assert_states(circuit: &Circuit, statement: RangeStatement) {
    assert_eq!(circuit.get_failed_checks(), [""; 0]);
    let expected = hash_values(statement.encode(KEY_SET.get_root()).unwrap().as_cells());
    assert_eq!(circuit.get_public_block(), expected);
}

fn check_chain(slots: &[ChildWitness], order: &[usize]) -> Vec<&'static str> {
    build_chain(Builder::new(), HISTORY.0.descriptor.compute_root(), slots, order)
        .get_failed_checks()
}

fn create_batch_witness(index: usize) -> ChildWitness {
    create_witness(HISTORY.1[index].as_child())
}

#[test]
fn gap_swap_repeat_and_empty_chain_are_refused() {
    let slots = [
        create_witness(Child::Range(&FIRST_RANGE)),
        create_batch_witness(3),
        create_batch_witness(2),
    ];
    assert!(check_chain(&slots, &[0, 2, 1]).is_empty());
    for order in [&[0, 1][..], &[0, 1, 2], &[2, 0], &[0, 0], &[0, 2, 2]] {
        assert_eq!(check_chain(&slots, order), ["adjacency"], "{order:?}");
    }
    assert_eq!(check_chain(&slots, &[]), ["slot selection"]);
}

#[test]
fn batch_from_another_state_or_height_is_refused() {
    // After batch 4: one fork has the right height and another root, and one the reverse.
    let (mut other_root, mut other_height) = (HISTORY.0.clone(), HISTORY.0.clone());
    other_root.prove_next_batch(0);
    other_root.height = Height(4);
    other_height.height = Height(4 + (1 << 20));
    for mut fork in [other_root, other_height] {
        let slots = [create_batch_witness(3), create_witness(fork.prove_next_batch(0).as_child())];
        assert_eq!(check_chain(&slots, &[0, 1]), ["adjacency"]);
    }
}

#[test]
fn child_of_another_ledger_is_refused() {
    for child in [create_batch_witness(0), create_witness(Child::Range(&FIRST_RANGE))] {
        let circuit = build_chain(Builder::new(), GenesisRoot([1; 32]), &[child], &[0]);
        assert!(circuit.get_failed_checks().contains(&"constraints"));
    }
}

#[test]
fn batch_spans_exactly_one_height() {
    let claim_start = |height: [i32; 2]| {
        let mut child = create_batch_witness(2);
        let Claim::Batch { span, .. } = &mut child.claim else { unreachable!() };
        span[0].height = height.map(Val::from_i32);
        check_chain(&[child], &[0])
    };
    assert!(claim_start([2, 0]).is_empty());
    assert_eq!(claim_start([0, 0]), ["height increment"]);
    assert_eq!(claim_start([3, 0]), ["height increment"]);
    assert_eq!(claim_start([2 + (1 << 20), -1]), ["height range"]);
}

#[test]
fn heights_carry_between_limbs_and_reach_the_limit() {
    for start_height in [(1 << 20) - 2, MAX_HEIGHT - 4] {
        let mut ledger = TestLedger { height: Height(start_height), ..HISTORY.0.clone() };
        let batches = [0; 3].map(|class_index| ledger.prove_next_batch(class_index));
        let slots = batches.each_ref().map(|batch| create_witness(batch.as_child()));
        let statement = RangeStatement {
            end: Checkpoint::State { height: Height(start_height + 3), root: ledger.state.root() },
            ..batches[0].as_child().get_statement()
        };
        assert_states(
            &build_chain(Builder::new(), statement.genesis_root, &slots, &[0, 1, 2]),
            statement,
        );
    }
}

#[test]
fn proof_of_every_size_class_satisfies_its_recipe() {
    let mut ledger = HISTORY.0.clone();
    for class in SizeClass::ALL {
        let batch = ledger.prove_next_batch(class.index());
        let (statement, children) =
            (batch.as_child().get_statement(), [create_witness(batch.as_child())]);
        let (_, witness) = assign_slots(&statement.genesis_root, &children);
        assert_states(&build_step(Builder::new(), &witness), statement);
    }
}

#[test]
fn range_of_a_foreign_circuit_is_refused() {
    // A circuit with the shape of a step that checks nothing, and so proves any statement.
    let prove_forgery = |statement: RangeStatement, key_set_root| {
        let mut builder = Builder::new();
        let public_block =
            builder.hint(&hash_values(statement.encode(key_set_root).unwrap().as_cells()));
        let circuit = builder.finish(public_block).pad(STEP_LOG_HEIGHTS);
        let key = ProvingKey::new(circuit.create_tables(), &STEP_LOG_HEIGHTS).unwrap();
        let public_values = distribute_public_block(circuit.get_public_block());
        let stark = key.prove(&circuit.create_traces(), &public_values).unwrap();
        key.verifying_key().verify(&stark, &public_values).unwrap();
        (key, stark)
    };
    let statement = RangeStatement {
        genesis_root: HISTORY.0.descriptor.compute_root(),
        start: Checkpoint::create_origin(&HISTORY.0.descriptor),
        end: Checkpoint::State { height: Height(9), root: StateRoot([1; 32]) },
    };
    let span = [statement.start, statement.end].map(|checkpoint| checkpoint.encode().unwrap());
    let (key, stark) = prove_forgery(statement, KEY_SET.get_root());
    let foreign_key = key.verifying_key().preprocessed_root().unwrap();

    let proof = [vec![0], key.verifying_key().encode_proof(&stark)].concat();
    assert!(matches!(verify_range(&RangeProof { statement, proof }), Err(RangeError::Stark(_))));

    let hints = ProofHints::new(stark);
    let check_with_key = |key| {
        check_chain(
            &[ChildWitness { claim: Claim::Range { span, key }, proof: hints.clone() }],
            &[0],
        )
    };
    let foreign_set = KeySet::new(vec![KEY_SET.get_path(0).key, foreign_key]);
    assert_eq!(check_with_key(foreign_set.get_path(1)), ["key set"]);
    assert!(check_with_key(KEY_SET.get_path(0)).contains(&"Merkle root"));
}

#[test]
fn step_passes_its_key_set_to_its_children() {
    // The foreign set holds the child's real key, so only the child's own statement differs.
    let mut child = create_witness(Child::Range(&FIRST_RANGE));
    let Claim::Range { key, .. } = &mut child.claim else { unreachable!() };
    let foreign_set = KeySet::new(vec![key.key]);
    *key = foreign_set.get_path(0);
    let witness = StepWitness {
        genesis_root: split_genesis_root(&FIRST_RANGE.statement.genesis_root),
        key_set_root: foreign_set.get_root(),
        slots: vec![&child],
        order: vec![0],
    };
    let checks = build_step(Builder::new(), &witness).get_failed_checks();
    assert!(checks.contains(&"constraints") && !checks.contains(&"key set"), "{checks:?}");
}

#[test]
fn no_statement_hint_is_free() {
    let genesis_root = FIRST_RANGE.statement.genesis_root;
    for (child, prefix_length) in
        [(create_batch_witness(0), 130), (create_witness(Child::Range(&FIRST_RANGE)), 60)]
    {
        let slots = [child];
        let build = |builder| build_chain(builder, genesis_root, &slots, &[0]);
        let hint_count = build(Builder::new()).get_hint_count();
        let free_hints =
            find_free_hints((0..prefix_length).chain(hint_count - 30..hint_count), build);
        // Hint 9 is the key set root. A step over batches only copies it into its statement.
        let is_batch = matches!(slots[0].claim, Claim::Batch { .. });
        assert_eq!(free_hints, Vec::from_iter(is_batch.then_some(9)));
    }
}
