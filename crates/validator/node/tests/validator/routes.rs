//! What holds for every route: unknown parameters, and the classes of the rate limit.

use silverbrook_access::{AccessToken, Audience};
use silverbrook_api::{ErrorCode, paths};
use silverbrook_node::build_openapi_document;
use silverbrook_types::{GenesisDescriptor, TransferKey};

use crate::cluster::*;

#[test]
fn every_route_without_parameters_refuses_an_unknown_one() {
    let cluster = Cluster::start(1);
    let documented = build_openapi_document().paths.paths.into_iter();
    let constant = documented.filter(|(path, item)| item.get.is_some() && !path.contains('{'));
    let others = [format!("/v1/members/0/requests/{}", "0".repeat(32)), paths::OPENAPI.to_owned()];
    for path in constant.map(|(path, _)| path).chain(others) {
        let response = cluster.get(0, &format!("{path}?min_hieght=1"));
        assert!(
            expect_problem(response, ErrorCode::Malformed).detail.contains("min_hieght"),
            "{path}"
        );
    }
}

#[test]
fn anonymous_calls_do_not_use_up_the_limit_of_members_or_probes() {
    let cluster = Cluster::start_with(1, |config| {
        config.limits.max_calls_per_second = 5.try_into().unwrap();
    });
    let exhaust_limit = || {
        let call = || cluster.http.get(cluster.get_url(0, paths::CHANGES)).header("via", "proxy");
        while call().send().unwrap().status() != 429 {}
    };
    exhaust_limit();
    assert_eq!(cluster.get(0, "/v1/accounts/0").status(), 200);
    // The wait for readiness has used up the probes' own limit.
    wait_until("a probe to be answered", || {
        exhaust_limit();
        cluster.get(0, paths::HEALTH).status().is_success()
    });
}

/// Sends a call with a forged token of `key`, and then one with a member's new token.
fn check_new_token_after_forgery(key: TransferKey) {
    let cluster = Cluster::start_with(2, |config| {
        config.limits.max_calls_per_second = 1.try_into().unwrap();
    });
    let read_account = |key: &TransferKey, identity_key| {
        let audience = Audience { genesis_root: cluster.committee.genesis_root(), identity_key };
        let token = AccessToken::sign(key, audience, get_unix_ms() + 3_600_000);
        let call = cluster.http.get(cluster.get_url(0, "/v1/accounts/0")).header("via", "proxy");
        call.bearer_auth(token).send().unwrap().status()
    };
    assert_eq!(read_account(&key, key.get_public_key()), 401);
    let genesis: GenesisDescriptor = parse_json(cluster.get(1, paths::GENESIS));
    let status = read_account(&create_transfer_key(0), genesis.members[0].identity_key);
    assert!(status.is_success(), "a valid token gets {status}");
}

#[test]
fn token_of_an_unknown_key_does_not_delay_a_member() {
    check_new_token_after_forgery(TransferKey::from_seed(&[77; 32]));
}

#[test]
fn forged_token_with_the_key_of_one_member_does_not_delay_another() {
    check_new_token_after_forgery(create_transfer_key(1));
}
