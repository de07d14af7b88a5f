//! Writes `vN-grants/`: a ledger on rules version 2, with the files of every program that reads it.

use std::fs;
use std::ops::ControlFlow;

use jiff::{SignedDuration, Timestamp};
use serde_json::{Map, Value, json};
use silverbrook_storage::Options;
use silverbrook_types::{Height, MemberIndex};

use super::{record_commands, remove_machine_details, save_fixtures};
use crate::compatibility::grants::{
    GATEWAY_FLAGS, GATEWAY_RUN, MIRROR_FLAGS, RESUMED_VERIFICATION, describe_grants,
};
use crate::compatibility::{get_fixture_directory, open_storage};
use crate::epochs::mirror::Mirror;
use crate::epochs::restart::wait_for_height;
use crate::epochs::restart_evidence::restart_without_seals;
use crate::epochs::restart_key_changes::lose_later_heights;
use crate::epochs::{CLUSTER, apply_change, rotate_key, submit_transfer, wait_until_voting};
use crate::gateway::runs::post_run;
use crate::gateway::tokens::add_token;
use crate::gateway::{Caller, start_gateway};
use crate::harness::{Devnet, Process, Workspace, wait_until};

const SETTINGS: &str = "--accounts 8 --seed public-test-keys \
                        --set storage.snapshot_interval_heights=2";
const CONFIG: &str = "--config net/validator-0/node.toml";
const FILE_NAMES: [&str; 17] = [
    "archives",
    "audit.bundle",
    "backup",
    "data",
    "debit.receipt",
    "expected.json",
    "grant.receipt",
    "market.token",
    "mirror",
    "net",
    "payee.receipt",
    "restart.json",
    "rows.csv",
    "token",
    "tokens.toml",
    "tokens.toml.log",
    "verified",
];

/// The payments of the fixture, each with its result.
#[derive(Default)]
struct Payments {
    calls: Vec<Value>,
    commands: Map<String, Value>,
}

#[test]
#[ignore = "writes into the repository; run it once for each new format version"]
fn create_grants_fixture() {
    let version = std::env::var("FIXTURE_VERSION").unwrap();
    let workspace = &Workspace::new();
    let generate = format!("devnet --dir net --validators 4 {SETTINGS} --generate-only");
    assert_eq!(workspace.run_command(&generate).code, 0);
    let name = "net/validator-0/node.toml";
    let keys = "archive_interval_seconds = 1\narchive_dir = \"../../archives\"";
    workspace.write_file(
        name,
        workspace.read_file(name).replace("archive_interval_seconds = 3600", keys),
    );
    workspace.expect_json(0, &format!("history init-archive {CONFIG}"));
    let mut devnet = workspace.start_devnet(SETTINGS);
    let token = add_token(workspace, "market --all-members --manage-grants");
    workspace.write_file("market.token", token);
    // No command issues a token that lasts as long as a fixture.
    let tokens = workspace.read_file("tokens.toml");
    workspace.write_file("tokens.toml", tokens.replace("expires = \"20", "expires = \"30"));

    let mut payments = Payments::default();
    let lock = use_grants(workspace, &mut payments);
    restart_ledger(workspace, &mut devnet);
    let mut expected = record_ledger(workspace, &devnet, &lock, payments);
    drop(devnet);

    write_derived_files(workspace, &mut expected);
    remove_machine_details(workspace);
    remove_proofs(workspace);
    workspace.expect_json(0, &format!("backup create {CONFIG} --output backup --recheck-days 1"));
    let root = format!("--genesis-root {}", expected["genesis_root"].as_str().unwrap());
    let verify = format!("history verify {root} --genesis-file net/genesis.json");
    workspace.expect_json(0, &format!("{verify} {RESUMED_VERIFICATION}"));
    let receipts = ["debit", "grant", "payee"].map(|name| {
        format!("verify {root} {name}.receipt --bundle audit.bundle --archive archives")
    });
    let others =
        [format!("audit {root} --bundle audit.bundle"), format!("{verify} --archive archives")];
    expected["offline"] = record_commands(workspace, receipts.into_iter().chain(others));
    workspace.write_file("expected.json", format!("{expected:#}\n"));
    save_fixtures(workspace, &FILE_NAMES, &get_fixture_directory(format!("{version}-grants")));
}

impl Payments {
    /// Returns the result, whose first status must be `expected`.
    #[track_caller]
    fn post_call(&mut self, caller: &Caller, path: &str, body: Value, expected: &str) -> Value {
        let key = format!("call-{}", self.calls.len());
        let body = if body.is_null() { String::new() } else { body.to_string() };
        let result = caller.post_json(path, &key, &body);
        assert_eq!(result["results"][0]["status"], expected, "{result}");
        self.calls.push(json!({ "path": path, "key": key, "body": body, "result": result }));
        result
    }

