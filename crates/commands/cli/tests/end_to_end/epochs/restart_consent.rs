//! A restarted ledger waits for an absent validator that may hold a later height.

use serde_json::Value;

use super::members::move_validator;
use super::restart::{
    delete_data_directories, format_approval, format_installation, format_undeclared_proposal,
    install_restart, install_restart_with, propose_restart, submit_proposal, wait_for_height,
};
use super::restart_evidence::{delete_certificates, halt_ledger, start_with_backup};
use super::voting_records::{check_ledger_waits, wait_for_status};
use super::{apply_change, create_profile, rotate_key, submit_transfer, wait_until_voting};
use crate::harness::{Devnet, Process, Workspace, find_free_ports, lock_machine};

const START_NEWCOMER: &str = "node --config net/validator-4/node.toml";

fn approve_restored_height(workspace: &Workspace) {
    propose_restart(workspace, 0);
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
}

#[test]
fn consent_of_some_members_does_not_count_for_another() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 0, ""), &[0, 1, 2]);
    approve_restored_height(&workspace);
    for (index, flags) in ["", "--without-validator 3", "--without-validator 3"].iter().enumerate()
    {
        install_restart_with(&workspace, index, flags);
        devnet.restart_validator(&workspace, index);
    }
    check_ledger_waits(&workspace, &devnet, 0);
}

#[test]
fn commands_explain_the_wait_for_an_absent_validator_and_outlast_it() {
    const NEXT_STEP: &str = "repeats `change apply` with `--without-validator INDEX`";
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    rotate_key(&workspace, 1, "transfer");
    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 0, ""), &[]);
    delete_data_directories(&devnet, &[1, 2]);
    approve_restored_height(&workspace);
    let logs = [0, 1, 2].map(|index| workspace.run_command(&format_installation(index)).stderr);
    for index in 0..3 {
        devnet.restart_validator(&workspace, index);
        wait_for_status(&workspace, &devnet, index, "phase");
    }
    // Only the epochs that the validators withhold show the key of this profile.
    let profile = create_profile(&workspace, &devnet, "other-host", 1);
    let transfer = format!("transfer {profile} --from 1 --to 2 --amount 1 --timeout");
    let mut waiting = workspace.start_command(&format!("{transfer} 300"));
    let failed = workspace.run_command(&format!("{transfer} 5"));
    devnet.restart_validator(&workspace, 3);
    waiting.expect_json(0);
    assert_eq!(failed.code, 1);
    for log in logs.iter().chain([&failed.stderr]) {
        assert!(log.contains(NEXT_STEP), "{log}");
    }
}

/// Validator 0 is intact but behind, 1 and 2 have lost their disks, and only member 1 consents to a
/// restart without 3. The three then install a second restart, with no consent.
#[test]
fn used_permit_does_not_count_as_an_intact_record_in_a_second_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, _) = start_with_backup(&workspace);
    devnet.kill_validators(&[0]);
    wait_for_height(&workspace, 3, submit_transfer(&workspace, 3, ""));
    devnet.kill_validators(&[1, 2, 3]);
    delete_data_directories(&devnet, &[1, 2]);
    drop(start_with_one_consent(&workspace, &devnet));

    approve_restored_height(&workspace);
    let _validators = [0, 1, 2].map(|index| {
        install_restart(&workspace, index);
        devnet.start_validator(&workspace, index, &[])
    });
    check_ledger_waits(&workspace, &devnet, 2);
}

/// Members 0 to 2 restart the ledger. Returns their validators once 1 has used its permit.
pub(super) fn start_with_one_consent(workspace: &Workspace, devnet: &Devnet) -> [Process; 3] {
    approve_restored_height(workspace);
    for (index, flags) in ["", "--without-validator 3", ""].iter().enumerate() {
        install_restart_with(workspace, index, flags);
    }
    let validators = [0, 1, 2].map(|index| devnet.start_validator(workspace, index, &[]));
    wait_for_status(workspace, devnet, 1, r#""phase":"active""#);
    validators
}

/// Halts a new ledger whose last transfer only validator 3 holds. Also returns that transfer's
/// height, and the result of [`wait_for_height`] for it.
pub(super) fn halt_with_one_holder(workspace: &Workspace) -> (Devnet, u64, Value) {
    let (devnet, _) = start_with_backup(workspace);
    let height = submit_transfer(workspace, 0, "");
    let expected = wait_for_height(workspace, 3, height);
    halt_ledger(workspace, &devnet, height, &[0, 1, 2]);
    (devnet, height, expected)
}

/// All members replace the restart after `first_height` with one from validator 3. Returns its
/// height. The consent covers only the seal of the first restart.
pub(super) fn restart_from_holder(
    workspace: &Workspace,
    devnet: &mut Devnet,
    first_height: u64,
) -> u64 {
    let height = propose_restart(workspace, 3);
    for approval in (0..3).map(format_approval) {
        workspace.expect_json(0, &format!("{approval} --discard-through {first_height}"));
    }
    for index in 0..4 {
        install_restart(workspace, index);
        devnet.restart_validator(workspace, index);
    }
    height
}

#[test]
fn consent_of_one_member_does_not_publish_an_unconfirmed_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, height, expected) = halt_with_one_holder(&workspace);
    let first_height = propose_restart(&workspace, 0);
    let validators = start_with_one_consent(&workspace, &devnet);
    let read = workspace.run_command("balance --cluster net --account 7 --validator 1 --timeout 5");
    assert!(read.code == 1 && !read.stderr.contains("are lost"), "{}", read.stderr);
    drop(validators);

    restart_from_holder(&workspace, &mut devnet, first_height);
    assert_eq!(wait_for_height(&workspace, 1, height)["balance"], expected["balance"]);
}

