//! A refusal is true of every attempt of its call, whatever became of the token's limits.

use serde_json::Value;
use silverbrook_submitter::{IdempotencyKey, Owner};
use silverbrook_types::Height;
use uuid::{NoContext, Timestamp, Uuid};

use super::held_request::HeldRequest;
use super::runs::{expect_refusal, post_run};
use super::tokens::add_token;
use super::{CREATE, Caller, create_body, send_once, start_gateway_in};
use crate::harness::{Process, Workspace, lock_machine, wait_until};

const ACCOUNTS: &str = "account,member,balance\n0,0,5000\n1,1,0\n2,0,5000\n";
const FILE: &str = "from,to,amount,reference\n0,1,7,INV-1\n";

pub fn start_with_token(workspace: &Workspace, directory: &str, token: &str) -> (Process, Caller) {
    let (process, caller) =
        start_gateway_in(workspace, directory, &format!("{CREATE} --tokens tokens.toml"));
    (process, Caller { token: token.to_owned(), ..caller })
}

/// Gives the name `desk` a new token with `limits`.
fn replace_token(workspace: &Workspace, caller: &mut Caller, limits: &str) {
    workspace.expect_json(0, "token revoke --tokens tokens.toml --name desk");
    caller.token = add_token(workspace, &format!("desk {limits}"));
    wait_until("the token works", || caller.get_json("/v1/submissions")["status"] != 401);
}

fn post_without_waiting(caller: &Caller, key: &str, amount: u64) -> Value {
    caller.post_once("/v1/transfers?wait_ms=0", key, create_body(0, 1, amount))
}

/// The first answer is final, and no page lists the refusal.
fn expect_prompt_refusal(caller: &Caller, key: &str, amount: u64) {
    let call = caller.create_post("/v1/transfers?wait_ms=60000", key, create_body(0, 1, amount));
    assert_eq!(send_once(call)["code"], "limit_exceeded");
    for path in ["/v1/feed", "/v1/feed?reference=0", "/v1/accounts/0/statement"] {
        assert_eq!(caller.get_json(path)["entries"], serde_json::json!([]), "{path}");
    }
}

#[test]
fn restricted_token_gets_no_403_for_a_key_that_is_or_may_be_paid() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let [token, other_token] = ["desk", "other"].map(|name| add_token(&workspace, name));
    let (_process, mut desk) = start_with_token(&workspace, "data", &token);
    desk.wait_until_ready();
    let body = create_body(0, 1, 5);
    workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 5 --key command");
    Caller { token: other_token, ..desk.clone() }.post_transfers("foreign", &body);
    let submit_calls = |desk: &Caller| {
        let transfers = ["own", "command"].map(|key| desk.post_transfers(key, &body));
        (transfers, desk.post_json("/v1/accounts", "open", ""), post_run(desk, "run", "", FILE))
    };
    let expected = submit_calls(&desk);
    let old_seconds = jiff::Timestamp::now().as_second() as u64 - 31 * 86_400;
    let old_key = Uuid::new_v7(Timestamp::from_unix(NoContext, old_seconds, 0)).to_string();
    for limits in ["--read-only", "--accounts 2", "--max-call-amount 1"] {
        replace_token(&workspace, &mut desk, limits);
        assert_eq!(submit_calls(&desk), expected, "{limits}");
        // The cache has every key, so its date does not make this one uncertain.
        assert_eq!(desk.post_transfers(&old_key, &body)["status"], 403);
        assert_eq!(desk.post_transfers("own", create_body(0, 1, 6))["code"], "request_conflict");
        assert!(post_without_waiting(&desk, "foreign", 5)["results"].is_null());
    }
}

#[test]
fn call_that_a_lowered_limit_excludes_is_refused_at_once_and_never_resumed() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let mut devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let token = add_token(&workspace, "desk --max-call-amount 1000");
    devnet.kill_validators(&[0, 1, 2, 3]);
    let (first_process, first) = start_with_token(&workspace, "a", &token);
    let (second_process, mut second) = start_with_token(&workspace, "b", &token);
    assert_eq!(post_without_waiting(&first, "stored", 500)["code"], "result_pending");
    drop(first_process);
    replace_token(&workspace, &mut second, "--max-daily-amount 100");
    drop(second_process);

    (0..4).for_each(|index| devnet.restart_validator(&workspace, index));
    for directory in ["b", "a"] {
        let (_process, desk) = start_with_token(&workspace, directory, &second.token);
        desk.wait_until_ready();
        assert_eq!(desk.post_transfers("never", create_body(0, 1, 1001))["code"], "limit_exceeded");
        expect_prompt_refusal(&desk, "stored", 500);
        assert_eq!(desk.get_balance(1), 0);
    }
}

