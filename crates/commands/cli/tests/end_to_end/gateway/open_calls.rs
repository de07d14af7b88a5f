//! Calls that wait: their memory is bounded, and their results are logged without their callers.

use std::time::Duration;

use futures_util::future::select_all;
use serde_json::Value;

use super::access::create_workspace;
use super::refusals::start_with_token;
use super::tokens::add_token;
use super::{Caller, RUNTIME, create_body, send_call, send_once};
use crate::harness::{Workspace, lock_machine, wait_until};

#[test]
fn waiting_runs_of_one_token_are_refused_before_they_exhaust_the_memory_of_others() {
    let workspace = create_workspace();
    let [token, other_token] = ["desk", "other"].map(|name| add_token(&workspace, name));
    let (_process, desk) = start_with_token(&workspace, "data", &token);
    let rows = (0..1024).map(|index| format!("0,1,1,INV-{index},{}\n", "x".repeat(990)));
    let file = rows.fold("from,to,amount,reference,comment\n".to_owned(), |file, row| file + &row);
    let calls = (0..40).map(|index| {
        let call = desk.create_post("/v1/runs?wait_ms=60000", &index.to_string(), &file);
        RUNTIME.spawn(send_call(call))
    });
    let (first_response, ..) = RUNTIME.block_on(select_all(calls));
    assert_eq!(first_response.unwrap().unwrap()["code"], "overloaded");
    let other = Caller { token: other_token, ..desk };
    assert_eq!(
        send_once(other.create_post("/v1/runs?wait_ms=0", "key", &file))["code"],
        "not_ready"
    );
}

#[test]
fn result_is_logged_after_a_disconnection_a_timeout_or_a_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[0, 1, 2, 3]);
    let (token, body) = (add_token(&workspace, "desk"), create_body(0, 1, 1));
    let start_with_pending_call = |key| {
        let (process, desk) = start_with_token(&workspace, "data", &token);
        let call = desk.create_post("/v1/transfers?wait_ms=0", key, &body);
        assert_eq!(send_once(call)["code"], "result_pending");
        (process, desk)
    };
    drop(start_with_pending_call("resumed"));
    let (_process, desk) = start_with_pending_call("timeout");
    let has_line = |key: &str, is_expected: fn(&Value) -> bool| {
        let log = workspace.read_file("tokens.toml.log");
        log.lines()
            .flat_map(str::parse::<Value>)
            .any(|line| line["key"] == key && is_expected(&line))
    };
    wait_until("the gateway has the call", || {
        let call = desk.create_post("/v1/transfers", "disconnected", &body);
        _ = RUNTIME.block_on(send_call(call.timeout(Duration::from_millis(200))));
        has_line("disconnected", |_| true)
    });

    (0..4).for_each(|index| devnet.restart_validator(&workspace, index));
    for key in ["resumed", "timeout", "disconnected"] {
        wait_until(&format!("the log has the result of {key}"), || {
            has_line(key, |line| line["event"] == "saved" || line["code"] == "request_expired")
        });
    }
}

#[test]
fn result_is_logged_after_a_refused_retry_of_a_pending_key() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[0, 1, 2, 3]);
    let (_process, desk) = start_with_token(&workspace, "data", &add_token(&workspace, "desk"));
    let mut body = create_body(0, 1, 1);
    for expected in ["result_pending", "invalid_request"] {
        let call = desk.create_post("/v1/transfers?wait_ms=0", "key", &body);
        assert_eq!(send_once(call)["code"], expected);
        body["transfers"][0]["linked"] = true.into();
    }
    (0..4).for_each(|index| devnet.restart_validator(&workspace, index));
    wait_until("the log has the result", || {
        let log = workspace.read_file("tokens.toml.log");
        log.contains(r#""event":"saved""#) || log.contains("request_expired")
    });
}

#[test]
fn list_of_accounts_at_a_future_height_delays_no_other_list() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let (_process, desk) = start_with_token(&workspace, "data", &add_token(&workspace, "desk"));
    desk.wait_until_ready();
    let calls =
        (0..20).map(|_| RUNTIME.spawn(send_call(desk.create_get("/v1/accounts?at_height=999"))));
    let (first_response, _, _others) = RUNTIME.block_on(select_all(calls));
    assert_eq!(first_response.unwrap().unwrap()["code"], "height_not_reached");
    let call = desk.create_get("/v1/accounts").timeout(Duration::from_secs(50));
    assert_eq!(send_once(call)["accounts"].as_array().unwrap().len(), 2);
}
