//! No batch after a call's deadline executes it, through the gateway, the commands or the client library.

use std::time::Duration;

use futures_util::future::try_join_all;
use jiff::Timestamp;
use rustix::process::Signal;
use serde_json::{Value, json};
use silverbrook_cli_support::cluster_directory::ClusterDirectory;
use silverbrook_cli_support::session::Session;
use silverbrook_client::{Batcher, BatcherConfig, Completion};
use silverbrook_types::{AccountId, Amount, MemberIndex, Operation, Transfer};

use super::runs::{expect_refusal, start_ready_gateway};
use super::tokens::add_token;
use super::{Caller, RUNTIME, create_body, retry_call};
use crate::harness::{Workspace, lock_machine, wait_until};

const TRANSFER: &str = "transfer --cluster net --from 0 --to 1";
const ACCOUNTS: &str = "account,member,balance\n0,0,100000\n1,1,0\n";

pub fn compute_deadline(offset_ms: i64) -> Timestamp {
    Timestamp::from_millisecond(Timestamp::now().as_millisecond() + offset_ms).unwrap()
}

pub fn create_timed_body(amount: u64, deadline: Timestamp) -> Value {
    let mut body = create_body(0, 1, amount);
    body["deadline"] = json!(deadline);
    body
}

#[track_caller]
pub fn assert_deadline_passed(response: &Value) {
    assert!(response["status"] == 409 && response["code"] == "deadline_passed", "{response}");
}

#[test]
fn call_that_an_outage_delays_past_its_deadline_never_executes() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    workspace.write_file("rows.csv", "from,to,amount\n0,1,8\n");
    let devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let [(_first, first), (_second, second)] =
        ["a", "b"].map(|directory| start_ready_gateway(&workspace, directory, ""));
    let paid_body = create_timed_body(1, compute_deadline(30_000));
    assert_eq!(first.post_transfers("paid", paid_body)["results"][0]["status"], "applied");

    // Without a leader's quorum, no batch is ordered.
    (1..4).for_each(|index| devnet.send_signal(index, Signal::STOP));
    // A batch that the leader proposes before the deadline may be finalized after the outage.
    first.post_once("/v1/transfers?wait_ms=1000", "blocking", create_body(0, 1, 1000));
    devnet.send_signal(0, Signal::STOP);
    let deadline = compute_deadline(2000);
    let body = create_timed_body(2, deadline);
    for (key, body) in [("bid", body.clone()), ("plain", create_body(0, 1, 100))] {
        assert_eq!(
            first.post_once("/v1/transfers?wait_ms=200", key, body)["code"],
            "result_pending"
        );
    }
    let flags = format!("--deadline {deadline} --timeout 120");
    let mut commands = [
        format!("{TRANSFER} --amount 4 {flags}"),
        format!("{TRANSFER} --amount 16 --key command {flags}"),
        format!("submit --cluster net --transfers rows.csv {flags}"),
    ]
    .map(|command| workspace.start_command(&command));
    wait_until("the deadline has passed", || compute_deadline(-500) > deadline);
    assert_eq!(
        first.post_once("/v1/transfers?wait_ms=200", "bid", &body)["code"],
        "result_pending"
    );
    (0..4).for_each(|index| devnet.send_signal(index, Signal::CONT));

    assert_deadline_passed(&first.post_transfers("bid", &body));
    assert_deadline_passed(&second.post_transfers("bid", &body));
    assert_deadline_passed(&first.get_json("/v1/submissions/bid"));
    let results = commands.each_mut().map(|command| command.expect_json(1));
    assert!(results[..2].iter().all(|result| result["status"] == "deadline_passed"), "{results:?}");
    assert!(commands[2].read_log().contains("--deadline has passed"));
    for (key, amount) in [("blocking", 1000), ("plain", 100)] {
        assert_eq!(
            first.post_transfers(key, create_body(0, 1, amount))["results"][0]["status"],
            "applied"
        );
    }
    assert_eq!(second.get_balance(1), 1101);

    // A paid key keeps its result, and so does one that has missed its deadline.
    assert_eq!(
        second.post_transfers("paid", create_timed_body(1, deadline))["results"][0]["status"],
        "applied"
    );
    let later = create_timed_body(2, compute_deadline(30_000));
    assert_deadline_passed(&second.post_transfers("bid", later));
    assert_deadline_passed(&second.post_transfers("command", create_body(0, 1, 16)));
    for (amount, key) in [(2, "bid"), (4, results[0]["key"].as_str().unwrap())] {
        let result = workspace.expect_json(1, &format!("{TRANSFER} --amount {amount} --key {key}"));
        assert_eq!(result["status"], "deadline_passed");
    }
    assert_eq!(first.get_balance(1), 1101);
}

