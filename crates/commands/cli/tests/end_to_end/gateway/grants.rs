//! Grants and settlements through the gateways of two members.

use itertools::Itertools;
use jiff::{SignedDuration, Timestamp};
use serde_json::{Value, json};
use silverbrook_cli_support::cluster_directory::ClusterDirectory;
use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_cli_support::session::Session;
use silverbrook_client::{Completion, DEFAULT_EXPIRY, get_unix_time_ms};
use silverbrook_submitter::IdempotencyKey;
use silverbrook_types::{
    AccountId, Amount, Call, GrantId, GrantTerms, Height, Lane, MemberIndex, Operation, Request,
    RequestId, RequestKey, Transfer, TransferKey,
};

use super::runs::{expect_refusal, post_run};
use super::tokens::{add_token, get_status};
use super::{COMMAND, CREATE, Caller, RUNTIME, connect_caller, create_body, start_gateway};
use crate::epochs::apply_change;
use crate::harness::{Process, Workspace, lock_machine, wait_until};

/// Member 0 is the operator, with the clearing account 0. Member 1 owns accounts 1 and 4.
const ACCOUNTS: &str = "account,member,balance\n0,0,0\n1,1,100\n2,2,100\n3,3,0\n4,1,500\n";
const DRY_RUN: &str = "/v1/transfers/dry-run";

fn start_gateway_of(workspace: &Workspace, member: u16, arguments: &str) -> (Process, Caller) {
    let own = format!("--member {member} --data-dir data-{member}");
    let command = COMMAND.replace("--member 0 --data-dir data", &own);
    let process = workspace.start_command(format!("{command} {CREATE} {arguments}").trim_end());
    let caller = connect_caller(workspace, &process);
    caller.wait_until_ready();
    (process, caller)
}

fn create_grant_body(account: u32, hours: i64, is_locked: bool) -> Value {
    let expires_at = Timestamp::now() + SignedDuration::from_hours(hours);
    json!({ "account": account, "grantee": 0, "expires_at": expires_at, "is_locked": is_locked })
}

#[track_caller]
fn give_grant(owner: &Caller, key: &str, body: &Value) -> String {
    let saved = owner.post_json("/v1/grants", key, body);
    assert_eq!(get_status(&saved), "applied", "{saved}");
    saved["results"][0]["grant_id"].as_str().unwrap().to_owned()
}

/// One linked group.
fn create_settlement(legs: &[(u32, u32, u64, Option<&str>)]) -> Value {
    let transfers = legs.iter().enumerate().map(|(index, &(from, to, amount, grant_id))| {
        let (amount, linked) = (amount.to_string(), index + 1 < legs.len());
        json!({ "from": from, "to": to, "amount": amount, "linked": linked, "grant_id": grant_id })
    });
    json!({ "transfers": transfers.collect_vec() })
}

#[track_caller]
fn list_values(items: &Value, name: &str) -> Value {
    items
        .as_array()
        .unwrap_or_else(|| panic!("{items}"))
        .iter()
        .map(|it| it[name].clone())
        .collect()
}

