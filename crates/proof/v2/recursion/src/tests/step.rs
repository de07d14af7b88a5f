//! Dishonest witnesses for the chain of slots and for the range slot.

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use silverbrook_circuit2::history::HistoryPath;
use silverbrook_stark::Val;
use silverbrook_stark::hash::split_genesis_root;
use silverbrook_step::builder::Builder;
use silverbrook_step::testing::find_free_hints;
use silverbrook_step::{CheckpointFields, KeyTree, RangeSlot, StepInput, StepWitness, build_step};
use silverbrook_tables::{HEIGHT_LIMB_BITS, SizeClass};
use silverbrook_types::limits::MAX_HEIGHT;
use silverbrook_types::{GenesisRoot, Height};

use super::{FIRST_RANGE, HISTORY, build_chain, check_chain, create_batch_slot, create_range_slot};
use crate::layouts::BRANCH;
use crate::testing::{TestLedger, switch_circuit};
use crate::{Checkpoint, KEY_SET, RangeError, RangeProof, RangeStatement, STEPS};

/// Returns the ledger of [`HISTORY`] with an empty history at `height`.
fn restart_ledger(height: u64) -> TestLedger {
    switch_circuit(TestLedger { height: Height(height), ..HISTORY.0.clone() })
}

#[test]
fn gap_swap_repeat_and_empty_chain_are_refused() {
    let [third, fourth] = [2, 3].map(|index| create_batch_slot(&HISTORY.1[index]));
    let range = create_range_slot();
    let check_order = |order| check_chain(&[&range, &fourth, &third], order);
    assert!(check_order(&[0, 2, 1]).is_empty());
    for order in [&[0, 1][..], &[0, 1, 2], &[2, 0], &[0, 0], &[0, 2, 2]] {
        assert_eq!(check_order(order), ["adjacency"], "{order:?}");
    }
    assert_eq!(check_order(&[]), ["slot selection"]);
}

#[test]
fn batch_from_another_state_is_refused() {
    // The fork has the height and the history of batch 4, and the state after one more batch.
    let mut fork = HISTORY.0.clone();
    fork.prove_next_batch(0);
    let mut fork = TestLedger { state: fork.state, ..HISTORY.0.clone() };
    fork.prover.checkpoint.root = fork.state.root();
    let slots = [&HISTORY.1[3], &fork.prove_next_batch(0)].map(create_batch_slot);
    assert_eq!(check_chain(&[&slots[0], &slots[1]], &[0, 1]), ["adjacency"]);
}

/// Every empty position has a path to the same history root, so only the height shows the gap.
#[test]
fn batch_that_skips_heights_is_refused() {
    let last = &HISTORY.1[3];
    for skipped_count in [1, 1 << HEIGHT_LIMB_BITS] {
        let mut fork = HISTORY.0.clone();
        fork.height = fork.height + skipped_count;
        fork.prover.checkpoint.height = fork.height;
        let mut path = HistoryPath::create_first(fork.height.next());
        for batch in &HISTORY.1 {
            path.update_sibling(&batch.history_path, &batch.public_values);
        }
        fork.prover.next_path = path;
        let slots = [last, &fork.prove_next_batch(0)].map(create_batch_slot);
        assert_eq!(check_chain(&[&slots[0], &slots[1]], &[0, 1]), ["adjacency"]);
    }
}

#[test]
fn every_cell_of_a_checkpoint_must_match_its_predecessor() {
    let third = create_batch_slot(&HISTORY.1[2]);
    for index in 0..CheckpointFields::WIDTH {
        let mut range = create_range_slot();
        let mut cells = range.span[1].as_cells().to_vec();
        cells[index] += Val::ONE;
        range.span[1] = *CheckpointFields::from_row(&cells);
        assert!(check_chain(&[&range, &third], &[0, 1]).contains(&"adjacency"), "cell {index}");
    }
}

#[test]
fn unused_slot_cannot_be_selected_beside_the_child_that_it_repeats() {
    let [third, fourth] = [2, 3].map(|index| create_batch_slot(&HISTORY.1[index]));
    let build = |builder| build_chain(builder, &[&third, &fourth, &fourth], &[0, 1]);
    let hint_count = build(Builder::new()).get_hint_count();
    assert_eq!(find_free_hints(hint_count - 3 * 3..hint_count, build), [0; 0]);
}

#[test]
fn child_of_another_ledger_is_refused() {
    let genesis_root = GenesisRoot([1; 32]);
    let check_slot = |slot: &dyn silverbrook_step::Slot| {
        KEY_SET.build_chain(Builder::new(), genesis_root, &[slot], &[0]).get_failed_checks()
    };
    assert!(check_slot(&create_range_slot()).contains(&"constraints"));
    let mut batch = create_batch_slot(&HISTORY.1[0]);
    assert_eq!(check_slot(&batch), ["genesis root"]);
    batch.public_values.transition.genesis_root = split_genesis_root(&genesis_root);
    assert!(check_slot(&batch).contains(&"Merkle root"));
}

