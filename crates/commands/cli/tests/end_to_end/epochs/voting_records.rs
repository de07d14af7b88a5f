//! No repeat or copy gives a validator a second vote, and no ordinary fault takes its vote away.

use std::fs;

use super::members::move_validator;
use super::restart::{
    approve_highest_restart, delete_data_directories, format_approval, install_restart,
    install_restart_with, propose_restart, wait_for_height,
};
use super::restart_consent::{halt_with_one_holder, restart_from_holder};
use super::{create_profile, rotate_key, submit_transfer, wait_until_voting};
use crate::harness::{Devnet, Workspace, find_free_ports, lock_machine, wait_until};

pub(super) fn wait_for_status(workspace: &Workspace, devnet: &Devnet, index: usize, text: &str) {
    let command = format!("status --url {} --timeout 1", devnet.get_field(index, "api_url"));
    wait_until(&format!("the status contains {text}"), || {
        workspace.run_command(&command).stdout.contains(text)
    });
}

fn copy_data_files(workspace: &Workspace, names: &[&str], source: usize, target: usize) {
    for name in names {
        let [from, to] = [source, target]
            .map(|index| workspace.get_path(&format!("net/validator-{index}/data/{name}")));
        fs::create_dir_all(to.parent().unwrap()).unwrap();
        fs::copy(from, to).unwrap();
    }
}

fn copy_to_vault(workspace: &Workspace, name: &str) {
    let [from, to] = ["validator-0", "vault"]
        .map(|directory| workspace.get_path(&format!("net/{directory}/{name}")));
    fs::copy(from, to).unwrap();
}

#[test]
fn voting_log_of_another_validator_counts_as_lost() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    submit_transfer(&workspace, 0, "");
    devnet.kill_validators(&[0, 1, 2, 3]);
    copy_data_files(&workspace, &["voting.log", "voting.watermark"], 3, 1);
    devnet.restart_validator(&workspace, 1);
    wait_for_status(&workspace, &devnet, 1, r#""phase":"recovering""#);
    [0, 2, 3].into_iter().for_each(|index| devnet.restart_validator(&workspace, index));
    wait_until_voting(&workspace, devnet.get_field(1, "api_url"));
}

#[test]
fn repeated_or_copied_approval_gives_no_second_empty_record_while_no_peer_runs() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[0, 1, 2, 3]);
    approve_highest_restart(&workspace);
    assert!(install_restart(&workspace, 1));
    delete_data_directories(&devnet, &[1]);
    workspace.expect_error(2, &format_approval(1), "with a data_dir that is lost");
    copy_data_files(&workspace, &["restart"], 2, 1);
    assert!(!install_restart(&workspace, 1));
    assert!(install_restart(&workspace, 2));
    assert!(!install_restart(&workspace, 3));
    delete_data_directories(&devnet, &[1, 3]);
    workspace.expect_error(2, &format_approval(3), "with a data_dir that is lost");
    propose_restart(&workspace, 0);
    for index in [1, 3] {
        workspace.expect_error(
            2,
            &format_approval(index),
            "may have voted under an earlier restart",
        );
    }
}

#[test]
fn replaced_host_approves_only_a_restart_that_the_lost_one_cannot_have_approved() {
    let workspace = Workspace::new();
    let port = find_free_ports(2).unwrap();
    let addresses =
        format!("--api-url http://127.0.0.1:{port} --peer-address 127.0.0.1:{}", port + 1);
    workspace.expect_json(
        0,
        &format!("genesis contribute --dir net/validator-0 --index 0 --name first {addresses}"),
    );
    workspace.write_file("accounts.csv", "account,member,balance\n0,0,5\n1,0,5\n");
    let inputs = "--contributions net/validator-0/contribution.json --accounts-file accounts.csv";
    let genesis = workspace.expect_json(0, &format!("genesis assemble {inputs} --output genesis"));
    let replace_host = || {
        let root = genesis["genesis_root"].as_str().unwrap();
        for name in [
            "node.toml",
            "profile.toml",
            "data/restart",
            &format!("approved-restarts-{root:.16}-0"),
        ] {
            fs::remove_file(workspace.get_path("net/validator-0").join(name)).ok();
        }
        workspace.expect_json(
            0,
            &format!(
                "init --dir net/validator-0 --genesis genesis --genesis-root {root} --recover"
            ),
        );
    };
    replace_host();
    workspace.expect_json(0, &super::restart::format_undeclared_proposal(0));
    // No clock shows whether the proposal is older than the host, so both orders need the flag.
    for _ in 0..2 {
        workspace.expect_error(
            2,
            &format_approval(0),
            "before `init --recover` replaced this host",
        );
        workspace.expect_json(0, &format!("{} --first-approval", format_approval(0)));
        workspace.expect_json(0, &format_approval(0));
        replace_host();
    }
}

