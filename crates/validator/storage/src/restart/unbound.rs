//! Release 2 could keep the files of heights that its restarts had discarded. Moves them out of use.

use silverbrook_state::State;
use silverbrook_types::{Epoch, FinalityCertificate, FinalityHeader, Height, SignedProof};

use super::discard::{get_discard_directory, move_file, parse_last_height};
use crate::blobs::{AGGREGATE_NAME, read_aggregate_height};
use crate::codec::decode_certificate;
use crate::disk::{Directory, format_range_name};
use crate::epochs::read_seals;
use crate::error::tolerate_loss;
use crate::height_log::HeightLog;
use crate::history::{HISTORY_NAME, History, get_last_height};
use crate::index::INDEX_NAME;
use crate::segment::{EXTENSION, open_sealed, read_sealed_entry};
use crate::snapshot::{self, SNAPSHOTS_NAME, Snapshots};
use crate::storage::PROOFS_NAME;
use crate::{Result, Snapshot, Storage};

/// A restart to which no signature is bound.
struct UnboundRestart<'a> {
    root: &'a Directory,
    /// The epoch that it ends.
    epoch: Epoch,
    height: Height,
    /// Receives the discarded files.
    target: Directory,
}

pub(crate) fn move_data_above_unbound_restarts(root: &Directory) -> Result<()> {
    let restarts = list_unbound_restarts(root)?;
    restarts.iter().try_for_each(UnboundRestart::move_batches)?;
    let Some(first) = restarts.first() else { return Ok(()) };
    first.remove_index()?;
    first.move_derived_files()
}

impl Storage {
    /// Moves an aggregate above a restart of release 2 out of use, if `is_discarded` holds for its bytes
    /// and the present certificate of its height. Call it before any other use of the aggregate.
    pub fn move_discarded_aggregate(
        &self,
        is_discarded: impl FnOnce(&[u8], FinalityCertificate) -> bool,
    ) -> Result<()> {
        let root = &self.store.root;
        if let Some(restart) = list_unbound_restarts(root)?.first()
            && let Some((height, bytes)) = self.read_aggregate()?
            && height > restart.height
            && let Some(certificate) = self.store.history.find_certificate(height)?
            && is_discarded(&bytes, certificate)
        {
            move_file(root, &restart.target, AGGREGATE_NAME)?;
            self.store.aggregate.clear();
            tracing::warn!(%height, "moved a discarded aggregate to data_dir/discarded-*");
        }
        Ok(())
    }
}

impl UnboundRestart<'_> {
    /// Removes each file that may be of discarded heights, so that it is rebuilt.
    fn remove_index(&self) -> Result<()> {
        let directory = self.root.get_child(INDEX_NAME);
        let mut names = directory.list()?;
        names.retain(|name| parse_last_height(name) > Some(self.height));
        names.iter().try_for_each(|name| directory.remove(name))?;
        directory.sync()
    }

    fn move_batches(&self) -> Result<()> {
        self.move_segments(HISTORY_NAME, |_, payload| {
            Ok(decode_certificate(payload).is_some_and(|found| found.statement.epoch <= self.epoch))
        })
    }

    /// Moves the snapshots, proofs and aggregate that are above the history or contradict it. The history
    /// has no discarded batch. A file whose batch is damaged or pruned stays.
    fn move_derived_files(&self) -> Result<()> {
        let history = History::open_without_marker(self.root)?;
        let last_height = get_last_height(&history.list_held()).max(self.height);
        let is_discarded = |height, is_consistent: &dyn Fn(FinalityHeader) -> bool| {
            let certificate = history.find_certificate(height)?;
            Ok(height > last_height
                || certificate.is_some_and(|certificate| !is_consistent(certificate.statement)))
        };
        self.move_segments(PROOFS_NAME, |height, payload| {
            let Ok(SignedProof { value, .. }) = borsh::from_slice(payload) else {
                return Ok(false);
            };
            is_discarded(height, &|header| {
                (header.batch_id, header.state_root) == (value.batch_id, value.transition.new_root)
            })
        })?;
        let snapshots = Snapshots(self.root.get_child(SNAPSHOTS_NAME));
        for height in snapshots.list()?.into_iter().filter(|&height| height > self.height) {
            let Some(Snapshot { accounts, quotas, .. }) = snapshots.read_if_intact(height)? else {
                continue;
            };
            let state_root = State::new(accounts, quotas).ok().map(|state| state.root());
            if is_discarded(height, &|header| Some(header.state_root) == state_root)? {
                let target = self.target.get_child(SNAPSHOTS_NAME);
                move_file(&snapshots.0, &target, &snapshot::format_name(height))?;
            }
        }
        if read_aggregate_height(self.root)? > Some(last_height) {
            move_file(self.root, &self.target, AGGREGATE_NAME)?;
        }
        Ok(())
    }

    /// Moves each segment of the log `name` whose first entry above the restart is discarded, after it
    /// has copied the entries that are not.
    fn move_segments(
        &self,
        name: &str,
        is_discarded: impl Fn(Height, &[u8]) -> Result<bool>,
    ) -> Result<()> {
        let (log, end) = (HeightLog::open(self.root.get_child(name), 0)?, self.height.next().0);
        for heights in log.list_segments().into_iter().filter(|heights| heights.end > end) {
            // Another segment may have the present entries of the same heights.
            let Some(reader) = tolerate_loss(open_sealed(&log.directory, &heights))? else {
                continue;
            };
            let read_entry = |height| tolerate_loss(read_sealed_entry(&reader, &heights, height));
            let first_height = heights.start.max(end);
            match read_entry(first_height)? {
                Some(first) if is_discarded(Height(first_height), &first)? => {}
                _ => continue,
            }
            let mut copier = log.start_copy();
            for height in heights.clone() {
                if let Some(payload) = read_entry(height)?
                    && (height < end || !is_discarded(Height(height), &payload)?)
                {
                    copier.append(height, &payload)?;
                }
            }
            copier.finish()?;
            let file_name = format_range_name(&heights, EXTENSION);
            move_file(&log.directory, &self.target.get_child(name), &file_name)?;
        }
        Ok(())
    }
}

/// Oldest first.
fn list_unbound_restarts(root: &Directory) -> Result<Vec<UnboundRestart<'_>>> {
    let mut seals = read_seals(root)?;
    seals.retain(|link| link.seal.find_binding_restart().is_none());
    let restarts = seals.iter().filter_map(|link| {
        let (height, digest) = link.seal.find_restart()?;
        let target = get_discard_directory(root, digest);
        Some(UnboundRestart { root, epoch: link.seal.epoch, height, target })
    });
    Ok(restarts.collect())
}
