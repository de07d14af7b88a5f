//! Rules version 2 under hostile and extreme use, and under faults.

#[cfg(feature = "adversary")]
mod false_verdicts;
mod forged_table;
mod grants;

use itertools::Itertools;
use serde_json::{Value, json};
use silverbrook_api::{ErrorCode, RequestStatus};
use silverbrook_client::get_unix_time_ms;
use silverbrook_types::limits::MAX_MEMBER_GRANTS;
use silverbrook_types::*;

use crate::epochs::grants::expect_debit;
use crate::epochs::{CLUSTER, submit_transfer};
use crate::faults::run_fault_test;
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};
use crate::reads::requests::{RequestSender, create_payment, create_request};

const LIFETIME_MS: u64 = 110_000;

/// With this timeout, a complaint means that the leader omits a request, and not that the machine is busy.
fn start_devnet(workspace: &Workspace, arguments: &str) -> Devnet {
    workspace.start_devnet(&format!("--set replica.leader_timeout_ms=30000 {arguments}"))
}

fn create_keyless_request(member: u16, operations: Vec<Operation>) -> Request {
    let expiry_ms = get_unix_time_ms() + LIFETIME_MS;
    let id = RequestId::new(expiry_ms, rand::random());
    Request::new(RequestKey { member: MemberIndex(member), id }, expiry_ms, operations)
}

fn create_lock(account: u32, grantee: u16) -> Operation {
    let (account, grantee) = (AccountId(account), MemberIndex(grantee));
    let expiry_ms = get_unix_time_ms() + 3_600_000;
    let terms = GrantTerms { account, grantee, expiry_ms, is_locked: true };
    Operation::CreateGrant { terms, reference: 0 }
}

fn create_transfer(from: u32, to: u32, amount: u64) -> Transfer {
    let (from, to, amount) = (AccountId(from), AccountId(to), Amount(amount));
    Transfer { from, to, amount, ..Transfer::default() }
}

/// Sends `request` to validator 0, and waits until it is saved.
fn save_request(sender: &RequestSender, request: &Request) -> Receipt {
    let mut receipt = None;
    wait_until("the request is saved", || {
        match borsh::from_slice(&sender.post_request(0, request, 10_000)) {
            Ok(RequestStatus::Saved(saved)) => receipt = Some(saved.value),
            Ok(RequestStatus::Absent(_)) => panic!("{request:?} has expired"),
            _ => {}
        }
        receipt.is_some()
    });
    receipt.unwrap()
}

/// The change since genesis, at a height of at least `min_height`.
fn read_balance_change(workspace: &Workspace, account: u32, min_height: Height) -> i64 {
    let command = format!("balance {CLUSTER} --account {account} --min-height {min_height}");
    let record = workspace.expect_json(0, &command);
    record["balance"].as_str().unwrap().parse::<i64>().unwrap() - 1_000_000_000
}

fn read_log(workspace: &Workspace, validator: usize) -> String {
    workspace.read_file(&format!("net/validator-{validator}/node.log"))
}

#[track_caller]
fn expect_no_complaint_or_ban(workspace: &Workspace) {
    for validator in 0..4 {
        let status = workspace.run_command(&format!("status {CLUSTER} --validator {validator}"));
        assert_eq!(status.stdout.parse::<Value>().unwrap()["complaints"], json!({}));
        let log = read_log(workspace, validator);
        assert!(!log.contains("banned a validator"), "{log}");
    }
}

/// The fault test replays each height on the sequential model, and compares each outcome and the grant table.
#[test]
fn grants_follow_the_model_through_kills_wipes_seals_and_changes_of_leader() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let result =
        run_fault_test(&workspace, "--faults kill,wipe,rotate-keys --rounds 3 --test-seed 1");
    for status in ["no_grant", "account_locked", "grant_exists"] {
        assert!(result["outcomes"][status].as_u64() > Some(0), "{status}: {result}");
    }
    assert!(result["delegated_payments"].as_u64() > Some(0), "{result}");
    assert_eq!(result["seals"], 3);
    let logs = (0..4).map(|validator| read_log(&workspace, validator)).join("\n");
    assert!(logs.contains("new term term=1 "), "no fault has replaced a leader");
}

#[test]
fn placeholder_or_grant_alone_is_saved_on_an_idle_ledger_without_a_complaint() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace, "--accounts 8");
    let sender = RequestSender::new(&workspace, &devnet, 0);
    let operations =
        [Operation::PLACEHOLDER, create_lock(0, 1), Operation::EndGrant(GrantId::default())];
    for (validator, operation) in (0..4).cartesian_product(operations) {
        let result = sender.send_request(validator, &create_keyless_request(0, vec![operation]));
        assert!(matches!(result, Ok(Some(_))), "{operation:?} through {validator}: {result:?}");
    }
    expect_no_complaint_or_ban(&workspace);
}

