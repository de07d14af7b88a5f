//! Archives answer as validators do, or name what they lack.

use super::export_archive;
use crate::epochs::{CLUSTER, rotate_key, submit_transfer};
use crate::harness::{Workspace, lock_machine};

#[test]
fn start_beyond_the_archives_and_balance_at_the_end_of_time_are_refused() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    submit_transfer(&workspace, 0, "");
    export_archive(&workspace, submit_transfer(&workspace, 0, ""), "archive");
    let statement = format!("statement {CLUSTER} --archive archive --account 0 --time-zone UTC");
    let complete = workspace.expect_json(0, &format!("{statement} --from-date 2020-01-01"));
    let next_height = complete["to_height"].as_u64().unwrap() + 1;
    let feed = format!("feed {CLUSTER} --archive archive --member 0 --cursor");
    workspace.expect_json(0, &format!("{feed} {next_height}-0"));
    for command in [
        format!("{statement} --from-date 2999-01-01"),
        format!("{statement} --from-height {next_height}"),
        format!("{feed} {}-0", next_height + 1),
    ] {
        workspace.expect_error(2, &command, "add the next archive");
    }
    let reversed = format!("{statement} --from-date 2999-01-01 --to-height 1");
    workspace.expect_error(2, &reversed, "is after height 1");
    let reversed = format!("{statement} --from-height 2 --to-date 2020-01-01");
    workspace.expect_error(2, &reversed, "--from-height is above height 0");
    for day in ["9999-12-30", "9999-12-31"] {
        let balance = format!("balance {CLUSTER} --account 0 --at-date {day} --time-zone UTC");
        workspace.expect_error(2, &balance, "are not final");
    }
}

#[test]
fn archives_answer_offline_after_a_rotation_and_before_an_account_was_opened() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let first_height = submit_transfer(&workspace, 0, "");
    workspace.expect_json(0, &format!("open-account {CLUSTER} --member 0"));
    rotate_key(&workspace, 0, "transfer");
    export_archive(&workspace, submit_transfer(&workspace, 0, ""), "archive");
    let source = format!("{} --archive archive", super::write_profile(&workspace, &devnet, 0));
    devnet.kill_validators(&[0, 1, 2, 3]);

    let balances =
        workspace.expect_json(0, &format!("balances {source} --output own.csv --member"));
    assert_eq!(balances["accounts"], 3);
    let statement = format!("statement {source} --to-height {first_height} --account");
    assert_eq!(workspace.expect_json(0, &format!("{statement} 8"))["closing_balance"], "0");
    workspace.expect_error(1, &format!("{statement} 9"), "does not exist");
}