#[test]
fn only_a_successful_approval_on_the_validators_own_files_ends_its_voting() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    propose_restart(&workspace, 0);
    fs::create_dir(workspace.get_path("net/vault")).unwrap();
    let approval = format_approval(0);
    for (name, expected) in
        [("node.toml", "validator.key"), ("validator.key", "runs with another data_dir")]
    {
        copy_to_vault(&workspace, name);
        workspace.expect_error(2, &approval.replace("validator-0/node", "vault/node"), expected);
    }
    devnet.kill_validators(&[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    for (argument, replacement, expected) in [
        ("admin.key", "missing.key", "missing.key"),
        ("0/admin.key", "1/admin.key", "is the key of member 1"),
        ("0.json", "missing/0.json", "cannot write"),
    ] {
        workspace.expect_error(2, &approval.replace(argument, replacement), expected);
    }
    let start_validator = |index| devnet.start_validator(&workspace, index, &[]);
    let validators = [0, 1, 2].map(start_validator);
    submit_transfer(&workspace, 0, "");

    drop(validators);
    propose_restart(&workspace, 0);
    workspace.expect_json(0, &approval);
    let _validator = start_validator(0);
    wait_for_status(&workspace, &devnet, 0, "the member has approved a restart");
}

#[test]
fn validator_that_has_recovered_on_an_idle_ledger_stays_intact_across_a_missed_seal() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    submit_transfer(&workspace, 0, "");
    devnet.kill_validators(&[2]);
    delete_data_directories(&devnet, &[2]);
    let validator = devnet.start_validator(&workspace, 2, &[]);
    wait_until_voting(&workspace, devnet.get_field(2, "api_url"));
    drop(validator);
    rotate_key(&workspace, 0, "transfer");
    submit_transfer(&workspace, 0, "");
    devnet.kill_validators(&[3]);
    delete_data_directories(&devnet, &[3]);
    (2..4).for_each(|index| devnet.restart_validator(&workspace, index));
    submit_transfer(&workspace, 0, "");
}

#[test]
fn one_peer_that_is_an_epoch_behind_does_not_prove_a_validator_key_unknown() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[3]);
    rotate_key(&workspace, 0, "validator");
    submit_transfer(&workspace, 0, "");
    devnet.kill_validators(&[0, 1, 2]);
    delete_data_directories(&devnet, &[0]);
    devnet.restart_validator(&workspace, 3);
    wait_for_status(&workspace, &devnet, 3, "phase");
    assert_eq!(devnet.start_validator(&workspace, 0, &[]).wait_for_exit(), Some(1));
    [1, 2, 0].into_iter().for_each(|index| devnet.restart_validator(&workspace, index));
    wait_until_voting(&workspace, devnet.get_field(0, "api_url"));
}

/// Asserts that the running validators, of which `index` is one, save nothing.
pub(super) fn check_ledger_waits(workspace: &Workspace, devnet: &Devnet, index: usize) {
    wait_for_status(workspace, devnet, index, "phase");
    let profile = create_profile(workspace, devnet, "other-host", 1);
    let transfer = format!("transfer {profile} --from 1 --to 2 --amount 1 --timeout 10");
    assert_eq!(workspace.run_command(&transfer).code, 1, "a saved height was finalized again");
    wait_for_status(workspace, devnet, index, "--without-validator");
}

#[test]
fn hosts_that_are_restored_from_images_and_approve_again_get_no_second_vote() {
    check_restored_hosts(false, true);
}

#[test]
fn host_whose_image_has_its_old_voting_log_gets_no_second_vote() {
    check_restored_hosts(true, true);
}

#[test]
#[ignore = "known failure: without the holder's approval, a rolled-back voting log confirms the restart"]
fn host_whose_image_has_its_old_voting_log_gets_no_second_vote_without_the_holders_approval() {
    check_restored_hosts(true, false);
}

