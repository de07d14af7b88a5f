//! A gateway that starts while the ledger is halted, or that is paused throughout its restart.

use std::fs;
use std::io::Write;
use std::net::TcpStream;
use std::time::Duration;

use rustix::process::Signal;
use serde_json::json;

use super::restart::{delete_data_directories, propose_restart};
use super::restart_evidence::{
    complete_restart, delete_certificates, halt_ledger, list_profile_caches, restart_without_seals,
    start_with_backup,
};
use super::{rotate_key, submit_transfer};
use crate::gateway::{CREATE, Caller, RESTART, start_gateway, start_gateway_in};
use crate::harness::{Workspace, lock_machine, wait_until};

fn pay_key(caller: &Caller, key: &str) -> u64 {
    let body = json!({ "transfers": [{ "from": 0, "to": 7, "amount": "2" }] });
    let result = caller.post_json("/v1/transfers", key, body);
    result["height"].as_u64().unwrap_or_else(|| panic!("{result}"))
}

/// A gateway with a new profile answers from its cache during the halt. The restart discards that
/// result, and `discarded_seal_count` seals.
fn check_profile_drops_discarded_height(discarded_seal_count: usize) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    (0..discarded_seal_count).for_each(|_| drop(rotate_key(&workspace, 2, "transfer")));
    (0..10).for_each(|_| _ = submit_transfer(&workspace, 1, ""));
    let (gateway, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    let height = pay_key(&caller, "invoice-1");
    // The cache's cursor reaches a height before the look-up of an unused key ends.
    assert_eq!(caller.get_json("/v1/submissions/unused?wait_ms=60000")["code"], "unknown_request");
    drop(gateway);
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    let paths = list_profile_caches(&workspace, &devnet);
    paths.iter().filter(|path| path.exists()).for_each(|path| fs::remove_file(path).unwrap());

    let (mut gateway, caller) = start_gateway(&workspace, RESTART);
    assert_eq!(pay_key(&caller, "invoice-1"), height);
    if discarded_seal_count > 0 {
        restart_without_seals(&workspace, &mut devnet);
    } else {
        propose_restart(&workspace, 0);
        complete_restart(&workspace, &mut devnet, "");
    }
    assert_eq!(gateway.wait_for_exit(), Some(1));
    wait_until("the ledger has resumed", || {
        let output = workspace.run_command("change members --cluster net");
        output.code == 0 && !output.stderr.contains("too few validators")
    });
    let stored_height = fs::read_to_string(&paths[0]).unwrap().trim().parse::<u64>().unwrap();
    assert!(stored_height < height, "the profile keeps the discarded height {stored_height}");
    let (_gateway, caller) = start_gateway(&workspace, RESTART);
    caller.wait_until_ready();
    assert!(pay_key(&caller, "invoice-1") < height);
}

#[test]
fn profile_drops_a_discarded_height_that_a_gateway_stored_during_the_halt() {
    check_profile_drops_discarded_height(0);
}

#[test]
fn profile_drops_a_height_of_a_discarded_epoch_that_a_gateway_stored_during_the_halt() {
    check_profile_drops_discarded_height(2);
}

#[test]
fn gateway_that_starts_during_the_halt_runs_on_after_a_restart_that_certifies_its_height() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[3]);
    // Only the profile has this height.
    submit_transfer(&workspace, 0, "");
    devnet.kill_validators(&[0, 1, 2]);
    delete_data_directories(&devnet, &[2, 3]);
    (0..2).for_each(|index| delete_certificates(&devnet, index));
    let (gateway, caller) = start_gateway(&workspace, CREATE);

    let proposer = (0..2).max_by_key(|&index| propose_restart(&workspace, index)).unwrap();
    propose_restart(&workspace, proposer);
    assert!(workspace.read_file("restart.json").contains("certify_heights"));
    complete_restart(&workspace, &mut devnet, "--cluster net");
    let later_height = submit_transfer(&workspace, 1, "");
    wait_until("the gateway is ready or has failed", || {
        let log = gateway.read_log();
        assert!(!log.contains("has discarded"), "{log}");
        log.contains("the gateway is ready")
    });
    assert!(pay_key(&caller, "invoice-1") > later_height);
}

#[test]
fn validators_without_their_data_make_no_host_delete_its_payments() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    rotate_key(&workspace, 2, "transfer");
    let (gateway, caller) = start_gateway(&workspace, CREATE);
    pay_key(&caller, "invoice-1");
    assert_eq!(caller.get_json("/v1/submissions/unused?wait_ms=60000")["code"], "unknown_request");
    drop(gateway);
    let runs = "runs --cluster net --member 0";
    workspace.expect_json(0, runs);
    devnet.kill_validators(&[0, 1, 2, 3]);
    delete_data_directories(&devnet, &[0, 1, 2]);
    (0..3).for_each(|index| devnet.restart_validator(&workspace, index));
    fs::remove_file(&list_profile_caches(&workspace, &devnet)[2]).unwrap();

    let (gateway, _) = start_gateway(&workspace, RESTART);
    wait_until("the gateway waits for its epoch", || {
        let log = gateway.read_log();
        assert!(!log.contains("left the key cache"), "{log}");
        log.contains("and no restart")
    });
    wait_until("the command names the missing epoch", || {
        workspace.run_command(&format!("{runs} --timeout 5")).stderr.contains("and no restart")
    });
}

