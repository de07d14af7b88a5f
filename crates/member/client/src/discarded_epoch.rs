//! Decides what local data remains valid if the ledger lacks the epoch through which it was read. That
//! data may be the only record of pruned payments.

use silverbrook_types::{Epoch, EpochHistory, FinalityHeader, Height};

use crate::{Client, ClientError, EpochId};

/// If `stored` is not an epoch of `epochs`, the first restart that may have discarded it: its unchanged
/// height, and the header after which the ledger resumed. The history of `stored` may have had a lower
/// restart of its own, so keep data through that height only if it cannot be read again.
pub fn find_diverging_restart(
    epochs: &EpochHistory,
    stored: EpochId,
) -> Option<(Height, FinalityHeader)> {
    if EpochId::find(epochs, stored.number) == Some(stored) {
        return None;
    }
    epochs.list_seals(Epoch(0), stored.number).iter().find_map(|link| {
        let (height, next) = (link.seal.find_unchanged_height()?, link.seal.epoch.next());
        Some((height, *epochs.get_epoch(next).ok()?.committee.start_header()))
    })
}

impl Client {
    /// Returns whether the ledger has an epoch with the number of `stored`. False needs a quorum and a
    /// verified restart, because validators without their data lack that epoch too.
    pub async fn confirm_stored_epoch(&self, stored: EpochId) -> Result<bool, ClientError> {
        let is_known = || self.epochs().get_epoch(stored.number).is_ok();
        if !is_known() {
            self.confirm_latest_epoch().await?;
        }
        if !is_known() && find_diverging_restart(self.epochs(), stored).is_none() {
            let latest = self.epochs().get_latest().epoch();
            return Err(ClientError::MissingEpoch { stored: stored.number, latest });
        }
        Ok(is_known())
    }
}
