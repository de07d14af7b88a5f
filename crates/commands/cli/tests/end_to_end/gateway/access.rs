//! Access control and refusals, which need no running validator. Without one, a look-up of an
//! unused key gives `not_ready`.

use std::fs::{Permissions, set_permissions};
use std::os::unix::fs::PermissionsExt;

use reqwest::{Certificate, Client, Version};
use rustix::process::Signal;
use serde_json::{Value, json};
use tokio::task::JoinHandle;

use super::{
    COMMAND, CREATE, Caller, RESTART, RUNTIME, create_body, send_call, send_once, start_gateway,
};
use crate::harness::{Workspace, find_free_ports, wait_until};

pub fn create_workspace() -> Workspace {
    let (workspace, port) = (Workspace::new(), find_free_ports(8).unwrap());
    let devnet = format!("devnet --dir net --validators 4 --accounts 8 --base-port {port}");
    assert_eq!(workspace.run_command(&format!("{devnet} --generate-only")).code, 0);
    workspace
}

#[test]
fn every_documented_operation_requires_the_token() {
    let workspace = create_workspace();
    let (process, caller) = start_gateway(&workspace, CREATE);
    let document = send_once(caller.http.get(format!("{}/openapi.json", caller.url)));
    let paths = document["paths"].as_object().unwrap();
    assert_eq!(paths.len(), 16);
    for (path, operations) in paths {
        let path =
            path.replace("{key}", "key").replace("{account}", "0").replace("{position}", "1-0");
        for method in operations.as_object().unwrap().keys() {
            let method = method.to_uppercase().parse().unwrap();
            let call = caller.http.request(method, format!("{}{path}", caller.url));
            for token in ["", &caller.token[1..], &"0".repeat(64)] {
                let call = call.try_clone().unwrap().bearer_auth(token);
                assert_eq!(send_once(call)["code"], "unauthorized", "{path}");
            }
            assert_eq!(send_once(call)["code"], "unauthorized", "{path}");
        }
    }
    assert_eq!(caller.get_json("/v1/submissions/key")["code"], "not_ready");
    assert_eq!(caller.get_json("/v2/feed")["code"], "not_found");
    for path in ["/v2/feed", "/health/", "/openapi.json/v1/feed"] {
        let call = caller.http.get(format!("{}{path}", caller.url));
        assert_eq!(send_once(call)["code"], "unauthorized", "{path}");
    }
    assert!(!process.read_log().contains(&caller.token));
}

#[test]
fn address_other_than_loopback_requires_tls() {
    let workspace = create_workspace();
    workspace.expect_error(2, &format!("{COMMAND} --create --listen 0.0.0.0:0"), "needs TLS");
    assert!(!workspace.get_path("data").exists());
}

#[test]
fn tls_serves_both_http_versions_and_a_renewed_certificate_but_no_cleartext() {
    let workspace = create_workspace();
    let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    workspace.write_file("tls.crt", identity.cert.pem());
    workspace.write_file("tls.key", identity.signing_key.serialize_pem());
    let swapped = format!("{COMMAND} {CREATE} --tls-certificate tls.key --tls-key tls.crt");
    workspace.expect_error(1, &swapped, "cannot load tls.key and tls.crt");

    let arguments = format!("{CREATE} --tls-certificate tls.crt --tls-key tls.key");
    let (process, caller) = start_gateway(&workspace, &arguments);
    let root = Certificate::from_der(identity.cert.der()).unwrap();
    let create_builder = || Client::builder().no_proxy().tls_certs_only([root.clone()]);
    for (builder, version) in
        [(create_builder(), Version::HTTP_2), (create_builder().http1_only(), Version::HTTP_11)]
    {
        let caller = Caller { http: builder.build().unwrap(), ..caller.clone() };
        let call = caller.create_get("/v1/submissions/key");
        let response = RUNTIME.block_on(async { call.send().await }).unwrap();
        assert_eq!((response.version(), response.status().as_u16()), (version, 503));
    }
    let cleartext = caller.http.get(caller.url.replace("https:", "http:") + "/health");
    assert!(RUNTIME.block_on(async { cleartext.send().await }).is_err());

    let renewed = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
    let is_served = |root: &Certificate| {
        let http = Client::builder().no_proxy().tls_certs_only([root.clone()]).build().unwrap();
        RUNTIME.block_on(async { http.get(format!("{}/health", caller.url)).send().await }).is_ok()
    };
    workspace.write_file("tls.crt", renewed.cert.pem());
    wait_until("the mismatch is logged", || {
        process.read_log().contains("previous certificate stays")
    });
    assert!(is_served(&root));
    workspace.write_file("tls.key", renewed.signing_key.serialize_pem());
    wait_until("the new certificate is served", || {
        is_served(&Certificate::from_der(renewed.cert.der()).unwrap())
    });
}

