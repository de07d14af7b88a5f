//! Every batch that can be ordered agrees with the reference model and has a proof.

use p3_field::PrimeCharacteristicRing;
use proptest::prelude::*;
use rand::rngs::StdRng;
use rand::{RngExt, SeedableRng};
use silverbrook_circuit::{OperationsDigest, SizeClass, TreeColumns, verify_batch};
use silverbrook_executor::{collect_witness, execute_batch};
use silverbrook_prover::{BatchTraces, prove_batch};
use silverbrook_reference_ledger::ReferenceLedger;
use silverbrook_stark::Val;
use silverbrook_state::State;
use silverbrook_types::limits::{MAX_ACCOUNTS, MAX_BATCH_OPERATIONS, MAX_MEMBERS, MAX_SUPPLY};
use silverbrook_types::{Account, AccountId, Amount, MemberIndex, RowOutcome};

use crate::fixtures::*;

fn generate_model() -> impl Strategy<Value = ReferenceLedger> {
    let accounts = prop::collection::vec((generate_member(), generate_amount()), 0..9);
    (accounts, 0..3_u32, any::<bool>()).prop_map(|(accounts, quota, has_max_quota)| {
        let mut remaining_supply = MAX_SUPPLY;
        let create_account = |(owner, balance): (u16, u64)| {
            let balance = balance.min(remaining_supply);
            remaining_supply -= balance;
            Account { owner: MemberIndex(owner), balance: Amount(balance) }
        };
        let accounts: Vec<_> = accounts.into_iter().map(create_account).collect();
        let mut quotas = vec![0; MAX_MEMBERS];
        quotas[0] = quota;
        if has_max_quota {
            quotas[usize::from(LAST_MEMBER)] = MAX_ACCOUNTS - quota - accounts.len() as u32;
        }
        ReferenceLedger { accounts, quotas }
    })
}

fn count_tree_rows(traces: &BatchTraces) -> usize {
    let rows = TreeColumns::from_rows(&traces.traces[0].values);
    rows.iter().filter(|row| row.is_active == Val::ONE).count()
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(300))]

    #[test]
    fn any_batch_matches_the_model_and_satisfies_the_constraints(
        mut model in generate_model(),
        batches in prop::collection::vec(generate_batch(), 1..3),
    ) {
        let mut state = State::new(model.accounts.clone(), model.quotas.clone())?;
        for operations in batches {
            let (witness, _) = execute_batch(&mut state, GENESIS_ROOT, HEIGHT, &operations)?;
            prop_assert_eq!(&witness.outcomes, &model.execute_operations(&operations));
            prop_assert_eq!(state.accounts(), &model.accounts);
            prop_assert_eq!(state.quotas(), &model.quotas);

            let traces = generate_traces(&witness);
            prop_assert_eq!(check_constraints(&traces), Ok(()));
            if let Some(smaller) = SizeClass::ALL[..traces.class.index()].last() {
                let has_more_rows = count_tree_rows(&traces) > smaller.tree_height();
                prop_assert!(has_more_rows || operations.len() > smaller.max_operations());
            }
            prop_assert_eq!(traces.transition, witness.transition);
            let digest = OperationsDigest::compute(&operations, &witness.outcomes)?;
            prop_assert_eq!(traces.operations_digest, digest);
        }
    }
}

#[test]
fn batch_with_every_outcome_verifies() {
    let witness = execute_operations(create_state(), &create_mixed_batch());
    let expected = [
        RowOutcome::Applied,
        RowOutcome::Invalid,
        RowOutcome::Invalid,
        RowOutcome::UnknownAccount,
        RowOutcome::NotOwner,
        RowOutcome::InsufficientFunds,
        RowOutcome::Opened(AccountId(7)),
        RowOutcome::QuotaExceeded,
        RowOutcome::Applied,
        RowOutcome::Applied,
        RowOutcome::LinkedFailed,
        RowOutcome::InsufficientFunds,
        RowOutcome::LinkedFailed,
    ];
    assert_eq!(witness.outcomes, expected);
    let proof = prove_batch(&witness);
    assert_eq!(verify_batch(&witness.transition, &witness.operations, &expected, &proof), Ok(()));
}

