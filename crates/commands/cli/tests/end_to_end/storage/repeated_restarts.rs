//! Archives of a ledger whose restarts discard earlier restarts.

use std::fs;

use serde_json::Value;

use crate::epochs::{CLUSTER, submit_transfer};
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

const CONFIG: &str = "--config net/validator-0/node.toml";

/// Pays until validator 0 has `height`, and exports its history to `archives/` and `file_name`.
fn save_and_export(workspace: &Workspace, height: u64, file_name: &str) {
    while submit_transfer(workspace, 0, "") < height {}
    workspace.expect_json(
        0,
        &format!("balance {CLUSTER} --account 7 --validator 0 --min-height {height}"),
    );
    for output in ["archives/", file_name] {
        workspace.expect_json(0, &format!("history export {CONFIG} --output {output} --new"));
    }
}

/// All members approve and install the restart that validator 0 proposes, with `options` in both steps.
pub fn install_restart_with_options(workspace: &Workspace, options: &str) {
    propose_and_install_restart(workspace, "", options);
}

pub fn propose_and_install_restart(workspace: &Workspace, proposal_options: &str, options: &str) {
    let mut proposal = format!(
        "change propose --restart-from net/validator-0/node.toml --validators 0-3 \
         --output restart.json{proposal_options}"
    );
    for index in 0..4 {
        for entry in workspace.get_path(&format!("net/validator-{index}")).read_dir().unwrap() {
            let name = entry.unwrap().file_name().into_string().unwrap();
            if name.starts_with("key-changes-") {
                proposal += &format!(" --key-changes net/validator-{index}/{name}");
            }
        }
    }
    workspace.expect_json(0, &proposal);
    let format_options =
        |index| format!("restart.json --config net/validator-{index}/node.toml{options}");
    for index in 0..4 {
        let directory = format!("net/validator-{index}");
        let key = if workspace.get_path(&format!("{directory}/admin.key")).exists() {
            format!("--admin-key {directory}/admin.key")
        } else {
            format!("--online-keys {directory}/transfer.key {directory}/validator.key")
        };
        workspace.expect_json(
            0,
            &format!("change approve {} {key} --output {index}.json", format_options(index)),
        );
    }
    for options in (0..4).map(format_options) {
        workspace.expect_json(
            0,
            &format!("change apply {options} --approvals 0.json 1.json 2.json 3.json"),
        );
    }
}

pub fn wait_until_ready(workspace: &Workspace) {
    for index in 0..4 {
        let status = format!("status --cluster net --validator {index} --timeout 1");
        wait_until("the validator is ready", || workspace.run_command(&status).code == 0);
    }
}

/// Restarts the stopped ledger from `backup` alone, saves heights up to 5, and stops it again.
fn run_branch(workspace: &Workspace, devnet: &Devnet, backup: &str, file_name: &str) {
    (0..4).for_each(|index| fs::remove_dir_all(devnet.get_field(index, "data_dir")).unwrap());
    workspace.expect_json(0, &format!("backup restore {CONFIG} --backup {backup}"));
    install_restart_with_options(workspace, " --discard-through 100");
    let _validators = [0, 1, 2, 3].map(|index| devnet.start_validator(workspace, index, &[]));
    wait_until_ready(workspace);
    save_and_export(workspace, 5, file_name);
}

#[test]
fn archive_directory_gives_the_history_of_the_last_restart_or_an_error() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    for height in [1, 3] {
        save_and_export(&workspace, height, &format!("original-{height}"));
        workspace.expect_json(0, &format!("backup create {CONFIG} --output backup-{height}"));
        fs::remove_dir_all(workspace.get_path("archives")).unwrap();
    }
    devnet.kill_validators(&[0, 1, 2, 3]);
    let root = devnet.get_genesis_root();
    let read_digest = |archive: &str| -> Value {
        let verify =
            format!("history verify --genesis-root {root} --genesis-file net/genesis.json");
        workspace.expect_json(0, &format!("{verify} --archive {archive}"))["header_digest"].take()
    };
    let [cache, stale_cache] =
        [&format!("net/epochs-{root:.16}"), "stale-epochs"].map(|name| workspace.get_path(name));
    // The second restart returns to heights that the first has discarded. The others repeat its heights.
    for (index, backup) in
        ["backup-1", "backup-3", "backup-3", "backup-3", "backup-3"].iter().enumerate()
    {
        if index > 0 {
            // The profile forgets the restart that is about to be discarded.
            fs::rename(&cache, &stale_cache).unwrap();
            fs::remove_file(workspace.get_path(&format!("net/verified-height-{root:.16}")))
                .unwrap();
        }
        let file_name = format!("branch-{index}");
        run_branch(&workspace, &devnet, backup, &file_name);
        assert_eq!(read_digest("archives"), read_digest(&file_name), "restart {index}");
    }

    let statement = "statement --cluster net --account 7 --to-height 5 --archive";
    let expected = workspace.run_command(&format!("{statement} branch-4"));
    assert_eq!(expected.code, 0, "{}", expected.stderr);
    assert_eq!(workspace.run_command(&format!("{statement} archives")).stdout, expected.stdout);
    fs::rename(stale_cache, cache).unwrap();
    workspace.expect_error(2, &format!("{statement} archives"), "delete the file epochs-");
}
