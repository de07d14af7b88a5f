//! A restart keeps every height of which a member has evidence, or needs consent to discard it.

use std::fs;
use std::path::{Path, PathBuf};

use super::restart::{
    delete_data_directories, format_approval, format_config_path, format_installation,
    format_proposal, install_restart, install_restart_with, propose_restart, wait_for_height,
};
use super::{CLUSTER, audit_ledger, rotate_key, submit_transfer, wait_until_voting};
use crate::gateway::{CREATE, RESTART, start_gateway};
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

/// Returns a devnet with one saved transfer, and its height, which the backup `old-backup` holds.
pub(super) fn start_with_backup(workspace: &Workspace) -> (Devnet, u64) {
    let devnet = workspace.start_devnet("--accounts 8");
    let height = submit_transfer(workspace, 0, "");
    wait_for_height(workspace, 0, height);
    let config = format_config_path(0);
    workspace.expect_json(0, &format!("backup create --config {config} --output old-backup"));
    (devnet, height)
}

/// Stops all validators once they have `height`. Those in `lost` restore `old-backup`.
pub(super) fn halt_ledger(workspace: &Workspace, devnet: &Devnet, height: u64, lost: &[usize]) {
    (0..4).for_each(|index| drop(wait_for_height(workspace, index, height)));
    devnet.kill_validators(&[0, 1, 2, 3]);
    delete_data_directories(devnet, lost);
    for config in lost.iter().copied().map(format_config_path) {
        workspace.expect_json(0, &format!("backup restore --config {config} --backup old-backup"));
    }
}

/// Members 0 to 2 approve and install `restart.json`, and start their validators without the fourth.
pub(super) fn complete_restart(workspace: &Workspace, devnet: &mut Devnet, approval_flags: &str) {
    for index in 0..3 {
        workspace.expect_json(0, format!("{} {approval_flags}", format_approval(index)).trim_end());
    }
    for index in 0..3 {
        assert!(install_restart_with(workspace, index, "--without-validator 3"));
        devnet.restart_validator(workspace, index);
    }
}

/// Like [`complete_restart`], for a restart from validator 0 that discards key changes of member 2.
pub fn restart_without_seals(workspace: &Workspace, devnet: &mut Devnet) {
    let record = format!("net/validator-2/key-changes-{:.16}", devnet.get_genesis_root());
    workspace.expect_json(0, &format!("{} --key-changes {record}", format_proposal(0)));
    complete_restart(workspace, devnet, "--discard-through 1000");
}

/// Leaves only the voting log, as if no finality certificate had ever arrived.
pub(super) fn delete_certificates(devnet: &Devnet, index: usize) {
    let entries = fs::read_dir(devnet.get_field(index, "data_dir")).unwrap().map(Result::unwrap);
    for entry in entries.filter(|entry| !entry.file_name().to_str().unwrap().starts_with("voting"))
    {
        fs::remove_dir_all(entry.path()).or_else(|_| fs::remove_file(entry.path())).unwrap();
    }
}

/// The seal also gives validator 2 a key that it gets only afterwards, so without validator 3 no height
/// follows. Returns the seal's height.
fn revoke_key_and_halt(workspace: &Workspace, devnet: &Devnet) -> u64 {
    let flags = "--member 2 --key validator --key-file next.key --output change.json";
    workspace.expect_json(0, &format!("rotate-key {CLUSTER} {flags}"));
    let mut change: serde_json::Value = workspace.read_file("change.json").parse().unwrap();
    let revocation = serde_json::json!({ "revoke_transfer_key": { "member": 2 } });
    change["proposal"]["actions"].as_array_mut().unwrap().push(revocation);
    workspace.write_file("change.json", change.to_string());
    let _command = workspace.start_command(&format!("change apply change.json {CLUSTER}"));
    let mut height = None;
    wait_until("validator 2 exits after the seal", || {
        let result = workspace.expect_json(0, "change show change.json --cluster net");
        height = result["applied"]["height"].as_u64();
        height.is_some() && !devnet.is_running(2)
    });
    let [from, to] =
        ["next.key.new", "net/validator-2/validator.key.new"].map(|name| workspace.get_path(name));
    fs::rename(from, to).unwrap();
    height.unwrap()
}

