//! Tells a slow link from a slow validator, while several attempts of one call receive a long response.
//!
//! A hedge is the test: if it receives much faster than the attempt that is ahead, that validator was
//! slow, and both continue. Otherwise the two only share the client's link, and the hedge is cancelled.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::{Instant, timeout_at};

/// The time between two calls of [`compare_downloads`].
pub(crate) const COMPARISON_INTERVAL: Duration = Duration::from_millis(500);
/// 256 kbit/s. A slower response counts as no progress.
const MIN_BYTES_PER_INTERVAL: u64 = 16_000;
/// How long a timeout pauses at most while a response arrives: enough for 2 MiB at 256 kbit/s.
pub(crate) const MAX_DOWNLOAD_TIME: Duration = Duration::from_secs(70);
/// A validator can slow a download by up to this factor without being overtaken.
const MIN_SPEEDUP: u64 = 2;

tokio::task_local! {
    static RECEIVED_BYTES: Arc<AtomicU64>;
}

/// The bytes of successful responses that one attempt has received.
#[derive(Default)]
pub(crate) struct Download {
    received_bytes: Arc<AtomicU64>,
    /// The value of `received_bytes` at the last comparison.
    compared_bytes: u64,
    /// Whether the attempt only takes bandwidth from another.
    pub is_redundant: bool,
}

impl Download {
    /// Counts what `attempt` receives.
    pub fn observe_attempt<F: Future>(
        &self,
        attempt: F,
    ) -> impl Future<Output = F::Output> + use<F> {
        RECEIVED_BYTES.scope(self.received_bytes.clone(), attempt)
    }
}

/// The time that `byte_count` bytes take at the least rate that counts as progress.
pub(crate) fn compute_download_time(byte_count: usize) -> Duration {
    COMPARISON_INTERVAL.mul_f64(byte_count as f64 / MIN_BYTES_PER_INTERVAL as f64)
}

/// Like Tokio's `timeout`, but `duration` pauses while `call` receives a long response.
pub(crate) async fn run_with_timeout<F: Future>(duration: Duration, call: F) -> Option<F::Output> {
    let (mut download, start) = (Download::default(), Instant::now());
    let (mut call, mut pause) = (std::pin::pin!(download.observe_attempt(call)), Duration::ZERO);
    while let Some(remaining) = (duration + pause).checked_sub(start.elapsed()) {
        let compare_at = Instant::now() + remaining.min(COMPARISON_INTERVAL);
        if let Ok(output) = timeout_at(compare_at, &mut call).await {
            return Some(output);
        }
        if compare_downloads(std::iter::once(&mut download)) {
            pause = MAX_DOWNLOAD_TIME.min(pause + COMPARISON_INTERVAL);
        }
    }
    None
}

/// Adds to the download of the current attempt, if there is one.
pub(crate) fn record_received(byte_count: usize) {
    _ = RECEIVED_BYTES.try_with(|bytes| bytes.fetch_add(byte_count as u64, Ordering::Relaxed));
}

