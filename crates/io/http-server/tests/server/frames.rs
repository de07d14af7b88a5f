//! Sequences of HTTP/2 frames that a client library sends only under particular timing.

use std::sync::atomic::Ordering::Relaxed;

use silverbrook_http_server::ServerLimits;
use tokio::io::AsyncWriteExt;

use crate::harness::*;

pub const PREFACE_AND_SETTINGS: &[u8] = b"PRI * HTTP/2.0\r\n\r\nSM\r\n\r\n\0\0\0\x04\0\0\0\0\0";
const MAX_STREAMS: usize = 16_384;
const DATA: u8 = 0;
const HEADERS: u8 = 1;
const RST_STREAM: u8 = 3;
const END_STREAM: u8 = 1;
const END_HEADERS: u8 = 4;
const CANCEL: [u8; 4] = [0, 0, 0, 8];

fn encode_frame(kind: u8, flags: u8, stream_id: u32, payload: &[u8]) -> Vec<u8> {
    [&[0, 0, payload.len() as u8, kind, flags][..], &stream_id.to_be_bytes(), payload].concat()
}

/// Only a POST leaves its stream open for a body.
pub fn encode_call(stream_id: u32, method: &str, path: &str) -> Vec<u8> {
    let encode_field =
        |index, value: &str| [&[index, value.len() as u8], value.as_bytes()].concat();
    let fields = [encode_field(2, method), encode_field(6, "http"), encode_field(4, path)];
    let flags = if method == "POST" { END_HEADERS } else { END_HEADERS | END_STREAM };
    encode_frame(HEADERS, flags, stream_id, &fields.concat())
}

fn list_stream_ids(burst_index: usize) -> impl Iterator<Item = u32> {
    (burst_index * MAX_STREAMS..).take(MAX_STREAMS).map(|index| 2 * index as u32 + 1)
}

/// Discards the responses. The connection stays open until the test ends.
async fn send_frames(test: &TestServer, frames: Vec<u8>) {
    let (mut reader, mut writer) = test.send_bytes(PREFACE_AND_SETTINGS).await.into_split();
    tokio::spawn(async move { tokio::io::copy(&mut reader, &mut tokio::io::sink()).await });
    writer.write_all(&frames).await.unwrap();
    writer.forget();
}

#[tokio::test]
async fn all_streams_may_send_small_frames_before_any_ends() {
    let test = TestServer::start(create_limits()).await;
    let mut frames: Vec<_> =
        list_stream_ids(0).flat_map(|id| encode_call(id, "POST", "/echo")).collect();
    for (flags, payload) in [(0, &b"a"[..]), (0, b"b"), (END_STREAM, b"")] {
        frames.extend(list_stream_ids(0).flat_map(|id| encode_frame(DATA, flags, id, payload)));
    }
    send_frames(&test, frames).await;
    test.wait_for_responses(MAX_STREAMS).await;
}

#[tokio::test]
async fn cancelled_calls_neither_accumulate_nor_close_the_connection() {
    let test = TestServer::start(create_limits()).await;
    let encode_reset = |id| encode_frame(RST_STREAM, 0, id, &CANCEL);
    let encode_wait = |id| encode_call(id, "GET", "/wait");
    let mut frames = Vec::new();
    for burst_index in 0..3 {
        frames.extend(list_stream_ids(burst_index).flat_map(encode_wait));
        frames.extend(list_stream_ids(burst_index).flat_map(encode_reset));
    }
    for id in (3..6).flat_map(list_stream_ids) {
        frames.extend([encode_wait(id), encode_reset(id)].concat());
    }
    frames.extend(list_stream_ids(6).flat_map(|id| encode_call(id, "GET", "/small")));
    send_frames(&test, frames).await;
    test.wait_for_responses(MAX_STREAMS).await;
    wait_until(|| test.counters.count_waiters() == 0).await;
    let peak_count = test.counters.peak_waiter_count.load(Relaxed);
    assert!(peak_count <= 2 * MAX_STREAMS, "{peak_count} calls were held at once");
}

#[tokio::test]
async fn unread_responses_without_a_body_count_against_the_memory_limit() {
    let limits = ServerLimits { max_buffered_bytes: 16 << 20, ..create_limits() };
    let test = TestServer::start(limits).await;
    let mut socket = test.send_bytes(PREFACE_AND_SETTINGS).await;
    let mut stream_ids = (1..).step_by(2);
    // Each step is small, so that only responses behind a full socket buffer can reach the limit.
    for call_count in (1_000..).step_by(1_000) {
        let ids = stream_ids.by_ref().take(1_000);
        let frames: Vec<_> = ids.flat_map(|id| encode_call(id, "HEAD", "/small")).collect();
        _ = socket.write_all(&frames).await;
        let is_closed = || call_count > 1_000 && test.server.get_usage().connection_count == 0;
        wait_until(|| is_closed() || test.counters.call_count.load(Relaxed) == call_count).await;
        if is_closed() {
            return;
        }
    }
}
