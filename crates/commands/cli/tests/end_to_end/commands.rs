//! Every command on a healthy devnet.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

const ACCOUNTS: &str = "\u{feff}Opening balances\r\nAccount;Member;Balance\r\n0;0;100\r\n1;1;100\r\n\r\n3;3;0\r\n2;2;100\r\n4;0;0\r\n";

#[test]
fn demo_ends_with_a_valid_audit() {
    let _machine = lock_machine();
    let result = Workspace::new().expect_json(0, "demo");
    assert_eq!((&result["valid"], &result["total_supply"]), (&json!(true), &json!("4000")));
    assert!(result["height"].as_u64().unwrap() >= 4);
}

#[test]
fn member_and_auditor_commands_agree_on_one_ledger() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let mut devnet = workspace.start_devnet("--accounts-file accounts.csv --account-quota 1");
    workspace.expect_error(1, "devnet --dir net", "already running");
    assert_eq!(workspace.expect_json(0, "status --cluster net --all")["ready"], 4);
    assert_eq!(workspace.expect_json(0, "status --cluster net --validator 2")["validator"], 2);

    check_transfers(&workspace, &devnet);
    check_rejections(&workspace);
    check_opened_account(&workspace);
    let state = workspace.expect_json(
        0,
        "balances --cluster net --validator 3 --min-height 1 --output balances.csv",
    );
    assert_eq!(
        workspace.read_file("balances.csv"),
        "account,balance\n0,70\n1,130\n2,90\n3,1\n4,4\n5,5\n"
    );
    check_history(&workspace);
    check_audit(&workspace, &devnet, &state);

    devnet.process.send_signal(Signal::INT);
    assert_eq!(devnet.process.wait_for_exit(), Some(0));
    assert!((0..4).all(|index| !devnet.is_running(index)));
}

fn check_transfers(workspace: &Workspace, devnet: &Devnet) {
    let output = workspace.run_command(
        "transfer --cluster net --from 0 --to 1 --amount 30 --reference 77 --receipt receipt",
    );
    let first: Value = serde_json::from_str(&output.stdout).expect(&output.stderr);
    assert_eq!((output.code, &first["status"], &first["index"]), (0, &json!("applied"), &json!(0)));

    let signed_request =
        output.stderr.split_once("signed_request=").unwrap().1.lines().next().unwrap();
    let duplicate =
        workspace.expect_json(0, &format!("request --cluster net --resubmit {signed_request}"));
    assert_eq!(duplicate["height"], first["height"]);
    let id = first["request_id"].as_str().unwrap();
    assert_eq!(
        workspace.expect_json(0, &format!("request --cluster net --member 0 --id {id}")),
        duplicate
    );
    assert_eq!(
        workspace.expect_json(1, &format!("request --cluster net --member 1 --id {id}"))["status"],
        "unknown"
    );

    let balance =
        workspace.expect_json(0, "balance --cluster net --account 1 --validator 2 --proof proof");
    assert_eq!((&balance["account"], &balance["balance"]), (&json!(1), &json!("130")));
    let verify = format!("verify --genesis-root {}", devnet.get_genesis_root());
    assert_eq!(workspace.expect_json(0, &format!("{verify} proof"))["balance"], "130");
    let operation = &workspace.expect_json(0, &format!("{verify} receipt"))["operations"][0];
    assert_eq!((&operation["amount"], &operation["reference"]), (&json!("30"), &json!("77")));
    let other_ledger = format!("verify --genesis-root {} receipt", "0".repeat(64));
    assert_eq!(workspace.expect_json(1, &other_ledger)["valid"], false);

    let linked =
        workspace.expect_json(0, "transfer --cluster net --from 2 --to 3 --amount 6 --link 2:4:4");
    assert_eq!(linked["outcomes"], json!(["applied", "applied"]));
}

fn check_rejections(workspace: &Workspace) {
    for (arguments, expected) in [
        ("--from 0 --to 1 --amount 0", "invalid"),
        ("--from 99 --to 1 --amount 1", "unknown_account"),
        ("--from 0 --to 1 --amount 1 --member 1", "not_owner"),
        ("--from 0 --to 1 --amount 1 --link 0:2:70", "insufficient_funds"),
    ] {
        let result = workspace.expect_json(1, &format!("transfer --cluster net {arguments}"));
        assert_eq!(result["status"], expected);
    }
    workspace.expect_error(1, "balance --cluster net --account 99", "account 99 does not exist");
    workspace.expect_error(
        1,
        "balance --cluster net --account 0 --min-height 9999 --timeout 0.2",
        "no verified response",
    );
}

fn check_opened_account(workspace: &Workspace) {
    assert_eq!(workspace.expect_json(0, "open-account --cluster net --member 3")["account"], 5);
    assert_eq!(
        workspace.expect_json(1, "open-account --cluster net --member 3")["status"],
        "quota_exceeded"
    );
    workspace.expect_json(0, "transfer --cluster net --from 3 --to 5 --amount 6");
    assert_eq!(
        workspace.expect_json(0, "transfer --cluster net --from 5 --to 3 --amount 1")["member"],
        3
    );
}