#[test]
fn settlement_debits_members_entirely_or_not_at_all_and_each_sees_its_debit() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let [(_a, operator), (_b, first), (_c, second)] =
        [0, 1, 2].map(|member| start_gateway_of(&workspace, member, ""));
    let mut lock_body = create_grant_body(4, 1, true);
    lock_body["reference"] = "collateral 2027".into();
    let lock = give_grant(&first, "lock", &lock_body);
    assert_eq!(give_grant(&first, "lock", &lock_body), lock);
    let mandate = give_grant(&first, "mandate", &create_grant_body(1, 1, false));
    let other = give_grant(&second, "mandate", &create_grant_body(2, 1, false));
    let end_lock = format!("/v1/grants/{lock}/end");
    assert_eq!(get_status(&first.post_transfers("escape", create_body(4, 1, 1))), "account_locked");
    assert_eq!(get_status(&first.post_json(&end_lock, "unlock", "")), "account_locked");
    assert_eq!(get_status(&second.post_json(&end_lock, "unlock", "")), "no_grant");
    let theft = create_settlement(&[(4, 2, 1, Some(&lock))]);
    assert_eq!(get_status(&second.post_transfers("theft", theft)), "no_grant");
    assert_eq!(get_status(&second.get_json(&format!("/v1/grants/{lock}"))), "unknown_grant");

    let legs = [
        (1, 0, 130, Some(&*mandate)),
        (2, 0, 101, Some(&other)),
        (0, 2, 0, None),
        (0, 3, 231, None),
    ];
    let prediction = operator.post_once(DRY_RUN, "", create_settlement(&legs));
    let (short, failed) = ("insufficient_funds", "linked_failed");
    assert_eq!(
        list_values(&prediction["results"], "status"),
        json!([short, short, failed, failed])
    );
    assert_eq!(list_values(&prediction["results"], "shortfall"), json!(["30", "1", null, null]));
    let saved = operator.post_transfers("period-1", create_settlement(&legs));
    assert_eq!(list_values(&saved["results"], "status"), json!([short, failed, failed, failed]));
    assert_eq!([0, 1, 2, 3].map(|account| operator.get_balance(account)), [0, 100, 100, 0]);

    let covered = create_settlement(&[
        (1, 0, 100, Some(&mandate)),
        (4, 0, 30, Some(&lock)),
        (2, 0, 0, Some(&other)),
        (0, 3, 130, None),
    ]);
    assert_eq!(operator.post_once(DRY_RUN, "", &covered)["would_apply"], true);
    for (height, expected) in [(&saved["height"], "applied"), (&json!(9999), "height_not_reached")]
    {
        let path = format!("{DRY_RUN}?min_height={height}&wait_ms=100");
        assert_eq!(get_status(&operator.post_once(&path, "", &covered)), expected);
    }
    let saved = operator.post_transfers("period-2", &covered);
    assert_eq!(list_values(&saved["results"], "status"), Value::from(vec!["applied"; 4]));
    assert!(saved["results"][2]["index"].is_null());
    assert_eq!(operator.post_transfers("period-2", &covered), saved);
    assert_eq!([0, 1, 3, 4].map(|account| operator.get_balance(account)), [0, 0, 130, 470]);
    workspace.write_file("receipt", operator.get_bytes("/v1/submissions/period-2/receipt"));
    let verify = format!("verify --genesis-root {} receipt", devnet.get_genesis_root());
    let operations = &workspace.expect_json(0, &verify)["operations"];
    assert_eq!(list_values(operations, "grant_id"), json!([mandate, lock, null]));

    let page = operator.get_json("/v1/grants?role=grantee&limit=2");
    assert_eq!(list_values(&page["grants"], "balance"), json!(["0", "470"]));
    let path = format!("/v1/grants?role=grantee&cursor={}", page["next_cursor"].as_str().unwrap());
    assert_eq!(list_values(&operator.get_json(&path)["grants"], "grant_id"), json!([other]));
    assert_eq!(operator.get_json("/v1/grants?role=owner")["grants"], json!([]));
    assert_eq!(give_grant(&first, "renewal", &create_grant_body(4, 2, true)), lock);
    assert_eq!(get_status(&operator.post_json(&end_lock, "release", "{}")), "applied");
    assert_eq!(get_status(&first.post_transfers("withdrawal", create_body(4, 1, 470))), "applied");
    assert_eq!(
        list_values(&first.get_json("/v1/grants?role=owner")["grants"], "grant_id"),
        json!([mandate])
    );

    let entries = &first.get_json("/v1/feed")["entries"];
    let describe_entry = |entry: &Value| {
        json!([
            entry["grant"]["event"],
            entry["status"],
            entry["amount"],
            entry["payer"],
            entry["is_outgoing"]
        ])
    };
    let expected = json!([
        ["created", "applied", "0", null, false],
        ["created", "applied", "0", null, false],
        [null, "account_locked", "1", null, true],
        [null, "insufficient_funds", "130", 1, true],
        [null, "applied", "100", 1, true],
        [null, "applied", "30", 1, true],
        ["created", "applied", "0", null, false],
        ["ended", "applied", "0", null, false],
        [null, "applied", "470", null, true],
    ]);
    assert_eq!(entries.as_array().unwrap().iter().map(describe_entry).collect::<Value>(), expected);
    let search = operator.get_json("/v1/feed?reference=collateral%202027");
    assert_eq!(list_values(&search["entries"], "grant_id"), json!([lock]));
    let statement = first.get_json("/v1/accounts/4/statement");
    assert_eq!(list_values(&statement["entries"], "balance"), json!(["470", "0"]));
    assert_eq!(list_values(&statement["entries"], "grant_id"), json!([lock, null]));
}