/// Ends an interval, and marks the redundant downloads. Returns whether the one that is ahead has made
/// progress. An attempt is judged only after a whole interval of its response.
pub(crate) fn compare_downloads<'a>(downloads: impl Iterator<Item = &'a mut Download>) -> bool {
    let end_interval = |download: &'a mut Download| {
        let total_bytes = download.received_bytes.load(Ordering::Relaxed);
        let earlier_bytes = std::mem::replace(&mut download.compared_bytes, total_bytes);
        (download, total_bytes - earlier_bytes)
    };
    let mut downloads = Vec::from_iter(downloads.map(end_interval));
    downloads.retain(|&(_, new_bytes)| new_bytes >= MIN_BYTES_PER_INTERVAL);
    downloads.sort_by_key(|(download, _)| download.compared_bytes);
    let Some((_, leading_bytes)) = downloads.pop() else { return false };
    for (download, new_bytes) in downloads {
        download.is_redundant =
            download.compared_bytes > new_bytes && new_bytes < MIN_SPEEDUP * leading_bytes;
    }
    true
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;
    use silverbrook_mock_ledger::{Behaviour, start_ledger};

    use super::*;
    use crate::failover::Schedule;

    /// Each interval has the kilobytes of two attempts. Returns the last result, and which are redundant.
    fn compare_intervals(intervals: &[[usize; 2]]) -> (bool, [bool; 2]) {
        let (mut downloads, mut has_progress) = (<[Download; 2]>::default(), false);
        for interval in intervals {
            for (download, kilobytes) in downloads.iter().zip(interval) {
                download
                    .observe_attempt(async { record_received(kilobytes * 1000) })
                    .now_or_never();
            }
            has_progress = compare_downloads(downloads.iter_mut());
        }
        (has_progress, downloads.map(|download| download.is_redundant))
    }

    #[test]
    fn hedge_that_shares_the_link_is_cancelled_after_a_whole_interval() {
        assert_eq!(compare_intervals(&[[160, 0], [120, 40]]), (true, [false, false]));
        assert_eq!(compare_intervals(&[[160, 0], [120, 40], [70, 90]]), (true, [false, true]));
    }

    #[test]
    fn validator_that_is_ahead_and_then_slow_or_silent_cancels_no_hedge() {
        for kilobytes in [0, 1, 50] {
            let intervals = [[9000, 0], [kilobytes, 100], [kilobytes, 100]];
            assert_eq!(compare_intervals(&intervals), (true, [false, false]));
        }
    }

    /// Receives `kilobytes` every 100 ms, for 2.5 s.
    async fn receive_response(kilobytes: usize) {
        for _ in 0..25 {
            record_received(kilobytes * 1000);
            tokio::time::sleep(Duration::from_millis(100)).await;
        }
    }

    #[tokio::test]
    async fn timeout_pauses_for_a_download_and_not_for_a_trickle() {
        let (ledger, ..) = start_ledger([Behaviour::Honest; 4]).await;
        let client = crate::Client::new(ledger.genesis.clone(), &vec![String::new(); 4]).unwrap();
        let client = client.pin_validator(Default::default()).unwrap();
        let timeout = Duration::from_millis(1500);
        for (kilobytes, is_received) in [(25, true), (1, false)] {
            let call = move |_, _| receive_response(kilobytes).map(|()| Ok(Some(())));
            let (schedule, last_error) = (Schedule::new(timeout, 10 * timeout), Default::default());
            let (single, with_failover) = tokio::join!(
                run_with_timeout(timeout, receive_response(kilobytes)),
                client.call_with_failover(schedule, &last_error, call)
            );
            assert_eq!((single.is_some(), with_failover.is_ok()), (is_received, is_received));
        }
    }

    #[test]
    fn trickle_is_no_progress() {
        assert_eq!(compare_intervals(&[[9000, 0], [15, 15]]), (false, [false, false]));
    }

    #[tokio::test]
    async fn call_ends_at_its_timeout_while_a_validator_sends_an_endless_response() {
        let (ledger, ..) = start_ledger([Behaviour::Honest; 4]).await;
        let client = crate::Client::new(ledger.genesis.clone(), &vec![String::new(); 4]).unwrap();
        let client = client.pin_validator(Default::default()).unwrap();
        let receive_endlessly = |_, _| async {
            let mut interval = tokio::time::interval(Duration::from_millis(100));
            // The response outlasts the test.
            for _ in 0..1000 {
                interval.tick().await;
                record_received(4000);
            }
            Ok(Some(()))
        };
        let timeout = Duration::from_secs(2);
        let (schedule, last_error) = (Schedule::new(timeout, 10 * timeout), Default::default());
        let call = client.call_with_failover(schedule, &last_error, receive_endlessly);
        let result = tokio::time::timeout(5 * timeout, call).await;
        assert!(result.expect("a call with a timeout of 2 s still runs after 10 s").is_err());
    }
}
