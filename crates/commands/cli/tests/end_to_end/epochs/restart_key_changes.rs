//! A restart discards heights, but no change of keys (rule D8).

use std::fs;

use serde_json::Value;

use super::restart::{
    delete_data_directories, format_approval, format_config_path, format_installation,
    format_proposal, install_restart_with, propose_restart, submit_proposal, wait_for_height,
};
use super::restart_evidence::{
    complete_restart, halt_ledger, list_profile_caches, start_with_backup,
};
use super::{
    CLUSTER, apply_change, audit_ledger, create_profile, rotate_key, submit_transfer,
    wait_until_voting,
};
use crate::harness::{Devnet, Workspace, lock_machine};

pub(super) const CONSENT: &str = "--discard-through 1000";

fn list_members(workspace: &Workspace) -> Value {
    workspace.expect_json(0, "change members --cluster net")["members"].take()
}

/// Every validator restores the backup, and the shared profile loses its caches.
pub fn lose_later_heights(workspace: &Workspace, devnet: &Devnet) {
    halt_ledger(workspace, devnet, submit_transfer(workspace, 0, ""), &[0, 1, 2, 3]);
    list_profile_caches(workspace, devnet).iter().for_each(|path| _ = fs::remove_file(path));
}

/// `member` refuses the restart from validator 0, which then proposes one with that member's changes.
pub(super) fn propose_with_changes_of(workspace: &Workspace, member: usize) {
    propose_restart(workspace, 0);
    let approval = format!("{} {CONSENT}", format_approval(member));
    workspace.expect_error(2, &approval, "Send restart.key-changes to the proposer");
    submit_proposal(
        workspace,
        &format!("{} --key-changes restart.key-changes", format_proposal(0)),
    );
}

fn expect_refused_transfer(workspace: &Workspace, profile: &str) {
    let transfer = format!("transfer {profile} --from 2 --to 7 --amount 5 --timeout 300");
    workspace.expect_error(2, &transfer, "key");
}

#[test]
fn restart_with_consent_leaves_a_revoked_key_revoked() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let thief = create_profile(&workspace, &devnet, "thief", 2);
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 2"));
    let expected = list_members(&workspace);
    assert!(expected[2]["transfer_key"].is_null());
    lose_later_heights(&workspace, &devnet);
    propose_with_changes_of(&workspace, 2);
    workspace.expect_error(2, &format_approval(1), "keeps only the key changes of the seal at");
    complete_restart(&workspace, &mut devnet, CONSENT);

    submit_transfer(&workspace, 0, "");
    assert_eq!(list_members(&workspace), expected);
    expect_refused_transfer(&workspace, &thief);
    rotate_key(&workspace, 2, "transfer");
    submit_transfer(&workspace, 2, "");
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn member_approves_a_restart_that_discards_the_rotation_of_its_admin_key() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    fs::copy(workspace.get_path("net/validator-1/admin.key"), workspace.get_path("old.key"))
        .unwrap();
    apply_change(&workspace, "--freeze 3");
    ["admin", "transfer", "validator"]
        .into_iter()
        .for_each(|key| drop(rotate_key(&workspace, 1, key)));
    let expected = list_members(&workspace);
    lose_later_heights(&workspace, &devnet);
    propose_with_changes_of(&workspace, 1);
    let with_old_key = format_approval(1).replace("net/validator-1/admin.key", "old.key");
    workspace.expect_error(2, &format!("{with_old_key} {CONSENT}"), "not a member's admin key");
    complete_restart(&workspace, &mut devnet, CONSENT);

    // Without validator 3, this needs the votes of the rotated validator key.
    submit_transfer(&workspace, 1, "");
    assert_eq!(list_members(&workspace), expected);
    rotate_key(&workspace, 1, "transfer");
}

/// A first restart omits the revocation, because only the absent member 2 knows of it.
#[test]
fn second_restart_revokes_a_key_that_a_discarded_branch_has_retired() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let thief = create_profile(&workspace, &devnet, "thief", 2);
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 2"));
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    [0, 1, 3].into_iter().for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    fs::rename(workspace.get_path("3.json"), workspace.get_path("2.json")).unwrap();
    let installation = format!("{} {CONSENT}", format_installation(2));
    workspace.expect_error(2, &installation, "would undo a change of keys");
    [0, 1].into_iter().for_each(|index| assert!(install_restart_with(&workspace, index, "")));

    propose_with_changes_of(&workspace, 2);
    complete_restart(&workspace, &mut devnet, CONSENT);
    (0..3).for_each(|index| wait_until_voting(&workspace, devnet.get_field(index, "api_url")));
    assert!(list_members(&workspace)[2]["transfer_key"].is_null());
    expect_refused_transfer(&workspace, &thief);
}

