//! A validator that catches up after a pause.

use rustix::process::Signal;
use serde_json::{Value, json};

use crate::harness::{Workspace, lock_machine, wait_until};

#[test]
fn validator_that_was_ready_serves_reads_after_a_state_sync_without_a_quorum() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.send_signal(3, Signal::STOP);
    // Otherwise it would find the missed heights in its sockets.
    for validator in 0..3 {
        let command = format!("status --url {}", devnet.get_field(validator, "api_url"));
        wait_until("its links have closed", || {
            let status = serde_json::from_str::<Value>(&workspace.run_command(&command).stdout);
            status.is_ok_and(|status| status["validators"]["missing"] == json!([3]))
        });
    }
    // Two seals are beyond the replica's own catch-up.
    let [_, rotation] = [0, 1].map(|member| {
        workspace
            .expect_json(0, &format!("rotate-key --cluster net --member {member} --key transfer"))
    });
    let read = |validator| {
        let height = &rotation["height"];
        format!(
            "balance --cluster net --account 2 --validator {validator} --min-height {height} --timeout 60"
        )
    };
    workspace.expect_json(0, &read(2));
    devnet.kill_validators(&[0, 1]);
    devnet.send_signal(3, Signal::CONT);
    wait_until("the state sync ends", || {
        workspace.read_file("net/validator-3/node.log").contains("rebuilt the replica")
    });
    workspace.expect_json(0, &read(3));
}

#[test]
fn validator_that_is_far_behind_is_not_ready() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --set storage.proof_margin=10000");
    let get_height = |status: &Value, name: &str| status["heights"][name].as_u64().unwrap();
    devnet.send_signal(3, Signal::STOP);
    let _load = workspace.start_command("bench --cluster net --rate 50 --duration 300");
    wait_until("validator 3 lags", || get_height(&workspace.get_status(), "finalized") > 300);
    devnet.send_signal(3, Signal::CONT);
    let status_command = format!("status --url {}", devnet.get_field(3, "api_url"));
    wait_until("validator 3 catches up", || {
        let status = serde_json::from_str(&workspace.run_command(&status_command).stdout).unwrap();
        let height = get_height(&status, "finalized");
        let lag = get_height(&status, "highest_certified").saturating_sub(height);
        assert!(height == 0 || lag < 128 || status["is_ready"] == false, "{status}");
        height > 300
    });
}
