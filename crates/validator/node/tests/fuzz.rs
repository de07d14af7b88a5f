//! Seeded fuzzing of the HTTP API's bodies, paths and query strings.
//! It is a program of its own because `silverbrook_fuzz` sets the allocator.

#[path = "validator/cluster.rs"]
#[expect(dead_code, reason = "the program `validator` uses the rest")]
mod cluster;

use silverbrook_api::{GrantQuery, Problem, paths};
use silverbrook_fuzz::{fuzz_decoder, generate_inputs};
use silverbrook_types::{
    AccountId, GrantCondition, GrantFilter, GrantKey, GrantTerms, MemberIndex, Operation,
    SignedRequest, encode,
};

use crate::cluster::*;

#[test]
fn fuzzed_request_body_is_refused_and_executes_nothing() {
    let cluster = Cluster::start(1);
    let request =
        cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5), Operation::OpenAccount]);
    let sample = encode(&request);
    fuzz_decoder::<SignedRequest>(&sample, 10_000);
    for body in generate_inputs(&sample, 1000) {
        let response = cluster.prepare_post(0, body.clone(), 0).send().unwrap();
        assert!(response.status().is_client_error(), "{}: {body:?}", response.status());
        serde_json::from_slice::<Problem>(&response.bytes().unwrap()).unwrap();
    }
    let height = cluster.save(0, &request).height;
    assert_eq!(cluster.get_balance(0, 0, height), Some(GENESIS_BALANCE - 5));
}

#[test]
fn fuzzed_path_or_query_causes_no_internal_error() {
    let cluster = Cluster::start(1);
    let request = cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]);
    cluster.save(0, &request);
    let samples = [
        paths::format_request(request.request.key),
        format!("{}?limit=1000", paths::format_statement(AccountId(1))),
        format!("{}?min_height=0", paths::format_account_proof(AccountId(u32::MAX))),
        format!("{}?limit=1000&wait_ms=0", paths::format_feed(MemberIndex(0))),
        format!("{}?from=1&limit={}", paths::HEADERS, u64::MAX),
        format!("{}?from={}", paths::HEADERS, u64::MAX),
        format!("{}?height=1&audited_height={}", paths::HISTORY_PATH, u64::MAX),
    ];
    for sample in samples {
        // The leading slash is not mutated, so the URL keeps the validator's host and port.
        for input in generate_inputs(&sample.as_bytes()[1..], 300) {
            let path = format!("/{}", String::from_utf8_lossy(&input));
            let call = cluster.http.get(cluster.get_url(0, &path));
            // A mutation can ask for a future height, which is a wait and no failure.
            match call.timeout(std::time::Duration::from_secs(1)).send() {
                Ok(response) => assert_ne!(response.status().as_u16(), 500, "{path}"),
                Err(error) => assert!(error.is_timeout() || error.is_builder(), "{path}: {error}"),
            }
        }
    }
    cluster.save(0, &cluster.sign_request(0, 2, vec![create_transfer(0, 1, 5)]));
}

#[test]
fn fuzzed_grant_query_causes_no_internal_error() {
    let cluster = Cluster::start(2);
    let (account, grantee) = (AccountId(0), MemberIndex(1));
    let expiry_ms = cluster.sign_request(0, 1, vec![Operation::OpenAccount]).request.expiry_ms;
    let terms = GrantTerms { account, grantee, expiry_ms, is_locked: true };
    let creation = cluster.sign_request(0, 1, vec![Operation::CreateGrant { terms, reference: 0 }]);
    assert!(cluster.save(0, &creation).leaf.outcomes[0].get_grant_id().is_some());
    let start = GrantKey { owner: MemberIndex(0), account };
    let filter = GrantFilter { condition: GrantCondition::Keys([start].into()), start, limit: 1 };
    let sample = encode(&GrantQuery { filter, accounts: Some(vec![account]) });
    let post_query = |body| {
        cluster
            .http
            .post(cluster.get_url(0, paths::GRANT_PROOF))
            .body(body)
            .send()
            .unwrap()
            .status()
    };
    for body in generate_inputs(&sample, 1000) {
        assert!(!post_query(body.clone()).is_server_error(), "{body:?}");
    }
    assert!(post_query(sample).is_success());
}
