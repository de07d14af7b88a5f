//! Two gateways behind HAProxy, with the configuration in `deploy/`.

use std::io::{BufRead, BufReader, Read, Write};
use std::net::{TcpListener, TcpStream};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use reqwest::{Certificate, Client};
use rustix::process::Signal;

use super::{Caller, RUNTIME, create_body, start_gateway_in};
use crate::harness::{Workspace, find_free_ports, lock_machine, wait_until};

const CALLER_COUNT: u64 = 16;
const CONFIG: &str = include_str!("../../../../../../deploy/haproxy.cfg");

/// Stands for both gateways. It closes the connection of the first write, and answers later ones with 401.
fn serve_mock_gateways(listener: TcpListener) {
    let mut write_count = 0;
    for stream in listener.incoming().flatten() {
        let mut reader = BufReader::new(&stream);
        let lines = reader.by_ref().lines().map_while(Result::ok);
        let head = Vec::from_iter(lines.take_while(|line| !line.is_empty()));
        let is_write = head.first().is_some_and(|line| line.starts_with("POST"));
        write_count += usize::from(is_write);
        if is_write && (reader.read_exact(&mut [0; 2]).is_err() || write_count == 1) {
            continue;
        }
        let status = if is_write { 401 } else { 200 };
        let response =
            format!("HTTP/1.1 {status} \r\nconnection: close\r\ncontent-length: 0\r\n\r\n");
        _ = (&stream).write_all(response.as_bytes());
    }
}

#[test]
#[ignore = "needs the Debian package haproxy"]
fn call_that_a_gateway_drops_is_repeated_and_never_denied() {
    let (workspace, listener) = (Workspace::new(), TcpListener::bind("127.0.0.1:0").unwrap());
    let gateway_address = listener.local_addr().unwrap().to_string();
    std::thread::spawn(|| serve_mock_gateways(listener));
    let address = format!("127.0.0.1:{}", find_free_ports(1).unwrap());
    let config = CONFIG
        .replace("10.0.0.11:8700", &gateway_address)
        .replace("10.0.0.12:8700", &gateway_address)
        .replace("0.0.0.0:8443 ssl crt callers.pem alpn h2,http/1.1", &address)
        .replace(" ssl verify required ca-file gateways-ca.pem alpn h2 check-alpn http/1.1", "");
    workspace.write_file("haproxy.cfg", config);
    let _proxy = workspace.start_process("haproxy -db -f haproxy.cfg".split(' '));
    wait_until("HAProxy listens", || TcpStream::connect(&address).is_ok());
    let post_call = || {
        let (mut stream, mut response) = (TcpStream::connect(&address).unwrap(), String::new());
        let head = "POST /v1/transfers HTTP/1.1\r\nhost: a\r\nconnection: close\r\ncontent-length: 2\r\n\r\n";
        for part in [head, "{}"] {
            stream.write_all(part.as_bytes()).unwrap();
            std::thread::sleep(std::time::Duration::from_millis(100));
        }
        stream.read_to_string(&mut response).unwrap();
        response
    };
    let (repeated, single) = (post_call(), post_call());
    assert!(
        repeated.starts_with("HTTP/1.1 504") && repeated.contains("result_pending"),
        "{repeated}"
    );
    assert!(single.starts_with("HTTP/1.1 401"), "{single}");
}

#[test]
#[ignore = "needs the Debian package haproxy"]
fn restart_of_each_gateway_under_load_fails_no_call() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let (certificate, key) = (identity.cert.pem(), identity.signing_key.serialize_pem());
    workspace.write_file("gateways-ca.pem", &certificate);
    workspace.write_file("callers.pem", format!("{certificate}{key}"));
    let root = Certificate::from_pem(certificate.as_bytes()).unwrap();
    // A retry by the client would hide a failed call.
    let http = Client::builder()
        .retry(reqwest::retry::never())
        .no_proxy()
        .tls_certs_only([root])
        .build()
        .unwrap();

    let port = find_free_ports(3).unwrap();
    let get_address = |index: u16| format!("127.0.0.1:{}", port + index);
    let start_gateway = |index: u16| {
        let arguments = format!(
            "--create --listen {} --tls-certificate gateways-ca.pem --tls-key callers.pem --stop-delay 3",
            get_address(index)
        );
        let (process, caller) = start_gateway_in(&workspace, &format!("data-{index}"), &arguments);
        let caller = Caller { http: http.clone(), ..caller };
        caller.wait_until_ready();
        (process, caller)
    };
    let mut gateways = [0, 1].map(start_gateway);
    let config = CONFIG
        .replace("/etc/haproxy", &workspace.get_path("").display().to_string())
        .replace("10.0.0.11:8700", &get_address(0))
        .replace("10.0.0.12:8700", &get_address(1))
        .replace("0.0.0.0:8443", &get_address(2));
    workspace.write_file("haproxy.cfg", config);
    let proxy = workspace.start_process("haproxy -db -f haproxy.cfg".split(' '));
    let caller = Caller { url: format!("https://{}", get_address(2)), ..gateways[0].1.clone() };
    wait_until("HAProxy listens", || {
        let call = http.get(format!("{}/ready", caller.url));
        RUNTIME.block_on(async { call.send().await }).is_ok()
    });

    let (initial_balance, paid_count) = (caller.get_balance(1), AtomicU64::new(0));
    // The callers stop when this is dropped, which a panic does too.
    let load_guard = Arc::new(());
    let load = Arc::downgrade(&load_guard);
    let pay_until_finished = |caller_index: u64| {
        for index in (0..).take_while(|_| load.strong_count() > 0) {
            let key = format!("{caller_index}-{index}");
            let response = caller.post_once("/v1/transfers", &key, create_body(0, 1, 1));
            assert_eq!(response["results"][0]["status"], "applied", "{response}");
            paid_count.fetch_add(1, Ordering::Relaxed);
        }
    };
    std::thread::scope(|scope| {
        let callers = Vec::from_iter(
            (0..CALLER_COUNT).map(|index| scope.spawn(move || pay_until_finished(index))),
        );
        let wait_for_payments = || {
            let expected_count = paid_count.load(Ordering::Relaxed) + 4 * CALLER_COUNT;
            wait_until("more calls are paid", || {
                paid_count.load(Ordering::Relaxed) >= expected_count
                    || callers.iter().any(|thread| thread.is_finished())
            });
        };
        for (index, name) in [(0, "first"), (1, "second")] {
            wait_for_payments();
            let process = &mut gateways[usize::from(index)].0;
            process.send_signal(Signal::TERM);
            process.wait_for_exit();
            let wait_for_state = |state| {
                let message = format!("gateways/{name} is {state}");
                wait_until(&message, || proxy.read_log().contains(&message));
            };
            wait_for_state("DOWN");
            gateways[usize::from(index)] = start_gateway(index);
            wait_for_state("UP");
        }
        wait_for_payments();
        drop(load_guard);
    });
    let expected_balance = initial_balance + paid_count.into_inner();
    wait_until("the balance shows every payment once", || {
        caller.get_balance(1) == expected_balance
    });

    // Without a quorum no gateway is ready, but each still serves reads.
    devnet.kill_validators(&[2, 3]);
    wait_until("both gateways are down", || proxy.read_log().contains("0 active and"));
    let account = caller.get_json("/v1/accounts/0?min_height=0");
    assert!(account["balance"].is_string(), "{account}");
}