/// `examples/measure_grants.rs` of the crate `types` times the votes with 400 such tables.
#[test]
fn full_tables_that_change_in_each_batch_cause_no_complaint() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let lock_count = MAX_MEMBER_GRANTS as u32;
    let devnet = start_devnet(&workspace, &format!("--accounts {}", 4 * (lock_count + 1)));
    std::thread::scope(|scope| {
        for member in 0..4 {
            let sender = RequestSender::new(&workspace, &devnet, member);
            let create_own_lock =
                move |index| create_lock(4 * index + u32::from(member), (member + 1) % 4);
            // The first request fills the table, and each other one renews all of it.
            scope.spawn(move || {
                for _ in 0..8 {
                    let locks = (0..=lock_count).map(create_own_lock).collect();
                    let request = create_keyless_request(member, locks);
                    assert!(matches!(sender.send_request(member.into(), &request), Ok(Some(_))));
                }
            });
        }
    });
    for member in 0..4 {
        expect_debit(&workspace, 4 * (lock_count - 1) + member, None, "account_locked");
        expect_debit(&workspace, 4 * lock_count + member, None, "applied");
    }
    expect_no_complaint_or_ban(&workspace);
}

#[test]
fn group_of_1024_rows_is_paid_beside_commands_and_after_its_reserver_has_died() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace, "--accounts 8");
    let rows = (1..=1024).map(|it| format!("0,7,2,INV-{it},{}\n", it < 1024)).join("");
    workspace.write_file("rows.csv", format!("from,to,amount,reference,linked\n{rows}"));
    // No request ever ends this reservation.
    let call = Call {
        key: Some(KeyDigest::compute("test", &0)),
        operations: vec![Operation::PLACEHOLDER],
        annotation: b"reservation".to_vec(),
        ..Call::default()
    };
    let mut reservation = create_request(call, 0, LIFETIME_MS);
    reservation.extension.as_mut().unwrap().lane = Lane::Rows;
    let sender = RequestSender::new(&workspace, &devnet, 0);
    assert!(matches!(sender.send_request(0, &reservation), Ok(Some(_))));

    let paid_count = std::thread::scope(|scope| {
        let submit = || workspace.expect_json(0, &format!("submit {CLUSTER} --transfers rows.csv"));
        let file = std::sync::Arc::new(scope.spawn(submit));
        let commands = [(); 3].map(|()| {
            let (workspace, file) = (&workspace, file.clone());
            scope.spawn(move || {
                let heights = std::iter::repeat_with(|| submit_transfer(workspace, 0, ""));
                heights.take_while_inclusive(|_| !file.is_finished()).count()
            })
        });
        commands.into_iter().map(|commands| commands.join().unwrap()).sum::<usize>()
    });
    let balance = workspace.expect_json(0, &format!("balance {CLUSTER} --account 7"));
    assert_eq!(balance["balance"], (1_000_000_000 + 2 * 1024 + paid_count).to_string());
}

/// The gateway and the commands refuse these themselves, so this signs them directly.
#[test]
fn each_validator_refuses_a_grant_or_long_reference_before_the_seal_and_bans_nobody() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace, "--accounts 8 --rules-version 1");
    let sender = RequestSender::new(&workspace, &devnet, 0);
    let (from, to, amount) = (AccountId(1), AccountId(0), Amount(1));
    let (transfer, grant_id) =
        (Transfer { from, to, amount, ..Transfer::default() }, GrantId([0; 16]));
    let operations = [
        create_lock(0, 1),
        Operation::EndGrant(grant_id),
        Operation::DelegatedTransfer { transfer, grant_id },
    ];
    let create_with_reference =
        |length| create_request(create_payment(None, &"r".repeat(length)), 0, LIFETIME_MS);
    let mut requests = operations.map(|it| create_keyless_request(0, vec![it])).to_vec();
    requests.push(create_with_reference(36));
    for validator in 0..4 {
        for request in &requests {
            let result = sender.send_request(validator, request);
            assert_eq!(result, Err(ErrorCode::RulesNotActive), "{request:?}");
        }
        // This follows on the same link anything that the validator has forwarded.
        assert!(matches!(sender.send_request(validator, &create_with_reference(35)), Ok(Some(_))));
    }
    let balance = workspace.expect_json(0, &format!("balance {CLUSTER} --account 0"));
    assert_eq!(balance["balance"], "999998000");
    expect_no_complaint_or_ban(&workspace);
}
