//! An idempotency key executes once, whatever happens to the gateway and the ledger.

use std::sync::Arc;

use futures_util::future::try_join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use rustix::process::Signal;
use serde_json::{Value, json};
use uuid::Uuid;

use super::{
    CREATE, RESTART, RUNTIME, create_body, retry_call, send_call, send_once, start_gateway,
    start_gateway_in,
};
use crate::harness::{Workspace, lock_machine, wait_until};

const ACCOUNTS: &str = "account,member,balance\n0,0,1000000000\n1,1,0\n";

#[test]
fn keys_execute_once_across_kills_restores_and_failover_under_load() {
    const CALLER_COUNT: u64 = 200;
    const MAX_KILL_COUNT: usize = 16;
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    // Key `i` transfers `i + 1` credits. An entry holds the response, once one has arrived.
    let responses = Arc::new(Mutex::new(Vec::<Option<Value>>::new()));
    let count_responses = || responses.lock().iter().flatten().count();
    let (_standby_process, standby) = start_gateway_in(&workspace, "standby", CREATE);
    let is_unanswered_key_saved = || {
        let keys = responses.lock().iter().positions(Option::is_none).collect_vec();
        keys.chunks(100).any(|keys| {
            let lookups = keys
                .iter()
                .map(|key| send_call(standby.create_get(&format!("/v1/submissions/{key}"))));
            let results = RUNTIME.block_on(try_join_all(lookups)).unwrap();
            results.iter().any(|result| result["results"][0]["status"] == "applied")
        })
    };
    // Each return to a directory is a restore of an old copy.
    let directories = ["data", "data", "other"];
    for kill_index in 0.. {
        assert!(kill_index < MAX_KILL_COUNT, "no kill interrupted a call that then executed");
        // A kill can fall between two requests, so kills repeat until one has lost a response. The
        // look-ups precede the last kill, so that they do not delay the retries after it.
        let is_last_kill = kill_index >= directories.len() && is_unanswered_key_saved();
        let directory = directories.get(kill_index).unwrap_or(&"data");
        let (mut process, caller) = start_gateway_in(&workspace, directory, RESTART);
        let target_count = count_responses() + CALLER_COUNT as usize / 2 + 100 * kill_index;
        let callers = (0..CALLER_COUNT).map(|_| {
            let (caller, responses) = (caller.clone(), responses.clone());
            RUNTIME.spawn(async move {
                loop {
                    let index = {
                        let mut responses = responses.lock();
                        responses.push(None);
                        responses.len() - 1
                    };
                    let body = create_body(0, 1, index as u64 + 1);
                    let call = caller.create_post("/v1/transfers", &index.to_string(), body);
                    let Ok(response) = retry_call(call).await else { return };
                    responses.lock()[index] = Some(response);
                }
            })
        });
        let callers = try_join_all(callers.collect_vec());
        wait_until("the gateway has responded to enough calls", || {
            count_responses() >= target_count
        });
        process.send_signal(Signal::KILL);
        process.wait_for_exit();
        RUNTIME.block_on(callers).unwrap();
        if is_last_kill {
            break;
        }
    }

    let responses = responses.lock().clone();
    // Both gateways get every key at once, while the last one's requests may be in flight.
    std::fs::remove_dir_all(workspace.get_path("data")).unwrap();
    let (_process, caller) = start_gateway(&workspace, RESTART);
    for chunk in &responses.iter().enumerate().rev().chunks(250) {
        let retries =
            chunk.cartesian_product([&caller, &standby]).map(async |((index, earlier), caller)| {
                let body = create_body(0, 1, index as u64 + 1);
                let response =
                    retry_call(caller.create_post("/v1/transfers", &index.to_string(), body))
                        .await?;
                assert_eq!(response["results"][0]["status"], "applied", "{response}");
                assert!(earlier.as_ref().is_none_or(|earlier| *earlier == response), "key {index}");
                reqwest::Result::Ok(())
            });
        RUNTIME.block_on(try_join_all(retries)).unwrap();
    }
    assert_eq!(caller.get_balance(1), (1..=responses.len() as u64).sum::<u64>());
}

#[test]
fn concurrent_calls_with_one_key_execute_one_body_once() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, caller) = start_gateway(&workspace, CREATE);
    let amounts = [3, 1000].repeat(32);
    let calls = amounts.iter().map(|&amount| {
        retry_call(caller.create_post("/v1/transfers", "key", create_body(0, 1, amount)))
    });
    let responses = RUNTIME.block_on(try_join_all(calls)).unwrap();

    let (saved, executed_amount) = (caller.get_json("/v1/submissions/key"), caller.get_balance(1));
    assert!(amounts.contains(&executed_amount), "{executed_amount}");
    for (amount, response) in amounts.into_iter().zip(responses) {
        if amount == executed_amount {
            assert_eq!(response, saved);
        } else {
            assert_eq!(response["code"], "request_conflict");
        }
    }
    let equivalent = json!({ "transfers": [{ "linked": false, "amount": executed_amount.to_string(), "to": 1, "from": 0 }] });
    assert_eq!(caller.post_transfers("key", equivalent), saved);
    assert_eq!(caller.post_json("/v1/accounts", "key", "")["code"], "request_conflict");
}

