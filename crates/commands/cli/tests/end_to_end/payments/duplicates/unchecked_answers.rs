//! Answers that send no payment, after `submit` has paid an invoice as the run `rent`.

use crate::gateway::runs::{expect_refusal, start_ready_gateway};
use crate::gateway::tokens::add_token;
use crate::harness::{Devnet, Workspace, lock_machine};
use crate::payments::{INVOICE, SUBMIT, start_devnet};

const USED_NAME: [&str; 2] = ["request_conflict", "names a run"];

fn start_devnet_with_paid_run(workspace: &Workspace) -> Devnet {
    let devnet = start_devnet(workspace);
    workspace.expect_json(0, &format!("{SUBMIT} --key rent"));
    devnet
}

#[test]
fn lookup_does_not_report_the_name_of_a_paid_run_as_unpaid() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = start_devnet_with_paid_run(&workspace);
    let (_gateway, caller) = start_ready_gateway(&workspace, "data", "");
    expect_refusal(&caller, "rent", "", INVOICE, USED_NAME);
    let response = caller.get_json("/v1/submissions/rent");
    assert_eq!(response["status"], 409, "{response}");
    let detail = response["detail"].as_str().unwrap();
    assert!(!detail.contains(char::is_numeric), "the token may lack the run's accounts: {detail}");
    assert_eq!(caller.get_json("/v1/submissions/other")["status"], 404);
}

#[test]
fn token_refusal_does_not_report_the_name_of_a_paid_run_as_unpaid() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = start_devnet_with_paid_run(&workspace);
    let tokens = ["high --max-call-amount 650", "low --max-call-amount 649"]
        .map(|arguments| add_token(&workspace, arguments));
    let (_gateway, mut caller) = start_ready_gateway(&workspace, "data", "--tokens tokens.toml");
    for token in tokens {
        caller.token = token;
        expect_refusal(&caller, "rent", "", INVOICE, USED_NAME);
    }
}

#[test]
fn dry_run_does_not_predict_a_transfer_that_is_refused_as_a_duplicate() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = start_devnet_with_paid_run(&workspace);
    let transfer = "transfer --cluster net --from 0 --to 1 --amount 650 --reference INV-18";
    workspace.expect_error(2, transfer, "resembles an earlier payment");
    workspace.expect_error(2, &format!("{transfer} --dry-run"), "resembles an earlier payment");
}

#[test]
fn dry_run_with_a_key_predicts_the_transfer_with_that_key() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = start_devnet(&workspace);
    let transfer = "transfer --cluster net --from 0 --to 1 --amount 650 --reference Rent --key";
    workspace.expect_json(0, &format!("{transfer} january"));
    workspace.expect_error(2, &format!("{transfer} january --dry-run"), "has a saved result");
    workspace.expect_json(0, &format!("{transfer} february --dry-run"));
    assert_eq!(workspace.expect_json(0, &format!("{transfer} february"))["saved_earlier"], false);
}
