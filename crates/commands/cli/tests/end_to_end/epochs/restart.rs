//! A quorum of admin keys restarts a halted ledger.

mod numbers;
mod quotas;
mod repeated_keys;
mod state;

use super::{CLUSTER, audit_ledger, rotate_key, submit_transfer, wait_until_voting};
use crate::harness::{Devnet, Workspace, lock_machine};

const NO_RECORD_WARNING: &str = "gets no new voting record";

pub(super) fn format_config_path(index: usize) -> String {
    format!("net/validator-{index}/node.toml")
}

/// Declares no validators.
pub(super) fn format_undeclared_proposal(index: usize) -> String {
    format!("change propose --restart-from {} --output restart.json", format_config_path(index))
}

/// For a ledger with the validators of genesis.
pub(super) fn format_proposal(index: usize) -> String {
    format!("{} --validators 0-3", format_undeclared_proposal(index))
}

pub(super) fn format_approval(index: usize) -> String {
    let (key, config) = (format!("net/validator-{index}/admin.key"), format_config_path(index));
    format!("change approve restart.json --admin-key {key} --config {config} --output {index}.json")
}

/// Returns the balance that validator `index` then serves.
pub fn wait_for_height(workspace: &Workspace, index: usize, height: u64) -> serde_json::Value {
    workspace.expect_json(
        0,
        &format!("balance {CLUSTER} --account 7 --validator {index} --min-height {height}"),
    )
}

/// Returns the height of the restart that validator `index` proposes.
pub(super) fn propose_restart(workspace: &Workspace, index: usize) -> u64 {
    submit_proposal(workspace, &format_proposal(index))
}

/// Runs the command `proposal`, and returns the height of its restart.
pub(super) fn submit_proposal(workspace: &Workspace, proposal: &str) -> u64 {
    workspace.expect_json(0, proposal);
    let change: serde_json::Value = workspace.read_file("restart.json").parse().unwrap();
    change["proposal"]["actions"][0]["restart"]["height"].as_u64().unwrap()
}

pub fn delete_data_directories(devnet: &Devnet, indices: &[usize]) {
    for &index in indices {
        std::fs::remove_dir_all(devnet.get_field(index, "data_dir")).unwrap();
    }
}

/// Proposes a restart from the greatest height, which validators 0 to 2 approve.
pub fn approve_highest_restart(workspace: &Workspace) {
    propose_restart(
        workspace,
        (0..4).max_by_key(|&index| propose_restart(workspace, index)).unwrap(),
    );
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
}

pub(super) fn format_installation(index: usize) -> String {
    let config = format_config_path(index);
    format!("change apply restart.json --config {config} --approvals 0.json 1.json 2.json")
}

/// Returns whether the validator has a voting record for the restart afterwards, or a permit for one.
pub fn install_restart(workspace: &Workspace, index: usize) -> bool {
    install_restart_with(workspace, index, "")
}

pub(super) fn install_restart_with(workspace: &Workspace, index: usize, flags: &str) -> bool {
    let output =
        workspace.run_command(format!("{} {flags}", format_installation(index)).trim_end());
    assert!(output.stdout.contains("\"epoch\""), "{}", output.stderr);
    !output.stderr.contains(NO_RECORD_WARNING)
}

#[test]
fn admin_keys_restart_a_ledger_that_lost_most_disks_at_its_highest_saved_height() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    rotate_key(&workspace, 2, "validator");
    wait_for_height(&workspace, 1, submit_transfer(&workspace, 0, ""));
    workspace.expect_json(
        0,
        &format!("backup create --config {} --output old-backup", format_config_path(1)),
    );
    let height = submit_transfer(&workspace, 0, "--receipt last.receipt");
    let expected = wait_for_height(&workspace, 0, height);
    devnet.kill_validators(&[0, 1, 2, 3]);
    (1..4).for_each(|index| std::fs::remove_dir_all(devnet.get_field(index, "data_dir")).unwrap());
    workspace.expect_json(
        0,
        &format!("backup restore --config {} --backup old-backup", format_config_path(1)),
    );

    workspace.expect_json(0, &format_proposal(1));
    workspace.expect_error(2, &format_approval(0), "propose a restart from this validator instead");
    workspace.expect_error(
        2,
        &format!("{} --cluster net", format_approval(2)),
        "has verified height",
    );
    workspace.expect_json(0, &format_proposal(0));
    let mut change: serde_json::Value = workspace.read_file("restart.json").parse().unwrap();
    let repair = &mut change["proposal"]["actions"][0]["restart"]["time_repair"];
    assert!(repair.is_null());
    *repair = serde_json::json!({ "unix_ms": 0, "timestamp_ms": u64::MAX });
    workspace.write_file("restart.json", change.to_string());
    workspace.expect_error(2, &format_approval(0), "time_repair does not match");
    workspace.expect_json(0, &format_proposal(0));
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    for index in 0..4 {
        let apply = format!(
            "change apply restart.json --config {} --approvals 0.json 1.json",
            format_config_path(index)
        );
        workspace.expect_error(2, &apply, "has 2 approvals, but needs 3");
        assert_eq!(workspace.expect_json(0, &format!("{apply} 2.json"))["epoch"], 2);
        devnet.restart_validator(&workspace, index);
    }
    assert_eq!(wait_for_height(&workspace, 3, height)["balance"], expected["balance"]);
    workspace.expect_json(
        0,
        &format!("verify --genesis-root {} last.receipt", devnet.get_genesis_root()),
    );
    wait_until_voting(&workspace, devnet.get_field(3, "api_url"));
    audit_ledger(&workspace, &devnet, 3);
}

