//! Requests that only a member's own client signs: reused ids and keys, and numbers as text.

use std::os::unix::fs::FileExt;

use rustix::process::Signal;
use silverbrook_api::{ErrorCode, Problem, RequestStatus};
use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_client::get_unix_time_ms;
use silverbrook_types::*;

use super::export_archive;
use crate::epochs::{CLUSTER, apply_change, submit_transfer};
use crate::harness::{Devnet, Workspace, lock_machine, wait_until};

/// Signs with one member's key, and posts to one validator.
pub struct RequestSender<'a> {
    devnet: &'a Devnet,
    key: TransferKey,
}

impl<'a> RequestSender<'a> {
    pub fn new(workspace: &Workspace, devnet: &'a Devnet, member: u16) -> Self {
        let path = workspace.get_path(&format!("net/validator-{member}/transfer.key"));
        Self {
            devnet,
            key: TransferKey::from_seed(&read_key_file(&path, KeyKind::Transfer).unwrap()),
        }
    }

    pub fn post_request(&self, validator: usize, request: &Request, wait_ms: u64) -> Vec<u8> {
        let signed =
            request.clone().sign(self.devnet.get_genesis_root().parse().unwrap(), &self.key);
        let url = format!(
            "{}/v1/requests?wait_ms={wait_ms}",
            self.devnet.get_field(validator, "api_url")
        );
        let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
        http.post(url).body(encode(&signed)).send().unwrap().bytes().unwrap().to_vec()
    }

    /// Repeats the call until its result is final. Returns the height, or `None` after the expiry.
    pub fn send_request(
        &self,
        validator: usize,
        request: &Request,
    ) -> Result<Option<u64>, ErrorCode> {
        let mut result = None;
        wait_until("the request has a result", || {
            let body = self.post_request(validator, request, 10_000);
            result = match serde_json::from_slice::<Problem>(&body) {
                Ok(problem) => problem.retry_after_ms.is_none().then_some(Err(problem.code)),
                Err(_) => match borsh::from_slice(&body).unwrap() {
                    RequestStatus::Saved(receipt) => Some(Ok(Some(receipt.value.height.0))),
                    RequestStatus::Absent(_) => Some(Ok(None)),
                    RequestStatus::Pending => None,
                },
            };
            result.is_some()
        });
        result.unwrap()
    }
}

pub fn create_request(call: Call, checked_height: u64, lifetime_ms: u64) -> Request {
    let (expiry_ms, salt) = (get_unix_time_ms() + lifetime_ms, Salt(rand::random()));
    let key = RequestKey { member: MemberIndex(0), id: RequestId::new(expiry_ms, rand::random()) };
    Request::from_calls(key, expiry_ms, Lane::Keys, Height(checked_height), salt, [call])
}

pub fn create_payment(key: Option<KeyDigest>, text_reference: &str) -> Call {
    let (from, to, mut call) = (AccountId(0), AccountId(1), Call { key, ..Call::default() });
    let transfer = Transfer { from, to, amount: Amount(500), reference: 0, linked: false };
    call.push_transfer(transfer, Reference::Text(text_reference.parse().unwrap()));
    call
}

#[test]
fn search_finds_a_number_that_was_sent_as_text_and_an_audit_finds_a_key_that_paid_twice() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (sender, mut height) = (RequestSender::new(&workspace, &devnet, 0), 0);
    for reference in ["7001", "07001"] {
        let call = create_payment(Some(KeyDigest::compute("test", &0)), reference);
        height = sender.send_request(0, &create_request(call, height, 110_000)).unwrap().unwrap();
    }
    export_archive(&workspace, height, "archive");
    for source in ["", " --archive archive"] {
        let search = format!("feed {CLUSTER} --member 1 --reference 7001{source}");
        assert_eq!(
            workspace.run_command(&search).stdout.matches("reference").count(),
            1,
            "{search}"
        );
    }

    let root = devnet.get_genesis_root();
    let verify = format!(
        "history verify --genesis-root {root} --genesis-file net/genesis.json --archive archive"
    );
    workspace.expect_error(1, &verify, &format!("at height {height} repeats an idempotency key"));
    let report = workspace.expect_json(0, &format!("{verify} --allow-repeated-keys"));
    assert_eq!(report["repeated_key_count"], 1);
}

#[test]
fn audit_finds_a_row_key_that_paid_twice() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (sender, mut height) = (RequestSender::new(&workspace, &devnet, 0), 0);
    for _ in 0..2 {
        let call = create_payment(Some(KeyDigest::compute("test", &0)), "INV-1");
        let Request { key, expiry_ms, .. } = create_request(call.clone(), height, 110_000);
        let salt = Salt(rand::random());
        let request = Request::from_calls(key, expiry_ms, Lane::Rows, Height(height), salt, [call]);
        height = sender.send_request(0, &request).unwrap().unwrap();
    }
    export_archive(&workspace, height, "archive");
    let root = devnet.get_genesis_root();
    let verify = format!(
        "history verify --genesis-root {root} --genesis-file net/genesis.json --archive archive"
    );
    workspace.expect_error(1, &verify, &format!("at height {height} repeats an idempotency key"));
}

