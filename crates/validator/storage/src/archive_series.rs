//! A directory of archives, which together hold more and more of the history.

use std::cmp::Reverse;
use std::ops::Range;
use std::path::{Path, PathBuf};

use serde::Serialize;
use silverbrook_types::{
    AccountId, ChangeProposal, EpochHistory, FinalizedBatch, Height, RowOutcome,
};

use crate::archive::{ArchiveFile, RestartOrder, compute_restart_order, report_progress};
use crate::backup::check_not_backup;
use crate::disk::{Directory, parse_range_name};
use crate::height_log::HeightLog;
use crate::history::{History, encode_batch, get_last_height};
use crate::pruning::defer_pruning;
use crate::storage::PROOFS_NAME;
use crate::{ArchiveReader, Progress, Result, StorageError};

pub(crate) const EXTENSION: &str = "archive";

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ImportSummary {
    /// The first height that the validator keeps now.
    pub first_height: Height,
    pub imported_heights: u64,
    /// The first and last height of the newest pruned range, if an archive lies between two such
    /// ranges. Its balances then follow from neither genesis nor the present state.
    #[serde(skip)]
    pub pruned_gap: Option<(Height, Height)>,
}

/// The file `path`, or the `*.archive` files of that directory, each with its heights and sorted by
/// them. They may overlap or leave gaps. Heights that a restart has discarded are left out, whether
/// `epochs` or one of the archives has that restart.
pub fn list_archives(path: &Path, epochs: &EpochHistory) -> Result<Vec<(PathBuf, Range<Height>)>> {
    let mut defects = Vec::new();
    let archives = list_readable_archives(path, epochs, &mut defects)?;
    defects.into_iter().next().map_or(Ok(archives), |(_, error)| Err(error))
}

/// [`list_archives`] for each of `paths` in turn. A restart that any of them has applies to all.
pub fn list_archive_series(
    paths: &[PathBuf],
    epochs: &EpochHistory,
) -> Result<Vec<(PathBuf, Range<Height>)>> {
    let [path] = paths else {
        let mut files = Vec::new();
        for path in paths {
            match path.is_dir() {
                true => {
                    files.extend(list_archive_paths(&Directory::new(path, epochs.genesis_root()))?)
                }
                false => files.push(path.clone()),
            }
        }
        let mut defects = Vec::new();
        let mut archives = sort_archives(files, epochs, &mut defects)?;
        archives.sort_by_key(|(file, _)| {
            paths.iter().position(|it| it == file || Some(&**it) == file.parent())
        });
        return defects.into_iter().next().map_or(Ok(archives), |(_, error)| Err(error));
    };
    list_archives(path, epochs)
}

/// Like [`list_archives`], but it adds each file of a directory whose header is defective to `defects`.
pub(crate) fn list_readable_archives(
    path: &Path,
    epochs: &EpochHistory,
    defects: &mut Vec<(PathBuf, StorageError)>,
) -> Result<Vec<(PathBuf, Range<Height>)>> {
    if !path.is_dir() {
        return Ok(vec![(path.to_owned(), ArchiveReader::open(path, epochs)?.get_heights())]);
    }
    let paths = list_archive_paths(&Directory::new(path, epochs.genesis_root()))?;
    sort_archives(paths, epochs, defects)
}

/// Also appends their seals to `epochs`.
fn sort_archives(
    paths: Vec<PathBuf>,
    epochs: &EpochHistory,
    defects: &mut Vec<(PathBuf, StorageError)>,
) -> Result<Vec<(PathBuf, Range<Height>)>> {
    let mut files = Vec::new();
    for path in paths {
        match ArchiveFile::open(&path, epochs) {
            Err(error) if error.is_archive_defect() => defects.push((path, error)),
            file => files.push((Reverse(file?.get_restart_order()), path)),
        }
    }
    // All restarts must be known before an archive of the heights that they discarded is read.
    files.sort();
    check_restart_order(&files, epochs)?;
    let mut archives = Vec::new();
    for (_, path) in files {
        let heights = ArchiveFile::open(&path, epochs)?.adopt_seals(epochs)?;
        if !heights.is_empty() {
            archives.push((path, Height(heights.start)..Height(heights.end)));
        }
    }
    archives.sort_by_key(|(_, heights)| (heights.start, heights.end));
    Ok(archives)
}

pub(crate) fn list_archive_paths(directory: &Directory) -> Result<Vec<PathBuf>> {
    let names = directory.list()?.into_iter();
    // As in a shell, the pattern matches no hidden file, such as the metadata that macOS leaves.
    let paths = names.filter(|name| !name.starts_with('.')).map(|name| directory.path.join(name));
    Ok(paths.filter(|path| path.extension().is_some_and(|found| found == EXTENSION)).collect())
}

/// The heights in the name that an export has given to the file at `path`.
pub(crate) fn parse_archive_name(path: &Path) -> Option<Range<u64>> {
    let range = path.file_name()?.to_str()?.split('.').next()?;
    parse_range_name(&format!("{range}.{EXTENSION}"), EXTENSION)
}

