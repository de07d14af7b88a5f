//! What holds on every documented route: a token's share, and its revocation during a call. Without a running
//! validator, each read waits.

use std::os::unix::fs::MetadataExt;

use futures_util::future::join_all;
use reqwest::{Client, Method, RequestBuilder};
use serde_json::{Value, json};

use super::access::create_workspace;
use super::refusals::start_with_token;
use super::tokens::add_token;
use super::{
    COMMAND, CREATE, Caller, RUNTIME, connect_caller, create_body, send_call, send_once,
    start_gateway,
};
use crate::harness::{BINARY, Process, Workspace, wait_until};

const DRY_RUN: &str = "/v1/transfers/dry-run";

/// One call for each operation of the OpenAPI document. The first value tells whether it is a read.
fn list_calls(caller: &Caller, query: &str) -> Vec<(bool, RequestBuilder)> {
    let document = caller.get_json("/openapi.json");
    let paths = document["paths"].as_object().unwrap().iter();
    let calls = paths.flat_map(|(template, operations)| {
        operations.as_object().unwrap().keys().map(move |method| {
            let method: Method = method.to_uppercase().parse().unwrap();
            let url = format!("{}{}?{query}", caller.url, template.replace(['{', '}'], ""));
            let is_read = method == Method::GET || template == DRY_RUN;
            (is_read, caller.http.request(method, url).bearer_auth(&caller.token))
        })
    });
    calls.collect()
}

fn use_http2(caller: Caller) -> Caller {
    let builder = Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge();
    Caller { http: builder.build().unwrap(), ..caller }
}

#[test]
fn token_that_fills_its_share_is_refused_on_every_route_and_another_on_none() {
    let workspace = create_workspace();
    let [token, other_token] =
        ["dashboard --read-only", "desk"].map(|it| add_token(&workspace, it));
    let (_process, caller) = start_with_token(&workspace, "data", &token);
    let (other, caller) = (Caller { token: other_token, ..caller.clone() }, use_http2(caller));
    let calls = [&caller, &other].map(|caller| list_calls(caller, "unknown=1"));
    let query = "min_height=999&wait_ms=60000";
    let create_large_call = |caller: &Caller, query: &str| {
        let body = create_body(0, 1, 1).to_string() + &" ".repeat(1_000_000);
        caller.create_post(&format!("{DRY_RUN}?{query}"), "", body)
    };
    let mut waiting = Vec::new();
    wait_until("the share of bodies is used up", || {
        waiting.push(RUNTIME.spawn(send_call(create_large_call(&caller, query))));
        assert!(waiting.len() < 200, "over 64 MiB of bodies are admitted");
        send_once(create_large_call(&caller, "unknown=1"))["code"] == "overloaded"
    });
    assert_eq!(send_once(create_large_call(&other, "unknown=1"))["code"], "malformed");

    // Half of the 65,536 calls. With its header, a read counts as up to 8.
    let mut start_reads = |count, header_length| {
        let read = caller.create_get(&format!("/v1/accounts/0?{query}"));
        let read = read.header("padding", "0".repeat(header_length));
        waiting.extend((0..count).map(|_| RUNTIME.spawn(send_call(read.try_clone().unwrap()))));
        assert!(waiting.len() < 16_000, "over 32,768 calls are admitted");
    };
    start_reads(4096, 14 << 10);
    wait_until("the share of calls is used up", || {
        start_reads(8, 0);
        caller.get_json("/v1/token")["code"] == "overloaded"
    });
    let [own_calls, other_calls] = calls;
    for ((_, call), (_, other_call)) in own_calls.into_iter().zip(other_calls) {
        let description = format!("{call:?}");
        assert_eq!(send_once(call)["code"], "overloaded", "{description}");
        assert_eq!(send_once(other_call)["code"], "malformed", "{description}");
    }
    waiting.iter().for_each(|call| call.abort());
}

#[test]
fn token_that_fills_the_send_window_leaves_room_for_another() {
    let workspace = create_workspace();
    let [token, other_token] = ["bulk", "desk"].map(|name| add_token(&workspace, name));
    let (_process, caller) = start_with_token(&workspace, "data", &token);
    let other = Caller { token: other_token, ..caller.clone() };
    let post_call = |caller: &Caller, key: u32, transfer_count| {
        let transfers = vec![json!({ "from": 0, "to": 1, "amount": "1" }); transfer_count];
        let body = json!({ "transfers": transfers });
        caller.post_once("/v1/transfers?wait_ms=0", &key.to_string(), body)["code"].take()
    };
    assert!((0..100).any(|key| post_call(&caller, key, 1024) == "overloaded"));
    for key in 100..110 {
        assert_eq!(post_call(&other, key, 1), "result_pending");
    }
    assert_eq!(post_call(&caller, 110, 1), "overloaded");
}

#[test]
fn read_that_waits_during_a_revocation_gets_401_on_every_route() {
    let workspace = create_workspace();
    let token = add_token(&workspace, "dashboard --read-only");
    let (_process, caller) = start_with_token(&workspace, "data", &token);
    let caller = use_http2(caller);
    let calls = list_calls(&caller, "min_height=999&wait_ms=15000").into_iter();
    let responses = RUNTIME.spawn(join_all(calls.filter(|it| it.0).map(|it| send_call(it.1))));
    // It follows the reads on their connection.
    assert_eq!(caller.get_json("/v1/token")["name"], "dashboard");
    workspace.expect_json(0, "token revoke --tokens tokens.toml --name dashboard");
    for response in RUNTIME.block_on(responses).unwrap() {
        assert_eq!(response.unwrap()["code"], "unauthorized");
    }
}

