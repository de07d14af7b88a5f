//! The files that earlier releases wrote, in `fixtures/`, still open and mean the same.

mod changes;
mod create;
mod grants;
mod history;
mod keys;
mod new_member;
mod outputs;
mod own_log_gap;
mod payments;
mod resemblance;
mod restarts;
mod retention;
mod rules;
mod unknown_versions;
mod upgrade;

use std::fmt::Display;
use std::fs::{self, Permissions};
use std::os::unix::fs::PermissionsExt;
use std::path::{Path, PathBuf};

use serde_json::{Value, json};
use silverbrook_selector::CircuitSelector;
use silverbrook_storage::{Options, Storage};
use silverbrook_types::{EpochHistory, GenesisDescriptor, Height};
use walkdir::WalkDir;

use crate::gateway::{COMMAND, RESTART, start_gateway};
use crate::harness::{Devnet, Workspace, find_free_ports, lock_machine, wait_until};
use crate::settlement::read_positions;

/// Keeps an empty directory in Git, and is not copied.
const PLACEHOLDER_NAME: &str = ".gitkeep";
const EVIDENCE: &str = "evidence --genesis-file net/genesis.json";
const SUBMIT: &str = "submit --cluster net --transfers payments.csv --timeout 300";
/// The validator URL in `profile.toml` and in the contributions is this prefix and an index.
const URL_PREFIX: &str = "http://127.0.0.1:3100";

/// A private copy of the fixtures.
struct Fixtures {
    workspace: Workspace,
    genesis_root: String,
    /// What the release that wrote the files reported about them.
    expected: Value,
}

impl Fixtures {
    fn copy() -> Self {
        Self::copy_version(1)
    }

    fn copy_each_version() -> impl Iterator<Item = Self> {
        list_versions(1).map(Self::copy_version)
    }

    fn copy_version(version: impl Display) -> Self {
        let workspace = Workspace::new();
        copy_tree(&get_fixture_directory(version), &workspace.get_path(""));
        let expected: Value = serde_json::from_str(&workspace.read_file("expected.json")).unwrap();
        let genesis_root = expected["genesis_root"].as_str().unwrap().to_owned();
        Self { workspace, genesis_root, expected }
    }

    /// Starts the devnet, with validator 3 restored from its backup.
    fn resume_ledger(&self) -> Devnet {
        let workspace = &self.workspace;
        fs::remove_dir_all(workspace.get_path("net/validator-3/data")).unwrap();
        workspace
            .expect_json(0, "backup restore --config net/validator-3/node.toml --backup backup");
        let devnet = workspace.start_devnet("--accounts-file accounts.csv");
        assert_eq!(devnet.get_genesis_root(), self.genesis_root);
        self.repeat_commands("online");
        devnet
    }

    /// The stored addresses may belong to another test, and the steps of a restart query them.
    fn assign_free_ports(&self) {
        let port = find_free_ports(8).unwrap();
        let output = self.workspace.run_command(&format!(
            "devnet --dir net --accounts 8 --generate-only --base-port {port}"
        ));
        assert_eq!(output.code, 0, "{}", output.stderr);
    }

    /// Runs each command of a section of `expected.json`. A result may have gained keys.
    fn repeat_commands(&self, section: &str) {
        for (command, expected) in self.expected[section].as_object().unwrap() {
            assert_contains(&self.workspace.expect_json(0, command), expected);
        }
    }
}

/// The format versions from `first` on that have fixtures.
fn list_versions(first: u16) -> impl Iterator<Item = u16> {
    (first..).take_while(|&version| version <= 3 || get_fixture_directory(version).exists())
}

fn get_fixture_directory(version: impl Display) -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join(format!("../../../fixtures/v{version}"))
}