/// The greatest height in `archive_directory` that `restart` omits. `kept_epochs` is the chain that
/// `restart` ends. The name of an unreadable file stands for its heights.
pub fn find_omitted_archive_height(
    archive_directory: &Path,
    kept_epochs: &EpochHistory,
    restart: &ChangeProposal,
) -> Result<Option<Height>> {
    let directory = Directory::new(archive_directory, kept_epochs.genesis_root());
    let heights = list_archive_paths(&directory)?.into_iter().map(|path| {
        let file = ArchiveFile::open(&path, kept_epochs);
        file.and_then(|file| file.find_omitted_height(kept_epochs, restart)).unwrap_or_else(
            |error| {
                tracing::warn!("only the name of {} shows its heights: {error}", path.display());
                let heights = parse_archive_name(&path)?;
                Some(Height(heights.end - 1)).filter(|&height| !restart.keeps_header(height, None))
            },
        )
    });
    Ok(heights.max().flatten())
}

/// Fails if only their expiries would decide between two restarts that exclude each other, because
/// `--valid-hours` and a wrong ledger time can reverse those. `files` are sorted.
fn check_restart_order(
    files: &[(Reverse<RestartOrder>, PathBuf)],
    epochs: &EpochHistory,
) -> Result<()> {
    let Some(((Reverse(latest), path), others)) = files.split_first() else { return Ok(()) };
    let known = compute_restart_order(&epochs.list_restarts());
    for (Reverse(order), other_path) in others {
        if order.iter().any(|restart| !latest.contains(restart))
            && let Some(deciding @ (None, _)) =
                latest.iter().find(|restart| !order.contains(restart))
            && !known.contains(deciding)
            && known.iter().all(|(time_ms, _)| time_ms.is_none())
        {
            let (path, other_path) = (path.clone(), other_path.clone());
            return Err(StorageError::UnorderedRestarts { path, other_path });
        }
    }
    Ok(())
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

/// The first account that was opened in `heights`. Fails unless `archives` hold every height before it.
pub fn find_archived_opening(
    archives: &Path,
    epochs: &EpochHistory,
    mut heights: Range<Height>,
    progress: Progress,
) -> Result<Option<AccountId>> {
    for (path, archived) in list_archives(archives, epochs)? {
        if heights.is_empty() || !archived.contains(&heights.start) {
            continue;
        }
        let end = archived.end.min(heights.end);
        let mut reader = ArchiveReader::open(&path, epochs)?;
        reader.skip_below(heights.start)?;
        for finalized in reader.take((end.0 - heights.start.0) as usize) {
            let finalized = finalized?;
            report_progress(progress, finalized.header().height)?;
            for outcome in &finalized.outcomes {
                if let RowOutcome::Opened(account) = outcome {
                    return Ok(Some(*account));
                }
            }
        }
        heights.start = end;
    }
    match heights.is_empty() {
        true => Ok(None),
        false => Err(StorageError::Pruned { height: heights.start, first_height: heights.end }),
    }
}

/// Adds the pruned and missing heights that `archives` hold to a stopped validator's history.
///
/// It adds none above that history, because a certificate without a proof finalizes nothing, and this
/// crate cannot prove.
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
    history.load_epochs(epochs)?;
    let (mut first_height, mut imported_heights) = (history.get_first_height(), 0);
    let mut held = history.list_held();
    if history.log.check_tail().is_err() {
        // Only a finalized height has a stored proof.
        held.extend(HeightLog::open_read_only(root.get_child(PROOFS_NAME))?.get_stored());
    }
    let held_end = get_last_height(&held).next();
    let archives = list_archives(archives, epochs)?;
    for (path, heights) in archives.iter().cloned() {
        let mut copier = history.log.start_copy();
        let count = held_end.0.saturating_sub(heights.start.0);
        for finalized in ArchiveReader::open(&path, epochs)?.take(count as usize) {
            let finalized = finalized?;
            let height = finalized.header().height;
            report_progress(progress, height)?;
            if history.contradicts_header(finalized.header())? {
                return Err(StorageError::OtherHistory { path });
            }
            let is_stored = history.log.read(height.0)?.is_some();
            if !is_stored {
                copier.append(height.0, &encode_batch(&finalized)?)?;
            }
            imported_heights += u64::from(!is_stored || height < history.get_first_height());
            first_height = first_height.min(height);
        }
        copier.finish()?;
    }
    if let Some(end) = archives.iter().map(|(_, heights)| heights.end).max()
        && end > held_end
    {
        tracing::warn!(
            "heights {held_end} to {} are not imported, because they are above the history of \
             data_dir. Peers supply them; before a restart of the ledger, give --prove-later-heights",
            end.previous()
        );
    }
    defer_pruning(&root)?;
    history.set_first_height(first_height)?;
    let pruned = history.list_pruned();
    let pruned_gap = pruned.first().zip(pruned.last()).and_then(|(first, last)| {
        let is_enclosed =
            |heights: &Range<Height>| (first.end..last.start).contains(&heights.start.0);
        (archives.iter().any(|(_, heights)| is_enclosed(heights)))
            .then_some((Height(last.start), Height(last.end - 1)))
    });
    Ok(ImportSummary { first_height, imported_heights, pruned_gap })
}
