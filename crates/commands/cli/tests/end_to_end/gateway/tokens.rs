//! Named tokens, their limits, and the call log.

use futures_util::future::try_join_all;
use itertools::Itertools;
use serde_json::{Value, json};

use super::{CREATE, Caller, RUNTIME, create_body, retry_call, start_gateway_in};
use crate::harness::{Workspace, lock_machine, wait_until};

fn add_token(workspace: &Workspace, arguments: &str) -> String {
    let result =
        workspace.expect_json(0, &format!("token add --tokens tokens.toml --name {arguments}"));
    result["token"].as_str().unwrap().to_owned()
}

fn get_status(response: &Value) -> &str {
    response["code"].as_str().or(response["results"][0]["status"].as_str()).unwrap()
}

#[test]
fn tokens_keep_to_their_scopes_and_limits_on_all_gateways_until_revoked() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", "account,member,balance\n0,0,5000\n1,1,0\n2,0,5000\n");
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let token =
        add_token(&workspace, "desk --accounts 0 --max-call-amount 50 --max-daily-amount 105");
    let start_gateway = |directory| {
        let (process, caller) =
            start_gateway_in(&workspace, directory, &format!("{CREATE} --tokens tokens.toml"));
        caller.wait_until_ready();
        (process, Caller { token: token.clone(), ..caller.clone() }, caller)
    };
    let ((first_process, first, _), (_process, desk, owner)) =
        (start_gateway("a"), start_gateway("b"));
    for (key, body, expected) in [
        ("large", create_body(0, 1, 51), "limit_exceeded"),
        ("foreign", create_body(2, 1, 1), "forbidden"),
        ("rejected", create_body(0, 9, 50), "unknown_account"),
    ] {
        assert_eq!(get_status(&desk.post_transfers(key, body)), expected);
    }
    assert_eq!(get_status(&owner.post_transfers("foreign", create_body(2, 0, 1))), "applied");
    assert_eq!(get_status(&desk.post_json("/v1/accounts", "open", "")), "forbidden");
    for path in [
        "accounts/2",
        "accounts/%32",
        "accounts/2/statement",
        "feed",
        "submissions/foreign/receipt",
    ] {
        assert_eq!(get_status(&desk.get_json(&format!("/v1/{path}"))), "forbidden", "{path}");
    }

    let calls = (0..40).zip([&first, &desk].into_iter().cycle()).map(|(index, caller)| {
        retry_call(caller.create_post(
            "/v1/transfers",
            &format!("key-{index}"),
            create_body(0, 1, 10),
        ))
    });
    let responses = RUNTIME.block_on(try_join_all(calls)).unwrap();
    assert_eq!(
        responses.iter().map(get_status).counts(),
        [("applied", 10), ("limit_exceeded", 30)].into()
    );
    drop(first_process);
    let (_process, rebuilt, _) = start_gateway("c");
    let paid_index = responses.iter().position(|it| get_status(it) == "applied").unwrap();
    assert_eq!(
        rebuilt.post_transfers(&format!("key-{paid_index}"), create_body(0, 1, 10)),
        responses[paid_index]
    );
    assert_eq!(get_status(&rebuilt.post_transfers("last", create_body(0, 1, 6))), "limit_exceeded");
    assert_eq!(get_status(&rebuilt.post_transfers("last", create_body(0, 1, 5))), "applied");
    assert_eq!(rebuilt.get_balance(0), 5001 - 105);

    let log = workspace.read_file("tokens.toml.log");
    let lines = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let (result, call) = lines.rev().next_tuple().unwrap();
    assert_eq!(
        [&call["token"], &call["key"], &call["transfers"][0]["amount"]],
        ["desk", "last", "5"]
    );
    assert_eq!((&result["event"], get_status(&result)), (&json!("saved"), "applied"));
    assert!(!log.contains(&token) && !workspace.read_file("tokens.toml").contains(&token));
    let metrics = String::from_utf8(owner.get_bytes("/metrics")).unwrap();
    assert!(metrics.contains("silverbrook_gateway_ready 1") && metrics.contains("status=\"403\""));

    let reader = Caller { token: add_token(&workspace, "audit --read-only"), ..owner.clone() };
    workspace.expect_json(0, "token revoke --tokens tokens.toml --name desk");
    wait_until("the token is revoked", || desk.get_json("/v1/accounts/0")["status"] == 401);
    assert_eq!(reader.get_balance(2), 4999);
    assert_eq!(get_status(&reader.post_transfers("read", create_body(0, 1, 1))), "forbidden");
    workspace.write_file("tokens.toml", "damaged");
    wait_until("named tokens are refused", || reader.get_json("/v1/accounts/0")["status"] == 401);
    assert_eq!(owner.get_balance(2), 4999);
}
