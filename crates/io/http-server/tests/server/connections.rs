use std::time::Duration;

use silverbrook_http_server::ServerLimits;

use crate::frames::PREFACE_AND_SETTINGS;
use crate::harness::*;

#[tokio::test]
async fn connection_past_the_limit_gets_monitoring_and_a_refusal_in_its_own_protocol() {
    let test = TestServer::start(ServerLimits { max_connections: 2, ..create_limits() }).await;
    let mut idle = Vec::new();
    for _ in 0..100 {
        idle.push(test.send_bytes("").await);
    }
    assert!(test.get_http1("/health").await.starts_with("HTTP/1.1 200"));
    let refusal = test.get_http1("/small").await;
    assert!(refusal.starts_with("HTTP/1.1 503") && refusal.contains("max_connections is 2"));
    let client = test.connect_http2(65_535).await;
    let (status, body) = read_response(client.start_get("/small")).await;
    assert!(status == 503 && body.contains("max_connections is 2"), "{body}");
    run_with_timeout(client.connection).await.unwrap().unwrap();
    // The oldest overflow connection was displaced.
    assert_eq!(read_until_closed(idle.remove(2)).await, "");

    drop(idle);
    wait_until(|| test.server.get_usage().connection_count == 0).await;
    assert!(test.get_http1("/small").await.starts_with("HTTP/1.1 200"));
}

#[tokio::test]
async fn authenticated_connection_displaces_only_an_anonymous_one() {
    let authentication_timeout = Duration::ZERO;
    let limits = ServerLimits { max_connections: 1, authentication_timeout, ..create_limits() };
    let test = TestServer::start(limits).await;
    let anonymous = test.send_bytes("").await;
    assert!(test.get_http1("/small?anonymous").await.starts_with("HTTP/1.1 503"));
    let member = test.connect_http2(65_535).await;
    assert_eq!(read_response(member.start_get("/small")).await.0, 200);
    assert_eq!(read_until_closed(anonymous).await, "");
    assert!(test.get_http1("/small").await.starts_with("HTTP/1.1 503"));
    assert_eq!(read_response(member.start_get("/small")).await.0, 200);
}

#[tokio::test]
async fn idle_connection_is_closed_at_every_stage() {
    let test = TestServer::start(ServerLimits {
        idle_timeout: SHORT_TIMEOUT,
        send_timeout: SHORT_TIMEOUT,
        drain_timeout: SHORT_TIMEOUT,
        ..create_limits()
    })
    .await;
    let http2_call = [PREFACE_AND_SETTINGS, &crate::frames::encode_call(1, "GET", "/health")];
    for bytes in [
        b"",
        &PREFACE_AND_SETTINGS[..10],
        PREFACE_AND_SETTINGS,
        &http2_call.concat(),
        b"GET /health HTTP/1.1\r\nhost:",
        b"GET /health HTTP/1.1\r\n\r\n",
    ] {
        read_until_closed(test.send_bytes(bytes).await).await;
    }
}

#[tokio::test]
async fn connection_with_a_waiting_call_is_not_idle() {
    let test = TestServer::start(ServerLimits {
        idle_timeout: Duration::from_secs(2),
        send_timeout: SHORT_TIMEOUT,
        drain_timeout: Duration::ZERO,
        ..create_limits()
    })
    .await;
    let _waiting = test.send_bytes("GET /wait HTTP/1.1\r\n\r\n").await;
    wait_until(|| test.counters.count_waiters() == 1).await;
    for _ in 0..2 {
        read_until_closed(test.send_bytes("").await).await;
    }
    assert_eq!(test.counters.count_waiters(), 1);
}

#[tokio::test]
async fn each_class_of_calls_has_its_own_limit() {
    let limits = ServerLimits { max_calls: 1, max_anonymous_calls: 1, ..create_limits() };
    let test = TestServer::start(limits).await;
    let client = test.connect_http2(65_535).await;
    let get_statuses = async || {
        let calls = ["/small?anonymous", "/small", "/health"].map(|path| client.start_get(path));
        let responses = futures_util::future::join_all(calls.map(read_response)).await;
        responses.into_iter().map(|(status, _)| status).collect::<Vec<_>>()
    };
    let anonymous = client.start_get("/wait?anonymous");
    wait_until(|| test.counters.count_waiters() == 1).await;
    assert_eq!(get_statuses().await, [503, 200, 200]);
    let authenticated = client.start_get("/wait");
    wait_until(|| test.counters.count_waiters() == 2).await;
    assert_eq!(get_statuses().await, [503, 503, 200]);
    drop((anonymous, authenticated));
    wait_until(|| test.counters.count_waiters() == 0).await;
    assert_eq!(get_statuses().await, [200, 200, 200]);
}
