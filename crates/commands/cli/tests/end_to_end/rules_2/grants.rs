//! Races for a grant within a batch and across a seal, and grants on accounts of others.

use std::collections::HashSet;
use std::sync::atomic::{AtomicBool, Ordering};

use itertools::Itertools;
use serde_json::json;
use silverbrook_types::*;

use super::{
    create_keyless_request, create_lock, create_transfer, expect_no_complaint_or_ban,
    read_balance_change, read_log, save_request, start_devnet,
};
use crate::epochs::CLUSTER;
use crate::epochs::grants::{expect_debit, give_grant};
use crate::harness::{Workspace, lock_machine};
use crate::reads::requests::RequestSender;

const MAX_ROUND_COUNT: u32 = 20;
const DEBIT_AMOUNT: u64 = 1;
const CAPTURE_AMOUNT: u64 = 1000;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
enum Step {
    Lock,
    Debit,
    Capture,
    End,
}

/// A request of member 0 that pays its account 0.
fn create_capture(from: u32, grant_id: GrantId) -> Request {
    let transfer = create_transfer(from, 0, CAPTURE_AMOUNT);
    create_keyless_request(0, vec![Operation::DelegatedTransfer { transfer, grant_id }])
}

/// Member 1 locks and debits an account, and member 0 captures from it and ends the lock. A batch boundary
/// may divide these four requests, so an order is repeated on a new account until one batch holds it.
#[test]
fn lock_debit_capture_and_end_in_one_batch_follow_the_model_in_every_order() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let interval = "--set replica.batch_interval_ms=1000";
    let devnet =
        start_devnet(&workspace, &format!("--accounts {} {interval}", 4 * 24 * MAX_ROUND_COUNT));
    let genesis_root = devnet.get_genesis_root().parse().unwrap();
    let senders = [0, 1].map(|member| RequestSender::new(&workspace, &devnet, member));
    let get_sender = |request: &Request| &senders[request.key.member.as_usize()];
    let leader = workspace.get_status()["leader"].as_u64().unwrap() as usize;
    let mut missing_orders: HashSet<_> =
        [Step::Lock, Step::Debit, Step::Capture, Step::End].into_iter().permutations(4).collect();
    let (mut accounts, mut expected_change, mut height) = ((1..).step_by(4), 0, Height(0));
    for _ in 0..MAX_ROUND_COUNT {
        let post_order = |(order, account): (&Vec<Step>, u32)| {
            let lock = create_keyless_request(1, vec![create_lock(account, 0)]);
            let id = GrantId::compute(MemberIndex(1), lock.get_signing_digest(genesis_root), 0)
                .with_terms(lock.operations[0].get_grant_terms().unwrap());
            let debit = Operation::Transfer(create_transfer(account, 0, DEBIT_AMOUNT));
            let requests = order.iter().map(|&step| {
                let request = match step {
                    Step::Lock => lock.clone(),
                    Step::Debit => create_keyless_request(1, vec![debit]),
                    Step::Capture => create_capture(account, id),
                    Step::End => create_keyless_request(0, vec![Operation::EndGrant(id)]),
                };
                get_sender(&request).post_request(leader, &request, 0);
                (step, request)
            });
            (id, requests.collect_vec())
        };
        for (id, requests) in missing_orders.iter().zip(&mut accounts).map(post_order).collect_vec()
        {
            let results = requests
                .iter()
                .map(|(step, request)| (*step, save_request(get_sender(request), request)))
                .sorted_by_key(|(_, receipt)| (receipt.height, receipt.leaf.first_index))
                .collect_vec();
            let (order, mut is_locked) = (results.iter().map(|it| it.0).collect_vec(), false);
            for (step, receipt) in &results {
                let (expected, amount) = match (step, is_locked) {
                    (Step::Lock, _) => (Outcome::Granted(id), 0),
                    (Step::Debit, false) => (Outcome::Applied, DEBIT_AMOUNT),
                    (Step::Debit, true) => (Outcome::Denied(Denial::AccountLocked), 0),
                    (Step::Capture, true) => (Outcome::Applied, CAPTURE_AMOUNT),
                    (Step::End, true) => (Outcome::Ended(id), 0),
                    (Step::Capture | Step::End, false) => (Outcome::Denied(Denial::NoGrant), 0),
                };
                assert_eq!(receipt.leaf.outcomes, [expected], "{step:?} of {order:?}");
                is_locked = *step == Step::Lock || is_locked && *step != Step::End;
                (expected_change, height) = (expected_change + amount, height.max(receipt.height));
            }
            if results.iter().map(|(_, receipt)| receipt.height).all_equal() {
                missing_orders.remove(&order);
            }
        }
    }
    assert!(missing_orders.is_empty(), "no single batch held {missing_orders:?}");
    assert_eq!(read_balance_change(&workspace, 0, height), expected_change as i64);
    expect_no_complaint_or_ban(&workspace);
}