#[test]
fn non_approver_with_its_voting_log_but_no_history_does_not_count_as_intact() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 0, ""), &[0, 1, 2]);
    // A start drops the finalized batches from the voting log.
    let validator = devnet.start_validator(&workspace, 3, &[]);
    wait_for_status(&workspace, &devnet, 3, "phase");
    drop(validator);
    delete_certificates(&devnet, 3);
    approve_restored_height(&workspace);
    install_restart_with(&workspace, 3, "--discard-through 1000");
    devnet.restart_validator(&workspace, 3);
    install_restart(&workspace, 0);
    devnet.restart_validator(&workspace, 0);
    wait_for_status(&workspace, &devnet, 3, r#""phase":"recovering""#);
}

/// Generates the keys of a fifth member, and returns the flag that admits it.
pub(super) fn create_member(workspace: &Workspace, devnet: &Devnet) -> &'static str {
    let flags = format!("--name Newcomer --genesis-root {}", devnet.get_genesis_root());
    workspace.expect_json(0, &format!("change join --dir net/validator-4 {flags}"));
    "--add-member net/validator-4/member.json"
}

/// All five members approve and install `restart.json`. Returns the fifth validator.
pub(super) fn restart_with_newcomer(workspace: &Workspace, devnet: &mut Devnet) -> Process {
    (0..5).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    (0..5).for_each(|index| assert!(install_restart_with(workspace, index, "3.json 4.json")));
    (0..4).for_each(|index| devnet.restart_validator(workspace, index));
    workspace.start_command(START_NEWCOMER)
}

/// A fifth member joins. The first four then restore a backup from before that. Returns the last balance, which only validator 4 holds.
fn lose_admission(workspace: &Workspace, devnet: &Devnet) -> Value {
    apply_change(workspace, create_member(workspace, devnet));
    let url = move_validator(workspace, 0, 4, find_free_ports(2).unwrap());
    let newcomer = workspace.start_command(START_NEWCOMER);
    wait_until_voting(workspace, &url);
    let height = submit_transfer(workspace, 0, "");
    let balance = wait_for_height(workspace, 4, height);
    halt_ledger(workspace, devnet, height, &[0, 1, 2, 3]);
    drop(newcomer);
    balance
}

#[test]
fn restart_from_before_a_member_joined_is_refused_and_its_validator_proposes() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let expected = lose_admission(&workspace, &devnet);
    // Nothing that the first four members hold differs from a ledger that nobody joined.
    let proposal = format_undeclared_proposal(0);
    workspace.expect_error(
        2,
        &format!("{proposal} --validators 0-4"),
        "have it propose the restart",
    );
    submit_proposal(&workspace, &proposal);
    (0..4).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    for index in 0..4 {
        let installation = format!("{} 3.json", format_installation(index));
        workspace.expect_error(2, &installation, "propose again with `--validators LIST`");
    }

    submit_proposal(&workspace, &format!("{} --validators 0-4", format_undeclared_proposal(4)));
    let _newcomer = restart_with_newcomer(&workspace, &mut devnet);
    let height = expected["height"].as_u64().unwrap();
    assert_eq!(wait_for_height(&workspace, 0, height)["balance"], expected["balance"]);
    assert!(submit_transfer(&workspace, 0, "") > height);
}

#[test]
fn signed_statements_of_two_intact_records_replace_the_declaration() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, height) = start_with_backup(&workspace);
    halt_ledger(&workspace, &devnet, height, &[1, 2]);
    let propose = |index| submit_proposal(&workspace, &format_undeclared_proposal(index));
    propose([0, 3].into_iter().max_by_key(|&index| propose(index)).unwrap());
    (0..4).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    let mut forged: Value = workspace.read_file("1.json").parse().unwrap();
    forged["intact_record"] = forged["signature"].clone();
    workspace.write_file("1.json", forged.to_string());
    workspace.expect_error(
        2,
        &format!("{} 0.json", format_installation(1)),
        "1 approvals are from",
    );
    assert!(install_restart_with(&workspace, 1, "3.json"));
}
