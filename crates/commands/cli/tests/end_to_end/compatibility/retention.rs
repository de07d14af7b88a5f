//! Pruning on a running ledger. Only the stored history is older than a deduplication window.

use std::fs;
use std::os::unix::fs::{MetadataExt, chown};

use uuid::Uuid;
use walkdir::WalkDir;

use super::payments::HALF_PAID_SUBMIT;
use super::{Fixtures, assert_contains};
use crate::epochs::rotate_key;
use crate::gateway::runs::{expect_refusal, post_run};
use crate::gateway::{CREATE, RESTART, start_gateway, start_gateway_in};
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};
use crate::reads::liars::{Lie, LyingValidator};
use crate::storage::install_restart_with_options;

const TRANSFER: &str = "transfer --cluster net --from 0 --to 1 --amount 5 --timeout 300";
const CONFIG: &str = "--config net/validator-3/node.toml";
const ARCHIVES: &str = "net/validator-0/archives";
const RETENTION: [&str; 5] = [
    "snapshot_interval_heights=1",
    "archive_dir='archives'",
    "archive_interval_seconds=1",
    "min_history_days=0",
    "max_history_days=0",
];

#[test]
fn after_scheduled_pruning_a_wiped_validator_recovers_and_its_backup_loses_nothing() {
    let (_machine, Fixtures { workspace, genesis_root, .. }) = (lock_machine(), Fixtures::copy());
    let (mut devnet, keyed) =
        start_pruned_devnet(&workspace, " --key first --reference FIRST --receipt first.receipt");

    let position = format!("--member 0 --position {}-{}", keyed["height"], keyed["index"]);
    let request = format!("request --cluster net --archive {ARCHIVES} {position} --receipt copy");
    wait_until("the call is archived", || workspace.run_command(&request).code == 0);
    let verify =
        |file| workspace.expect_json(0, &format!("verify --genesis-root {genesis_root} {file}"));
    assert_eq!(verify("copy")["operations"], verify("first.receipt")["operations"]);
    assert!(verify("copy")["operations"].is_array());

    let data = workspace.get_path("net/validator-3/data");
    // A peer that kept running would still serve the pruned batches from its memory.
    devnet.kill_validators(&[0, 1, 2, 3]);
    (0..3).for_each(|index| devnet.restart_validator(&workspace, index));
    // Validator 3 stops pruning, so that it keeps what it imports.
    let config = workspace.read_file("net/validator-3/node.toml");
    workspace.write_file("net/validator-3/node.toml", config.replace("max_history_days", "#"));
    fs::remove_dir_all(&data).unwrap();
    let validator = devnet.start_validator(&workspace, 3, &[]);
    wait_until("backfill has finished", || validator.read_log().contains("backfill finished"));
    let saved = workspace.expect_json(0, TRANSFER);
    let (id, height) = (saved["request_id"].as_str().unwrap(), &saved["height"]);
    let source = "--cluster net --validator 3 --timeout 300";
    workspace.expect_json(0, &format!("request {source} --member 0 --id {id}"));
    let statement = format!("statement {source} --account 2 --from-height 1 --to-height 3");
    workspace.expect_error(1, &statement, "pruned");
    workspace.expect_json(0, &format!("backup create {CONFIG} --output backup"));
    let backup = workspace.expect_json(0, &format!("backup verify {CONFIG} --backup backup"));
    assert_eq!((&backup["first_height"], &backup["height"]), (&1.into(), height));

    drop(validator);
    workspace.expect_json(0, &format!("history import {CONFIG} --archive {ARCHIVES}"));
    devnet.restart_validator(&workspace, 3);
    workspace.expect_json(0, &statement);
}

#[test]
fn files_that_root_creates_belong_to_the_owner_of_their_directory() {
    let Fixtures { workspace, .. } = Fixtures::copy();
    let member_directory = workspace.get_path("net/validator-3");
    // Only root can give a directory away. For any other user, the owner is that user.
    let own_id = rustix::process::geteuid();
    let expected_id = if own_id.is_root() { 54321 } else { own_id.as_raw() };
    chown(&member_directory, Some(expected_id), None).unwrap();
    fs::remove_dir_all(member_directory.join("data")).unwrap();
    workspace.expect_json(0, &format!("backup restore {CONFIG} --backup backup"));
    for entry in WalkDir::new(member_directory.join("data")).into_iter().map(Result::unwrap) {
        assert_eq!(entry.metadata().unwrap().uid(), expected_id, "{entry:?}");
    }
}