#[test]
fn empty_batch_verifies_and_keeps_the_root() {
    let witness = execute_operations(create_state(), &[]);
    assert_eq!(witness.transition.new_root, witness.transition.previous_root);
    assert_eq!(verify_batch(&witness.transition, &[], &[], &prove_batch(&witness)), Ok(()));
}

/// Subtrees are hashed apart, so each must get its own rows and siblings.
#[test]
fn batch_over_many_subtrees_yields_the_executed_roots() {
    let create_account = |id: u64| Account { owner: MemberIndex(0), balance: Amount(id) };
    let state = State::new((0..100_000).map(create_account).collect(), vec![1]).unwrap();
    let mut generator = StdRng::seed_from_u64(1);
    // One account of each transfer is in a dense range, and the other is anywhere or unknown.
    let mut draw_transfer = |_| {
        create_transfer(0, generator.random_range(0..500), generator.random_range(0..120_000), 1)
    };
    let operations: Vec<_> = (0..301).map(&mut draw_transfer).chain([create_open(0)]).collect();
    let witness = execute_operations(state, &operations);
    let traces = generate_traces(&witness);
    assert_eq!(check_constraints(&traces), Ok(()));
    assert_eq!(traces.transition, witness.transition);
    let digest = OperationsDigest::compute(&operations, &witness.outcomes).unwrap();
    assert_eq!(traces.operations_digest, digest);
}

/// The operation table has no padding row, and the time gaps are the largest possible.
#[test]
fn largest_linked_group_verifies() {
    let mut operations =
        vec![link_transfer(create_transfer(0, 3, 1, 1 << 30)); MAX_BATCH_OPERATIONS];
    operations[MAX_BATCH_OPERATIONS - 1] = create_transfer(0, 0, 6, 1);
    let witness = execute_operations(create_state(), &operations);
    assert!(witness.outcomes.iter().all(|&outcome| outcome == RowOutcome::Applied));
    let proof = prove_batch(&witness);
    assert_eq!(verify_batch(&witness.transition, &operations, &witness.outcomes, &proof), Ok(()));
}

/// An unknown id costs as many rows as an account, so this is the worst case of any state.
#[test]
fn most_scattered_batch_fits_the_largest_class() {
    let witness = execute_operations(create_state(), &create_scattered_batch(MAX_BATCH_OPERATIONS));
    assert_eq!(witness.leaves.len(), 2 * MAX_BATCH_OPERATIONS);
    let traces = generate_traces(&witness);
    assert_eq!(Some(&traces.class), SizeClass::ALL.last());
    assert_eq!(check_constraints(&traces), Ok(()));
    assert_eq!(traces.transition, witness.transition);
}

#[test]
fn fitting_prefix_is_the_longest_that_the_class_holds() {
    let operations = create_scattered_batch(2000);
    for class in SizeClass::ALL.into_iter().take(4) {
        let length = class.count_fitting_operations(&operations, 7);
        let [fitting, longer] = [length, length + 1].map(|length| {
            generate_traces(&execute_operations(create_state(), &operations[..length]))
        });
        assert_eq!(fitting.class, class);
        assert!(count_tree_rows(&longer) > class.tree_height());
    }
}

#[test]
fn fitting_prefix_does_not_split_a_linked_group() {
    let class = SizeClass::ALL[0];
    let mut operations = vec![create_transfer(0, 0, 1, 1); class.max_operations() + 1];
    assert_eq!(class.count_fitting_operations(&operations, 7), class.max_operations());
    for operation in &mut operations[10..class.max_operations()] {
        *operation = link_transfer(*operation);
    }
    assert_eq!(class.count_fitting_operations(&operations, 7), 10);
}

