//! Removes a restart that a later one has superseded before any height followed it. A backup that is
//! updated while a restart waits for its validators holds such a restart.

use silverbrook_types::{CertifiedSeal, Epoch, EpochHistory, Height};

use super::LockedDirectory;
use super::discard::find_highest_stored_height;
use crate::Result;
use crate::archive::{compute_restart_order, get_unchanged_height, is_restart};
use crate::epochs::{EPOCHS_NAME, read_seals};
use crate::frame::write_value;
use crate::history::History;
use crate::voting_log::VotingState;

impl LockedDirectory {
    /// Call it once a quorum has shown another seal of `epoch`, at `seal_height`. If the stored seal is a
    /// restart under which this directory cannot have voted, moves it out of use with the heights that
    /// it has certified. Returns whether it has.
    pub fn move_superseded_restart(&self, epoch: Epoch, seal_height: Height) -> Result<bool> {
        let (seals, last_height) =
            (read_seals(&self.root)?, find_highest_stored_height(&self.root)?);
        let may_vote = (VotingState::read(&self.root)?.0.safety)
            .is_some_and(|record| !record.is_recovering || record.restart_permit.is_some());
        let Some(link) = find_unused_restart(&seals, epoch, last_height)
            .filter(|_| !may_vote && last_height <= seal_height)
        else {
            return Ok(false);
        };
        let digest = link.header().compute_digest();
        self.move_discarded_data(epoch, get_unchanged_height(link), digest).map(|_| true)
    }
}

/// Removes from the chain of `backup`, which has held heights through `last_height`, an unused restart
/// that `source` has superseded. `epochs` has the seals of `source`.
pub(crate) fn remove_superseded_restart(
    source: &History,
    epochs: &EpochHistory,
    backup: &History,
    last_height: Height,
) -> Result<()> {
    let stored_epochs = epochs.copy_through(Epoch(0));
    backup.load_epochs(&stored_epochs)?;
    let Some(absent) = stored_epochs.find_seal_absent_from(epochs) else { return Ok(()) };
    let (seals, epoch) = (stored_epochs.list_all_seals(), absent.seal.epoch);
    let Some(link) = find_unused_restart(&seals, epoch, last_height) else { return Ok(()) };
    // Only the restart shows that the heights which it has certified may have been replaced.
    let are_heights_kept = get_unchanged_height(link) == link.header().height
        || (source.find_certificate(link.header().height)?)
            .is_some_and(|certificate| certificate.statement == *link.header());
    // Restarts of release 2 have no times that order them.
    if are_heights_kept
        && backup.list_discarded(&epochs.list_all_seals())?.is_empty()
        && !epochs.list_binding_restarts().is_empty()
        && compute_restart_order(&seals) < compute_restart_order(&epochs.list_all_seals())
    {
        write_value(&backup.root, EPOCHS_NAME, &&seals[..epoch.as_usize()])?;
    }
    Ok(())
}

/// The seal of `epoch`, if it and all later ones are restarts, and none is below `last_height`.
fn find_unused_restart(
    seals: &[CertifiedSeal],
    epoch: Epoch,
    last_height: Height,
) -> Option<&CertifiedSeal> {
    let links = seals.get(epoch.as_usize()..)?;
    let is_unused = |link| is_restart(link) && link.header().height >= last_height;
    links.first().filter(|_| links.iter().all(is_unused))
}
