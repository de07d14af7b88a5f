//! Settlement runs: a CSV file under one key.

use futures_util::future::join_all;
use itertools::Itertools;
use serde_json::{Value, json};

use super::tokens::add_token;
use super::{CREATE, Caller, RUNTIME, retry_call, start_gateway_in};
use crate::harness::{Process, Workspace, lock_machine, wait_until};

const ACCOUNTS: &str = "account,member,balance\n0,0,5000\n1,1,0\n2,0,50\n";
const HEADER: &str = "from,to,amount,reference\n";

#[derive(Debug, PartialEq)]
pub struct RunResponse {
    pub paid_amount: u64,
    rejected_count: usize,
    csv: String,
}

/// Returns the problem document of an error. Repeats the call while the gateway asks for that.
async fn send_run(
    caller: &Caller,
    key: &str,
    query: &str,
    file: &str,
) -> Result<RunResponse, Value> {
    for _ in 0..30 {
        let call = caller.http.post(format!("{}/v1/runs?{query}", caller.url));
        let call = call.bearer_auth(&caller.token).header("idempotency-key", key);
        let response = call.body(file.to_owned()).send().await.unwrap();
        let (status, headers) = (response.status(), response.headers().clone());
        let body = response.text().await.unwrap();
        if status.is_success() {
            assert_eq!(headers["content-type"], "text/csv; charset=utf-8");
            let get_header = |name: &str| headers[name].to_str().unwrap();
            return Ok(RunResponse {
                paid_amount: get_header("paid-amount").parse().unwrap(),
                rejected_count: get_header("rejected-rows").parse().unwrap(),
                csv: body,
            });
        }
        let problem: Value = serde_json::from_str(&body).unwrap();
        if !["result_pending", "request_expired", "overloaded"]
            .iter()
            .any(|code| problem["code"] == *code)
        {
            return Err(problem);
        }
    }
    panic!("the run {key} has no result after 30 attempts");
}

#[track_caller]
pub fn post_run(caller: &Caller, key: &str, query: &str, file: &str) -> RunResponse {
    RUNTIME.block_on(send_run(caller, key, query, file)).unwrap()
}

/// `expected` has the error code and a part of the detail.
#[track_caller]
pub fn expect_refusal(caller: &Caller, key: &str, query: &str, file: &str, expected: [&str; 2]) {
    let problem = RUNTIME.block_on(send_run(caller, key, query, file)).unwrap_err();
    let detail = problem["detail"].as_str().unwrap();
    assert!(problem["code"] == expected[0] && detail.contains(expected[1]), "{problem}");
}

pub fn start_ready_gateway(
    workspace: &Workspace,
    directory: &str,
    flags: &str,
) -> (Process, Caller) {
    let (process, caller) =
        start_gateway_in(workspace, directory, format!("{CREATE} {flags}").trim_end());
    caller.wait_until_ready();
    (process, caller)
}

