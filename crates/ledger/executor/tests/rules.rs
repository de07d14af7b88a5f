//! The order of rejections, linked groups, and refusal of batches that cannot be ordered.
//! The prover's tests compare the executor with a reference model on random batches.

#![cfg(test)]

use silverbrook_executor::{ExecutionError, compute_outcomes, execute_batch};
use silverbrook_state::State;
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_HEIGHT};
use silverbrook_types::{
    Account, AccountId, Amount, GenesisRoot, Height, MemberIndex, MemberOperation, RowOperation,
    RowOutcome, Transfer,
};

const OPEN: MemberOperation =
    MemberOperation { member: MemberIndex(0), operation: RowOperation::OpenAccount };

/// Member `i` owns account `i`, with 10 credits. Member 0 may open one account.
fn create_state() -> State {
    let accounts = [0, 1].map(|owner| Account { owner: MemberIndex(owner), balance: Amount(10) });
    State::new(accounts.into(), vec![1, 0]).unwrap()
}

fn create_transfer(from: u32, to: u32, amount: u64, linked: bool) -> MemberOperation {
    let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
    let operation = RowOperation::Transfer(Transfer { from, to, amount, reference: 0, linked });
    MemberOperation { member: MemberIndex(0), operation }
}

#[test]
fn transfer_gets_the_first_rejection_that_applies() {
    for ((from, to, amount), expected) in [
        ((9, 9, 99), RowOutcome::Invalid),
        ((1, 9, 0), RowOutcome::Invalid),
        ((1, 9, 99), RowOutcome::UnknownAccount),
        ((1, 0, 99), RowOutcome::NotOwner),
        ((0, 1, 11), RowOutcome::InsufficientFunds),
        ((0, 1, 10), RowOutcome::Applied),
    ] {
        let operations = [create_transfer(from, to, amount, false)];
        assert_eq!(compute_outcomes(&create_state(), &operations), Ok(vec![expected]));
    }
}

#[test]
fn failed_group_is_rolled_back_before_the_next_operation() {
    let linked = create_transfer(0, 1, 4, true);
    let operations =
        [linked, linked, linked, create_transfer(0, 0, 1, false), create_transfer(0, 1, 10, false)];
    let failed = RowOutcome::LinkedFailed;
    assert_eq!(
        compute_outcomes(&create_state(), &operations),
        Ok(vec![failed, failed, RowOutcome::InsufficientFunds, failed, RowOutcome::Applied])
    );
}

#[test]
fn opened_account_is_usable_at_once_and_can_be_reverted() {
    let mut state = create_state();
    let operations = [OPEN, create_transfer(0, 2, 3, false), OPEN];
    let (witness, undo) =
        execute_batch(&mut state, GenesisRoot::default(), Height(1), &operations).unwrap();
    let expected =
        [RowOutcome::Opened(AccountId(2)), RowOutcome::Applied, RowOutcome::QuotaExceeded];
    assert_eq!(witness.outcomes, expected);
    assert_eq!(state.accounts()[2], Account { owner: MemberIndex(0), balance: Amount(3) });
    assert_eq!(witness.transition.new_root, state.root());
    state.revert(undo);
    assert_eq!(state.root(), witness.transition.previous_root);
}

#[test]
fn batch_that_cannot_be_ordered_is_refused() {
    let mut state = create_state();
    let mut get_error = |height, operations: &[MemberOperation]| {
        execute_batch(&mut state, GenesisRoot::default(), Height(height), operations).unwrap_err()
    };
    let linked = create_transfer(0, 1, 1, true);
    for operations in [&[linked][..], &[linked, OPEN]] {
        assert_eq!(get_error(1, operations), ExecutionError::MalformedLink { index: 0 });
    }
    let unknown = MemberOperation { member: MemberIndex(2), ..OPEN };
    assert!(matches!(
        get_error(1, &[OPEN, unknown]),
        ExecutionError::UnknownMember { index: 1, .. }
    ));
    let oversized = vec![OPEN; MAX_BATCH_OPERATIONS + 1];
    assert!(matches!(get_error(1, &oversized), ExecutionError::TooManyOperations { .. }));
    assert!(matches!(get_error(MAX_HEIGHT, &[OPEN]), ExecutionError::HeightTooLarge { .. }));
    assert_eq!(state.root(), create_state().root());
}
