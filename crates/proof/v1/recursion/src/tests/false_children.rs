//! Real proofs of false statements, through the native verifier, the step circuit and a real step.

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use silverbrook_circuit::{SizeClass, verify_transition};
use silverbrook_executor::execute_batch;
use silverbrook_prover::MemoryTraces;
use silverbrook_stark::Val;
use silverbrook_step::StepInput;
use silverbrook_step::builder::Builder;
use silverbrook_step::testing::{
    Forgery, MINT_IN_LEAF, MINT_IN_TRANSFER, collect_failed_checks, create_transfer,
};
use silverbrook_tables::{HEIGHT_LIMB_BITS, LeafColumns, OperationColumns};
use silverbrook_types::{
    AccountId, Amount, Height, MemberIndex, MemberOperation, RowOperation, Transfer,
};

use super::HISTORY;
use crate::batch::BatchSlot;
use crate::testing::{ProvedBatch, TestLedger};
use crate::{KEY_SET, RangeError};

/// A prime, so that the sampled hints do not repeat one offset in each query.
const SAMPLE_STRIDE: usize = 53;

fn create_slot(batch: &ProvedBatch) -> BatchSlot {
    BatchSlot::new(&batch.as_child().get_statement(), &batch.operations_digest, &batch.proof)
        .unwrap()
}

/// Proves a forged transfer from account 0 to account 1, as the batch after [`HISTORY`].
fn prove_forged_batch(forge: Forgery) -> ProvedBatch {
    let mut ledger = HISTORY.0.clone();
    let operations = [create_transfer(0, 1, 1)];
    let (genesis_root, height) = (ledger.descriptor.compute_root(), ledger.height.next());
    let (witness, _) = execute_batch(&mut ledger.state, genesis_root, height, &operations).unwrap();
    let mut traces = MemoryTraces::generate(&witness, SizeClass::ALL[0]);
    let (rows, leaf_rows) = traces.get_rows_mut();
    forge(&mut rows[0], &mut leaf_rows[0]);
    let traces = traces.complete(&witness.transition, &witness.siblings);
    assert_ne!(traces.transition.new_root, ledger.state.root());
    ProvedBatch {
        transition: traces.transition,
        operations_digest: traces.operations_digest,
        proof: traces.prove(),
    }
}

#[test]
fn minting_batch_is_rejected_by_both_verifiers_even_in_an_unused_slot() {
    for (forge, expected) in [(MINT_IN_LEAF, "bus balance"), (MINT_IN_TRANSFER, "constraints")] {
        let batch = prove_forged_batch(forge);
        assert!(
            verify_transition(&batch.transition, &batch.operations_digest, &batch.proof).is_err()
        );
        let slots = [&HISTORY.1[3], &batch].map(create_slot);
        for order in [&[0, 1][..], &[0]] {
            let circuit = KEY_SET.build_chain(
                Builder::new(),
                batch.transition.genesis_root,
                &[&slots[0], &slots[1]],
                order,
            );
            assert_eq!(circuit.get_failed_checks(), [expected], "order {order:?}");
        }
    }
}

/// The aggregator ignores the failed check and proves the step under its real key.
#[test]
fn step_over_a_minting_batch_yields_a_rejected_proof() {
    let batch = prove_forged_batch(MINT_IN_TRANSFER);
    let proof = KEY_SET.forge_step(batch.as_child().get_statement(), &[&create_slot(&batch)]);
    let result = KEY_SET.verify_range(&proof);
    assert!(matches!(result, Err(RangeError::Stark(_))), "{result:?}");
}

/// The field order is `2032 * 2^20 + 1`, so a carry of 2032 adds -1 to the low limb.
#[test]
fn height_carry_that_wraps_the_field_is_refused() {
    let carry = Val::ORDER_U32 >> HEIGHT_LIMB_BITS;
    let height = Height((u64::from(carry) << HEIGHT_LIMB_BITS) + 1);
    let batch = TestLedger { height, ..HISTORY.0.clone() }.prove_next_batch(0);
    let mut child = create_slot(&batch);
    child.span[0].height = [Val::ZERO; 2];
    let circuit =
        KEY_SET.build_chain(Builder::new(), batch.transition.genesis_root, &[&child], &[0]);
    assert_eq!(circuit.get_failed_checks(), ["height increment"]);
}

