//! An approver signs no false header and no second one, and votes again once a restart is abandoned.

use std::process::Command;

use borsh::BorshDeserialize;
use serde_json::{Value, json};
use silverbrook_types::{Digest, FinalityHeader, encode};

use super::restart::{
    approve_highest_restart, delete_data_directories, format_approval, format_installation,
    install_restart, propose_restart, wait_for_height,
};
use super::restart_evidence::{delete_certificates, halt_ledger, start_with_backup};
use super::voting_records::wait_for_status;
use super::{CLUSTER, audit_ledger, create_profile, submit_transfer, wait_until_voting};
use crate::harness::{Devnet, Workspace, lock_machine};

/// Applies `modify` to the last header of `change` in its proof.
fn forge_last_header(mut change: Value, modify: fn(&mut FinalityHeader)) -> Value {
    let mut proof = hex::decode(change["restart_proof"].as_str().unwrap()).unwrap();
    let digest = &mut change["proposal"]["actions"][0]["restart"]["header_digest"];
    let mut headers = (0..proof.len()).filter_map(|offset| {
        Some((offset, FinalityHeader::deserialize(&mut &proof[offset..]).ok()?))
    });
    let (offset, mut header) =
        headers.rfind(|(_, header)| json!(header.compute_digest()) == *digest).unwrap();
    let end = offset + encode(&header).len();
    modify(&mut header);
    *digest = json!(header.compute_digest());
    proof.splice(offset..end, encode(&header));
    change["restart_proof"] = hex::encode(proof).into();
    change
}

fn copy_files(workspace: &Workspace, source: &str, target: &str) {
    let paths = [source, target].map(|name| workspace.get_path(name));
    assert!(Command::new("cp").arg("-rT").args(paths).status().unwrap().success());
}

/// Returns a stopped devnet with a saved height, whose data directories have copies in `copy-INDEX`.
fn copy_stopped_devnet(workspace: &Workspace) -> Devnet {
    let devnet = workspace.start_devnet("--accounts 8");
    halt_ledger(workspace, &devnet, submit_transfer(workspace, 0, ""), &[]);
    for index in 0..3 {
        copy_files(workspace, devnet.get_field(index, "data_dir"), &format!("copy-{index}"));
    }
    devnet
}

fn restore_copies(workspace: &Workspace, devnet: &Devnet) {
    delete_data_directories(devnet, &[0, 1, 2]);
    for index in 0..3 {
        copy_files(workspace, &format!("copy-{index}"), devnet.get_field(index, "data_dir"));
    }
}

/// Saves transfers of `member` up to `min_height`, and returns all to the copies but the voting log of validator 0, which
/// then proposes a restart.
fn propose_unfinalized_transfer(
    workspace: &Workspace,
    devnet: &Devnet,
    member: usize,
    min_height: u64,
) {
    let validators = [0, 1, 2].map(|index| devnet.start_validator(workspace, index, &[]));
    let profile = create_profile(workspace, devnet, &format!("host-{member}"), member);
    let transfer = format!("transfer {profile} --from {member} --to 7 --timeout 300 --amount");
    let mut heights = (1..).map(|amount| {
        workspace.expect_json(0, &format!("{transfer} {amount}"))["height"].as_u64().unwrap()
    });
    let height = heights.find(|&height| height >= min_height).unwrap();
    drop(validators);
    copy_files(workspace, "net/validator-0/data/voting.log", "voting.log");
    restore_copies(workspace, devnet);
    copy_files(workspace, "voting.log", "net/validator-0/data/voting.log");
    assert!(propose_restart(workspace, 0) >= height);
}

#[test]
fn member_without_a_disk_refuses_a_false_lane_table_history_root_or_time() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = copy_stopped_devnet(&workspace);
    propose_unfinalized_transfer(&workspace, &devnet, 1, 0);
    delete_data_directories(&devnet, &[3]);
    let change: Value = workspace.read_file("restart.json").parse().unwrap();
    for modify in [
        (|header| header.history_root = Some(Digest::default())) as fn(&mut FinalityHeader),
        |header| header.lanes.as_mut().unwrap().root = Digest::default(),
    ] {
        workspace.write_file("restart.json", forge_last_header(change.clone(), modify).to_string());
        workspace.expect_error(2, &format_approval(3), "does not follow from its batch");
    }
    let mut postdated = change.clone();
    postdated["proposal"]["actions"][1]["bind_signatures"]["proposed_at_ms"] = json!(1u64 << 45);
    workspace.write_file("restart.json", postdated.to_string());
    workspace.expect_error(2, &format_approval(3), "ahead of this host's clock");
    workspace.write_file("restart.json", change.to_string());
    workspace.expect_json(0, &format_approval(3));
}

#[test]
fn second_proposal_with_another_batch_at_a_signed_height_needs_consent() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = copy_stopped_devnet(&workspace);
    propose_unfinalized_transfer(&workspace, &devnet, 1, 0);
    workspace.expect_json(0, &format_approval(3));
    propose_restart(&workspace, 0);
    workspace.expect_json(0, &format_approval(3));

    restore_copies(&workspace, &devnet);
    propose_unfinalized_transfer(&workspace, &devnet, 2, 0);
    workspace.expect_error(2, &format_approval(3), "an earlier approval has signed");
    workspace.expect_json(0, &format!("{} --discard-through 1000", format_approval(3)));
}