/// The first restart drops two changes of the absent member 3. One other change follows it.
#[test]
fn second_restart_prefers_the_changes_in_force_to_more_that_the_first_has_dropped() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let thief = create_profile(&workspace, &devnet, "thief", 3);
    (0..2).for_each(|_| drop(rotate_key(&workspace, 3, "transfer")));
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, "");
    submit_transfer(&workspace, 0, "");
    rotate_key(&workspace, 1, "admin");
    let expected = list_members(&workspace);

    (0..3).for_each(|_| drop(devnet.stop_restarted_validator()));
    delete_data_directories(&devnet, &[0, 1, 2]);
    for config in (0..3).map(format_config_path) {
        workspace.expect_json(0, &format!("backup restore --config {config} --backup old-backup"));
    }
    list_profile_caches(&workspace, &devnet).iter().for_each(|path| _ = fs::remove_file(path));
    let [in_force, dropped] = [1, 3].map(|member| {
        format!("net/validator-{member}/key-changes-{:.16}", devnet.get_genesis_root())
    });
    let proposal = format!("{} --key-changes {in_force} {dropped}", format_proposal(0));
    let description = workspace.run_command(&proposal).stderr;
    let kept_lines = Vec::from_iter(description.lines().filter(|line| line.contains("Keep the")));
    assert!(matches!(kept_lines[..], [line] if line.contains("[member 1 ")), "{description}");
    workspace.expect_json(0, &format!("{} {CONSENT}", format_approval(3)));
    complete_restart(&workspace, &mut devnet, CONSENT);

    submit_transfer(&workspace, 0, "");
    assert_eq!(list_members(&workspace)[1], expected[1]);
    let transfer = format!("transfer {thief} --from 3 --to 7 --amount 5 --timeout 300");
    workspace.expect_error(2, &transfer, "key");
}

/// A restart replaces the branch of `replaced-backup`. A freeze and a rotation follow it.
#[test]
fn restart_from_a_replaced_branch_repeats_a_freeze_and_undoes_a_rotation_only_with_consent() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    rotate_key(&workspace, 0, "transfer");
    wait_for_height(&workspace, 0, submit_transfer(&workspace, 0, ""));
    let config = format_config_path(0);
    workspace.expect_json(0, &format!("backup create --config {config} --output replaced-backup"));
    lose_later_heights(&workspace, &devnet);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, CONSENT);
    submit_transfer(&workspace, 0, "");
    apply_change(&workspace, "--freeze 2");
    rotate_key(&workspace, 3, "admin");

    (0..3).for_each(|_| drop(devnet.stop_restarted_validator()));
    delete_data_directories(&devnet, &[0, 1, 2]);
    for config in (0..3).map(format_config_path) {
        workspace
            .expect_json(0, &format!("backup restore --config {config} --backup replaced-backup"));
    }
    list_profile_caches(&workspace, &devnet).iter().for_each(|path| _ = fs::remove_file(path));
    let name = format!("key-changes-{:.16}", devnet.get_genesis_root());
    let [record, copy] = [3, 0].map(|member| format!("net/validator-{member}/{name}"));
    fs::copy(workspace.get_path(&record), workspace.get_path(&copy)).unwrap();
    propose_restart(&workspace, 0);
    let approval = format!("{} {CONSENT}", format_approval(0));
    for flags in ["", " --undo-changes-of 2"] {
        workspace.expect_error(2, &format!("{approval}{flags}"), "give `--undo-changes-of 3`");
    }
    for index in 0..3 {
        let approval = format!("{} {CONSENT} --undo-changes-of 3", format_approval(index));
        workspace.expect_json(0, &approval);
    }
    for index in 0..3 {
        assert!(install_restart_with(
            &workspace,
            index,
            "--without-validator 3 --undo-changes-of 3"
        ));
        devnet.restart_validator(&workspace, index);
    }

    submit_transfer(&workspace, 0, "");
    assert_eq!(list_members(&workspace)[2]["is_frozen"], true);
}