/// A changed hint usually fails a Merkle root too, which would hide a missing check. Without
/// "folded value", for example, no FRI round would be tied to the round before it.
#[test]
fn every_check_of_a_batch_slot_can_fail() {
    let (slot, genesis_root) = (create_slot(&HISTORY.1[0]), HISTORY.1[0].transition.genesis_root);
    let build = |builder| KEY_SET.build_chain(builder, genesis_root, &[&slot], &[0]);
    let hint_count = build(Builder::new()).get_hint_count();
    let indices = (0..hint_count).step_by(SAMPLE_STRIDE).chain(hint_count - 20..hint_count);
    let failed_checks = collect_failed_checks(indices, build);
    for check in [
        "Merkle root",
        "adjacency",
        "bit",
        "bit decomposition",
        "constraints",
        "coset ratio",
        "final polynomial",
        "folded value",
        "out-of-domain point",
        "proof of work",
        "query point",
    ] {
        assert!(failed_checks.contains(check), "{check} is not in {failed_checks:?}");
    }
}

/// Circuit 1 has no rule for a full tree. Only the capacity check of genesis keeps it from minting,
/// so that check must stay for every ledger whose aggregate can contain a range of circuit 1.
#[test]
fn circuit_1_aggregates_a_mint_from_a_genesis_whose_quotas_exceed_the_tree() {
    use silverbrook_executor::collect_witness;
    use silverbrook_state::{State, compute_state_root};
    use silverbrook_tables::operations_digest::OperationFields;
    use silverbrook_types::limits::MAX_ACCOUNTS;
    use silverbrook_types::{Account, GenesisRoot, RowOutcome};

    let (member, quotas) = (MemberIndex(0), [1_000_001]);
    let state = State::new(vec![Account { owner: member, balance: Amount(5) }], quotas.into());
    let transfer = Transfer { amount: Amount(1_000_000), ..Default::default() };
    let operations = [RowOperation::OpenAccount, RowOperation::Transfer(transfer)]
        .map(|operation| MemberOperation { member, operation });
    let outcomes = [RowOutcome::Opened(AccountId(1)), RowOutcome::Applied];
    let (state, genesis_root) = (state.unwrap(), GenesisRoot::default());
    let witness = collect_witness(&state, genesis_root, Height(1), &operations, outcomes.into());

    // The count stands for a full tree. The slot after it holds the quota, which becomes a balance.
    let mut fields = [0, 1].map(|index| OperationFields::new(&operations[index], outcomes[index]));
    [fields[0].addresses[1], fields[1].addresses[0]] = [Val::from_u32(MAX_ACCOUNTS); 2];
    let mut traces = MemoryTraces::generate(&witness, SizeClass::ALL[0]);
    let (rows, leaves) = traces.get_rows_mut();
    rows.fill(OperationColumns::default());
    leaves.fill(LeafColumns::default());
    let memory = (&witness.leaves[..], MAX_ACCOUNTS);
    silverbrook_traces::fill_tables(memory, fields.into_iter(), rows, leaves);
    let balances = [leaves[0].initial_slots[0].value[0], leaves[0].final_slots[0].committed[0]];
    assert_eq!(balances, [5, 1_000_005].map(Val::from_u32));

    let traces = traces.complete(&witness.transition, &witness.siblings);
    let (transition, operations_digest) = (traces.transition, traces.operations_digest);
    let batch = ProvedBatch { transition, operations_digest, proof: traces.prove() };
    assert_eq!(verify_transition(&transition, &operations_digest, &batch.proof), Ok(()));
    assert_eq!(KEY_SET.verify_range(&KEY_SET.aggregate(&[batch.as_child()]).unwrap()), Ok(()));
    assert!(compute_state_root([0; 32], MAX_ACCOUNTS, &[0]).is_ok());
    assert!(compute_state_root([0; 32], MAX_ACCOUNTS, &quotas).is_err());
}

/// The pinned keys cover the wiring of each class, but not the values that a prover assigns to it.
#[test]
fn proof_of_every_size_class_satisfies_its_layout() {
    let mut ledger = HISTORY.0.clone();
    for class in SizeClass::ALL {
        let batch = ledger.prove_next_batch(class.index());
        KEY_SET.assert_layout_statement(&create_slot(&batch), batch.as_child().get_statement());
    }
}