#[test]
fn expired_submission_executes_once_after_a_retry() {
    retry_expired_submission(7, 8);
}

/// The ledger has no record of the key, so another gateway would accept any body for it.
#[test]
fn expired_submission_leaves_its_key_unused() {
    retry_expired_submission(8, 7);
}

/// The expired submission has the amount 7.
fn retry_expired_submission(amount: u64, conflicting_amount: u64) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let mut devnet = workspace.start_devnet("--accounts-file accounts.csv");
    devnet.kill_validators(&[0, 1, 2, 3]);
    let (mut process, caller) = start_gateway(&workspace, &format!("{CREATE} --expiry 1"));
    let body = create_body(0, 1, 7);
    // The wait outlasts the expiry and the clock error that validators tolerate.
    let call = caller.create_post("/v1/transfers?wait_ms=4000", "key", &body);
    assert_eq!(send_once(call)["code"], "result_pending");
    process.send_signal(Signal::KILL);
    process.wait_for_exit();

    let (_process, caller) = start_gateway(&workspace, RESTART);
    // Only the validators can prove expiry, so a retry is not signed again yet.
    let call = caller.create_post("/v1/transfers?wait_ms=0", "key", &body);
    assert_eq!(send_once(call)["code"], "result_pending");
    (0..4).for_each(|index| devnet.restart_validator(&workspace, index));
    let get_code = || caller.get_json("/v1/submissions/key")["code"].take();
    wait_until("the submission resolves", || get_code() != "result_pending");
    assert_eq!(get_code(), "request_expired");
    assert_eq!(caller.get_balance(1), 0);

    let post_amount = |amount| caller.post_transfers("key", create_body(0, 1, amount));
    let saved = post_amount(amount);
    assert_eq!(saved["results"][0]["status"], "applied");
    assert_eq!(post_amount(amount), saved);
    assert_eq!(post_amount(conflicting_amount)["code"], "request_conflict");
    assert_eq!(caller.get_balance(1), amount);
}

#[test]
fn key_has_one_result_in_any_spelling_through_any_gateway_or_command() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, caller) = start_gateway(&workspace, CREATE);
    let keys = [Uuid::now_v7().to_string(), "8e03978e-40d5-43e8-bc93-6894a57f9324".to_owned()];
    let body =
        json!({ "transfers": [{ "from": 0, "to": 1, "amount": "5", "reference": "=RE/0047" }] });
    let others = (0..50).map(|index| (index.to_string(), create_body(0, 1, 1)));
    let calls = others.chain(keys.iter().map(|key| (key.clone(), body.clone())));
    let calls =
        calls.map(|(key, body)| retry_call(caller.create_post("/v1/transfers", &key, body)));
    let results = RUNTIME.block_on(try_join_all(calls)).unwrap();

    let (_other_process, other) = start_gateway_in(&workspace, "other", RESTART);
    let verify = format!("verify --genesis-root {} receipt", devnet.get_genesis_root());
    for (key, saved) in keys.iter().zip(&results[50..]) {
        assert_eq!(other.post_transfers(&format!("\"{}\"", key.to_uppercase()), &body), *saved);
        let transfer =
            format!("transfer --cluster net --from 0 --to 1 --key {key} --reference =RE/0047");
        let result = workspace.expect_json(0, &format!("{transfer} --amount 5 --receipt receipt"));
        assert_eq!(
            (&result["index"], &result["saved_earlier"]),
            (&saved["results"][0]["index"], &json!(true))
        );
        assert_eq!(workspace.expect_json(0, &verify)["operations"][0]["reference"], "=RE/0047");
        std::fs::remove_file(workspace.get_path("receipt")).unwrap();
        workspace.expect_error(2, &format!("{transfer} --amount 6"), "used for other operations");
    }
    let result =
        workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 40 --key cli");
    assert_eq!(result["saved_earlier"], false);
    assert_eq!(caller.post_transfers("cli", create_body(0, 1, 40))["height"], result["height"]);
    assert_eq!(
        (caller.get_balance(1), other.get_json("/v1/submissions/x")["status"].take()),
        (100, json!(404))
    );

    let ids = results.iter().map(|result| result["request_id"].as_str().unwrap()).collect_vec();
    let shared_id = ids[..50].iter().duplicates().next().expect("no two calls shared a request");
    let key = ids.iter().position(|id| id == shared_id).unwrap();
    workspace.write_file("receipt", other.get_bytes(&format!("/v1/submissions/{key}/receipt")));
    let count_operations =
        |command: &str| workspace.expect_json(0, command)["operations"].as_array().unwrap().len();
    assert_eq!(count_operations(&verify), 1);
    assert_eq!(
        count_operations(&format!("request --cluster net --member 0 --id {shared_id}")),
        ids.iter().filter(|&id| id == shared_id).count()
    );
}
