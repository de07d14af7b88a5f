//! A caller's heights do not decrease, whichever gateway answers.

use rustix::process::Signal;
use serde_json::Value;

use super::{CREATE, Caller, RUNTIME, create_body, start_gateway, start_gateway_in};
use crate::harness::{Workspace, lock_machine};

/// Each read of the latest state, with the key of its height.
const LATEST_READS: [(&str, &str); 4] = [
    ("/v1/accounts/0?", "height"),
    ("/v1/accounts?", "height"),
    ("/v1/accounts/0/statement?", "to_height"),
    ("/v1/feed?", "height"),
];

/// Returns the height in the response's header, and the body.
fn send_with_height(call: reqwest::RequestBuilder) -> (u64, Value) {
    let response = RUNTIME.block_on(async { call.send().await }).unwrap();
    let height = response.headers()["silverbrook-height"].to_str().unwrap().parse().unwrap();
    (height, serde_json::from_slice(&RUNTIME.block_on(response.bytes()).unwrap()).unwrap())
}

fn pay_once(caller: &Caller, key: &str) -> u64 {
    let saved = caller.post_transfers(key, create_body(0, 1, 1));
    let call = caller.create_post("/v1/transfers", key, create_body(0, 1, 1));
    let (header_height, _) = send_with_height(call);
    let height = saved["height"].as_u64().unwrap_or_else(|| panic!("{saved}"));
    assert!(header_height >= height, "the header has {header_height}, expected at least {height}");
    height
}

#[test]
fn read_is_as_new_as_a_payment_at_another_gateway_or_fails() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (_first_process, first) = start_gateway(&workspace, CREATE);
    let (_second_process, second) = start_gateway_in(&workspace, "other", CREATE);
    second.wait_until_ready();

    let mut saved_height = 0;
    for (index, (path, height_key)) in LATEST_READS.into_iter().enumerate() {
        for has_min_height in [false, true] {
            saved_height = pay_once(&first, &format!("key-{index}-{has_min_height}"));
            let query =
                if has_min_height { format!("min_height={saved_height}") } else { "".into() };
            let (header_height, body) =
                send_with_height(second.create_get(&format!("{path}{query}")));
            let height = body[height_key].as_u64().unwrap_or_else(|| panic!("{path}: {body}"));
            assert!((saved_height..=header_height).contains(&height), "{path}: {body}");
        }
    }
    for path in ["/v1/token", "/v1/submissions/key-0-true", "/v1/accounts/99"] {
        let call = second.create_get(&format!("{path}?min_height={saved_height}"));
        let (header_height, body) = send_with_height(call);
        assert!(header_height >= saved_height && body["code"] != "malformed", "{path}: {body}");
    }
    for query in ["min_height=x", "min_height=1&min_height=2", "min_height=0&other=1"] {
        assert_eq!(second.get_json(&format!("/v1/feed?{query}"))["code"], "malformed", "{query}");
    }
    let unreached = second.get_json("/v1/feed?min_height=1000000&wait_ms=0");
    assert_eq!(unreached["code"], "height_not_reached");

    // The others may have saved more by now, and no validator can show that they have not.
    [2, 3].into_iter().for_each(|index| devnet.send_signal(index, Signal::STOP));
    std::thread::scope(|scope| {
        for (path, height_key) in LATEST_READS {
            let second = &second;
            scope.spawn(move || {
                let refusal = second.get_json(path);
                assert_eq!(refusal["status"], 503, "{path}: {refusal}");
                assert!(refusal["detail"].as_str().unwrap().contains("min_height"), "{refusal}");
                let body = second.get_json(&format!("{path}min_height=0"));
                assert!(body[height_key].as_u64() >= Some(saved_height), "{path}: {body}");
            });
        }
    });
    let past = second.get_json(&format!("/v1/accounts/0?at_height={saved_height}"));
    assert_eq!(past["height"], saved_height);
    [2, 3].into_iter().for_each(|index| devnet.send_signal(index, Signal::CONT));
}

#[test]
fn feed_of_a_past_period_needs_no_quorum() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8");
    let (_process, caller) = start_gateway(&workspace, CREATE);
    caller.wait_until_ready();
    caller.post_transfers("within", create_body(0, 1, 5));
    let path = format!("/v1/feed?to_time={}", jiff::Timestamp::now());
    caller.post_transfers("after", create_body(0, 1, 6));
    let expected = caller.get_json(&path);
    assert_eq!(expected["is_final"], true, "{expected}");
    devnet.kill_validators(&[2, 3]);
    assert_eq!(caller.get_json(&path), expected);
}
