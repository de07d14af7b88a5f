//! Every executed batch has a proof.

use proptest::prelude::*;
use proptest::sample::select;
use silverbrook_circuit2::{encode_public_values, get_verifying_key, verify_batch};
use silverbrook_executor::ExecutionError;
use silverbrook_executor::execute_batch;
use silverbrook_prover2::prove_batch;
use silverbrook_state::{State, StateError};
use silverbrook_tables::SizeClass;
use silverbrook_types::{AccountId, BatchInput, MemberIndex, RowOutcome};

use crate::fixtures::*;
use crate::{create_change, create_input, create_witness};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(60))]

    #[test]
    fn any_batch_with_quota_changes_verifies(
        changes in prop::collection::vec((generate_member(), select(&[0, 1, 1 << 22, u32::MAX])), 0..4),
        operations in generate_batch(),
    ) {
        let mut quotas = vec![1; usize::from(LAST_MEMBER) + 1];
        let mut state = State::new(create_state().accounts().to_vec(), quotas.clone())?;
        let changes: Vec<_> = changes.into_iter().map(|(member, quota)| create_change(member, quota)).collect();
        let (witness, _) = execute_batch(&mut state, GENESIS_ROOT, HEIGHT, create_input(&changes, &operations))?;
        prop_assert_eq!(verify_batch(&witness.get_statement(), &prove_batch(&witness)).err(), None);

        changes.iter().for_each(|change| quotas[change.member.as_usize()] = change.quota);
        for (operation, outcome) in operations.iter().zip(witness.outcomes) {
            quotas[operation.member.as_usize()] -= u32::from(matches!(outcome, RowOutcome::Opened(_)));
        }
        prop_assert_eq!(state.quotas(), quotas);
    }
}

#[test]
fn quota_change_applies_to_the_opens_of_its_batch() {
    let changes = [create_change(0, 0), create_change(1, 7), create_change(1, 1)];
    let witness = create_witness(&changes, &[0, 1, 1].map(create_open));
    let expected =
        [RowOutcome::QuotaExceeded, RowOutcome::Opened(AccountId(7)), RowOutcome::QuotaExceeded];
    assert_eq!(witness.outcomes, expected);
    assert_eq!(verify_batch(&witness.get_statement(), &prove_batch(&witness)).err(), None);
}

#[test]
fn batch_that_adds_a_member_with_a_quota_verifies_and_reverts() {
    let (mut state, input) =
        (create_state(), create_input(&[create_change(6, 3)], &[create_open(6)]));
    let input = BatchInput { new_member_count: 5, ..input };
    let (witness, undo) = execute_batch(&mut state, GENESIS_ROOT, HEIGHT, input).unwrap();
    assert_eq!((witness.member_count, &state.quotas()[2..]), (7, &[0, 0, 0, 0, 2][..]));
    assert_eq!(verify_batch(&witness.get_statement(), &prove_batch(&witness)).err(), None);
    state.revert(undo);
    assert_eq!((state.root(), state.quotas()), (create_state().root(), create_state().quotas()));
}

#[test]
fn batch_with_an_unknown_member_is_refused_and_changes_nothing() {
    let (member, member_count) = (MemberIndex(2), 2);
    for (changed_member, opening_member, expected) in [
        (2, 0, StateError::UnknownMember { member, member_count }.into()),
        (1, 2, ExecutionError::UnknownMember { index: 1, member, member_count }),
    ] {
        let mut state = create_state();
        let changes = [0, changed_member].map(|member| create_change(member, 5));
        let input = create_input(&changes, &[0, opening_member].map(create_open));
        assert_eq!(execute_batch(&mut state, GENESIS_ROOT, HEIGHT, input).err(), Some(expected));
        assert_eq!(state.root(), create_state().root());
    }
}

#[test]
fn every_size_class_has_100_proven_bits_and_a_proof_within_its_size() {
    let batch_lengths = [0, 50, 150, 300, 600, 1_500, 3_000, 6_000];
    let max_kilobytes = [90, 115, 125, 135, 148, 160, 175, 205];
    for (class, length) in SizeClass::ALL.into_iter().zip(batch_lengths) {
        let witness = create_witness(&[], &create_scattered_batch(length));
        let (statement, proof) = (witness.get_statement(), prove_batch(&witness));
        let bits = get_verifying_key(class).compute_security_bits();
        println!("class {}: {bits:.2} proven bits, {} bytes", class.index(), proof.len());
        assert_eq!(encode_public_values(&statement).unwrap().0, class);
        assert_eq!(verify_batch(&statement, &proof).err(), None);
        assert!(bits >= 100.0 && proof.len() <= 1000 * max_kilobytes[class.index()]);
    }
}