fn check_restart_keeps_uncertified_heights(ends_with_seal: bool) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    // Every certificate then has the votes of all the others.
    devnet.kill_validators(&[3]);
    let mut height = [0, 1].map(|from| submit_transfer(&workspace, from, ""))[1];
    // A read can order an empty batch, and a vote after the seal would show that its certificate arrived.
    let expected = wait_for_height(&workspace, 0, height);
    if ends_with_seal {
        height = revoke_key_and_halt(&workspace, &devnet);
    }
    let list_members =
        || workspace.expect_json(0, "change members --cluster net")["members"].take();
    let expected_members = list_members();
    devnet.kill_validators(if ends_with_seal { &[0, 1] } else { &[0, 1, 2] });
    delete_data_directories(&devnet, &[2, 3]);
    (0..2).for_each(|index| delete_certificates(&devnet, index));

    workspace.expect_json(0, &format!("{} --finalized-only", format_proposal(0)));
    workspace.expect_error(2, &format_approval(1), "has voted for a possibly saved batch");
    let proposer = (0..2).max_by_key(|&index| propose_restart(&workspace, index)).unwrap();
    assert!(propose_restart(&workspace, proposer) >= height);
    complete_restart(&workspace, &mut devnet, "--cluster net");
    devnet.restart_validator(&workspace, 3);
    assert_eq!(wait_for_height(&workspace, 3, height)["balance"], expected["balance"]);
    assert_eq!(list_members(), expected_members);
    assert!(submit_transfer(&workspace, 0, "") > height);
    audit_ledger(&workspace, &devnet, 0);
}

#[test]
fn restart_keeps_saved_transfers_whose_certificates_are_lost() {
    check_restart_keeps_uncertified_heights(false);
}

#[test]
fn restart_keeps_a_saved_revocation_whose_certificate_is_lost() {
    check_restart_keeps_uncertified_heights(true);
}

fn revoke_key(workspace: &Workspace) -> u64 {
    workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 2"))["height"]
        .as_u64()
        .unwrap()
}

#[test]
fn superseded_restart_is_neither_approved_nor_installed() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let height = submit_transfer(&workspace, 0, "");
    let expected = wait_for_height(&workspace, 3, height);
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2]);
    let use_first_files = |command: String| command.replace(".json", "-first.json");
    workspace.expect_json(0, &use_first_files(format_proposal(0)));
    propose_restart(&workspace, 3);
    for index in 0..3 {
        workspace.expect_json(0, &use_first_files(format_approval(index)));
        workspace.expect_json(0, &format_approval(index));
    }
    for command in [format_installation(0), format_approval(0)] {
        workspace.expect_error(2, &use_first_files(command), "supersedes this one");
    }
    workspace.expect_json(0, &use_first_files(format_proposal(0)));
    workspace.expect_error(2, &use_first_files(format_approval(0)), "has approved a restart after");

    complete_restart(&workspace, &mut devnet, "");
    assert!(!install_restart(&workspace, 3));
    devnet.restart_validator(&workspace, 3);
    assert_eq!(wait_for_height(&workspace, 0, height)["balance"], expected["balance"]);
}

#[test]
fn restart_below_a_payment_of_a_running_gateway_is_refused() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, _) = start_with_backup(&workspace);
    let (_gateway, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    let body = serde_json::json!({ "transfers": [{ "from": 0, "to": 6, "amount": "5" }] });
    let height = caller.post_json("/v1/transfers", "invoice-1", body)["height"].as_u64().unwrap();
    devnet.kill_validators(&[0, 1, 2, 3]);
    delete_data_directories(&devnet, &[0]);
    let config = format_config_path(0);
    workspace.expect_json(0, &format!("backup restore --config {config} --backup old-backup"));
    assert!(propose_restart(&workspace, 0) < height);
    let approval = format!("{} --cluster net", format_approval(0));
    workspace.expect_error(2, &approval, "this profile has verified height");
}

#[test]
fn gateway_runs_on_after_a_restart_that_certifies_its_last_height() {
    check_gateway_survives_restart(false);
}

#[test]
fn idle_gateway_runs_on_after_a_restart_that_certifies_its_start_height() {
    check_gateway_survives_restart(true);
}

