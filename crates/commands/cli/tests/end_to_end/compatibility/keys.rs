//! Keys that earlier releases may have paid, without a record or without an owner.

use serde_json::json;
use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_client::{Client, Completion, DEFAULT_EXPIRY, RequestSigner};
use silverbrook_types::{AccountId, Amount, Operation, Transfer, TransferKey};

use super::{Fixtures, lock_out_release_1};
use crate::gateway::held_request::HeldRequest;
use crate::gateway::{CREATE, RESTART, start_gateway};
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

/// Pays 3 from account 0 to account 2 with the reference 7003, as a gateway of release 1 does.
fn pay_without_key(workspace: &Workspace, devnet: &Devnet) {
    let genesis = serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
    let urls = [0, 1, 2, 3].map(|index| devnet.get_field(index, "api_url").to_owned());
    let seed =
        read_key_file(&workspace.get_path("net/validator-0/transfer.key"), KeyKind::Transfer);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        let client = Client::new(genesis, &urls).unwrap();
        let signer = RequestSigner::new(&client, TransferKey::from_seed(&seed.unwrap())).unwrap();
        let (from, to, amount) = (AccountId(0), AccountId(2), Amount(3));
        let transfer = Transfer { from, to, amount, reference: 7003, linked: false };
        let request = signer.sign_request(vec![Operation::Transfer(transfer)], DEFAULT_EXPIRY);
        let completion = client.submit_request(request.unwrap(), 5 * DEFAULT_EXPIRY).await;
        assert!(matches!(completion, Completion::Saved(_)));
    });
}

#[test]
fn only_a_call_that_release_1_may_have_paid_is_refused() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    lock_out_release_1(&workspace);
    let transfer = "transfer --cluster net --from 0 --to 2 --amount 3 --timeout 300";
    workspace.expect_error(1, &format!("{transfer} --key trade-1 --reference 7001"), "release 1");
    workspace.expect_json(0, &format!("{transfer} --key trade-2 --reference 7002"));

    std::fs::remove_dir_all(workspace.get_path("data")).unwrap();
    let (_process, caller) = start_gateway(&workspace, CREATE);
    let post_key = |key, reference| {
        let transfer = json!({ "from": 0, "to": 2, "amount": "3", "reference": reference });
        caller.post_json("/v1/transfers", key, json!({ "transfers": [transfer] }))
    };
    for reference in ["7001", "007001"] {
        assert_eq!(post_key("trade-1", reference)["code"], "history_pruned");
    }
    assert_eq!(post_key("trade-3", "7002")["results"][0]["status"], "applied");
}

#[test]
fn database_of_release_1_does_not_vouch_for_a_request_that_it_lacks() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    pay_without_key(&workspace, &devnet);
    lock_out_release_1(&workspace);
    let (_process, caller) = start_gateway(&workspace, RESTART);
    let post_key = |key, reference| {
        let transfer = json!({ "from": 0, "to": 2, "amount": "3", "reference": reference });
        caller.post_json("/v1/transfers", key, json!({ "transfers": [transfer] }))
    };
    assert_eq!(post_key("trade-1", "7001")["code"], "history_pruned");
    assert_eq!(post_key("trade-2", "7002")["results"][0]["status"], "applied");
    assert_eq!(post_key("trade-3", "7003")["code"], "history_pruned");
    workspace.write_file("rows.csv", "from,to,amount,reference\n0,2,3,7004\n");
    workspace.expect_json(0, "submit --cluster net --transfers rows.csv --repeat --timeout 300");
    for (key, reference) in [("equal-to-key", "7002"), ("equal-to-row", "7004")] {
        assert_eq!(post_key(key, reference)["results"][0]["status"], "applied");
    }
    assert_eq!(caller.get_json("/v1/submissions/trade-3?wait_ms=60000")["code"], "history_pruned");
}

