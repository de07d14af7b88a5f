//! The commands that pay, and `request`, after a failed link, a lying validator or a failed write.

mod closed_payee;
mod concurrent;
pub mod duplicates;
mod file_layout;
mod proxy;
mod rejected_file;

use std::fs::File;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Instant;

use serde_json::Value;
use silverbrook_runs::{ControlTotals, PaymentFile};
use silverbrook_types::SignedRequest;
use silverbrook_types::limits::KEY_WINDOW_MS;

use self::proxy::write_proxy_profile;
use crate::epochs::apply_change;
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

const INVOICE: &str = "from,to,amount,reference\n0,1,650,INV-18\n";
const SUBMIT: &str = "submit --cluster net --transfers rows.csv";
const TRANSFER: &str = "transfer --profile proxy.toml --from 0 --to 1 --amount 650";

fn start_devnet(workspace: &Workspace) -> Devnet {
    workspace
        .write_file("accounts.csv", "account,member,balance\n0,0,9000\n1,1,0\n2,2,9000\n3,3,0\n");
    workspace.write_file("rows.csv", INVOICE);
    workspace.start_devnet("--accounts-file accounts.csv")
}

fn get_payee_balance(workspace: &Workspace) -> Value {
    workspace.expect_json(0, "balance --cluster net --account 1")["balance"].take()
}

/// Makes the ledger certify the present time.
fn advance_ledger(workspace: &Workspace) {
    workspace.expect_json(0, "transfer --cluster net --from 2 --to 3 --amount 1");
}

#[test]
fn new_host_finds_a_keyed_transfer_and_pays_without_reading_the_lane_keys() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 650 --key first");
    let read_counts =
        Arc::new(["lanes/keys", "lanes/rows"].map(|path| (path, AtomicUsize::new(0))));
    let counts = read_counts.clone();
    write_proxy_profile(&workspace, &devnet, 4, move |chunk| {
        for (path, count) in &*counts {
            count
                .fetch_add(String::from_utf8_lossy(chunk).matches(path).count(), Ordering::Relaxed);
        }
        true
    });
    let submit = "submit --profile proxy.toml --transfers rows.csv";
    workspace.expect_error(2, submit, "nothing was paid now");
    workspace.write_file("rows.csv", "from,to,amount,reference\n0,1,7,INV-19\n0,1,8,INV-20\n");
    workspace.expect_json(0, submit);
    workspace.expect_json(0, &format!("{TRANSFER} --reference INV-21"));
    assert_eq!(get_payee_balance(&workspace), "1315");
    assert_eq!(
        read_counts.each_ref().map(|(_, count)| count.load(Ordering::Relaxed) > 0),
        [false, true]
    );
}

#[test]
fn new_host_finds_the_commands_on_both_sides_of_the_seal_of_rules_2() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --rules-version 1");
    let transfer = "transfer --cluster net --from 0 --to 1 --amount";
    workspace.expect_json(0, &format!("{transfer} 5 --key before"));
    apply_change(&workspace, "--rules-version 2");
    workspace.expect_json(0, &format!("{transfer} 6 --key after"));
    write_proxy_profile(&workspace, &devnet, 0, |_| true);
    for (amount, expected_code) in [(5, 2), (6, 2), (7, 0)] {
        workspace.write_file("rows.csv", format!("from,to,amount\n0,1,{amount}\n"));
        let output = workspace.run_command("submit --profile proxy.toml --transfers rows.csv");
        assert_eq!(output.code, expected_code, "{amount}: {}", output.stderr);
    }
}

#[test]
fn expired_key_is_checked_against_the_payments_since() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    write_proxy_profile(&workspace, &devnet, 4, |chunk| !chunk.starts_with(b"POST "));
    let transfer = format!("{TRANSFER} --reference INV-18 --key trade-18");
    wait_until("an attempt expires", || {
        let mut process = workspace.start_command(&format!("{transfer} --timeout 8"));
        while !process.read_log().contains("\"status\"") {
            advance_ledger(&workspace);
        }
        process.expect_json(1)["status"] == "expired"
    });
    write_proxy_profile(&workspace, &devnet, 0, |_| true);
    workspace.expect_json(0, SUBMIT);
    workspace.expect_error(2, &transfer, "resembles an earlier payment");
    assert_eq!(get_payee_balance(&workspace), "650");
}

#[test]
fn transfer_that_is_killed_after_it_printed_its_result_is_not_repeated() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, path) = (start_devnet(&workspace), workspace.get_path("result.json"));
    let output = File::create(&path).unwrap();
    write_proxy_profile(&workspace, &devnet, 4, move |_| {
        path.metadata().is_ok_and(|it| it.len() == 0)
    });
    let mut command = workspace.build_command(&format!("{TRANSFER} --timeout 300"));
    let mut child = command.stdout(output).spawn().unwrap();
    wait_until("the result is printed", || workspace.read_file("result.json").contains("applied"));
    advance_ledger(&workspace);
    child.kill().unwrap();
    assert!(!child.wait().unwrap().success());
    write_proxy_profile(&workspace, &devnet, 0, |_| true);
    workspace.expect_error(2, TRANSFER, "an equal command was applied");
}

