//! The finished and interrupted payments of `fixtures/v2` and `fixtures/v3` are each paid once.

use serde_json::{Value, json};

use super::{Fixtures, SUBMIT, assert_contains, check_continuation, list_versions};
use crate::gateway::runs::post_run;
use crate::gateway::{RESTART, start_gateway};
use crate::harness::{Workspace, lock_machine};

pub const KEYED_TRANSFER: &str =
    "transfer --cluster net --from 0 --to 1 --amount 40 --reference INV-0042 --key invoice-42";
/// In `fixtures/v2`, killed after its request was ordered, as are the next two.
pub const PENDING_TRANSFER: &str = "transfer --cluster net --from 0 --to 2 --amount 500";
const REPEATED_SUBMIT: &str = "submit --cluster net --transfers repeated.csv --repeat";
/// 1,024 of its 1,030 rows are paid.
pub const HALF_PAID_SUBMIT: &str = "submit --cluster net --transfers half-paid.csv";

/// The runs of `fixtures/v3`. The last has 6 rows more than it had when it was paid.
pub const NAMED_RUNS: [&str; 4] = [
    "submit --cluster net --transfers payments.csv --key outcomes",
    "submit --cluster net --transfers repeated.csv --key once",
    "submit --cluster net --transfers repeated.csv --key twice --repeat",
    "submit --cluster net --transfers half-paid.csv --key half-paid",
];
/// From version 4 on. Its linked rows have ids with letters outside ASCII, and cancel each other.
pub const LINKED_RUN: &str = "submit --cluster net --transfers linked.csv --key linked";
pub const LIST_RUNS: &str = "runs --cluster net --member 0 --timeout 300";
/// Once everything in either version is paid.
const FINAL_BALANCES: &str = "0,8999999999999978128\n1,21352\n2,613\n3,0\n4,7\n";

#[test]
fn ledger_of_version_3_resumes_and_repeats_no_payment_with_or_without_its_caches() {
    for (version, has_caches) in itertools::iproduct!(list_versions(3), [true, false]) {
        let (_machine, fixtures) = (lock_machine(), Fixtures::copy_version(version));
        let workspace = &fixtures.workspace;
        if !has_caches {
            for name in ["net/key-cache", "net/payment-index", "data/key-cache"] {
                std::fs::remove_dir_all(workspace.get_path(name)).unwrap();
            }
        }
        let devnet = fixtures.resume_ledger();
        assert_contains(&workspace.expect_json(0, LIST_RUNS)["runs"], &fixtures.expected["runs"]);
        repeat_keyed_calls(&fixtures);
        for (command, (code, paid_count)) in NAMED_RUNS.iter().zip([(1, 0), (0, 0), (0, 0), (0, 6)])
        {
            // The unpaid rows have the payees and amounts of other runs' rows.
            let command = format!("{} --repeat", command.trim_end_matches(" --repeat"));
            assert_eq!(workspace.expect_json(code, &command)["paid_now"], paid_count, "{command}");
        }
        if version >= 4 {
            repeat_runs_of_version_4(workspace);
        }
        let apply = "change apply change.json --cluster net --approvals approvals --timeout 300";
        assert_eq!(workspace.expect_json(0, apply)["epoch"], 4);
        workspace.expect_json(
            0,
            "change propose --cluster net --add-member member.json --output change.json",
        );
        check_continuation(&fixtures, &devnet, FINAL_BALANCES);
    }
}

#[test]
fn ledger_of_release_2_resumes_and_pays_each_interrupted_command_once() {
    let (_machine, fixtures) = (lock_machine(), Fixtures::copy_version(2));
    let Fixtures { workspace, expected, .. } = &fixtures;
    let devnet = fixtures.resume_ledger();

    repeat_keyed_calls(&fixtures);
    let retry_command = |code, command: &str| {
        let flags = workspace.expect_advice(command, "retry");
        // The unpaid rows have the payees and amounts of other runs' rows.
        workspace.expect_json(
            code,
            &format!("{} {flags} --repeat", command.trim_end_matches(" --repeat")),
        )
    };
    let pending_height = expected["height"].as_u64().unwrap() - 1;
    for _ in 0..2 {
        workspace.expect_error(2, PENDING_TRANSFER, &format!("at height {pending_height},"));
    }
    for (command, code, paid_count) in
        [(SUBMIT, 1, 0), (REPEATED_SUBMIT, 0, 0), (HALF_PAID_SUBMIT, 0, 6)]
    {
        assert_eq!(retry_command(code, command)["paid_now"], paid_count, "{command}");
    }
    check_continuation(&fixtures, &devnet, FINAL_BALANCES);
}

fn repeat_keyed_calls(Fixtures { workspace, expected, .. }: &Fixtures) {
    let mut keyed = expected["payments"]["keyed"].clone();
    keyed["saved_earlier"] = true.into();
    assert_contains(&workspace.expect_json(0, KEYED_TRANSFER), &keyed);
    assert_contains(&post_desk_transfer(workspace, RESTART), &expected["payments"]["call"]);
    let (_gateway, caller) = start_gateway(workspace, RESTART);
    assert_contains(&caller.post_json("/v1/accounts", "open", ""), &expected["opened"]);
}

/// No balance would show a second payment of these rows, so it counts the statement's entries.
fn repeat_runs_of_version_4(workspace: &Workspace) {
    assert_eq!(workspace.expect_json(0, LINKED_RUN)["paid_now"], 0);
    for id in ["Zähler 1", "zähler 2", "ROW-7"] {
        workspace.write_file("rows.csv", format!("from,to,amount,id\n0,2,999,{id}\n"));
        workspace.expect_error(2, "submit --cluster net --transfers rows.csv", " id of a payment");
    }
    post_gateway_run(workspace);
    let rejected = "submit --cluster net --transfers rejected.csv --allow-partial --repeat";
    assert_eq!(workspace.expect_json(1, rejected)["paid_now"], 0);
    workspace
        .expect_json(0, "statement --cluster net --account 3 --timeout 300 --output statement.csv");
    assert_eq!(workspace.read_file("statement.csv").lines().skip(1).count(), 4);
}

/// Starts a gateway, and posts a run whose rows cancel each other.
pub fn post_gateway_run(workspace: &Workspace) {
    let (_gateway, caller) = start_gateway(workspace, &format!("{RESTART} --tokens tokens.toml"));
    caller.wait_until_ready();
    let file = "from,to,amount,reference\n0,3,55,OUT\n3,0,55,BACK\n";
    assert_eq!(post_run(&caller, "gateway-run", "", file).paid_amount, 110);
}

/// Starts a gateway, and sends a keyed transfer with the named token `desk`.
pub fn post_desk_transfer(workspace: &Workspace, arguments: &str) -> Value {
    let (_gateway, mut caller) =
        start_gateway(workspace, &format!("{arguments} --tokens tokens.toml"));
    caller.wait_until_ready();
    caller.token = workspace.read_file("desk.token");
    let transfer = json!({ "from": 0, "to": 1, "amount": "20", "reference": "Zähler 7" });
    caller.post_json("/v1/transfers", "trade-1", json!({ "transfers": [transfer] }))
}
