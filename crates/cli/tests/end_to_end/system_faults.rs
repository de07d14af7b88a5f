//! The promise check on real processes whose system calls fail or lie, through preloaded libraries.

use std::process::Command;

use serde_json::json;

use crate::harness::{Devnet, Process, Workspace, lock_machine, wait_until};

/// Restarts all four validators of a new devnet, each under the command that `get_wrapper` returns.
fn start_wrapped_devnet(
    workspace: &Workspace,
    get_wrapper: impl Fn(usize) -> String,
) -> (Devnet, [Process; 4]) {
    let devnet = workspace.start_devnet("--accounts 100");
    devnet.kill_validators(&[0, 1, 2, 3]);
    let validators = [0, 1, 2, 3].map(|index| {
        devnet.start_validator(workspace, index, &Vec::from_iter(get_wrapper(index).split(' ')))
    });
    for index in 0..4 {
        let status = format!("status --cluster net --validator {index}");
        wait_until("the validator is ready", || workspace.run_command(&status).code == 0);
    }
    (devnet, validators)
}

fn start_observer(workspace: &Workspace) -> Process {
    let arguments = "--cluster net --rate 200 --duration 8 --timeout 300";
    let observer = workspace.start_command(&format!("fault-test observe {arguments}"));
    wait_until("the load starts", || observer.read_log().contains("recording from"));
    observer
}

fn expect_no_violation(mut observer: Process) {
    let result = observer.expect_json(0);
    assert_eq!((&result["violation_count"], &result["audits"]), (&json!(0), &json!(4)));
}

#[test]
#[ignore = "needs the Debian package fiu-utils"]
fn promises_hold_when_fsync_fails_on_half_of_the_validators() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let control = workspace.get_path("fiu").display().to_string();
    let (devnet, mut validators) =
        start_wrapped_devnet(&workspace, |_| format!("fiu-run -x -f {control}"));
    let observer = start_observer(&workspace);
    for validator in &validators[..2] {
        let failure = "enable name=posix/io/sync/fdatasync,failinfo=5";
        let arguments = ["-f", &control, "-c", failure, &validator.get_pid().to_string()];
        assert!(Command::new("fiu-ctrl").args(arguments).status().unwrap().success());
    }
    for (index, validator) in validators[..2].iter_mut().enumerate() {
        assert_eq!(validator.wait_for_exit(), Some(1));
        let log = validator.read_log();
        assert!(log.contains("cannot sync") && log.contains("Input/output error"), "{log}");
        *validator = devnet.start_validator(&workspace, index, &[]);
    }
    expect_no_violation(observer);
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn leader_whose_clock_steps_by_an_hour_is_replaced_and_promises_hold() {
    for offset in ["+1h", "-1h"] {
        let (_machine, workspace) = (lock_machine(), Workspace::new());
        let _processes = start_wrapped_devnet(&workspace, |index| {
            workspace.write_file(&format!("clock-{index}"), "+0");
            format!(
                "env LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1 FAKETIME_TIMESTAMP_FILE=clock-{index} \
                 FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1"
            )
        });
        let get_leader = || workspace.expect_json(0, "status --cluster net")["leader"].clone();
        let leader = get_leader();
        workspace.write_file(&format!("clock-{leader}"), offset);
        let observer = start_observer(&workspace);
        wait_until("the leader is replaced", || get_leader() != leader);
        workspace.write_file(&format!("clock-{leader}"), "+0");
        expect_no_violation(observer);
    }
}