#[test]
fn archive_gives_the_receipt_that_a_validator_gave() {
    let Fixtures { workspace, expected, .. } = Fixtures::copy();
    let mut commands = expected["online"].as_object().unwrap().iter();
    let (command, expected) = commands.find(|(text, _)| text.starts_with("request")).unwrap();
    let id = command.rsplit(' ').next().unwrap();
    let request = format!("request --profile profile.toml --archive history.archive --id {id}");
    assert_contains(&workspace.expect_json(0, &format!("{request} --member 0")), expected);
    assert_eq!(workspace.expect_json(1, &format!("{request} --member 1"))["status"], "unknown");
}

#[test]
fn reads_after_pruning_start_at_the_first_kept_height_and_say_so() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let devnet = start_pruned_devnet(&workspace, "").0;
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let fetch_text = |index, path: &str| {
        let response = http.get(format!("{}/v1/{path}", devnet.get_field(index, "api_url"))).send();
        response.unwrap().text().unwrap()
    };
    let saved = workspace.expect_json(0, &format!("{TRANSFER} --reference RECENT"));
    let (height, timeout) = (&saved["height"], "--cluster net --timeout 300");
    let (feed, statement) =
        (format!("feed --member 0 {timeout}"), format!("statement --account 0 {timeout}"));
    for command in [&feed, &format!("{feed} --reference RECENT"), &statement] {
        let output = workspace.run_command(command);
        assert!(
            output.stdout.contains("RECENT") && output.stdout.contains("pruned_height"),
            "{command}: {}",
            output.stderr
        );
    }
    workspace.expect_error(
        1,
        &format!("{feed} --reference ABSENT"),
        "the earlier heights are pruned",
    );
    workspace.expect_error(1, &format!("{feed} --cursor 1-0"), "pruned");
    workspace.expect_error(1, &format!("{statement} --from-height 1"), "pruned");
    workspace.expect_json(
        0,
        &format!("balance --account 0 --validator 3 --min-height {height} {timeout}"),
    );
    for (path, expected) in [
        ("members/0/feed?reference=RECENT", "pruned_height"),
        ("accounts/0/statement", "pruned_height"),
        ("accounts/0/statement?format=csv", "history_pruned"),
    ] {
        assert!(fetch_text(3, path).contains(expected), "{path}");
    }

    // The newest archive is enough, also without the genesis accounts.
    workspace.expect_json(
        0,
        &format!("history export {CONFIG} --from-height {height} --output last.archive"),
    );
    fs::remove_file(workspace.get_path("net/accounts.bin")).unwrap();
    let last = format!("{statement} --from-height {height} --to-height {height}");
    assert_eq!(
        workspace.expect_json(0, &format!("{last} --archive last.archive")),
        workspace.expect_json(0, &last)
    );
    workspace.expect_error(
        2,
        &format!("{statement} --from-height 1 --archive last.archive"),
        "add the previous archive",
    );
    workspace.expect_json(0, &format!("{statement} --to-height 1 --archive {ARCHIVES}"));
    let search = format!("{feed} --archive last.archive --reference");
    workspace.expect_json(0, &format!("{search} RECENT"));
    workspace.expect_error(1, &format!("{search} ABSENT"), "lacks the earlier heights");
    let filtered = format!("{search} RECENT --direction incoming");
    workspace.expect_error(1, &filtered, "lacks the earlier heights");
    workspace.expect_json(0, &format!("{search} ABSENT --cursor {height}-0"));
}

#[test]
fn own_feed_is_read_from_and_to_a_pruned_time_of_release_1() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let _devnet = start_pruned_devnet(&workspace, "").0;
    wait_for_pruned_history(&workspace);
    let list_timestamps = |options: &str| {
        let feed = format!("feed --cluster net --member 0 --validator 0 --timeout 300 {options}");
        let output = workspace.run_command(feed.trim_end());
        assert_eq!(output.code, 0, "{options}: {}", output.stderr);
        let lines = output.stdout.lines().map(|line| line.parse::<serde_json::Value>().unwrap());
        Vec::from_iter(lines.filter_map(|entry| entry["timestamp_ms"].as_i64()))
    };
    let all = list_timestamps("");
    let distinct = std::collections::BTreeSet::from_iter(all.iter().copied());
    assert!(distinct.len() > 2, "{all:?}");
    for timestamp_ms in distinct {
        let time = jiff::Timestamp::from_millisecond(timestamp_ms).unwrap();
        let (earlier, later) = all.split_at(all.partition_point(|&it| it < timestamp_ms));
        assert_eq!(list_timestamps(&format!("--from-time {time}")), later);
        assert_eq!(list_timestamps(&format!("--to-time {time}")), earlier);
    }
}