/// Makes the copies private, as key files and the gateway's data must be. Git keeps no such mode.
pub fn copy_tree(source: &Path, target: &Path) {
    for entry in WalkDir::new(source).into_iter().map(Result::unwrap) {
        let path: PathBuf =
            target.iter().chain(entry.path().strip_prefix(source).unwrap()).collect();
        if entry.file_type().is_dir() {
            fs::create_dir_all(&path).unwrap();
            fs::set_permissions(&path, Permissions::from_mode(0o700)).unwrap();
        } else if entry.file_name() != PLACEHOLDER_NAME {
            fs::copy(entry.path(), &path).unwrap();
            fs::set_permissions(&path, Permissions::from_mode(0o600)).unwrap();
        }
    }
}

/// The first change registers the admin key, which then replaces member 0's transfer key.
fn lock_out_release_1(workspace: &Workspace) {
    for key in ["admin", "transfer"] {
        workspace.expect_json(
            0,
            &format!("rotate-key --cluster net --member 0 --key {key} --timeout 300"),
        );
    }
}

fn open_storage(workspace: &Workspace, options: Options) -> (EpochHistory, Storage) {
    let genesis: GenesisDescriptor =
        serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
    let directory = workspace.get_path("net/validator-0/data");
    let (storage, _) = Storage::open(&directory, genesis.compute_root(), options).unwrap();
    let epochs = EpochHistory::new(genesis).unwrap();
    storage.load_epochs(&epochs).unwrap();
    (epochs, storage)
}

/// Returns the first line of `audit --follow` that reports a bundle.
fn follow_ledger(workspace: &Workspace, genesis_root: &str, url: &str) -> Value {
    let audit = format!("audit --genesis-root {genesis_root} --url {url} --timeout 300");
    let process = workspace.start_command(&format!("{audit} --follow --state audit-state.json"));
    let mut result = None;
    wait_until("the audit reports a bundle", || {
        let log = process.read_log();
        assert!(!log.contains("error: "), "{log}");
        result = log.lines().find_map(|line| serde_json::from_str(line).ok());
        result.is_some()
    });
    result.unwrap()
}

#[track_caller]
fn assert_contains(actual: &Value, expected: &Value) {
    match (actual, expected) {
        (Value::Object(_), Value::Object(fields)) => {
            fields.iter().for_each(|(name, expected)| assert_contains(&actual[name], expected));
        }
        (Value::Array(actual), Value::Array(expected)) if actual.len() == expected.len() => {
            actual.iter().zip(expected).for_each(|pair| assert_contains(pair.0, pair.1));
        }
        _ => assert_eq!(actual, expected),
    }
}

#[test]
fn genesis_receipt_balance_proof_bundle_and_archive_verify_offline() {
    for (fixtures, command_count) in
        Fixtures::copy_each_version().zip([5, 6].into_iter().chain(std::iter::repeat(7)))
    {
        assert_eq!(fixtures.expected["offline"].as_object().unwrap().len(), command_count);
        fixtures.repeat_commands("offline");
    }
}

#[test]
fn evidence_of_each_kind_verifies_offline_and_names_its_offender() {
    for Fixtures { workspace, .. } in Fixtures::copy_each_version() {
        for kind in ["equivocation", "unsound_proof"] {
            let result = workspace.expect_json(0, &format!("{EVIDENCE} evidence/{kind}.evidence"));
            let expected =
                json!({ "valid": true, "kind": kind, "validator": 3, "name": "member-3" });
            assert_contains(&result, &expected);
        }
    }
}

/// A validator replaces a file that it cannot read, so its start alone would not show this.
#[test]
fn voting_log_snapshot_aggregate_and_batch_proofs_are_read_intact() {
    check_data_directory(Fixtures::copy_version(1), 3);
    list_versions(2).for_each(|version| check_data_directory(Fixtures::copy_version(version), 1));
}

