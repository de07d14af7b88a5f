//! Restores the replaced quotas of a seal that this validator has not applied, or whose file is lost.

use std::collections::{HashMap, HashSet};
use std::ops::{ControlFlow, Range};
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use silverbrook_storage::{Snapshot, StorageError};
use silverbrook_types::{FinalityHeader, Height};

use super::client::{Client, PEER_SAMPLE_SIZE};
use super::protocol::{Request, Response, SyncError};

const MIN_RETRY_DELAY: Duration = Duration::from_secs(1);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(300);

/// The state of the repair between its rounds.
#[derive(Default)]
pub struct QuotaRepair {
    /// The seals of the last round, and when to repeat it.
    seals: Vec<FinalityHeader>,
    retry_at: Option<Instant>,
    retry_delay: Duration,
    /// Where the search continues, by the height of the seal. `None` once it has tried every combination.
    search_indexes: HashMap<Height, Option<usize>>,
}

impl QuotaRepair {
    /// Whether a round is due for `seals`, which have no file.
    pub fn is_due(&mut self, seals: Vec<FinalityHeader>) -> bool {
        if seals != self.seals {
            (self.seals, self.retry_at, self.retry_delay) = (seals, None, Duration::ZERO);
        }
        !self.seals.is_empty() && self.retry_at.is_none_or(|time| time <= Instant::now())
    }

    /// `current` is the state at or above the last of the seals.
    pub fn run_round(
        &mut self,
        client: &Client,
        current: &Snapshot,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<(), SyncError> {
        let mut result = Ok(());
        for seal in self.seals.clone() {
            result =
                result.and(match self.restore_quotas(client, current, &seal, is_interrupted) {
                    Err(SyncError::Storage(StorageError::Interrupted)) => {
                        return Err(SyncError::Interrupted);
                    }
                    // The index or the backfill has yet to reach the heights.
                    Err(SyncError::Storage(
                        StorageError::Indexing { .. } | StorageError::Missing { .. },
                    )) => Ok(()),
                    // Only reads of past balances need the file, so no failure stops the validator.
                    Err(SyncError::Storage(error)) => Err(describe_absence(&seal, error)),
                    result => result,
                });
        }
        self.retry_delay = (2 * self.retry_delay).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        self.retry_at = Some(Instant::now() + self.retry_delay);
        result
    }

    fn restore_quotas(
        &mut self,
        client: &Client,
        current: &Snapshot,
        seal: &FinalityHeader,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<(), SyncError> {
        let Client { storage, epochs, .. } = client;
        let refuse_pruned = |heights: Range<Height>| {
            Err(StorageError::Pruned { height: heights.start, first_height: heights.end })
        };
        let error = match storage.derive_replaced_quotas(epochs, current, seal, refuse_pruned) {
            Err(error @ StorageError::Pruned { .. }) => error,
            result => return Ok(result?),
        };
        let offered = client.collect_quotas(seal.height.previous())?;
        let search_index = self.search_indexes.entry(seal.height).or_insert(Some(0));
        if search_index.is_some() || !offered.is_empty() {
            let progress = |_| match is_interrupted() {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            };
            let sources = (offered, search_index);
            if storage.select_replaced_quotas(epochs, current.clone(), seal, sources, &progress)? {
                self.search_indexes.remove(&seal.height);
                return Ok(());
            }
        }
        Err(error.into())
    }
}

impl Client<'_> {
    /// What a sample of the peers claim as the quotas at `height`, which precedes a seal.
    fn collect_quotas(&self, height: Height) -> Result<Vec<Vec<u32>>, SyncError> {
        let (peers, request) = (self.transport.list_peers(), Request::Quotas { height });
        let mut asked: HashSet<_> =
            peers.sample(&mut rand::rng(), PEER_SAMPLE_SIZE).copied().collect();
        asked.iter().for_each(|&peer| self.transport.send_request(peer, request));
        let (mut offered, deadline) = (Vec::new(), Instant::now() + self.timeout);
        while !asked.is_empty()
            && let Some((peer, response)) = self.receive_until(deadline)?
        {
            match response {
                Response::Quotas(quotas) if asked.remove(&peer) => offered.push(quotas),
                Response::Refusal(refused) if refused == request => _ = asked.remove(&peer),
                _ => {}
            }
        }
        Ok(offered)
    }
}

fn describe_absence(seal: &FinalityHeader, error: StorageError) -> SyncError {
    SyncError::Unavailable(format!(
        "the quotas before the seal at height {} ({error})",
        seal.height
    ))
}