    #[track_caller]
    fn run_command(&mut self, workspace: &Workspace, arguments: &str, expected: &str) -> Value {
        let command = format!("{arguments} {CLUSTER} --key command-{}", self.commands.len());
        let result = workspace.expect_json(i32::from(expected != "applied"), &command);
        assert_eq!(result["status"], expected, "{command}");
        self.commands.insert(command, result.clone());
        result
    }
}

fn compute_time(hours: i64) -> Timestamp {
    Timestamp::from_second((Timestamp::now() + SignedDuration::from_hours(hours)).as_second())
        .unwrap()
}

fn connect_market(workspace: &Workspace) -> (Process, Caller) {
    let (process, mut caller) = start_gateway(workspace, &format!("--create {GATEWAY_FLAGS}"));
    caller.wait_until_ready();
    caller.token = workspace.read_file("market.token");
    (process, caller)
}

/// Saves each operation and outcome of grants but `grant_limit_exceeded`, which needs 256 accounts.
/// Returns the id of the lock on account 1.
fn use_grants(workspace: &Workspace, payments: &mut Payments) -> String {
    let expiry = compute_time(399 * 24);
    let mut create_grant = |flags: &str, expected| {
        let command = format!("grant create {flags} --expires-at {expiry}");
        payments.run_command(workspace, &command, expected)["grant_id"].take()
    };
    let [lock, mandate, ended, _] =
        ["--account 1 --lock", "--account 2", "--account 5 --lock", "--account 3"].map(|flags| {
            create_grant(&format!("{flags} --grantee 0"), "applied").as_str().unwrap().to_owned()
        });
    create_grant("--account 3 --grantee 0 --lock", "applied");
    create_grant("--account 3 --grantee 1", "grant_exists");
    let late = format!("grant create --account 6 --grantee 0 --expires-at {}", compute_time(9999));
    payments.run_command(workspace, &late, "invalid_expiry");
    let archivists = "--add-archivist 0 --add-archivist 1 --add-archivist 2 --add-archivist 3";
    apply_change(workspace, &format!("{archivists} --end-grant {ended}"));

    let deadline = compute_time(1);
    let debit = |from: u32, grant: &str| {
        format!("transfer --member 0 --from {from} --to 4 --amount {from}0 --grant-id {grant}")
    };
    let timed_debit = format!("{} --deadline {deadline} --receipt debit.receipt", debit(1, &lock));
    payments.run_command(workspace, &timed_debit, "applied");
    payments.run_command(workspace, &debit(5, &ended), "no_grant");
    payments.run_command(workspace, "transfer --from 1 --to 4 --amount 3", "account_locked");
    let payment = format!("transfer --from 7 --to 0 --amount 4 --reference {}", "ü".repeat(70));
    let incoming = payments.run_command(workspace, &payment, "applied");

    let (_gateway, caller) = connect_market(workspace);
    let legs = json!([
        { "from": 2, "to": 0, "amount": "11", "grant_id": mandate, "linked": true },
        { "from": 1, "to": 0, "amount": "0", "grant_id": lock, "linked": true },
        { "from": 0, "to": 7, "amount": "11", "reference": "period 1 ".repeat(15) + "total" },
    ]);
    let settlement = json!({ "transfers": legs, "deadline": deadline });
    payments.post_call(&caller, "/v1/transfers", settlement, "applied");
    let terms = json!({ "account": 4, "grantee": 1, "expires_at": expiry, "is_locked": false, "reference": "fees" });
    let mut saved = payments.post_call(&caller, "/v1/grants", terms, "applied");
    let id = saved["results"][0]["grant_id"].take();
    let end = format!("/v1/grants/{}/end", id.as_str().unwrap());
    payments.post_call(&caller, &end, Value::Null, "applied");
    for (name, height, index) in [
        ("payee", &incoming["height"], &incoming["index"]),
        ("grant", &saved["height"], &saved["results"][0]["index"]),
    ] {
        let receipt = caller.get_bytes(&format!("/v1/transfers/{height}-{index}/receipt"));
        workspace.write_file(&format!("{name}.receipt"), receipt);
    }
    post_run(&caller, "before-restart", "", GATEWAY_RUN[0]);
    lock
}

/// The restart discards the revocation of member 2's key, and keeps its effect.
fn restart_ledger(workspace: &Workspace, devnet: &mut Devnet) {
    wait_for_height(workspace, 0, submit_transfer(workspace, 0, ""));
    workspace.expect_json(0, &format!("backup create {CONFIG} --output old-backup"));
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 2"));
    lose_later_heights(workspace, devnet);
    restart_without_seals(workspace, devnet);
    devnet.restart_validator(workspace, 3);
    rotate_key(workspace, 2, "transfer");
    wait_until_voting(workspace, devnet.get_field(3, "api_url"));
    workspace.expect_json(0, "change propose --cluster net --remove-archivist 3 --output end.json");
    // Only validator 0 keeps archives.
    workspace.expect_json(0, &format!("change apply end.json {CLUSTER} --accept-history-loss"));
}

