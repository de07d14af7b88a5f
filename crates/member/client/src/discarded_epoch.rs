//! Decides whether a restart has discarded the epoch through which local data was read. That data may be
//! the only record of pruned payments.

use silverbrook_types::Epoch;

use crate::{Client, ClientError, EpochId, find_restart_height};

impl Client {
    /// Returns whether the ledger has an epoch with the number of `stored`. False needs a quorum and a
    /// verified restart, because validators without their data lack that epoch too.
    pub async fn confirm_stored_epoch(&self, stored: EpochId) -> Result<bool, ClientError> {
        let is_known = || self.epochs().get_epoch(stored.number).is_ok();
        if !is_known() {
            self.confirm_latest_epoch().await?;
        }
        if !is_known() && find_restart_height(self.epochs(), Epoch(0)).is_none() {
            let latest = self.epochs().get_latest().epoch();
            return Err(ClientError::MissingEpoch { stored: stored.number, latest });
        }
        Ok(is_known())
    }
}
