//! A restarted ledger waits for an absent validator that may hold a later height.

use super::members::move_validator;
use super::restart::{
    format_approval, install_restart, install_restart_with, propose_restart, wait_for_height,
};
use super::restart_evidence::{delete_certificates, halt_ledger, start_with_backup};
use super::voting_records::{check_ledger_waits, wait_for_status};
use super::{apply_change, submit_transfer, wait_until_voting};
use crate::harness::{Workspace, find_free_ports, lock_machine};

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

#[test]
#[ignore = "known failure: no validator of the restart's epoch knows of the later member"]
fn restart_from_before_a_member_joined_waits_for_its_validator() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let flags = format!("--name Newcomer --genesis-root {}", devnet.get_genesis_root());
    workspace.expect_json(0, &format!("change join --dir net/validator-4 {flags}"));
    apply_change(&workspace, "--add-member net/validator-4/member.json");
    let url = move_validator(&workspace, 0, 4, find_free_ports(2).unwrap());
    let newcomer = workspace.start_command("node --config net/validator-4/node.toml");
    wait_until_voting(&workspace, &url);
    let height = submit_transfer(&workspace, 0, "");
    wait_for_height(&workspace, 4, height);
    drop(newcomer);
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    approve_restored_height(&workspace);
    for index in 0..4 {
        install_restart(&workspace, index);
        devnet.restart_validator(&workspace, index);
    }
    check_ledger_waits(&workspace, &devnet, 0);
}
