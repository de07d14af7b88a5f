//! `submit` and `transfer` pay once, whatever happens to their files and processes.

use std::fs::File;

use itertools::Itertools;
use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Workspace, lock_machine, wait_until};

const ACCOUNTS: &str = "account,member,balance\n0,0,100000\n1,1,0\n2,0,0\n";
const SUBMIT: &str = "submit --cluster net --transfers";

fn get_balance(workspace: &Workspace) -> u64 {
    let result = workspace.expect_json(0, "balance --cluster net --account 1");
    result["balance"].as_str().unwrap().parse().unwrap()
}

/// What follows runs as on another host, with only a copy of the profile.
fn wipe_index(workspace: &Workspace) {
    std::fs::remove_dir_all(workspace.get_path("net/payment-index")).unwrap();
}

fn submit_file(workspace: &Workspace, expected_code: i32, arguments: &str) -> Value {
    let result = workspace.expect_json(expected_code, &format!("{SUBMIT} {arguments}"));
    wipe_index(workspace);
    result
}

/// The lines of a receipts file without their latencies.
pub fn read_positions(workspace: &Workspace, name: &str) -> Vec<String> {
    let receipts = workspace.read_file(name);
    receipts.lines().map(|line| line.rsplit_once(',').unwrap().0.to_owned()).collect()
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
        "jan.csv --key jan --allow-partial --rejected rejected.csv --report report.csv",
    );
    assert_eq!((&partial["paid_now"], &partial["paid_now_amount"]), (&json!(2), &json!("103")));
    let expected_starts = [
        "from,to,amount,reference,linked,source_line,reason,id,source_run",
        "0,99,20,'=cmd(),false,3,unknown_account: account 0 or account 99 does not exist,row-",
        "2,1,4000,,false,5,insufficient_funds: account 2 holds less than 4000,row-",
    ];
    let [stopped, rejected] = ["stopped.csv", "rejected.csv"].map(|name| workspace.read_file(name));
    for text in [&stopped, &rejected] {
        assert!(
            text.lines().zip_eq(expected_starts).all(|(line, start)| line.starts_with(start)),
            "{text}"
        );
    }
    workspace.expect_error(
        2,
        &format!("{submit} --dry-run --report report.csv"),
        "report.csv exists",
    );
    let report = workspace.read_file("report.csv");
    let cells = report.lines().nth(3).unwrap().split(',').collect_vec();
    assert_eq!(cells[..9], ["4", "0", "1", "3", "0004711", "false", "applied", "", "true"]);
    let position = format!("--position {}-{}", cells[10], cells[11]);
    workspace
        .expect_json(0, &format!("request --cluster net --member 0 {position} --receipt receipt"));
    let receipt = workspace
        .expect_json(0, &format!("verify --genesis-root {} receipt", devnet.get_genesis_root()));
    let references =
        receipt["operations"].as_array().unwrap().iter().map(|operation| &operation["reference"]);
    assert_eq!(references.collect_vec(), ["0004711"]);

    workspace
        .expect_json(0, "transfer --cluster net --from 0 --to 2 --amount 12000 --reference top-up");
    workspace.write_file("rejected.csv", rejected.replace("0,99,", "0,1,"));
    let dry_run = submit_file(&workspace, 0, "rejected.csv --dry-run");
    assert_eq!((&dry_run["run"], &dry_run["would_pay_amount"]), (&json!("jan"), &json!("4020")));
    workspace.expect_error(2, &format!("{SUBMIT} rejected.csv --key feb"), "of the run jan");
    assert_eq!(submit_file(&workspace, 0, "rejected.csv")["paid_now_amount"], "4020");
    write_rows("jan.csv", "2,1,4000,\n0,1,3,4711\n0,1,20,=cmd()\n0,1,100,RE-2027-0001\n");
    let rerun = submit_file(&workspace, 0, "jan.csv --key jan");
    assert_eq!((&rerun["paid_now"], &rerun["saved_earlier"]), (&json!(0), &json!(4)));
    for flags in ["", " --key Jan", " --key feb"] {
        workspace.expect_error(
            2,
            &format!("{submit}{flags}"),
            "the run jan paid 4 rows with a total of 4123",
        );
    }
    for (rows, expected) in [
        (
            "0,1,101,RE-2027-0001,\n",
            "line 2 (amount 101) has the payee and reference of a payment of 100",
        ),
        (
            "0,1,1,A,true\n0,1,100,RE-2027-0001,\n",
            "line 3 (amount 100) has the payee and reference of a payment of 100",
        ),
    ] {
        workspace.write_file("changed.csv", format!("from,to,amount,reference,linked\n{rows}"));
        workspace.expect_error(2, &format!("{SUBMIT} changed.csv"), expected);
    }
    assert_eq!(get_balance(&workspace), 4123);

    for (flags, expected) in [("--key feb --repeat", 4), ("--key feb", 0), ("--repeat", 4)] {
        assert_eq!(submit_file(&workspace, 0, &format!("jan.csv {flags}"))["paid_now"], expected);
    }
    workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 9 --reference INV-9");
    write_rows("jan.csv", "0,1,9,inv 9\n0,1,1,INV-10\n");
    let flags = workspace.expect_advice(submit, "pay the others");
    let statuses = submit_file(&workspace, 1, &format!("jan.csv {flags}"))["statuses"].take();
    assert_eq!(statuses, json!({ "applied": 1, "possible_duplicate": 1 }));
    let transfer =
        "transfer --cluster net --from 0 --to 1 --amount 1 --reference INV-10 --key urgent";
    workspace.expect_advice(transfer, "new one");
    for flags in [" --repeat", ""] {
        workspace.expect_json(0, &format!("{transfer}{flags}"));
    }
    assert_eq!(get_balance(&workspace), 3 * 4123 + 11);
    let runs = workspace.expect_json(0, "runs --cluster net --member 0");
    let totals = runs["runs"].as_array().unwrap().iter().map(|run| &run["paid_amount"]);
    assert_eq!(totals.collect_vec(), ["4123", "4123", "4123", "1"]);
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
    let flags = workspace.expect_advice(submit, "retry");
    let runs = ["a", "b"]
        .map(|name| workspace.start_command(&format!("{submit} {flags} --receipts {name}.csv")));
    for mut run in runs {
        assert_eq!(run.expect_json(0)["statuses"], json!({ "applied": ROW_COUNT }));
    }
    let [first, second] = ["a.csv", "b.csv"].map(|name| read_positions(&workspace, name));
    assert_eq!((first, get_balance(&workspace)), (second, ROW_COUNT));

    interrupt_run(" --repeat");
    let flags = workspace.expect_advice(&format!("{submit} --repeat"), "retry");
    assert_ne!(
        submit_file(&workspace, 0, &format!("pay.csv {flags} --repeat"))["saved_earlier"],
        0
    );
    assert_eq!(get_balance(&workspace), 2 * ROW_COUNT);
}

