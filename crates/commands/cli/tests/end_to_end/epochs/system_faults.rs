//! What needs a changed clock: the repair of a ledger time that ran ahead, and the end of a notice period.

mod record;

use jiff::{SignedDuration, Timestamp};
use rustix::process::Signal;
use serde_json::{Value, json};
use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_client::{Client, Completion, DEFAULT_EXPIRY, RequestSigner};
use silverbrook_types::{Operation, TransferKey};

use super::restart::{approve_highest_restart, install_restart};
use super::{CLUSTER, audit_ledger, rotate_key, submit_transfer, wait_until_voting};
use crate::gateway::{COMMAND, CREATE, Caller, RESTART, connect_caller, start_gateway};
use crate::harness::{BINARY, Devnet, Process, Workspace, lock_machine};
use crate::system_faults::start_wrapped_validators;

const KEYED_TRANSFER: &str = "--from 0 --to 1 --amount 10 --key skewed";

struct RepairedLedger {
    validators: [Process; 4],
    devnet: Devnet,
    /// A `request --resubmit` command, and the height of that request.
    resubmission: (String, Value),
}

/// The prefix of a command whose clock is `lead` ahead.
fn format_clock_wrapper(lead: &str) -> String {
    format!(
        "env LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1 FAKETIME={lead} \
         FAKETIME_DONT_FAKE_MONOTONIC=1"
    )
}

/// Pays 110 credits to account 1 with all clocks `lead` ahead, and restarts with correct clocks.
fn start_repaired_ledger(workspace: &Workspace, devnet: Devnet, lead: &str) -> RepairedLedger {
    let wrapper = format_clock_wrapper(lead);
    let validators = start_wrapped_validators(workspace, &devnet, |_| wrapper.clone());
    let [_, (result, log)] = [KEYED_TRANSFER, "--from 0 --to 1 --amount 100"].map(|transfer| {
        let binary = BINARY.as_str();
        let command = format!("{wrapper} {binary} transfer {CLUSTER} {transfer}");
        let mut process = workspace.start_process(command.split(' '));
        (process.expect_json(0), process.read_log())
    });
    let (_, request) = log.split_once("signed_request=").expect(&log);
    let command = format!("request {CLUSTER} --resubmit {}", request.lines().next().unwrap());
    drop(validators);

    approve_highest_restart(workspace);
    let validators = [0, 1, 2, 3].map(|index| {
        install_restart(workspace, index);
        devnet.start_validator(workspace, index, &[])
    });
    (0..4).for_each(|index| wait_until_voting(workspace, devnet.get_field(index, "api_url")));
    RepairedLedger { validators, devnet, resubmission: (command, result["height"].clone()) }
}

impl RepairedLedger {
    fn repeat_skewed_payments(&self, workspace: &Workspace) {
        let (command, height) = &self.resubmission;
        assert_eq!(&workspace.expect_json(0, command)["height"], height);
        let result = workspace.expect_json(0, &format!("transfer {CLUSTER} {KEYED_TRANSFER}"));
        assert_eq!(result["saved_earlier"], true);
    }
}

/// The first request has an expiry in Unix time, and its refusal makes the client fetch the repair.
fn pay_with_client_of_genesis(workspace: &Workspace, devnet: &Devnet) {
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let genesis = serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
    let urls = [0, 1, 2, 3].map(|index| devnet.get_field(index, "api_url").to_owned());
    let seed =
        read_key_file(&workspace.get_path("net/validator-3/transfer.key"), KeyKind::Transfer);
    runtime.block_on(async {
        let client = Client::new(genesis, &urls).unwrap();
        let signer = RequestSigner::new(&client, TransferKey::from_seed(&seed.unwrap())).unwrap();
        let open_account = async || {
            let request = signer.sign_request(vec![Operation::OpenAccount], DEFAULT_EXPIRY);
            client.submit_request(request.unwrap(), DEFAULT_EXPIRY / 2).await
        };
        assert!(matches!(open_account().await, Completion::Expired));
        assert!(matches!(open_account().await, Completion::Saved(_)));
    });
}

/// The credits that member 1 has received.
fn read_received_amount(workspace: &Workspace, time: Timestamp, source: &str) -> u64 {
    let command =
        format!("balances {CLUSTER} --member 1 --output balances.csv --at-time {time}{source}");
    let result = workspace.expect_json(0, &command);
    result["total"].as_str().unwrap().parse::<u64>().unwrap() - 2_000_000_000
}

