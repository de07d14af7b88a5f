//! A restart needs only the admin keys.

use std::fs;
use std::time::Instant;

use super::members::move_validator;
use super::restart::{
    approve_highest_restart, delete_data_directories, format_approval, format_proposal,
    install_restart, install_restart_with, propose_restart, wait_for_height,
};
use super::restart_consent::{create_member, restart_with_newcomer};
use super::restart_evidence::{
    complete_restart, delete_certificates, halt_ledger, start_with_backup,
};
use super::{
    CLUSTER, apply_change, audit_ledger, create_profile, rotate_key, submit_transfer,
    wait_until_voting,
};
use crate::harness::{Devnet, Workspace, find_free_ports, lock_machine, wait_until};

const HOUR_MS: i64 = 3_600_000;
const WRITE_KEY_FILE: &str = "rotate-key --member 1 --key validator --by-quorum --output";

fn delete_validator_key(workspace: &Workspace, index: usize) {
    fs::remove_file(workspace.get_path(&format!("net/validator-{index}/validator.key"))).unwrap();
}

/// Generates a key for each of `indices`, and proposes from validator 0 a restart that installs them.
fn propose_with_new_keys(workspace: &Workspace, indices: &[usize]) {
    let mut proposal = format_proposal(0);
    for index in indices {
        let flags =
            format!("--member {index} --key validator --by-quorum --output key-{index}.json");
        workspace.expect_json(0, &format!("rotate-key {CLUSTER} {flags}"));
        proposal += &format!(" --replace-key key-{index}.json");
    }
    workspace.expect_json(0, &proposal);
}

#[test]
fn member_without_its_validator_key_proposes_approves_and_installs_a_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, height) = start_with_backup(&workspace);
    halt_ledger(&workspace, &devnet, height, &[]);
    delete_validator_key(&workspace, 0);
    delete_certificates(&devnet, 0);
    propose_restart(&workspace, 0);
    approve_highest_restart(&workspace);
    workspace.expect_json(0, &format_approval(3));
    for index in 0..4 {
        install_restart_with(&workspace, index, "3.json");
    }
    (1..4).for_each(|index| devnet.restart_validator(&workspace, index));
    rotate_key(&workspace, 0, "validator");
    devnet.restart_validator(&workspace, 0);
    wait_until_voting(&workspace, devnet.get_field(0, "api_url"));
}

#[test]
fn restart_replaces_the_keys_of_half_of_the_validators() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, height) = start_with_backup(&workspace);
    let expected = wait_for_height(&workspace, 0, height);
    halt_ledger(&workspace, &devnet, height, &[0, 3]);
    delete_data_directories(&devnet, &[1, 2]);
    [1, 2].into_iter().for_each(|index| delete_validator_key(&workspace, index));
    propose_restart(&workspace, 0);
    workspace.expect_error(2, &format_approval(1), "rotate-key --key validator --by-quorum");

    propose_with_new_keys(&workspace, &[1, 2]);
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    for index in 0..4 {
        install_restart(&workspace, index);
        devnet.restart_validator(&workspace, index);
    }
    assert_eq!(wait_for_height(&workspace, 1, height)["balance"], expected["balance"]);
    audit_ledger(&workspace, &devnet, 0);
    rotate_key(&workspace, 1, "validator");
}

#[test]
fn restart_that_installs_a_key_which_the_host_lacks_is_not_approved() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[0, 1, 2, 3]);
    propose_with_new_keys(&workspace, &[0]);
    let [pending_path, moved_path] =
        ["net/validator-0/validator.key.new", "moved.key"].map(|name| workspace.get_path(name));
    fs::rename(&pending_path, &moved_path).unwrap();
    workspace.expect_error(2, &format_approval(0), "validator.key.new does not hold it");
    fs::rename(moved_path, pending_path).unwrap();
    // This renames the proposal's key to `validator.key.new.HEX`.
    let flags = "--member 0 --key validator --by-quorum --output unused.json";
    workspace.expect_json(0, &format!("rotate-key {CLUSTER} {flags}"));
    workspace.expect_json(0, &format_approval(0));
}

