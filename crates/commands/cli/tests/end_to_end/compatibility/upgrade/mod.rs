//! A ledger that an earlier release left with unfinalized heights continues under this release.

mod agreed_time;
mod duplicates;
mod old_gateways;
mod old_release;
mod stored_state;

use std::collections::HashMap;

use itertools::Itertools;
use rustix::process::Signal;
use serde_json::{Value, json};

use self::stored_state::{Stage, StoredStates};
use super::rules::pass_rules_seal;
use super::{assert_contains, copy_tree, get_fixture_directory, list_versions, lock_out_release_1};
use crate::harness::{Process, Workspace, find_free_ports, lock_machine, wait_until};

const VALIDATOR_COUNT: usize = 4;

#[test]
fn ledger_killed_under_load_keeps_its_unfinalized_heights_and_audits_from_genesis() {
    resume_unfinalized_ledger(1);
}

#[test]
fn ledger_of_release_2_killed_under_load_keeps_its_unfinalized_heights() {
    resume_unfinalized_ledger(2);
}

#[test]
fn ledger_of_version_3_killed_under_load_keeps_its_unfinalized_heights() {
    list_versions(3).for_each(resume_unfinalized_ledger);
}

/// The first quorum includes the validator that is furthest behind, and is killed once more.
fn resume_unfinalized_ledger(version: u16) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    copy_tree(&get_fixture_directory(format!("{version}-unfinalized")), &workspace.get_path(""));
    let port = find_free_ports(2 * VALIDATOR_COUNT as u16).unwrap();
    let generate = format!("devnet --dir net --generate-only --base-port {port}");
    assert_eq!(workspace.run_command(&generate).code, 0);
    let stored = StoredStates::read_all(&workspace);
    assert!(stored.has_every_stage(version), "{:?}", stored.list_stages());
    assert!(!read_results(&workspace, "receipts.csv", "row").is_empty());

    let order = stored.sort_validators_by_height();
    let mut first = start_validator(&workspace, order[0]);
    let status = format!("status --cluster net --validator {} --timeout 1", order[0]);
    wait_until("the validator has rewritten its voting log", || {
        !workspace.run_command(&status).stdout.is_empty()
    });
    kill_validator(&mut first);
    let start = |index: usize| start_validator(&workspace, order[index]);
    let mut validators = Vec::from([0, 3, 1].map(start));
    submit_transfer(&workspace);
    validators.push(start(2));
    lock_out_release_1(&workspace);
    audit_ledger(&workspace);
    pass_rules_seal(&workspace);
    check_ledger(&workspace, validators, &stored, Stage::Certified);
}

fn start_validator(workspace: &Workspace, index: usize) -> Process {
    workspace.start_command(&format_node_command(index))
}

fn format_node_command(index: usize) -> String {
    format!("node --config net/validator-{index}/node.toml")
}

fn kill_validator(process: &mut Process) {
    process.send_signal(Signal::KILL);
    assert_eq!(process.wait_for_exit(), None, "{}", process.read_log());
}

/// Returns the transfer's height. No row of `receipts.csv` has its reference.
fn submit_transfer(workspace: &Workspace) -> u64 {
    let reference = rand::random_range(1 << 32..u64::MAX);
    let transfer = "transfer --cluster net --from 0 --to 1 --amount 1 --timeout 100";
    let receipt = workspace.expect_json(0, &format!("{transfer} --reference {reference}"));
    receipt["height"].as_u64().unwrap()
}

fn read_manifest(workspace: &Workspace) -> Value {
    serde_json::from_str(&workspace.read_file("net/cluster.json")).unwrap()
}

fn format_root_option(workspace: &Workspace) -> String {
    format!("--genesis-root {}", read_manifest(workspace)["genesis_root"].as_str().unwrap())
}

/// Audits up to a height that this release has ordered.
fn audit_ledger(workspace: &Workspace) {
    let (root, manifest) = (format_root_option(workspace), read_manifest(workspace));
    let url = manifest["validators"][0]["api_url"].as_str().unwrap();
    let read = format!("--min-height {} --timeout 300", submit_transfer(workspace));
    workspace.expect_json(0, &format!("audit {root} --url {url} {read}"));
}

/// Checks that the upgraded ledger continues and replays from genesis, and has kept every
/// saved transfer and every batch of `stored` that had reached `min_stage`. Stops `validators`.
fn check_ledger(
    workspace: &Workspace,
    validators: Vec<Process>,
    stored: &StoredStates,
    min_stage: Stage,
) {
    let height = submit_transfer(workspace);
    let read = format!("--min-height {height} --timeout 300");
    for index in 0..VALIDATOR_COUNT {
        let balance = format!("balance --cluster net --account 0 --validator {index}");
        workspace.expect_json(0, &format!("{balance} {read}"));
    }
    for mut validator in validators {
        kill_validator(&mut validator);
        let log = validator.read_log();
        assert!(!log.contains("banned a validator") && !log.contains("rejoining"), "{log}");
    }
    (0..VALIDATOR_COUNT).for_each(|index| stored.check_history(workspace, index, min_stage));

    workspace.expect_json(0, "history export --config net/validator-0/node.toml --output archive");
    let root = format_root_option(workspace);
    let verify = format!("history verify {root} --genesis-file net/genesis.json --archive archive");
    let result = workspace.expect_json(0, &format!("{verify} --transfers transfers.csv"));
    assert_contains(&result, &json!({ "first_height": 1, "replayed": true }));
    // `bench` gives each transfer its row index as the reference.
    let transfers = read_results(workspace, "transfers.csv", "reference");
    for (row, expected) in &read_results(workspace, "receipts.csv", "row") {
        assert_eq!(transfers.get(row), Some(expected), "row {row}");
    }
}

/// The height, index and status of each saved transfer in a CSV file, by its unique `key_column`.
fn read_results(
    workspace: &Workspace,
    file_name: &str,
    key_column: &str,
) -> HashMap<String, [String; 3]> {
    let reader = csv::Reader::from_path(workspace.get_path(file_name)).unwrap();
    let rows = reader.into_deserialize::<HashMap<String, String>>().map(Result::unwrap);
    let saved = rows.filter(|row| !row["height"].is_empty()).collect_vec();
    assert_eq!(saved.iter().map(|row| &row[key_column]).duplicates().next(), None, "{file_name}");
    let convert_row = |row: HashMap<String, String>| {
        (row[key_column].clone(), ["height", "index", "status"].map(|name| row[name].clone()))
    };
    saved.into_iter().map(convert_row).collect()
}
