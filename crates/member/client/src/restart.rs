//! Ties local data to the present history. The restart of a halted ledger may discard finalized
//! heights, and then finalize other contents at the same heights.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{Digest, Epoch, EpochHistory, FinalityHeader, Height};

/// Two histories may have epochs of one number, but not of one id. Store the id of a header's epoch
/// with everything that is derived from the heights through that header.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct EpochId {
    pub number: Epoch,
    /// Of the last header before the epoch, which commits to all earlier ones, and of the changes that
    /// began the epoch. No header covers those of a restart.
    start_digest: Digest,
}

/// A verified height, with the data that shows whether a later restart keeps it.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct HeightRecord {
    pub height: Height,
    /// Only a restart that ends this epoch or a later one can discard `height`.
    pub epoch: Epoch,
    pub header_digest: Option<Digest>,
}

impl HeightRecord {
    pub fn from_header(header: &FinalityHeader) -> Self {
        Self {
            height: header.height,
            epoch: header.epoch,
            header_digest: Some(header.compute_digest()),
        }
    }

    /// If a restart in `epochs` may have discarded this height, the last height that it left unchanged.
    pub fn find_discarding_restart(&self, epochs: &EpochHistory) -> Option<Height> {
        let seals = epochs.list_seals(self.epoch, Epoch(u32::MAX));
        let mut changes = seals.iter().flat_map(|link| &link.seal.changes);
        let restart = changes
            .find(|change| !change.proposal.keeps_header(self.height, self.header_digest))?;
        restart.proposal.find_unchanged_height()
    }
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