#[test]
fn file_with_a_row_from_a_locked_account_is_not_paid_in_part() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, owner) = start_gateway_of(&workspace, 1, "");
    give_grant(&owner, "mandate", &create_grant_body(1, 1, false));
    let lock = give_grant(&owner, "lock", &create_grant_body(4, 1, true));
    let file = "from,to,amount,reference,linked\n1,2,1,A,\n1,2,2,B,true\n4,2,3,C,\n4,4,4,D,\n";
    expect_refusal(&owner, "file", "", file, ["invalid_request", "line 4: account_locked"]);
    workspace.write_file("rows.csv", file);
    let submit = "submit --cluster net --member 1 --transfers rows.csv --key rows";
    let expected = json!({ "applied": 1, "linked_failed": 1, "account_locked": 1, "invalid": 1 });
    assert_eq!(workspace.expect_json(1, &format!("{submit} --dry-run"))["statuses"], expected);
    assert_ne!(workspace.run_command(submit).code, 0);
    assert_eq!(owner.get_balance(2), 100);

    workspace.expect_json(0, &format!("grant end --cluster net --member 0 --grant-id {lock}"));
    assert_eq!(post_run(&owner, "file", "", &file.replace("4,4,4", "4,2,4")).paid_amount, 10);
}

#[test]
fn key_that_was_saved_with_its_zero_leg_returns_its_first_result() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    // The gateways and commands of earlier releases send such a leg.
    let directory = ClusterDirectory::create(&workspace.get_path("net")).unwrap();
    let session = Session::open_cluster(&directory).unwrap();
    let operations = [(1, 5, true), (2, 0, false)].map(|(to, amount, linked)| {
        let (to, amount) = (AccountId(to), Amount(amount));
        Operation::Transfer(Transfer { to, amount, linked, ..Transfer::default() })
    });
    let key = Some("period".parse::<IdempotencyKey>().unwrap().compute_digest());
    let call = Call { key, operations: operations.into(), ..Call::default() };
    let (signer, expiry_ms) = (
        session.load_signer(Some(MemberIndex(0))),
        session.client.compute_expiry_ms(DEFAULT_EXPIRY),
    );
    let request = signer.unwrap().sign_calls([call], Lane::Keys, Height(0), expiry_ms).unwrap();
    RUNTIME.block_on(session.client.submit_request(request, DEFAULT_EXPIRY));
    let transfer = "transfer --cluster net --from 0 --to 1 --amount 5 --link 0:2:0 --key period";
    let mut result = workspace.expect_json(1, transfer);
    assert!(result["status"] == "invalid" && result["saved_earlier"] == true, "{result}");
    let height = result["height"].take();
    let (_process, caller) = start_gateway_of(&workspace, 0, "");
    let create_body = |amount| create_settlement(&[(0, 1, amount, None), (0, 2, 0, None)]);
    let saved = caller.post_transfers("period", create_body(5));
    assert_eq!(saved["height"], height, "{saved}");
    assert_eq!(list_values(&saved["results"], "status"), json!(["linked_failed", "invalid"]));
    assert_eq!(get_status(&caller.post_transfers("period", create_body(6))), "request_conflict");
}

