//! The promise check on real processes.

use serde_json::Value;

use crate::harness::{BINARY, Workspace, find_free_ports, lock_machine};

pub fn run_fault_test(workspace: &Workspace, extra_arguments: &str) -> Value {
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

#[cfg(feature = "adversary")]
#[test]
fn evidence_of_junk_proofs_verifies_offline_and_only_for_its_own_ledger() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    // Only an assigned proof is verified. So the faulty validator claims the most threads, and does not
    // flood, which would pause its links.
    let generate = "devnet --generate-only --dir net --validators 4 --accounts 8 \
                    --prover-pool-size 4 --prover-threads 1 --set replica.leader_timeout_ms=1000";
    assert_eq!(workspace.run_command(generate).code, 0);
    let config = workspace.read_file("net/validator-3/node.toml");
    workspace.write_file("net/validator-3/node.toml", config.replace("prover = 1", "prover = 4"));
    let devnet = workspace.start_devnet("--byzantine foreign-proofs:1");
    let mut paths = Vec::new();
    crate::harness::wait_until("an honest validator stores evidence", || {
        // A leader keeps a prover that delivers, and its successor starts from the claims.
        let leader = workspace.get_status()["leader"].as_u64().unwrap() as usize;
        let transfer = "transfer --cluster net --from 0 --to 1 --amount 1 --timeout 300";
        devnet.send_signal(leader, rustix::process::Signal::STOP);
        let mut process = workspace.start_command(transfer);
        std::thread::sleep(std::time::Duration::from_secs(4));
        devnet.send_signal(leader, rustix::process::Signal::CONT);
        process.expect_json(0);
        workspace.expect_json(0, transfer);
        let directories =
            (0..3).map(|index| format!("{}/evidence", devnet.get_field(index, "data_dir")));
        let entries = directories.flat_map(|directory| std::fs::read_dir(directory).unwrap());
        paths = entries.map(|entry| entry.unwrap().path()).collect();
        paths.retain(|path| path.extension().is_some_and(|extension| extension == "evidence"));
        !paths.is_empty()
    });
    workspace.write_file("copy", std::fs::read(&paths[0]).unwrap());
    let result = workspace.expect_json(0, "evidence --genesis-file net/genesis.json copy");
    assert_eq!(
        (&result["valid"], &result["kind"], &result["validator"]),
        (&true.into(), &"unsound_proof".into(), &3.into())
    );

    let mut genesis: Value =
        serde_json::from_str(&workspace.read_file("net/genesis.json")).unwrap();
    genesis["members"][0]["name"] = "another".into();
    workspace.write_file("other.json", genesis.to_string());
    workspace.expect_error(2, "evidence --genesis-file other.json copy", "genesis root");
    workspace.expect_error(2, "evidence --genesis-file net/genesis.json other.json", "other.json");
}

/// Runs the product with three bugs: `transfer` ignores its key, `submit` takes a repeat for its first
/// run, and the backup of validator 0 is never updated.
const FAULTY_PRODUCT: &str = r#"#!/usr/bin/env bash
[[ $* == "backup create "*" backup-0" && -e backup-0 ]] && exit
for argument; do
  if [[ $1 == transfer && $argument == --key=* ]]; then
    arguments+=("--key=other-$$-$RANDOM" --repeat)
  else
    arguments+=("${argument%-again}")
  fi
done
exec "BINARY" "${arguments[@]}"
"#;

fn run_payments_test(workspace: &Workspace, expected_code: i32, arguments: &str) -> Value {
    let devnet = format!("--base-port {}", find_free_ports(8).unwrap());
    let load = "--dir net --rate 50 --fault-duration 1 --timeout 300";
    workspace
        .expect_json(expected_code, &format!("fault-test payments {arguments} {load} -- {devnet}"))
}

#[test]
fn each_payment_is_made_once_through_faults_of_gateways_and_history() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let result = run_payments_test(
        &workspace,
        0,
        "--faults kill-all --history-faults restore,damage-backup",
    );
    assert_eq!((&result["violation_count"], &result["history_copies"]), (&0.into(), &8.into()));
    assert_eq!(result["faults"]["NetworkPartition"], 1);
    for refusal in ["limit_exceeded", "request_conflict", "deadline_passed"] {
        assert!(result["calls"]["gateway"][refusal].as_u64().unwrap() > 0);
    }
    assert!(result["balance_reads"].as_u64().unwrap() > 0);
    for interface in ["gateway", "submit", "transfer"] {
        assert!(result["calls"][interface]["saved"].as_u64().unwrap() > 0);
    }
    assert!(
        result["feed_entries"].as_u64().unwrap() >= result["ledger_transfers"].as_u64().unwrap()
    );
}

#[test]
fn each_payment_is_made_once_through_key_rotations() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let result = run_payments_test(
        &workspace,
        0,
        "--faults rotate-keys --rounds 2 --gateway-faults --history-faults --network-faults",
    );
    assert_eq!(
        (&result["violation_count"], &result["faults"]["ValidatorRotateKeys"]),
        (&0.into(), &2.into())
    );
    assert!(result["calls"]["gateway"]["saved"].as_u64().unwrap() > 0);
}

fn list_broken_promises(script: &str, faults: &str) -> Vec<String> {
    use std::os::unix::fs::PermissionsExt;
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    workspace.write_file("faulty", script.replace("BINARY", BINARY.as_str()));
    std::fs::set_permissions(workspace.get_path("faulty"), PermissionsExt::from_mode(0o700))
        .unwrap();
    let arguments = format!("--binary faulty {faults} --gateway-faults --history-faults");
    let result = run_payments_test(&workspace, 1, &arguments);
    result["violation_counts"].as_object().unwrap().keys().cloned().collect()
}

#[test]
fn payments_test_detects_a_second_payment_a_false_result_and_a_lost_height() {
    let promises = list_broken_promises(FAULTY_PRODUCT, "--faults pause --network-faults");
    assert_eq!(promises, ["PaidOnce", "TrueResult", "HistoryKept"]);
}

/// Every gateway has the daily limit `LIMIT` instead of the one that was set.
const FAULTY_LIMITS: &str = r#"#!/usr/bin/env bash
if [[ $1 == gateway ]]; then
  sed "s/\"400\"/\"LIMIT\"/" ../tokens.toml >tokens.toml
fi
exec "BINARY" "${@/#..\/tokens.toml/tokens.toml}"
"#;

#[test]
fn payments_test_detects_a_false_refusal_and_an_exceeded_limit() {
    // One run cannot have both faults, because a refusal under the lower limit binds every gateway.
    for (limit, expected) in [("100", "FinalRefusal"), ("900", "LimitKept")] {
        let script = FAULTY_LIMITS.replace("LIMIT", limit);
        assert_eq!(list_broken_promises(&script, "--faults"), [expected]);
    }
}
