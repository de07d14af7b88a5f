//! A refusal, a missed deadline and a saved result hold for every later attempt, and a dry run predicts them.

use rustix::process::Signal;
use serde_json::{Value, json};
use silverbrook_submitter::REFUSAL_PERIOD_MS;

use super::deadlines::{assert_deadline_passed, compute_deadline, create_timed_body};
use super::runs::{expect_refusal, start_ready_gateway};
use super::tokens::{add_token, get_status};
use super::{Caller, create_body};
use crate::epochs::apply_change;
use crate::harness::{Workspace, lock_machine, wait_until};
use crate::storage::pruning::{age_history, prune_history, start_devnet_with_snapshots};

const ACCOUNTS: &str = "account,member,balance\n0,0,100000\n1,1,0\n2,2,0\n3,3,0\n4,0,1000\n";
const FILE: &str = "from,to,amount,reference\n0,1,5000,INV-1\n";
const DRY_RUN: &str = "/v1/transfers/dry-run";
const TRANSFER: &str = "transfer --cluster net --from 0 --to 1";

#[test]
fn refused_call_stays_refused_at_a_gateway_whose_limits_allow_it() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let [desk, billing] = ["desk --manage-grants", "billing"].map(|it| add_token(&workspace, it));
    let text = workspace.read_file("tokens.toml").replace("read_only = false", "read_only = true");
    workspace.write_file("narrow.toml", text);
    let [(_wide, wide), (_narrow, narrow)] = ["tokens", "narrow"]
        .map(|name| start_ready_gateway(&workspace, name, &format!("--tokens {name}.toml")));
    let billing = Caller { token: billing, ..wide.clone() };
    let [wide, narrow] = [wide, narrow].map(|caller| Caller { token: desk.clone(), ..caller });
    let expires_at = compute_deadline(3_600_000);
    let grant = json!({ "account": 4, "grantee": 1, "is_locked": true, "expires_at": expires_at });
    for (key, path, body) in [
        ("transfer", "/v1/transfers", create_body(0, 1, 5000).to_string()),
        ("run", "/v1/runs", FILE.replace("5000", "6000")),
        ("grant", "/v1/grants", grant.to_string()),
        ("account", "/v1/accounts", String::new()),
    ] {
        let start_ms = compute_deadline(0).as_millisecond() as u64;
        let refusal = narrow.post_json(path, key, &body);
        let expect_same_refusal = |spelling: &str| {
            let late = wide.post_json(path, spelling, &body);
            assert_eq!(late["code"], "forbidden", "{key}: {late}");
            assert_eq!(late["refused_until_ms"], refusal["refused_until_ms"]);
        };
        expect_same_refusal(key);
        assert!(refusal["refused_until_ms"].as_u64() > Some(start_ms + REFUSAL_PERIOD_MS - 5_000));
        // Another name pays the key, so later attempts take the name's own namespace.
        assert_eq!(get_status(&billing.post_transfers(key, create_body(0, 1, 10))), "applied");
        expect_same_refusal(&format!("{key},{key}"));
        assert_eq!(get_status(&wide.post_transfers(key, create_body(0, 1, 1))), "applied");
    }
    assert_eq!(wide.get_balance(1), 44);

    // The refusals of one name end no attempt of another.
    std::thread::scope(|scope| {
        for key in (0..10).map(|index| format!("order-{index}")) {
            let (refused_key, narrow) = (key.clone(), &narrow);
            scope.spawn(move || narrow.post_transfers(&refused_key, create_body(0, 1, 7)));
            let response =
                billing.post_once("/v1/transfers?wait_ms=60000", &key, create_body(0, 1, 7));
            assert_eq!(get_status(&response), "applied");
        }
    });
}

