//! The diagnoses of running validators.

use std::thread::sleep;
use std::time::{Duration, Instant};

use rustix::process::Signal;

use crate::harness::{Workspace, lock_machine, wait_until};

/// A pause explains missing reports for one report timeout: 7 s among 4 validators, and 143 s among 1,024.
#[test]
fn earlier_pause_does_not_hide_a_lost_quorum_beyond_the_report_timeout() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    devnet.send_signal(0, Signal::STOP);
    sleep(Duration::from_secs(6));
    devnet.kill_validators(&[2, 3]);
    devnet.send_signal(0, Signal::CONT);
    let resumed_at = Instant::now();
    wait_until("validator 0 reports the lost quorum", || {
        let output = workspace.run_command("status --cluster net --validator 0");
        output.stdout.contains("No quorum")
    });
    assert!(resumed_at.elapsed() < Duration::from_secs(100));
}