#[test]
fn audit_accepts_rows_that_were_meant_to_be_paid_again() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let mut height = 0;
    for month in ["january", "february"] {
        let rows = format!("0,1,5,\n0,1,5,\n0,2,6,rent_{month}\n");
        workspace.write_file("rows.csv", format!("from,to,amount,id\n{rows}"));
        workspace.expect_json(
            0,
            &format!("submit {CLUSTER} --transfers rows.csv --key {month} --repeat"),
        );
        let transfer = format!("transfer {CLUSTER} --from 0 --to 3 --amount 7");
        height = workspace.expect_json(0, &transfer)["height"].as_u64().unwrap();
    }
    export_archive(&workspace, height, "archive");
    let root = devnet.get_genesis_root();
    let verify = format!("history verify --genesis-root {root} --genesis-file net/genesis.json");
    let report =
        workspace.expect_json(0, &format!("{verify} --archive archive --allow-repeated-keys"));
    assert_eq!(report["repeated_key_count"], 0);
}

#[test]
fn reused_id_does_not_execute_through_a_validator_that_missed_its_first_use() {
    check_reused_id(|_, _, _| {});
}

#[test]
fn reused_id_does_not_execute_after_a_restart_of_the_leader() {
    check_reused_id(|workspace, devnet, paused| {
        let others = Vec::from_iter((0..4).filter(|&index| index != paused));
        devnet.kill_validators(&others);
        others.iter().for_each(|&index| devnet.restart_validator(workspace, index));
    });
}

#[test]
fn reused_id_does_not_execute_under_a_leader_whose_copy_of_its_first_use_is_damaged() {
    check_reused_id(|workspace, devnet, paused| {
        let eviction_ms = get_unix_time_ms() + 11_000;
        wait_until("the replica's id retention has elapsed", || get_unix_time_ms() > eviction_ms);
        let leader = &fetch_status(devnet, (paused + 1) % 4)["leader"];
        let path = workspace.get_path(&format!("net/validator-{leader}/data/history/active.log"));
        let offset = std::fs::read(&path).unwrap().windows(4).position(|bytes| bytes == b"ONCE");
        let file = std::fs::File::options().write(true).open(path).unwrap();
        file.write_all_at(b"LOST", offset.unwrap() as u64).unwrap();
    });
}

#[test]
fn reused_id_does_not_stay_pending_on_a_validator_whose_disk_hung_during_its_first_use() {
    const SHIM_SOURCE: &str = r#"
        #include <sys/syscall.h>
        #include <unistd.h>
        int fdatasync(int fd) {
            while (access("hung-disk", F_OK) == 0) usleep(10000);
            return syscall(SYS_fdatasync, fd);
        }"#;
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.compile_preload_library("shim", SHIM_SOURCE);
    // Later rules refuse the request without the history.
    let devnet = workspace.start_devnet("--accounts 8 --rules-version 1");
    let leader = workspace.get_status()["leader"].as_u64().unwrap() as usize;
    let (sender, follower) = (RequestSender::new(&workspace, &devnet, 0), (leader + 2) % 4);
    devnet.kill_validators(&[follower]);
    let _follower = devnet.start_validator(&workspace, follower, &["env", "LD_PRELOAD=./shim.so"]);
    let status = format!("status {CLUSTER} --validator {follower}");
    wait_until("the follower is ready", || workspace.run_command(&status).code == 0);
    sender
        .send_request(follower, &create_request(create_payment(None, "READY"), 0, 110_000))
        .unwrap();

    workspace.write_file("hung-disk", "");
    let first = save_expired_request(&sender, leader);
    submit_transfer(&workspace, leader as u32, "");
    let second = Request { expiry_ms: get_unix_time_ms() + 110_000, ..first };
    let is_pending = || fetch_status(&devnet, follower)["pending_operations"] != 0;
    wait_until("the follower holds the reused id", || {
        sender.post_request(follower, &second, 300);
        is_pending()
    });
    std::fs::remove_file(workspace.get_path("hung-disk")).unwrap();
    wait_until("the follower drops the reused id", || !is_pending());
    assert!(get_unix_time_ms() < second.expiry_ms, "the reused id was pending until its expiry");
    assert_eq!(sender.send_request(follower, &second), Err(ErrorCode::RequestConflict));
}

