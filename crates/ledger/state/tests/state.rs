//! The incremental tree against a rebuild, account proofs, and refusal of invalid input.

use proptest::prelude::*;
use silverbrook_stark::hash::{Digest, encode_state_root};
use silverbrook_state::layout::{ACCOUNT_ROOT_LEVEL, Slot, encode_leaf, hash_pair};
use silverbrook_state::{AccountProof, LazyState, State, StateError, compute_state_root};
use silverbrook_types::limits::{MAX_ACCOUNTS, MAX_MEMBERS, MAX_SUPPLY};
use silverbrook_types::{
    Account, AccountId, Amount, MemberIndex, MemberOperation, RowOperation, RowOutcome, Transfer,
    encode,
};

const OPEN: MemberOperation =
    MemberOperation { member: MemberIndex(1), operation: RowOperation::OpenAccount };

fn create_account(owner: u16, balance: u64) -> Account {
    Account { owner: MemberIndex(owner), balance: Amount(balance) }
}

fn create_state(account_count: u32) -> State {
    let accounts = (0..account_count).map(|id| create_account(id as u16 % 2, 1 << 40)).collect();
    State::new(accounts, vec![0, 100]).expect("the state is within the limits")
}

fn create_transfer(from: u32, to: u32, amount: u64) -> MemberOperation {
    let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
    let operation = RowOperation::Transfer(Transfer { from, to, amount, ..Transfer::default() });
    MemberOperation { member: MemberIndex(0), operation }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(64))]

    #[test]
    fn incremental_root_equals_rebuild_and_reverts(
        account_count in 2..5000_u32,
        open_count in 0..40_u32,
        transfers in prop::collection::vec((any::<u32>(), any::<u32>(), 0..1_u64 << 30), 0..50),
    ) {
        let original = create_state(account_count);
        let opens = (0..open_count).map(|index| (OPEN, RowOutcome::Opened(AccountId(account_count + index))));
        let transfers = transfers.iter()
            .map(|(from, to, amount)| (from % account_count, to % (account_count + open_count), amount))
            .filter(|(from, to, _)| from != to)
            .map(|(from, to, &amount)| (create_transfer(from, to, amount), RowOutcome::Applied));
        let (operations, outcomes): (Vec<_>, Vec<_>) = opens.chain(transfers).unzip();

        let mut state = original.clone();
        let undo = state.apply_outcomes(&operations, &outcomes)?;
        let rebuilt = State::new(state.accounts().to_vec(), state.quotas().to_vec())?;
        prop_assert_eq!(state.root(), rebuilt.root());
        prop_assert_eq!(state.quotas(), [0, 100 - open_count]);

        let mut lazy = LazyState::new(original.clone());
        let batches = operations.chunks(7).zip(outcomes.chunks(7));
        let undos: Result<Vec<_>, _> =
            batches.map(|(operations, outcomes)| lazy.apply_batch(&operations.into(), outcomes)).collect();
        prop_assert_eq!(lazy.rehash().root(), rebuilt.root());
        undos?.into_iter().rev().for_each(|undo| lazy.revert(undo));
        let unhashed = lazy.apply_batch(&(&operations).into(), &outcomes)?;
        lazy.revert(unhashed);
        prop_assert_eq!(lazy.into_state().root(), original.root());

        state.revert(undo);
        prop_assert_eq!(state.root(), original.root());
        prop_assert_eq!(state.accounts(), original.accounts());
    }
}

/// Hashes every node of the subtree of `height` whose first slot is `accounts[0]`.
fn hash_accounts(accounts: &[Account], height: usize) -> Digest {
    if height == 0 {
        let get_slot = |index: usize| accounts.get(index).map(|&it| Slot::from_account(it));
        return encode_leaf([0, 1].map(|index| get_slot(index).unwrap_or_default()));
    }
    if accounts.is_empty() {
        return hash_pair([hash_accounts(&[], height - 1); 2]);
    }
    let (left, right) = accounts.split_at(accounts.len().min(1 << height));
    hash_pair([left, right].map(|half| hash_accounts(half, height - 1)))
}

/// The batches are large enough to be rehashed in several tasks, and the opens cross their borders.
#[test]
fn root_of_a_large_batch_and_of_its_revert_equals_the_definition() {
    let check_root = |state: &State| {
        let expected = encode_state_root(hash_accounts(state.accounts(), ACCOUNT_ROOT_LEVEL));
        assert_eq!(state.account_root(), expected.0, "{state:?}");
    };
    for account_count in [4_093, 8_192, 12_345] {
        let accounts = create_state(account_count).accounts().to_vec();
        let mut state = State::new(accounts, vec![0, 5_000]).unwrap();
        check_root(&state);
        let opens =
            (account_count..).take(5_000).map(|id| (OPEN, RowOutcome::Opened(AccountId(id))));
        let transfers = (1..account_count)
            .step_by(7)
            .map(|to| (create_transfer(0, to, 1), RowOutcome::Applied));
        let (operations, outcomes): (Vec<_>, Vec<_>) = opens.chain(transfers).unzip();
        let undo = state.apply_outcomes(&operations, &outcomes).unwrap();
        check_root(&state);
        state.revert(undo);
        check_root(&state);
    }
}

