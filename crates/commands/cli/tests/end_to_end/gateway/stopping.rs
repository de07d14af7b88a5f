//! A gateway that is told to stop. No validator runs, so every call waits.

use rustix::process::Signal;

use super::access::create_workspace;
use super::{CREATE, RESTART, create_body, start_gateway};
use crate::harness::wait_until;

#[test]
fn stopping_gateway_fails_readiness_answers_its_calls_and_lets_a_successor_start() {
    let workspace = create_workspace();
    let arguments = format!("{CREATE} --stop-delay 3 --call-log calls.log");
    let (mut process, caller) = start_gateway(&workspace, &arguments);
    std::thread::scope(|scope| {
        let read = scope.spawn(|| caller.get_json("/v1/feed?cursor=9-0&wait_ms=60000"));
        let payment = scope
            .spawn(|| caller.post_once("/v1/transfers?wait_ms=60000", "key", create_body(0, 1, 1)));
        wait_until("the call is accepted", || !workspace.read_file("calls.log").is_empty());
        process.send_signal(Signal::TERM);
        caller.wait_until_unready("stopping");
        wait_until("the port is closed", || {
            std::net::TcpStream::connect(caller.url.trim_start_matches("http://")).is_err()
        });
        let _successor = start_gateway(&workspace, RESTART);
        assert_eq!(payment.join().unwrap()["code"], "result_pending");
        assert_eq!(read.join().unwrap()["code"], "not_ready");
    });
    assert_eq!(process.wait_for_exit(), Some(0));
}