#[test]
fn first_keyed_transfer_pays_after_a_restart_that_discards_two_seals() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    (0..2).for_each(|_| drop(rotate_key(&workspace, 2, "transfer")));
    (0..10).for_each(|_| _ = submit_transfer(&workspace, 1, ""));
    let transfer = "transfer --cluster net --from 0 --to 7 --amount 2 --key invoice-1";
    workspace.expect_json(0, transfer);
    // The repeat stores a cursor at the payment's height.
    let height = workspace.expect_json(0, transfer)["height"].as_u64().unwrap();
    halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    let paths = list_profile_caches(&workspace, &devnet);
    paths.iter().filter(|path| path.exists()).for_each(|path| fs::remove_file(path).unwrap());
    restart_without_seals(&workspace, &mut devnet);
    wait_until("the ledger has resumed", || {
        workspace.run_command("balance --cluster net --account 0").code == 0
    });
    assert_eq!(workspace.expect_json(0, transfer)["saved_earlier"], false);
}

/// Sends a call to a gateway that may be paused, without reading the response.
fn start_payment(caller: &Caller, key: &str) -> TcpStream {
    let body = json!({ "transfers": [{ "from": 0, "to": 7, "amount": "2" }] }).to_string();
    let address = caller.url.trim_start_matches("http://");
    let mut socket = TcpStream::connect(address).unwrap();
    let request = format!(
        "POST /v1/transfers HTTP/1.1\r\nhost: {address}\r\nauthorization: Bearer {}\r\n\
         idempotency-key: {key}\r\ncontent-type: application/json\r\ncontent-length: {}\r\n\r\n{body}",
        caller.token,
        body.len()
    );
    socket.write_all(request.as_bytes()).unwrap();
    socket
}

#[test]
fn gateway_that_is_paused_during_a_restart_pays_no_key_again() {
    check_paused_gateways(false);
}

#[test]
fn request_that_was_signed_before_a_restart_pays_no_key_again() {
    check_paused_gateways(true);
}

/// Each gateway races with its detection of the restart, so there are several. With
/// `has_signed_requests`, they have accepted the calls at the start of the halt.
fn check_paused_gateways(has_signed_requests: bool) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (mut devnet, _) = start_with_backup(&workspace);
    let height = (0..10).map(|_| submit_transfer(&workspace, 1, "")).max().unwrap();
    let mut gateways = [0, 1, 2, 3].map(|index| {
        let (gateway, caller) = start_gateway_in(&workspace, &format!("data-{index}"), CREATE);
        caller.wait_until_ready();
        assert_eq!(
            caller.get_json("/v1/submissions/unused?wait_ms=60000")["code"],
            "unknown_request"
        );
        (gateway, caller, [0, 1, 2, 3].map(|key_index| format!("invoice-{index}-{key_index}")))
    });
    let halt = || halt_ledger(&workspace, &devnet, height, &[0, 1, 2, 3]);
    let mut early_sockets = Vec::new();
    if has_signed_requests {
        halt();
        for (_, caller, keys) in &gateways {
            early_sockets.extend(keys.iter().map(|key| start_payment(caller, key)));
        }
        // Nothing shows that a call is signed.
        std::thread::sleep(Duration::from_secs(1));
    }
    gateways.iter_mut().for_each(|(gateway, ..)| gateway.send_signal(Signal::STOP));
    // No real restart is shorter.
    std::thread::sleep(Duration::from_secs(1));
    if !has_signed_requests {
        halt();
    }
    let paths = list_profile_caches(&workspace, &devnet);
    paths.iter().filter(|path| path.exists()).for_each(|path| fs::remove_file(path).unwrap());
    propose_restart(&workspace, 0);
    complete_restart(&workspace, &mut devnet, "");
    let (_standby, standby) = start_gateway(&workspace, CREATE);
    standby.wait_until_ready();
    std::thread::scope(|scope| {
        for key in gateways.iter().flat_map(|(_, _, keys)| keys) {
            scope.spawn(|| pay_key(&standby, key));
        }
    });
    while submit_transfer(&workspace, 1, "") <= height {}
    let read_balance = || {
        let height = submit_transfer(&workspace, 1, "");
        let read = format!("balance --cluster net --account 0 --min-height {height}");
        workspace.expect_json(0, &read)["balance"].take()
    };
    let expected = read_balance();

    for (mut gateway, caller, keys) in gateways {
        let _sockets = keys.map(|key| start_payment(&caller, &key));
        gateway.send_signal(Signal::CONT);
        assert_eq!(gateway.wait_for_exit(), Some(1));
    }
    assert_eq!(read_balance(), expected);
}
