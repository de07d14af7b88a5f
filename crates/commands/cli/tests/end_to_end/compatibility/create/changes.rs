//! Writes `vN-changes/`: a ledger that starts on circuit 1, and has a seal for every kind of action.

use std::fs;
use std::path::Path;

use serde_json::{Value, json};

use super::{record_commands, save_fixtures};
use crate::compatibility::changes::{CHANGE_FILES, compute_change_digest};
use crate::epochs::members::move_validator;
use crate::epochs::restart::{approve_highest_restart, install_restart};
use crate::epochs::{CLUSTER, apply_change, rotate_key, submit_transfer};
use crate::harness::{Devnet, Workspace, find_free_ports, wait_until};

const FILE_NAMES: [&str; 7] = [
    "audit.bundle",
    "expected.json",
    "history.archive",
    "last.receipt",
    "net/accounts.bin",
    "net/genesis.json",
    "net/validator-0/data",
];

pub fn create_changes_fixture(target: &Path) {
    let workspace = Workspace::new();
    let mut devnet = workspace.start_devnet("--accounts 8 --circuit 1 --seed public-test-keys");
    let genesis_root = devnet.get_genesis_root().to_owned();
    apply_every_action(&workspace, &genesis_root);
    restart_ledger(&workspace, &mut devnet);

    let height = submit_transfer(&workspace, 0, "--receipt last.receipt");
    let (url, read) =
        (devnet.get_field(0, "api_url"), format!("--min-height {height} --timeout 300"));
    workspace.expect_json(0, &format!("export-proof --url {url} {read} --output audit.bundle"));
    let export = "history export --config net/validator-0/node.toml --output history.archive";
    workspace.expect_json(0, export);
    let epoch = workspace.get_status()["epoch"].take();
    let data_directory = workspace.get_path("net/validator-0/data");
    wait_until("the addresses are stored", || data_directory.join("addresses").exists());
    drop(devnet);
    fs::remove_dir_all(data_directory.join("proofs")).unwrap();
    fs::remove_file(data_directory.join("aggregate")).unwrap();

    let root = format!("--genesis-root {genesis_root}");
    let offline = [
        format!("verify {root} last.receipt --bundle audit.bundle --archive history.archive"),
        format!("audit {root} --bundle audit.bundle"),
        format!("history verify {root} --genesis-file net/genesis.json --archive history.archive"),
    ];
    let expected = json!({
        "genesis_root": genesis_root,
        "epoch": epoch,
        "offline": record_commands(&workspace, offline),
        "change_digests": CHANGE_FILES.map(|name| compute_change_digest(&workspace, name)),
    });
    workspace.write_file("expected.json", format!("{expected:#}\n"));
    save_fixtures(&workspace, &[&FILE_NAMES[..], &CHANGE_FILES].concat(), target);
}

/// `vN-grants/` has the actions of rules version 2. Later rules are only proposed.
fn apply_every_action(workspace: &Workspace, genesis_root: &str) {
    submit_transfer(workspace, 0, "");
    apply_change(workspace, "--switch-circuit");
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 1"));
    for key in ["transfer", "validator", "admin"] {
        rotate_key(workspace, 1, key);
    }
    for (key, path) in [("transfer", "rotation.json"), ("admin", "notice.json")] {
        let rotate = format!("rotate-key {CLUSTER} --member 2 --key {key} --by-quorum");
        workspace.expect_json(0, &format!("{rotate} --output {path}"));
        workspace.expect_json(0, &format!("change apply {path} {CLUSTER}"));
    }
    workspace.expect_json(
        0,
        &format!("change join --dir new --name Newcomer --genesis-root {genesis_root}"),
    );
    apply_change(workspace, "--cancel-admin-key 2 --add-member new/member.json");
    apply_change(
        workspace,
        "--remove-member 4 --freeze 3 --set-quota 0=5 --set batch_interval_ms=120 --set leader_timeout_ms=2000",
    );
    workspace
        .expect_json(0, "change propose --cluster net --rules-version 1000 --output rules.json");
}

/// Validator 3 then publishes new addresses.
fn restart_ledger(workspace: &Workspace, devnet: &mut Devnet) {
    devnet.kill_validators(&[0, 1, 2, 3]);
    approve_highest_restart(workspace);
    move_validator(workspace, 3, 3, find_free_ports(2).unwrap());
    for index in 0..4 {
        install_restart(workspace, index);
        devnet.restart_validator(workspace, index);
    }
    let mut change: Value = workspace.read_file("restart.json").parse().unwrap();
    change["proposal"]["actions"][0]["restart"]["time_repair"] =
        json!({ "unix_ms": 1, "timestamp_ms": 2 });
    workspace.write_file("time-repair.json", format!("{change:#}\n"));
}