/// Pays a transfer under a later signature than its first. Returns the result and the first `signed_request`.
fn pay_under_later_signature(workspace: &Workspace, devnet: &Devnet) -> (Value, String) {
    let is_open = Arc::new(AtomicBool::new(false));
    let accepts_submissions = is_open.clone();
    write_proxy_profile(workspace, devnet, 4, move |chunk| {
        accepts_submissions.load(Ordering::Relaxed) || !chunk.starts_with(b"POST ")
    });
    let mut process = workspace.start_command(&format!("{TRANSFER} --timeout 40"));
    wait_until("the request is signed", || process.read_log().contains("signed_request"));
    // Its checked height is that of genesis, and leaves the key window once height 1 does.
    advance_ledger(workspace);
    let start = Instant::now();
    while start.elapsed().as_millis() <= KEY_WINDOW_MS.into() {
        advance_ledger(workspace);
    }
    advance_ledger(workspace);
    is_open.store(true, Ordering::Relaxed);
    let (saved, log) = (process.expect_json(0), process.read_log());
    let signed = log.split("signed_request=").nth(1).unwrap().split_whitespace().next().unwrap();
    (saved, signed.to_owned())
}

#[test]
fn first_id_of_a_request_returns_the_result_of_its_later_signature() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    let (_, signed) = pay_under_later_signature(&workspace, &devnet);
    let signed: SignedRequest = borsh::from_slice(&hex::decode(signed).unwrap()).unwrap();
    let request = format!("request --cluster net --member 0 --id {}", signed.request.key.id);
    let result: Value = workspace.run_command(&request).stdout.parse().unwrap();
    assert!(result["status"] == "saved", "the first id has the status {}", result["status"]);
}

#[test]
fn resubmitted_request_returns_the_result_of_its_later_signature() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    let (saved, signed) = pay_under_later_signature(&workspace, &devnet);
    let result = workspace.expect_json(0, &format!("request --cluster net --resubmit {signed}"));
    assert_eq!((&result["status"], &result["height"]), (&"saved".into(), &saved["height"]));
}

#[test]
fn request_by_id_is_complete_although_its_validator_omits_a_call_or_is_down() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let (devnet, omission_count) = (start_devnet(&workspace), Arc::new(AtomicUsize::new(0)));
    workspace.write_file("rows.csv", format!("{INVOICE}0,1,99999,INV-19\n"));
    workspace.expect_json(1, &format!("{SUBMIT} --allow-partial"));
    let feed = workspace.run_command("feed --cluster net --member 0").stdout;
    let entry: Value = feed.lines().next().unwrap().parse().unwrap();
    let counter = omission_count.clone();
    write_proxy_profile(&workspace, &devnet, 1, move |chunk| {
        let start = chunk.iter().position(|&byte| byte == b'{').unwrap_or_default();
        if let Ok(mut record) = serde_json::from_slice::<Value>(&chunk[start..])
            && let Some(Value::Array(operations)) = record.get_mut("operations")
        {
            operations.pop();
            let padded = format!("{:1$}", record.to_string(), chunk.len() - start);
            chunk[start..].copy_from_slice(padded.as_bytes());
            counter.fetch_add(1, Ordering::Relaxed);
        }
        true
    });
    let request =
        format!("request --profile proxy.toml --id {}", entry["request_id"].as_str().unwrap());
    let check_result = || {
        let result = workspace.expect_json(0, &request);
        assert_eq!(result["operations"].as_array().unwrap().len(), 2);
        assert_eq!(result["all_applied"], false);
    };
    wait_until("the validator has omitted a call", || {
        check_result();
        omission_count.load(Ordering::Relaxed) > 0
    });
    devnet.kill_validators(&[0]);
    check_result();
}

#[test]
fn command_without_a_key_prints_one_under_which_any_host_retries_it() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_devnet(&workspace);
    for command in ["open-account", "transfer --from 0 --to 1 --amount 650"] {
        write_proxy_profile(&workspace, &devnet, 4, |chunk| !chunk.starts_with(b"POST "));
        let log =
            workspace.run_command(&format!("{command} --profile proxy.toml --timeout 2")).stderr;
        let flag = log.split("to retry this command, add ").nth(1).expect(&log).lines().next();
        let retry = format!("{command} --cluster net --member 0 {}", flag.unwrap());
        for expected in [false, true] {
            assert_eq!(workspace.expect_json(0, &retry)["saved_earlier"], expected);
        }
    }
    let first = workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 7");
    let retry = format!("--from 0 --to 1 --amount 7 --key {}", first["key"].as_str().unwrap());
    write_proxy_profile(&workspace, &devnet, 0, |_| true);
    let second = workspace.expect_json(0, &format!("transfer --profile proxy.toml {retry}"));
    assert_eq!(
        (&second["height"], get_payee_balance(&workspace)),
        (&first["height"], "657".into())
    );
}

#[test]
fn title_with_a_numbered_name_a_date_and_a_total_is_skipped_with_a_control_total() {
    let text = b"Run 12;09.01.2027;1700\nfrom;to;amount;reference\n0;1;1700;Fee\n";
    for row_count in [None, Some(1), Some(2)] {
        let file = PaymentFile::parse(text, ControlTotals { amount: None, row_count });
        assert_eq!(file.is_ok(), row_count == Some(1));
    }
}

#[test]
fn dry_run_fails_if_an_output_is_not_written() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = start_devnet(&workspace);
    let dry_run = format!("{SUBMIT} --dry-run");
    workspace.expect_error(1, &format!("{dry_run} --report /dev/full"), "No space left");
    let full_device = File::options().write(true).open("/dev/full").unwrap();
    let output = workspace.build_command(&dry_run).stdout(full_device).output().unwrap();
    assert_eq!(output.status.code(), Some(1));
}

#[test]
fn receipt_of_another_member_with_the_same_key_is_not_replaced() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = start_devnet(&workspace);
    let transfer = "transfer --cluster net --to 1 --amount 5 --key order-1 --receipt order.receipt";
    workspace.expect_json(0, &format!("{transfer} --from 0"));
    workspace.expect_error(2, &format!("{transfer} --from 2"), "order.receipt exists");
    assert_eq!(workspace.expect_json(0, &format!("{transfer} --from 0"))["saved_earlier"], true);
}
