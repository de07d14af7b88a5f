//! The changelog's upgrade, from the release in `OLD_BINARY`: everything restarts at one time, under load.

use std::time::{Duration, Instant};

use rustix::process::Signal;
use serde_json::Value;

use super::old_gateways::{FIRST_REFERENCE, KeyedCall, pay_keys, start_call, trust_loopback};
use super::old_release::{Run, read_variable, start_old_release};
use super::stored_state::{Stage, StoredStates};
use super::{
    VALIDATOR_COUNT, audit_ledger, check_ledger, read_results, start_validator, submit_transfer,
};
use crate::compatibility::lock_out_release_1;
use crate::epochs::apply_change;
use crate::epochs::grants::{expect_debit, give_grant};
use crate::gateway::{COMMAND, CREATE, Caller, RESTART, connect_caller, start_gateway};
use crate::harness::{Workspace, lock_machine};

/// The load continues for this long after the validators stop.
const REMAINING_LOAD_SECONDS: u64 = 5;
const IN_FLIGHT_CALL_COUNT: usize = 20;

/// It prints the pause. With `RATE`, it is a benchmark, and takes all cores.
#[test]
#[ignore = "needs the binary of an earlier release"]
fn ledger_that_restarts_at_an_agreed_time_under_load_loses_and_repeats_nothing() {
    let rate: Option<u64> = read_variable("RATE");
    let _machine = rate.is_none().then(lock_machine);
    let account_count = read_variable("ACCOUNT_COUNT").unwrap_or(1000);
    let load_seconds = read_variable("LOAD_SECONDS").unwrap_or(5);
    let load = format!(
        "--rate {} --rejection-share 0.01 --duration {} --timeout 30",
        rate.unwrap_or(500),
        load_seconds + REMAINING_LOAD_SECONDS
    );
    let mut run = Run::start_with(&format!("--accounts {account_count}"), &load, 0);
    let (workspace, started_at) = (&run.workspace, Instant::now());
    let mut gateway = start_old_release(workspace, &format!("{COMMAND} {CREATE}"));
    let (caller, mut calls) = (connect_caller(workspace, &gateway), Vec::new());
    while calls.is_empty() || started_at.elapsed() < Duration::from_secs(load_seconds) {
        pay_next_key(&caller, &mut calls);
    }
    // The earlier release's `bench` keeps running, and that of 0.1 sends no token.
    (0..VALIDATOR_COUNT).for_each(|index| trust_loopback(workspace, index));
    (0..IN_FLIGHT_CALL_COUNT).for_each(|_| start_call(&caller, &mut calls));

    let stopped_at = Instant::now();
    run.validators.iter_mut().for_each(|validator| validator.send_signal(Signal::TERM));
    gateway.send_signal(Signal::TERM);
    for (index, validator) in run.validators.iter_mut().enumerate() {
        assert_eq!(validator.wait_for_exit(), Some(0), "{}", validator.read_log());
        *validator = start_validator(workspace, index);
    }
    let restart_time = stopped_at.elapsed();
    submit_transfer(workspace);
    let command_pause = stopped_at.elapsed();
    gateway.wait_for_exit();
    let is_release_1 = !workspace.read_file("net/genesis.json").contains("launch_nonce");
    if is_release_1 {
        lock_out_release_1(workspace);
    }
    let (_gateway, caller) = start_gateway(workspace, RESTART);
    calls.iter_mut().rev().take(IN_FLIGHT_CALL_COUNT).for_each(|call| call.post_call(&caller));
    let gateway_pause = stopped_at.elapsed();
    println!(
        "after the stop: restarted in {restart_time:.1?}, a new transfer saved in {command_pause:.1?}, \
         the calls in flight resolved in {gateway_pause:.1?}"
    );

    run.bench.wait_for_exit();
    let log = run.bench.read_log();
    let report: Value =
        log.lines().rfind(|line| line.starts_with('{')).expect(&log).parse().unwrap();
    println!("the earlier release's bench: {report}");
    // The client of release 1 cannot verify the receipts of a later release.
    assert!(is_release_1 || report["saved"] == report["submitted"]);

    std::thread::scope(|scope| {
        let switch = scope.spawn(|| switch_rules_and_use_grant(workspace));
        while !switch.is_finished() {
            pay_next_key(&caller, &mut calls);
        }
    });
    calls.iter_mut().for_each(|call| call.post_call(&caller));
    audit_ledger(workspace);
    // It fails if a saved row is missing or changed, or if a reference occurs twice.
    check_ledger(workspace, run.validators, &StoredStates::default(), Stage::Committed);
    let transfers = read_results(workspace, "transfers.csv", "reference");
    for reference in (FIRST_REFERENCE..).take(calls.len()) {
        assert!(transfers.contains_key(&reference.to_string()), "{reference}");
    }
    assert!(!read_results(workspace, "receipts.csv", "row").is_empty());
}

fn pay_next_key(caller: &Caller, calls: &mut Vec<KeyedCall>) {
    let key = format!("order-{}", calls.len());
    pay_keys(caller, calls, [key]);
}

fn switch_rules_and_use_grant(workspace: &Workspace) {
    let proposal = "change propose --cluster net --output change.json --rules-version 3";
    let needs_circuit = workspace.run_command(proposal).stderr.contains("needs circuit 2");
    let circuit = if needs_circuit { " --switch-circuit" } else { "" };
    apply_change(workspace, &format!("--rules-version 3{circuit}"));
    let lock = give_grant(workspace, 1, true);
    expect_debit(workspace, 1, None, "account_locked");
    expect_debit(workspace, 1, Some(&lock), "applied");
}
