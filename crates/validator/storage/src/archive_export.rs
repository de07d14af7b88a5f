//! Adds the history to a directory of archives, and replaces the files of it that are defective.

use std::ops::Range;
use std::path::{Path, PathBuf};
use std::time::Duration;

use rangemap::RangeSet;
use serde::Serialize;
use silverbrook_types::{EpochHistory, Height};

use crate::archive::{report_progress, write_archive};
use crate::archive_directory::{check_heights, check_not_absent, update_manifest};
use crate::archive_series::{EXTENSION, parse_archive_name};
use crate::checked_files::CheckedFiles;
use crate::disk::{Directory, TEMPORARY_SUFFIX, format_range_name};
use crate::frame::has_magic;
use crate::history::{History, get_last_height};
use crate::outputs::{is_recorded, record_output};
use crate::snapshot::DAMAGED_SUFFIX;
use crate::{ArchiveReader, ArchiveSet, ArchiveSummary, Progress, Result, StorageError};

/// A file ends with the first batch that takes it past this size.
const ARCHIVE_BYTES: usize = 1 << 30;
/// A temporary file that is unchanged for this long is the remainder of a killed export.
const MAX_TEMPORARY_AGE: Duration = Duration::from_secs(3600);

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize)]
pub struct ExportSummary {
    /// The new files.
    pub archives: Vec<ArchiveSummary>,
    /// The heights that the directory lacks, because they were pruned before any export to it.
    pub pruned_heights: u64,
    /// The first of those.
    #[serde(skip)]
    pub first_absent_height: Option<Height>,
}

/// Writes the stored heights that no header in `archive_directory` names to new files there. It fails
/// afterwards if a height is missing from both, unless it was pruned before the first export.
pub fn extend_archives(
    data_directory: &Path,
    epochs: &EpochHistory,
    archive_directory: &Path,
    progress: Progress,
) -> Result<ExportSummary> {
    let history = History::open_read_only(&Directory::new(data_directory, epochs.genesis_root()))?;
    history.root.check_outside(archive_directory)?;
    let directory = Directory::new(archive_directory, epochs.genesis_root());
    check_not_absent(&history.root, &directory)?;
    directory.create()?;
    remove_stale_temporaries(&directory)?;
    history.load_epochs(epochs)?;
    let mut archived = ArchiveSet::list(archive_directory, epochs)?.list_heights();
    let retained = history.get_retained();
    // The manifest comes first, so that an interrupted export hides no new gap.
    let first_use_start = match is_recorded(&history.root, archive_directory)? {
        true => None,
        // A prune of this validator has relied on some archives, which may have been these.
        false if history.get_first_height() > Height(1) => archived.first().map(|_| 1),
        false => archived.first().map(|heights| heights.end),
    };
    update_manifest(&directory, &archived, retained.end, first_use_start)?;
    record_output(&history.root, archive_directory);
    let unarchived = archived.gaps(&retained).collect();
    let archives = write_heights(&history, epochs, unarchived, archive_directory, progress)?;
    archived.extend(archives.iter().map(get_heights));
    let expected = update_manifest(&directory, &archived, retained.end, None)?;
    let gaps = history.list_gaps_below(get_last_height(&history.list_held()).next().0);
    if let Some(missing) = gaps.iter().find_map(|gap| archived.gaps(gap).next()) {
        return Err(StorageError::Missing { height: Height(missing.start) });
    }
    check_heights(&directory, &expected, &archived, retained.end)?;
    let pruned_heights = archived.gaps(&(1..retained.end)).map(|gap| gap.end - gap.start).sum();
    let first_absent_height = archived.gaps(&(1..retained.end)).next().map(|gap| Height(gap.start));
    history.log.check_tail()?;
    Ok(ExportSummary { archives, pruned_heights, first_absent_height })
}

