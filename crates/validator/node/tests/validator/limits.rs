//! Each limit refuses at once with a retry delay, and frees up again.

use std::net::TcpStream;

use silverbrook_access::{AccessToken, Audience};
use silverbrook_api::{ErrorCode, GrantQuery, MAX_QUERY_ITEMS, Problem, paths};
use silverbrook_types::{
    AccountId, GenesisDescriptor, GrantCondition, GrantFilter, GrantKey, MemberIndex, encode,
};

use crate::cluster::*;

#[test]
fn calls_past_the_rate_limit_are_refused() {
    let mut cluster = Cluster::create(1);
    cluster.configs[0].limits.max_calls_per_second = 1.try_into().unwrap();
    cluster.start_node(0);
    wait_until("a refusal", || {
        let response = cluster.get(0, paths::HEALTH);
        !response.status().is_success()
            && expect_problem(response, ErrorCode::RateLimited).retry_after_ms.is_some()
    });
    wait_until("the limit to free up", || cluster.get(0, paths::HEALTH).status().is_success());
}

#[test]
fn connection_past_the_limit_is_refused() {
    let mut cluster = Cluster::create(1);
    cluster.configs[0].limits.max_connections_per_address = 2.try_into().unwrap();
    cluster.configs[0].access.trust_loopback = false;
    cluster.start_node(0);
    let connect = || TcpStream::connect(cluster.get_address(0)).unwrap();
    let admitted = [connect(), connect()];
    let problem = expect_problem(cluster.get(0, paths::GENESIS), ErrorCode::Overloaded);
    assert!(problem.detail.contains("max_connections_per_address, which is 2"), "{problem}");
    for path in [paths::HEALTH, paths::METRICS, paths::STATUS] {
        assert!(cluster.get(0, path).status().is_success(), "{path}");
    }
    drop(admitted);
    wait_until("the limit to free up", || cluster.get(0, paths::GENESIS).status().is_success());
}

#[test]
fn loopback_is_trusted_only_for_a_call_that_is_addressed_to_it() {
    let mut cluster = Cluster::create(1);
    cluster.start_node(0);
    let is_refused = |name, value| {
        let call = cluster.http.get(cluster.get_url(0, "/v1/accounts/0")).header(name, value);
        call.send().unwrap().status() == 401
    };
    assert!(!is_refused("host", "localhost:7400"));
    assert!(is_refused("host", "ledger.example"));
    assert!(is_refused("x-forwarded-for", "192.0.2.1"));
}

#[test]
fn waiter_past_the_limit_is_refused_and_its_request_is_not_taken() {
    let mut cluster = Cluster::start_with(4, |config| {
        config.limits.max_waiters = 1.try_into().unwrap();
    });
    (2..4).for_each(|index| cluster.stop_node(index));
    let [first, second] =
        [1, 2].map(|id| cluster.sign_request(0, id, vec![create_transfer(0, 1, 5)]));
    let call = cluster.prepare_post(0, encode(&first), 60_000);
    let waiter = std::thread::spawn(|| call.send().unwrap());
    wait_until("the request to be pending or ordered", || cluster.get_status(0).stalled_ms > 0);
    let problem = expect_problem(cluster.submit(0, &second), ErrorCode::Overloaded);
    assert!(problem.detail.contains("max_waiters is 1") && problem.retry_after_ms.is_some());

    cluster.start_node(2);
    assert!(waiter.join().unwrap().status().is_success());
    let height = cluster.save(0, &first).height;
    assert_eq!(cluster.get_balance(0, 0, height), Some(GENESIS_BALANCE - 5));
    cluster.save(0, &second);
}

#[test]
fn overloaded_member_is_refused_without_a_signature_check_and_keeps_its_results() {
    let mut cluster = Cluster::start_with(4, |config| config.replica.max_pending_operations = 1);
    let sign_request =
        |cluster: &Cluster| cluster.sign_request(0, 1, vec![create_transfer(0, 1, 5)]);
    let saved = sign_request(&cluster);
    cluster.save(0, &saved);
    (2..4).for_each(|index| cluster.stop_node(index));
    let is_overloaded = |request| {
        let response = cluster.prepare_post(0, encode(&request), 0).send().unwrap();
        serde_json::from_slice::<Problem>(&response.bytes().unwrap())
            .is_ok_and(|problem| problem.code == ErrorCode::Overloaded)
    };
    wait_until("a refusal before the signature check", || {
        let mut forged = sign_request(&cluster);
        forged.signature = saved.signature;
        is_overloaded(sign_request(&cluster)) && {
            cluster.save(0, &saved);
            is_overloaded(forged)
        }
    });
}

