//! Validators and auditors that meet heights which a disk has lost or a restart has discarded.

use std::fs;

use silverbrook_types::encode;

use super::disasters::{BACKUP, restart_from_backup, save_transfers};
use crate::epochs::{CLUSTER, rotate_key, submit_transfer};
use crate::harness::{Workspace, lock_machine, wait_until};
use crate::reads::requests::{RequestSender, create_payment, create_request};
use crate::reads::write_profile;

const CONFIG: &str = "--config net/validator-0/node.toml";

#[test]
fn validators_that_have_all_lost_their_history_save_no_request_at_a_lost_height() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    let height = save_transfers(&workspace, 2);
    devnet.kill_validators(&[0, 1, 2, 3]);
    for index in 0..4 {
        // A start drops the finalized batches from the voting log.
        let validator = devnet.start_validator(&workspace, index, &[]);
        wait_until("the validator starts", || validator.read_log().contains("started"));
        drop(validator);
        fs::remove_dir_all(format!("{}/history", devnet.get_field(index, "data_dir"))).unwrap();
    }
    (0..4).for_each(|index| devnet.restart_validator(&workspace, index));
    let url = devnet.get_field(0, "api_url");
    let mut status = String::new();
    wait_until("the validator votes", || {
        status = workspace.run_command(&format!("status --url {url} --timeout 1")).stdout;
        status.contains(r#""can_vote":true"#)
    });
    assert!(status.contains(&format!("from 1 to {height}")), "{status}");

    let request = create_request(create_payment(None, "invoice"), 0, 110_000);
    let response = RequestSender::new(&workspace, &devnet, 0).post_request(0, &request, 3000);
    let is_pending = response == encode(&silverbrook_api::RequestStatus::Pending);
    assert!(is_pending || String::from_utf8_lossy(&response).contains("not_ready"));
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    for path in ["accounts/7", "accounts/7/proof", "accounts/7/statement", "members/0/feed"] {
        assert_eq!(http.get(format!("{url}/v1/{path}")).send().unwrap().status(), 503, "{path}");
    }
}

#[test]
fn follower_continues_across_a_restart_unless_it_discards_an_audited_height() {
    for is_discarded in [false, true] {
        let (_machine, workspace) = (lock_machine(), Workspace::new());
        let mut devnet = workspace.start_devnet("--accounts 8");
        let (root, url) = (devnet.get_genesis_root(), devnet.get_field(0, "api_url"));
        let audit = format!("audit --genesis-root {root} --url {url} --timeout 300");
        let wait_for_aggregate =
            |height| workspace.expect_json(0, &format!("{audit} --min-height {height}"));
        wait_for_aggregate(save_transfers(&workspace, 1));
        workspace.expect_json(0, BACKUP);
        if is_discarded {
            wait_for_aggregate(save_transfers(&workspace, 1));
        }
        let mut follower = workspace.start_command(&format!("{audit} --follow --interval 0.2"));
        wait_until("the follower reports a bundle", || follower.read_log().contains("\"valid\""));

        restart_from_backup(&workspace, &mut devnet);
        wait_for_aggregate(submit_transfer(&workspace, 0, ""));
        wait_until("the follower links a later bundle or exits", || {
            !follower.is_running() || follower.read_log().contains(r#""linked":true"#)
        });
        if is_discarded {
            let error = follower.expect_json(1)["error"].to_string();
            assert!(error.contains("rollback") || error.contains("fork"), "{error}");
        } else {
            assert!(follower.is_running(), "{}", follower.read_log());
        }
    }
}

/// A restart may have discarded a seal of the archives, so only peers extend the chain.
#[test]
fn scheduled_archiving_adds_no_seal_to_the_chain_of_the_validator() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    save_transfers(&workspace, 1);
    workspace.expect_json(0, BACKUP);
    rotate_key(&workspace, 1, "transfer");
    let height = save_transfers(&workspace, 1);
    fs::create_dir(workspace.get_path("net/validator-0/archives")).unwrap();
    let output = "--output net/validator-0/archives/later.archive";
    workspace.expect_json(0, &format!("history export {CONFIG} --from-height {height} {output}"));
    devnet.kill_validators(&[0, 1, 2, 3]);
    fs::remove_dir_all(devnet.get_field(0, "data_dir")).unwrap();
    workspace.expect_json(0, &format!("backup restore {CONFIG} --backup backup"));

    let path = "net/validator-0/node.toml";
    let mut config: toml::Table = workspace.read_file(path).parse().unwrap();
    config.insert("storage".into(), toml::toml! { archive_dir = "archives" }.into());
    workspace.write_file(path, config.to_string());
    devnet.restart_validator(&workspace, 0);
    wait_until("the export ends", || devnet.read_restart_log().contains("archived the history"));
    let url = devnet.get_field(0, "api_url");
    let status = workspace.run_command(&format!("status --url {url} --timeout 60")).stdout;
    assert!(status.contains(r#""epoch":0"#), "{status}");
}

#[test]
fn archive_with_a_discarded_seal_does_not_block_the_profile_that_has_read_it() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    save_transfers(&workspace, 1);
    workspace.expect_json(0, BACKUP);
    rotate_key(&workspace, 1, "transfer");
    let saved = workspace.expect_json(0, &format!("transfer {CLUSTER} --from 0 --to 1 --amount 1"));
    save_transfers(&workspace, 1);
    workspace.expect_json(0, &format!("history export {CONFIG} --output discarded.archive"));
    // Only the archive then shows the seal.
    let record = format!("net/validator-1/key-changes-{:.16}", devnet.get_genesis_root());
    fs::remove_file(workspace.get_path(&record)).unwrap();
    restart_from_backup(&workspace, &mut devnet);
    for index in 0..4 {
        let status = format!("status --url {} --timeout 1", devnet.get_field(index, "api_url"));
        wait_until("the validator is ready", || workspace.run_command(&status).code == 0);
    }

    let profile = format!("{} --timeout 300", write_profile(&workspace, &devnet, 0));
    let id = saved["request_id"].as_str().unwrap();
    for command in ["statement --account 0".to_owned(), format!("request --id {id} --member 0")] {
        workspace.expect_json(0, &format!("{command} {profile} --archive discarded.archive"));
    }
    workspace.expect_json(0, &format!("balance {profile} --account 0"));
}