fn check_data_directory(Fixtures { workspace, expected, .. }: Fixtures, proof_count: usize) {
    let height = Height(expected["height"].as_u64().unwrap());
    let (epochs, storage) = open_storage(&workspace, Options::default());
    let recovered = storage.recover().unwrap();
    let safety = recovered.state.safety.unwrap();
    assert!(!safety.is_recovering);
    safety.high_certificate.unwrap().verify(&epochs.get_latest().committee).unwrap();
    assert_eq!(recovered.snapshot.unwrap().height, Height(1));
    assert_eq!((storage.get_finalized_height(), storage.list_gaps()), (height, Vec::new()));
    assert_eq!(storage.read_aggregate().unwrap().unwrap().0, height);
    for height in (1..=height.0).rev().take(proof_count).map(Height) {
        let signed = storage.read_proof(height).unwrap().unwrap();
        let (epoch, finalized) = (epochs.get_epoch_at(height), storage.read_batch(height).unwrap());
        signed.verify_signature(&epoch.committee).unwrap();
        CircuitSelector::new(&epochs)
            .unwrap()
            .verify_batch(epoch.epoch(), &finalized.batch, &signed.value)
            .unwrap();
    }
}

#[test]
fn ledger_resumes_with_its_history_and_repeats_no_payment() {
    let (_machine, fixtures) = (lock_machine(), Fixtures::copy());
    let Fixtures { workspace, expected, .. } = &fixtures;
    let devnet = fixtures.resume_ledger();

    // Without its journal, as on another host, the file is recognized from the ledger's history.
    workspace.write_file("copy.csv", workspace.read_file("payments.csv"));
    workspace.expect_error(2, &SUBMIT.replace("payments", "copy"), "by release 1");
    let flags = workspace.expect_advice(SUBMIT, "retry");
    workspace.expect_json(1, &format!("{SUBMIT} {flags} --receipts new-receipts.csv"));
    assert_eq!(
        read_positions(workspace, "new-receipts.csv"),
        read_positions(workspace, "receipts.csv")
    );
    workspace.write_file("payments.csv", "from,to,amount,reference\n0,2,10,1\n");
    let flags = workspace.expect_advice(SUBMIT, "pay the others");
    let statuses = workspace.expect_json(1, &format!("{SUBMIT} {flags}"))["statuses"].take();
    assert_eq!(statuses, serde_json::json!({ "possible_duplicate": 1 }));
    fs::remove_file(workspace.get_path("payments.csv.journal/request-000000")).unwrap();
    workspace.expect_error(1, SUBMIT, "request-000000 is missing");
    let (gateway, caller) = start_gateway(workspace, RESTART);
    for key in ["open", "\"open\""] {
        assert_contains(&caller.post_json("/v1/accounts", key, ""), &expected["opened"]);
    }
    drop(gateway);
    for (directory, message) in [("data/database", "requests are lost"), ("data", "give --create")]
    {
        fs::remove_dir_all(workspace.get_path(directory)).unwrap();
        workspace.expect_error(2, &format!("{COMMAND} {RESTART}"), message);
    }
    check_continuation(&fixtures, &devnet, "0,8999999999999999718\n1,262\n2,113\n3,0\n4,7\n");
}

/// Pays 7 credits from account 0 to account 4, compares all balances, and audits from genesis.
fn check_continuation(fixtures: &Fixtures, devnet: &Devnet, expected_balances: &str) {
    let Fixtures { workspace, genesis_root, .. } = fixtures;
    let profile = (0..4).fold(workspace.read_file("profile.toml"), |text, index| {
        text.replace(
            &format!("\"{URL_PREFIX}{index}\""),
            &format!("{:?}", devnet.get_field(index, "api_url")),
        )
    });
    workspace.write_file("profile.toml", profile);
    let transfer = "transfer --profile profile.toml --from 0 --to 4 --amount 7 --timeout 300";
    let height = workspace.expect_json(0, transfer)["height"].clone();
    for index in 0..4 {
        let balances = format!("balances --cluster net --validator {index} --min-height {height}");
        workspace.expect_json(0, &format!("{balances} --timeout 300 --output balances.csv"));
        let rows = format!("account,balance\n{expected_balances}");
        assert_eq!(workspace.read_file("balances.csv"), rows);
    }

    let url = devnet.get_field(0, "api_url");
    let audit = format!("audit --genesis-root {genesis_root} --url {url} --min-height {height}");
    workspace.expect_json(0, &format!("{audit} --timeout 300"));
    let result = follow_ledger(workspace, genesis_root, url);
    assert_contains(&result, &json!({ "valid": true, "linked": true }));
}
