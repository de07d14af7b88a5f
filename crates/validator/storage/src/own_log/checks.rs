//! The periodic checks of a running validator's own log that read no intact page.

use silverbrook_types::{EpochHistory, MAX_CHECKPOINT_DISTANCE};

use super::filling::{find_first_member_height, list_required_heights};
use super::write_member;
use crate::{Result, Storage};

impl Storage {
    /// Fails if the own log lacks heights that only an archive or a backup can supply.
    pub fn check_own_log(&self, epochs: &EpochHistory) -> Result<()> {
        let Some(live) = self.store.own_log.get() else { return Ok(()) };
        let history = &self.store.history;
        let pruned_end = history.find_first_unpruned().0;
        // A prune writes its pages first. A coarse modification time may have hidden a refill.
        live.log.list_segments(None)?;
        // This spares the search for a checkpoint, which reads batches.
        let start = find_first_member_height(epochs, live.log.member).0;
        let covered = live.log.list_covered();
        if covered.get(&start).is_some_and(|it| it.end > pruned_end + MAX_CHECKPOINT_DISTANCE) {
            return Ok(());
        }
        let required = list_required_heights(history, epochs, live.log.member)?;
        live.log.reload_segments(history)?;
        required.into_iter().try_for_each(|heights| live.log.check_covered(history, heights))
    }

    /// Writes the member's file again if it is lost, and salvages the quarantined segments again.
    pub(crate) fn repair_own_log(&self) -> Result<()> {
        let Some(live) = self.store.own_log.get() else { return Ok(()) };
        write_member(&self.store.root, live.log.member)?;
        live.log.reload_segments(&self.store.history)?;
        live.log.salvage_quarantined()?;
        live.log.update_lost_heights(&self.store.root)
    }
}
