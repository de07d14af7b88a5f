//! A leader writes false verdicts into a batch.

use silverbrook_types::*;

use super::{
    create_keyless_request, create_lock, create_transfer, read_balance_change, read_log,
    save_request,
};
use crate::harness::{Workspace, lock_machine};
use crate::reads::requests::RequestSender;

/// The adversary selects its forgery by `denied_amount`.
fn check_forgery(denied_amount: u64) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let adversary = "--byzantine false-verdicts:1 --colluding-leaders 1";
    // Validator 3 must stay the leader until the request arrives, also on a busy machine.
    let timeout = "--set replica.leader_timeout_ms=10000";
    let devnet = workspace.start_devnet(&format!("--accounts 8 {adversary} {timeout}"));
    let debits = [create_transfer(1, 2, denied_amount), create_transfer(5, 2, 100)];
    let operations = [create_lock(1, 0)].into_iter().chain(debits.map(Operation::Transfer));
    let request = create_keyless_request(1, operations.collect());
    let receipt = save_request(&RequestSender::new(&workspace, &devnet, 1), &request);

    assert_eq!(
        receipt.leaf.outcomes[1..],
        [Outcome::Denied(Denial::AccountLocked), Outcome::Applied]
    );
    let changes = [1, 2, 5].map(|account| read_balance_change(&workspace, account, receipt.height));
    assert_eq!(changes, [0, 100, -100]);
    let logs = [0, 1, 2].map(|validator| read_log(&workspace, validator)).join("\n");
    let bans: Vec<_> = logs.lines().filter(|line| line.contains("banned a validator")).collect();
    assert!(bans.iter().all(|line| line.contains("peer=3 ")), "{bans:?}");
    assert!(bans.iter().any(|line| line.contains("verdicts")), "{logs}");
    assert!((0..3).all(|index| devnet.is_running(index)) && !logs.contains("panicked"), "{logs}");
}

#[test]
fn leader_that_omits_a_denial_is_banned_and_the_lock_holds() {
    check_forgery(4);
}

#[test]
fn leader_that_adds_a_denial_is_banned_and_the_transfer_applies() {
    check_forgery(1);
}

#[test]
fn leader_that_moves_a_denial_to_another_operation_is_banned() {
    check_forgery(2);
}

#[test]
fn leader_that_moves_a_denial_beyond_the_batch_is_banned_and_causes_no_panic() {
    check_forgery(3);
}