/// Checks the checksum of every batch in the archives of `archive_directory`, except in the unchanged files
/// that it has found intact within `max_check_age`. It exports the heights of a defective file again, as
/// far as `data_directory` has them, and renames the file once others hold all. It then still fails.
pub fn check_archives(
    data_directory: &Path,
    epochs: &EpochHistory,
    (archive_directory, max_check_age): (&Path, Duration),
    progress: Progress,
) -> Result<()> {
    let history = History::open_read_only(&Directory::new(data_directory, epochs.genesis_root()))?;
    history.load_epochs(epochs)?;
    let directory = Directory::new(archive_directory, epochs.genesis_root());
    let ArchiveSet { files, defects, .. } = ArchiveSet::list(archive_directory, epochs)?;
    let with_heights = |(path, error): (PathBuf, _)| (parse_archive_name(&path), path, error);
    let mut defects = Vec::from_iter(defects.into_iter().map(with_heights));
    let checked = CheckedFiles::take_record(&directory, max_check_age)?;
    let (mut intact_paths, mut intact_heights, mut result) = (Vec::new(), RangeSet::new(), Ok(()));
    for (path, heights) in files {
        if !checked.contains(&path) {
            if result.is_err() {
                continue;
            }
            let check_file = || {
                report_progress(progress, heights.start)?;
                ArchiveReader::open(&path, epochs)?.check_checksums(progress)
            };
            match check_file() {
                Ok(()) => {}
                Err(error) if error.is_archive_defect() => {
                    defects.push((Some(heights.start.0..heights.end.0), path, error));
                    continue;
                }
                Err(error) => {
                    result = Err(error);
                    continue;
                }
            }
        }
        intact_paths.push(path);
        intact_heights.insert(heights.start.0..heights.end.0);
    }
    // An interrupted check continues in the next run.
    result.and(checked.write_record(intact_paths.iter()))?;

    let mut errors = Vec::new();
    for (heights, path, error) in defects {
        let Some(heights) = heights else {
            errors.insert(0, error);
            continue;
        };
        let retained = history.get_retained();
        let stored = heights.start.max(retained.start)..heights.end.min(retained.end);
        let unarchived = intact_heights.gaps(&stored).collect();
        let archives = write_heights(&history, epochs, unarchived, archive_directory, progress)?;
        intact_heights.extend(archives.iter().map(get_heights));
        if intact_heights.gaps(&heights).next().is_some() {
            errors.insert(0, error);
            continue;
        }
        // A replacement that another program has copied may not be durable yet.
        for (intact_path, held) in ArchiveSet::list(archive_directory, epochs)?.files {
            if held.start.0 < heights.end && heights.start < held.end.0 && intact_path != path {
                ArchiveReader::open(&intact_path, epochs)?.sync_file()?;
            }
        }
        let name = path.file_name().unwrap_or_default().to_string_lossy();
        let new_name = format!("{name}{DAMAGED_SUFFIX}");
        directory.rename(&name, &new_name)?;
        let new_path = archive_directory.join(new_name);
        errors.push(StorageError::ReplacedArchive { cause: error.into(), new_path });
    }
    errors.into_iter().next().map_or(Ok(()), Err)
}

/// Writes the stored ones of `unarchived` to new files in `archive_directory`.
fn write_heights(
    history: &History,
    epochs: &EpochHistory,
    unarchived: Vec<Range<u64>>,
    archive_directory: &Path,
    progress: Progress,
) -> Result<Vec<ArchiveSummary>> {
    let mut archives = Vec::new();
    for mut unwritten in unarchived {
        while let Some(heights) = take_file_heights(history, &mut unwritten)? {
            let mut path = archive_directory.join(format_range_name(&heights, EXTENSION));
            // A defective archive keeps its name, as does one of discarded heights for each restart.
            while path.exists() {
                let epoch = epochs.get_epoch_at(Height(heights.end - 1)).epoch();
                path.set_extension(format!("epoch-{epoch}.{EXTENSION}"));
            }
            archives.push(write_archive(history, epochs, heights, &path, progress)?);
        }
    }
    Ok(archives)
}

fn get_heights(archive: &ArchiveSummary) -> Range<u64> {
    archive.first_height.0..archive.last_height.next().0
}

fn remove_stale_temporaries(directory: &Directory) -> Result<()> {
    for name in directory.list()? {
        let path = directory.path.join(&name);
        if name.starts_with('.')
            && name.ends_with(TEMPORARY_SUFFIX)
            && let Ok(modified_at) = path.metadata().and_then(|metadata| metadata.modified())
            && modified_at.elapsed().is_ok_and(|age| age > MAX_TEMPORARY_AGE)
            && has_magic(&path).unwrap_or(false)
        {
            directory.remove(&name)?;
        }
    }
    Ok(())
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