#[test]
fn member_that_erased_its_key_in_a_discarded_rotation_approves_the_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let height = rotate_key(&workspace, 1, "validator")["height"].as_u64().unwrap();
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    workspace.expect_json(0, &format_approval(1));

    propose_with_new_keys(&workspace, &[1]);
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    for index in 0..4 {
        install_restart(&workspace, index);
        devnet.restart_validator(&workspace, index);
    }
    let profile = create_profile(&workspace, &devnet, "other-host", 1);
    workspace
        .expect_json(0, &format!("transfer {profile} --from 1 --to 2 --amount 1 --timeout 300"));
}

#[test]
fn member_that_lost_its_host_and_validator_key_restarts_with_a_pending_key() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (directory, port) = ("net/validator-0", find_free_ports(2).unwrap());
    let url = format!("http://127.0.0.1:{port}");
    let member =
        format!("--index 0 --name first --api-url {url} --peer-address 127.0.0.1:{}", port + 1);
    workspace.expect_json(0, &format!("genesis contribute --dir {directory} {member}"));
    workspace.write_file("accounts.csv", "account,member,balance\n0,0,5\n1,0,5\n");
    let assemble = "genesis assemble --accounts-file accounts.csv --output genesis";
    let genesis = workspace.expect_json(0, &format!("{assemble} --contributions {directory}"));
    let root = genesis["genesis_root"].as_str().unwrap();
    let init = format!("init --dir {directory} --genesis genesis --genesis-root {root}");
    workspace.expect_json(0, &init);

    delete_validator_key(&workspace, 0);
    fs::remove_file(workspace.get_path(directory).join("node.toml")).unwrap();
    fs::remove_dir_all(workspace.get_path(directory).join("data")).unwrap();
    let rotation = "rotate-key --member 0 --key validator --by-quorum --output key.json";
    let files = format!("--profile {directory}/profile.toml --key-file {directory}/validator.key");
    workspace.expect_json(0, &format!("{rotation} {files}"));
    workspace.expect_error(2, &format!("{init} --first-start --index 0"), "validator.key");
    workspace.expect_json(0, &format!("{init} --recover --index 0"));
    workspace.expect_json(0, &format!("{} --replace-key key.json", format_proposal(0)));
    workspace.expect_json(0, &format_approval(0));
    let config = format!("--config {directory}/node.toml");
    workspace.expect_json(0, &format!("change apply restart.json {config} --approvals 0.json"));
    let _validator = workspace.start_command(&format!("node {config}"));
    wait_until_voting(&workspace, &url);
}

#[test]
fn later_member_generates_its_key_for_a_restart_without_cached_epochs() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    apply_change(&workspace, create_member(&workspace, &devnet));
    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 0, ""), &[]);
    delete_validator_key(&workspace, 4);
    let profile = create_profile(&workspace, &devnet, "new-host", 4);
    let rotation = "rotate-key --member 4 --key validator --by-quorum --output key.json";
    workspace
        .expect_json(0, &format!("{rotation} {profile} --key-file net/validator-4/validator.key"));

    let proposer = (0..4).max_by_key(|&index| propose_restart(&workspace, index)).unwrap();
    let proposal = format!("{} --replace-key", format_proposal(proposer));
    let altered = workspace.read_file("key.json").replace(r#""member": 4"#, r#""member": 3"#);
    workspace.write_file("altered.json", altered);
    workspace.expect_error(2, &format!("{proposal} altered.json"), "proof of possession");
    workspace.expect_json(0, &format!("{proposal} key.json"));
    let url = move_validator(&workspace, 0, 4, find_free_ports(2).unwrap());
    let _newcomer = restart_with_newcomer(&workspace, &mut devnet);
    wait_until_voting(&workspace, &url);
}

