//! A request that was signed before a repair of the ledger's time outlasts it, and may be under other
//! limits or another day's budget. So a token's limits give no final refusal until the first height
//! after the repair has left the validators' key window, which excludes every such request.

use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use silverbrook_client::{Client, ClientError, HistoryReader, LedgerPoint, get_unix_time_ms};
use silverbrook_types::limits::KEY_WINDOW_MS;
use silverbrook_types::{Height, LedgerClock};
use tokio::sync::Mutex;
use tokio::time::sleep;

use crate::reads::READ_TIMEOUT;

const POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Default)]
pub struct RepairBarrier {
    /// The validators' key window has passed this height.
    passed_height: AtomicU64,
    /// One call polls the ledger for all that wait.
    poll_lock: Mutex<()>,
}

impl RepairBarrier {
    pub fn get_passed_height(&self) -> Height {
        Height(self.passed_height.load(Ordering::SeqCst))
    }

    /// Completes once the validators' key window has passed `height`.
    pub async fn wait_until_passed(
        &self,
        client: &Client,
        history: &HistoryReader,
        height: Height,
    ) {
        let _guard = self.poll_lock.lock().await;
        while self.get_passed_height() < height {
            if let Ok(Height(passed)) = find_passed_height(client, history).await {
                self.passed_height.fetch_max(passed, Ordering::SeqCst);
            }
            if self.get_passed_height() < height {
                // This read makes an idle ledger finalize an empty batch.
                _ = history.find_height(LedgerPoint::Time(get_unix_time_ms())).await;
                sleep(POLL_INTERVAL).await;
            }
        }
    }
}

/// The first height after the last repair, or 0 on a ledger without one.
pub fn find_repaired_height(client: &Client) -> Height {
    let clock = client.epochs().get_clock();
    if clock == LedgerClock::default() {
        return Height(0);
    }
    let first = client.epochs().iterate_epochs().find(|state| state.descriptor.clock == clock);
    first.map_or(Height(0), |state| state.committee.start_header().height.next())
}

async fn find_passed_height(
    client: &Client,
    history: &HistoryReader,
) -> Result<Height, ClientError> {
    let latest = client.get_certificate(Height(0), READ_TIMEOUT).await?.statement;
    let start_ms = latest.timestamp_ms.saturating_sub(KEY_WINDOW_MS);
    let unix_ms = client.epochs().get_clock().to_unix_ms(start_ms).saturating_sub(1);
    history.find_height(LedgerPoint::Time(unix_ms)).await
}
