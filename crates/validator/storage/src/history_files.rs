//! Reads consecutive heights from a data directory that may be in use, and from its archives.

use std::ops::RangeInclusive;
use std::path::{Path, PathBuf};

use silverbrook_types::{EpochHistory, FinalizedBatch, Height};

use crate::disk::Directory;
use crate::history::{History, get_last_height};
use crate::{ArchiveReader, Result, StorageError, list_archives};

pub struct HistoryFiles<'a> {
    history: History,
    archive_directory: PathBuf,
    epochs: &'a EpochHistory,
}

impl<'a> HistoryFiles<'a> {
    /// Appends the seals of `data_directory` to `epochs`.
    pub fn open(
        data_directory: &Path,
        archive_directory: &Path,
        epochs: &'a EpochHistory,
    ) -> Result<Self> {
        let root = Directory::new(data_directory, epochs.genesis_root());
        let history = History::open_read_only(&root)?;
        history.load_epochs(epochs)?;
        Ok(Self { history, archive_directory: archive_directory.to_owned(), epochs })
    }

    /// The last height that the data directory had when it was opened, even if that is damaged.
    pub fn get_last_height(&self) -> Height {
        get_last_height(&self.history.list_held()).max(self.history.log.watermark)
    }

    /// Calls `visit` with each of `heights`. Fails at the first that is neither stored nor archived.
    pub fn visit_batches<E: From<StorageError>>(
        &self,
        heights: RangeInclusive<Height>,
        mut visit: impl FnMut(&FinalizedBatch) -> std::result::Result<(), E>,
    ) -> std::result::Result<(), E> {
        let (mut height, last_height) = heights.into_inner();
        let mut archives = Vec::new();
        while height <= last_height {
            let error = match self.history.read_batch(height) {
                Ok(finalized) => {
                    visit(&finalized)?;
                    height = height.next();
                    continue;
                }
                Err(StorageError::Pruned { .. } | StorageError::Missing { .. }) => {
                    StorageError::Unarchived { height, path: self.archive_directory.clone() }
                }
                Err(error) => return Err(error.into()),
            };
            let has_height =
                |(_, heights): &&(_, std::ops::Range<Height>)| heights.contains(&height);
            if !archives.iter().any(|archive| has_height(&archive))
                && self.archive_directory.is_dir()
            {
                archives = list_archives(&self.archive_directory, self.epochs)?;
            }
            let (path, archived) = archives.iter().find(has_height).ok_or(error)?;
            let mut reader = ArchiveReader::open(path, self.epochs)?;
            reader.skip_below(height)?;
            let end = archived.end.min(last_height.next());
            for finalized in reader.take((end.0 - height.0) as usize) {
                visit(&finalized?)?;
            }
            height = end;
        }
        Ok(())
    }
}