#[test]
fn refusal_excludes_a_request_that_another_gateway_has_signed_under_earlier_limits() {
    for is_edited in [false, true] {
        let (_machine, workspace) = (lock_machine(), Workspace::new());
        workspace.write_file("accounts.csv", ACCOUNTS);
        let devnet = workspace.start_devnet("--accounts-file accounts.csv");
        let mut token = add_token(&workspace, "desk --max-call-amount 1000");
        let held = HeldRequest::sign(&workspace, &devnet, "held", Height(0), 110_000);
        if is_edited {
            let text = workspace.read_file("tokens.toml").replace("\"1000\"", "\"1\"");
            workspace.write_file("tokens.toml", text);
        } else {
            workspace.expect_json(0, "token revoke --tokens tokens.toml --name desk");
            token = add_token(&workspace, "desk --max-daily-amount 1");
        }
        let (_process, desk) = start_with_token(&workspace, "new", &token);
        desk.wait_until_ready();
        expect_prompt_refusal(&desk, "held", HeldRequest::AMOUNT);
        assert!(!held.try_execute(), "the refused call executed");
        assert_eq!(desk.get_json("/v1/submissions/held")["code"], "unknown_request");
        let corrected = desk.post_transfers("held", create_body(0, 1, 1));
        assert_eq!(
            (corrected["results"][0]["status"].as_str(), desk.get_balance(1)),
            (Some("applied"), 1)
        );
    }
}

#[test]
fn refusal_of_a_key_that_another_token_has_paid_excludes_the_own_namespace() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let [token, other_token] =
        ["desk --max-call-amount 1", "other"].map(|name| add_token(&workspace, name));
    let (_process, desk) = start_with_token(&workspace, "data", &token);
    let (other, body) =
        (Caller { token: other_token, ..desk.clone() }, create_body(0, 1, HeldRequest::AMOUNT));
    assert_eq!(desk.post_transfers("order", &body)["code"], "limit_exceeded");
    let paid = other.post_transfers("order", &body);
    let key = "order".parse::<IdempotencyKey>().unwrap().with_namespace(Owner::from_name("desk"));
    let height = Height(paid["height"].as_u64().unwrap());
    let held = HeldRequest::sign_with_key(&workspace, &devnet, &key, height, 110_000);
    assert_eq!(desk.post_transfers("order", &body)["code"], "limit_exceeded");
    assert!(!held.try_execute(), "the refused call executed");
    assert_eq!(other.post_transfers("order", &body), paid);
}

#[test]
fn uuid_of_another_token_with_another_body_is_a_conflict_on_every_route() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let [token, other_token] = ["desk", "other"].map(|name| add_token(&workspace, name));
    let (_process, desk) = start_with_token(&workspace, "data", &token);
    let (other, key) = (Caller { token: other_token, ..desk.clone() }, Uuid::now_v7().to_string());
    desk.post_transfers(&key, create_body(0, 1, 5));
    expect_refusal(&other, &key, "", FILE, ["request_conflict", "another body"]);
    assert_eq!(other.post_transfers(&key, create_body(0, 1, 7))["code"], "request_conflict");
    assert_eq!(desk.get_balance(1), 5);
}

#[test]
fn read_only_token_writes_nothing_to_the_call_log() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let token = add_token(&workspace, "reader --read-only");
    let (_process, reader) = start_with_token(&workspace, "data", &token);
    reader.wait_until_ready();
    assert_eq!(reader.post_transfers("key", create_body(0, 1, 1))["code"], "forbidden");
    assert_eq!(reader.post_json("/v1/accounts", "key", "")["code"], "forbidden");
    expect_refusal(&reader, "key", "", FILE, ["forbidden", "read-only"]);
    assert_eq!(workspace.read_file("tokens.toml.log"), "");
}

#[test]
fn new_key_with_a_backslash_is_malformed_on_every_route() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, desk) = start_with_token(&workspace, "data", &add_token(&workspace, "desk"));
    for key in [r#""a\\b""#, r#""a\\\\b""#, r"a\b", r"a\\b"] {
        assert_eq!(desk.post_transfers(key, create_body(0, 1, 5))["code"], "malformed", "{key}");
        expect_refusal(&desk, key, "", FILE, ["malformed", "backslash"]);
    }
    let transfer = r"transfer --cluster net --from 0 --to 1 --amount 5 --key a\b";
    workspace.expect_error(2, transfer, "backslash");
    assert_eq!(desk.get_balance(1), 0);
}
