//! Writes `vN-restarted/`, a pruned ledger whose restart has discarded archived heights, and
//! `vN-halted/`, whose members have approved a restart with an unfinalized height.

use std::fs;

use serde_json::{Value, json};

use super::{record_commands, remove_machine_details, save_fixtures};
use crate::compatibility::get_fixture_directory;
use crate::epochs::{CLUSTER, submit_transfer};
use crate::harness::{Devnet, Workspace};
use crate::storage::pruning::{age_history, prune_history, start_devnet_with_snapshots};
use crate::storage::{install_restart_with_options, save_transfers, wait_until_ready};

const SETTINGS: &str = "--accounts 8 --seed public-test-keys";
const BACKUP: &str = "backup create --config net/validator-0/node.toml --output backup";
const EXPORT: &str = "history export --config net/validator-0/node.toml --output";

/// It only runs commands, so the variable `SILVERBROOK` can select a released binary.
#[test]
#[ignore = "writes into the repository; run it once for each new format version"]
fn create_restarted_fixture() {
    let version: u16 = std::env::var("FIXTURE_VERSION").unwrap().parse().unwrap();
    let workspace = &Workspace::new();
    drop(workspace.start_devnet(SETTINGS));
    let old_height = age_history(workspace, 2);
    let mut devnet = start_devnet_with_snapshots(workspace);
    prune_history(workspace, &devnet, old_height);
    workspace.expect_json(0, BACKUP);
    save_transfers(workspace, 2);
    workspace.expect_json(0, &format!("{EXPORT} archives-0"));
    devnet.kill_validators(&[0, 1, 2, 3]);

    // Release 2 cannot set discarded heights aside, so there validator 3 loses its disk too.
    let (lost_count, consent) = if version == 3 { (4, "") } else { (3, " --discard-through 100") };
    for index in 0..lost_count {
        fs::remove_dir_all(devnet.get_field(index, "data_dir")).unwrap();
    }
    // Its proofs and snapshots remain, and are set aside.
    fs::remove_file(workspace.get_path("net/validator-3/data/history/active.log")).ok();
    for index in 0..2 {
        workspace.expect_json(
            0,
            &format!("backup restore --config net/validator-{index}/node.toml --backup backup"),
        );
    }
    install_restart_with_options(workspace, consent);
    if version == 3 {
        let root = devnet.get_genesis_root();
        fs::remove_file(workspace.get_path(&format!("net/verified-height-{root:.16}"))).unwrap();
    }
    (0..4).for_each(|index| devnet.restart_validator(workspace, index));
    let expected = record_history(workspace, &devnet);
    workspace.write_file("expected.json", format!("{expected:#}\n"));
    drop(devnet);

    remove_machine_details(workspace);
    // Two copies of the aggregate stand for all proofs, which keeps the fixture small.
    for name in ["backup/proofs", "net/payment-index"] {
        fs::remove_dir_all(workspace.get_path(name)).unwrap();
    }
    for index in 0..4 {
        let directory = workspace.get_path(&format!("net/validator-{index}/data"));
        fs::remove_dir_all(directory.join("proofs")).unwrap();
        if index > 0 {
            fs::remove_file(directory.join("aggregate")).ok();
        }
    }
    // This takes the deleted proofs out of the manifest.
    workspace.expect_json(0, BACKUP);
    let names = ["archives-0", "backup", "expected.json", "kept.archive", "net"];
    save_fixtures(workspace, &names, &get_fixture_directory(format!("{version}-restarted")));
}

/// Saves more heights than the restart has discarded, and copies them. Returns what to expect of them.
fn record_history(workspace: &Workspace, devnet: &Devnet) -> Value {
    wait_until_ready(workspace);
    // Release 2 cannot continue the payment index of member 0, which has read discarded heights.
    let height = [1; 3].map(|from| submit_transfer(workspace, from, ""))[2];
    let url = devnet.get_field(0, "api_url");
    workspace.expect_json(
        0,
        &format!("export-proof --url {url} --min-height {height} --timeout 300 --output bundle"),
    );
    for command in [BACKUP, &format!("{EXPORT} archives-0"), &format!("{EXPORT} kept.archive")] {
        workspace.expect_json(0, command);
    }
    let root = devnet.get_genesis_root();
    let audit = workspace.expect_json(0, &format!("audit --genesis-root {root} --bundle bundle"));
    let statements = (0..4).map(|index| {
        format!("statement {CLUSTER} --account 7 --validator {index} --from-height 2 --to-height {height}")
    });
    json!({
        "genesis_root": root,
        "height": height,
        "header_digest": audit["header_digest"],
        "online": record_commands(workspace, statements),
    })
}

pub fn create_halted_fixture(version: &str) {
    let workspace = &Workspace::new();
    let devnet = workspace.start_devnet(SETTINGS);
    // The certificate then has the vote of validator 0.
    devnet.kill_validators(&[3]);
    let height = submit_transfer(workspace, 0, "");
    devnet.kill_validators(&[0, 1, 2]);
    let expected = json!({ "genesis_root": devnet.get_genesis_root(), "height": height });
    workspace.write_file("expected.json", format!("{expected:#}\n"));
    for index in 0..3 {
        let directory = workspace.get_path(&format!("net/validator-{index}/data"));
        ["history", "proofs"]
            .iter()
            .for_each(|name| fs::remove_dir_all(directory.join(name)).unwrap());
    }
    for index in 0..4 {
        fs::remove_file(format!("{}/aggregate", devnet.get_field(index, "data_dir"))).ok();
    }
    drop(devnet);

    workspace.expect_json(
        0,
        "change propose --restart-from net/validator-0/node.toml --output restart.json",
    );
    super::extend_expiry(workspace, "restart.json");
    fs::create_dir(workspace.get_path("approvals")).unwrap();
    for index in 0..4 {
        let member = format!(
            "--admin-key net/validator-{index}/admin.key --config net/validator-{index}/node.toml"
        );
        workspace.expect_json(
            0,
            &format!("change approve restart.json {member} --output approvals/{index}.json"),
        );
    }
    remove_machine_details(workspace);
    fs::remove_dir_all(workspace.get_path("net/payment-index")).unwrap();
    let names = ["approvals", "expected.json", "net", "restart.json"];
    save_fixtures(workspace, &names, &get_fixture_directory(format!("{version}-halted")));
}