#[test]
fn overdue_call_is_refused_on_an_idle_ledger() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let token = add_token(&workspace, "desk --max-daily-amount 50");
    let (_process, owner) = start_ready_gateway(&workspace, "data", "--tokens tokens.toml");
    let desk = Caller { token, ..owner.clone() };
    for (key, caller) in [("a", &owner), ("b", &desk)] {
        assert_deadline_passed(
            &caller.post_transfers(key, create_timed_body(1, compute_deadline(-1))),
        );
        let (query, file) =
            (format!("deadline={}", compute_deadline(-1)), "from,to,amount,reference\n0,1,3,A\n");
        expect_refusal(caller, key, &query, file, ["deadline_passed", "deadline"]);
    }
    for (key, caller, other) in [("a", &owner, &desk), ("b", &desk, &owner)] {
        let path = format!("/v1/submissions/{key}");
        assert_deadline_passed(&caller.get_json(&path));
        // The missed deadline says nothing about another token's call with that key.
        assert_eq!(other.get_json(&path)["code"], "unknown_request");
    }
    let (deadline, expires_at) = (compute_deadline(-1), compute_deadline(600_000));
    let grant = json!({ "account": 0, "grantee": 1, "is_locked": true, "expires_at": expires_at, "deadline": deadline });
    assert_deadline_passed(&owner.post_json("/v1/grants", "grant", grant));
    for deadline in [json!("2027-01-31T12:00:00"), json!("soon"), json!(1_800_000_000)] {
        let body = json!({ "transfers": create_body(0, 1, 1)["transfers"], "deadline": deadline });
        assert_eq!(owner.post_transfers("c", body)["code"], "malformed");
    }
    for flags in ["", " --key d"] {
        let command = format!("{TRANSFER} --amount 1 --deadline {}{flags}", compute_deadline(-1));
        assert_eq!(workspace.expect_json(1, &command)["status"], "deadline_passed");
    }
    assert_eq!(owner.get_balance(1), 0);
    let body = create_timed_body(5, compute_deadline(30_000));
    assert_deadline_passed(&desk.post_transfers("b", &body));
    assert_eq!(desk.post_transfers("a", body)["results"][0]["status"], "applied");
    let command = format!("{TRANSFER} --amount 2 --deadline {}", compute_deadline(30_000));
    workspace.expect_json(0, &command);
    assert_eq!(owner.get_balance(1), 7);
}

#[test]
fn each_racing_call_is_saved_by_its_deadline_or_never() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("accounts.csv", ACCOUNTS);
    let _devnet = workspace.start_devnet("--accounts-file accounts.csv");
    let gateways = ["a", "b"].map(|directory| start_ready_gateway(&workspace, directory, ""));
    let session =
        Session::open_cluster(&ClusterDirectory::create(&workspace.get_path("net")).unwrap())
            .unwrap();
    let signer = session.load_signer(Some(MemberIndex(0))).unwrap();
    let batcher = RUNTIME.block_on(async {
        Batcher::new(&session.client, signer, BatcherConfig::default()).unwrap()
    });
    let offsets_ms = [-50, 0, 2, 10, 30, 60, 120, 250, 500, 1500, 30_000, 600_000];
    let calls = (0..20 * offsets_ms.len()).map(async |index| {
        tokio::time::sleep(Duration::from_millis(7 * index as u64)).await;
        let deadline = compute_deadline(offsets_ms[index % offsets_ms.len()]);
        let (key, deadline_ms) = (index.to_string(), deadline.as_millisecond() as u64);
        let posts = gateways.iter().map(|(_, caller)| {
            retry_call(caller.create_post("/v1/transfers", &key, create_timed_body(1, deadline)))
        });
        let transfer = Transfer { to: AccountId(1), amount: Amount(1), ..Transfer::default() };
        let batched =
            batcher.submit_with_deadline(vec![Operation::Transfer(transfer)], Some(deadline_ms));
        let (responses, completion) = tokio::join!(try_join_all(posts), batched);
        let responses = responses?;
        assert_eq!(responses[0], responses[1]);
        if responses[0]["timestamp_ms"].is_null() {
            assert_deadline_passed(&responses[0]);
        }
        let batched_ms = match completion.unwrap() {
            Completion::Saved(saved) => Some(saved.receipt().header().timestamp_ms),
            Completion::Expired => None,
            Completion::Unknown { cause, .. } => panic!("{cause}"),
        };
        let times_ms = [responses[0]["timestamp_ms"].as_u64(), batched_ms];
        assert!(
            times_ms.iter().all(|&time_ms| time_ms <= Some(deadline_ms)),
            "{index}: {times_ms:?}"
        );
        reqwest::Result::Ok(times_ms.iter().flatten().count())
    });
    let saved_counts = RUNTIME.block_on(try_join_all(calls)).unwrap();
    println!("{saved_counts:?}");
    for counts in saved_counts.chunks(offsets_ms.len()) {
        assert!(matches!(counts, [0, .., 2, 2]), "{counts:?}");
    }
    assert_eq!(gateways[0].1.get_balance(1), saved_counts.iter().sum::<usize>() as u64);
}