#[test]
fn approver_votes_again_once_the_others_have_saved_a_height_above_its_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = copy_stopped_devnet(&workspace);
    propose_restart(&workspace, 0);
    workspace.expect_json(0, &format_approval(0));
    [1, 2].into_iter().for_each(|index| devnet.restart_validator(&workspace, index));
    let validators = [0, 3].map(|index| devnet.start_validator(&workspace, index, &[]));
    submit_transfer(&workspace, 1, "");
    wait_until_voting(&workspace, devnet.get_field(0, "api_url"));
    drop(validators);
    assert_eq!(workspace.run_command(&format_approval(3)).code, 2);
    devnet.restart_validator(&workspace, 0);
    submit_transfer(&workspace, 1, "");
}

#[test]
fn restart_below_the_height_of_a_running_peer_is_neither_approved_nor_installed() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 0, ""), &[0, 1, 2]);
    propose_restart(&workspace, 0);
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    devnet.restart_validator(&workspace, 3);
    wait_for_status(&workspace, &devnet, 3, "phase");
    for command in [format_approval(0), format_installation(0)] {
        workspace.expect_error(2, &command, "a running peer has finalized height");
    }
}

#[test]
fn unfinalized_height_replaces_a_saved_one_only_with_consent_and_no_cache_keeps_that() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = copy_stopped_devnet(&workspace);
    let validators = [0, 1, 2].map(|index| devnet.start_validator(&workspace, index, &[]));
    let payment = format!("transfer {CLUSTER} --from 0 --to 6 --amount 500 --key invoice-1");
    let [_, repeat] = [(); 2].map(|()| workspace.expect_json(0, &payment));
    assert_eq!(repeat["saved_earlier"], true);
    let export = "history export --config net/validator-0/node.toml --output archives/";
    let saved_height = wait_for_height(&workspace, 0, 0)["height"].as_u64().unwrap();
    workspace.expect_json(0, export);
    drop(validators);
    restore_copies(&workspace, &devnet);

    propose_unfinalized_transfer(&workspace, &devnet, 1, saved_height + 2);
    let approval = format!("{} --cluster net", format_approval(1));
    workspace.expect_error(2, &approval, "this profile has verified what may be another batch");
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    for index in 0..4 {
        install_restart(&workspace, index);
        devnet.restart_validator(&workspace, index);
    }
    (0..4).for_each(|index| wait_until_voting(&workspace, devnet.get_field(index, "api_url")));
    let output = workspace.run_command(&payment);
    assert!(output.code == 0 && output.stderr.contains("so reconcile them"), "{}", output.stderr);
    assert_ne!(output.stdout.parse::<Value>().unwrap()["saved_earlier"], true);
    let ledger =
        format!("--genesis-root {} --genesis-file net/genesis.json", devnet.get_genesis_root());
    workspace.expect_json(0, export);
    workspace.expect_json(0, &format!("history verify {ledger} --archive archives"));
}

#[test]
fn key_that_a_kept_unfinalized_height_has_paid_is_still_paid() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[3]);
    let payment = format!("transfer {CLUSTER} --from 0 --to 6 --amount 500 --key invoice-1");
    let [_, expected] = [(); 2].map(|()| workspace.expect_json(0, &payment));
    devnet.kill_validators(&[0, 1, 2]);
    (0..3).for_each(|index| delete_certificates(&devnet, index));
    delete_data_directories(&devnet, &[3]);
    approve_highest_restart(&workspace);
    for index in 0..3 {
        install_restart(&workspace, index);
        devnet.restart_validator(&workspace, index);
    }
    (0..3).for_each(|index| wait_until_voting(&workspace, devnet.get_field(index, "api_url")));
    for _ in 0..2 {
        let output = workspace.run_command(&payment);
        assert!(output.code == 0 && !output.stderr.contains("are lost"), "{}", output.stderr);
        assert_eq!(output.stdout.parse::<Value>().unwrap(), expected);
    }
}

#[test]
fn restart_from_the_holder_of_a_saved_height_supersedes_one_that_certified_another_batch() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = copy_stopped_devnet(&workspace);
    let validators = [1, 2, 3].map(|index| devnet.start_validator(&workspace, index, &[]));
    let height = submit_transfer(&workspace, 0, "");
    let expected = wait_for_height(&workspace, 3, height);
    drop(validators);
    restore_copies(&workspace, &devnet);
    propose_unfinalized_transfer(&workspace, &devnet, 1, height);
    delete_data_directories(&devnet, &[1, 2]);
    (0..3).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));
    (0..3).for_each(|index| assert!(install_restart(&workspace, index)));

    propose_restart(&workspace, 3);
    for index in 0..3 {
        workspace.expect_json(0, &format!("{} --discard-through 1000", format_approval(index)));
    }
    for index in 0..4 {
        install_restart(&workspace, index);
        devnet.restart_validator(&workspace, index);
    }
    assert_eq!(wait_for_height(&workspace, 0, height)["balance"], expected["balance"]);
    audit_ledger(&workspace, &devnet, 0);
}