#[test]
fn legs_of_zero_count_towards_the_limit_on_transfers() {
    let workspace = create_workspace();
    let (_process, caller) = start_gateway(&workspace, CREATE);
    let mut transfers = vec![json!({ "from": 0, "to": 1, "amount": "0", "linked": true }); 1024];
    transfers.push(json!({ "from": 0, "to": 1, "amount": "1" }));
    let body = json!({ "transfers": transfers });
    let response: Value = caller.post_once("/v1/transfers?wait_ms=0", "key", body);
    assert_eq!(response["code"], "invalid_request", "{response}");
}

#[test]
fn blocked_call_log_stops_only_submissions() {
    let workspace = create_workspace();
    let path = workspace.get_path("calls.pipe");
    assert!(std::process::Command::new("mkfifo").arg(&path).status().unwrap().success());
    let mut pipe = std::fs::File::options().read(true).write(true).open(path).unwrap();
    rustix::io::ioctl_fionbio(&pipe, true).unwrap();
    while std::io::Write::write(&mut pipe, b"\n").is_ok() {}
    let (mut process, caller) =
        start_gateway(&workspace, &format!("{CREATE} --call-log calls.pipe"));
    let calls = (0..64).map(|index| {
        let call = caller.create_post("/v1/transfers", &index.to_string(), create_body(0, 1, 1));
        send_call(call.timeout(std::time::Duration::from_secs(60)))
    });
    let responses = RUNTIME.block_on(async { join_all(calls).await });
    if responses.iter().any(Result::is_err) {
        process.send_signal(rustix::process::Signal::KILL);
    }
    for response in responses.into_iter().map(Result::unwrap) {
        assert!(response["detail"].as_str().unwrap().contains("call log"), "{response}");
    }
    caller.wait_until_unready("call log");
    assert_eq!(caller.get_json("/v1/token")["all_members"], true);
    process.send_signal(rustix::process::Signal::TERM);
    assert_eq!(process.wait_for_exit(), Some(0));
}

/// Starts a gateway with two paying tokens, through the shell code `prefix`. Its call log has `log_bytes`.
fn start_with_call_log(
    workspace: &Workspace,
    prefix: &str,
    log_bytes: u64,
) -> (Process, [Caller; 2]) {
    let tokens = ["busy", "other"].map(|name| add_token(workspace, name));
    let log = std::fs::File::create(workspace.get_path("tokens.toml.log")).unwrap();
    log.set_len(log_bytes).unwrap();
    let script = format!("{prefix} exec {} {COMMAND} {CREATE} --tokens tokens.toml", *BINARY);
    let process = workspace.start_process(["bash", "-c", &script].into_iter());
    let owner = connect_caller(workspace, &process);
    (process, tokens.map(|token| Caller { token, ..owner.clone() }))
}

fn is_refused_by_call_log(caller: &Caller) -> bool {
    let response = caller.post_once("/v1/transfers?wait_ms=0", "key", create_body(0, 1, 1));
    response["detail"].as_str().unwrap().contains("call log")
}

/// A real quota needs root, so the second case replaces the kernel's answer.
#[test]
fn token_that_fills_the_quota_of_the_call_log_leaves_space_for_another() {
    const LIMIT_KIB: u64 = 1 << 20;
    const SHIM_SOURCE: &str = r#"
        #define _GNU_SOURCE
        #include <dlfcn.h>
        #include <linux/quota.h>
        #include <sys/stat.h>
        #include <sys/syscall.h>
        long syscall(long number, long fd, long command, long id, struct if_dqblk *quota, long a, long b) {
            struct stat status;
            if (number == SYS_quotactl_fd && (unsigned)command == QCMD((unsigned)Q_GETQUOTA, USRQUOTA)) {
                if (fstat(fd, &status) != 0 || status.st_uid != (unsigned)id) return -1;
                *quota = (struct if_dqblk){ .dqb_bhardlimit = 1 << 20, .dqb_curspace = status.st_size };
                return 0;
            }
            return ((__typeof__(syscall) *)dlsym(RTLD_NEXT, "syscall"))(number, fd, command, id, quota, a, b);
        }"#;
    for prefix in [format!("trap '' XFSZ; ulimit -f {LIMIT_KIB};"), "LD_PRELOAD=./quota.so".into()]
    {
        let workspace = create_workspace();
        workspace.compile_preload_library("quota", SHIM_SOURCE);
        let (_process, [busy, other]) =
            start_with_call_log(&workspace, &prefix, (LIMIT_KIB - 64) << 10);
        wait_until("the busy token is refused", || is_refused_by_call_log(&busy));
        assert!(!is_refused_by_call_log(&other), "the call log refuses the other token: {prefix}");
    }
}

#[test]
fn lines_of_the_call_log_are_synced_also_after_a_rotation() {
    const SHIM_SOURCE: &str = r#"
        #include <stdio.h>
        #include <sys/stat.h>
        #include <sys/syscall.h>
        #include <unistd.h>
        int fdatasync(int fd) {
            struct stat status;
            char name[64];
            fstat(fd, &status);
            sprintf(name, "synced-%lu-%ld", status.st_ino, status.st_size);
            fclose(fopen(name, "w"));
            return syscall(SYS_fdatasync, fd);
        }"#;
    let workspace = create_workspace();
    workspace.compile_preload_library("sync", SHIM_SOURCE);
    let (_process, [caller, _]) = start_with_call_log(&workspace, "LD_PRELOAD=./sync.so", 0);
    let path = workspace.get_path("tokens.toml.log");
    for rotated in ["first.log", "second.log"] {
        assert!(!is_refused_by_call_log(&caller));
        wait_until("the whole log is synced", || {
            let metadata = path.metadata().unwrap();
            workspace.get_path(&format!("synced-{}-{}", metadata.ino(), metadata.len())).exists()
        });
        std::fs::rename(&path, workspace.get_path(rotated)).unwrap();
    }
}
