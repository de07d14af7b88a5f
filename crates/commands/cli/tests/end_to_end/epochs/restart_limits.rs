//! Steps that a restart of the ledger still requires of operators and of programs.

use std::time::{Duration, Instant};

use serde_json::{Value, json};

use super::restart::{delete_data_directories, format_approval, propose_restart};
use super::restart_evidence::{
    complete_restart, delete_certificates, halt_ledger, start_with_backup,
};
use super::restart_feeds::{restart_ledger, submit_transfers_past};
use super::submit_transfer;
use crate::gateway::{CREATE, start_gateway};
use crate::harness::{Workspace, lock_machine, wait_until};

#[test]
#[ignore = "known failure: a cursor has no header digest, so it counts as discarded"]
fn stored_cursor_resumes_after_a_restart_that_certifies_its_height() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    // Every certificate then has the votes of all the others.
    devnet.kill_validators(&[3]);
    let height = submit_transfer(&workspace, 0, "");
    let feed = "feed --cluster net --member 0 --timeout 300";
    let output = workspace.run_command(feed).stdout;
    let summary: Value = output.lines().last().unwrap().parse().unwrap();
    let cursor = summary["next_cursor"].as_str().unwrap();
    devnet.kill_validators(&[0, 1, 2]);
    delete_data_directories(&devnet, &[2, 3]);
    (0..2).for_each(|index| delete_certificates(&devnet, index));

    let proposer = (0..2).max_by_key(|&index| propose_restart(&workspace, index)).unwrap();
    assert!(propose_restart(&workspace, proposer) >= height);
    assert!(workspace.read_file("restart.json").contains("certify_heights"));
    complete_restart(&workspace, &mut devnet, "--cluster net");
    submit_transfer(&workspace, 0, "");
    let output = workspace.run_command(&format!("{feed} --cursor {cursor}"));
    assert_eq!(output.code, 0, "the cursor {cursor} is refused: {}", output.stderr);
}

#[test]
#[ignore = "known failure: the gateway exits, and its operator must start it again"]
fn gateway_keeps_running_after_a_restart_that_discards_a_verified_height() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let (mut gateway, caller) = start_gateway(&workspace, CREATE);
    let body = json!({ "transfers": [{ "from": 0, "to": 7, "amount": "2" }] });
    let height = caller.post_json("/v1/transfers", "first", &body)["height"].as_u64().unwrap();
    assert!(restart_ledger(&workspace, &mut devnet, height, &[0, 1, 2, 3]) < height);
    submit_transfers_past(&workspace, height);

    let deadline = Instant::now() + Duration::from_secs(30);
    wait_until("the gateway exits or 30 s elapse", || {
        !gateway.is_running() || Instant::now() > deadline
    });
    assert!(gateway.is_running(), "the gateway has exited: {}", gateway.read_log());
    let result = caller.post_json("/v1/transfers", "second", &body);
    assert_eq!(result["results"][0]["status"], "applied", "{result}");
}

#[test]
#[ignore = "known failure: the two approvers do not vote, so no height is saved"]
fn ledger_resumes_after_two_members_approve_an_abandoned_restart() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    halt_ledger(&workspace, &devnet, submit_transfer(&workspace, 0, ""), &[]);
    let proposer = (0..4).max_by_key(|&index| propose_restart(&workspace, index)).unwrap();
    propose_restart(&workspace, proposer);
    (0..2).for_each(|index| drop(workspace.expect_json(0, &format_approval(index))));

    let mut validators = [0, 1, 2, 3].map(|index| devnet.start_validator(&workspace, index, &[]));
    let transfer = "transfer --cluster net --from 2 --to 7 --amount 1 --timeout 40";
    let output = workspace.run_command(transfer);
    for validator in &mut validators {
        assert!(validator.is_running(), "{}", validator.read_log());
    }
    assert_eq!(output.code, 0, "the ledger is still halted: {}", output.stderr);
}

#[test]
#[ignore = "known failure: without the header's digest, the gateway counts the height as discarded"]
fn gateway_without_a_verified_epoch_file_survives_a_restart_that_certifies_its_height() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[3]);
    let height = submit_transfer(&workspace, 0, "");
    devnet.kill_validators(&[0, 1, 2]);
    delete_data_directories(&devnet, &[2, 3]);
    (0..2).for_each(|index| delete_certificates(&devnet, index));
    for entry in workspace.get_path("net").read_dir().unwrap().map(Result::unwrap) {
        if entry.file_name().to_string_lossy().starts_with("verified-epoch-") {
            std::fs::remove_file(entry.path()).unwrap();
        }
    }
    let (mut gateway, _) = start_gateway(&workspace, CREATE);

    let proposer = (0..2).max_by_key(|&index| propose_restart(&workspace, index)).unwrap();
    assert!(propose_restart(&workspace, proposer) >= height);
    complete_restart(&workspace, &mut devnet, "");
    submit_transfer(&workspace, 1, "");
    wait_until("the gateway is ready or exits", || {
        !gateway.is_running() || gateway.read_log().contains("the gateway is ready")
    });
    assert!(gateway.is_running(), "the gateway has exited: {}", gateway.read_log());
}
