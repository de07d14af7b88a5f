//! No other caller delays a revocation, and no earlier change undoes it.

use std::io::Write;
use std::net::TcpStream;

use itertools::Itertools;
use reqwest::blocking::Client;
use silverbrook_api::paths;
use silverbrook_client::get_unix_time_ms;
use silverbrook_types::*;

use super::{CLUSTER, apply_change, rotate_key, submit_transfer};
use crate::harness::{Workspace, lock_machine, wait_until};

const PROPOSE: &str =
    "rotate-key --cluster net --member 0 --key transfer --by-quorum --output change.json";
const REVOKE: &str = "revoke-key --cluster net --member 0 --timeout 40";

fn create_http_client() -> Client {
    Client::builder().no_proxy().tls_certs_only([]).build().unwrap()
}

#[test]
fn quorum_rotation_that_was_proposed_before_a_revocation_does_not_apply() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    let apply = format!("change apply change.json {CLUSTER}");
    workspace.expect_json(0, PROPOSE);
    workspace.expect_json(0, REVOKE);
    workspace.expect_error(2, &apply, "revoked after this change was proposed");
    // The first rotation replaces the revoked key, and the second one a key that is in force.
    for _ in 0..2 {
        workspace.expect_json(0, PROPOSE);
        workspace.expect_json(0, &apply);
        submit_transfer(&workspace, 0, "");
    }
}

#[test]
fn quorum_rotation_does_not_apply_after_a_revocation_and_an_own_rotation() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet_of_size(1, "--accounts 8");
    let apply = format!("change apply change.json {CLUSTER}");
    let check_refusal =
        || workspace.expect_error(2, &apply, "revoked after this change was proposed");
    workspace.expect_json(0, PROPOSE);
    workspace.expect_json(0, REVOKE);
    rotate_key(&workspace, 0, "transfer");
    check_refusal();

    // The key is revoked both at the proposal and at its application.
    workspace.expect_json(0, REVOKE);
    workspace.expect_json(0, PROPOSE);
    rotate_key(&workspace, 0, "transfer");
    workspace.expect_json(0, REVOKE);
    check_refusal();
}

#[test]
fn repeated_revocation_voids_a_pending_rotation() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet_of_size(1, "--accounts 8");
    let apply = |name| format!("change apply {name}.json {CLUSTER}");
    workspace.expect_json(0, REVOKE);
    workspace.expect_json(0, PROPOSE);
    workspace.expect_json(0, REVOKE);
    workspace.expect_error(2, &apply("change"), "revoked after this change was proposed");

    workspace
        .expect_json(0, "rotate-key --cluster net --member 0 --key transfer --output own.json");
    let log = workspace.run_command(&format!("{REVOKE} --output offline.json")).stderr;
    assert!(log.contains("without a transfer key"), "{log}");
    workspace.expect_json(0, &apply("offline"));
    workspace.expect_error(2, &apply("own"), "sequence number");
    let members = workspace.expect_json(0, "change members --cluster net");
    assert!(members["members"][0]["transfer_key"].is_null(), "{members}");
    rotate_key(&workspace, 0, "transfer");
    submit_transfer(&workspace, 0, "");
}

#[test]
fn repeated_revocation_of_a_frozen_member_does_not_block_the_quorum() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet_of_size(1, "--accounts 8");
    apply_change(&workspace, "--freeze 0");
    workspace.expect_json(0, REVOKE);
    workspace.expect_json(0, PROPOSE);
    workspace.expect_error(2, REVOKE, "was already revoked");
    workspace.expect_json(0, &format!("change apply change.json {CLUSTER}"));
    workspace.expect_json(0, REVOKE);
}

#[test]
fn rotation_by_the_member_or_the_quorum_voids_a_pending_one_of_the_other() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    for key in ["transfer", "validator"] {
        for [applied, voided] in [["own", "quorum"], ["quorum", "own"]] {
            let rotate = format!("rotate-key {CLUSTER} --member 0 --key {key}");
            workspace.expect_json(0, &format!("{rotate} --output own.json"));
            workspace.expect_json(0, &format!("{rotate} --by-quorum --output quorum.json"));
            workspace.expect_json(0, &format!("change apply {applied}.json {CLUSTER}"));
            workspace.expect_error(
                2,
                &format!("change apply {voided}.json {CLUSTER}"),
                "was proposed",
            );
        }
    }
    submit_transfer(&workspace, 0, "");
}

#[test]
fn revocation_uses_an_admin_key_whose_rotation_was_not_finished() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet_of_size(1, "--accounts 8");
    let get_path = |suffix| workspace.get_path(&format!("net/validator-0/admin.{suffix}"));
    std::fs::copy(get_path("key"), get_path("retired")).unwrap();
    rotate_key(&workspace, 0, "admin");
    for (source, target) in [("key", "key.new.0123456789abcdef"), ("retired", "key")] {
        std::fs::rename(get_path(source), get_path(target)).unwrap();
    }
    workspace.expect_json(0, REVOKE);
}

#[test]
fn forged_changes_delay_neither_a_revocation_nor_a_rotation() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet =
        workspace.start_devnet_of_size(1, "--accounts 8 --set limits.max_calls_per_second=200");
    let member = MemberIndex(0);
    let proposal = ChangeProposal {
        authority: Authority::Member(member),
        sequence: 0,
        expiry_ms: get_unix_time_ms() + 600_000,
        actions: vec![Action::RevokeTransferKey { member }],
    };
    let signature = ApprovalSignature::Admin(Ed25519Signature::default());
    // At 20 calls each, their checks would use the limit of 100 s.
    let approvals = vec![Approval { member, signature }; 1_000];
    let url = format!("{}{}", devnet.get_field(0, "api_url"), paths::CHANGES);
    let call = create_http_client().post(url).body(encode(&ApprovedChange { proposal, approvals }));
    assert_eq!(call.send().unwrap().status(), 422);
    workspace.expect_json(0, REVOKE);
    workspace.expect_json(0, "rotate-key --cluster net --member 0 --key transfer --timeout 40");
}

#[test]
fn waiting_anonymous_calls_do_not_delay_a_revocation() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet_of_size(
        1,
        "--accounts 8 --set access.trust_loopback=false --set limits.max_waiting_reads=128",
    );
    let (url, http) = (devnet.get_field(0, "api_url"), create_http_client());
    let start_waiting_call = |_| {
        let mut stream = TcpStream::connect(url.trim_start_matches("http://")).unwrap();
        let target = format!("{}?min_height=1000&wait_ms=60000", paths::AUDIT_BUNDLE);
        stream.write_all(format!("GET {target} HTTP/1.1\r\nHost: a\r\n\r\n").as_bytes()).unwrap();
        stream
    };
    let _streams = (0..300).map(start_waiting_call).collect_vec();
    wait_until("the limit of waiting calls is reached", || {
        let call = http.get(format!("{url}{}?min_height=1000&wait_ms=100", paths::AUDIT_BUNDLE));
        call.send().unwrap().text().unwrap().contains("overloaded")
    });
    workspace.expect_json(0, REVOKE);
}
