//! Changes of the tokens file, which need no running validator.

use std::os::fd::AsRawFd;

use super::access::create_workspace;
use super::refusals::start_with_token;
use super::tokens::add_token;
use super::{CREATE, Caller, start_gateway};
use crate::harness::wait_until;

#[test]
fn file_that_is_cut_short_admits_no_token_and_fails_readiness() {
    let workspace = create_workspace();
    let token = add_token(&workspace, "desk --accounts 0 --max-call-amount 50");
    add_token(&workspace, "other");
    let (_process, desk) = start_with_token(&workspace, "data", &token);
    let text = workspace.read_file("tokens.toml");
    for length in ["accounts", "[tokens.other]", ""].map(|line| text.find(line).unwrap()) {
        workspace.write_file("cut.toml", &text[..length]);
        std::fs::rename(workspace.get_path("cut.toml"), workspace.get_path("tokens.toml")).unwrap();
        desk.wait_until_unready("named tokens");
        assert_eq!(desk.get_json("/v1/token")["code"], "not_ready");
        workspace.write_file("tokens.toml", &text);
        wait_until("the token works", || desk.get_json("/v1/token")["max_call_amount"] == "50");
    }
}

#[test]
fn repeated_renewal_leaves_every_earlier_token_valid_until_a_revocation() {
    let workspace = create_workspace();
    let renew_token = |flags: &str| {
        let command = format!("token renew --tokens tokens.toml --name desk{flags}");
        workspace.expect_json(0, &command)["token"].as_str().unwrap().to_owned()
    };
    let tokens = [add_token(&workspace, "desk"), renew_token(""), renew_token(""), renew_token("")];
    let (_process, desk) = start_with_token(&workspace, "data", "");
    let callers = tokens.map(|token| Caller { token, ..desk.clone() });
    let count_valid =
        || callers.iter().filter(|caller| caller.get_json("/v1/token")["name"] == "desk").count();
    assert_eq!(count_valid(), 4);
    renew_token(" --revoke-old");
    wait_until("all earlier tokens are revoked", || count_valid() == 0);
}

#[test]
fn replaced_or_missing_token_file_ends_its_token() {
    let workspace = create_workspace();
    let (_process, leaked) = start_gateway(&workspace, CREATE);
    let renewed = Caller { token: "ab".repeat(32), ..leaked.clone() };
    workspace.write_file("token", &renewed.token);
    wait_until("the new token works", || renewed.get_json("/v1/token")["all_members"] == true);
    assert_eq!(leaked.get_json("/v1/token")["code"], "unauthorized");
    std::fs::remove_file(workspace.get_path("token")).unwrap();
    renewed.wait_until_unready("token file");
    assert_eq!(renewed.get_json("/v1/token")["code"], "unauthorized");
}

#[test]
fn token_with_a_daily_limit_is_read_without_a_quorum_at_min_height_0() {
    let workspace = create_workspace();
    let token = add_token(&workspace, "desk --max-daily-amount 50");
    let (_process, desk) = start_with_token(&workspace, "data", &token);
    assert_eq!(desk.get_json("/v1/token?min_height=0")["remaining_daily_amount"], "50");
}

/// A path to an open descriptor keeps its inode through a rename, as the mount of a single file does.
#[test]
fn revocation_that_a_mounted_file_hides_admits_no_token() {
    let workspace = create_workspace();
    let token = add_token(&workspace, "desk");
    let file = std::fs::File::open(workspace.get_path("tokens.toml")).unwrap();
    let path = format!("/proc/{}/fd/{}", std::process::id(), file.as_raw_fd());
    let (_process, owner) =
        start_gateway(&workspace, &format!("{CREATE} --tokens {path} --call-log calls.log"));
    let desk = Caller { token, ..owner };
    assert_eq!(desk.get_json("/v1/token")["name"], "desk");
    workspace.expect_json(0, "token revoke --tokens tokens.toml --name desk");
    desk.wait_until_unready("named tokens");
    assert_eq!(desk.get_json("/v1/token")["code"], "not_ready");
}
