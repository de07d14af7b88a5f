//! Confirms the latest height for all waiting calls at once, so a submitter has at most one placeholder or
//! poll in flight.

use std::sync::Arc;
use std::time::Duration;

use silverbrook_client::{ConfirmedHeight, MAX_POLLED_VALIDATORS};
use tokio::sync::{Notify, watch};
use tokio::time::{Instant, sleep_until};

use crate::{Result, State};

/// The least time between two polls, per validator. Each calls every validator, so with one submitter
/// per member a validator gets at most 1,000 calls a second.
const POLL_INTERVAL_PER_VALIDATOR: Duration = Duration::from_millis(1);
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
    height: ConfirmedHeight,
}

impl HeightBarrier {
    /// Returns a height that the client has verified. Without a quorum, it does not return.
    pub async fn confirm_height(&self) -> ConfirmedHeight {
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
    pub(crate) async fn wait_for_confirmation(&self) -> ConfirmedHeight {
        let confirmed = self.barrier.confirm_height().await;
        self.wait_for_height(confirmed.get_height()).await;
        confirmed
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
        tokio::select! {
            height = state.signer.wait_for_confirmed_height(max_polled_validators) => {
                barrier.latest.send_replace(Some(Confirmation { started_at, height }));
                let validator_count = state.client.committee().size() as u32;
                sleep_until(started_at + POLL_INTERVAL_PER_VALIDATOR * validator_count).await;
            }
            // The pause bounds the work that callers with short timeouts can cause.
            () = barrier.latest.closed() => sleep_until(started_at + RETRY_DELAY).await,
        }
    }
}

#[cfg(test)]
mod tests {
    use futures_util::future::join_all;
    use silverbrook_client::{Client, DEFAULT_EXPIRY, RequestSigner};
    use silverbrook_mock_ledger::Behaviour::{self, *};
    use silverbrook_mock_ledger::{MockLedger, create_transfer, start_ledger};
    use silverbrook_types::{Height, TransferKey, ValidatorIndex};
    use tokio::time::timeout;

    use super::*;
    use crate::{KeyCache, Submitter, SubmitterConfig};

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
        let waiters =
            join_all((0..100).map(async |_| state.barrier.confirm_height().await.get_height()));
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
    async fn barrier_of_a_client_with_one_url_saves_a_placeholder() {
        let (ledger, client, _) = start_ledger([Honest; 4]).await;
        let mut urls = vec![String::new(); 4];
        urls[0] = client.endpoints()[0].url().to_string();
        let client = Client::new(ledger.genesis.clone(), &urls).unwrap();
        let signer = RequestSigner::new(&client, TransferKey::from_seed(&[0; 32])).unwrap();
        let directory = tempfile::tempdir().unwrap();
        let cache = KeyCache::open(directory.path()).unwrap();
        let submitter = Submitter::start(client, signer, cache, SubmitterConfig::default());
        assert_eq!(submitter.unwrap().confirm_height(TIMEOUT).await.unwrap(), Height(1));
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
