//! Retries that have lost their key, or have kept it for other contents, and the reference "0".

use std::sync::atomic::Ordering;

use rustix::process::Signal;
use serde_json::json;

use super::{FIRST_HOST, NEW_HOST, write_lossy_profile};
use crate::gateway::runs::{expect_refusal, post_run, start_ready_gateway};
use crate::harness::{Workspace, lock_machine, wait_until};
use crate::payments::proxy::write_proxy_profile;
use crate::payments::{get_payee_balance, start_devnet};

const TRANSFER: &str = "transfer --from 0 --to 1 --amount 650";

#[test]
fn retry_that_forgets_a_chosen_key_is_refused_until_its_host_has_the_result() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    let has_sent = write_lossy_profile(&workspace, &devnet);
    let (keyless, keyed) =
        (format!("{TRANSFER} {NEW_HOST}"), format!("{TRANSFER} {NEW_HOST} --key trade-5"));
    let mut process = workspace.start_command(&format!("{keyed} --timeout 300"));
    wait_until("the command has paid", || get_payee_balance(&workspace) == "650");
    process.send_signal(Signal::KILL);
    assert!(process.wait_for_exit().is_none() && has_sent.load(Ordering::Relaxed));

    write_proxy_profile(&workspace, &devnet, 0, |_| true);
    for command in [&keyless, &format!("{TRANSFER} {FIRST_HOST}")] {
        workspace.expect_error(2, command, "give the key that it was given");
    }
    assert_eq!(workspace.expect_json(0, &keyed)["saved_earlier"], true);
    workspace.expect_json(0, &keyless);
    assert_eq!(get_payee_balance(&workspace), "1300");
}

#[test]
fn opening_is_refused_with_the_account_and_key_of_one_from_another_host() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    write_proxy_profile(&workspace, &devnet, 0, |_| true);
    let account = workspace.expect_json(0, &format!("open-account {FIRST_HOST}"))["account"].take();
    let retry = format!("open-account {NEW_HOST}");
    workspace.expect_error(2, &retry, &format!("opened account {account}"));
    let flags = workspace.expect_advice(&retry, "retry");
    assert_eq!(workspace.expect_json(0, &format!("{retry} {flags}"))["account"], account);
    assert_ne!(workspace.expect_json(0, &retry)["account"], account);
}

#[test]
fn saved_key_of_a_gateway_conflicts_with_other_ids() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = start_devnet(&workspace);
    let gateways = ["data", "other-data"].map(|name| start_ready_gateway(&workspace, name, ""));
    let format_file = |id| format!("from,to,amount,reference,id\n0,1,900,Contract 17,{id}\n");
    for (_, caller) in &gateways {
        for id in ["rent_2027-03", "RENT_2027-03"] {
            assert_eq!(post_run(caller, "rent", "", &format_file(id)).paid_amount, 900);
        }
        for query in ["", "dry_run=true"] {
            expect_refusal(
                caller,
                "rent",
                query,
                &format_file("rent_2027-04"),
                ["request_conflict", ""],
            );
        }
    }
    assert_eq!(get_payee_balance(&workspace), "900");
}

#[test]
fn reference_0_is_refused_in_a_new_call_and_finds_no_transfer() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = start_devnet(&workspace);
    let (_gateway, caller) = start_ready_gateway(&workspace, "data", "");
    let post_transfer = |key, reference| {
        let transfer = json!({ "from": 0, "to": 1, "amount": "7", "reference": reference });
        caller.post_json("/v1/transfers", key, json!({ "transfers": [transfer] }))
    };
    let saved = post_transfer("saved", "");
    assert_eq!(saved["results"][0]["status"], "applied", "{saved}");
    assert_eq!(post_transfer("saved", "0"), saved);
    assert_eq!(post_transfer("new", "0")["code"], "malformed");
    assert_eq!(caller.get_json("/v1/feed?reference=0")["entries"], json!([]));
}