#[test]
fn new_host_pays_a_file_after_the_heights_of_release_1_are_pruned() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let devnet = start_pruned_devnet(&workspace, "").0;
    let (profile, path) =
        (crate::reads::write_profile(&workspace, &devnet, 0), "member-0/profile.toml");
    workspace.write_file(path, workspace.read_file(path) + "preferred_validator = 0\n");
    workspace.write_file("new.csv", "from,to,amount,reference\n0,1,77,NEW\n");
    // A wait for the stopped validator would outlast the test.
    devnet.kill_validators(&[3]);
    let submit = format!("submit {profile} --transfers new.csv --timeout 3600");
    workspace.start_command(&submit).expect_json(0);
}

#[test]
#[ignore = "known failure: nothing proves the pruned heights of release 1, so the own log is trusted"]
fn pruned_payment_of_release_1_that_the_own_validator_omits_is_not_paid_again() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let devnet = start_pruned_devnet(&workspace, "").0;
    workspace.write_file("paid.csv", "from,to,amount,reference\n0,1,250,7001\n");
    for lie in [Lie::None, Lie::OmitsEntries] {
        _ = fs::remove_dir_all(workspace.get_path("member-0"));
        let (validator, profile) = LyingValidator::start(&workspace, &devnet, 0);
        *validator.lie.lock() = lie;
        let output =
            workspace.run_command(&format!("submit {profile} --transfers paid.csv --timeout 300"));
        assert_eq!(output.code, 2, "{lie:?}: {}", output.stdout);
    }
}

#[test]
fn mirror_of_a_pruned_ledger_reads_archives_that_arrive_after_its_start() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let (_devnet, saved) = start_pruned_devnet(&workspace, "");
    let mut mirror = crate::epochs::mirror::Mirror::start(&workspace, "--cluster net");
    wait_until("the mirror asks for archives", || {
        mirror.get_json("/v1/status")["problem"].to_string().contains("put archives")
    });
    for entry in workspace.get_path(ARCHIVES).read_dir().unwrap().flatten() {
        if entry.path().extension() == Some("archive".as_ref()) {
            fs::hard_link(
                entry.path(),
                workspace.get_path("mirror/archives").join(entry.file_name()),
            )
            .unwrap();
        }
    }
    mirror.wait_for_height(saved["height"].as_u64().unwrap());
}

#[test]
fn gateway_compares_a_run_with_the_retained_history() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy());
    let devnet = start_pruned_devnet(&workspace, "").0;
    fs::remove_dir_all(workspace.get_path("data")).unwrap();
    let (_process, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    // Only the own log has the heights of release 1, and nothing proves them.
    assert_eq!(caller.get_json("/v1/feed?reference=RECENT")["code"], "history_pruned");
    let search = "feed --cluster net --member 0 --validator 0 --reference RECENT --timeout 300";
    assert!(
        workspace.expect_json(0, search)["pruned_height"].is_null(),
        "the own log is incomplete"
    );
    devnet.kill_validators(&[0]);
    wait_until("a search finds the history pruned", || {
        caller.get_json("/v1/feed?reference=RECENT")["code"] == "history_pruned"
    });
    let refusal = caller.get_json("/v1/accounts/0/statement?format=csv");
    assert!(refusal["first_height"].is_u64(), "{refusal}");
    let file = "from,to,amount,reference\n0,1,6,RECENT\n";
    let [first, second] = [Uuid::now_v7(), Uuid::now_v7()].map(|key| key.to_string());
    expect_refusal(&caller, &first, "", file, ["invalid_request", "give ignore_pruned=true"]);
    assert_eq!(post_run(&caller, &first, "ignore_pruned=true", file).paid_amount, 6);
    for query in ["", "ignore_pruned=true"] {
        expect_refusal(
            &caller,
            &second,
            query,
            file,
            ["invalid_request", "line 2: paid at height"],
        );
    }
}