#[test]
fn run_stops_first_and_its_retry_returns_the_result_on_any_gateway() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (process, first) = start_ready_gateway(&workspace, "a", "");
    let file = &format!("{HEADER}0,1,4000,RE-1\n0,99,20,=cmd()\n0,1,3,0004711\n2,1,51,\"x;@y\"\n");
    for (query, cause) in [
        ("expect_total=4075&allow_partial=true", "sum to 4074, but expect_total is 4075"),
        ("expect_rows=5&allow_partial=true", "has 4 rows, but expect_rows is 5"),
        ("expect_total=4074&expect_rows=4", "line 3: unknown_account"),
        ("", "line 5: insufficient_funds"),
    ] {
        expect_refusal(&first, "jan", query, file, ["invalid_request", cause]);
    }
    expect_refusal(&first, "jan", "expect_totl=1", file, ["malformed", "expect_totl"]);
    let expected_rejected = "from,to,amount,reference,linked,source_line,reason,id,source_run\n\
        0,99,20,'=cmd(),false,3,unknown_account: account 0 or account 99 does not exist,,\n\
        2,1,51,\"x;'@y\",false,5,insufficient_funds: account 2 holds less than 51,,\n";
    assert_eq!(
        post_run(&first, "jan", "dry_run=true&output=rejected", file).csv,
        expected_rejected
    );
    let predicted = post_run(&first, "jan", "dry_run=true", file);
    assert_eq!((predicted.paid_amount, predicted.rejected_count), (0, 2));
    assert_eq!(predicted.csv.lines().nth(1), Some("2,0,1,4000,RE-1,false,would_apply,,false,,,"));
    assert_eq!(first.get_json("/v1/submissions/jan")["code"], "unknown_request");
    assert_eq!(first.get_balance(1), 0);

    let paid = post_run(&first, "jan", "expect_total=4074&expect_rows=4&allow_partial=true", file);
    assert_eq!((paid.paid_amount, paid.rejected_count), (4003, 2));
    let (saved, mut lines) = (first.get_json("/v1/submissions/jan"), paid.csv.lines());
    assert_eq!(
        lines.next(),
        Some("line,from,to,amount,reference,linked,status,reason,paid,time,height,index")
    );
    let expected_starts = [
        "2,0,1,4000,RE-1,false,applied,,true,20",
        "3,0,99,20,'=cmd(),false,unknown_account,account 0 or account 99 does not exist,false,20",
        "4,0,1,3,0004711,false,applied,,true,20",
        "5,2,1,51,\"x;'@y\",false,insufficient_funds,account 2 holds less than 51,false,20",
    ];
    for (row_index, (line, start)) in lines.zip_eq(expected_starts).enumerate() {
        let end = format!("Z,{},{}", saved["height"], saved["results"][row_index]["index"]);
        assert!(line.starts_with(start) && line.ends_with(&end), "{line}");
    }

    // At the current balances, the first row would be rejected too.
    drop(process);
    let (_process, second) = start_ready_gateway(&workspace, "b", "");
    for query in ["allow_partial=true", "", "expect_total=1", "dry_run=true"] {
        assert_eq!(post_run(&second, "jan", query, file), paid, "{query}");
    }
    let rejected = post_run(&second, "jan", "output=rejected", file).csv;
    assert_eq!(rejected, expected_rejected);
    expect_refusal(&second, "jan", "", &file.replace("0,99,", "0,1,"), ["request_conflict", ""]);
    let [corrected, report] =
        [&rejected, &paid.csv].map(|csv| csv.replace("0,99,", "0,1,").replace("2,1,51", "2,1,50"));
    // The corrected report still has the paid rows, and the balance covers that of line 4.
    let expected = ["malformed", "line 2: `status` is applied"];
    expect_refusal(&second, "jan-2", "allow_partial=true", &report, expected);
    let correction = post_run(&second, "jan-2", "expect_total=70", &corrected);
    assert_eq!((correction.paid_amount, second.get_balance(1)), (70, 4073));
    let statement = second.get_json("/v1/accounts/1/statement");
    let references =
        statement["entries"].as_array().unwrap().iter().map(|entry| &entry["reference"]);
    assert_eq!(references.collect_vec(), ["RE-1", "0004711", "=cmd()", "x;@y"]);
    workspace.write_file("jan.csv", file);
    workspace.expect_error(
        2,
        "submit --cluster net --transfers jan.csv --allow-partial",
        "--repeat",
    );
}

