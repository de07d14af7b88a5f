use axum::http::Method;
use silverbrook_http_server::ServerLimits;

use crate::harness::*;

#[tokio::test]
async fn reads_past_the_unsent_limit_are_refused_until_the_caller_reads() {
    let max_unsent_bytes = 10 * PAGE_BYTES;
    let test = TestServer::start(ServerLimits { max_unsent_bytes, ..create_limits() }).await;
    let client = test.connect_http2(1_000).await;
    let calls: Vec<_> = (0..100).map(|_| client.start_get("/page")).collect();
    test.wait_for_responses(100).await;
    assert!(test.server.get_usage().buffered_bytes < 15 * PAGE_BYTES);
    assert!(test.get_http1("/page").await.starts_with("HTTP/1.1 200"));

    let mut page_count = 0;
    for call in calls {
        match read_response(call).await {
            (200, body) => page_count += body.len() / PAGE_BYTES,
            (status, body) => assert!(status == 503 && body.contains("unread responses"), "{body}"),
        }
    }
    assert_eq!(page_count, 10);
    assert_eq!(read_response(client.start_get("/page")).await.0, 200);
}

#[tokio::test]
async fn response_of_an_executed_write_is_not_replaced_past_the_unsent_limit() {
    let max_unsent_bytes = PAGE_BYTES / 2;
    let test = TestServer::start(ServerLimits { max_unsent_bytes, ..create_limits() }).await;
    let client = test.connect_http2(1_000).await;
    let _unread = run_with_timeout(client.start_get("/page")).await;
    assert_eq!(read_response(client.start_get("/page")).await.0, 503);
    assert_eq!(read_response(client.start_call(Method::POST, "/page")).await.0, 200);
}

#[tokio::test]
async fn connections_that_hold_the_most_are_closed_at_the_memory_limit() {
    let max_buffered_bytes = 25 * PAGE_BYTES;
    let test = TestServer::start(ServerLimits { max_buffered_bytes, ..create_limits() }).await;
    let reader = test.connect_http2(65_535).await;
    assert_eq!(read_response(reader.start_get("/page")).await.0, 200);
    let mut holders = Vec::new();
    for _ in 0..10 {
        let client = test.connect_http2(0).await;
        let calls = (0..10).map(|_| client.start_get("/page"));
        let responses = run_with_timeout(futures_util::future::join_all(calls)).await;
        holders.push((client, responses));
        assert!(test.server.get_usage().buffered_bytes <= max_buffered_bytes);
    }
    assert_eq!(test.server.get_usage().connection_count, 3);
    assert_eq!(read_response(reader.start_get("/page")).await.0, 200);

    holders.iter().for_each(|(client, _)| client.connection.abort());
    reader.connection.abort();
    wait_until(|| test.server.get_usage().buffered_bytes == 0).await;
}

#[tokio::test]
async fn unread_response_closes_a_connection_that_is_otherwise_active() {
    let (send_timeout, drain_timeout) = (SHORT_TIMEOUT, SHORT_TIMEOUT);
    let limits = ServerLimits { send_timeout, drain_timeout, ..create_limits() };
    let test = TestServer::start(limits).await;
    let client = test.connect_http2(1_000).await;
    let _calls = ["/wait", "/page"].map(|path| client.start_get(path));
    _ = run_with_timeout(client.connection).await.unwrap();
    wait_until(|| test.server.get_usage().buffered_bytes == 0).await;
}

fn encode_post(path: &str, declared_length: usize, actual_length: usize) -> String {
    let head = format!("POST {path} HTTP/1.1\r\nconnection: close\r\ncontent-length:");
    format!("{head} {declared_length}\r\n\r\n{}", "x".repeat(actual_length))
}

#[tokio::test]
async fn incomplete_bodies_count_against_the_memory_limit() {
    let limits = ServerLimits { max_buffered_bytes: 100_000, ..create_limits() };
    let test = TestServer::start(limits).await;
    let socket = test.send_bytes(encode_post("/echo", 200_001, 200_000)).await;
    assert_eq!(read_until_closed(socket).await, "");
    // The body of a refused call is discarded as it arrives.
    let socket = test.send_bytes(encode_post("/echo?refused", 200_000, 200_000)).await;
    assert!(read_until_closed(socket).await.starts_with("HTTP/1.1 401"));
}

#[tokio::test]
async fn late_or_long_body_is_refused() {
    let limits = ServerLimits { body_timeout: SHORT_TIMEOUT, max_body_bytes: 9, ..create_limits() };
    let test = TestServer::start(limits).await;
    for (declared_length, actual_length, expected) in
        [(9, 9, "xxxxxxxxx"), (9, 8, "body_timeout"), (10, 10, "body_too_large")]
    {
        let socket = test.send_bytes(encode_post("/echo", declared_length, actual_length)).await;
        let response = read_until_closed(socket).await;
        assert!(response.contains(expected), "{response}");
    }
}

#[tokio::test]
async fn body_of_a_read_is_discarded() {
    let server = TestServer::start(create_limits()).await;
    for (method, expected_length) in [("GET", "0"), ("POST", "4")] {
        let head = format!("{method} /length HTTP/1.1\r\nconnection: close\r\ncontent-length: 4");
        let response = read_until_closed(server.send_bytes(head + "\r\n\r\nbody").await).await;
        assert!(response.ends_with(&format!("\r\n{expected_length}")), "{response}");
    }
}

#[tokio::test]
async fn body_beyond_the_limit_of_open_bodies_is_refused_without_being_buffered() {
    let (max_open_body_bytes, max_buffered_bytes) = (100_000, 100_000);
    let limits = ServerLimits { max_open_body_bytes, max_buffered_bytes, ..create_limits() };
    let test = TestServer::start(limits).await;
    let socket = test.send_bytes(encode_post("/echo", 1 << 20, 1 << 20)).await;
    let response = read_until_closed(socket).await;
    assert!(response.starts_with("HTTP/1.1 503"), "{response}");
}
