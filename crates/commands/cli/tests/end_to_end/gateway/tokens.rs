//! Named tokens, their limits, and the call log.

use std::os::unix::fs::MetadataExt;

use futures_util::future::try_join_all;
use itertools::Itertools;
use serde_json::{Value, json};

use super::{CREATE, Caller, RUNTIME, create_body, retry_call, start_gateway_in};
use crate::harness::{Workspace, lock_machine, wait_until};

pub fn add_token(workspace: &Workspace, arguments: &str) -> String {
    let result =
        workspace.expect_json(0, &format!("token add --tokens tokens.toml --name {arguments}"));
    result["token"].as_str().unwrap().to_owned()
}

pub fn get_status(response: &Value) -> &str {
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
    for path in ["accounts/2", "accounts/%32", "accounts/2/statement", "accounts/1"] {
        assert_eq!(get_status(&desk.get_json(&format!("/v1/{path}"))), "forbidden", "{path}");
    }
    assert_eq!(get_status(&desk.get_json("/v1/submissions/foreign/receipt")), "unknown_request");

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
    let paid_index =
        responses.iter().position(|response| get_status(response) == "applied").unwrap();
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
    wait_until("named tokens are refused", || reader.get_json("/v1/accounts/0")["status"] == 503);
    owner.wait_until_unready("named tokens");
    assert_eq!(owner.get_balance(2), 4999);
}

#[test]
fn each_token_has_its_own_keys_on_all_gateways() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", "account,member,balance\n0,0,5000\n1,1,0\n2,0,5000\n");
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let tokens =
        ["first", "second --max-daily-amount 99", "other --accounts 2", "reader --read-only"]
            .map(|arguments| add_token(&workspace, arguments));
    let start_gateway = |directory| {
        let (process, caller) =
            start_gateway_in(&workspace, directory, &format!("{CREATE} --tokens tokens.toml"));
        (process, tokens.clone().map(|token| Caller { token, ..caller.clone() }))
    };
    let ((_left_process, left), (_right_process, right)) = (start_gateway("a"), start_gateway("b"));
    let calls = [&left[0], &right[1], &right[0], &left[1]].map(|caller| {
        retry_call(caller.create_post("/v1/transfers", "order-1", create_body(0, 1, 5)))
    });
    let results = RUNTIME.block_on(try_join_all(calls)).unwrap();
    assert_eq!((&results[..2], left[0].get_balance(1)), (&results[2..], 10));

    let (_process, [first, second, other, reader]) = start_gateway("rebuilt");
    let look_up = |caller: &Caller, key: &str| caller.get_json(&format!("/v1/submissions/{key}"));
    assert_eq!([look_up(&first, "order-1"), look_up(&second, "order-1")], results[..2]);
    assert_eq!(look_up(&other, "order-1"), look_up(&other, "unused"));
    assert!(results.contains(&look_up(&reader, "order-1")));
    for caller in [&first, &second] {
        assert_eq!(
            get_status(&caller.post_transfers("order-1", create_body(0, 1, 6))),
            "request_conflict"
        );
    }
    assert_eq!(get_status(&other.post_transfers("order-1", create_body(2, 1, 1))), "applied");

    // Like a key that an earlier release paid, one of a command has no owner.
    workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 20 --key command");
    let uuid = "8e03978e-40d5-43e8-bc93-6894a57f9324";
    for key in ["command", uuid] {
        assert_eq!(
            first.post_transfers(key, create_body(0, 1, 20)),
            second.post_transfers(key, create_body(0, 1, 20))
        );
        for path in [key, &format!("{key}/receipt")] {
            assert_eq!(get_status(&look_up(&other, path)), "forbidden");
        }
    }
    assert_eq!(first.get_balance(1), 51);
}

#[test]
fn renewal_after_a_leak_revokes_every_earlier_token_and_keeps_the_limits() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let first_token = add_token(&workspace, "desk --accounts 0 --max-call-amount 50");
    let renew_token = |flags: &str| {
        let command = format!("token renew --tokens tokens.toml --name desk{flags}");
        workspace.expect_json(0, &command)["token"].as_str().unwrap().to_owned()
    };
    let tokens = [first_token, renew_token("")];
    let (_process, owner) =
        start_gateway_in(&workspace, "data", &format!("{CREATE} --tokens tokens.toml"));
    let leaked = tokens.map(|token| Caller { token, ..owner.clone() });
    assert!(leaked.iter().all(|caller| caller.get_json("/v1/token")["name"] == "desk"));

    let renewed = Caller { token: renew_token(" --revoke-old"), ..owner };
    wait_until("the new token works", || renewed.get_json("/v1/token")["name"] == "desk");
    assert!(leaked.iter().all(|caller| caller.get_json("/v1/token")["status"] == 401));
    for (body, expected) in
        [(create_body(0, 1, 51), "limit_exceeded"), (create_body(4, 1, 1), "forbidden")]
    {
        assert_eq!(get_status(&renewed.post_transfers("key", body)), expected);
    }
    workspace.expect_error(0, "token add --tokens tokens.toml --name all", "has no limits");
}

#[test]
fn limits_count_applied_transfers_and_refuse_no_paid_call_until_the_token_expires() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let token = add_token(&workspace, "desk --max-call-amount 900 --max-daily-amount 1000");
    let (_process, owner) =
        start_gateway_in(&workspace, "data", &format!("{CREATE} --tokens tokens.toml"));
    let desk = Caller { token, ..owner.clone() };
    let body = json!({ "transfers": [
        { "from": 0, "to": 1, "amount": "1", "reference": "" }, { "from": 0, "to": 99, "amount": "800" }] });
    let saved = desk.post_transfers("key", &body);
    assert_eq!(desk.get_json("/v1/token")["remaining_daily_amount"], "999");
    let noncharacter =
        json!({ "transfers": [{ "from": 0, "to": 1, "amount": "1", "reference": "\u{ffff}" }] });
    assert_eq!(get_status(&desk.post_transfers("new", noncharacter)), "malformed");

    let renewal = workspace
        .expect_json(0, "token renew --tokens tokens.toml --name desk --output desk.token");
    assert_eq!(workspace.get_path("desk.token").metadata().unwrap().mode() & 0o777, 0o600);
    let renewed = Caller { token: workspace.read_file("desk.token").trim().to_owned(), ..owner };
    let edit_file = |old: &str, new| {
        workspace.write_file("tokens.toml", workspace.read_file("tokens.toml").replace(old, new))
    };
    edit_file("\"900\"", "\"2\"");
    wait_until("the limit is lowered", || renewed.get_json("/v1/token")["max_call_amount"] == "2");
    for caller in [&desk, &renewed] {
        assert_eq!(caller.post_transfers("key", &body), saved);
        assert_eq!(get_status(&caller.post_transfers("new", &body)), "limit_exceeded");
    }
    edit_file(renewal["expires"].as_str().unwrap(), "2020-01-01T00:00:00Z");
    wait_until("the token has expired", || {
        renewed.get_json("/v1/token").to_string().contains("expired at 2020")
    });
}