/// If `is_idle`, the last height before the restart precedes the gateway's start.
fn check_gateway_survives_restart(is_idle: bool) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[3]);
    if is_idle {
        submit_transfer(&workspace, 0, "");
    }
    let (gateway, caller) = start_gateway(&workspace, CREATE);
    let pay_key = |key| {
        caller.wait_until_ready();
        let body = serde_json::json!({ "transfers": [{ "from": 0, "to": 7, "amount": "1" }] });
        caller.post_json("/v1/transfers", key, body)["height"].as_u64().unwrap()
    };
    caller.wait_until_ready();
    caller.get_json("/v1/accounts/7");
    let height = (!is_idle).then(|| pay_key("invoice-1"));
    devnet.kill_validators(&[0, 1, 2]);
    delete_data_directories(&devnet, &[2, 3]);
    (0..2).for_each(|index| delete_certificates(&devnet, index));
    let proposer = (0..2).max_by_key(|&index| propose_restart(&workspace, index)).unwrap();
    propose_restart(&workspace, proposer);
    assert!(workspace.read_file("restart.json").contains("certify_heights"));
    complete_restart(&workspace, &mut devnet, "--cluster net");

    let later_height = submit_transfer(&workspace, 1, "");
    wait_until("the gateway reads a later height", || {
        assert!(!gateway.read_log().contains("has discarded"), "{}", gateway.read_log());
        caller.get_json("/v1/accounts/7")["height"].as_u64() >= Some(later_height)
    });
    assert!(pay_key("invoice-2") > later_height);
    if let Some(height) = height {
        assert_eq!(pay_key("invoice-1"), height);
    }
}

#[test]
fn gateway_does_not_store_the_height_of_a_discarded_epoch_in_its_profile() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    (0..2).for_each(|_| drop(rotate_key(&workspace, 2, "transfer")));
    let (gateway, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    let body = serde_json::json!({ "transfers": [{ "from": 0, "to": 7, "amount": "2" }] });
    let height = caller.post_json("/v1/transfers", "invoice-1", body)["height"].as_u64().unwrap();
    drop(gateway);
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    restart_without_seals(&workspace, &mut devnet);
    let paths = list_profile_caches(&workspace, &devnet);
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
    wait_until("the ledger has resumed", || {
        let output = workspace.run_command("change members --cluster net");
        output.code == 0 && !output.stderr.contains("too few validators")
    });

    let (_gateway, caller) = start_gateway(&workspace, RESTART);
    caller.wait_until_ready();
    assert_eq!(caller.get_json("/v1/submissions/invoice-1")["code"], "unknown_request");
    let stored_height = fs::read_to_string(&paths[0]).unwrap_or_default();
    assert!(
        stored_height.trim().parse().ok() < Some(height),
        "the profile has the discarded height"
    );
}

#[test]
fn gateway_stores_the_height_of_a_cached_result_in_a_new_profile() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    rotate_key(&workspace, 2, "transfer");
    let (gateway, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    let body = serde_json::json!({ "transfers": [{ "from": 0, "to": 7, "amount": "2" }] });
    let height = caller.post_json("/v1/transfers", "invoice-1", &body)["height"].as_u64().unwrap();
    drop(gateway);
    devnet.kill_validators(&[0, 1, 2, 3]);
    let paths = list_profile_caches(&workspace, &devnet);

    // The second case also deletes the epoch of the result.
    for deleted_count in [1, 3] {
        paths[..deleted_count].iter().for_each(|path| fs::remove_file(path).unwrap());
        let (_gateway, caller) = start_gateway(&workspace, RESTART);
        assert_eq!(caller.post_json("/v1/transfers", "invoice-1", &body)["height"], height);
        let stored_height = fs::read_to_string(&paths[0]).unwrap_or_default();
        assert!(stored_height.trim().parse().ok() >= Some(height), "the profile lacks {height}");
    }
}

/// The paths of the profile's verified height, that height's epoch, and the epoch chain.
pub(super) fn list_profile_caches(workspace: &Workspace, devnet: &Devnet) -> [PathBuf; 3] {
    ["verified-height", "verified-epoch", "epochs"]
        .map(|name| workspace.get_path(&format!("net/{name}-{:.16}", devnet.get_genesis_root())))
}