#[test]
fn paid_row_is_paid_again_only_with_repeat() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, caller) = start_ready_gateway(&workspace, "a", "");
    let expect_paid_line = |key, file: &str, line_number: usize, height: &Value| {
        let cause = format!("new payments: line {line_number}: paid at height {height}");
        for query in ["", "allow_partial=true", "dry_run=true"] {
            expect_refusal(&caller, key, query, file, ["invalid_request", &cause]);
        }
    };

    // After a partial run, only the applied row of the whole file counts as paid.
    let partial = &format!("{HEADER}2,1,60,RE-1\n0,1,100,RE-2\n");
    let paid = post_run(&caller, "jan", "allow_partial=true", partial);
    assert_eq!((paid.paid_amount, paid.rejected_count), (100, 1));
    assert_eq!(post_run(&caller, "fund", "", &format!("{HEADER}0,2,500,RE-0\n")).paid_amount, 500);
    expect_paid_line("jan-2", partial, 3, &caller.get_json("/v1/submissions/jan")["height"]);
    assert_eq!(post_run(&caller, "jan", "", partial), paid);
    for row in ["2,1,100,RE-2", "0,1,1,RE-2", "0,1,100,re 002"] {
        let height = &caller.get_json("/v1/submissions/jan")["height"];
        expect_paid_line("jan-2", &format!("{HEADER}{row}\n"), 2, height);
    }
    // The last four rows differ from the applied one in the payee, or in the reference and the amount.
    let unpaid =
        format!("{HEADER}2,1,60,RE-1\n2,1,99,RE-20\n0,2,100,RE-2\n0,1,1,RE-21\n0,1,101,RE-3\n");
    assert_eq!(post_run(&caller, "jan-2", "", &unpaid).paid_amount, 361);
    assert_eq!(caller.get_balance(1), 361);

    // The gateway refuses a file that `submit` has paid.
    let submit = "submit --cluster net --transfers feb.csv";
    let file = &format!("{HEADER}0,1,7,4711\n");
    workspace.write_file("feb.csv", file);
    expect_paid_line("feb", file, 2, &workspace.expect_json(0, submit)["height"]);
    assert_eq!(caller.get_balance(1), 368);
    let repeated = post_run(&caller, "feb", "repeat=true", file);
    for query in ["", "repeat=true"] {
        assert_eq!(post_run(&caller, "feb", query, file), repeated);
    }
    assert_eq!((repeated.paid_amount, caller.get_balance(1)), (7, 375));

    // `submit` recognizes every row that the gateway pays, because each has a reference.
    for (rows, query) in [("0,1,9,\n", ""), ("0,1,9,0\n", ""), ("0,1,9,\n", "repeat=true")] {
        let file = format!("{HEADER}0,1,8,RE-4\n{rows}");
        expect_refusal(&caller, "mar", query, &file, ["malformed", "line 3: `reference` is empty"]);
    }
    let file = &format!("{HEADER}0,1,9,RE-5\n");
    assert_eq!(post_run(&caller, "mar", "", file).paid_amount, 9);
    workspace.write_file("mar.csv", file);
    workspace.expect_error(2, "submit --cluster net --transfers mar.csv", "--repeat");
    assert_eq!(caller.get_balance(1), 384);
}

#[test]
fn rewritten_reference_is_refused_and_the_next_invoice_is_not() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let token = add_token(&workspace, "desk --accounts 2");
    let (_process, caller) = start_ready_gateway(&workspace, "a", "--tokens tokens.toml");
    for (amount, (reference, rewritten, next)) in (5..).step_by(2).zip([
        ("INV-17   ", "\"INV-17   \"", "INV-18"),
        ("4711.00", "4711.00", "4712.00"),
        ("0005711", "5711", "0005712"),
        ("2027-02-01", "46419", "2027-02-02"),
    ]) {
        let transfer =
            json!({ "from": 0, "to": 1, "amount": amount.to_string(), "reference": reference });
        caller.post_transfers(&format!("before-{next}"), json!({ "transfers": [transfer] }));
        let [rewritten, file] = [(amount, rewritten), (amount + 1, next)]
            .map(|(amount, cell)| format!("{HEADER}0,1,{amount},{cell}\n"));
        expect_refusal(&caller, next, "", &rewritten, ["invalid_request", "line 2: paid at"]);
        assert_eq!(post_run(&caller, next, "", &file).paid_amount, amount + 1);
    }
    // A token learns nothing about the payments from other accounts.
    let desk = Caller { token, ..caller };
    assert_eq!(post_run(&desk, "own", "", &format!("{HEADER}2,1,5,INV-17\n")).paid_amount, 5);
}

#[test]
fn row_in_flight_under_several_keys_and_gateways_is_paid_once() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let gateways = ["a", "b"].map(|directory| start_ready_gateway(&workspace, directory, ""));
    for round in 1..=5 {
        let send_file = async |index: usize| {
            let amount = 10 * round + index.max(3);
            let (key, file) =
                (format!("{round}-{index}"), format!("{HEADER}0,1,{amount},INV-{amount}\n"));
            send_run(&gateways[index % 2].1, &key, "", &file).await
        };
        let results = RUNTIME.block_on(join_all((0..8).map(send_file)));
        let codes = results.iter().filter_map(|result| Some(&result.as_ref().err()?["code"]));
        assert_eq!(codes.collect_vec(), ["invalid_request"; 3]);
    }
    assert_eq!(gateways.iter().map(|(_, caller)| caller.get_balance(1)).max(), Some(875));
}

