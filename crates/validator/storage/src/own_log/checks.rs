//! The periodic checks of a running validator's own log that read no intact page.

use silverbrook_types::EpochHistory;

use super::filling::list_required_heights;
use super::write_member;
use crate::{Result, Storage};

impl Storage {
    /// Fails if the own log lacks heights that only an archive or a backup can supply.
    pub fn check_own_log(&self, epochs: &EpochHistory) -> Result<()> {
        let Some(live) = self.store.own_log.get() else { return Ok(()) };
        let history = &self.store.history;
        let required = list_required_heights(history, epochs, live.log.member)?;
        // A prune writes its pages first. A coarse modification time may have hidden a refill.
        live.log.list_segments(None)?;
        required.into_iter().try_for_each(|heights| live.log.check_covered(history, heights))
    }

    /// Writes the member's file again if it is lost, and salvages the quarantined segments again.
    pub(crate) fn repair_own_log(&self) -> Result<()> {
        let Some(live) = self.store.own_log.get() else { return Ok(()) };
        write_member(&self.store.root, live.log.member)?;
        live.log.reload_segments(&self.store.history)?;
        live.log.salvage_quarantined()
    }
}
