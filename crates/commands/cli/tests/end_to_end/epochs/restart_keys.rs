//! A restart needs only the admin keys.

use std::fs;

use super::members::move_validator;
use super::restart::{
    approve_highest_restart, delete_data_directories, format_approval, format_undeclared_proposal,
    install_restart, install_restart_with, propose_restart, submit_proposal, wait_for_height,
};
use super::restart_consent::{create_member, restart_with_newcomer};
use super::restart_evidence::{
    complete_restart, delete_certificates, halt_ledger, list_profile_caches, start_with_backup,
};
use super::{
    CLUSTER, apply_change, audit_ledger, create_profile, rotate_key, submit_transfer,
    wait_until_voting,
};
use crate::harness::{Devnet, Workspace, find_free_ports, lock_machine};

const WRITE_KEY_FILE: &str = "rotate-key --key validator --by-quorum --draft restart.json";

fn delete_validator_key(workspace: &Workspace, index: usize) {
    fs::remove_file(workspace.get_path(&format!("net/validator-{index}/validator.key"))).unwrap();
}

/// The command that writes `restart.json` with the key file `name` to `amended.json`.
fn format_key_addition(name: &str) -> String {
    let proposal = format_undeclared_proposal(0).replace("restart.json", "amended.json");
    format!("{proposal} --draft restart.json --replace-key {name}")
}

fn add_key(workspace: &Workspace, name: &str) {
    workspace.expect_json(0, &format_key_addition(name));
    fs::rename(workspace.get_path("amended.json"), workspace.get_path("restart.json")).unwrap();
}

/// Proposes a restart from validator 0, and adds a new key for each of `indices`.
fn propose_with_new_keys(workspace: &Workspace, indices: &[usize]) {
    propose_restart(workspace, 0);
    for index in indices {
        let flags = format!("{CLUSTER} --member {index} --output key-{index}.json");
        workspace.expect_json(0, &format!("{WRITE_KEY_FILE} {flags}"));
    }
    for index in indices {
        add_key(workspace, &format!("key-{index}.json"));
    }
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
    let rotation = "rotate-key --member 0 --key validator --by-quorum --output unused.json";
    let files = format!("--profile {directory}/profile.toml --key-file {directory}/validator.key");
    workspace.expect_json(0, &format!("{rotation} {files}"));
    workspace.expect_error(2, &format!("{init} --first-start --index 0"), "validator.key");
    workspace.expect_json(0, &format!("{init} --recover --index 0"));
    submit_proposal(&workspace, &format!("{} --validators 0", format_undeclared_proposal(0)));
    workspace.expect_json(0, &format!("{WRITE_KEY_FILE} --member 0 --output key.json {files}"));
    add_key(&workspace, "key.json");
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
    let propose = |index| {
        submit_proposal(
            &workspace,
            &format!("{} --validators 0-4", format_undeclared_proposal(index)),
        )
    };
    propose((0..4).max_by_key(|&index| propose(index)).unwrap());
    let flags = "--member 4 --output key.json --key-file net/validator-4/validator.key";
    workspace.expect_json(0, &format!("{WRITE_KEY_FILE} {profile} {flags}"));

    let altered = workspace.read_file("key.json").replace(r#""member": 4"#, r#""member": 3"#);
    workspace.write_file("altered.json", altered);
    workspace.expect_error(2, &format_key_addition("altered.json"), "proof of possession");
    add_key(&workspace, "key.json");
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
    propose_restart(&workspace, proposer);
    workspace.expect_error(2, &format_key_addition("voided.json"), "needs a key for this draft");

    // This profile lacks the member's sequence number.
    let profile = create_profile(&workspace, &devnet, "new-host", 1);
    delete_validator_key(&workspace, 1);
    let flags = "--member 1 --key-file net/validator-1/validator.key --output key.json";
    workspace.expect_json(0, &format!("{WRITE_KEY_FILE} {profile} {flags}"));
    add_key(&workspace, "key.json");
    complete_restart(&workspace, &mut devnet, "");
    submit_transfer(&workspace, 0, "");
    workspace.expect_error(2, &format!("change apply own.json {CLUSTER}"), "sequence number");
}

/// Writes a key of member 1 for the draft in `restart.json` to `voided.json`, on a new host.
fn write_unused_key(workspace: &Workspace, devnet: &Devnet) {
    let profile = create_profile(workspace, devnet, "new-host", 1);
    let flags =
        format!("--member 1 --output voided.json {profile} --key-file new-host/validator.key");
    workspace.expect_json(0, &format!("{WRITE_KEY_FILE} {flags}"));
}

/// Proposes a new restart, which must not take `voided.json`, even if that file names its digest.
fn expect_refusal_of_unused_key(workspace: &Workspace) {
    propose_restart(workspace, 0);
    workspace.expect_error(2, &format_key_addition("voided.json"), "An earlier key may be stolen");
    let mut file: serde_json::Value = workspace.read_file("voided.json").parse().unwrap();
    file["draft_digest"] = workspace.expect_json(0, "change show restart.json")["digest"].take();
    workspace.write_file("altered.json", file.to_string());
    workspace.expect_error(2, &format_key_addition("altered.json"), "proof of possession");
}

#[test]
fn restart_refuses_a_voided_key_from_an_earlier_halt() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[0, 1, 2, 3]);
    propose_restart(&workspace, 0);
    write_unused_key(&workspace, &devnet);
    fs::copy(workspace.get_path("restart.json"), workspace.get_path("draft.json")).unwrap();
    let validators = [0, 1, 2, 3].map(|index| devnet.start_validator(&workspace, index, &[]));
    rotate_key(&workspace, 1, "validator");
    wait_for_height(&workspace, 0, submit_transfer(&workspace, 0, ""));
    drop(validators);
    expect_refusal_of_unused_key(&workspace);

    // The abandoned draft takes the key, but that member does not approve it, whatever its consent.
    fs::rename(workspace.get_path("draft.json"), workspace.get_path("restart.json")).unwrap();
    add_key(&workspace, "voided.json");
    delete_data_directories(&devnet, &[1]);
    let approval = format!("{} --discard-through 1000", format_approval(1));
    workspace.expect_error(2, &approval, "does not hold it");
}

#[test]
fn key_that_a_restart_installs_voids_a_file_from_after_its_proposal() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, height) = start_with_backup(&workspace);
    halt_ledger(&workspace, &devnet, height, &[]);
    propose_with_new_keys(&workspace, &[1]);
    write_unused_key(&workspace, &devnet);
    complete_restart(&workspace, &mut devnet, "");
    wait_for_height(&workspace, 0, submit_transfer(&workspace, 0, ""));
    (0..3).for_each(|_| drop(devnet.stop_restarted_validator()));
    expect_refusal_of_unused_key(&workspace);
}

#[test]
fn restart_refuses_a_voided_key_whose_sequence_number_was_discarded() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let height = rotate_key(&workspace, 3, "transfer")["height"].as_u64().unwrap();
    wait_for_height(&workspace, 0, height);
    propose_restart(&workspace, 0);
    write_unused_key(&workspace, &devnet);
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    list_profile_caches(&workspace, &devnet).iter().for_each(|path| fs::remove_file(path).unwrap());
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, "");
    wait_until_voting(&workspace, devnet.get_field(1, "api_url"));
    wait_for_height(&workspace, 0, submit_transfer(&workspace, 0, ""));
    (0..3).for_each(|_| drop(devnet.stop_restarted_validator()));
    expect_refusal_of_unused_key(&workspace);
}