#[test]
fn grant_in_a_request_without_calls_has_a_receipt() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let cluster = ClusterDirectory::create(&workspace.get_path("net")).unwrap();
    let session = Session::open_cluster(&cluster).unwrap();
    let create_grant = |expiry_ms| {
        let (account, grantee) = (AccountId(1), MemberIndex(0));
        let terms = GrantTerms { account, grantee, expiry_ms, is_locked: true };
        Operation::CreateGrant { terms, reference: 7 }
    };
    let operations = vec![
        create_grant(get_unix_time_ms() + 3_600_000),
        create_grant(u64::MAX),
        Operation::EndGrant(GrantId([9; 16])),
        Operation::OpenAccount,
    ];
    // The client library would put them in a call, but a program that signs by itself need not.
    let seed =
        read_key_file(&workspace.get_path("net/validator-1/transfer.key"), KeyKind::Transfer);
    let expiry_ms = session.client.compute_expiry_ms(DEFAULT_EXPIRY);
    let key = RequestKey { member: MemberIndex(1), id: RequestId::new(expiry_ms, 0) };
    let signed = Request::new(key, expiry_ms, operations)
        .sign(session.client.committee().genesis_root(), &TransferKey::from_seed(&seed.unwrap()));
    let lookup = format!("request --cluster net --member 1 --id {}", signed.request.key.id);
    let completion = RUNTIME.block_on(session.client.submit_request(signed, DEFAULT_EXPIRY));
    let Completion::Saved(saved) = completion else { panic!("the request is not saved") };

    let (_process, grantee) = start_gateway_of(&workspace, 0, "");
    let path =
        format!("/v1/transfers/{}-{}/receipt", saved.height(), saved.receipt().first_index());
    workspace.write_file("receipt", grantee.get_bytes(&path));
    let verify = format!("verify --genesis-root {} receipt", devnet.get_genesis_root());
    for command in [verify, lookup] {
        let output = workspace.run_command(&command);
        let result: Value = output.stdout.parse().expect(&output.stderr);
        let expected = json!(["applied", "invalid_expiry", "no_grant", "applied"]);
        assert_eq!(list_values(&result["operations"], "status"), expected);
    }
}

#[test]
fn call_of_1024_delegated_legs_applies() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 2000");
    let [(_a, operator), (_b, owner)] =
        [0, 1].map(|member| start_gateway_of(&workspace, member, ""));
    let ids = [1, 5].map(|account| {
        give_grant(&owner, &format!("{account}"), &create_grant_body(account, 1, true))
    });
    let create_leg =
        |index: u32| (1 + index % 2 * 4, 10 + index, 1, Some(&*ids[index as usize % 2]));
    let mut body = create_settlement(&(0..1024).map(create_leg).collect_vec());
    body["transfers"]
        .as_array_mut()
        .unwrap()
        .iter_mut()
        .for_each(|leg| leg["reference"] = "r".repeat(140).into());
    for response in [operator.post_once(DRY_RUN, "", &body), operator.post_transfers("all", &body)]
    {
        assert_eq!(list_values(&response["results"], "status"), Value::from(vec!["applied"; 1024]));
    }
    let excessive = create_settlement(&(0..1025).map(create_leg).collect_vec());
    for path in [DRY_RUN, "/v1/transfers"] {
        assert_eq!(
            get_status(&operator.post_once(path, "excessive", &excessive)),
            "invalid_request"
        );
    }
}

#[test]
fn bad_or_early_grant_gets_a_clear_error_and_changes_nothing() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8 --rules-version 1");
    let (_process, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    let create_body = |name: &str, value: Value| {
        let mut body = create_grant_body(0, 1, true);
        body["grantee"] = 1.into();
        body[name] = value;
        body
    };
    let (valid, unknown_id) = (create_body("reference", "r".into()), "ff".repeat(16));
    let (end, debit) = (
        format!("/v1/grants/{unknown_id}/end"),
        create_settlement(&[(1, 0, 1, Some(&unknown_id))]),
    );
    for (path, body) in
        [("/v1/grants", &valid), (&end, &json!({})), ("/v1/transfers", &debit), (DRY_RUN, &debit)]
    {
        let refusal = caller.post_json(path, "key", body);
        assert_eq!(
            json!([refusal["status"], refusal["code"]]),
            json!([422, "rules_not_active"]),
            "{path}"
        );
    }
    apply_change(&workspace, "--rules-version 2");
    wait_until("the gateway knows the seal", || {
        get_status(&caller.post_once(DRY_RUN, "", &debit)) == "no_grant"
    });

    for (name, value, expected) in [
        ("account", json!(1), "invalid_request"),
        ("account", json!(8), "invalid_request"),
        ("grantee", json!(0), "invalid_request"),
        ("grantee", json!(4), "invalid_request"),
        ("expires_at", json!("2020-01-01T00:00:00Z"), "malformed"),
        ("expires_at", create_grant_body(0, 401 * 24, true)["expires_at"].take(), "malformed"),
        ("expires_at", json!("tomorrow"), "malformed"),
        ("is_locked", Value::Null, "malformed"),
        ("amount", json!("5"), "malformed"),
    ] {
        let body = create_body(name, value);
        assert_eq!(get_status(&caller.post_json("/v1/grants", "key", &body)), expected, "{body}");
    }
    for path in ["", "?role=payer", "?role=owner&cursor=1", "/12"] {
        assert_eq!(
            get_status(&caller.get_json(&format!("/v1/grants{path}"))),
            "malformed",
            "{path}"
        );
    }
    assert_eq!(caller.get_json("/v1/feed")["entries"], json!([]));
    assert_eq!(get_status(&caller.post_json(&end, "end", "")), "no_grant");
    assert_eq!(get_status(&caller.post_transfers("debit", &debit)), "no_grant");

    // A retry returns its result also after the grant has expired.
    let brief = create_body("expires_at", json!(Timestamp::now() + SignedDuration::from_secs(10)));
    let id = give_grant(&caller, "key", &brief);
    wait_until("the grant expires", || {
        caller.get_json(&format!("/v1/grants/{id}"))["code"] == "unknown_grant"
    });
    assert_eq!(give_grant(&caller, "key", &brief), id);
    assert_eq!(get_status(&caller.post_transfers("free", super::create_body(0, 1, 1))), "applied");
}