#[test]
fn concurrent_keys_wait_for_the_cache_that_has_the_pruned_keys() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy_version(3));
    let devnet = start_pruned_devnet(&workspace, " --key first").0;
    wait_for_pruned_history(&workspace);
    devnet.kill_validators(&[0]);
    let commands = [1, 2, 3, 4].map(|index| format!("{TRANSFER} --key new-{index}"));
    for mut process in commands.map(|command| workspace.start_command(&command)) {
        assert_eq!(process.expect_json(0)["saved_earlier"], false);
    }
}

#[test]
fn file_of_a_pruned_run_is_finished_by_a_new_host_and_refused_while_its_validator_is_down() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy_version(2));
    let mut devnet = start_pruned_devnet(&workspace, "").0;
    wait_for_pruned_history(&workspace);
    let delete_index = || fs::remove_dir_all(workspace.get_path("net/payment-index")).unwrap();
    delete_index();
    devnet.kill_validators(&[0]);
    wait_until("a new host finds the run pruned", || {
        let output = workspace.run_command(HALF_PAID_SUBMIT);
        assert_eq!(output.code, 2, "{}", output.stderr);
        delete_index();
        output.stderr.contains("pruned")
    });
    let transfer = "transfer --cluster net --from 0 --to 1 --amount 6 --reference UNCHECKED";
    workspace.expect_error(2, transfer, "pruned");
    _ = fs::remove_dir_all(workspace.get_path("net/payment-index"));
    devnet.restart_validator(&workspace, 0);
    workspace.expect_json(0, "balance --cluster net --validator 0 --account 0 --timeout 300");
    let flags = workspace.expect_advice(HALF_PAID_SUBMIT, "retry");
    // The unsent rows have the payee and amount of paid ones, and this run recorded no digest of its file.
    let flags = workspace.expect_advice(&format!("{HALF_PAID_SUBMIT} {flags}"), "new payments");
    assert_eq!(workspace.expect_json(0, &format!("{HALF_PAID_SUBMIT} {flags}"))["paid_now"], 6);
}

#[test]
fn new_host_lists_pruned_runs_and_pays_for_any_member() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy_version(3));
    let _devnet = start_pruned_devnet(&workspace, " --key first").0;
    wait_for_pruned_history(&workspace);
    let list_runs = || workspace.run_command("runs --cluster net --member 0 --timeout 300").stdout;
    let expected = list_runs();
    assert!(
        expected.contains("\"run\":\"outcomes\"") && !expected.contains("incomplete_until\":\""),
        "{expected}"
    );
    for name in ["net/payment-index", "net/key-cache"] {
        fs::remove_dir_all(workspace.get_path(name)).unwrap();
    }
    assert_eq!(list_runs(), expected);
    assert_eq!(workspace.expect_json(0, &format!("{TRANSFER} --key first"))["saved_earlier"], true);
    // Member 1 has received transfers in the pruned history.
    workspace.write_file("first-run.csv", "from,to,amount,reference\n1,0,17,FIRST-RUN\n");
    let submit = "submit --cluster net --transfers first-run.csv --timeout 300";
    assert_eq!(workspace.expect_json(0, submit)["paid_now"], 1);
}

#[test]
fn wiped_own_validator_refuses_unknown_keys_until_it_is_refilled() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy_version(3));
    let mut devnet = start_pruned_devnet(&workspace, " --key first").0;
    // A peer that kept running would still serve the pruned batches from its memory.
    devnet.kill_validators(&[0, 1, 2, 3]);
    (1..4).for_each(|index| devnet.restart_validator(&workspace, index));
    let config_path = "net/validator-0/node.toml";
    let config = workspace.read_file(config_path).replace("max_history_days", "#");
    workspace.write_file(config_path, config.replace("archive_dir", "#"));
    for name in ["net/validator-0/data", "net/key-cache"] {
        fs::remove_dir_all(workspace.get_path(name)).unwrap();
    }
    let validator = devnet.start_validator(&workspace, 0, &[]);
    wait_until("backfill has finished", || validator.read_log().contains("backfill finished"));

    let transfer = format!("{TRANSFER} --repeat --key {}", Uuid::now_v7());
    let output = workspace.run_command(&transfer);
    let text = output.stdout + &output.stderr;
    assert!(output.code == 1 && text.contains("history refill"), "{text}");
    let (_gateway, caller) = start_gateway_in(&workspace, "new-cache", CREATE);
    caller.wait_until_unready("new keys get 410");
    let refill =
        format!("history refill --config {config_path} --archive net/validator-1/archives");
    assert!(workspace.expect_json(0, &refill)["refilled_heights"].as_u64() > Some(0));
    assert_eq!(workspace.expect_json(0, &transfer)["saved_earlier"], false);
    caller.wait_until_ready();
}

