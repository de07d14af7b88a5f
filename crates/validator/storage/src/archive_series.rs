//! A directory of archives, which together hold more and more of the history.

use std::ops::Range;
use std::path::{Path, PathBuf};

use rangemap::RangeSet;
use serde::Serialize;
use silverbrook_types::{EpochHistory, FinalizedBatch, Height};

use crate::archive::{report_progress, write_archive};
use crate::backup::check_not_backup;
use crate::disk::{Directory, format_range_name};
use crate::history::{History, encode_batch};
use crate::{ArchiveReader, ArchiveSummary, Progress, Result, StorageError};

const EXTENSION: &str = "archive";
/// A file ends with the first batch that takes it past this size.
const ARCHIVE_BYTES: usize = 1 << 30;

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ExportSummary {
    /// The new files.
    pub archives: Vec<ArchiveSummary>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ImportSummary {
    /// The first height that the validator keeps now.
    pub first_height: Height,
    pub imported_heights: u64,
}

/// Writes the stored heights that no archive in `archive_directory` holds to new files there. It
/// fails afterwards if a height is missing from both.
pub fn extend_archives(
    data_directory: &Path,
    epochs: &EpochHistory,
    archive_directory: &Path,
    progress: Progress,
) -> Result<ExportSummary> {
    let history = History::open_read_only(&Directory::new(data_directory, epochs.genesis_root()))?;
    history.root.check_outside(archive_directory)?;
    Directory::new(archive_directory, epochs.genesis_root()).create()?;
    let archives = list_archives(archive_directory, epochs)?.into_iter();
    let archived: RangeSet<_> = archives.map(|(_, range)| range.start.0..range.end.0).collect();
    let mut summary = ExportSummary::default();
    for mut unarchived in archived.gaps(&history.get_retained()) {
        while let Some(heights) = take_file_heights(&history, &mut unarchived)? {
            let path = archive_directory.join(format_range_name(&heights, EXTENSION));
            summary.archives.push(write_archive(&history, epochs, heights, &path, progress)?);
        }
    }
    match history.list_gaps().iter().find_map(|gap| archived.gaps(gap).next()) {
        Some(missing) => Err(StorageError::Missing { height: Height(missing.start) }),
        None => Ok(summary),
    }
}

/// The file `path`, or the `*.archive` files of that directory, each with its heights and sorted by
/// them. They may overlap or leave gaps.
pub fn list_archives(path: &Path, epochs: &EpochHistory) -> Result<Vec<(PathBuf, Range<Height>)>> {
    let mut paths = vec![path.to_owned()];
    if path.is_dir() {
        let names = Directory::new(path, epochs.genesis_root()).list()?;
        paths = names.iter().map(|name| path.join(name)).collect();
        paths.retain(|path| path.extension().is_some_and(|extension| extension == EXTENSION));
    }
    let read_heights = |path: PathBuf| {
        ArchiveReader::open(&path, epochs).map(|reader| (path, reader.get_heights()))
    };
    let mut archives = paths.into_iter().map(read_heights).collect::<Result<Vec<_>>>()?;
    archives.sort_by_key(|(_, heights)| (heights.start, heights.end));
    Ok(archives)
}

/// Returns the earliest batch of `archives` for which `select` gives a value, with that value. With
/// `height`, it considers only that batch.
pub fn search_archives<T>(
    archives: &Path,
    epochs: &EpochHistory,
    height: Option<Height>,
    select: impl Fn(&FinalizedBatch) -> Option<T>,
) -> Result<Option<(FinalizedBatch, T)>> {
    let mut candidates = list_archives(archives, epochs)?;
    candidates.retain(|(_, heights)| height.is_none_or(|height| heights.contains(&height)));
    for (path, _) in candidates {
        let mut reader = ArchiveReader::open(&path, epochs)?;
        reader.skip_below(height.unwrap_or_default())?;
        for finalized in reader.take(height.map_or(usize::MAX, |_| 1)) {
            let finalized = finalized?;
            if let Some(value) = select(&finalized) {
                return Ok(Some((finalized, value)));
            }
        }
    }
    Ok(None)
}

/// Adds the pruned and missing heights that `archives` hold to a stopped validator's history.
///
/// It adds none above that history, because a certificate without a proof finalizes nothing.
pub fn import_archives(
    data_directory: &Path,
    epochs: &EpochHistory,
    archives: &Path,
    progress: Progress,
) -> Result<ImportSummary> {
    let root = Directory::new(data_directory, epochs.genesis_root());
    check_not_backup(&root)?;
    History::open_read_only(&root)?;
    let _lock = root.lock()?;
    let history = History::open_read_only(&root)?;
    let (mut first_height, mut imported_heights) = (history.get_first_height(), 0);
    for (path, heights) in list_archives(archives, epochs)? {
        let mut copier = history.log.start_copy();
        let count = history.get_finalized_height().0.saturating_sub(heights.start.0);
        for finalized in ArchiveReader::open(&path, epochs)?.take(count as usize) {
            let finalized = finalized?;
            let height = finalized.header().height;
            report_progress(progress, height)?;
            let is_stored = history.log.read(height.0)?.is_some();
            if !is_stored {
                copier.append(height.0, &encode_batch(&finalized)?)?;
            }
            imported_heights += u64::from(!is_stored || height < history.get_first_height());
            first_height = first_height.min(height);
        }
        copier.finish()?;
    }
    history.set_first_height(first_height)?;
    Ok(ImportSummary { first_height, imported_heights })
}

/// Takes the first consecutive heights that are stored, up to the size of one file.
fn take_file_heights(history: &History, heights: &mut Range<u64>) -> Result<Option<Range<u64>>> {
    let (mut taken, mut byte_count) = (None::<Range<u64>>, 0);
    while byte_count < ARCHIVE_BYTES
        && let Some(height) = heights.next()
    {
        match history.log.read(height)? {
            Some(bytes) => {
                taken.get_or_insert(height..height).end += 1;
                byte_count += bytes.len();
            }
            None if taken.is_some() => break,
            None => {}
        }
    }
    Ok(taken)
}