#[test]
fn concurrent_runs_finish_after_their_responses_and_pay_each_row_once() {
    const PART_COUNT: usize = 6;
    const ROW_COUNT: usize = 100;
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let gateways = ["a", "b"].map(|directory| start_ready_gateway(&workspace, directory, ""));
    // Each part is posted once under each of three keys, of which two share a gateway.
    let post_and_look_up = async |index: usize| {
        let (caller, key) = (&gateways[index % 2].1, format!("key-{index}"));
        let rows =
            (0..ROW_COUNT).map(|row| format!("0,1,{0},INV-{0}X{row}\n", index / 3 + 1)).join("");
        let call = caller.create_post("/v1/runs?wait_ms=0", &key, format!("{HEADER}{rows}"));
        // A 503 accepts nothing.
        while call.try_clone().unwrap().send().await.unwrap().status() == 503 {}
        retry_call(caller.create_get(&format!("/v1/submissions/{key}"))).await.unwrap()
    };
    let results = RUNTIME.block_on(join_all((0..3 * PART_COUNT).map(post_and_look_up)));
    for part_results in results.chunks(3) {
        let codes = part_results.iter().filter_map(|result| result["code"].as_str());
        assert_eq!(codes.collect_vec(), ["unknown_request"; 2]);
    }
    let balance = gateways.iter().map(|(_, caller)| caller.get_balance(1)).max();
    assert_eq!(balance, Some(((1..=PART_COUNT).sum::<usize>() * ROW_COUNT) as u64));
}

#[test]
fn row_with_a_paid_id_and_another_reference_is_not_paid_again() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, caller) = start_ready_gateway(&workspace, "a", "");
    let [first, second] = ["INV-17", "Grid fee"]
        .map(|reference| format!("from,to,amount,reference,id\n0,1,5,{reference},A-1\n"));
    assert_eq!(post_run(&caller, "first", "", &first).paid_amount, 5);
    _ = RUNTIME.block_on(send_run(&caller, "second", "", &second));
    assert_eq!(caller.get_balance(1), 5, "the row with id A-1 was paid twice");
}

#[test]
fn row_in_flight_in_submit_and_under_a_key_is_paid_once() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, caller) = start_ready_gateway(&workspace, "a", "");
    for round in 1..=20 {
        let file = format!("{HEADER}0,1,{round},INV-{round}\n");
        workspace.write_file("rows.csv", &file);
        let mut submit = workspace.start_command("submit --cluster net --transfers rows.csv");
        wait_until("the run is checked", || submit.read_log().contains("paying the run"));
        _ = RUNTIME.block_on(send_run(&caller, &format!("key-{round}"), "", &file));
        submit.wait_for_exit();
    }
    assert_eq!(workspace.expect_json(0, "balance --cluster net --account 1")["balance"], "210");
}

#[test]
fn search_for_paid_rows_reads_every_page_of_a_reference() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let (_process, caller) = start_ready_gateway(&workspace, "a", "");
    let last_row = "0,1,2,fee\n";
    let file = format!("{HEADER}{}{last_row}", "0,1,1,fee\n".repeat(1023));
    assert_eq!(post_run(&caller, "first", "", &file).paid_amount, 1025);
    let expected = ["invalid_request", "line 2: paid at height"];
    expect_refusal(&caller, "second", "", &format!("{HEADER}{last_row}"), expected);
}