fn check_restored_hosts(has_voting_log: bool, has_holders_approval: bool) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[0, 1, 2, 3]);
    let log_path = workspace.get_path("net/validator-1/data/voting.log");
    let old_log = fs::read(&log_path).unwrap();
    delete_data_directories(&devnet, &[1, 2]);
    approve_highest_restart(&workspace);
    workspace.expect_json(0, &format_approval(3));
    let start_validator = |index| {
        install_restart_with(&workspace, index, "--without-validator 3");
        devnet.start_validator(&workspace, index, &[])
    };
    let validators = [0, 1, 2].map(start_validator);
    let height = submit_transfer(&workspace, 0, "");
    let expected = wait_for_height(&workspace, 0, height);
    drop(validators);

    // Nothing on these two hosts, or on that of validator 3, shows that the ledger has run.
    delete_data_directories(&devnet, &[1, 2]);
    if has_voting_log {
        fs::create_dir(devnet.get_field(1, "data_dir")).unwrap();
        fs::write(log_path, old_log).unwrap();
    }
    for index in [1, 2] {
        let root = devnet.get_genesis_root();
        let list_path = format!("net/validator-{index}/approved-restarts-{root:.16}-{index}");
        for path in [list_path, format!("{index}.json")] {
            fs::remove_file(workspace.get_path(&path)).unwrap();
        }
        workspace.expect_json(0, &format_approval(index));
    }
    if !has_holders_approval {
        fs::copy(workspace.get_path("3.json"), workspace.get_path("0.json")).unwrap();
    }
    let _validators = [1, 2, 3].map(start_validator);
    check_ledger_waits(&workspace, &devnet, 3);
    let _holder = devnet.start_validator(&workspace, 0, &[]);
    assert_eq!(wait_for_height(&workspace, 3, height)["balance"], expected["balance"]);
    wait_for_status(&workspace, &devnet, 3, "2 of 4 validators have lost their voting records");
}

#[test]
fn height_that_only_a_non_approver_holds_survives_a_restart_by_members_without_disks() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, height, expected) = halt_with_one_holder(&workspace);
    let first_height = propose_restart(&workspace, 0);
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    let validators = [0, 1, 2].map(|index| {
        install_restart(&workspace, index);
        devnet.start_validator(&workspace, index, &[])
    });
    check_ledger_waits(&workspace, &devnet, 0);
    let read = workspace.run_command("balance --cluster net --account 7 --timeout 1");
    assert!(read.code == 1 && !read.stderr.contains("are lost"), "{}", read.stderr);
    let start = "node --config net/validator-3/node.toml";
    workspace.expect_error(2, start, "propose a restart from this validator");
    drop(validators);

    assert!(
        restart_from_holder(&workspace, &mut devnet, first_height) >= height
            && first_height < height
    );
    assert_eq!(wait_for_height(&workspace, 0, height)["balance"], expected["balance"]);
    assert!(submit_transfer(&workspace, 0, "") > height);
}

#[test]
fn approval_is_refused_while_the_validator_runs_at_a_published_address() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    fs::create_dir(workspace.get_path("net/vault")).unwrap();
    ["node.toml", "validator.key"].into_iter().for_each(|name| copy_to_vault(&workspace, name));
    devnet.kill_validators(&[0]);
    let url = move_validator(&workspace, 0, 0, find_free_ports(2).unwrap());
    devnet.restart_validator(&workspace, 0);
    wait_until_voting(&workspace, &url);
    wait_until("a peer stores the address", || {
        workspace.get_path("net/validator-1/data/addresses").exists()
    });
    propose_restart(&workspace, 0);
    let approval = format_approval(0).replace("validator-0/node", "vault/node");
    workspace.expect_error(2, &approval, "runs with another data_dir");
}

#[test]
fn wiped_validator_that_lacks_one_report_serves_reads_and_does_not_vote() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let height = submit_transfer(&workspace, 0, "");
    let expected = wait_for_height(&workspace, 0, height);
    devnet.kill_validators(&[2, 3]);
    delete_data_directories(&devnet, &[2]);
    devnet.restart_validator(&workspace, 2);
    wait_for_status(&workspace, &devnet, 2, r#""is_ready":true"#);
    assert_eq!(wait_for_height(&workspace, 2, height)["balance"], expected["balance"]);
    wait_for_status(&workspace, &devnet, 2, r#""phase":"recovering""#);
}
