//! The promise check on real processes whose system calls fail or lie, through preloaded libraries.

use std::process::Command;

use serde_json::json;

use crate::harness::{BINARY, Devnet, Process, Workspace, lock_machine, wait_until};

/// Restarts all four validators, each under the command that `get_wrapper` returns.
pub fn start_wrapped_validators(
    workspace: &Workspace,
    devnet: &Devnet,
    get_wrapper: impl Fn(usize) -> String,
) -> [Process; 4] {
    devnet.kill_validators(&[0, 1, 2, 3]);
    [0, 1, 2, 3].map(|index| {
        devnet.start_validator(workspace, index, &Vec::from_iter(get_wrapper(index).split(' ')))
    })
}

fn start_wrapped_devnet(
    workspace: &Workspace,
    get_wrapper: impl Fn(usize) -> String,
) -> (Devnet, [Process; 4]) {
    let devnet = workspace.start_devnet("--accounts 100");
    let validators = start_wrapped_validators(workspace, &devnet, get_wrapper);
    for index in 0..4 {
        let status = format!("status --cluster net --validator {index}");
        wait_until("the validator is ready", || workspace.run_command(&status).code == 0);
    }
    (devnet, validators)
}

/// The file `clock-INDEX` holds the offset of each validator's clock.
fn start_devnet_with_clock_files(workspace: &Workspace) -> (Devnet, [Process; 4]) {
    start_wrapped_devnet(workspace, |index| {
        workspace.write_file(&format!("clock-{index}"), "+0");
        format_clock_wrapper(index)
    })
}

fn format_clock_wrapper(index: usize) -> String {
    format!(
        "env LD_PRELOAD=/usr/$LIB/faketime/libfaketimeMT.so.1 FAKETIME_TIMESTAMP_FILE=clock-{index} \
         FAKETIME_CACHE_DURATION=1 FAKETIME_DONT_FAKE_MONOTONIC=1"
    )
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
        let _processes = start_devnet_with_clock_files(&workspace);
        let get_leader = || workspace.get_status()["leader"].clone();
        let leader = get_leader();
        workspace.write_file(&format!("clock-{leader}"), offset);
        let observer = start_observer(&workspace);
        wait_until("the leader is replaced", || get_leader() != leader);
        workspace.write_file(&format!("clock-{leader}"), "+0");
        expect_no_violation(observer);
    }
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn status_names_each_wrong_clock() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _processes = start_devnet_with_clock_files(&workspace);
    let set_clocks = |count, offset| {
        (0..count).for_each(|index| workspace.write_file(&format!("clock-{index}"), offset));
    };
    let wait_for_diagnosis = |index, exit_code, expected| {
        wait_until(expected, || {
            let output =
                workspace.run_command(&format!("status --cluster net --validator {index}"));
            output.code == exit_code && output.stdout.contains(expected)
        });
    };
    set_clocks(1, "+1d");
    wait_for_diagnosis(0, 1, "Wrong clock: this validator's clock is");
    wait_for_diagnosis(1, 0, "Contact member-0 (validator 0): clock");

    set_clocks(4, "+1d");
    wait_for_diagnosis(1, 1, "the clock of the host that runs this command");
    // To prove that this request has expired, the validators finalize a batch with their time.
    let _transfer =
        workspace.start_command("transfer --cluster net --from 0 --to 1 --amount 1 --timeout 300");
    wait_until("a batch is finalized", || workspace.get_status()["heights"]["finalized"] != 0);

    set_clocks(4, "+0");
    wait_for_diagnosis(1, 1, "ahead of the validators' clocks, so no transfer is saved");
}

#[test]
#[ignore = "needs the Debian package libfaketime"]
fn step_of_all_clocks_ages_no_history_of_a_running_validator() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --set storage.snapshot_interval_heights=1");
    // A validator watches its clock once it has history.
    crate::storage::save_transfers(&workspace, 1);
    let _validators = start_wrapped_validators(&workspace, &devnet, |index| {
        workspace.write_file(&format!("clock-{index}"), "+0");
        format_clock_wrapper(index)
    });
    let run_command = |arguments: &str| {
        let command = format!("{} {} {arguments}", format_clock_wrapper(0), *BINARY);
        workspace.start_process(command.split(' ')).expect_json(0)
    };
    let pay = || run_command("transfer --cluster net --from 0 --to 1 --amount 1 --timeout 300");
    (0..3).for_each(|_| drop(pay()));
    (0..4).for_each(|index| workspace.write_file(&format!("clock-{index}"), "+70d"));
    wait_until("validator 0 has the new time", || {
        let status = workspace.run_command("status --cluster net --validator 0").stdout;
        status.contains("the clock of the host that runs this command")
    });
    let (config, url) = ("--config net/validator-0/node.toml", devnet.get_field(0, "api_url"));
    let prune = format!("history prune {config} --archive archives");
    // Only the minimum age keeps the history once a snapshot after the step is under the aggregate.
    wait_until("a prune without a minimum age deletes the heights before the step", || {
        let height = [(); 3].map(|()| pay()["height"].take())[2].clone();
        run_command(&format!(
            "export-proof --url {url} --min-height {height} --timeout 300 --output bundle"
        ));
        run_command(&format!("history export {config} --output archives/"));
        assert_eq!(run_command(&prune)["pruned_heights"], 0);
        run_command(&format!("{prune} --min-age-days 0"))["pruned_heights"] != 0
    });
}

/// The library stands for AWS-LC, whose destructor makes a later TLS handshake of another thread abort.
#[test]
fn command_keeps_its_output_and_exit_code_if_a_library_destructor_would_abort() {
    let workspace = Workspace::new();
    let source =
        "#include <stdlib.h>\n__attribute__((destructor)) void abort_at_exit(void) { abort(); }";
    workspace.compile_preload_library("abort", source);
    for (arguments, expected_code) in [("completions bash", 0), ("runs --profile missing.toml", 2)]
    {
        let expected = workspace.run_command(arguments);
        let output =
            workspace.build_command(arguments).env("LD_PRELOAD", "./abort.so").output().unwrap();
        assert_eq!(output.status.code(), Some(expected_code), "{arguments}: {}", output.status);
        assert_eq!(
            [output.stdout, output.stderr],
            [expected.stdout, expected.stderr].map(Vec::from)
        );
    }
}