#[test]
fn run_keeps_to_the_limits_of_its_file_and_its_token() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    // More payees than a prediction reads one by one.
    let payees = (3..1027).map(|account| format!("{account},1,0\n")).join("");
    workspace.write_file("accounts.csv", format!("{ACCOUNTS}{payees}"));
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let tokens =
        ["desk --accounts 0 --max-call-amount 50 --max-daily-amount 70", "audit --read-only"]
            .map(|arguments| add_token(&workspace, arguments));
    let (process, owner) = start_ready_gateway(&workspace, "a", "--tokens tokens.toml");
    let [desk, reader] = tokens.map(|token| Caller { token, ..owner.clone() });

    let rows = (3..1027).map(|to| format!("0,{to},1,{}{to:04}\n", "𝄞".repeat(31))).join("");
    let largest = format!("{HEADER}{rows}");
    for (file, expected) in [
        (format!("{largest}0,1,1,\n"), ["malformed", "1025 rows, but the limit is 1024"]),
        (format!("{HEADER}0,1,x,\n"), ["malformed", "line 2"]),
        ("from,to,amount,cost_center\n0,1,x,7\n".to_owned(), ["malformed", "line 2"]),
        ("from,to,amount,source_run\n0,1,5,jan@3\n".to_owned(), ["malformed", "the run jan"]),
        (largest.replace("0,1026,", "0,1027,"), ["invalid_request", "line 1025: unknown_account"]),
    ] {
        expect_refusal(&owner, "run", "", &file, expected);
    }
    assert_eq!(post_run(&owner, "run", "expect_rows=1024", &largest).paid_amount, 1024);
    expect_refusal(&owner, "again", "", &largest, ["invalid_request", "1024 lines"]);
    assert!(!process.read_log().contains("cost_center"));

    let file = &format!("{HEADER}0,1,30,A\n0,1,20,B\n");
    expect_refusal(&reader, "run", "", file, ["forbidden", "read-only"]);
    for query in ["", "dry_run=true", "allow_partial=true"] {
        let [foreign, large] = ["2,1,51,C\n", "0,1,51,C\n"].map(|row| format!("{HEADER}{row}"));
        expect_refusal(&desk, "run", query, &foreign, ["forbidden", "lacks an account"]);
        expect_refusal(&desk, "run", query, &large, ["limit_exceeded", "per call"]);
    }
    // The refusal does not reveal a payment from an account outside the token's scope.
    let foreign = &format!("{HEADER}2,0,1,D\n");
    assert_eq!(post_run(&owner, "foreign", "", foreign).paid_amount, 1);
    expect_refusal(&desk, "run", "", foreign, ["forbidden", "lacks an account"]);
    let paid = post_run(&desk, "run", "", file);
    expect_refusal(&desk, "next", "repeat=true", file, ["limit_exceeded", "daily limit of 70"]);
    assert_eq!(post_run(&desk, "run", "", file), paid);
    assert_eq!((paid.paid_amount, owner.get_balance(1)), (50, 50));

    let log = workspace.read_file("tokens.toml.log");
    let lines = log.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
    let (result, call) = lines.rev().next_tuple().unwrap();
    assert_eq!(
        [&call["token"], &call["key"], &call["transfers"][1]["reference"], &result["event"]],
        ["desk", "run", "B", "saved"]
    );
}

#[test]
fn run_that_another_gateway_pays_during_the_check_is_not_reported_as_rejected() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let [(_first_process, first), (_second_process, second)] =
        ["a", "b"].map(|directory| start_ready_gateway(&workspace, directory, ""));
    for round in 0..10 {
        // Each run empties the account that it debits.
        let (from, to) = if round % 2 == 0 { (2, 0) } else { (0, 2) };
        let amount = if round == 0 { 50 } else { 5050 };
        let key = format!("run-{round}");
        let file = format!("from,to,amount,reference,id\n{from},{to},{amount},{key},run_{round}\n");
        let repeat_until_paid = async |caller, query| loop {
            let response = send_run(caller, &key, query, &file).await.unwrap();
            assert_eq!(response.rejected_count, 0, "{response:?}");
            if response.paid_amount == amount {
                break response;
            }
        };
        // These queue between the look-up of the key and the read of the balances.
        let calls = [(&second, "dry_run=true"); 128].into_iter().chain([(&first, ""); 2]);
        let calls = calls.map(|(caller, query)| repeat_until_paid(caller, query));
        assert!(RUNTIME.block_on(join_all(calls)).iter().all_equal());
    }
    assert_eq!([0, 2].map(|account| first.get_balance(account)), [0, 5050]);
}