#[test]
fn data_directory_is_private_exclusive_and_bound_to_one_member() {
    let workspace = create_workspace();
    let restart = format!("{COMMAND} {RESTART}");
    let (mut process, _) = start_gateway(&workspace, CREATE);
    let get_mode = |name| workspace.get_path(name).metadata().unwrap().permissions().mode() & 0o777;
    assert_eq!((get_mode("data"), get_mode("token")), (0o700, 0o600));
    workspace.expect_error(1, &restart, "another gateway is using data");
    process.send_signal(Signal::TERM);
    assert_eq!(process.wait_for_exit(), Some(0));

    workspace.expect_error(
        2,
        &restart.replace("--member 0", "--member 1"),
        "another ledger or member",
    );
    let identity = workspace.read_file("data/identity");
    workspace.write_file("data/identity", identity.replace("version 1", "version 2"));
    workspace.expect_error(2, &restart, "format version 2");
    workspace.write_file("data/identity", identity);
    let data_directory = workspace.get_path("data");
    set_permissions(&data_directory, Permissions::from_mode(0o770)).unwrap();
    start_gateway(&workspace, RESTART);
    set_permissions(&data_directory, Permissions::from_mode(0o755)).unwrap();
    workspace.expect_error(2, &restart, "has mode 755");
    std::fs::remove_dir_all(&data_directory).unwrap();
    start_gateway(&workspace, RESTART);
}

#[test]
fn invalid_submission_is_refused_and_leaves_its_key_unused() {
    let workspace = create_workspace();
    let (_process, caller) = start_gateway(&workspace, CREATE);
    let get_code = |key: &str, body: String| {
        send_once(caller.create_post("/v1/transfers?wait_ms=0", key, body))["code"].take()
    };
    let amounts = [
        "5",
        "1.5",
        "null",
        r#""1.5""#,
        r#""-1""#,
        r#""1e3""#,
        r#""""#,
        r#""18446744073709551616""#,
    ];
    for amount in amounts {
        let body = format!(r#"{{"transfers":[{{"from":0,"to":1,"amount":{amount}}}]}}"#);
        assert_eq!(get_code("key", body), "malformed", "{amount}");
    }
    let transfer = json!({ "from": 0, "to": 1, "amount": "1" });
    for (transfers, expected_code) in [
        (json!([{ "from": 0, "to": 1, "amount": "1", "link": true }]), "malformed"),
        (json!([{ "from": 0, "to": 1_u64 << 32, "amount": "1" }]), "malformed"),
        (json!([{ "from": 0, "to": 1, "amount": "1", "linked": true }]), "invalid_request"),
        (json!([]), "invalid_request"),
        (json!(vec![transfer; 1025]), "invalid_request"),
    ] {
        assert_eq!(get_code("key", json!({ "transfers": transfers }).to_string()), expected_code);
    }
    let body = create_body(0, 1, 1).to_string();
    for key in ["", "two words", "\"k1\";try=2", &"k".repeat(256)] {
        assert_eq!(get_code(key, body.clone()), "malformed", "{key}");
    }
    let pad_body = |length: usize| body.clone() + &" ".repeat(length - body.len());
    assert_eq!(get_code("key", pad_body((1 << 20) + 1)), "body_too_large");
    assert_eq!(caller.get_json("/v1/submissions/key")["code"], "not_ready");
    assert_eq!(get_code("key", pad_body(1 << 20)), "result_pending");
}

#[test]
fn full_send_window_refuses_new_keys_but_not_retries() {
    let workspace = create_workspace();
    let (_process, caller) = start_gateway(&workspace, CREATE);
    let body = json!({ "transfers": vec![json!({ "from": 0, "to": 1, "amount": "1" }); 1024] });
    let post_key = |index: usize| {
        let call = caller.create_post("/v1/transfers?wait_ms=0", &index.to_string(), &body);
        send_once(call)["code"].take()
    };
    (0..64).for_each(|index| assert_eq!(post_key(index), "result_pending"));
    assert_eq!(post_key(64), "overloaded");
    assert_eq!(post_key(63), "result_pending");
    assert_eq!(caller.get_json("/v1/submissions/64")["code"], "not_ready");
}

/// Starts `count` calls on one HTTP/2 connection, and returns once the gateway has stored them all.
fn start_waiting_calls(caller: Caller, count: usize, wait_ms: u64) -> Vec<JoinHandle<Value>> {
    let builder = Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge();
    let caller = Caller { http: builder.build().unwrap(), ..caller };
    assert_eq!(caller.get_json("/v1/submissions/0")["code"], "not_ready");
    let path = format!("/v1/transfers?wait_ms={wait_ms}");
    let start_call = |index: usize| {
        let call = caller.create_post(&path, &index.to_string(), create_body(0, 1, 1));
        RUNTIME.spawn(async { send_call(call).await.unwrap() })
    };
    let calls = (0..count).map(start_call).collect();
    for index in 0..count {
        let path = format!("/v1/submissions/{index}?wait_ms=0");
        wait_until("the key is stored", || caller.get_json(&path)["code"] == "result_pending");
    }
    calls
}

#[test]
fn waiting_calls_do_not_delay_others_on_their_connection() {
    let workspace = create_workspace();
    let (_process, caller) = start_gateway(&workspace, CREATE);
    let calls = start_waiting_calls(caller, 500, 60_000);
    assert!(calls.iter().all(|call| !call.is_finished()));
    calls.iter().for_each(JoinHandle::abort);
}

#[test]
fn termination_lets_an_open_call_finish() {
    let workspace = create_workspace();
    let (mut process, caller) = start_gateway(&workspace, CREATE);
    let call = start_waiting_calls(caller, 1, 2_000).remove(0);
    process.send_signal(Signal::TERM);
    assert_eq!(RUNTIME.block_on(call).unwrap()["code"], "result_pending");
    assert_eq!(process.wait_for_exit(), Some(0));
}