fn read_lead_ms(workspace: &Workspace) -> i64 {
    workspace.get_status()["finalized_timestamp_ms"].as_i64().unwrap()
        - Timestamp::now().as_millisecond()
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn members_pay_and_read_with_correct_clocks_after_the_ledger_ran_ahead() {
    // The second lead exceeds the validity of a change.
    for lead in ["+1d", "+30d"] {
        let (_machine, workspace) = (lock_machine(), Workspace::new());
        let devnet = workspace.start_devnet("--accounts 8");
        let token = workspace
            .expect_json(0, "token add --tokens tokens.toml --name desk --max-daily-amount 3");
        let (_gateway, mut caller) =
            start_gateway(&workspace, &format!("{CREATE} --tokens tokens.toml"));
        caller.token = token["token"].as_str().unwrap().to_owned();
        let start_time = Timestamp::now();
        let ledger = start_repaired_ledger(&workspace, devnet, lead);
        let repair_time = Timestamp::now();
        workspace.expect_json(0, &format!("transfer {CLUSTER} --from 2 --to 1 --amount 1"));
        caller.wait_until_ready();
        let body = json!({ "transfers": [{ "from": 0, "to": 1, "amount": "2" }] });
        let result = caller.post_json("/v1/transfers", "repaired", &body);
        assert_eq!(result["results"][0]["status"], "applied", "{result}");
        assert_eq!(caller.post_json("/v1/transfers", "second", &body)["code"], "limit_exceeded");
        workspace.write_file("rows.csv", "from,to,amount\n0,1,4\n");
        workspace.expect_json(0, "submit --cluster net --transfers rows.csv");
        ledger.repeat_skewed_payments(&workspace);
        pay_with_client_of_genesis(&workspace, &ledger.devnet);
        let end_time = Timestamp::now();
        assert!(read_lead_ms(&workspace) > 80_000_000);
        assert_eq!(workspace.get_status()["clock"]["ledger_ahead_ms"], 0);

        // The repair crosses a seal, and reaches a validator with an empty disk.
        rotate_key(&workspace, 2, "transfer");
        let RepairedLedger { validators: [_first, _second, third, fourth], mut devnet, .. } =
            ledger;
        drop(fourth);
        std::fs::remove_dir_all(devnet.get_field(3, "data_dir")).unwrap();
        devnet.restart_validator(&workspace, 3);
        wait_until_voting(&workspace, devnet.get_field(3, "api_url"));
        drop(third);
        audit_ledger(&workspace, &devnet, 0);

        for source in ["", " --archive archive"] {
            let amounts = [start_time, repair_time, end_time]
                .map(|time| read_received_amount(&workspace, time, source));
            assert_eq!(amounts, [0, 110, 117], "{source}");
            let output = workspace.run_command(&format!("statement {CLUSTER} --account 1{source}"));
            let times = output.stdout.lines().filter_map(|line| {
                line.parse::<Value>().unwrap()["time"].as_str()?.parse::<Timestamp>().ok()
            });
            let row_count = times.filter(|time| (start_time..end_time).contains(time)).count();
            assert_eq!(row_count, 5, "{}{}", output.stdout, output.stderr);
        }
        let future_time = end_time.checked_add(SignedDuration::from_hours(1)).unwrap();
        let command = format!("balance {CLUSTER} --account 1 --at-time {future_time}");
        assert_eq!(workspace.run_command(&command).code, 2);
    }
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn lock_lasts_until_its_expiry_after_the_ledger_ran_ahead() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _ledger = start_repaired_ledger(&workspace, workspace.start_devnet("--accounts 8"), "+1d");
    let (_gateway, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    let expires_at = Timestamp::now() + SignedDuration::from_hours(1);
    let body = json!({ "account": 0, "grantee": 1, "expires_at": expires_at, "is_locked": true });
    let saved = caller.post_json("/v1/grants", "lock", &body);
    assert_eq!(saved["results"][0]["status"], "applied", "{saved}");
    let terms = format!("--account 4 --grantee 1 --lock --expires-at {expires_at}");
    workspace.expect_json(0, &format!("grant create {CLUSTER} {terms}"));

    let page = caller.get_json("/v1/grants?role=owner");
    for (index, account) in [0, 4].into_iter().enumerate() {
        let actual: Timestamp =
            page["grants"][index]["expires_at"].as_str().unwrap().parse().unwrap();
        // Until the clocks have caught up, a timestamp lasts 2 ms.
        assert!(expires_at.duration_since(actual).abs() < SignedDuration::from_millis(2), "{page}");
        let debit = format!("transfer {CLUSTER} --from {account} --to 1 --amount 7");
        assert_eq!(workspace.expect_json(1, &debit)["status"], "account_locked");
    }
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn nothing_is_paid_twice_while_the_clocks_pass_the_skewed_period() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let ledger = start_repaired_ledger(&workspace, workspace.start_devnet("--accounts 8"), "+30");
    let change: Value = workspace.read_file("restart.json").parse().unwrap();
    let repair = &change["proposal"]["actions"][0]["restart"]["time_repair"];
    let end_ms = 2 * repair["timestamp_ms"].as_i64().unwrap() - repair["unix_ms"].as_i64().unwrap();
    while Timestamp::now().as_millisecond() < end_ms + 8000 {
        std::thread::sleep(std::time::Duration::from_secs(4));
        ledger.repeat_skewed_payments(&workspace);
        submit_transfer(&workspace, 0, "");
    }
    assert!(read_lead_ms(&workspace) <= 0);
    assert_eq!(read_received_amount(&workspace, Timestamp::now(), ""), 110);
    audit_ledger(&workspace, &ledger.devnet, 0);
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn member_installs_the_admin_key_that_a_quorum_approved_after_the_notice_period() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    std::fs::remove_file(workspace.get_path("net/validator-0/admin.key")).unwrap();
    let rotate = format!("rotate-key {CLUSTER} --member 0 --key");
    workspace.expect_json(0, &format!("{rotate} admin --by-quorum --output change.json"));
    workspace.expect_json(0, &format!("change apply change.json {CLUSTER}"));
    workspace.expect_error(2, &format!("{rotate} admin"), "notice period");

    let wrapper = format_clock_wrapper("+169h");
    let _validators = start_wrapped_validators(&workspace, &devnet, |_| wrapper.clone());
    for (epoch, key) in [(2, "admin"), (3, "transfer")] {
        let command = format!("{wrapper} {} {rotate} {key}", env!("CARGO_BIN_EXE_silverbrook"));
        assert_eq!(workspace.start_process(command.split(' ')).expect_json(0)["epoch"], epoch);
    }
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn time_repair_keeps_a_grants_expiry_and_key_and_moves_a_daily_total() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let token =
        workspace.expect_json(0, "token add --tokens tokens.toml --name desk --max-daily-amount 3");
    let expires_at = Timestamp::from_second(Timestamp::now().as_second() + 36 * 3600).unwrap();
    let format_grant = |account: u32| {
        let terms = format!("--account {account} --grantee 0 --expires-at {expires_at}");
        format!("grant create {CLUSTER} {terms} --key grant-{account}")
    };
    let height = workspace.expect_json(0, &format_grant(1))["height"].take();
    let wrapper = format_clock_wrapper("+1d");
    let validators = start_wrapped_validators(&workspace, &devnet, |_| wrapper.clone());
    let command = format!("{wrapper} {} {COMMAND} {CREATE} --tokens tokens.toml", *BINARY);
    let mut gateway = workspace.start_process(command.split(' '));
    let pay_key = |mut caller: Caller, key: &str| {
        caller.token = token["token"].as_str().unwrap().to_owned();
        caller.wait_until_ready();
        caller.post_json(
            "/v1/transfers",
            key,
            json!({ "transfers": [{ "from": 0, "to": 1, "amount": "2" }] }),
        )
    };
    let result = pay_key(connect_caller(&workspace, &gateway), "ahead");
    assert_eq!(result["results"][0]["status"], "applied", "{result}");
    // The limit counts the call once the cache has it.
    assert_eq!(pay_key(connect_caller(&workspace, &gateway), "excess")["code"], "limit_exceeded");
    gateway.send_signal(Signal::TERM);
    gateway.wait_for_exit();
    drop(validators);

    approve_highest_restart(&workspace);
    let _validators = [0, 1, 2, 3].map(|index| {
        install_restart(&workspace, index);
        devnet.start_validator(&workspace, index, &[])
    });
    (0..4).for_each(|index| wait_until_voting(&workspace, devnet.get_field(index, "api_url")));
    assert_eq!(workspace.expect_json(0, &format_grant(1))["height"], height);
    let last_height = workspace.expect_json(0, &format_grant(2))["height"].take();
    let (_gateway, caller) = start_gateway(&workspace, &format!("{RESTART} --tokens tokens.toml"));
    assert_eq!(pay_key(caller.clone(), "repaired")["code"], "limit_exceeded");
    let listed = caller.get_json(&format!("/v1/grants?role=grantee&min_height={last_height}"));
    let feed = caller.get_json(&format!("/v1/feed?min_height={last_height}"));
    let created = feed["entries"].as_array().unwrap().iter().filter_map(|entry| entry.get("grant"));
    let grants = Vec::from_iter(listed["grants"].as_array().unwrap().iter().chain(created));
    assert_eq!(grants.len(), 4, "{listed} {feed}");
    for grant in grants {
        let actual: Timestamp = grant["expires_at"].as_str().unwrap().parse().unwrap();
        assert!(
            expires_at.duration_since(actual).abs() < SignedDuration::from_millis(2),
            "{grant}"
        );
    }
}
