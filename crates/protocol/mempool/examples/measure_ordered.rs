//! Times the deduplication of 200 s of requests from 400 members, in 20 batches a second.
//!
//! Arguments: the requests and the idempotency keys per batch.
//! The peak memory of the process is that of the keys.

use std::error::Error;
use std::time::{Duration, Instant};

use silverbrook_mempool::{KeyWindow, OrderedRequests};
use silverbrook_types::{
    BatchKeys, Height, KeyDigest, Lane, LaneKey, MemberIndex, RequestId, RequestKey,
};

const EXPIRY_MS: u64 = 100_000;

fn main() -> Result<(), Box<dyn Error>> {
    let request_count = std::env::args().nth(1).map_or(Ok(400), |text| text.parse())?;
    let key_count = std::env::args().nth(2).map_or(Ok(0), |text| text.parse())?;
    let mut window = KeyWindow::default();
    let (mut ordered, mut durations) = (OrderedRequests::new(rand::random()), Vec::new());
    let create_key = || RequestKey {
        member: MemberIndex(rand::random_range(0..400)),
        id: RequestId(rand::random()),
    };
    for timestamp_ms in (0..200_000).step_by(50) {
        let keys: Vec<_> = std::iter::repeat_with(create_key).take(request_count).collect();
        let create_lane_key = |index: usize| {
            let member = keys[index * request_count / key_count].member;
            LaneKey {
                member,
                lane: Lane::Keys,
                is_row_guard: false,
                digest: KeyDigest(rand::random()),
            }
        };
        let (height, lane_keys) =
            (Height(timestamp_ms / 50 + 1), (0..key_count).map(create_lane_key).collect());
        let start = Instant::now();
        assert!(!keys.iter().any(|&key| ordered.contains(key, timestamp_ms)));
        keys.iter().for_each(|&key| ordered.insert_finalized(key, timestamp_ms + EXPIRY_MS));
        ordered.evict(timestamp_ms);
        window.append_batch(BatchKeys { height, timestamp_ms, keys: lane_keys });
        window.finalize_height(height);
        durations.push(start.elapsed());
    }
    let mean = durations.iter().sum::<Duration>() / durations.len() as u32;
    println!("per batch: mean {mean:?}, maximum {:?}", durations.iter().max().unwrap_or(&mean));
    Ok(())
}
