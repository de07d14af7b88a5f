//! The promise check on real processes.

use serde_json::Value;

use crate::harness::{Workspace, find_free_ports, lock_machine};

fn run_fault_test(workspace: &Workspace, extra_arguments: &str) -> Value {
    let port = find_free_ports(8).unwrap();
    let devnet = format!("--dir net --validators 4 --accounts 100 --base-port {port}");
    let arguments = "--account-quota 2 --rate 200 --fault-duration 1 --timeout 300";
    let command = format!("fault-test inject {devnet} {arguments} {extra_arguments}");
    let result = workspace.expect_json(0, command.trim_end());
    assert_eq!(result["violation_count"], 0);
    assert!(result["outcomes"]["applied"].as_u64().unwrap() > 0);
    assert!(result["reads"].as_u64().unwrap() > 0);
    result
}

#[test]
fn promises_hold_through_every_kind_of_fault() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let result = run_fault_test(&workspace, "");
    assert_eq!(result["audits"], 4);
    assert_eq!(result["recovery_ms"].as_array().unwrap().len(), 4);

    let check = "fault-test check --record net/fault-test.record";
    assert_eq!(workspace.expect_json(0, check), result);
    // Requests were saved during this interval, so it was no outage.
    let result = workspace.expect_json(1, &format!("{check} --outage 0:9999999999"));
    assert_eq!(result["violations"][0]["promise"], "P5");
    workspace.expect_error(2, "fault-test check --record net/cluster.json", "cluster.json");
}

#[cfg(feature = "adversary")]
#[test]
fn promises_hold_through_a_restart_with_a_validator_that_sends_junk_proofs() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let result = run_fault_test(&workspace, "--byzantine junk-proofs:1 --faults kill-all");
    assert_eq!(result["audits"], 3);
}

#[cfg(feature = "adversary")]
#[test]
fn promises_hold_with_a_validator_that_is_never_ready() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let result = run_fault_test(&workspace, "--byzantine withhold:1 --faults pause-quorum");
    assert_eq!(result["audits"], 3);
}
