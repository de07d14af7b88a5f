//! What holds for every route: unknown parameters, and the classes of the rate limit.

use silverbrook_api::{ErrorCode, paths};
use silverbrook_node::build_openapi_document;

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