/// Pays on the timeline of the restart, and returns what to expect of the ledger.
fn record_ledger(
    workspace: &Workspace,
    devnet: &Devnet,
    lock: &str,
    mut payments: Payments,
) -> Value {
    let deadline = compute_time(1);
    workspace.write_file("rows.csv", "from,to,amount,id\n0,6,21,invoice_21\n0,6,21,invoice_22\n");
    let submit = format!("submit {CLUSTER} --transfers rows.csv --key rows --deadline {deadline}");
    workspace.expect_json(0, &submit);
    payments.run_command(workspace, "transfer --from 0 --to 6 --amount 5", "applied");
    let (gateway, caller) = connect_market(workspace);
    post_run(&caller, "after-restart", "", GATEWAY_RUN[1]);
    let debit = json!({ "transfers": [{ "from": 1, "to": 0, "amount": "6", "grant_id": lock }] });
    let height = payments.post_call(&caller, "/v1/transfers", debit, "applied")["height"].take();
    let feed = format!("/v1/feed?to_height={height}&limit=1000");
    let cursor = caller.get_json(&feed)["next_cursor"].take();
    let reads = json!({ &feed: { "entries": caller.get_json(&feed)["entries"] } });
    drop(gateway);
    // A second use truncates a key cache's journal, which is created with 64 MiB.
    payments.commands.keys().for_each(|command| drop(workspace.run_command(command)));

    let last_height = submit_transfer(workspace, 6, "");
    let url = devnet.get_field(0, "api_url");
    let read = format!("--min-height {last_height} --timeout 300");
    workspace.expect_json(0, &format!("export-proof --url {url} {read} --output audit.bundle"));
    let mut mirror = Mirror::start(workspace, MIRROR_FLAGS);
    mirror.wait_for_height(last_height);
    let root = devnet.get_genesis_root();
    for archives in ["archives", "mirror/archives"] {
        let verify = format!(
            "history verify --genesis-root {root} --genesis-file net/genesis.json --archive {archives}"
        );
        wait_until("the archives hold the last height", || {
            let report = workspace.run_command(&verify).stdout.parse::<Value>();
            report.is_ok_and(|report| report["last_height"].as_u64() >= Some(last_height))
        });
    }
    let statements = [0, 1].map(|account| {
        format!("statement {CLUSTER} --account {account} --from-height 1 --to-height {height}")
    });
    let online = statements.into_iter().chain(["change history --cluster net".to_owned()]);
    json!({
        "genesis_root": root,
        "height": last_height,
        "calls": payments.calls,
        "commands": payments.commands,
        "submit": submit,
        "cursor": cursor,
        "reads": reads,
        "transfers": mirror.get_json(&format!("/v1/transfers?to_height={height}"))["entries"],
        "online": record_commands(workspace, online),
    })
}

/// A validator writes a balance table and index runs only after more operations than a fixture can hold.
fn write_derived_files(workspace: &Workspace, expected: &mut Value) {
    let options =
        Options { index_buffer_entries: 1, min_table_interval_bytes: 1, ..Options::default() };
    let (_, storage) = open_storage(workspace, options);
    let snapshot = storage.recover().unwrap().snapshot.unwrap();
    let balances = Vec::from_iter(snapshot.accounts.iter().map(|account| account.balance.0));
    let grants = describe_grants(&snapshot.grants);
    expected["snapshot"] =
        json!({ "height": snapshot.height, "balances": balances, "grants": grants });
    let size: (Height, u32) = (snapshot.height, 32);
    storage
        .maintain_balance_tables(size, || Some(snapshot), &|_| ControlFlow::Continue(()))
        .unwrap();
    storage.start_own_log(MemberIndex(0)).unwrap();
    for name in ["balances", "index", "own-index"] {
        let directory = workspace.get_path("net/validator-0/data").join(name);
        wait_until(&format!("{name}/ has a complete file"), || {
            let mut entries = directory.read_dir().unwrap();
            entries.any(|entry| entry.unwrap().path().extension().is_some_and(|end| end != "tmp"))
        });
    }
}

/// Validator 0's aggregate stands for all proofs, which keeps the fixture small.
fn remove_proofs(workspace: &Workspace) {
    fs::remove_file(workspace.get_path("mirror/store/aggregate")).ok();
    for index in 0..4 {
        let directory = workspace.get_path(&format!("net/validator-{index}/data"));
        fs::remove_dir_all(directory.join("proofs")).unwrap();
        if index > 0 {
            fs::remove_file(directory.join("aggregate")).ok();
        }
    }
}
