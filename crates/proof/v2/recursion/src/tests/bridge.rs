//! The switch from circuit 1.

use std::sync::LazyLock;

use silverbrook_recursion as circuit1;
use silverbrook_step::builder::{Builder, Circuit};
use silverbrook_step::testing::find_free_hints;
use silverbrook_step::{ChildKind, KeyTree, RangeSlot, StepLayout};
use silverbrook_types::{GenesisRoot, Height};

use crate::bridge::BridgeSlot;
use crate::history::{HistoryStart, start_history};
use crate::testing::{TestLedger, switch_circuit};
use crate::{
    AggregationError, BRIDGED_KEY_SET, Checkpoint, Child, HistoryCheckpoint, KEY_SET, KeySet,
    RangeProof, RangeStatement, prove_bridge,
};

/// A ledger after one batch of circuit 1.
struct OldLedger {
    ledger: TestLedger,
    batch_range: RangeProof,
    aggregate: RangeProof,
}

static OLD: LazyLock<OldLedger> = LazyLock::new(|| {
    let mut ledger = circuit1::testing::TestLedger::new(100, 2);
    let batch_range =
        circuit1::KEY_SET.aggregate(&[ledger.prove_next_batch(0).as_child()]).unwrap();
    let aggregate =
        circuit1::KEY_SET.aggregate(&[ledger.prove_genesis(), batch_range.clone()]).unwrap();
    OldLedger { ledger: switch_circuit(ledger), batch_range, aggregate }
});

fn create_slot(proof: &RangeProof) -> RangeSlot {
    circuit1::KEY_SET.create_range_slot(proof).unwrap()
}

fn build_bridge(builder: Builder, genesis_root: GenesisRoot, slot: RangeSlot) -> Circuit {
    BRIDGED_KEY_SET.build_chain(builder, genesis_root, &[&HistoryStart(BridgeSlot(slot))], &[0])
}

fn check_bridge(proof: &RangeProof, forge: impl FnOnce(&mut RangeSlot)) -> Vec<&'static str> {
    let mut slot = create_slot(proof);
    forge(&mut slot);
    build_bridge(Builder::new(), proof.statement.genesis_root, slot).get_failed_checks()
}

#[test]
fn aggregate_continues_from_the_origin_and_states_the_switch_height() {
    let (mut ledger, bridge) = (OLD.ledger.clone(), prove_bridge(&OLD.aggregate).unwrap());
    let batch = ledger.prove_next_batch(0);
    let mut proof = BRIDGED_KEY_SET.aggregate(&[Child::Range(&bridge), batch.as_child()]).unwrap();
    let end = ledger.prover.checkpoint;
    assert_eq!((end.switch_height, end.height), (Height(1), Height(2)));
    assert_eq!(
        proof.statement,
        RangeStatement { end: Checkpoint::History(end), ..OLD.aggregate.statement }
    );
    assert_eq!(BRIDGED_KEY_SET.verify_range(&proof), Ok(()));

    for other_set in [&KEY_SET, &circuit1::KEY_SET] {
        assert!(
            other_set.verify_range(&bridge).is_err() && other_set.verify_range(&proof).is_err()
        );
    }
    assert!(BRIDGED_KEY_SET.verify_range(&OLD.aggregate).is_err());
    proof.statement.end =
        Checkpoint::History(HistoryCheckpoint { switch_height: Height(0), ..end });
    assert!(BRIDGED_KEY_SET.verify_range(&proof).is_err());
}

/// The child's proof fails, but the step still computes its statement.
#[test]
fn switch_height_has_both_limbs_of_the_bridged_height() {
    let end = Checkpoint::State { height: Height((3 << 20) + 5), root: OLD.ledger.state.root() };
    let statement = RangeStatement { end, ..OLD.aggregate.statement };
    let slot = RangeSlot { span: statement.encode_span().unwrap(), ..create_slot(&OLD.aggregate) };
    let bridge = build_bridge(Builder::new(), statement.genesis_root, slot);
    let expected = start_history(statement).compute_public_block(BRIDGED_KEY_SET.get_root());
    assert_eq!(Ok(bridge.get_public_block()), expected);
}

#[test]
fn each_key_set_has_one_way_to_start_a_history() {
    let list_starts = |key_set: &KeySet| {
        let kinds: Vec<_> = key_set.get_layouts().iter().flat_map(StepLayout::get_slots).collect();
        (
            kinds.iter().any(|kind| matches!(kind, ChildKind::Chunk(_))),
            kinds.contains(&ChildKind::Bridge),
        )
    };
    assert_eq!(list_starts(&KEY_SET), (true, false));
    assert_eq!(list_starts(&BRIDGED_KEY_SET), (false, true));
}

#[test]
fn range_that_omits_the_genesis_proof_or_ends_inside_it_is_refused() {
    assert_eq!(prove_bridge(&OLD.batch_range), Err(AggregationError::IncompleteAggregate));
    assert_eq!(check_bridge(&OLD.batch_range, |_| {}), ["bridge start"]);
    let checks = check_bridge(&OLD.aggregate, |slot| slot.span[1] = slot.span[0]);
    assert!(checks.contains(&"bridge end"));
}

#[test]
fn range_under_other_keys_or_of_another_ledger_is_refused() {
    let replace_key_set = |slot: &mut RangeSlot| {
        slot.key = KeyTree::new(&[slot.key.key], slot.key.siblings.len()).get_path(0);
    };
    assert_eq!(check_bridge(&OLD.aggregate, replace_key_set), ["key set"]);
    let circuit = build_bridge(Builder::new(), GenesisRoot([1; 32]), create_slot(&OLD.aggregate));
    assert!(circuit.get_failed_checks().contains(&"constraints"));
    let forgery = RangeProof { proof: OLD.batch_range.proof.clone(), ..OLD.aggregate };
    assert!(matches!(prove_bridge(&forgery), Err(AggregationError::InvalidRange { .. })));
}

/// So the old key set, the empty accumulator and the switch height are not the prover's choice.
#[test]
fn bridge_adds_no_hint_to_its_range_slot() {
    let (slot, statement) = (create_slot(&OLD.aggregate), OLD.aggregate.statement);
    let build = |builder| build_bridge(builder, statement.genesis_root, slot.clone());
    let bridge = build(Builder::new());
    BRIDGED_KEY_SET.assert_statement(&bridge, start_history(statement));
    let range =
        circuit1::KEY_SET.build_chain(Builder::new(), statement.genesis_root, &[&slot], &[0]);
    assert_eq!(bridge.get_hint_count(), range.get_hint_count());
    // Hint 9 is the root of the new key set, which the step only copies into its statement.
    assert_eq!(find_free_hints(0..60, build), [9]);
}
