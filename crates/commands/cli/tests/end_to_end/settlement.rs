//! `submit` and `transfer` pay once, whatever happens to their files and processes.

use std::fs::File;

use itertools::Itertools;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Workspace, lock_machine, wait_until};

const ACCOUNTS: &str = "account,member,balance\n0,0,100000\n1,1,0\n2,0,0\n";

fn get_balance(workspace: &Workspace) -> u64 {
    let result = workspace.expect_json(0, "balance --cluster net --account 1");
    result["balance"].as_str().unwrap().parse().unwrap()
}

/// Runs without any local state of earlier runs, as from a copy of the profile.
fn submit_file(workspace: &Workspace, expected_code: i32, arguments: &str) -> Value {
    let result = workspace
        .expect_json(expected_code, &format!("submit --cluster net --transfers {arguments}"));
    std::fs::remove_dir_all(workspace.get_path("net/key-cache")).unwrap();
    result
}

fn count_pending_files(workspace: &Workspace) -> usize {
    let entries = workspace.get_path("net/pending").read_dir().into_iter().flatten();
    entries
        .filter(|it| !it.as_ref().unwrap().file_name().to_string_lossy().starts_with('.'))
        .count()
}

#[test]
fn settlement_run_stops_first_and_its_corrections_pay_only_the_unpaid_rows() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let write_rows =
        |name, rows| workspace.write_file(name, format!("from,to,amount,reference\n{rows}"));
    write_rows("jan.csv", "0,1,100,RE-2027-0001\n0,99,20,=cmd()\n0,1,3,0004711\n2,1,4000,\n");
    let submit = "submit --cluster net --transfers jan.csv";
    workspace.expect_error(2, &format!("{submit} --expect-rows 5"), "has 4 rows");
    workspace.expect_error(2, &format!("{submit} --expect-total 4124"), "sum to 4123");
    workspace.expect_error(1, &format!("{submit} --dry-run"), "line 3: unknown_account");
    let stopped = submit_file(
        &workspace,
        1,
        "jan.csv --expect-rows 4 --expect-total 4123 --rejected stopped.csv",
    );
    assert_eq!((&stopped["statuses"], get_balance(&workspace)), (&json!({ "refused": 4 }), 0));

    let partial = submit_file(
        &workspace,
        1,
        "jan.csv --allow-partial --rejected rejected.csv --report report.csv",
    );
    assert_eq!((&partial["paid_now"], &partial["paid_now_amount"]), (&json!(2), &json!("103")));
    let rejected = "from,to,amount,reference,linked,source_line,reason\n\
        0,99,20,'=cmd(),false,3,unknown_account: account 0 or account 99 does not exist\n\
        2,1,4000,,false,5,insufficient_funds: account 2 holds less than 4000\n";
    assert_eq!(
        ["stopped.csv", "rejected.csv"].map(|name| workspace.read_file(name)),
        [rejected; 2]
    );
    let report = workspace.read_file("report.csv");
    let cells = report.lines().nth(3).unwrap().split(',').collect_vec();
    assert_eq!(cells[..9], ["4", "0", "1", "3", "0004711", "false", "applied", "", "true"]);
    let position = format!("--position {}-{}", cells[10], cells[11]);
    workspace
        .expect_json(0, &format!("request --cluster net --member 0 {position} --receipt receipt"));
    let receipt = workspace
        .expect_json(0, &format!("verify --genesis-root {} receipt", devnet.get_genesis_root()));
    let references = receipt["operations"].as_array().unwrap().iter().map(|it| &it["reference"]);
    assert_eq!(references.collect_vec(), ["0004711"]);

    workspace
        .expect_json(0, "transfer --cluster net --from 0 --to 2 --amount 12000 --reference top-up");
    workspace.write_file("rejected.csv", rejected.replace("0,99,", "0,1,"));
    assert_eq!(
        submit_file(&workspace, 0, "rejected.csv --dry-run")["statuses"],
        json!({ "applied": 2 })
    );
    write_rows("jan_v2.csv", "2,1,4000,\n0,1,3,4711\n0,1,20,=cmd()\n0,1,100,RE-2027-0001\n");
    assert_eq!(submit_file(&workspace, 0, "jan_v2.csv")["paid_now_amount"], "4020");
    let rerun = submit_file(&workspace, 0, "jan_v2.csv");
    assert_eq!((&rerun["paid_now"], &rerun["saved_earlier"]), (&json!(0), &json!(4)));
    write_rows("jan.csv", "0,1,101,RE-2027-0001\n");
    workspace.expect_error(2, submit, "line 2: this row was paid");
    workspace.write_file(
        "jan.csv",
        "from,to,amount,reference,linked\n0,1,1,A,true\n0,1,100,RE-2027-0001,\n",
    );
    workspace.expect_error(2, submit, "line 2: this row was paid");
    assert_eq!(get_balance(&workspace), 4123);

    for (flags, expected) in [("--repeat", 4), ("--key march", 4), ("--key march", 0)] {
        assert_eq!(
            submit_file(&workspace, 0, &format!("jan_v2.csv {flags}"))["paid_now"],
            expected
        );
    }
    write_rows("jan.csv", "0,1,1,\n");
    submit_file(&workspace, 0, "jan.csv --key april");
    workspace.expect_error(2, submit, "under a --key");
    assert_eq!(get_balance(&workspace), 3 * 4123 + 1);
}

