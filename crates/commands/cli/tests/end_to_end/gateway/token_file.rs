//! Changes of the tokens file, which need no running validator.

use super::Caller;
use super::access::create_workspace;
use super::refusals::start_with_token;
use super::tokens::add_token;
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