#[test]
fn token_needs_a_permission_for_grants_and_its_limits_cover_delegated_debits() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let tokens = [
        "plain",
        "reader --read-only",
        "treasury --manage-grants --accounts 1",
        "desk --accounts 4 --max-call-amount 50 --max-daily-amount 70",
    ]
    .map(|arguments| add_token(&workspace, arguments));
    let unbounded =
        "token add --tokens tokens.toml --name both --manage-grants --max-call-amount 1";
    workspace.expect_error(2, unbounded, "cannot be used with");
    let [(_a, operator), (_b, owner)] =
        [0, 1].map(|member| start_gateway_of(&workspace, member, "--tokens tokens.toml"));
    let [plain, reader, treasury, _] =
        tokens.clone().map(|token| Caller { token, ..owner.clone() });
    let lock = give_grant(&owner, "lock", &create_grant_body(4, 1, true));
    for (caller, account) in [(&plain, 1), (&reader, 1), (&treasury, 4)] {
        let body = create_grant_body(account, 2, true);
        assert_eq!(get_status(&caller.post_json("/v1/grants", "refused", body)), "forbidden");
        assert_eq!(
            get_status(&caller.post_json(&format!("/v1/grants/{lock}/end"), "end", "")),
            "forbidden"
        );
    }
    let mandate = give_grant(&treasury, "mandate", &create_grant_body(1, 1, false));
    assert_eq!(
        list_values(&treasury.get_json("/v1/grants?role=owner")["grants"], "grant_id"),
        json!([mandate])
    );
    assert_eq!(get_status(&treasury.get_json(&format!("/v1/grants/{lock}"))), "unknown_grant");

    let desk = Caller { token: tokens[3].clone(), ..operator };
    for (key, leg, expected) in [
        ("foreign", (1, 0, 1, Some(&*mandate)), "forbidden"),
        ("large", (4, 0, 51, Some(&lock)), "limit_exceeded"),
        ("first", (4, 0, 50, Some(&lock)), "applied"),
        ("second", (4, 0, 21, Some(&lock)), "limit_exceeded"),
    ] {
        assert_eq!(
            get_status(&desk.post_transfers(key, create_settlement(&[leg]))),
            expected,
            "{key}"
        );
    }
    let foreign = create_settlement(&[(1, 0, 999, Some(&mandate))]);
    assert_eq!(get_status(&desk.post_once(DRY_RUN, "", foreign)), "forbidden");
}

#[test]
fn cursor_of_a_limited_token_names_only_its_own_grants() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 20");
    let token = add_token(&workspace, "desk --read-only --accounts 5,13");
    let (_process, owner) = start_gateway_of(&workspace, 1, "--tokens tokens.toml");
    for account in [1, 5, 9, 13, 17] {
        give_grant(&owner, &format!("grant-{account}"), &create_grant_body(account, 1, false));
    }
    let desk = Caller { token, ..owner };
    for (query, account, cursor) in [("", 5, json!("1-13")), ("&cursor=1-13", 13, Value::Null)] {
        let page = desk.get_json(&format!("/v1/grants?role=owner&limit=1{query}"));
        assert_eq!(list_values(&page["grants"], "account"), json!([account]));
        assert_eq!(page["next_cursor"], cursor);
    }
}