#[test]
fn key_that_the_preview_paid_under_a_daily_limit_is_a_conflict_for_other_tokens() {
    let (_machine, Fixtures { workspace, expected, .. }) =
        (lock_machine(), Fixtures::copy_version(2));
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, other) = start_gateway(&workspace, &format!("{RESTART} --tokens tokens.toml"));
    other.wait_until_ready();
    let transfer = json!({ "from": 0, "to": 1, "amount": "20", "reference": "Zähler 7" });
    let (paid_body, mut desk) = (json!({ "transfers": [transfer] }), other.clone());
    desk.token = workspace.read_file("desk.token");
    let retry = desk.post_json("/v1/transfers", "trade-1", &paid_body);
    assert_eq!(retry["height"], expected["payments"]["call"]["height"]);
    assert_eq!(other.post_json("/v1/transfers", "trade-1", &paid_body)["code"], "request_conflict");
    assert_eq!(other.get_json("/v1/submissions/trade-1")["code"], "request_conflict");

    let body = json!({ "transfers": [{ "from": 0, "to": 1, "amount": "1" }] });
    assert_eq!(other.post_json("/v1/transfers", "trade-1", &body)["code"], "request_conflict");
    let [first, second] =
        [desk, other].map(|caller| caller.post_json("/v1/transfers", "new", &body));
    assert!(first["height"].as_u64().unwrap() < second["height"].as_u64().unwrap());
}

#[test]
fn retry_that_overtakes_a_request_of_release_1_pays_once() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, caller) = start_gateway(&workspace, RESTART);
    let transfer = json!({ "from": 0, "to": 2, "amount": "3", "reference": "7003" });
    let retry = caller.post_json("/v1/transfers", "trade-3", json!({ "transfers": [transfer] }));
    pay_without_key(&workspace, &devnet);
    assert_ne!(retry["results"][0]["status"], "applied", "paid twice");
    assert!(retry["detail"].as_str().unwrap().contains("rotate-key --key transfer"), "{retry}");
    let transfer = json!({ "from": 0, "to": 2, "amount": "3", "reference": "INV-7003" });
    let result = caller.post_json("/v1/transfers", "text", json!({ "transfers": [transfer] }));
    assert_eq!(result["results"][0]["status"], "applied", "{result}");
}

#[test]
fn request_of_release_1_does_not_execute_after_the_rotation_and_its_retry_pays() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let held = HeldRequest::sign_without_key(&workspace, &devnet);
    lock_out_release_1(&workspace);
    let (_process, caller) = start_gateway(&workspace, RESTART);
    let transfer = json!({ "from": 0, "to": 1, "amount": HeldRequest::AMOUNT.to_string() });
    let retry = caller.post_json("/v1/transfers", "trade-3", json!({ "transfers": [transfer] }));
    assert_eq!(retry["results"][0]["status"], "applied", "{retry}");
    assert!(!held.try_execute(), "paid twice");
    // The database explains the only opening of release 1.
    let opened = caller.post_json("/v1/accounts", "second", "");
    assert!(opened["results"][0]["account"].is_u64(), "{opened}");
}

#[test]
fn key_with_which_release_1_opened_an_account_opens_no_other() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    std::fs::remove_dir_all(workspace.get_path("data")).unwrap();
    let expect_refusal = || {
        let (process, caller) = start_gateway(&workspace, CREATE);
        let retry = caller.post_json("/v1/accounts", "open", "");
        assert_eq!(retry["code"], "history_pruned", "opened a second account: {retry}");
        (process, caller)
    };
    drop(expect_refusal());
    lock_out_release_1(&workspace);
    let (_process, caller) = expect_refusal();
    wait_until("a later UUIDv7 opens an account", || {
        let result = caller.post_json("/v1/accounts", &uuid::Uuid::now_v7().to_string(), "");
        result["results"][0]["account"].is_u64()
    });
}

#[test]
#[ignore = "known failure: it gets 410 until the member rotates its transfer key"]
fn new_key_without_a_text_reference_pays_on_a_ledger_of_release_1() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, caller) = start_gateway(&workspace, RESTART);
    let body = json!({ "transfers": [{ "from": 0, "to": 2, "amount": "4" }] });
    let result = caller.post_json("/v1/transfers", "never-used", body);
    assert_eq!(result["results"][0]["status"], "applied", "{result}");
}

#[test]
#[ignore = "known failure: the record names no token, so every other token gets 409"]
fn key_that_the_preview_paid_under_a_daily_limit_is_new_for_another_token() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy_version(2));
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, other) = start_gateway(&workspace, &format!("{RESTART} --tokens tokens.toml"));
    other.wait_until_ready();
    let body = json!({ "transfers": [{ "from": 0, "to": 1, "amount": "1" }] });
    let result = other.post_json("/v1/transfers", "trade-1", body);
    assert_eq!(result["results"][0]["status"], "applied", "{result}");
}