#[test]
fn interrupted_and_concurrent_runs_and_repeats_pay_each_row_once() {
    const ROW_COUNT: u64 = 2100;
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    workspace
        .write_file("pay.csv", format!("From,To,Amount\n{}", "0,1,1\n".repeat(ROW_COUNT as usize)));
    let submit = "submit --cluster net --transfers pay.csv";
    // The report goes to a pipe that nobody reads, so the run cannot finish before the kill.
    let interrupt_run = |flags: &str| {
        let start_balance = get_balance(&workspace);
        let mut command = workspace.build_command(&format!("{submit} --report /dev/stdout{flags}"));
        let mut child = command.stdout(std::process::Stdio::piped()).spawn().unwrap();
        wait_until("a request is saved", || {
            assert!(child.try_wait().unwrap().is_none());
            get_balance(&workspace) > start_balance
        });
        child.kill().and_then(|()| child.wait()).unwrap();
    };

    interrupt_run("");
    let runs =
        ["a", "b"].map(|name| workspace.start_command(&format!("{submit} --receipts {name}.csv")));
    for mut run in runs {
        assert_eq!(run.expect_json(0)["statuses"], json!({ "applied": ROW_COUNT }));
    }
    let [first, second] = ["a.csv", "b.csv"].map(|name| {
        let receipts = workspace.read_file(name);
        receipts.lines().map(|line| line.rsplit_once(',').unwrap().0.to_owned()).collect_vec()
    });
    assert_eq!((first, get_balance(&workspace)), (second, ROW_COUNT));

    interrupt_run(" --repeat");
    assert_ne!(submit_file(&workspace, 0, "pay.csv --repeat")["saved_earlier"], 0);
    assert_eq!((get_balance(&workspace), count_pending_files(&workspace)), (2 * ROW_COUNT, 0));
}

#[test]
fn rerun_of_an_interrupted_transfer_resolves_it_and_a_later_one_pays_again() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let mut devnet = workspace.start_devnet("--accounts-file accounts.csv");
    devnet.kill_validators(&[2, 3]);
    let transfer = "transfer --cluster net --from 0 --to 1 --amount 7 --timeout 300";
    let start_transfer = || {
        let process = workspace.start_command(transfer);
        wait_until("the request is signed", || process.read_log().contains("signed_request"));
        process
    };
    let mut first = start_transfer();
    first.send_signal(Signal::KILL);
    first.wait_for_exit();
    // The third is a payment of its own, because the second is still running.
    let (mut second, mut third) = (start_transfer(), start_transfer());
    devnet.restart_validator(&workspace, 2);
    assert_eq!(
        [&mut second, &mut third].map(|run| run.expect_json(0)["saved_earlier"].take()),
        [true, false]
    );
    assert_eq!(get_balance(&workspace), 14);

    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let output = workspace.build_command(transfer).stdout(full_device).output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && log.contains("the request is paid"), "{log}");
    assert_eq!((get_balance(&workspace), count_pending_files(&workspace)), (21, 0));
}
