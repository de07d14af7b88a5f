//! Payment files after the repair of a ledger time that ran ahead. These tests need libfaketime.

use jiff::{SignedDuration, Timestamp};

use super::restart::{approve_highest_restart, install_restart, wait_for_height};
use super::{CLUSTER, wait_until_voting};
use crate::harness::{BINARY, Devnet, Process, Workspace, lock_machine};
use crate::system_faults::start_wrapped_validators;

const RENT_FILE: &str = "from,to,amount\n0,1,900\n";
const SUBMIT: &str = "submit --cluster net --transfers rent.csv";

/// Saves one transfer with all clocks `lead` ahead, and restarts the ledger with correct clocks.
fn run_ahead_and_repair(workspace: &Workspace, devnet: &Devnet, lead: &str) -> [Process; 4] {
    let wrapper = format!(
        "env LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1 FAKETIME={lead} \
         FAKETIME_DONT_FAKE_MONOTONIC=1"
    );
    let validators = start_wrapped_validators(workspace, devnet, |_| wrapper.clone());
    let command = format!("{wrapper} {} transfer {CLUSTER} --from 2 --to 3 --amount 1", *BINARY);
    let result = workspace.start_process(command.split(' ')).expect_json(0);
    let height = result["height"].as_u64().unwrap();
    (0..4).for_each(|index| drop(wait_for_height(workspace, index, height)));
    drop(validators);

    approve_highest_restart(workspace);
    let validators = [0, 1, 2, 3].map(|index| {
        install_restart(workspace, index);
        devnet.start_validator(workspace, index, &[])
    });
    (0..4).for_each(|index| wait_until_voting(workspace, devnet.get_field(index, "api_url")));
    validators
}

#[test]
#[ignore = "needs libfaketime"]
fn file_that_was_paid_before_a_time_repair_is_refused_after_it() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    workspace.write_file("rent.csv", RENT_FILE);
    workspace.expect_json(0, SUBMIT);
    let _validators = run_ahead_and_repair(&workspace, &devnet, "+90d");
    workspace.expect_error(2, SUBMIT, "has the payee and amount");
}

#[test]
#[ignore = "needs libfaketime"]
fn report_and_runs_give_the_unix_time_of_a_payment_after_a_time_repair() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let _validators = run_ahead_and_repair(&workspace, &devnet, "+1d");
    workspace.write_file("rent.csv", RENT_FILE);
    workspace.expect_json(0, &format!("{SUBMIT} --report report.csv"));

    let report = workspace.read_file("report.csv");
    let runs = workspace.expect_json(0, "runs --cluster net --member 0");
    let report_time = report.split(',').find(|cell| cell.ends_with('Z')).unwrap();
    for text in [report_time, runs["runs"][0]["last_time"].as_str().unwrap()] {
        let error = Timestamp::now().duration_since(text.parse().unwrap()).abs();
        assert!(error < SignedDuration::from_hours(1), "the time {text} is wrong by {error:#}");
    }
}