#[test]
fn seal_whose_height_nobody_has_is_discarded_only_with_consent() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let seal_height = revoke_key(&workspace);
    let chain_path = Path::new(devnet.get_field(0, "data_dir")).join("epochs");
    let mut chain = Vec::new();
    wait_until("the chain is stored", || fs::read(&chain_path).map(|bytes| chain = bytes).is_ok());
    halt_ledger(&workspace, &devnet, seal_height, &[0, 1, 2, 3]);
    // Validator 0 has fetched the seal from a peer, but not its height.
    fs::write(&chain_path, chain).unwrap();
    assert!(propose_restart(&workspace, 0) < seal_height);
    workspace.expect_error(2, &format_approval(0), "data_dir has verified a seal");
    let approval =
        format!("{} --cluster net --discard-through {}", format_approval(1), seal_height - 1);
    workspace.expect_error(2, &approval, "this profile has verified a seal");
    complete_restart(&workspace, &mut devnet, &format!("--discard-through {seal_height}"));

    (0..3).for_each(|index| wait_until_voting(&workspace, devnet.get_field(index, "api_url")));
    let cache = format!("net/epochs-{:.16}", devnet.get_genesis_root());
    workspace.expect_error(2, "change members --cluster net", &format!("delete {cache}"));
    for name in ["epochs", "verified-epoch", "verified-height"] {
        fs::remove_file(workspace.get_path(&cache.replace("epochs", name))).unwrap();
    }
    let members = workspace.expect_json(0, "change members --cluster net")["members"].take();
    assert!(members[2]["transfer_key"].is_null());
    rotate_key(&workspace, 2, "transfer");
    submit_transfer(&workspace, 2, "");
}

#[test]
fn data_behind_a_damaged_history_needs_consent_and_is_moved_out_of_use() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let expected = wait_for_height(&workspace, 0, 0);
    let [.., height] = [0, 1, 2].map(|from| submit_transfer(&workspace, from, ""));
    halt_ledger(&workspace, &devnet, height, &[]);
    let get_path = |index, name| workspace.get_path(&format!("net/validator-{index}/data/{name}"));
    for (index, name) in itertools::iproduct!(0..3, ["voting.log", "history/active.log"]) {
        let mut bytes = fs::read(get_path(index, name)).unwrap();
        bytes[..64].fill(0);
        fs::write(get_path(index, name), bytes).unwrap();
    }
    let damaged_history = fs::read(get_path(0, "history/active.log")).unwrap();
    assert_eq!(propose_restart(&workspace, 0), 0);
    workspace.expect_error(2, &format_approval(0), "holds data of height");
    complete_restart(&workspace, &mut devnet, "--discard-through 1000");

    let digest = workspace.expect_json(0, "change show restart.json")["digest"].take();
    let name = format!("discarded-{:.16}/history/active.log", digest.as_str().unwrap());
    assert_eq!(fs::read(get_path(0, &name)).unwrap(), damaged_history);
    (0..3).for_each(|index| wait_until_voting(&workspace, devnet.get_field(index, "api_url")));
    assert_eq!(wait_for_height(&workspace, 0, 0)["balance"], expected["balance"]);
    audit_ledger(&workspace, &devnet, 0);

    // Only its proofs show that validator 3 is above the restart.
    fs::remove_dir_all(get_path(3, "history")).unwrap();
    fs::remove_file(get_path(3, "voting.log")).unwrap();
    let mut validator = devnet.start_validator(&workspace, 3, &[]);
    assert_eq!(validator.wait_for_exit(), Some(2));
}

#[test]
fn validator_of_a_discarded_epoch_with_the_same_number_exits_and_halts_nobody() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let profile = super::create_profile(&workspace, &devnet, "other-host", 0);
    rotate_key(&workspace, 3, "transfer");
    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 3, ""), &[0, 1, 2]);
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, "");
    let mut validator = devnet.start_validator(&workspace, 3, &[]);
    assert_eq!(validator.wait_for_exit(), Some(2));
    assert!(validator.read_log().contains("has discarded the seal of epoch 0"));
    workspace
        .expect_json(0, &format!("transfer {profile} --from 0 --to 6 --amount 2 --timeout 300"));
    delete_data_directories(&devnet, &[3]);
    devnet.restart_validator(&workspace, 3);
    wait_until_voting(&workspace, devnet.get_field(3, "api_url"));
}

#[test]
fn running_gateway_exits_once_a_restart_has_discarded_a_seal_that_it_knows() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let seal_height = revoke_key(&workspace);
    let (mut gateway, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    halt_ledger(&workspace, &devnet, seal_height, &[0, 1, 2, 3]);
    restart_without_seals(&workspace, &mut devnet);
    assert_ne!(gateway.wait_for_exit(), Some(0));
    assert!(gateway.read_log().contains("discarded an epoch"), "{}", gateway.read_log());
}

#[test]
fn command_that_starts_before_the_validators_drops_a_discarded_height_from_its_index() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let height = submit_transfer(&workspace, 0, "");
    let command = format!("runs {CLUSTER} --member 0");
    workspace.expect_json(0, &command);
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    let mut process = workspace.start_command(&command);
    wait_until("the command finds no validator", || {
        process.read_log().contains("too few validators")
    });
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, "");
    assert!(process.expect_json(0)["height"].is_u64());
}
