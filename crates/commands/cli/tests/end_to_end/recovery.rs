//! Crashes of validators and of the client.

use std::path::Path;

use rustix::process::Signal;
use serde_json::json;
use silverbrook_node::NodeConfig;
use silverbrook_storage::check_unlocked;

use crate::harness::{Devnet, Workspace, find_free_ports, lock_machine, wait_until};

fn get_finalized_height(workspace: &Workspace) -> u64 {
    workspace.get_status()["heights"]["finalized"].as_u64().unwrap()
}

/// Checks that each validator, alone, serves the same balances at `min_height` or later.
fn expect_equal_balances(workspace: &Workspace, min_height: u64) -> String {
    let files = [0, 1, 2, 3].map(|index| {
        let arguments = format!("--validator {index} --min-height {min_height} --timeout 300");
        workspace
            .expect_json(0, &format!("balances --cluster net {arguments} --output balances.csv"));
        workspace.read_file("balances.csv")
    });
    assert!(files.iter().all(|file| *file == files[0]));
    files[0].clone()
}

#[test]
fn load_survives_a_killed_leader_which_then_catches_up_from_an_empty_disk() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 1000");
    let mut bench = workspace.start_command("bench --cluster net --rate 50 --duration 3 --verify");
    wait_until("a batch is finalized", || get_finalized_height(&workspace) > 0);
    let leader = workspace.get_status()["leader"].as_u64().unwrap() as usize;
    devnet.kill_validators(&[leader]);
    let result = bench.expect_json(0);
    assert_eq!((&result["saved"], &result["verified"]), (&json!(150), &json!(true)));

    std::fs::remove_dir_all(devnet.get_field(leader, "data_dir")).unwrap();
    devnet.restart_validator(&workspace, leader);
    expect_equal_balances(&workspace, result["height"].as_u64().unwrap());
    // A quorum now needs the validator that recovered.
    let status = format!("status --cluster net --validator {leader}");
    wait_until("the validator votes again", || {
        workspace.run_command(&status).stdout.contains("\"active\"")
    });
    devnet.kill_validators(&[(leader + 1) % 4]);
    workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 1 --timeout 300");
}

#[test]
fn load_survives_killing_every_validator_and_the_devnet_resumes() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 1000");
    let mut bench = workspace.start_command("bench --cluster net --rate 50 --duration 3 --verify");
    wait_until("a batch is finalized", || get_finalized_height(&workspace) > 0);
    devnet.kill_validators(&[0, 1, 2, 3]);
    (0..4).for_each(|index| devnet.restart_validator(&workspace, index));
    let result = bench.expect_json(0);
    assert_eq!((&result["saved"], &result["verified"]), (&json!(150), &json!(true)));
    let height = result["height"].as_u64().unwrap();
    let expected = expect_equal_balances(&workspace, height);

    let genesis_root = devnet.get_genesis_root().to_owned();
    drop(devnet);
    let resumed = workspace.start_devnet("--accounts 1000");
    assert_eq!(resumed.get_genesis_root(), genesis_root);
    assert_eq!(expect_equal_balances(&workspace, height), expected);
    let transfer = workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 1");
    assert!(transfer["height"].as_u64().unwrap() > height);
}

#[test]
fn validators_stop_when_the_devnet_is_killed() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    devnet.process.send_signal(Signal::KILL);
    // An orphan's pid exists until init reaps it, so the test observes the lock instead.
    for index in 0..4 {
        let data_directory = Path::new(devnet.get_field(index, "data_dir"));
        wait_until("the validator exits", || check_unlocked(data_directory).is_ok());
    }
}

#[test]
fn devnet_that_is_not_ready_keeps_its_other_validators_when_one_is_killed() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let port = find_free_ports(14).unwrap();
    let settings = format!("--dir net --validators 7 --accounts 8 --base-port {port}");
    // Four of seven are no quorum, so none becomes ready.
    let process = workspace.start_command(&format!("devnet {settings} --only 0-3"));
    wait_until("the validators start", || process.read_log().contains("started 4 validators"));
    let mut devnet = Devnet::new(&workspace, process);
    for (index, signal) in [(0, Signal::KILL), (1, Signal::TERM)] {
        devnet.send_signal(index, signal);
        let message = format!("validator {index} ended");
        wait_until(&message, || devnet.process.read_log().contains(&message));
    }
    (4..7).for_each(|index| {
        let config_path = workspace.get_path(&format!("net/validator-{index}/node.toml"));
        silverbrook_node::init_data_dir(&NodeConfig::load(&config_path).unwrap()).unwrap();
        devnet.restart_validator(&workspace, index);
    });
    devnet.process.wait_for_ready_line();
    workspace.expect_json(0, "transfer --cluster net --from 2 --to 3 --amount 1 --timeout 300");
}

#[test]
fn restarted_validator_waits_for_its_previous_process_to_exit() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    // Validator 0 is held up by the lock on `data_dir`, and validator 1 by its ports alone.
    for (index, expected) in [(0, "in use by another process"), (1, "cannot listen on")] {
        if index == 1 {
            let lock_path = format!("{}/lock", devnet.get_field(index, "data_dir"));
            std::fs::remove_file(lock_path).unwrap();
        }
        devnet.restart_validator(&workspace, index);
        wait_until("the new process reports the conflict", || {
            devnet.read_restart_log().contains(expected)
        });
        devnet.kill_validators(&[index]);
    }
    let transfer =
        workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 1 --timeout 300");
    expect_equal_balances(&workspace, transfer["height"].as_u64().unwrap());
}

#[test]
fn validator_that_is_still_starting_exits_with_0_on_sigterm_and_sigint() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    for signal in [Signal::TERM, Signal::INT] {
        let mut successor = devnet.start_validator(&workspace, 0, &[]);
        wait_until("the new process reports the conflict", || {
            successor.read_log().contains("in use by another process")
        });
        successor.send_signal(signal);
        assert_eq!(successor.wait_for_exit(), Some(0), "{signal:?}");
    }
}

#[test]
fn transfer_without_a_quorum_is_unknown_and_later_resolves_consistently() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let mut devnet = workspace.start_devnet("--accounts 8");
    devnet.kill_validators(&[2, 3]);
    let result =
        workspace.expect_json(1, "transfer --cluster net --from 0 --to 1 --amount 1 --timeout 2");
    assert_eq!((&result["status"], &result["height"]), (&json!("unknown"), &json!(null)));
    let load = "bench --cluster net --rate 1 --duration 1 --timeout 0.5 --rejection-share 1 --receipts receipts.csv";
    let report = workspace.expect_json(0, load);
    assert_eq!((&report["saved"], &report["p99_ms"]), (&json!(0), &json!(null)));
    assert_eq!(
        workspace.read_file("receipts.csv"),
        "row,status,height,index,latency_ms\n0,unknown,,,\n"
    );
    workspace.expect_error(1, "status --cluster net --all", "finality needs 3");

    devnet.restart_validator(&workspace, 2);
    let signed_request = result["signed_request"].as_str().unwrap();
    let output = workspace
        .run_command(&format!("request --cluster net --timeout 300 --resubmit {signed_request}"));
    let expected = match output.code {
        0 => "999999999",
        _ if output.stdout.contains("expired") => "1000000000",
        _ => panic!("{}", output.stderr),
    };
    workspace.expect_json(0, "transfer --cluster net --from 4 --to 5 --amount 1");
    assert_eq!(workspace.expect_json(0, "balance --cluster net --account 0")["balance"], expected);
}
