//! Reads all that a data directory shows of the ledger's last heights, and changes nothing.

use std::path::Path;

use silverbrook_types::{
    Ed25519PublicKey, EpochHistory, FinalityCertificate, FinalizedBatch, Height, VotingEvidence,
};

use super::discard::find_highest_stored_height;
use crate::backup::check_restore_finished;
use crate::disk::Directory;
use crate::height_log::HeightLog;
use crate::history::{HISTORY_NAME, History};
use crate::recovery::{find_usable_end, recover_history_below};
use crate::snapshot::{SNAPSHOTS_NAME, Snapshots};
use crate::voting_log::VotingState;
use crate::{Recovered, Result};

pub struct StoredLedger {
    /// The state from which a validator would start, without the voting log's part.
    pub recovered: Recovered,
    pub voting: VotingEvidence,
    /// Whether the voting log has a safety record that shows all of its owner's votes. A record
    /// with a `restart_permit` lacks those before the restart, even once the permit is used.
    pub has_complete_record: bool,
    /// The identity key that the voting log names.
    pub owner: Option<Ed25519PublicKey>,
    /// Of any batch, proof, snapshot, index file or aggregate, whether or not it is usable.
    pub highest_height: Height,
    history: History,
}

impl StoredLedger {
    /// `directory` may be empty or missing. Appends its seals to `epochs`.
    pub fn read(directory: &Path, epochs: &EpochHistory) -> Result<Self> {
        Self::read_below(directory, epochs, |_| Ok(Height(u64::MAX)))
    }

    /// Like [`Self::read`], up to the highest height that validators without data can reach from
    /// `directory` alone.
    pub fn read_usable(directory: &Path, epochs: &EpochHistory) -> Result<Self> {
        Self::read_below(directory, epochs, |history| {
            let end = find_usable_end(history)?;
            if history.find_stored_below(Height(u64::MAX)) > end {
                tracing::warn!(
                    "the later heights of {} are not usable, because it has neither the batch at height \
                     {end} nor an aggregate that covers it. To keep them, use another validator or \
                     backup, or import an archive of that height",
                    directory.display()
                );
            }
            Ok(end)
        })
    }

    fn read_below(
        directory: &Path,
        epochs: &EpochHistory,
        find_end: impl FnOnce(&History) -> Result<Height>,
    ) -> Result<Self> {
        let root = Directory::new(directory, epochs.genesis_root());
        check_restore_finished(&root)?;
        // It comes first, because a running validator evicts from it what the history has gained.
        let (log, _) = VotingState::read(&root)?;
        let history =
            History::new(&root, HeightLog::open_read_only(root.get_child(HISTORY_NAME))?)?;
        history.load_epochs(epochs)?;
        let snapshots = Snapshots(root.get_child(SNAPSHOTS_NAME));
        let end = find_end(&history)?;
        let recovered = recover_history_below(&history, end, snapshots.list()?, |height| {
            snapshots.read_if_intact(height)
        })?;
        Ok(Self {
            recovered,
            voting: log.collect_evidence(),
            has_complete_record: (log.safety)
                .is_some_and(|record| record.is_complete() && record.restart_permit.is_none()),
            owner: log.extension.owner,
            highest_height: find_highest_stored_height(&root)?,
            history,
        })
    }

    /// Of the highest height from which a validator can start.
    pub fn get_last_certificate(&self, epochs: &EpochHistory) -> FinalityCertificate {
        let last = self.recovered.state.finalized.clone();
        last.unwrap_or_else(|| epochs.get_genesis_certificate().into_inner())
    }

    pub fn read_batch(&self, height: Height) -> Result<FinalizedBatch> {
        self.history.read_batch(height)
    }
}