#[test]
fn wiped_gateway_calls_no_key_pruned_once_its_validator_is_ready() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy_version(3));
    let (mut devnet, saved) = start_pruned_devnet(&workspace, " --key first");
    // A peer that kept running would still serve the pruned batches from its memory.
    devnet.kill_validators(&[0, 1, 2, 3]);
    (1..4).for_each(|index| devnet.restart_validator(&workspace, index));
    let (_gateway, caller) = start_gateway_in(&workspace, "new-cache", CREATE);
    caller.wait_until_unready("new keys get 410");

    devnet.restart_validator(&workspace, 0);
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let url = format!("{}/ready", devnet.get_field(0, "api_url"));
    wait_until("the member's validator is ready", || {
        http.get(&url).send().is_ok_and(|response| response.status().is_success())
    });
    let body = serde_json::json!({ "transfers": [{ "from": 0, "to": 1, "amount": "5" }] });
    let [new, repeated] = ["new", "first"].map(|key| {
        let mut result = serde_json::Value::Null;
        wait_until("the call has a final answer", || {
            result = caller.post_once("/v1/transfers", key, &body);
            result["status"] != 503 && result["status"] != 504
        });
        result
    });
    assert_eq!(new["results"][0]["status"], "applied", "{new}");
    assert_eq!(repeated["request_id"], saved["request_id"], "{repeated}");
}

/// Release 1 has paid these transfers, and this gateway's database lacks their request.
#[test]
fn old_uuid_of_a_pruned_payment_of_release_1_is_refused_in_each_format() {
    let (_machine, Fixtures { workspace, expected, .. }) = (lock_machine(), Fixtures::copy());
    let _devnet = start_pruned_devnet(&workspace, "").0;
    wait_for_pruned_history(&workspace);
    super::lock_out_release_1(&workspace);
    let (_process, caller) =
        start_gateway(&workspace, &format!("{RESTART} --key-retention-days 1"));
    let transfer = serde_json::json!({ "from": 0, "to": 2, "amount": "3", "reference": "7001" });
    // After the creation of that database, and before the key retention.
    let time_ms = expected["opened"]["timestamp_ms"].as_u64().unwrap();
    let uuid = uuid::Builder::from_unix_timestamp_millis(time_ms, &rand::random()).into_uuid();
    for key in [uuid.to_string(), uuid.simple().to_string()] {
        let body = serde_json::json!({ "transfers": [transfer] });
        let result = caller.post_json("/v1/transfers", &key, body);
        assert_eq!(result["code"], "history_pruned", "{key} is paid twice: {result}");
    }
}

/// The preview stored a gap from before the ledger's launch, which the own log closes.
#[test]
fn gateway_of_the_preview_pays_new_keys_after_its_ledger_is_pruned() {
    let (_machine, Fixtures { workspace, .. }) = (lock_machine(), Fixtures::copy_version(2));
    let _devnet = start_pruned_devnet(&workspace, "").0;
    wait_for_pruned_history(&workspace);
    let (_process, caller) = start_gateway(&workspace, RESTART);
    let body = serde_json::json!({ "transfers": [{ "from": 0, "to": 1, "amount": "9" }] });
    let result = caller.post_json("/v1/transfers", "invoice-5", body);
    assert_eq!(result["results"][0]["status"], "applied", "{result}");
}

/// The host reads the fixture's history before the validators prune it.
#[test]
fn restart_that_discards_a_seal_keeps_the_pruned_payments_of_a_host() {
    let (_machine, fixtures) = (lock_machine(), Fixtures::copy_version(3));
    let workspace = &fixtures.workspace;
    let pay_key = |key: &str| format!("{TRANSFER} --key {key} --reference {key}");
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    workspace.expect_json(0, &pay_key("first"));
    drop(devnet);
    let (devnet, second) = start_pruned_devnet(workspace, " --key second --reference second");
    wait_for_pruned_history(workspace);
    create_backup(workspace, "last-backup", &second["height"]);
    rotate_key(workspace, 2, "transfer");
    workspace.expect_json(0, &pay_key("discarded"));
    drop(devnet);
    restart_from_backup(&fixtures, "last-backup");
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");

    // The first command may only truncate its key cache.
    workspace.run_command(&pay_key("first"));
    for (key, is_saved_earlier) in [("first", true), ("discarded", false), ("new", false)] {
        let output = workspace.run_command(&pay_key(key));
        assert_eq!(output.code, 0, "the host has lost its pruned payments: {}", output.stderr);
        assert!(output.stdout.contains(&format!("\"saved_earlier\":{is_saved_earlier}")), "{key}");
    }
}