#[test]
fn dry_run_gets_the_refusal_of_the_real_call_and_writes_nothing() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    workspace.write_file("rows.csv", FILE);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let tokens = ["call --max-call-amount 9", "daily --max-daily-amount 9", "reader --read-only"]
        .map(|arguments| add_token(&workspace, arguments));
    let (_process, owner) = start_ready_gateway(&workspace, "data", "--tokens tokens.toml");
    let [call, daily, reader] = tokens.map(|token| Caller { token, ..owner.clone() });
    let read_height = || owner.get_json("/v1/accounts/0")["height"].clone();
    let (height, deadline) = (read_height(), compute_deadline(-1));
    let predict = |caller: &Caller, body: Value| caller.post_once(DRY_RUN, "key", body);
    for caller in [&call, &daily] {
        assert_eq!(predict(caller, create_body(0, 1, 9))["would_apply"], true);
        assert_eq!(predict(caller, create_body(0, 1, 10))["code"], "limit_exceeded");
        expect_refusal(caller, "key", "dry_run=true", FILE, ["limit_exceeded", "limit of 9"]);
    }
    assert_eq!(predict(&reader, create_body(0, 1, 9))["would_apply"], true);
    expect_refusal(&reader, "key", "dry_run=true", FILE, ["forbidden", "read-only"]);
    assert_deadline_passed(&predict(&owner, create_timed_body(1, deadline)));
    let query = format!("dry_run=true&deadline={deadline}");
    expect_refusal(&owner, "key", &query, FILE, ["deadline_passed", "deadline"]);
    let commands = [&format!("{TRANSFER} --amount 1"), "submit --cluster net --transfers rows.csv"];
    for command in commands {
        workspace.expect_error(
            1,
            &format!("{command} --dry-run --deadline {deadline}"),
            "--deadline",
        );
    }
    assert_eq!(read_height(), height);

    apply_change(&workspace, "--freeze 0");
    owner.wait_until_unready("frozen");
    assert_eq!(predict(&owner, create_body(0, 1, 1))["code"], "not_ready");
    expect_refusal(&owner, "key", "dry_run=true", FILE, ["not_ready", "frozen"]);
    for command in commands {
        workspace.expect_error(1, &format!("{command} --dry-run"), "error: the member is frozen");
    }
}

#[test]
fn rerun_returns_the_saved_result_after_its_grant_has_changed_or_with_a_leg_of_zero() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let [first, second, third] = [1, 2, 3].map(|hours| compute_deadline(hours * 3_600_000));
    let create = format!("grant create --cluster net --account 4 --grantee 1 --expires-at {first}");
    let created = workspace.expect_json(0, &create);
    let grant = format!("--cluster net --grant-id {}", created["grant_id"].as_str().unwrap());
    let mut results = Vec::new();
    for command in [
        format!("grant renew {grant} --expires-at {second} --key renewal"),
        format!("grant renew {grant} --expires-at {third} --lock --key lock"),
        format!("transfer {grant} --from 4 --to 1 --amount 900 --key debit"),
        format!("grant end {grant} --member 1 --key end"),
    ] {
        results.push((workspace.expect_json(0, &command), command));
        for (result, command) in &results {
            let rerun = workspace.expect_json(0, command);
            assert!(
                rerun["saved_earlier"] == true && rerun["height"] == result["height"],
                "{rerun}"
            );
        }
    }
    let changed = format!("grant renew {grant} --expires-at {third} --key renewal");
    workspace.expect_error(2, &changed, "other operations");

    let (_process, caller) = start_ready_gateway(&workspace, "data", "");
    let body = json!({ "transfers": [
        { "from": 0, "to": 1, "amount": "250", "linked": true }, { "from": 0, "to": 2, "amount": "0" },
    ] });
    let pay = |key| {
        workspace.expect_json(0, &format!("{TRANSFER} --amount 250 --link 0:2:0 --key {key}"))
    };
    assert_eq!(caller.post_transfers("first", &body)["height"], pay("first")["height"]);
    let paid = pay("second");
    assert_eq!(paid["outcomes"], json!(["applied", "applied"]));
    assert_eq!(paid["height"], caller.post_transfers("second", &body)["height"]);
    assert_eq!(caller.get_balance(1), 1400);
}

#[test]
fn rerun_of_a_renewal_under_rules_2_ignores_the_accounts_later_grant() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8 --rules-version 2");
    let [first, second] = [1, 2].map(|hours| compute_deadline(hours * 3_600_000));
    let create = format!("grant create --cluster net --account 4 --expires-at {first}");
    let created = workspace.expect_json(0, &format!("{create} --grantee 1"));
    let grant = format!("--cluster net --grant-id {}", created["grant_id"].as_str().unwrap());
    let reruns = [
        (0, format!("{second} --key renewal"), "applied"),
        (1, format!("{first} --key shorter"), "grant_exists"),
        (1, format!("{second} --key late --deadline {}", compute_deadline(-1)), "deadline_passed"),
    ];
    let expect_results = || {
        for (code, flags, status) in &reruns {
            let result =
                workspace.expect_json(*code, &format!("grant renew {grant} --expires-at {flags}"));
            assert_eq!(result["status"], *status);
        }
    };
    expect_results();
    workspace.expect_json(0, &format!("grant end {grant} --member 1"));
    workspace.expect_json(0, &format!("{create} --grantee 2 --lock"));
    expect_results();
}