#[test]
fn waiting_calls_of_one_member_leave_permits_for_another() {
    let mut cluster = Cluster::start_with(4, |config| {
        config.limits.max_waiters = 4.try_into().unwrap();
        config.limits.max_waiting_reads = 4.try_into().unwrap();
        config.access.trust_loopback = false;
    });
    (2..4).for_each(|index| cluster.stop_node(index));
    let prepare_calls = |member, wait_ms| {
        let token = sign_token(&cluster, member);
        let request = cluster.sign_request(member, 1, vec![create_transfer(member.into(), 2, 5)]);
        let path = format!("{}?wait_ms={wait_ms}", paths::format_receipt(request.request.key));
        [
            cluster.prepare_post(0, encode(&request), wait_ms),
            cluster.http.get(cluster.get_url(0, &path)),
        ]
        .map(|call| call.bearer_auth(token))
    };
    for (call, other_call) in prepare_calls(1, 60_000).into_iter().zip(prepare_calls(0, 0)) {
        let (sender, responses) = std::sync::mpsc::channel();
        for _ in 0..5 {
            let (call, sender) = (call.try_clone().unwrap(), sender.clone());
            std::thread::spawn(move || sender.send(call.send()).ok());
        }
        expect_problem(responses.recv().unwrap().unwrap(), ErrorCode::Overloaded);
        let status = other_call.send().unwrap().status();
        assert!([200, 404].contains(&status.as_u16()), "another member gets {status}");
    }
}

#[test]
fn queued_lane_reads_count_against_their_callers_share() {
    let cluster = Cluster::start_with(2, |config| {
        config.limits.max_history_reads = 32.try_into().unwrap();
    });
    let url = cluster.get_url(0, "/v1/members/1/lanes/keys?wait_ms=0");
    let tokens = [0, 1].map(|member| sign_token(&cluster, member));
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let http = reqwest::Client::builder().no_proxy().http2_prior_knowledge().build().unwrap();
    let start_read = |member: usize| {
        let call = http.get(&url).bearer_auth(tokens[member]);
        runtime.spawn(async { call.send().await.unwrap().status() })
    };
    wait_until("a read of member 0 is refused", || {
        let (reads, other_read) = (Vec::from_iter((0..500).map(|_| start_read(0))), start_read(1));
        assert_eq!(runtime.block_on(other_read).unwrap(), 200);
        reads.into_iter().filter_map(|read| runtime.block_on(read).ok()).any(|it| it == 503)
    });
}

#[test]
fn grant_query_with_too_many_keys_is_refused_before_it_waits() {
    let cluster = Cluster::start(1);
    let keys = (0..=MAX_QUERY_ITEMS as u32)
        .map(|id| GrantKey { owner: MemberIndex(0), account: AccountId(id) });
    let (condition, start) = (GrantCondition::Keys(keys.collect()), GrantKey::default());
    let query = GrantQuery { filter: GrantFilter { condition, start, limit: 1 }, accounts: None };
    let call =
        cluster.http.post(cluster.get_url(0, &format!("{}?min_height=999", paths::GRANT_PROOF)));
    expect_problem(call.body(encode(&query)).send().unwrap(), ErrorCode::Malformed);
}

#[test]
fn two_unread_exports_do_not_delay_a_third() {
    assert_eq!(count_complete_exports(3), 3, "the third export waited for another's deadline");
}

#[test]
#[ignore = "known failure: 16 files and 2 permits are in use, so the next export waits for a deadline"]
fn eighteen_unread_exports_do_not_delay_another() {
    assert_eq!(count_complete_exports(19), 19);
}

/// Starts `count` exports, the first three as members, expects status 200, and only then reads the bodies.
fn count_complete_exports(count: usize) -> usize {
    let mut cluster = Cluster::create_with_accounts(3, 100_000);
    (0..3).for_each(|index| cluster.start_node(index));
    cluster.wait_until_ready(0);
    let tokens = [0, 1, 2].map(|member| sign_token(&cluster, member));
    let url = cluster.get_url(0, paths::ACCOUNTS);
    tokio::runtime::Runtime::new().unwrap().block_on(async {
        // With this window, an unread response keeps its permit until its deadline.
        let builder = reqwest::Client::builder().no_proxy().http2_prior_knowledge();
        let http = builder.http2_initial_stream_window_size(1024).build().unwrap();
        let start_export = |member: usize| {
            tokens
                .get(member)
                .into_iter()
                .fold(http.get(&url), |call, it| call.bearer_auth(it))
                .send()
        };
        let mut unread_responses = Vec::new();
        for member in 0..count {
            let response = start_export(member).await.unwrap();
            assert_eq!(response.status(), 200, "member {member}");
            unread_responses.push(response);
        }
        let mut complete_count = 0;
        for response in unread_responses {
            complete_count += usize::from(response.bytes().await.is_ok());
        }
        complete_count
    })
}

/// For validator 0.
fn sign_token(cluster: &Cluster, member: u8) -> AccessToken {
    let genesis: GenesisDescriptor = parse_json(cluster.get(0, paths::GENESIS));
    let (genesis_root, identity_key) = (genesis.compute_root(), genesis.members[0].identity_key);
    let (key, expiry_ms) = (create_transfer_key(member), get_unix_ms() + 3_600_000);
    AccessToken::sign(&key, Audience { genesis_root, identity_key }, expiry_ms)
}