/// The host follows a restart from an older backup, which a restart from a newer backup replaces.
#[test]
fn key_that_a_second_restart_restores_is_not_paid_again() {
    let (_machine, fixtures) = (lock_machine(), Fixtures::copy_version(3));
    let workspace = &fixtures.workspace;
    let pay_key = |key: &str| format!("{TRANSFER} --key {key} --repeat");
    let pay_as_other_member = |transfer_count| {
        let transfer = "transfer --cluster net --from 2 --to 1 --amount 1 --timeout 300 --repeat";
        let command = || format!("{transfer} --ignore-pruned-keys --key {}", Uuid::now_v7());
        let results = (0..transfer_count).map(|_| workspace.expect_json(0, &command()));
        results.collect::<Vec<_>>().pop().unwrap()["height"].clone()
    };
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    workspace.expect_json(0, &pay_key("first"));
    drop(devnet);
    let (devnet, second) = start_pruned_devnet(workspace, " --key second --repeat");
    wait_for_pruned_history(workspace);
    create_backup(workspace, "older-backup", &second["height"]);
    workspace.expect_json(0, &pay_key("restored"));
    create_backup(workspace, "newer-backup", &pay_as_other_member(10));
    drop(devnet);

    restart_from_backup(&fixtures, "older-backup");
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    pay_as_other_member(3);
    workspace.expect_json(0, &pay_key("second"));
    drop(devnet);
    restart_from_backup(&fixtures, "newer-backup");
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");

    let output = workspace.run_command(&pay_key("restored"));
    assert!(output.stdout.contains("\"saved_earlier\":true"), "paid twice: {}", output.stdout);
}

fn create_backup(workspace: &Workspace, name: &str, height: &serde_json::Value) {
    let source = "--cluster net --validator 0 --timeout 300";
    workspace.expect_json(0, &format!("balance {source} --account 0 --min-height {height}"));
    let config = "--config net/validator-0/node.toml";
    workspace.expect_json(0, &format!("backup create {config} --output {name}"));
}

/// All disks are lost, and the host deletes its profile's caches, as after any discarded seal.
fn restart_from_backup(fixtures: &Fixtures, backup: &str) {
    let workspace = &fixtures.workspace;
    for index in 0..4 {
        fs::remove_dir_all(workspace.get_path(&format!("net/validator-{index}/data"))).unwrap();
    }
    let config = "--config net/validator-0/node.toml";
    workspace.expect_json(0, &format!("backup restore {config} --backup {backup}"));
    for name in ["epochs", "verified-epoch", "verified-height"] {
        let path = workspace.get_path(&format!("net/{name}-{:.16}", fixtures.genesis_root));
        fs::remove_file(path).unwrap();
    }
    install_restart_with_options(workspace, " --discard-through 100");
    for name in ["restart", "0", "1", "2", "3"] {
        fs::remove_file(workspace.get_path(&format!("{name}.json"))).unwrap();
    }
}

fn wait_for_pruned_history(workspace: &Workspace) {
    wait_until("the history is pruned", || {
        workspace
            .run_command("statement --cluster net --account 0 --from-height 1")
            .stderr
            .contains("pruned")
    });
}

/// Also returns the result of the transfer, with `transfer_options`, after which validators prune.
fn start_pruned_devnet(
    workspace: &Workspace,
    transfer_options: &str,
) -> (Devnet, serde_json::Value) {
    let settings = RETENTION.map(|setting| format!("--set storage.{setting}"));
    let devnet =
        workspace.start_devnet(&(settings.join(" ") + " --set access.trust_loopback=true"));
    workspace.expect_json(0, "runs --cluster net --member 0 --timeout 300");
    let saved = workspace.expect_json(0, &format!("{TRANSFER}{transfer_options}"));
    wait_until("every validator has pruned", || {
        (0..4).all(|index| {
            workspace.get_path(&format!("net/validator-{index}/data/retention")).exists()
        })
    });
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    wait_until("every validator has noticed its prune", || {
        (0..4).all(|index| {
            let response = http
                .get(format!("{}/v1/headers?from=1", devnet.get_field(index, "api_url")))
                .send();
            response.unwrap().status() == 410
        })
    });
    (devnet, saved)
}
