//! A payment of an earlier release refuses a row or a key that resembles it.

use uuid::Uuid;

use super::Fixtures;
use crate::gateway::runs::expect_refusal;
use crate::gateway::{RESTART, start_gateway};
use crate::harness::lock_machine;

const HEADER: &str = "from,to,amount,reference\n";
const SUBMIT: &str = "submit --cluster net --transfers rows.csv";

#[test]
fn new_key_is_checked_on_a_ledger_of_release_1() {
    let (_machine, fixtures) = (lock_machine(), Fixtures::copy());
    let (_devnet, workspace) = (fixtures.resume_ledger(), &fixtures.workspace);
    workspace.write_file("rows.csv", format!("{HEADER}0,1,650,INV-18\n"));
    workspace.expect_json(0, SUBMIT);
    let transfer =
        "transfer --cluster net --from 0 --to 1 --amount 650 --reference INV-18 --key new";
    workspace.expect_error(2, transfer, "resembles an earlier payment");
    workspace.expect_error(2, &format!("{transfer} --skip-paid"), "give the first attempt's --key");
}

#[test]
fn gateway_refuses_a_row_whose_reference_release_1_stored_as_a_number() {
    let (_machine, fixtures) = (lock_machine(), Fixtures::copy());
    let _devnet = fixtures.resume_ledger();
    let (_gateway, caller) = start_gateway(&fixtures.workspace, RESTART);
    caller.wait_until_ready();
    let (key, file) = (Uuid::now_v7().to_string(), format!("{HEADER}0,2,10,0001\n"));
    expect_refusal(&caller, &key, "", &file, ["invalid_request", "line 2: paid at height"]);
}

#[test]
fn index_of_version_3_gains_the_present_fingerprints() {
    let (_machine, fixtures) = (lock_machine(), Fixtures::copy_version(3));
    let (_devnet, workspace) = (fixtures.resume_ledger(), &fixtures.workspace);
    workspace.write_file("rows.csv", format!("{HEADER}0,1,21,Zähler 7\n"));
    workspace.expect_error(2, SUBMIT, "for \"Zähler 7\"");
}

#[test]
fn row_of_a_release_1_journal_refuses_its_reference_with_leading_zeros() {
    let (_machine, fixtures) = (lock_machine(), Fixtures::copy());
    let (_devnet, workspace) = (fixtures.resume_ledger(), &fixtures.workspace);
    workspace.run_command("submit --cluster net --transfers payments.csv --dry-run");
    workspace.write_file("rows.csv", format!("{HEADER}0,2,999,0001\n"));
    workspace.expect_error(2, SUBMIT, "payee and reference of a payment of 10 from");
}

#[test]
fn index_of_version_4_learns_which_keyed_payments_were_rows_of_a_gateway() {
    let (_machine, fixtures) = (lock_machine(), Fixtures::copy_version(4));
    let (_devnet, workspace) = (fixtures.resume_ledger(), &fixtures.workspace);
    let (_gateway, caller) = start_gateway(workspace, &format!("{RESTART} --tokens tokens.toml"));
    caller.wait_until_ready();
    // A strict id exempts a row from the amounts of keyed calls, but not from those of other rows.
    let file = "from,to,amount,reference,id\n0,3,55,Other,out_1\n";
    expect_refusal(&caller, "new", "", file, ["invalid_request", "line 2: paid at height"]);
    workspace.write_file("rows.csv", file);
    workspace.expect_error(2, SUBMIT, "by a gateway's file");
}

#[test]
fn repeat_pays_no_id_of_a_linked_group_of_version_4() {
    let (_machine, fixtures) = (lock_machine(), Fixtures::copy_version(4));
    let (_devnet, workspace) = (fixtures.resume_ledger(), &fixtures.workspace);
    for id in ["Zähler 2", "zähler 1"] {
        workspace.write_file("rows.csv", format!("from,to,amount,id\n0,2,999,{id}\n"));
        workspace.expect_error(2, &format!("{SUBMIT} --repeat"), "no flag pays an id twice");
    }
}

#[test]
fn run_of_release_1_is_refused_on_a_host_without_its_journal() {
    let (_machine, fixtures) = (lock_machine(), Fixtures::copy());
    let (_devnet, workspace) = (fixtures.resume_ledger(), &fixtures.workspace);
    let flags = workspace.expect_advice(super::SUBMIT, "retry");
    std::fs::remove_dir_all(workspace.get_path("net/payment-index")).unwrap();
    workspace.write_file("rows.csv", workspace.read_file("payments.csv"));
    let retry = format!("{SUBMIT} {flags} --repeat --allow-partial");
    workspace.expect_error(2, &retry, "release 1 began this run");
    let result = workspace.expect_json(1, &format!("{retry} --journal payments.csv.journal"));
    assert_eq!(result["paid_now"], 0);
}