#[test]
fn state_root_binds_account_count_and_quotas() {
    let state = create_state(5);
    let compute = |count, quotas: &[u32]| compute_state_root(state.account_root(), count, quotas);
    assert_eq!(compute(5, &[0, 100]), Ok(state.root()));
    assert_ne!(compute(6, &[0, 100]).unwrap(), state.root());
    assert_ne!(compute(5, &[100, 0]).unwrap(), state.root());
}

#[test]
fn account_proof_shows_content_or_absence() {
    for state in [create_state(0), create_state(5)] {
        for id in [0, 1, 4, 5, 6, MAX_ACCOUNTS - 1, MAX_ACCOUNTS, MAX_ACCOUNTS + 1, u32::MAX] {
            let expected = state.accounts().get(id as usize).copied();
            let proof = state.prove_account(AccountId(id));
            assert_eq!(proof.verify(state.root(), AccountId(id)), Ok(expected));
        }
    }
}

#[test]
fn altered_account_proof_is_rejected() {
    let state = create_state(5);
    let proof = state.prove_account(AccountId(4));
    assert!(proof.verify(state.root(), AccountId(2)).is_err());
    let bytes = encode(&proof);
    for index in 0..bytes.len() {
        let mut altered = bytes.clone();
        altered[index] ^= 0x81;
        if let Ok(proof) = borsh::from_slice::<AccountProof>(&altered) {
            assert!(proof.verify(state.root(), AccountId(4)).is_err(), "byte {index}");
        }
    }
}

#[test]
fn inapplicable_outcome_changes_nothing() {
    let original = create_state(3);
    for (operation, outcome) in [
        (create_transfer(0, 1, 1 << 40), RowOutcome::Applied),
        (create_transfer(0, 4, 1), RowOutcome::Applied),
        (create_transfer(0, 0, 1), RowOutcome::Applied),
        (OPEN, RowOutcome::Opened(AccountId(3))),
        (MemberOperation { member: MemberIndex(0), ..OPEN }, RowOutcome::Opened(AccountId(4))),
    ] {
        let mut state = original.clone();
        let result = state.apply_outcomes(
            &[OPEN, create_transfer(0, 3, 1), operation],
            &[RowOutcome::Opened(AccountId(3)), RowOutcome::Applied, outcome],
        );
        assert_eq!(result.unwrap_err(), StateError::InapplicableOutcome { index: 2, outcome });
        assert_eq!((state.accounts(), state.quotas()), (original.accounts(), original.quotas()));
    }
}

#[test]
fn state_past_a_limit_is_refused() {
    let get_error = |accounts, quotas| State::new(accounts, quotas).unwrap_err();
    let max_balance_account = create_account(0, MAX_SUPPLY);
    assert!(matches!(
        get_error(vec![max_balance_account; 2], vec![0]),
        StateError::SupplyTooLarge { .. }
    ));
    assert!(matches!(
        get_error(vec![max_balance_account], vec![]),
        StateError::UnknownOwner { .. }
    ));
    assert!(matches!(
        compute_state_root([0; 32], 1, &[MAX_ACCOUNTS]).unwrap_err(),
        StateError::TooManyAccounts { .. }
    ));
    assert!(matches!(
        get_error(vec![], vec![0; MAX_MEMBERS + 1]),
        StateError::TooManyMembers { .. }
    ));
}

/// A change to the layout or the hash function invalidates every stored root.
#[test]
fn state_root_encoding_is_pinned() {
    assert_eq!(
        create_state(5).root().to_string(),
        "8d57225d91c555171221e26317b6f377feba846852c47d7de080c40562efd14b"
    );
}

#[test]
fn fuzzed_account_proof_is_refused() {
    let state = create_state(5);
    for id in [0, 4, 5, u32::MAX].map(AccountId) {
        let sample = encode(&state.prove_account(id));
        silverbrook_fuzz::fuzz_verifier(&sample, 3000, |bytes| {
            let proof = borsh::from_slice::<AccountProof>(bytes);
            proof.is_ok_and(|proof| proof.verify(state.root(), id).is_ok())
        });
    }
}