#[test]
fn restart_takes_no_voided_key_and_voids_a_pending_rotation() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let rotate = "rotate-key --member 1 --key validator";
    workspace.expect_json(0, &format!("{rotate} {CLUSTER} --by-quorum --output voided.json"));
    rotate_key(&workspace, 1, "validator");
    workspace.expect_json(0, &format!("{rotate} {CLUSTER} --output own.json"));
    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 0, ""), &[]);
    let proposer = (0..4).max_by_key(|&index| propose_restart(&workspace, index)).unwrap();
    let proposal = format!("{} --replace-key", format_proposal(proposer));
    workspace.expect_error(2, &format!("{proposal} voided.json"), "may be stolen too");

    // This profile lacks the member's sequence number.
    let profile = create_profile(&workspace, &devnet, "new-host", 1);
    delete_validator_key(&workspace, 1);
    let flags = "--key-file net/validator-1/validator.key --by-quorum --output key.json";
    workspace.expect_json(0, &format!("{rotate} {profile} {flags}"));
    workspace.expect_json(0, &format!("{proposal} key.json"));
    complete_restart(&workspace, &mut devnet, "");
    submit_transfer(&workspace, 0, "");
    workspace.expect_error(2, &format!("change apply own.json {CLUSTER}"), "sequence number");
}

/// Adds `offset_ms` to the time in the key file `name`, as a wrong clock would.
fn shift_creation_time(workspace: &Workspace, name: &str, offset_ms: i64) {
    let mut change: serde_json::Value = workspace.read_file(name).parse().unwrap();
    change["created_at_ms"] = (change["created_at_ms"].as_i64().unwrap() + offset_ms).into();
    workspace.write_file(name, change.to_string());
}

/// Member 1 writes `voided.json` during a halt, and then rotates its key. Also returns the milliseconds
/// that both took, and the proposal of a restart without the argument of `--replace-key`.
fn void_unconfirmed_key_file(workspace: &Workspace) -> (Devnet, i64, String) {
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[0, 1, 2, 3]);
    let started_at = Instant::now();
    workspace.expect_json(0, &format!("{WRITE_KEY_FILE} voided.json {CLUSTER}"));
    let _validators = [0, 1, 2, 3].map(|index| devnet.start_validator(workspace, index, &[]));
    rotate_key(workspace, 1, "validator");
    let elapsed_ms = started_at.elapsed().as_millis() as i64;
    wait_for_height(workspace, 0, submit_transfer(workspace, 0, ""));
    (devnet, elapsed_ms, format!("{} --replace-key", format_proposal(0)))
}

#[test]
fn restart_refuses_a_voided_key_from_a_host_whose_clock_is_ahead() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    wait_until("the file of a running ledger does not depend on its host's clock", || {
        workspace.expect_json(0, &format!("{WRITE_KEY_FILE} voided.json {CLUSTER}"));
        !workspace.read_file("voided.json").contains("created_at_ms")
    });
    rotate_key(&workspace, 1, "validator");
    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 0, ""), &[]);
    let proposal = format!("{} --replace-key voided.json", format_proposal(0));
    workspace.expect_error(2, &proposal, "may be stolen too");
}

#[test]
fn restart_takes_a_key_from_a_new_host_with_a_wrong_clock_and_copied_epochs() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, _, proposal) = void_unconfirmed_key_file(&workspace);
    workspace.expect_error(2, &format!("{proposal} voided.json"), "may be stolen too");
    delete_validator_key(&workspace, 1);
    let profile = create_profile(&workspace, &devnet, "new-host", 1);
    let write_key_file = |offset_ms| {
        let flags = format!("key.json {profile} --key-file net/validator-1/validator.key");
        workspace.expect_json(0, &format!("{WRITE_KEY_FILE} {flags}"));
        shift_creation_time(&workspace, "key.json", offset_ms);
    };
    for offset_ms in [-HOUR_MS, HOUR_MS] {
        write_key_file(offset_ms);
        workspace.expect_error(2, &format!("{proposal} key.json"), "copy `epochs-*`");
    }
    let name = format!("epochs-{:.16}", devnet.get_genesis_root());
    let [from, to] = ["net", "new-host"].map(|directory| workspace.get_path(directory).join(&name));
    fs::copy(from, to).unwrap();
    for offset_ms in [-HOUR_MS, HOUR_MS] {
        write_key_file(offset_ms);
        workspace.expect_json(0, &format!("{proposal} key.json"));
    }
}

