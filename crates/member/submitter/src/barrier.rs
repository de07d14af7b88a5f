//! Finds a height that is at least that of every result that anyone was given before a call began.
//!
//! No certificate shows that its height is the newest. A receipt does: a request is finalized above
//! every height that was finalized before it was signed. All waiting calls share one barrier, so a
//! submitter has at most one such request in flight.

use std::sync::Arc;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use silverbrook_api::NodeStatus;
use silverbrook_client::{Completion, Endpoint, HistoryReader};
use silverbrook_types::{Height, Operation};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::quorum::list_endpoints;
use crate::{Result, State};

/// With up to this many validators, a poll of all is faster and cheaper than the batch and the proof
/// of a placeholder.
const MAX_POLLED_VALIDATORS: usize = 16;
/// The least time between two polls, per validator. Each calls every validator, so with one submitter
/// per member a validator gets at most 1,000 calls a second.
const POLL_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(1);
/// A poll asks again after this time, because a change of leader may discard ordered batches.
const ORDERED_HEIGHT_TIMEOUT: Duration = Duration::from_secs(1);
/// After this time, the method is selected again, since the member may have been frozen meanwhile.
const PLACEHOLDER_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Default)]
pub(crate) struct HeightBarrier {
    requested: Notify,
    /// Only waiters subscribe.
    latest: watch::Sender<Option<Confirmation>>,
}

/// No height above `height` was finalized before `started_at`.
#[derive(Clone, Copy)]
struct Confirmation {
    started_at: Instant,
    height: Height,
}

impl HeightBarrier {
    /// Returns a height that the client has verified. Without a quorum, it does not return.
    pub async fn confirm_height(&self) -> Height {
        let (start, mut confirmations) = (Instant::now(), self.latest.subscribe());
        self.requested.notify_one();
        loop {
            if let Some(latest) = *confirmations.borrow_and_update()
                && latest.started_at > start
            {
                return latest.height;
            }
            _ = confirmations.changed().await;
        }
    }
}

impl State {
    /// Completes once the cache holds every call that was saved before this one began.
    pub(crate) async fn wait_for_confirmation(&self) {
        self.wait_for_height(self.barrier.confirm_height().await).await;
    }
}

pub(crate) async fn run_barriers(state: Arc<State>) -> Result<()> {
    run_barriers_with_limit(&state, MAX_POLLED_VALIDATORS).await
}

async fn run_barriers_with_limit(state: &State, max_polled_validators: usize) -> Result<()> {
    let barrier = &state.barrier;
    loop {
        barrier.requested.notified().await;
        let started_at = Instant::now();
        let confirm = async {
            while state.client.committee().size() > max_polled_validators
                && state.check_signer().is_ok()
            {
                if save_placeholder(state).await {
                    return started_at;
                }
                sleep(RETRY_DELAY).await;
            }
            let endpoints = list_endpoints(state);
            poll_quorum(state, &endpoints).await;
            started_at + POLL_INTERVAL_PER_VALIDATOR * endpoints.len() as u32
        };
        tokio::select! {
            next_start = confirm => {
                let height = state.client.get_verified_height();
                barrier.latest.send_replace(Some(Confirmation { started_at, height }));
                sleep_until(next_start).await;
            }
            // The pause bounds the work that callers with short timeouts can cause.
            () = barrier.latest.closed() => sleep_until(started_at + RETRY_DELAY).await,
        }
    }
}

/// Returns whether a new request was saved. Its receipt raises the client's verified height.
pub(crate) async fn save_placeholder(state: &State) -> bool {
    let operations = vec![Operation::PLACEHOLDER];
    let Ok(request) = state.signer.sign_request(operations, state.config.expiry) else {
        return false;
    };
    matches!(state.client.submit_request(request, PLACEHOLDER_TIMEOUT).await, Completion::Saved(_))
}