fn check_history(workspace: &Workspace) {
    let summary = workspace
        .expect_json(0, "statement --cluster net --account 3 --format csv --output statement.csv");
    assert_eq!(
        (&summary["opening_balance"], &summary["closing_balance"]),
        (&json!("0"), &json!("1"))
    );
    let statement = workspace.read_file("statement.csv");
    let balances: Vec<_> = statement.lines().filter_map(|line| line.rsplit(',').next()).collect();
    assert_eq!(balances, ["balance", "6", "0", "1"]);

    let read_feed = |cursor: &str| -> Vec<Value> {
        let output =
            workspace.run_command(&format!("feed --cluster net --member 3 --cursor {cursor}"));
        assert_eq!(output.code, 0, "{}", output.stderr);
        let lines = output.stdout.lines().map(|line| serde_json::from_str::<Value>(line).unwrap());
        lines.filter(|line| line.get("amount").is_some()).collect()
    };
    let entries = read_feed("0-0");
    assert_eq!((&entries[0]["from"], &entries[0]["is_incoming"]), (&json!(2), &json!(true)));
    assert_eq!(read_feed(entries[0]["next_cursor"].as_str().unwrap()), entries[1..]);
    assert_eq!(entries[entries.len() - 1]["from"], 5);
}

fn check_audit(workspace: &Workspace, devnet: &Devnet, state: &Value) {
    let (url, height) = (devnet.get_field(1, "api_url"), &state["height"]);
    let export =
        format!("export-proof --url {url} --output bundle --min-height {height} --timeout 300");
    let exported = workspace.expect_json(0, &export);
    let mut bundle = std::fs::read(workspace.get_path("bundle")).unwrap();
    assert_eq!(exported["bytes"], bundle.len());

    let audit = format!("audit --genesis-root {}", devnet.get_genesis_root());
    for source in ["--bundle bundle".to_owned(), format!("--url {url}")] {
        let report = workspace.expect_json(0, &format!("{audit} {source}"));
        assert_eq!((&report["valid"], &report["total_supply"]), (&json!(true), &json!("300")));
        assert_eq!(report["state_root"], state["state_root"]);
    }
    let other_ledger = format!("audit --genesis-root {} --bundle bundle", "0".repeat(64));
    assert_eq!(workspace.expect_json(1, &other_ledger)["valid"], false);
    let middle = bundle.len() / 2;
    bundle[middle] ^= 1;
    for damaged in [&bundle[..], &bundle[..middle], &[]] {
        workspace.write_file("damaged", damaged);
        assert_eq!(workspace.expect_json(1, &format!("{audit} --bundle damaged"))["valid"], false);
    }

    let follower = workspace.start_command(&format!("{audit} --follow --interval 0.1 --url {url}"));
    wait_until("the follower audits the first bundle", || {
        follower.read_log().contains("\"valid\":true")
    });
    workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 1");
    wait_until("the follower links a later bundle", || {
        follower.read_log().contains("\"linked\":true")
    });
}

#[test]
fn bench_results_match_a_replay_also_when_split_by_member() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 1000");
    let load = "--cluster net --rate 200 --duration 1 --rejection-share 0.2 --dominant-share 0.5";
    let parts = [("0-0", "a.csv"), ("1-3", "b.csv")].map(|(members, file)| {
        workspace.start_command(&format!("bench {load} --members {members} --receipts {file}"))
    });
    let saved_count: u64 =
        parts.map(|mut part| part.expect_json(0)["saved"].as_u64().unwrap()).iter().sum();
    assert_eq!(saved_count, 200);
    let merged = workspace
        .expect_json(0, &format!("replay {load} --timeline timeline.csv --receipts a.csv b.csv"));
    assert_eq!((&merged["saved"], &merged["verified"]), (&json!(200), &json!(true)));
    assert!(
        workspace
            .read_file("timeline.csv")
            .starts_with("second,submitted,saved,p50_ms,p99_ms,max_ms\n0,200,")
    );
    workspace.expect_error(
        2,
        &format!("replay {load} --receipts a.csv"),
        "no receipts file holds row",
    );
    workspace.write_file("b.csv", workspace.read_file("b.csv").replacen("applied", "invalid", 1));
    workspace.expect_error(
        1,
        &format!("replay {load} --receipts a.csv b.csv"),
        "but the replay gives applied",
    );

    let rows = "0,1,2,5\n0,1,2,5\n10,3,3,1\n10,4294967295,1,1\n20,2,1,18446744073709551615\n";
    workspace.write_file("transfers.csv", format!("offset_ms,from,to,amount\n{rows}"));
    let bench = "bench --cluster net --transfers transfers.csv --receipts receipts.csv --verify --read-rate 500";
    let result = workspace.expect_json(0, bench);
    assert_eq!(
        (&result["submitted"], &result["reads"], &result["failed_reads"]),
        (&json!(5), &json!(10), &json!(0))
    );
    for key in ["saved_per_second", "p50_ms", "p99_ms", "max_ms", "worst_member_p99_ms", "height"] {
        assert!(result[key].as_f64().unwrap() > 0.0, "{key}");
    }
    let receipts = workspace.read_file("receipts.csv");
    let statuses: Vec<_> = receipts.lines().filter_map(|line| line.split(',').nth(1)).collect();
    assert_eq!(
        statuses,
        ["status", "applied", "applied", "invalid", "unknown_account", "insufficient_funds"]
    );
}

#[test]
fn excess_of_single_requests_is_refused_and_never_executes() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 1000");
    // The whole schedule is due before the first receipt, and exceeds the members' first windows.
    let load = "--rate 3000000 --duration 0.02 --unbatched --max-queue-delay 0.001";
    let result = workspace.expect_json(0, &format!("bench --cluster net {load} --verify"));
    let [saved_count, refused_count] =
        [&result["saved"], &result["statuses"]["refused"]].map(|count| count.as_u64().unwrap());
    assert!(saved_count > 0 && refused_count > 0, "{result}");
    assert_eq!((saved_count + refused_count, &result["verified"]), (60_000, &json!(true)));
}

#[test]
fn completions_name_the_commands() {
    let output = Workspace::new().run_command("completions bash");
    assert!(output.code == 0 && output.stdout.contains("export-proof"));
}