#[test]
fn batch_spans_exactly_one_height() {
    let claim_start = |height: [i32; 2]| {
        let mut slot = create_batch_slot(&HISTORY.1[2]);
        slot.start_height = height.map(Val::from_i32);
        check_chain(&[&slot], &[0])
    };
    assert!(claim_start([2, 0]).is_empty());
    assert_eq!(claim_start([0, 0]), ["height increment"]);
    assert_eq!(claim_start([3, 0]), ["height increment"]);
    assert_eq!(claim_start([2 + (1 << 20), -1]), ["height range"]);
}

/// The field order is `2032 * 2^20 + 1`, so a carry of 2032 adds -1 to the low limb.
#[test]
fn height_carry_that_wraps_the_field_is_refused() {
    let carry = Val::ORDER_U32 >> HEIGHT_LIMB_BITS;
    let mut ledger = restart_ledger((u64::from(carry) << HEIGHT_LIMB_BITS) + 1);
    let mut slot = create_batch_slot(&ledger.prove_next_batch(0));
    slot.start_height = [Val::ZERO; 2];
    assert_eq!(check_chain(&[&slot], &[0]), ["height increment"]);
}

#[test]
fn heights_carry_between_limbs_and_reach_the_limit() {
    for start_height in [(1 << 20) - 2, MAX_HEIGHT - 4] {
        let mut ledger = restart_ledger(start_height);
        let batches = [0; 3].map(|class_index| ledger.prove_next_batch(class_index));
        let slots = batches.each_ref().map(create_batch_slot);
        let end = Checkpoint::History(ledger.prover.checkpoint);
        assert_eq!(end.get_height(), Some(Height(start_height + 3)));
        KEY_SET.assert_statement(
            &build_chain(Builder::new(), &[&slots[0], &slots[1], &slots[2]], &[0, 1, 2]),
            RangeStatement { end, ..batches[0].as_child().get_statement() },
        );
    }
}

#[test]
fn proof_of_every_size_class_satisfies_its_layout() {
    let mut ledger = HISTORY.0.clone();
    for class in SizeClass::ALL {
        let batch = ledger.prove_next_batch(class.index());
        KEY_SET
            .assert_layout_statement(&create_batch_slot(&batch), batch.as_child().get_statement());
    }
}

#[test]
fn range_of_a_foreign_circuit_is_refused() {
    let start = Checkpoint::create_origin(&HISTORY.0.descriptor);
    let statement = RangeStatement { start, ..FIRST_RANGE.statement };
    // A circuit with the shape of a step that checks nothing, and so proves any statement.
    let mut builder = Builder::new();
    let public_block = builder.hint(&statement.compute_public_block(KEY_SET.get_root()).unwrap());
    let circuit = builder.finish(public_block).pad(BRANCH.log_heights);
    let (key, public_values) = (BRANCH.create_proving_key(&circuit), circuit.get_public_values());
    let stark = key.prove(&circuit.create_traces(), &public_values).unwrap();
    let key = key.verifying_key();
    key.verify(&stark, &public_values).unwrap();

    let forgery =
        RangeProof { statement, proof: KEY_SET.encode_proof(0, &key.encode_proof(&stark)) };
    assert!(matches!(KEY_SET.verify_range(&forgery), Err(RangeError::Stark(_))));
    let slot = KEY_SET.create_range_slot(&forgery).unwrap();
    assert!(check_chain(&[&slot], &[0]).contains(&"Merkle root"));
    let foreign_tree =
        KeyTree::new(&[slot.key.key, key.preprocessed_root().unwrap()], STEPS.key_set_depth);
    let slot = RangeSlot { key: foreign_tree.get_path(1), ..slot };
    assert_eq!(check_chain(&[&slot], &[0]), ["key set"]);
}

#[test]
fn step_passes_its_key_set_to_its_children() {
    // The foreign set holds the child's real key, so only the child's own statement differs.
    let mut child = create_range_slot();
    let foreign_tree = KeyTree::new(&[child.key.key], STEPS.key_set_depth);
    child.key = foreign_tree.get_path(0);
    let witness = StepWitness {
        genesis_root: split_genesis_root(&FIRST_RANGE.statement.genesis_root),
        key_set_root: foreign_tree.get_root(),
        slots: vec![&child],
        order: vec![0],
    };
    let checks = build_step(Builder::new(), &witness).get_failed_checks();
    assert!(checks.contains(&"constraints") && !checks.contains(&"key set"), "{checks:?}");
}

#[test]
fn no_statement_hint_of_a_range_is_free() {
    let slot = create_range_slot();
    let build = |builder| build_chain(builder, &[&slot], &[0]);
    let hint_count = build(Builder::new()).get_hint_count();
    assert_eq!(find_free_hints((0..62).chain(hint_count - 30..hint_count), build), [0; 0]);
}
