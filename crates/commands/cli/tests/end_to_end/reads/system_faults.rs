//! Reads after the clocks have advanced far enough for pruning.

use rustix::process::Signal;
use serde_json::Value;
use silverbrook_types::{Call, MemberIndex, Operation};

use super::requests::{RequestSender, create_request};
use crate::epochs::CLUSTER;
use crate::harness::{BINARY, Devnet, Process, Workspace, lock_machine, wait_until};
use crate::system_faults::start_wrapped_validators;

const LATER: &str = "env LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1 FAKETIME=+2d \
                     FAKETIME_DONT_FAKE_MONOTONIC=1";

fn run_wrapped(workspace: &Workspace, wrapper: &str, arguments: &str) -> Value {
    let command = format!("{wrapper} {} {arguments}", *BINARY);
    workspace.start_process(command.split(' ')).expect_json(0)
}

/// Its validators prune their history once they run under `LATER`.
fn start_pruning_devnet(workspace: &Workspace) -> Devnet {
    let settings = [
        "snapshot_interval_heights=1",
        "archive_dir='archives'",
        "archive_interval_seconds=1",
        "min_history_days=1",
        "max_history_days=1",
    ];
    let settings = settings.map(|setting| format!("--set storage.{setting}")).join(" ");
    workspace.start_devnet(&format!("--accounts 8 {settings}"))
}

fn apply_wrapped_change(workspace: &Workspace, wrapper: &str, actions: &str) {
    let propose = format!("change propose --cluster net --output change.json {actions}");
    run_wrapped(workspace, wrapper, &propose);
    run_wrapped(workspace, wrapper, &format!("change apply change.json {CLUSTER}"));
}

/// Returns the height of the opening.
fn open_wrapped_account(workspace: &Workspace, wrapper: &str, member: u16, key: &str) -> Value {
    let command = format!("open-account {CLUSTER} --member {member} --key {key}");
    run_wrapped(workspace, wrapper, &command)["height"].clone()
}

