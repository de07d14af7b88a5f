//! A gateway of the release in `OLD_BINARY` pays keys before and during the upgrade. None executes twice.

use std::fs;

use rand::RngExt;
use serde_json::{Value, json};
use uuid::Uuid;

use super::old_release::{Run, iterate_seeds, start_old_release};
use super::stored_state::{Stage, StoredStates};
use super::{check_ledger, kill_validator, read_results, start_validator};
use crate::compatibility::{copy_tree, lock_out_release_1};
use crate::gateway::{COMMAND, CREATE, Caller, RESTART, connect_caller, start_gateway_in};
use crate::harness::{Workspace, lock_machine};

/// Above the row indices of `bench`. Each key has a reference of its own.
pub(super) const FIRST_REFERENCE: usize = 2_000_000_000;

pub(super) struct KeyedCall {
    key: String,
    path: &'static str,
    body: String,
    /// What a gateway has answered with 200.
    result: Option<Value>,
}

/// The new gateway gets the old one's directory, an outdated copy of it, or none.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Directory {
    Kept,
    Outdated,
    Lost,
}

/// Even seeds kill every validator before the first upgrade. Unless the new gateway takes its directory, the old one keeps running, and validators accept its requests.
#[test]
#[ignore = "needs the binary of an earlier release"]
fn keys_of_an_earlier_gateway_execute_once_through_upgrades_in_random_order() {
    let _machine = lock_machine();
    for seed in iterate_seeds() {
        let directory = [Directory::Kept, Directory::Lost, Directory::Outdated][seed as usize % 3];
        let mut run = Run::start(seed);
        let is_release_1 = !run.workspace.read_file("net/genesis.json").contains("launch_nonce");
        let start_old_gateway = |workspace: &Workspace, arguments| {
            let process = start_old_release(workspace, &format!("{COMMAND} {arguments}"));
            let caller = connect_caller(workspace, &process);
            (process, caller)
        };
        let mut calls = vec![KeyedCall::new_opening()];
        let (process, old) = start_old_gateway(&run.workspace, CREATE);
        calls[0].post_call(&old);
        pay_keys(&old, &mut calls, ["order-1".to_owned(), Uuid::now_v7().to_string()]);
        drop(process);
        if directory == Directory::Outdated {
            copy_tree(&run.workspace.get_path("data"), &run.workspace.get_path("new-data"));
        }
        let (process, old) = start_old_gateway(&run.workspace, RESTART);
        let uuids = [
            uuid::Builder::from_random_bytes(rand::random()).into_uuid().to_string().to_uppercase(),
            Uuid::now_v7().simple().to_string(),
        ];
        let texts = [r#""quoted""#, r"CORP\desk", r#""a\\b""#, "k,k"].map(str::to_owned);
        // From 0.5.0 on, a gateway refuses a new key with a backslash.
        let mut version = start_old_release(&run.workspace, "--version");
        version.wait_for_exit();
        let accepts_backslash = !version.read_log().contains(" 0.5.");
        let texts = texts.into_iter().filter(|text| accepts_backslash || !text.contains('\\'));
        pay_keys(&old, &mut calls, texts.chain(uuids));

        let mut stored = StoredStates::default();
        if seed % 2 == 0 {
            start_call(&old, &mut calls);
            run.kill_validators(400);
        }
        for index in run.shuffle_indices() {
            kill_validator(&mut run.validators[index]);
            stored.read_validator(&run.workspace, index);
            start_call(&old, &mut calls);
            trust_loopback(&run.workspace, index);
            run.validators[index] = start_validator(&run.workspace, index);
            run.sleep_randomly(1200);
        }
        start_call(&old, &mut calls);
        let old_process = (directory != Directory::Kept).then_some(process);
        if directory == Directory::Kept {
            fs::rename(run.workspace.get_path("data"), run.workspace.get_path("new-data")).unwrap();
        }
        // Only release 1 has keys that are not on the ledger.
        let may_be_unknown = is_release_1 && directory != Directory::Kept;
        let (process, new) = start_gateway_in(&run.workspace, "new-data", CREATE);
        if old_process.is_some() {
            start_call(&old, &mut calls);
        }
        calls.iter_mut().rev().for_each(|call| call.repeat_call(&new, is_release_1));
        drop(process);
        if is_release_1 {
            if old_process.is_some() && run.rng.random_bool(0.5) {
                start_call(&old, &mut calls);
            }
            lock_out_release_1(&run.workspace);
            if old_process.is_some() {
                start_call(&old, &mut calls);
            }
        }
        let (_process, new) = start_gateway_in(&run.workspace, "new-data", RESTART);
        calls.iter_mut().for_each(|call| call.repeat_call(&new, may_be_unknown));
        pay_keys(&new, &mut calls, ["new".to_owned()]);

        run.bench.wait_for_exit();
        // It fails if a reference occurs twice.
        check_ledger(&run.workspace, run.validators, &stored, Stage::Committed);
        let transfers = read_results(&run.workspace, "transfers.csv", "reference");
        for (index, call) in calls.iter().enumerate().skip(1) {
            let is_executed = transfers.contains_key(&(FIRST_REFERENCE + index).to_string());
            assert!(is_executed || call.result.is_none() && may_be_unknown, "{}", call.key);
        }
        let answered_count = calls.iter().filter(|call| call.result.is_some()).count();
        println!(
            "seed {seed}, {directory:?}: {answered_count} of {} keys have a result",
            calls.len()
        );
    }
}

impl KeyedCall {
    fn new_opening() -> Self {
        Self { key: "open".to_owned(), path: "/v1/accounts", body: String::new(), result: None }
    }

    fn new_transfer(key: String, index: usize) -> Self {
        let reference = (FIRST_REFERENCE + index).to_string();
        let transfer = json!({ "from": 0, "to": 1, "amount": "1", "reference": reference });
        let body = json!({ "transfers": [transfer] }).to_string();
        Self { key, path: "/v1/transfers", body, result: None }
    }

    pub fn post_call(&mut self, caller: &Caller) {
        self.repeat_call(caller, false);
    }

    /// Expects the first result, if there is one. With `may_be_unknown`, also accepts 410.
    fn repeat_call(&mut self, caller: &Caller, may_be_unknown: bool) {
        let response = caller.post_json(self.path, &self.key, &self.body);
        if !(may_be_unknown && response["code"] == "history_pruned") {
            assert!(response["height"].is_u64(), "{}: {response}", self.key);
            let first = self.result.get_or_insert(response.clone());
            assert_eq!(
                (&first["height"], &first["results"]),
                (&response["height"], &response["results"]),
                "{}",
                self.key
            );
        }
    }
}

pub(super) fn pay_keys(
    caller: &Caller,
    calls: &mut Vec<KeyedCall>,
    keys: impl IntoIterator<Item = String>,
) {
    for key in keys {
        let mut call = KeyedCall::new_transfer(key, calls.len());
        call.post_call(caller);
        calls.push(call);
    }
}

/// Leaves a call in flight.
pub(super) fn start_call(caller: &Caller, calls: &mut Vec<KeyedCall>) {
    let call = KeyedCall::new_transfer(format!("in-flight-{}", calls.len()), calls.len());
    caller.post_once(&format!("{}?wait_ms=0", call.path), &call.key, &call.body);
    calls.push(call);
}

/// Release 1 sends no token.
pub(super) fn trust_loopback(workspace: &Workspace, index: usize) {
    let name = format!("net/validator-{index}/node.toml");
    let config = workspace.read_file(&name);
    if !config.contains("[access]") {
        workspace.write_file(&name, format!("{config}\n[access]\ntrust_loopback = true\n"));
    }
}