#[test]
fn seal_of_rules_2_refuses_an_id_without_its_expiry_and_keeps_the_receipt_of_a_saved_one() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --rules-version 1");
    let sender = RequestSender::new(&workspace, &devnet, 0);
    let create_unbound_request = |id, lifetime_ms| {
        let mut request = create_request(create_payment(None, "ONCE"), 0, lifetime_ms);
        request.key.id = id;
        request
    };
    let saved = create_unbound_request(RequestId([1; 16]), 110_000);
    let height = sender.send_request(0, &saved).unwrap().unwrap();
    // Its id becomes valid with a later expiry.
    let later_id = RequestId::new(get_unix_time_ms() + 110_000, 0);
    sender.send_request(0, &create_unbound_request(later_id, 60_000)).unwrap().unwrap();

    let seal_height = &apply_change(&workspace, "--rules-version 2")["height"];
    let read = format!("balance {CLUSTER} --account 0 --validator 0 --min-height {seal_height}");
    workspace.expect_json(0, &read);
    assert_eq!(sender.send_request(0, &saved), Ok(Some(height)));
    let unbound = create_unbound_request(RequestId([2; 16]), 110_000);
    assert_eq!(sender.send_request(0, &unbound), Err(ErrorCode::InvalidRequest));
    assert_eq!(sender.send_request(0, &create_unbound_request(unbound.key.id, 0)), Ok(None));
    let reused =
        Request { expiry_ms: later_id.get_expiry_ms(), ..create_unbound_request(later_id, 0) };
    assert_eq!(sender.send_request(0, &reused), Err(ErrorCode::RequestConflict));
}

/// Saves a request, and waits for its expiry.
fn save_expired_request(sender: &RequestSender, validator: usize) -> Request {
    let mut attempts =
        (1..).map(|count| create_request(create_payment(None, "ONCE"), 0, count * 2_000));
    let first = attempts.find(|request| sender.send_request(validator, request).unwrap().is_some());
    let first = first.unwrap();
    wait_until("the first request has expired", || get_unix_time_ms() > first.expiry_ms);
    first
}

/// Calls `inject_fault` between the id's two uses, with the index of the validator that missed the first.
fn check_reused_id(inject_fault: impl Fn(&Workspace, &mut Devnet, usize)) {
    [1, 2].into_iter().for_each(|version| check_reused_id_under_rules(version, &inject_fault));
}

fn check_reused_id_under_rules(
    version: u16,
    inject_fault: impl Fn(&Workspace, &mut Devnet, usize),
) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet(&format!("--accounts 8 --rules-version {version}"));
    let leader = workspace.get_status()["leader"].as_u64().unwrap() as usize;
    let (sender, paused) = (RequestSender::new(&workspace, &devnet, 0), (leader + 2) % 4);
    devnet.send_signal(paused, Signal::STOP);
    // A backlog, so that the resumed validator takes the request before it has caught up.
    for _ in 0..30 {
        submit_transfer(&workspace, leader as u32, "");
    }
    let first = save_expired_request(&sender, leader);
    inject_fault(&workspace, &mut devnet, paused);
    let sender = RequestSender::new(&workspace, &devnet, 0);
    submit_transfer(&workspace, leader as u32, "");

    let second = Request { expiry_ms: get_unix_time_ms() + 110_000, ..first };
    devnet.send_signal(paused, Signal::CONT);
    assert_eq!(sender.send_request(paused, &second), Err(ErrorCode::RequestConflict));
    let later = create_request(create_payment(None, "LATER"), 0, 110_000);
    let height = sender.send_request(paused, &later).unwrap().unwrap();
    workspace.expect_json(0, &format!("balance {CLUSTER} --account 0 --min-height {height}"));
    let feed = workspace.run_command(&format!("feed {CLUSTER} --member 0")).stdout;
    assert_eq!(feed.matches("ONCE").count(), 1, "{feed}");
}

fn fetch_status(devnet: &Devnet, validator: usize) -> serde_json::Value {
    let url = format!("{}/v1/status", devnet.get_field(validator, "api_url"));
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    serde_json::from_slice(&http.get(url).send().unwrap().bytes().unwrap()).unwrap()
}

#[test]
fn frozen_member_that_joined_after_genesis_gets_its_receipt() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let join = "change join --dir net/validator-4 --name Newcomer --genesis-root";
    workspace.expect_json(0, &format!("{join} {}", devnet.get_genesis_root()));
    let apply_at_validator = |actions| {
        let height = &apply_change(&workspace, actions)["height"];
        let read = format!("balance {CLUSTER} --account 0 --validator 0 --min-height {height}");
        workspace.expect_json(0, &read);
    };
    apply_at_validator("--add-member net/validator-4/member.json");
    let sender = RequestSender::new(&workspace, &devnet, 4);
    let mut request = create_request(create_payment(None, "FROZEN"), 0, 110_000);
    request.key.member = MemberIndex(4);
    let height = sender.send_request(0, &request).unwrap().unwrap();
    apply_at_validator("--freeze 4");
    assert_eq!(sender.send_request(0, &request), Ok(Some(height)));
}

#[test]
fn read_with_a_revoked_key_fails_at_once_while_a_validator_is_down() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --set access.trust_loopback=false");
    let height = &workspace.expect_json(0, &format!("revoke-key {CLUSTER} --member 1"))["height"];
    for index in 0..3 {
        let read =
            format!("balance {CLUSTER} --account 0 --validator {index} --min-height {height}");
        workspace.expect_json(0, &read);
    }
    devnet.kill_validators(&[3]);
    let profile = super::write_profile(&workspace, &devnet, 1);
    let log = workspace.run_command(&format!("balance {profile} --account 0")).stderr;
    assert!(log.contains("revoked") && !log.contains("no verified response within"), "{log}");
}
