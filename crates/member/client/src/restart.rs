//! Ties local data to the present history. The restart of a halted ledger may discard finalized
//! heights, and then finalize other contents at the same heights.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use futures_util::stream::{FuturesUnordered, StreamExt};
use silverbrook_api::paths;
use silverbrook_types::{Digest, Epoch, EpochHistory, EpochPage, FinalityHeader, Height};
use tokio::time::timeout;

use crate::Endpoint;

const CHAIN_TIMEOUT: Duration = Duration::from_secs(5);

/// Two histories may have epochs of one number, but not of one id. Store the id of a header's epoch
/// with everything that is derived from the heights through that header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochId {
    pub number: Epoch,
    /// Of the last header before the epoch, which commits to all earlier ones, and of the changes that
    /// began the epoch. No header covers those of a restart.
    start_digest: Digest,
}

impl EpochId {
    /// `None` if `epochs` has not reached `number`.
    pub fn find(epochs: &EpochHistory, number: Epoch) -> Option<Self> {
        let state = epochs.get_epoch(number).ok()?;
        let changes = state.previous_seal.iter().flat_map(|link| &link.seal.changes);
        let proposals: Vec<_> = changes.map(|change| &change.proposal).collect();
        let start = (state.committee.start_header().compute_digest(), proposals);
        Some(Self { number, start_digest: Digest::compute("epoch id", &start) })
    }

    /// That of the epoch of `header`, or of the epoch after the restart that has certified it.
    pub fn from_header(epochs: &EpochHistory, header: &FinalityHeader) -> Option<Self> {
        let restart = epochs.list_seals(header.epoch, Epoch(u32::MAX)).into_iter().find(|link| {
            (link.seal.find_binding_restart()).is_some_and(|restart| {
                restart.list_certified_headers().contains(&header.compute_digest())
            })
        });
        Self::find(epochs, restart.map_or(header.epoch, |link| link.seal.epoch.next()))
    }
}

/// The height above which data that was read through the epoch `stored` may not be on the history of
/// `epochs`. Data without an id counts as read in epoch 0.
///
/// Also `None` if `epochs` has not reached `stored`. If a quorum confirms that, no height is known to be kept.
pub fn find_fork_height(epochs: &EpochHistory, stored: Option<EpochId>) -> Option<Height> {
    let number = stored.map_or(Epoch(0), |stored| stored.number);
    match stored.zip(EpochId::find(epochs, number)) {
        Some((stored, present)) if stored != present => Some(Height(0)),
        _ => find_restart_height(epochs, number),
    }
}

/// The last height that is sure to be unchanged by the first restart that ends `epoch` or a later one.
pub fn find_restart_height(epochs: &EpochHistory, epoch: Epoch) -> Option<Height> {
    let seals = epochs.list_seals(epoch, Epoch(u32::MAX));
    seals.iter().find_map(|link| link.seal.find_unchanged_height())
}

/// The height of a restart that more than half of `endpoints` show in place of a seal of `epochs`.
/// A refresh does not find one of release 2, because no page repeats it.
pub async fn find_contradicting_restart(
    epochs: &EpochHistory,
    endpoints: &[Endpoint],
) -> Option<Height> {
    let reads = endpoints.iter().map(|endpoint| read_contradicting_restart(epochs, endpoint));
    let mut reads: FuturesUnordered<_> = reads.map(|read| timeout(CHAIN_TIMEOUT, read)).collect();
    let mut restarts = Vec::new();
    while let Some(result) = reads.next().await {
        let Ok(Some(restart)) = result else { continue };
        restarts.push(restart);
        if restarts.iter().filter(|&&other| other == restart).count() > endpoints.len() / 2 {
            return Some(restart.0);
        }
    }
    None
}

/// The result is not verified.
async fn read_contradicting_restart(
    epochs: &EpochHistory,
    endpoint: &Endpoint,
) -> Option<(Height, Digest)> {
    // The known identity key may be from a discarded epoch.
    let (endpoint, known_seals) = (Endpoint::new(&endpoint.url()).ok()?, epochs.list_all_seals());
    let mut remaining = &known_seals[..];
    loop {
        let first_epoch = remaining.first()?.seal.epoch;
        let path = paths::format_epochs(first_epoch);
        let mut page: EpochPage = endpoint.get_borsh(&path, EpochPage::MAX_BYTES).await.ok()?;
        // A page starts with the restarts of earlier epochs.
        page.seals.retain(|link| link.seal.epoch >= first_epoch);
        let restart = page.seals.iter().zip(remaining).find_map(|(shown, known)| {
            shown.seal.find_restart().filter(|&restart| known.seal.find_restart() != Some(restart))
        });
        if restart.is_some() || page.seals.is_empty() {
            return restart;
        }
        remaining = remaining.get(page.seals.len()..)?;
    }
}
