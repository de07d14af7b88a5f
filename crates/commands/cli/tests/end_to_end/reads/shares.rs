//! On every documented route of a validator and a mirror, a caller that has used up its share is refused, and
//! another is not.

use reqwest::{Client, Method};
use serde_json::Value;
use silverbrook_api::paths;
use tokio::runtime::Runtime;

use super::write_profile;
use crate::epochs::mirror::Mirror;
use crate::harness::{Workspace, lock_machine, wait_until};

/// No share applies to these.
const MONITORING_PATHS: [&str; 4] = [paths::HEALTH, paths::READY, paths::METRICS, paths::STATUS];
/// Callers without a token have a separate share of these.
const RESERVED_PATHS: [&str; 2] = [paths::EPOCHS, paths::CHANGES];

/// The caller with `token` keeps `call_count` calls waiting, each of which counts as 8.
fn check_share(url: &str, token: Option<&str>, call_count: usize, other_token: Option<&str>) {
    let runtime = Runtime::new().unwrap();
    let http = Client::builder().no_proxy().tls_certs_only([]).http2_prior_knowledge();
    let http = http.build().unwrap();
    let create_call = |method, path: &str, token: Option<&str>| {
        token.into_iter().fold(http.request(method, format!("{url}{path}")), |call, token| {
            call.bearer_auth(token)
        })
    };
    let fetch_json = |method, path: &str, token| {
        let call = create_call(method, path, token);
        let body = runtime.block_on(async { call.send().await?.bytes().await }).unwrap();
        serde_json::from_slice::<Value>(&body).unwrap_or_default()
    };
    let document = fetch_json(Method::GET, paths::OPENAPI, token);
    let path = format!("{}?min_height=999&wait_ms=60000", paths::AUDIT_BUNDLE);
    let start_calls = |count| {
        for _ in 0..count {
            let call =
                create_call(Method::GET, &path, token).header("padding", "0".repeat(14 << 10));
            runtime.spawn(call.send());
        }
    };
    start_calls(call_count);
    wait_until("the share is used up", || {
        start_calls(8);
        fetch_json(Method::GET, paths::GENESIS, token)["code"] == "overloaded"
    });
    let routes = document["paths"].as_object().unwrap();
    assert!(routes.len() > 25, "{} routes", routes.len());
    for (template, operations) in routes {
        for (method, operation) in operations.as_object().unwrap() {
            let method: Method = method.to_uppercase().parse().unwrap();
            let path = format!("{}?unknown=1", template.replace(['{', '}'], ""));
            let is_public = operation["security"].as_array().is_some_and(Vec::is_empty);
            let is_exempt = MONITORING_PATHS.contains(&&**template)
                || token.is_none() && RESERVED_PATHS.contains(&&**template);
            let get_code = |token: Option<&str>, is_full: bool| match token {
                None if !is_public => "unauthorized",
                _ if is_full && !is_exempt => "overloaded",
                _ => "malformed",
            };
            for (token, is_full) in [(token, true), (other_token, false)] {
                let code = &fetch_json(method.clone(), &path, token)["code"];
                assert_eq!(code, get_code(token, is_full), "{method} {path}, {token:?}");
            }
        }
    }
}

#[test]
fn caller_that_fills_its_share_of_a_validator_is_refused_on_every_route_and_another_on_none() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --set access.trust_loopback=false");
    let [token, other_token] = [1, 2].map(|member| {
        let profile = write_profile(&workspace, &devnet, member);
        workspace.expect_json(0, &format!("access token {profile} --validator 0"))["token"].take()
    });
    let url = devnet.get_field(0, "api_url");
    check_share(url, None, 16, token.as_str());
    check_share(url, token.as_str(), 4096, other_token.as_str());
}

/// A mirror has one token, whose share is the whole limit.
#[test]
fn caller_that_fills_its_share_of_a_mirror_is_refused_on_every_route_and_another_on_none() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let _devnet = workspace.start_devnet("--accounts 8");
    for has_token in [false, true] {
        let mirror = Mirror::start_with_token(&workspace, "--cluster net --member 1");
        wait_until("the mirror is ready", || mirror.get_json(paths::STATUS)["is_ready"] == true);
        let token = workspace.read_file("mirror/token");
        match has_token {
            false => check_share(&mirror.url, None, 16, Some(token.trim())),
            true => check_share(&mirror.url, Some(token.trim()), 8192, None),
        }
    }
}

#[test]
#[ignore = "known failure: a member's token reads every account"]
fn members_token_reads_no_account_of_another_member() {
    let (_machine, workspace) = (lock_machine(), Workspace::new());
    let devnet = workspace.start_devnet("--accounts 8 --set access.trust_loopback=false");
    let profile = write_profile(&workspace, &devnet, 1);
    let token = workspace.expect_json(0, &format!("access token {profile} --validator 0"));
    let http = reqwest::blocking::Client::builder().no_proxy().tls_certs_only([]).build().unwrap();
    let read = http.get(format!("{}/v1/accounts/2", devnet.get_field(0, "api_url")));
    assert_eq!(read.bearer_auth(token["token"].as_str().unwrap()).send().unwrap().status(), 401);
}
