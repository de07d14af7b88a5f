//! A gateway that cannot pay is not ready, says why, and recovers by itself.

use std::fs;

use serde_json::{Value, json};
use silverbrook_types::Height;

use super::held_request::HeldRequest;
use super::refusals::start_with_token;
use super::tokens::add_token;
use super::{COMMAND, CREATE, RESTART, connect_caller, create_body, send_once, start_gateway};
use crate::epochs::apply_change;
use crate::epochs::restart::{approve_highest_restart, install_restart};
use crate::harness::{BINARY, Workspace, lock_machine, wait_until};
use crate::system_faults::start_wrapped_validators;

#[test]
fn gateway_is_not_ready_without_its_call_log_or_a_quorum() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let (process, caller) = start_gateway(&workspace, &format!("{CREATE} --call-log calls.log"));
    let pay_key = |key| caller.post_transfers(key, create_body(0, 1, 1));
    let link_log = |target| {
        std::os::unix::fs::symlink(target, workspace.get_path("link")).unwrap();
        fs::rename(workspace.get_path("link"), workspace.get_path("calls.log")).unwrap();
    };
    fs::hard_link(workspace.get_path("calls.log"), workspace.get_path("rotated.log")).unwrap();
    link_log("missing/calls.log");
    wait_until("the log fails to reopen", || process.read_log().contains("cannot reopen"));
    let saved = pay_key("first");
    assert_eq!(workspace.read_file("rotated.log").lines().count(), 2);

    link_log("/dev/full");
    wait_until("a call is refused", || pay_key("first")["code"] == "not_ready");
    assert_eq!(pay_key("second")["code"], "not_ready");
    caller.wait_until_unready("call log");
    assert!(String::from_utf8(caller.get_bytes("/metrics")).unwrap().contains("call_log_failed 1"));
    let alert_rules = include_str!("../../../../../../deploy/alerts.yml");
    assert!(alert_rules.contains("expr: silverbrook_gateway_call_log_failed == 1"));
    link_log("rotated.log");
    caller.wait_until_ready();
    assert_eq!(caller.get_json("/v1/submissions/second")["code"], "unknown_request");
    let log = workspace.read_file("rotated.log");
    let lines: Vec<Value> = log.lines().map(|line| serde_json::from_str(line).unwrap()).collect();
    assert_eq!(lines.len(), 2 * lines.iter().filter(|line| line["event"] == "transfers").count());

    devnet.kill_validators(&[1, 2, 3]);
    assert_eq!(caller.get_json("/v1/submissions/second?wait_ms=0")["code"], "not_ready");
    caller.wait_until_unready("quorum");
    assert_eq!(pay_key("first"), saved);
    (1..4).for_each(|index| devnet.restart_validator(&workspace, index));
    caller.wait_until_ready();
}