fn wait_until_pruned(devnet: &Devnet, index: usize, height: &Value) {
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    let url = format!("{}/v1/headers?from={height}", devnet.get_field(index, "api_url"));
    wait_until(&format!("validator {index} has pruned height {height}"), || {
        http.get(&url).send().is_ok_and(|response| response.status() == 410)
    });
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn past_balances_are_read_although_the_seal_that_granted_a_replaced_quota_is_pruned() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_pruning_devnet(&workspace);
    let set_quotas = |wrapper, actions| apply_wrapped_change(&workspace, wrapper, actions);
    let open_account =
        |wrapper, member, key| open_wrapped_account(&workspace, wrapper, member, key);
    open_account("env", 2, "before");
    set_quotas("env", "--set-quota 2=50");
    open_account("env", 3, "before");
    set_quotas("env", "--set-quota 3=60");
    let pruned_height = open_account("env", 2, "after");
    open_account("env", 3, "after");
    open_account("env", 0, "last");

    let mut validators = start_wrapped_validators(&workspace, &devnet, |_| LATER.to_owned());
    let height = open_account(LATER, 2, "kept");
    set_quotas(LATER, "--set-quota 2=100 --set-quota 3=100");
    let http = reqwest::blocking::Client::builder().no_proxy().build().unwrap();
    wait_until_pruned(&devnet, 0, &pruned_height);
    // A validator that is behind `min_height` reports a pruned start without waiting.
    let page =
        format!("{}/v1/members/2/lanes/keys?min_height=999999", devnet.get_field(0, "api_url"));
    assert_eq!(http.get(page).send().unwrap().status(), 410);
    let balances =
        format!("balances {CLUSTER} --validator 0 --at-height {height} --output all.csv");
    assert_eq!(run_wrapped(&workspace, LATER, &balances)["accounts"], 14);
    // As after a restore. The read waits until the validator has applied the last seal.
    run_wrapped(&workspace, LATER, &format!("balance {CLUSTER} --validator 0 --account 0"));
    std::fs::remove_dir_all(format!("{}/quotas", devnet.get_field(0, "data_dir"))).unwrap();
    assert_eq!(run_wrapped(&workspace, LATER, &balances)["accounts"], 14);
    // As on a ledger that an earlier release has pruned, where only the search finds the quotas.
    (1..4).for_each(|index| wait_until_pruned(&devnet, index, &pruned_height));
    delete_archives(&workspace);
    delete_all_replaced_quotas(&workspace, &mut validators);
    assert_eq!(run_wrapped(&workspace, LATER, &balances)["accounts"], 14);
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn past_balances_are_read_after_many_openings_before_two_pruned_grants() {
    check_balances_after_many_openings(ReplacedQuotas::Kept);
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn past_balances_are_read_after_many_openings_and_a_restore() {
    check_balances_after_many_openings(ReplacedQuotas::Restored);
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn past_balances_are_read_after_many_openings_without_the_replaced_quotas() {
    check_balances_after_many_openings(ReplacedQuotas::Lost);
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn replaced_quotas_are_fetched_from_a_peer() {
    check_balances_after_many_openings(ReplacedQuotas::LostWithArchives);
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn replaced_quotas_that_no_validator_has_are_derived_from_archives() {
    check_balances_after_many_openings(ReplacedQuotas::LostEverywhere);
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn pruned_feed_is_read_by_time_and_a_filter_hides_no_pruned_match() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_pruning_devnet(&workspace);
    let pay = |wrapper, from, to, reference| {
        let terms = format!("--from {from} --to {to} --amount 5 --reference {reference}");
        run_wrapped(&workspace, wrapper, &format!("transfer {CLUSTER} {terms}"))["height"].clone()
    };
    pay("env", 0, 1, 1);
    let start = jiff::Timestamp::now();
    pay("env", 0, 1, 7001);
    let end = jiff::Timestamp::now();
    let pruned_height = pay("env", 0, 1, 2);
    ["next", "last"].iter().for_each(|key| drop(open_wrapped_account(&workspace, "env", 0, key)));
    let mut validators = start_wrapped_validators(&workspace, &devnet, |_| LATER.to_owned());
    pay(LATER, 1, 0, 7001);
    (0..4).for_each(|index| wait_until_pruned(&devnet, index, &pruned_height));
    let run_feed = |options: &str| {
        let command = format!("{LATER} {} feed {CLUSTER} --member 0 {options}", *BINARY);
        let mut process = workspace.start_process(command.split(' '));
        (process.wait_for_exit(), process.read_log())
    };
    let (code, log) = run_feed(&format!("--from-time {start} --to-time {end}"));
    assert!(code == Some(0) && log.contains(r#""is_final":true"#), "{log}");
    assert_eq!((log.matches("reference").count(), log.matches("7001\"").count()), (1, 1), "{log}");

    validators[0].send_signal(Signal::TERM);
    validators[0].wait_for_exit();
    assert_eq!(run_feed("--reference 7001 --direction incoming").0, Some(0));
    let (code, log) = run_feed("--reference 7001 --direction outgoing");
    assert!(code == Some(1) && log.contains("the earlier heights are pruned"), "{log}");
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn reader_with_a_fast_clock_lists_a_live_grant() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let expires_at = jiff::Timestamp::now() + jiff::SignedDuration::from_hours(1);
    let terms = format!("--account 0 --grantee 1 --key grant --expires-at {expires_at}");
    let saved = workspace.expect_json(0, &format!("grant create {CLUSTER} {terms}"));
    let list = format!("grant list {CLUSTER} --member 0 --role owner");
    assert_eq!(run_wrapped(&workspace, LATER, &list)["grants"][0]["grant_id"], saved["grant_id"]);
}

/// Pauses the validators meanwhile, so that none supplies another.
fn delete_all_replaced_quotas(workspace: &Workspace, validators: &mut [Process; 4]) {
    for index in 0..4 {
        // The read waits until the validator has applied the last seal.
        run_wrapped(
            workspace,
            LATER,
            &format!("balance {CLUSTER} --validator {index} --account 0"),
        );
    }
    validators.iter_mut().for_each(|validator| validator.send_signal(Signal::STOP));
    for index in 0..4 {
        let path = workspace.get_path(&format!("net/validator-{index}/data/quotas"));
        std::fs::remove_dir_all(path).unwrap();
    }
    validators.iter_mut().for_each(|validator| validator.send_signal(Signal::CONT));
}

/// Those of validator 0.
fn delete_archives(workspace: &Workspace) {
    let entries = workspace.get_path("net/validator-0/archives").read_dir().unwrap();
    let paths = entries.map(|entry| entry.unwrap().path());
    let archives = paths.filter(|path| path.extension() == Some("archive".as_ref()));
    archives.for_each(|path| std::fs::remove_file(path).unwrap());
}

/// What happens to `quotas/` of the validator that is read.
enum ReplacedQuotas {
    Kept,
    Restored,
    Lost,
    LostWithArchives,
    LostEverywhere,
}

fn check_balances_after_many_openings(replaced_quotas: ReplacedQuotas) {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_pruning_devnet(&workspace);
    apply_wrapped_change(&workspace, "env", "--set-quota 2=500 --set-quota 3=500");
    for member in [2, 3] {
        let call = Call { operations: vec![Operation::OpenAccount; 400], ..Call::default() };
        let mut request = create_request(call, 0, 110_000);
        request.key.member = MemberIndex(member);
        RequestSender::new(&workspace, &devnet, member).send_request(0, &request).unwrap().unwrap();
        apply_wrapped_change(&workspace, "env", &format!("--set-quota {member}=600"));
    }
    let pruned_height = open_wrapped_account(&workspace, "env", 0, "pruned");
    open_wrapped_account(&workspace, "env", 0, "next");
    open_wrapped_account(&workspace, "env", 0, "last");

    let mut validators = start_wrapped_validators(&workspace, &devnet, |_| LATER.to_owned());
    let height = open_wrapped_account(&workspace, LATER, 2, "kept");
    open_wrapped_account(&workspace, LATER, 3, "undone");
    apply_wrapped_change(&workspace, LATER, "--set-quota 2=100 --set-quota 3=100");
    wait_until_pruned(&devnet, 0, &pruned_height);
    let data_directory = devnet.get_field(0, "data_dir");
    let read = format!("balance {CLUSTER} --validator 0 --account 0");
    match replaced_quotas {
        ReplacedQuotas::Kept => {}
        ReplacedQuotas::Restored => {
            // Otherwise the restored validator fetches the pruned heights from a peer.
            (1..4).for_each(|index| wait_until_pruned(&devnet, index, &pruned_height));
            // A validator that starts from an earlier snapshot applies the seal again.
            let later_height = open_wrapped_account(&workspace, LATER, 1, "later").as_u64();
            wait_until("validator 0 has a snapshot above the seal", || {
                let mut files = std::fs::read_dir(format!("{data_directory}/snapshots")).unwrap();
                files.any(|file| {
                    let path = file.unwrap().path();
                    path.file_stem().unwrap().to_string_lossy().parse().ok() >= later_height
                })
            });
            validators[0].send_signal(Signal::TERM);
            validators[0].wait_for_exit();
            let config = "--config net/validator-0/node.toml";
            run_wrapped(&workspace, LATER, &format!("backup create {config} --output backup"));
            std::fs::remove_dir_all(data_directory).unwrap();
            run_wrapped(&workspace, LATER, &format!("backup restore {config} --backup backup"));
            // The backup has the whole last segment, whose pruning this file would defer.
            std::fs::remove_file(format!("{data_directory}/imported")).unwrap();
            validators[0] =
                devnet.start_validator(&workspace, 0, &Vec::from_iter(LATER.split(' ')));
            wait_until_pruned(&devnet, 0, &pruned_height);
        }
        ReplacedQuotas::LostEverywhere => {
            (1..4).for_each(|index| wait_until_pruned(&devnet, index, &pruned_height));
            delete_all_replaced_quotas(&workspace, &mut validators);
        }
        ReplacedQuotas::Lost | ReplacedQuotas::LostWithArchives => {
            run_wrapped(&workspace, LATER, &read);
            if matches!(replaced_quotas, ReplacedQuotas::LostWithArchives) {
                delete_archives(&workspace);
            }
            std::fs::remove_dir_all(format!("{data_directory}/quotas")).unwrap();
        }
    }
    let balances = format!(
        "{LATER} {} balances {CLUSTER} --validator 0 --at-height {height} --output all.csv",
        *BINARY
    );
    let mut process = workspace.start_process(balances.split(' '));
    let is_pruned = process.wait_for_exit() != Some(0) && process.read_log().contains("pruned");
    assert!(
        !is_pruned,
        "the balances of a kept height are reported as pruned: {}",
        process.read_log()
    );
    assert_eq!(process.expect_json(0)["accounts"], 812);
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn reads_without_a_start_succeed_although_a_prune_overtakes_them() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_pruning_devnet(&workspace);
    let heights =
        ["pruned", "next", "last"].map(|key| open_wrapped_account(&workspace, "env", 0, key));
    let to_height = heights[2].as_u64().unwrap() + 10;
    let _validators = start_wrapped_validators(&workspace, &devnet, |_| LATER.to_owned());
    run_wrapped(&workspace, LATER, &format!("balance {CLUSTER} --validator 0 --account 0"));
    let reads = ["accounts/0/statement", "members/0/feed"].map(|path| {
        let url = devnet.get_field(0, "api_url");
        let url = format!("{url}/v1/{path}?to_height={to_height}&wait_ms=60000");
        std::thread::spawn(move || {
            let http =
                reqwest::blocking::Client::builder().no_proxy().timeout(None).build().unwrap();
            let mut status = 503;
            wait_until("the validator reaches to_height", || {
                status = http.get(&url).send().unwrap().status().as_u16();
                status != 503
            });
            status
        })
    });
    let mut keys = (0..).map(|index| format!("later-{index}"));
    let mut advance_height =
        || open_wrapped_account(&workspace, LATER, 0, &keys.next().unwrap()).as_u64();
    advance_height();
    advance_height();
    wait_until_pruned(&devnet, 0, &heights[0]);
    while advance_height() < Some(to_height) {}
    assert_eq!(reads.map(|read| read.join().unwrap()), [200, 200]);
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn past_balances_of_a_kept_height_are_read_without_replaced_quotas_and_archives() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = start_pruning_devnet(&workspace);
    apply_wrapped_change(&workspace, "env", "--set-quota 2=500 --set-quota 3=500");
    // The search has 401 candidates for each of the two quotas.
    for member in [2, 3] {
        let call = Call { operations: vec![Operation::OpenAccount; 400], ..Call::default() };
        let mut request = create_request(call, 0, 110_000);
        request.key.member = MemberIndex(member);
        RequestSender::new(&workspace, &devnet, member).send_request(0, &request).unwrap().unwrap();
        apply_wrapped_change(&workspace, "env", &format!("--set-quota {member}=600"));
    }
    let [pruned_height, ..] =
        ["pruned", "next", "last"].map(|key| open_wrapped_account(&workspace, "env", 0, key));

    let mut validators = start_wrapped_validators(&workspace, &devnet, |_| LATER.to_owned());
    let height = open_wrapped_account(&workspace, LATER, 2, "kept");
    open_wrapped_account(&workspace, LATER, 3, "undone");
    apply_wrapped_change(&workspace, LATER, "--set-quota 2=100 --set-quota 3=100");
    for index in 0..4 {
        wait_until_pruned(&devnet, index, &pruned_height);
        let directory = workspace.get_path(&format!("net/validator-{index}/archives"));
        let paths = directory.read_dir().unwrap().map(|entry| entry.unwrap().path());
        let archives = paths.filter(|path| path.extension() == Some("archive".as_ref()));
        archives.for_each(|path| std::fs::remove_file(path).unwrap());
    }
    delete_all_replaced_quotas(&workspace, &mut validators);
    let flags = format!("--validator 0 --at-height {height} --output all.csv --timeout 30");
    let balances = format!("{LATER} {} balances --cluster net {flags}", *BINARY);
    assert_eq!(workspace.start_process(balances.split(' ')).expect_json(0)["accounts"], 812);
}
