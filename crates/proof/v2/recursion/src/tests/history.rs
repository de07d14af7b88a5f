//! A step cannot misstate the accumulator, the member count or the switch height.

use p3_field::PrimeCharacteristicRing;
use silverbrook_circuit2::PublicValues;
use silverbrook_circuit2::history::HISTORY_DEPTH;
use silverbrook_executor::execute_batch;
use silverbrook_stark::Val;
use silverbrook_stark::hash::{DIGEST_LENGTH, Digest};
use silverbrook_step::StepInput;
use silverbrook_step::builder::{Builder, Wire};
use silverbrook_step::testing::{find_free_hints, mutate_hint};
use silverbrook_types::{BatchInput, MemberIndex, QuotaChange};

use super::{HISTORY, build_chain, check_chain, create_batch_slot};
use crate::batch::BatchSlot;
use crate::history::append_leaf;
use crate::testing::ProvedBatch;
use crate::{Checkpoint, KEY_SET, RangeStatement};

/// The hints of a step before those of its first slot: the genesis root and the key set root.
const CONTEXT_HINT_COUNT: usize = 9 + 1;
const SIBLING_HINT_COUNT: usize = HISTORY_DEPTH * DIGEST_LENGTH;
/// The hints of a batch slot before those of its proof: the public values, two heights and a count,
/// the bits of two counts and two heights, and the siblings.
const STATEMENT_HINT_COUNT: usize =
    PublicValues::WIDTH + 5 + 2 * 11 + 2 * HISTORY_DEPTH + SIBLING_HINT_COUNT;

/// Proves the batch after [`HISTORY`], in which a third member gets a quota.
fn prove_member_addition() -> ProvedBatch {
    let mut ledger = HISTORY.0.clone();
    let quota_changes = vec![QuotaChange { member: MemberIndex(2), quota: 7 }];
    let input = BatchInput { new_member_count: 1, quota_changes, ..Default::default() };
    let (genesis_root, height) = (ledger.descriptor.compute_root(), ledger.height.next());
    let (witness, _) = execute_batch(&mut ledger.state, genesis_root, height, input).unwrap();
    ledger.prover.prove_witness(&witness)
}

#[test]
fn batch_can_add_a_member_and_set_its_quota() {
    let batches = [&HISTORY.1[3], &prove_member_addition()];
    let [first, second] = batches.map(|batch| batch.as_child().get_statement());
    assert!(matches!(second.end, Checkpoint::History(end) if end.member_count == 3));
    let slots = batches.map(create_batch_slot);
    let circuit = build_chain(Builder::new(), &[&slots[0], &slots[1]], &[0, 1]);
    KEY_SET.assert_statement(&circuit, RangeStatement { end: second.end, ..first });
}

#[test]
fn member_count_cannot_decrease() {
    let slot =
        BatchSlot { start_member_count: Val::from_u8(3), ..create_batch_slot(&HISTORY.1[3]) };
    assert_eq!(check_chain(&[&slot], &[0]), ["member count"]);
}

/// Otherwise many small increases could wrap the field, and so lower the count.
#[test]
fn member_count_out_of_range_is_refused() {
    let mut slot = create_batch_slot(&HISTORY.1[3]);
    (slot.start_member_count, slot.public_values.member_count) = (Val::NEG_ONE, Val::NEG_ONE);
    assert!(check_chain(&[&slot], &[0]).contains(&"member count"));
}

#[test]
fn batch_cannot_change_what_its_predecessor_ended_with() {
    let forgeries: [fn(&mut BatchSlot); 4] = [
        // Replaces heights 0 to 3, and fills height 5 in advance.
        |slot| slot.siblings[2][0] += Val::ONE,
        |slot| slot.siblings[0][0] += Val::ONE,
        |slot| slot.start_member_count = Val::ONE,
        |slot| slot.switch_height[0] = Val::from_u8(3),
    ];
    let third = create_batch_slot(&HISTORY.1[2]);
    for (index, forge) in forgeries.into_iter().enumerate() {
        let mut fourth = create_batch_slot(&HISTORY.1[3]);
        forge(&mut fourth);
        assert_eq!(check_chain(&[&third, &fourth], &[0, 1]), ["adjacency"], "forgery {index}");
    }
}

/// With bits of its own, an append could put a batch at another index. Those bits would be free
/// hints here.
#[test]
fn only_the_siblings_and_the_copied_values_of_a_lone_batch_are_free() {
    let slot = create_batch_slot(&HISTORY.1[3]);
    let build = |builder| build_chain(builder, &[&slot], &[0]);
    let end = CONTEXT_HINT_COUNT + STATEMENT_HINT_COUNT;
    let switch_height = CONTEXT_HINT_COUNT + PublicValues::WIDTH + 2;
    let copied = [CONTEXT_HINT_COUNT - 1, switch_height, switch_height + 1];
    let siblings = end - SIBLING_HINT_COUNT..end;
    let expected: Vec<_> = copied.into_iter().chain(siblings.clone()).collect();
    assert_eq!(find_free_hints(0..end + 50, build), expected);
    // The checkpoints are built after the proof, and must use the wires that it verified.
    let hint_count = build(Builder::new()).get_hint_count();
    assert_eq!(find_free_hints(hint_count - 80..hint_count, build), [0; 0]);

    let honest_block = build(Builder::new()).get_public_block();
    for index in copied.into_iter().chain(siblings.step_by(DIGEST_LENGTH + 1)) {
        assert_ne!(build(mutate_hint(index)).get_public_block(), honest_block, "hint {index}");
    }
}

/// A changed hint fails with unshared siblings too, so only the number of hints shows the sharing.
#[test]
fn append_has_one_hint_for_each_sibling_element() {
    let (mut builder, siblings) = (Builder::new(), [Digest::default(); HISTORY_DEPTH]);
    let [_, root] = append_leaf(&mut builder, Wire::ZERO, &[Wire::ZERO; HISTORY_DEPTH], &siblings);
    assert_eq!(builder.finish(root).get_hint_count(), SIBLING_HINT_COUNT);
}