#[test]
fn admin_keys_restart_a_ledger_whose_validators_all_restored_backups_of_different_heights() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let format_backup =
        |index| format!("--config {} --backup backup-{index}", format_config_path(index));
    let [.., expected] = [0, 1, 2, 3].map(|index| {
        let balance = wait_for_height(&workspace, index, submit_transfer(&workspace, 0, ""));
        let arguments = format_backup(index).replace("--backup", "--output");
        workspace.expect_json(0, &format!("backup create {arguments}"));
        balance
    });
    devnet.kill_validators(&[0, 1, 2, 3]);
    for index in 0..4 {
        std::fs::remove_dir_all(devnet.get_field(index, "data_dir")).unwrap();
        workspace.expect_json(0, &format!("backup restore {}", format_backup(index)));
    }
    // Only validator 3 has the last height, and it is no approver.
    approve_highest_restart(&workspace);
    for index in 0..4 {
        assert_eq!(install_restart(&workspace, index), index < 3);
        devnet.restart_validator(&workspace, index);
    }
    for index in 0..4 {
        let balance = wait_for_height(&workspace, index, expected["height"].as_u64().unwrap());
        assert_eq!(balance["balance"], expected["balance"]);
        wait_until_voting(&workspace, devnet.get_field(index, "api_url"));
    }
    submit_transfer(&workspace, 0, "");
}

#[test]
fn approvers_save_nothing_above_a_restart_and_get_one_empty_voting_record() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    submit_transfer(&workspace, 0, "");
    devnet.kill_validators(&[1, 2, 3]);
    workspace.expect_json(0, &format_proposal(0));
    workspace.expect_error(1, &format_approval(0), "in use by another process");
    devnet.kill_validators(&[0]);
    approve_highest_restart(&workspace);

    // The voting records are intact, but anybody can now end the epoch at the approved height.
    let start_validator = |index| devnet.start_validator(&workspace, index, &[]);
    let validators = [0, 1, 2, 3].map(start_validator);
    let transfer = "transfer --cluster net --from 1 --to 2 --amount 1 --timeout 5";
    assert_eq!(workspace.run_command(transfer).code, 1);
    drop(validators);
    let [_first, second, _third, _fourth] = [0, 1, 2, 3].map(|index| {
        assert_eq!(install_restart(&workspace, index), index < 3);
        start_validator(index)
    });
    submit_transfer(&workspace, 0, "");
    (0..4).for_each(|index| wait_until_voting(&workspace, devnet.get_field(index, "api_url")));

    // Validator 1 has voted in the new epoch, so no repeated step may give it an empty record.
    drop(second);
    std::fs::remove_dir_all(devnet.get_field(1, "data_dir")).unwrap();
    workspace.expect_error(2, &format_approval(1), "has already restarted");
    assert!(!install_restart(&workspace, 1));
    devnet.restart_validator(&workspace, 1);
    wait_until_voting(&workspace, devnet.get_field(1, "api_url"));
}

#[test]
fn validator_with_a_height_above_the_restart_refuses_to_run() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let config = format!("--config {}", format_config_path(0));
    wait_for_height(&workspace, 0, submit_transfer(&workspace, 0, ""));
    workspace.expect_json(0, &format!("backup create {config} --output backup"));
    wait_for_height(&workspace, 3, submit_transfer(&workspace, 0, ""));
    devnet.kill_validators(&[0, 1, 2, 3]);
    (0..3).for_each(|index| std::fs::remove_dir_all(devnet.get_field(index, "data_dir")).unwrap());
    workspace.expect_json(0, &format!("backup restore {config} --backup backup"));
    workspace.expect_json(0, &format_proposal(0));
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    for index in 0..3 {
        assert!(install_restart_with(&workspace, index, "--without-validator 3"));
        devnet.restart_validator(&workspace, index);
    }
    let start = format!("node --config {}", format_config_path(3));
    workspace.expect_error(2, &start, "a quorum has restarted the ledger after height");
}