/// The leader cuts the captures that arrive during a seal into early batches, before the seal is final.
#[test]
fn captures_during_a_revocation_are_denied_after_its_seal_and_the_leader_stays() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    // Otherwise the seal is final before the next batch is due.
    let devnet = start_devnet(&workspace, "--accounts 8 --set replica.batch_interval_ms=0");
    let sender = RequestSender::new(&workspace, &devnet, 0);
    let leader = workspace.get_status()["leader"].as_u64().unwrap() as usize;
    for owner in 1..4 {
        let id = give_grant(&workspace, owner, false).parse().unwrap();
        let save_capture = || save_request(&sender, &create_capture(owner, id));
        let (mut receipts, is_revoked) = (vec![save_capture()], AtomicBool::new(false));
        let (revocation, requests) = std::thread::scope(|scope| {
            let captures = scope.spawn(|| {
                let mut requests = Vec::new();
                while !is_revoked.load(Ordering::Relaxed) {
                    let request = create_capture(owner, id);
                    sender.post_request(leader, &request, 0);
                    requests.push(request);
                    std::thread::sleep(std::time::Duration::from_millis(10));
                }
                requests
            });
            let output = workspace.run_command(&format!("revoke-key {CLUSTER} --member {owner}"));
            is_revoked.store(true, Ordering::Relaxed);
            (output, captures.join().unwrap())
        });
        assert_eq!(revocation.code, 0, "{}", revocation.stderr);
        let result: serde_json::Value = revocation.stdout.parse().unwrap();
        let seal_height = Height(result["height"].as_u64().expect(&revocation.stdout));
        receipts.extend(requests.iter().map(|request| save_request(&sender, request)));
        receipts.push(save_capture());

        let (before, after): (Vec<_>, Vec<_>) =
            receipts.iter().partition(|receipt| receipt.height < seal_height);
        for (receipts, expected) in
            [(&before, Outcome::Applied), (&after, Outcome::Denied(Denial::NoGrant))]
        {
            let outcomes = receipts.iter().map(|receipt| receipt.leaf.outcomes[0]).dedup();
            assert_eq!(outcomes.collect_vec(), [expected], "the seal has height {seal_height}");
        }
        let change = read_balance_change(&workspace, owner, after[after.len() - 1].height);
        assert_eq!(change, -(before.len() as i64) * CAPTURE_AMOUNT as i64);
    }
    assert_eq!(workspace.get_status()["leader"], leader);
    let logs = (0..4).map(|validator| read_log(&workspace, validator)).join("\n");
    assert!(!logs.contains("new term term=1 "), "{logs}");
    expect_no_complaint_or_ban(&workspace);
}

/// The gateway and the commands refuse such grants, so member 1 signs them directly.
#[test]
fn lock_on_a_foreign_or_unopened_account_debits_nothing_and_is_not_shown_as_collateral() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace, "--accounts 8 --account-quota 1 --rules-version 2");
    let [grantee, grantor] = [0, 1].map(|member| RequestSender::new(&workspace, &devnet, member));
    let [own, foreign, unopened] = [1, 2, 8].map(|account| {
        let request = create_keyless_request(1, vec![create_lock(account, 0)]);
        match save_request(&grantor, &request).leaf.outcomes[..] {
            [Outcome::Granted(id)] => id,
            ref outcomes => panic!("the lock on account {account} has {outcomes:?}"),
        }
    });
    let expect_capture = |account, id, expected| {
        let receipt = save_request(&grantee, &create_capture(account, id));
        assert_eq!(receipt.leaf.outcomes, [expected], "account {account}");
        let list = format!("grant list {CLUSTER} --member 0 --role grantee");
        let list = workspace.expect_json(0, &format!("{list} --min-height {}", receipt.height));
        let ids = list["grants"].as_array().unwrap().iter().map(|grant| &grant["grant_id"]);
        assert_eq!(ids.collect_vec(), [&json!(own.to_string())]);
        let grant = workspace.expect_json(0, &format!("grant show {CLUSTER} --grant-id {id}"));
        assert_eq!(grant["balance"].is_null(), id != own, "{grant}");
        receipt.height
    };
    expect_capture(2, foreign, Outcome::NotOwner);
    expect_capture(8, unopened, Outcome::UnknownAccount);

    assert_eq!(
        workspace.expect_json(0, &format!("open-account {CLUSTER} --member 2"))["account"],
        8
    );
    workspace.expect_json(0, &format!("transfer {CLUSTER} --from 2 --to 8 --amount 5000"));
    expect_capture(8, unopened, Outcome::NotOwner);
    expect_debit(&workspace, 8, None, "applied");
    let height = expect_capture(1, own, Outcome::Applied);
    let changes = [0, 2].map(|account| read_balance_change(&workspace, account, height));
    assert_eq!(changes, [CAPTURE_AMOUNT as i64, -5000]);
    expect_no_complaint_or_ban(&workspace);
}