#[test]
fn missed_key_names_the_run_that_submit_has_paid_late() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    workspace.write_file("rows.csv", FILE);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, caller) = start_ready_gateway(&workspace, "data", "");
    let query = format!("repeat=true&deadline={}", compute_deadline(-1));
    expect_refusal(&caller, "rent", &query, FILE, ["deadline_passed", "new key"]);
    workspace.expect_json(0, "submit --cluster net --transfers rows.csv --key rent");
    expect_refusal(&caller, "rent", &query, FILE, ["request_conflict", "names a run"]);
    let transfer = format!("{TRANSFER} --amount 5000 --reference INV-1 --key rent --repeat");
    workspace.expect_error(2, &transfer, "nothing was paid now");
}

#[test]
fn grant_on_a_new_account_is_checked_at_a_confirmed_height() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (_process, caller) = start_ready_gateway(&workspace, "data", "");
    let expires_at = compute_deadline(3_600_000);
    let grant = json!({ "account": 8, "grantee": 1, "is_locked": true, "expires_at": expires_at });
    assert_eq!(caller.post_json("/v1/grants", "key", &grant)["code"], "invalid_request");
    // The other two validators still serve reads, but may lack the height that opens the account.
    (2..4).for_each(|index| devnet.send_signal(index, Signal::STOP));
    let problem = caller.post_once("/v1/grants?wait_ms=0", "key", &grant);
    (2..4).for_each(|index| devnet.send_signal(index, Signal::CONT));
    assert!(problem["code"] == "not_ready" && problem["retry_after_ms"].is_u64(), "{problem}");
}

#[test]
fn daily_sum_omits_the_rejected_transfers_of_a_pruned_height() {
    let workspace = Workspace::new();
    let token = add_token(&workspace, "desk --max-daily-amount 1000");
    let start_gateway = |directory| {
        let (process, caller) = start_ready_gateway(&workspace, directory, "--tokens tokens.toml");
        (process, Caller { token: token.clone(), ..caller })
    };
    let saved = {
        let (_machine, _devnet) = (lock_machine(), start_devnet_with_snapshots(&workspace));
        let legs = [(1, 10), (9999, 900)].map(|(to, amount)| create_body(0, to, amount));
        let body = json!({ "transfers": legs.map(|mut body| body["transfers"][0].take()) });
        let (_process, desk) = start_gateway("old");
        desk.post_transfers("partial", body)
    };
    assert_eq!(saved["results"][1]["status"], "unknown_account");
    let old_height = age_history(&workspace, 1);
    let (_machine, devnet) = (lock_machine(), start_devnet_with_snapshots(&workspace));
    prune_history(&workspace, &devnet, old_height);
    let (_process, desk) = start_gateway("new");
    let remaining = desk.get_json("/v1/token")["remaining_daily_amount"].take();
    let days = [saved["timestamp_ms"].as_i64().unwrap(), compute_deadline(0).as_millisecond()]
        .map(|time_ms| time_ms / 86_400_000);
    assert!(remaining == "990" || days[0] != days[1], "{remaining}");
}

#[test]
fn overdue_command_reports_unknown_while_the_ledger_has_not_passed_its_deadline() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    workspace.write_file("rows.csv", FILE);
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    workspace.expect_json(0, &format!("{TRANSFER} --amount 1"));
    // The other two validators still serve reads, and may hold an earlier command's batch.
    (2..4).for_each(|index| devnet.send_signal(index, Signal::STOP));
    let deadline = compute_deadline(100);
    wait_until("the deadline has passed", || compute_deadline(0) > deadline);
    let commands = [
        format!("{TRANSFER} --amount 2"),
        "submit --cluster net --transfers rows.csv --key bids".to_owned(),
    ];
    let arguments = commands.map(|command| format!("{command} --deadline {deadline} --timeout 5"));
    for mut process in arguments.map(|arguments| workspace.start_command(&arguments)) {
        let (code, log) = (process.wait_for_exit(), process.read_log());
        let has_negative = ["deadline_passed", "\"refused\""].iter().any(|it| log.contains(it));
        assert!(code == Some(1) && !has_negative, "{log}");
    }
    (2..4).for_each(|index| devnet.send_signal(index, Signal::CONT));
}