// Known failure: the file equals one that a new host wrote after the rotation.
#[test]
#[should_panic(expected = "exit 0")]
fn restart_refuses_a_voided_key_from_an_earlier_halt_and_a_clock_that_was_ahead() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (_devnet, elapsed_ms, proposal) = void_unconfirmed_key_file(&workspace);
    shift_creation_time(&workspace, "voided.json", elapsed_ms);
    workspace.expect_error(2, &format!("{proposal} voided.json"), "may be stolen too");
}

#[test]
fn restart_takes_a_key_from_a_new_host_that_reached_only_outdated_validators() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[3]);
    wait_for_height(
        &workspace,
        0,
        rotate_key(&workspace, 1, "transfer")["height"].as_u64().unwrap(),
    );
    devnet.kill_validators(&[0, 1, 2]);
    delete_data_directories(&devnet, &[1, 2]);
    for index in 1..4 {
        devnet.restart_validator(&workspace, index);
        let status = format!("status --url {} --timeout 1", devnet.get_field(index, "api_url"));
        let expected = format!(r#""can_vote":{}"#, index == 3);
        wait_until("it answers", || workspace.run_command(&status).stdout.contains(&expected));
    }
    let profile = create_profile(&workspace, &devnet, "new-host", 1);
    let flags = format!("key.json {profile} --key-file new-host/validator.key");
    workspace.expect_json(0, &format!("{WRITE_KEY_FILE} {flags}"));
    workspace.expect_json(0, &format!("{} --replace-key key.json", format_proposal(0)));
}

/// Stops validators 0 to 2 of a restarted ledger, and proposes a restart with `voided.json`.
fn expect_refusal_after_restart(workspace: &Workspace, devnet: &mut Devnet) {
    wait_for_height(workspace, 0, submit_transfer(workspace, 0, ""));
    (0..3).for_each(|_| drop(devnet.stop_restarted_validator()));
    let proposal = format!("{} --replace-key voided.json", format_proposal(0));
    workspace.expect_error(2, &proposal, "may be stolen too");
}

#[test]
fn key_that_a_restart_installs_voids_another_file_of_the_same_halt() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, height) = start_with_backup(&workspace);
    halt_ledger(&workspace, &devnet, height, &[]);
    workspace.expect_json(0, &format!("{WRITE_KEY_FILE} voided.json {CLUSTER}"));
    propose_with_new_keys(&workspace, &[1]);
    complete_restart(&workspace, &mut devnet, "");
    expect_refusal_after_restart(&workspace, &mut devnet);
}

// Known failure: the chain has the time of a restart's proposal, but not of its installation.
#[test]
#[should_panic(expected = "exit 0")]
fn key_that_a_restart_installs_voids_a_file_from_after_its_proposal() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, height) = start_with_backup(&workspace);
    halt_ledger(&workspace, &devnet, height, &[]);
    propose_with_new_keys(&workspace, &[1]);
    let profile = create_profile(&workspace, &devnet, "new-host", 1);
    let flags = format!("voided.json {profile} --key-file new-host/validator.key");
    workspace.expect_json(0, &format!("{WRITE_KEY_FILE} {flags}"));
    complete_restart(&workspace, &mut devnet, "");
    expect_refusal_after_restart(&workspace, &mut devnet);
}

// Known failure: the member's later key change takes the file's sequence number again.
#[test]
#[should_panic(expected = "exit 0")]
fn restart_refuses_a_voided_key_whose_sequence_number_was_discarded() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let height = rotate_key(&workspace, 1, "transfer")["height"].as_u64().unwrap();
    workspace.expect_json(0, &format!("{WRITE_KEY_FILE} voided.json {CLUSTER}"));
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    for name in ["epochs", "verified-height"] {
        let path = format!("net/{name}-{:.16}", devnet.get_genesis_root());
        fs::remove_file(workspace.get_path(&path)).unwrap();
    }
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, "");
    wait_until_voting(&workspace, devnet.get_field(1, "api_url"));
    rotate_key(&workspace, 1, "validator");
    expect_refusal_after_restart(&workspace, &mut devnet);
}