#[test]
fn rerun_of_an_interrupted_transfer_on_another_host_pays_once_and_a_later_one_pays_again() {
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
    wipe_index(&workspace);
    let mut second = start_transfer();
    devnet.restart_validator(&workspace, 2);
    // The ledger orders one of the two requests.
    if second.wait_for_exit() != Some(0) {
        assert!(second.read_log().contains("an equal command was applied"));
        let log = second.read_log();
        let flags = log.split("retry of it, give: ").nth(1).unwrap().lines().next().unwrap();
        assert_eq!(workspace.expect_json(0, &format!("{transfer} {flags}"))["saved_earlier"], true);
    }
    assert_eq!(get_balance(&workspace), 7);
    for mut process in [(); 3].map(|()| workspace.start_command(transfer)) {
        assert_eq!(process.expect_json(0)["saved_earlier"], false);
    }

    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let output = workspace.build_command(transfer).stdout(full_device).output().unwrap();
    let log = String::from_utf8(output.stderr).unwrap();
    assert!(output.status.success() && log.contains("the request is paid"), "{log}");
    wipe_index(&workspace);
    let flags = workspace.expect_advice(transfer, "new one");
    workspace.expect_json(0, &format!("{transfer} {flags}"));
    workspace.expect_json(0, transfer);
    assert_eq!(get_balance(&workspace), 7 * 7);

    // A script that probes a devnet is refused only once.
    wipe_index(&workspace);
    workspace.expect_error(2, transfer, "the next equal command pays");
    workspace.expect_json(0, transfer);
    assert_eq!(get_balance(&workspace), 8 * 7);
}

#[test]
fn file_and_keyed_transfer_of_one_invoice_never_both_exit_with_0() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    for index in 1..=8 {
        workspace
            .write_file("rows.csv", format!("from,to,amount,reference\n0,1,{index},INV-{index}\n"));
        let (balance, workspace) = (get_balance(&workspace), &workspace);
        let commands = [
            format!("{SUBMIT} rows.csv --key run-{index}"),
            format!(
                "transfer --cluster net --from 0 --to 1 --amount {index} --reference INV-{index} \
                 --key key-{index}"
            ),
        ];
        let mut codes = std::thread::scope(|scope| {
            let threads =
                commands.map(|command| scope.spawn(move || workspace.run_command(&command)));
            threads.map(|thread| thread.join().unwrap().code)
        });
        codes.sort_unstable();
        assert_eq!((get_balance(workspace) - balance, codes), (index, [0, 2]));
    }
}