#[test]
fn gateway_of_a_frozen_member_is_not_ready() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let (_process, caller) = start_gateway(&workspace, CREATE);
    apply_change(&workspace, "--freeze 0");
    caller.wait_until_unready("frozen");
    apply_change(&workspace, "--unfreeze 0");
    caller.wait_until_ready();
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn wrong_clock_is_named_and_leaves_no_call_that_is_paid_later() {
    for (offset, key) in [("+1d", "ahead"), ("-1d", "behind")] {
        let (_machine, workspace) = (lock_machine(), Workspace::new());
        let mut devnet = workspace.start_devnet("--accounts 8");
        devnet.kill_validators(&[0, 1, 2, 3]);
        let command = format!(
            "env LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1 FAKETIME={offset} \
             FAKETIME_DONT_FAKE_MONOTONIC=1 {} {COMMAND} {CREATE} --expiry 5",
            BINARY.as_str()
        );
        let process = workspace.start_process(command.split(' '));
        let caller = connect_caller(&workspace, &process);
        let post_key = |key| {
            send_once(caller.create_post("/v1/transfers?wait_ms=0", key, create_body(0, 1, 1)))
        };
        assert_eq!(post_key(key)["code"], "result_pending");
        (0..4).for_each(|index| devnet.restart_validator(&workspace, index));
        caller.wait_until_unready(&format!(" s {key}"));
        assert!(post_key("new")["detail"].as_str().unwrap().starts_with("this host's clock"));
        drop(process);

        let (_process, caller) = start_gateway(&workspace, RESTART);
        let look_up_key = || caller.get_json(&format!("/v1/submissions/{key}"))["code"].take();
        wait_until("the call is dropped", || {
            let code = look_up_key();
            code == "request_expired" || code == "unknown_request"
        });
        assert_eq!(
            caller.post_transfers(key, create_body(0, 1, 2))["results"][0]["status"],
            "applied"
        );
    }
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn refusal_before_midnight_excludes_a_request_under_the_next_days_limit() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let token =
        workspace.expect_json(0, "token add --tokens tokens.toml --name desk --max-daily-amount 3");
    // Sets all clocks to 23:58:01 UTC tomorrow.
    let offset_s = 2 * 86_400 - 119 - jiff::Timestamp::now().as_second() % 86_400;
    let wrapper = wrap_clock(offset_s);
    let _validators = start_wrapped_validators(&workspace, &devnet, |_| wrapper.clone());
    let binary = BINARY.as_str();
    let command = format!("{wrapper} {binary} {COMMAND} {CREATE} --tokens tokens.toml");
    let process = workspace.start_process(command.split(' '));
    let mut caller = connect_caller(&workspace, &process);
    caller.token = token["token"].as_str().unwrap().to_owned();
    caller.wait_until_ready();
    let result = caller.post_transfers("first", create_body(0, 1, 2));
    assert_eq!(result["results"][0]["status"], "applied", "{result}");
    let (height, lifetime_ms) =
        (Height(result["height"].as_u64().unwrap()), (offset_s as u64 + 120) * 1000);
    let held = HeldRequest::sign(&workspace, &devnet, "second", height, lifetime_ms);
    let refusal = caller.post_transfers("second", create_body(0, 1, HeldRequest::AMOUNT));
    assert_eq!(refusal["code"], "limit_exceeded");
    assert!(!held.try_execute(), "the refused call executed");
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn daily_limit_holds_on_each_day_of_the_ledger_although_the_gateways_clocks_differ() {
    const DAY_S: i64 = 86_400;
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let token =
        workspace.expect_json(0, "token add --tokens tokens.toml --name desk --max-daily-amount 3");
    // Sets the validators' clocks to 23:59:40 UTC tomorrow.
    let offset_s = 2 * DAY_S - 20 - jiff::Timestamp::now().as_second() % DAY_S;
    let _validators = start_wrapped_validators(&workspace, &devnet, |_| wrap_clock(offset_s));
    let mut days = Vec::new();
    for lead_s in [0, 25] {
        let command = format!(
            "{} {} {COMMAND} {CREATE} --tokens tokens.toml",
            wrap_clock(offset_s + lead_s),
            BINARY.as_str()
        );
        let process = workspace.start_process(command.split(' '));
        let mut caller = connect_caller(&workspace, &process);
        caller.token = token["token"].as_str().unwrap().to_owned();
        caller.wait_until_ready();
        let result = caller.post_transfers(&format!("lead-{lead_s}"), create_body(0, 1, 2));
        match result["timestamp_ms"].as_i64() {
            Some(timestamp_ms) => days.push(timestamp_ms / 1000 / DAY_S),
            // On a slow machine, both calls follow midnight.
            None => assert!(result["code"] == "limit_exceeded" && days.len() == 1, "{result}"),
        }
    }
    assert!(days.is_sorted_by(|earlier, later| earlier < later), "{days:?}");
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn running_gateway_reads_and_pays_before_any_batch_follows_a_time_repair() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (_process, caller) = start_gateway(&workspace, CREATE);
    let wrapper = wrap_clock(86_400);
    let validators = start_wrapped_validators(&workspace, &devnet, |_| wrapper.clone());
    let transfer = "transfer --cluster net --from 0 --to 1 --amount 5 --timeout 300";
    let command = format!("{wrapper} {} {transfer}", BINARY.as_str());
    let height = workspace.start_process(command.split(' ')).expect_json(0)["height"].take();
    wait_until("the gateway has the height", || {
        caller.get_json("/v1/accounts/1")["height"].as_u64() >= height.as_u64()
    });
    let expected = caller.get_balance(1);
    drop(validators);

    approve_highest_restart(&workspace);
    let path = format!("/v1/accounts/1?at_time={}", jiff::Timestamp::now());
    let _validators = [0, 1, 2, 3].map(|index| {
        install_restart(&workspace, index);
        devnet.start_validator(&workspace, index, &[])
    });
    caller.wait_until_ready();
    wait_until("the past balance is read", || {
        let balance = caller.get_json(&path)["balance"].take();
        assert!(balance.is_null() || balance == expected.to_string().as_str(), "{balance}");
        !balance.is_null()
    });
    assert_eq!(
        caller.post_transfers("key", create_body(0, 1, 2))["results"][0]["status"],
        "applied"
    );
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn request_from_before_a_time_repair_does_not_execute_after_a_refusal() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let token = add_token(&workspace, "desk --max-daily-amount 3");
    let (process, desk) = start_with_token(&workspace, "data", &token);
    let body = create_body(0, 1, HeldRequest::AMOUNT);
    assert_eq!(desk.post_transfers("first", &body)["results"][0]["status"], "applied");
    drop(process);
    let wrapper = wrap_clock(86_400);
    let validators = start_wrapped_validators(&workspace, &devnet, |_| wrapper.clone());
    let transfer = "transfer --cluster net --from 0 --to 1 --amount 5 --timeout 300";
    let command = format!("{wrapper} {} {transfer}", BINARY.as_str());
    let height = workspace.start_process(command.split(' ')).expect_json(0)["height"].as_u64();
    // Under the wrong clocks it fits in the next day's limit.
    let held = HeldRequest::sign(&workspace, &devnet, "held", Height(height.unwrap()), 86_500_000);
    drop(validators);

    approve_highest_restart(&workspace);
    let _validators = [0, 1, 2, 3].map(|index| {
        install_restart(&workspace, index);
        devnet.start_validator(&workspace, index, &[])
    });
    let (_process, desk) = start_with_token(&workspace, "data", &token);
    desk.wait_until_ready();
    let response = desk.post_transfers("held", &body);
    // If midnight has passed since the first call, the second one is paid.
    assert!(response["code"] == "limit_exceeded" || response["height"].is_u64(), "{response}");
    assert!(!held.try_execute(), "the refused call executed");
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn rejected_amount_that_was_read_under_a_fast_clock_does_not_count_against_a_limit() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let token = add_token(&workspace, "desk --max-daily-amount 1000");
    let (_other_process, other) = start_with_token(&workspace, "other", &token);
    let body = json!({ "transfers": [
        { "from": 0, "to": 1, "amount": "1" }, { "from": 0, "to": 99, "amount": "800" }] });
    let height = other.post_transfers("key", body)["height"].as_u64();
    let command = format!("{} {} {COMMAND} {CREATE}", wrap_clock(2 * 86_400), BINARY.as_str());
    let process = workspace.start_process(command.split(' '));
    let caller = connect_caller(&workspace, &process);
    wait_until("the cache has the key", || {
        let metrics = String::from_utf8(caller.get_bytes("/metrics")).unwrap();
        let value =
            metrics.lines().find_map(|line| line.strip_prefix("silverbrook_gateway_height "));
        value.unwrap().parse().ok() >= height
    });
    drop(process);
    let (_process, desk) = start_with_token(&workspace, "data", &token);
    desk.wait_until_ready();
    assert_eq!(desk.get_json("/v1/token"), other.get_json("/v1/token"));
}

/// The prefix of a command whose clock is `offset_s` ahead.
fn wrap_clock(offset_s: i64) -> String {
    format!(
        "env LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1 FAKETIME=+{offset_s} \
         FAKETIME_DONT_FAKE_MONOTONIC=1"
    )
}
