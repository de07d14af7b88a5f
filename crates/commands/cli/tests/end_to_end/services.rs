//! The validator and the gateway as processes under a service manager.

use std::io::Write;
use std::time::Duration;

use rustix::process::Signal;

use crate::harness::{Workspace, find_free_ports, lock_machine, wait_until};

#[test]
fn services_outlast_a_full_log_pipe_and_sighup_and_stop_on_sigterm() {
    let (_lock, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet_of_size(1, "--accounts 2");
    devnet.kill_validators(&[0]);
    let (_reader, mut pipe) = std::io::pipe().unwrap();
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while pipe.write(b"x").is_ok() {}
    rustix::io::ioctl_fionbio(&pipe, false).unwrap();

    let address = format!("127.0.0.1:{}", find_free_ports(1).unwrap());
    let gateway = "gateway --cluster net --member 0 --data-dir data --token-file token --create";
    let http = reqwest::blocking::Client::builder().no_proxy().timeout(Duration::from_secs(5));
    let http = http.build().unwrap();
    let mut processes = [
        ("node --config net/validator-0/node.toml", devnet.get_field(0, "api_url")),
        (&format!("{gateway} --listen {address}"), &format!("http://{address}")),
    ]
    .map(|(arguments, url)| {
        let mut process = workspace.start_command_with_output(arguments, &pipe);
        wait_until("the service listens", || http.get(format!("{url}/health")).send().is_ok());
        process.send_signal(Signal::HUP);
        process
    });
    workspace.expect_json(0, "transfer --cluster net --from 0 --to 1 --amount 1");
    for process in processes.iter_mut().rev() {
        process.send_signal(Signal::TERM);
        assert_eq!(process.wait_for_exit(), Some(0));
    }
}
