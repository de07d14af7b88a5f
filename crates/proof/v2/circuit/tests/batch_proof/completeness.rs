//! Every executed batch has a proof.

use proptest::prelude::*;
use proptest::sample::select;
use silverbrook_circuit::SizeClass;
use silverbrook_circuit2::{execute_batch, get_verifying_key, prove_batch, verify_batch};
use silverbrook_executor::ExecutionError;
use silverbrook_state::State;
use silverbrook_types::{AccountId, MemberIndex, Outcome};

use crate::fixtures::*;
use crate::{create_change, create_witness};

proptest! {
    #![proptest_config(ProptestConfig::with_cases(60))]

    #[test]
    fn any_batch_with_quota_changes_verifies(
        changes in prop::collection::vec((generate_member(), select(&[0, 1, 1 << 22, u32::MAX])), 0..4),
        operations in generate_batch(),
    ) {
        let mut quotas = vec![1; usize::from(LAST_MEMBER) + 1];
        let mut state = State::new(create_state().accounts().to_vec(), quotas.clone())?;
        let changes: Vec<_> = changes.into_iter().map(|(member, it)| create_change(member, it)).collect();
        let witness = execute_batch(&mut state, GENESIS_ROOT, HEIGHT, &changes, &operations)?;
        prop_assert_eq!(verify_batch(&witness.get_statement(), &prove_batch(&witness)), Ok(()));

        changes.iter().for_each(|change| quotas[change.member.as_usize()] = change.quota);
        for (operation, outcome) in operations.iter().zip(witness.batch.outcomes) {
            quotas[operation.member.as_usize()] -= u32::from(matches!(outcome, Outcome::Opened(_)));
        }
        prop_assert_eq!(state.quotas(), quotas);
    }
}

#[test]
fn quota_change_applies_to_the_opens_of_its_batch() {
    let changes = [create_change(0, 0), create_change(1, 7), create_change(1, 1)];
    let witness = create_witness(&changes, &[0, 1, 1].map(create_open));
    let expected = [Outcome::QuotaExceeded, Outcome::Opened(AccountId(7)), Outcome::QuotaExceeded];
    assert_eq!(witness.batch.outcomes, expected);
    assert_eq!(verify_batch(&witness.get_statement(), &prove_batch(&witness)), Ok(()));
}

#[test]
fn batch_without_quota_changes_has_the_transition_of_circuit_1() {
    let expected = execute_operations(create_state(), &create_mixed_batch()).transition;
    assert_eq!(create_witness(&[], &create_mixed_batch()).batch.transition, expected);
}

#[test]
fn batch_with_an_unknown_member_is_refused_and_changes_nothing() {
    let expected =
        ExecutionError::UnknownMember { index: 1, member: MemberIndex(2), member_count: 2 };
    for (changed_member, opening_member) in [(2, 0), (1, 2)] {
        let mut state = create_state();
        let changes = [0, changed_member].map(|member| create_change(member, 5));
        let operations = [0, opening_member].map(create_open);
        let result = execute_batch(&mut state, GENESIS_ROOT, HEIGHT, &changes, &operations);
        assert_eq!(result.err().as_ref(), Some(&expected));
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
        assert_eq!(statement.encode_public_values().unwrap().0, class);
        assert_eq!(verify_batch(&statement, &proof), Ok(()));
        assert!(bits >= 100.0 && proof.len() <= 1000 * max_kilobytes[class.index()]);
    }
}
