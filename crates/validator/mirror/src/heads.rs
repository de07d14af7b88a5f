//! Learns the validators' last finalized height.
//!
//! One validator is polled, for low latency. It could withhold heights, so a random sample is also
//! asked each second, and only that decides whether the mirror has caught up.

use std::sync::Arc;
use std::time::{Duration, Instant};

use futures_util::future::join_all;
use rand::seq::IndexedRandom;
use silverbrook_api::{NodeStatus, paths};
use silverbrook_client::CallError;
use silverbrook_runtime::NodeError;
use silverbrook_types::{Height, ValidatorIndex, compute_quorum};
use tokio::task::block_in_place;
use tokio::time::{sleep, sleep_until};

use crate::services::Handles;
use crate::validators::is_key_refused;

/// With a third of the validators faulty, all of a sample are faulty once in 2,000 times.
const SAMPLE_SIZE: usize = 7;
const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
const POLL_WAIT: Duration = Duration::from_secs(1);
/// Beyond the wait that the call asks for.
const CALL_TIMEOUT: Duration = Duration::from_secs(3);
/// The least time for a poll that brings no new height.
const MIN_IDLE_POLL_TIME: Duration = Duration::from_millis(100);
const EPOCH_REFRESH_INTERVAL: Duration = Duration::from_secs(10);
const MAX_CERTIFICATE_PAIR_BYTES: usize = 64 << 10;

pub(crate) async fn poll_next_heights(handles: Arc<Handles>) -> Result<(), NodeError> {
    loop {
        let (known, started_at) = (*handles.certified_height.borrow(), Instant::now());
        if let Some(&validator) = handles.validators.list_sources().first()
            && let Ok(height) = fetch_height(&handles, validator, known.next(), POLL_WAIT).await
        {
            if height > known {
                continue;
            } else if height < *handles.certified_height.borrow() {
                handles.validators.demote(validator);
            }
        }
        sleep_until((started_at + MIN_IDLE_POLL_TIME).into()).await;
    }
}

pub(crate) async fn sample_heights(handles: Arc<Handles>) -> Result<(), NodeError> {
    loop {
        let (asked_at, candidates) = (Instant::now(), handles.validators.list_admitting());
        let sample = Vec::from_iter(candidates.sample(&mut rand::rng(), SAMPLE_SIZE).copied());
        let ask = |validator| fetch_height(&handles, validator, Height(0), Duration::ZERO);
        let mut results =
            Vec::from_iter(join_all(sample.iter().copied().map(ask)).await.into_iter().zip(sample));
        results.retain(|(result, _)| !result.as_ref().is_err_and(is_key_refused));
        let answered = Vec::from_iter(results.iter().filter(|it| it.0.is_ok()).map(|it| it.1));
        if 3 * count_current(&handles, &answered).await > results.len() {
            handles.progress.record_sample(asked_at, *handles.certified_height.borrow());
        }
        // The search for the few validators that have admitted the key goes on at once.
        if !results.is_empty() || handles.validators.list_admitting().len() >= candidates.len() {
            sleep_until((asked_at + SAMPLE_INTERVAL).into()).await;
        }
    }
}

/// How many of `validators` would know of a later height. One without a quorum does not, unless they are so many
/// that no quorum lacks them all.
async fn count_current(handles: &Handles, validators: &[ValidatorIndex]) -> usize {
    let committee = handles.validators.client.committee();
    if validators.len() > committee.size() - compute_quorum(committee.size()) {
        return validators.len();
    }
    let has_quorum = |&validator| async move {
        let read = handles.validators.get_endpoint(validator).get_json::<NodeStatus>(paths::STATUS);
        let status = handles.validators.run_call(validator, CALL_TIMEOUT, read).await;
        status.is_ok_and(|status| status.validators.voting >= status.validators.quorum)
    };
    join_all(validators.iter().map(has_quorum)).await.into_iter().filter(|&it| it).count()
}

/// Finds new keys, addresses and restarts also while no certificate shows them.
pub(crate) async fn refresh_epochs(handles: Arc<Handles>) -> Result<(), NodeError> {
    let client = &handles.validators.client;
    loop {
        sleep(EPOCH_REFRESH_INTERVAL).await;
        client.refresh_epochs().await;
        if client.has_discarded_seal().await {
            return Err(NodeError::Halted(
                "the validators show a restart that has discarded a seal which this mirror has \
                 verified; start it again for the steps to take"
                    .into(),
            ));
        }
    }
}

/// A validator finalizes an empty batch for a caller that needs a timestamp after the last.
pub(crate) async fn forward_heartbeats(handles: Arc<Handles>) -> Result<(), NodeError> {
    loop {
        handles.heartbeat_request.notified().await;
        let Some(&validator) = handles.validators.list_sources().first() else { continue };
        let time_ms = handles.finalized_head.borrow().timestamp_ms;
        let path = format!("{}?time_ms={time_ms}", paths::HEIGHTS);
        let call =
            handles.validators.get_endpoint(validator).get_bytes(&path, MAX_CERTIFICATE_PAIR_BYTES);
        let result = handles.validators.run_call(validator, CALL_TIMEOUT, call).await;
        // A faulty source may answer without asking for a batch, so the next request goes to another.
        if result.is_ok() && handles.finalized_head.borrow().timestamp_ms == time_ms {
            handles.validators.demote(validator);
        }
    }
}

async fn fetch_height(
    handles: &Handles,
    validator: ValidatorIndex,
    min_height: Height,
    wait: Duration,
) -> Result<Height, CallError> {
    let call = handles.validators.client.fetch_finalized_header(validator, min_height, wait);
    let header = handles.validators.run_call(validator, wait + CALL_TIMEOUT, call).await?;
    handles
        .supervisor
        .check(block_in_place(|| handles.check_header(header.height, header.compute_digest())));
    let height = header.height;
    handles
        .certified_height
        .send_if_modified(|known| std::mem::replace(known, height.max(*known)) < height);
    Ok(height)
}
