//! The archives of one directory, for readers that can do without a defective file.

use std::ops::Range;
use std::path::{Path, PathBuf};

use rangemap::RangeSet;
use silverbrook_types::{EpochHistory, FinalizedBatch, Height};

use crate::archive::report_progress;
use crate::archive_series::list_readable_archives;
use crate::history::{History, encode_batch};
use crate::{ArchiveReader, Progress, Result, Storage, StorageError};

pub struct ArchiveSet<'a> {
    epochs: &'a EpochHistory,
    /// As from [`list_archives`](crate::list_archives).
    pub(crate) files: Vec<(PathBuf, Range<Height>)>,
    /// The files that are known to be defective, which `files` omits.
    pub(crate) defects: Vec<(PathBuf, StorageError)>,
}

impl<'a> ArchiveSet<'a> {
    /// Reads the headers of `path`, which is a file or a directory. Appends their seals to `epochs`.
    pub fn list(path: &Path, epochs: &'a EpochHistory) -> Result<Self> {
        let mut defects = Vec::new();
        let files = list_readable_archives(path, epochs, &mut defects)?;
        Ok(Self { epochs, files, defects })
    }

    /// The heights that the headers name.
    pub fn list_heights(&self) -> RangeSet<u64> {
        self.files.iter().map(|(_, heights)| heights.start.0..heights.end.0).collect()
    }

    pub fn into_first_defect(self) -> Option<StorageError> {
        self.defects.into_iter().next().map(|(_, error)| error)
    }

    /// Calls `visit`, in increasing order, with each of `heights` that any file can supply. The inner
    /// error is the first defect of a file, after which the other files were tried.
    pub fn visit_heights<E: From<StorageError>>(
        &self,
        mut heights: Range<u64>,
        mut visit: impl FnMut(&Path, FinalizedBatch) -> std::result::Result<(), E>,
    ) -> std::result::Result<Result<()>, E> {
        let mut result = Ok(());
        for (path, held) in &self.files {
            let shared = heights.start.max(held.start.0)..heights.end.min(held.end.0);
            if shared.is_empty() {
                continue;
            }
            let mut reader = ArchiveReader::open(path, self.epochs)?;
            let skipped = reader.skip_below(Height(shared.start));
            for finalized in skipped.err().map(Err).into_iter().chain(reader).take(shared.count()) {
                match finalized {
                    Ok(finalized) => {
                        heights.start = finalized.header().height.next().0;
                        visit(path, finalized)?;
                    }
                    Err(error) if error.is_archive_defect() => {
                        result = result.and(Err(error));
                        break;
                    }
                    Err(error) => return Err(error.into()),
                }
            }
        }
        Ok(result)
    }

    /// Like [`Self::visit_heights`], and fails at a batch that contradicts `history`.
    pub(crate) fn visit_batches(
        &self,
        history: &History,
        heights: Range<u64>,
        mut visit: impl FnMut(&FinalizedBatch) -> Result<()>,
    ) -> Result<Result<()>> {
        self.visit_heights(heights, |path, finalized| {
            match history.contradicts_header(finalized.header())? {
                true => Err(StorageError::OtherHistory { path: path.to_owned() }),
                false => visit(&finalized),
            }
        })
    }

    /// Adds to `history` those of `gaps` that any file can supply. The inner error is the first defect of a file.
    pub(crate) fn copy_heights(
        &self,
        history: &History,
        gaps: Vec<Range<u64>>,
        progress: Progress,
    ) -> Result<Result<()>> {
        let mut result = Ok(());
        for gap in gaps {
            let mut copier = history.log.start_copy();
            result = result.and(self.visit_batches(history, gap, |finalized| {
                report_progress(progress, finalized.header().height)?;
                copier.append(finalized.header().height.0, &encode_batch(finalized)?)
            })?);
            copier.finish()?;
        }
        Ok(result)
    }
}

impl Storage {
    /// Stores the heights of [`Self::list_gaps`] that `archives` hold.
    pub fn repair_history(&self, archives: &ArchiveSet, progress: Progress) -> Result<()> {
        let history = &self.store.history;
        history.log.directory.recreate()?;
        let result = archives.copy_heights(history, history.list_gaps(), progress)?;
        history.log.repair_active().and(result)
    }
}