/// Ids are uniform below each account count. The last count is the worst case of any ledger.
#[test]
fn chosen_batch_avoids_the_largest_class_and_fills_over_half_of_its_own() {
    for account_count in [2_000_000, 20_000_000, MAX_ACCOUNTS] {
        let mut generator = StdRng::seed_from_u64(account_count.into());
        let mut draw_id = || generator.random_range(0..account_count);
        let backlog: Vec<_> = (0..MAX_BATCH_OPERATIONS)
            .map(|_| create_transfer(0, draw_id(), draw_id(), 1))
            .collect();
        for backlog_length in (1_000..MAX_BATCH_OPERATIONS).step_by(250) {
            let length = SizeClass::choose_batch_length(&backlog[..backlog_length], account_count);
            let class = SizeClass::estimate(&backlog[..length], account_count);
            let capacity = class.count_fitting_operations(&backlog, account_count);
            assert!(class <= SizeClass::LARGEST_CHOSEN, "{account_count}, {backlog_length}");
            assert!(100 * length >= 55 * capacity, "{account_count}: {length} of {capacity}");
            assert!(4 * length >= 3 * backlog_length || class == SizeClass::LARGEST_CHOSEN);
        }
    }
}

/// A full state needs 8 GB, so the witness only claims the account count, under its own root.
#[test]
fn last_account_id_can_be_opened_and_credited() {
    let last_id = AccountId(MAX_ACCOUNTS - 1);
    let operations = [create_open(0), create_transfer(0, 0, last_id.0, 1), create_open(0)];
    let outcomes =
        vec![RowOutcome::Opened(last_id), RowOutcome::Applied, RowOutcome::QuotaExceeded];
    let mut witness = collect_witness(&create_state(), GENESIS_ROOT, HEIGHT, &operations, outcomes);
    witness.account_count = last_id.0;
    assert_eq!(check_constraints(&generate_traces(&witness)), Ok(()));
}

/// Every member opens accounts, and every second member exceeds its quota.
#[test]
fn largest_batch_of_opens_by_every_member_verifies() {
    let opens_per_member = (MAX_BATCH_OPERATIONS / MAX_MEMBERS) as u32;
    let quotas = (0..MAX_MEMBERS as u32).map(|member| opens_per_member - member % 2).collect();
    let operations: Vec<_> =
        (0..=LAST_MEMBER).cycle().take(MAX_BATCH_OPERATIONS).map(create_open).collect();
    let witness = execute_operations(State::new(Vec::new(), quotas).unwrap(), &operations);
    let rejections =
        witness.outcomes.iter().filter(|&&outcome| outcome == RowOutcome::QuotaExceeded);
    assert_eq!(rejections.count(), MAX_MEMBERS / 2);
    let proof = prove_batch(&witness);
    assert_eq!(verify_batch(&witness.transition, &operations, &witness.outcomes, &proof), Ok(()));
}

/// A leader estimates the class before the outcomes are known, and a rejected open shifts the later ids.
#[test]
fn full_class_holds_opens_whatever_their_outcomes() {
    let mut operations = create_scattered_batch(1000);
    for (index, operation) in operations.iter_mut().enumerate().step_by(3) {
        *operation = create_open((index * 37 % MAX_MEMBERS) as u16);
    }
    let patterns: [fn(u32) -> u32; 3] = [|_| 0, |member| member % 2, |_| 1];
    for get_quota in patterns {
        let quotas = (0..MAX_MEMBERS as u32).map(get_quota).collect();
        let state = State::new(create_state().accounts().to_vec(), quotas).unwrap();
        for class in SizeClass::ALL.into_iter().take(3) {
            let length = class.count_fitting_operations(&operations, state.account_count());
            assert_eq!(SizeClass::estimate(&operations[..length], state.account_count()), class);
            let traces = generate_traces(&execute_operations(state.clone(), &operations[..length]));
            assert!(traces.class <= class);
            assert_eq!(check_constraints(&traces), Ok(()));
        }
    }
}

/// After the first failure, the tentative values wrap below zero and above 2^66.
#[test]
fn failed_group_whose_tentative_values_wrap_satisfies_the_constraints() {
    let mut operations = vec![link_transfer(create_transfer(0, 0, 1, u64::MAX)); 20];
    operations.extend([create_transfer(0, 1, 7, u64::MAX), create_transfer(0, 0, 1, 100)]);
    let witness = execute_operations(create_state(), &operations);
    assert_eq!(witness.outcomes[0], RowOutcome::InsufficientFunds);
    assert_eq!(witness.outcomes[21], RowOutcome::Applied);
    let traces = generate_traces(&witness);
    assert_eq!(check_constraints(&traces), Ok(()));
    assert_eq!(traces.transition, witness.transition);
}