/// A quorum has voted for each saved height, and any two quorums share a correct validator. So it
/// suffices to verify the ordered height of each validator of some quorum.
async fn poll_quorum(state: &State, endpoints: &[Endpoint]) {
    let committee = state.client.committee();
    // A profile that lists only some validators trusts half of those.
    let required_count = (endpoints.len() + committee.quorum())
        .saturating_sub(committee.size())
        .max(endpoints.len().div_ceil(2));
    let reader = HistoryReader::new(&state.client, None, ORDERED_HEIGHT_TIMEOUT);
    let polls: FuturesUnordered<_> =
        endpoints.iter().map(|endpoint| verify_ordered_height(state, &reader, endpoint)).collect();
    polls.take(required_count).count().await;
}

async fn verify_ordered_height(state: &State, reader: &HistoryReader, endpoint: &Endpoint) {
    let mut target = Height(u64::MAX);
    loop {
        let retry_at = Instant::now() + RETRY_DELAY;
        if let Ok(NodeStatus { heights, .. }) =
            state.quorum.fetch_status(&state.client, endpoint).await
        {
            target = target.min(heights.ordered.max(heights.finalized));
            let poll = reader.poll_until(target, ORDERED_HEIGHT_TIMEOUT);
            if matches!(timeout(ORDERED_HEIGHT_TIMEOUT, poll).await, Ok(Ok(()))) {
                return;
            }
        }
        sleep_until(retry_at).await;
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use silverbrook_client::{DEFAULT_EXPIRY, RequestSigner};
    use silverbrook_mock_ledger::Behaviour::{self, *};
    use silverbrook_mock_ledger::{MockLedger, create_transfer, start_ledger};
    use silverbrook_types::{TransferKey, ValidatorIndex};

    use super::*;
    use crate::{KeyCache, SubmitterConfig};

    const TIMEOUT: Duration = Duration::from_secs(60);

    /// Another client saves a transfer. Then `waiter_count` calls wait for the barrier, for at most
    /// `limit`. Returns the height of the transfer, and the heights that the calls got.
    async fn confirm_after_transfer(
        behaviours: [Behaviour; 4],
        max_polled_validators: usize,
        limit: Duration,
    ) -> (Arc<MockLedger>, Height, Option<Vec<Height>>) {
        let (ledger, client, signer) = start_ledger([Honest; 4]).await;
        let other = ledger.create_client().prefer_validator(ValidatorIndex(1)).unwrap();
        let other_signer = RequestSigner::new(&other, TransferKey::from_seed(&[0; 32])).unwrap();
        let request = other_signer.sign_request(vec![create_transfer(1, false)], DEFAULT_EXPIRY);
        other.submit_request(request.unwrap(), TIMEOUT).await;
        ledger.records.lock().behaviours = behaviours;

        let directory = tempfile::tempdir().unwrap();
        let cache = KeyCache::open(directory.path()).unwrap();
        let state = State::open(client, signer, cache, SubmitterConfig::default()).unwrap();
        let waiters = join_all((0..100).map(|_| state.barrier.confirm_height()));
        let heights = tokio::select! {
            biased;
            heights = timeout(limit, waiters) => heights.ok(),
            _ = run_barriers_with_limit(&state, max_polled_validators) => unreachable!(),
        };
        (ledger, other.get_verified_height(), heights)
    }

    #[tokio::test]
    async fn barrier_passes_a_saved_transfer_that_the_own_validator_hides() {
        for (max_polled_validators, placeholder_count) in [(4, 0), (3, 1)] {
            let behaviours = [Replays, Honest, Honest, Honest];
            let (ledger, saved_height, heights) =
                confirm_after_transfer(behaviours, max_polled_validators, TIMEOUT).await;
            assert_eq!(saved_height, Height(1));
            assert_eq!(heights, Some(vec![Height(1 + placeholder_count); 100]));
            assert_eq!(ledger.records.lock().executed.len() as u64, 1 + placeholder_count);
        }
    }

    #[tokio::test]
    async fn barrier_does_not_complete_without_a_quorum() {
        for max_polled_validators in [4, 3] {
            let (behaviours, limit) = ([Halted, Halted, Paused, Paused], Duration::from_secs(2));
            let (.., heights) =
                confirm_after_transfer(behaviours, max_polled_validators, limit).await;
            assert_eq!(heights, None);
        }
    }
}
