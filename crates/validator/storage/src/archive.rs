//! An archive file: consecutive certified batches. Exports work beside a running validator.

use std::fs::File;
use std::ops::{ControlFlow, Range};
use std::path::{Path, PathBuf};

use borsh::BorshDeserialize;
use itertools::Itertools;
use rayon::prelude::*;
use serde::Serialize;
use silverbrook_types::limits::MAX_HEIGHT;
use silverbrook_types::{
    CertifiedSeal, ChangeProposal, Digest, EpochHistory, FinalizedBatch, Height, SealChain, encode,
};

use crate::codec::decode_certificate;
use crate::disk::Directory;
use crate::error::{IoContext, tolerate_loss};
use crate::frame::{FILE_HEADER_BYTES, FrameReader, FrameWriter, has_magic};
use crate::history::{History, get_last_height};
use crate::outputs::check_first_use;
use crate::{Result, StorageError, decode_certified_batch};

/// The number of batches that are verified in parallel.
pub(crate) const VERIFICATION_GROUP_SIZE: usize = 64;

/// Gets each height that a long operation reaches, and may interrupt the operation.
pub type Progress<'a> = &'a dyn Fn(Height) -> ControlFlow<()>;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize)]
pub struct ArchiveSummary {
    pub first_height: Height,
    pub last_height: Height,
    pub operation_count: u64,
    pub bytes: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ArchiveDefect {
    #[error("is not a history archive; create one with `history export`")]
    Format,
    #[error("has a damaged or truncated header; use another copy")]
    Header,
    #[error("is truncated: heights {height} to {last_height} are missing; use another copy")]
    Truncated { height: Height, last_height: Height },
    #[error("is damaged: the batch at height {0} fails its checksum; use another copy")]
    Batch(Height),
    #[error("lacks height {expected}: it continues with height {actual}; use another copy")]
    Sequence { expected: Height, actual: Height },
    #[error("is damaged: other data follows its last height {0}; use another copy")]
    TrailingData(Height),
}

/// The batches of an archive, each checked against its certificate and linked to the one before.
/// It ends after its first error, and before any height that a restart in its `epochs` has discarded.
pub struct ArchiveReader<'a> {
    path: PathBuf,
    epochs: &'a EpochHistory,
    frames: FrameReader,
    /// `operation_count` and `bytes` cover what was read so far.
    summary: ArchiveSummary,
    /// The file's last height, which a restart may have discarded.
    last_stored_height: Height,
    unread: Range<u64>,
    verified: std::vec::IntoIter<FinalizedBatch>,
    parent: Option<Digest>,
}

/// An archive whose header is read, and not yet verified.
pub(crate) struct ArchiveFile {
    pub path: PathBuf,
    frames: FrameReader,
    first_frame_offset: u64,
    heights: Range<u64>,
    pub seals: Vec<CertifiedSeal>,
}

/// Writes the heights from `first_height` to `last_height`, by default all that are kept, to the new
/// file `archive`.
pub fn export_archive(
    data_directory: &Path,
    epochs: &EpochHistory,
    (first_height, last_height): (Option<Height>, Option<Height>),
    archive: &Path,
    progress: Progress,
) -> Result<ArchiveSummary> {
    let history = History::open_read_only(&Directory::new(data_directory, epochs.genesis_root()))?;
    // The path of a directory on an absent volume must not become that of a file.
    check_first_use(&history.root, archive)?;
    let first_height = first_height.unwrap_or(history.find_first_unpruned());
    let held_height = get_last_height(&history.list_held());
    let last_height = last_height.unwrap_or(held_height);
    history.check_retained(first_height)?;
    if last_height.max(first_height) > held_height {
        history.check_finalized(last_height.max(first_height))?;
    }
    if first_height > last_height {
        let message = format!("first height {first_height} is above last height {last_height}");
        return Err(StorageError::InvalidQuery(message));
    }
    write_archive(&history, epochs, first_height.0..last_height.next().0, archive, progress)
}

/// Checks that `archive` holds consecutive certified batches of this ledger, and passes each to
/// `visit` once it is checked.
pub fn verify_archive(
    archive: &Path,
    epochs: &EpochHistory,
    mut visit: impl FnMut(&FinalizedBatch),
) -> Result<ArchiveSummary> {
    let mut reader = ArchiveReader::open(archive, epochs)?;
    reader.try_for_each(|finalized| finalized.map(|finalized| visit(&finalized)))?;
    Ok(reader.summary)
}

impl ArchiveFile {
    pub fn open(path: &Path, epochs: &EpochHistory) -> Result<Self> {
        let reject = |defect| StorageError::Archive { path: path.to_owned(), defect };
        let explain_damage = |error| match error {
            StorageError::Damaged { .. } => reject(ArchiveDefect::Header),
            error => error,
        };
        if !has_magic(path).context("read", path)? {
            return Err(reject(ArchiveDefect::Format));
        }
        let (directory, name) = split_path(path, epochs)?;
        let frames = FrameReader::open(&directory, name).map_err(explain_damage)?;
        let (payload, bytes) = frames.read_frame(FILE_HEADER_BYTES).map_err(explain_damage)?;
        let is_valid = |&(first, last): &_| 1 <= first && first <= last && last < MAX_HEIGHT;
        let header = decode_header(&payload).filter(|(heights, _)| is_valid(heights));
        let ((first, last), seals) = header.ok_or_else(|| reject(ArchiveDefect::Format))?;
        Ok(Self {
            path: path.to_owned(),
            frames,
            first_frame_offset: bytes,
            heights: first..last + 1,
            seals,
        })
    }

    pub fn get_restart_order(&self) -> RestartOrder {
        compute_restart_order(&self.seals)
    }

    /// Appends its seals to `epochs`, and returns its heights. If `epochs` has a later restart, both
    /// end where the two histories diverge. Fails if the archive has discarded a restart of `epochs`.
    pub fn adopt_seals(&self, epochs: &EpochHistory) -> Result<Range<u64>> {
        let known_seals = epochs.list_all_seals();
        let pairs =
            known_seals.iter().map(|known| (known, self.seals.get(known.seal.epoch.as_usize())));
        let differing: Vec<_> = pairs
            .filter(|(known, own)| {
                own.is_none_or(|own| list_proposals(own).ne(list_proposals(known)))
            })
            .collect();
        let divergence = (differing.iter())
            .find(|(known, own)| is_restart(known) || own.is_some_and(is_restart))
            .filter(|_| differing.iter().any(|(known, _)| is_restart(known)));
        let Some(&(known, own)) = divergence else {
            epochs.append_seals(&self.seals)?;
            return Ok(self.heights.clone());
        };
        let last_height =
            get_unchanged_height(known).min(get_unchanged_height(own.unwrap_or(known)));
        if compute_restart_order(&self.seals) >= compute_restart_order(&known_seals) {
            return Err(StorageError::OtherRestart { path: self.path.clone(), last_height });
        }
        let kept_count = self.seals.partition_point(|link| link.header().height <= last_height);
        epochs.append_seals(&self.seals[..kept_count.min(known.seal.epoch.as_usize())])?;
        let last_height = self.find_certified_height(known)?.unwrap_or(last_height);
        Ok(self.heights.start..self.heights.end.min(last_height.next().0))
    }

    /// Its last height, if `restart` omits it. `kept_epochs` is the chain that `restart` ends. A height
    /// that follows `restart`, or that an earlier restart has discarded, does not count.
    pub fn find_omitted_height(
        &self,
        kept_epochs: &EpochHistory,
        restart: &ChangeProposal,
    ) -> Result<Option<Height>> {
        if self.seals.iter().flat_map(list_proposals).contains(restart) {
            return Ok(None);
        }
        let kept_epoch = kept_epochs.get_latest().epoch();
        let epochs = kept_epochs.copy_through(kept_epoch);
        let Ok(mut heights) = self.adopt_seals(&epochs) else {
            return Ok(Some(Height(self.heights.end - 1)));
        };
        let Some(height) = heights.next_back().map(Height) else { return Ok(None) };
        if epochs.get_latest().epoch() > kept_epoch
            || restart.find_restart().is_some_and(|(restart_height, _)| restart_height < height)
        {
            return Ok(Some(height));
        }
        if restart.keeps_header(height, None) {
            return Ok(None);
        }
        let mut reader = ArchiveReader::open(&self.path, &epochs)?;
        reader.skip_below(height)?;
        let digest = reader.next().transpose()?.map(|last| last.header().compute_digest());
        Ok((!restart.keeps_header(height, digest)).then_some(height))
    }

    /// The last of its heights whose header `link` has certified as a restart. That header commits to all
    /// earlier ones, so they are in the present history.
    fn find_certified_height(&self, link: &CertifiedSeal) -> Result<Option<Height>> {
        let candidates = get_unchanged_height(link).next().0.max(self.heights.start)
            ..link.header().height.next().0.min(self.heights.end);
        let Some(restart) = link.seal.find_binding_restart().filter(|_| !candidates.is_empty())
        else {
            return Ok(None);
        };
        let skipped = (self.heights.start..candidates.start)
            .try_fold(self.first_frame_offset, |offset, _| self.frames.skip_frame(offset));
        let Some(mut offset) = tolerate_loss(skipped)? else { return Ok(None) };
        let mut last_height = None;
        for height in candidates.map(Height) {
            let Some((payload, end)) = tolerate_loss(self.frames.read_frame(offset))? else {
                break;
            };
            let digest = decode_certificate(&payload).map(|found| found.statement.compute_digest());
            if !restart.keeps_header(height, digest) {
                break;
            }
            (last_height, offset) = (Some(height), end);
        }
        Ok(last_height)
    }
}

/// The time of the proposal and the expiry of each restart of a chain, latest first.
pub(crate) type RestartOrder = Vec<(Option<u64>, u64)>;

/// Of two chains, it is greater for the one with the latest restart that the other lacks. A restart
/// of release 2 has no time, so its expiry stands for one.
pub(crate) fn compute_restart_order(seals: &[CertifiedSeal]) -> RestartOrder {
    let proposals = seals.iter().filter(|link| is_restart(link)).flat_map(list_proposals);
    let times = proposals.map(|proposal| (proposal.find_restart_time_ms(), proposal.expiry_ms));
    times.sorted().rev().collect()
}

pub(crate) fn get_unchanged_height(link: &CertifiedSeal) -> Height {
    link.seal.find_unchanged_height().unwrap_or(link.header().height)
}

pub(crate) fn is_restart(link: &CertifiedSeal) -> bool {
    link.seal.find_restart().is_some()
}

fn list_proposals(link: &CertifiedSeal) -> impl Iterator<Item = &ChangeProposal> {
    link.seal.changes.iter().map(|change| &change.proposal)
}

impl<'a> ArchiveReader<'a> {
    /// Fails if a restart in `epochs` has discarded all its heights.
    pub fn open(path: &Path, epochs: &'a EpochHistory) -> Result<Self> {
        let file = ArchiveFile::open(path, epochs)?;
        let (unread, bytes) = (file.adopt_seals(epochs)?, file.first_frame_offset);
        if unread.is_empty() {
            return Err(StorageError::OtherHistory { path: file.path });
        }
        let (first_height, last_height) = (Height(unread.start), Height(unread.end - 1));
        Ok(Self {
            path: file.path,
            epochs,
            frames: file.frames,
            summary: ArchiveSummary { first_height, last_height, operation_count: 0, bytes },
            last_stored_height: Height(file.heights.end - 1),
            unread,
            verified: Default::default(),
            parent: None,
        })
    }

    /// The heights that the header names, except discarded ones. Only reading them shows that they
    /// are present.
    pub fn get_heights(&self) -> Range<Height> {
        self.summary.first_height..self.summary.last_height.next()
    }

    /// Of the file, up to the last batch that was read or skipped.
    pub fn count_read_bytes(&self) -> u64 {
        self.summary.bytes
    }

    /// Before the first batch is read, skips those below `height` without verifying them.
    pub fn skip_below(&mut self, height: Height) -> Result<()> {
        while self.unread.start < height.0
            && let Some(skipped) = self.unread.next()
        {
            self.read_frame(Height(skipped))?;
        }
        Ok(())
    }

    /// Reads every batch without verifying its certificate.
    pub(crate) fn check_checksums(mut self, progress: Progress) -> Result<()> {
        for height in self.unread.clone().map(Height) {
            self.read_frame(height)?;
            if height.0 % VERIFICATION_GROUP_SIZE as u64 == 0 {
                report_progress(progress, height)?;
            }
        }
        Ok(())
    }

    pub(crate) fn verify_all(mut self, progress: Progress) -> Result<ArchiveSummary> {
        self.try_for_each(|finalized| report_progress(progress, finalized?.header().height))?;
        Ok(self.summary)
    }

    /// A copy that another program made may not be durable yet.
    pub(crate) fn sync_file(&self) -> Result<()> {
        let (directory, _) = split_path(&self.path, self.epochs)?;
        File::open(&self.path).and_then(|file| file.sync_all()).context("sync", &self.path)?;
        directory.sync()
    }

    fn read_group(&mut self) -> Result<Vec<FinalizedBatch>> {
        let heights: Vec<_> = self.unread.by_ref().take(VERIFICATION_GROUP_SIZE).collect();
        let frames = heights.into_iter().map(Height).map(|at| Ok((at, self.read_frame(at)?)));
        let frames = frames.collect::<Result<Vec<_>>>()?.into_par_iter();
        let decoded =
            frames.map(|(height, bytes)| decode_certified_batch(self.epochs, height, &bytes));
        let group = decoded.collect::<Vec<_>>().into_iter().collect::<Result<Vec<_>>>()?;
        for finalized in &group {
            let header = finalized.header();
            let parent = self.parent.replace(header.compute_digest());
            if parent.is_some_and(|parent| parent != header.parent) {
                let reason = "it does not follow the previous batch".into();
                return Err(StorageError::InvalidBatch { height: header.height, reason });
            }
            self.summary.operation_count += finalized.outcomes.len() as u64;
        }
        Ok(group)
    }

    fn read_frame(&mut self, height: Height) -> Result<Vec<u8>> {
        let (last_height, offset) = (self.last_stored_height, self.summary.bytes);
        let defect = match self.frames.read_frame(offset) {
            Ok((payload, _))
                if let Some(certificate) = decode_certificate(&payload)
                    && certificate.statement.height != height =>
            {
                ArchiveDefect::Sequence { expected: height, actual: certificate.statement.height }
            }
            Ok((_, end)) if height == last_height && end != self.frames.get_length()? => {
                ArchiveDefect::TrailingData(height)
            }
            Ok((payload, end)) => {
                self.summary.bytes = end;
                return Ok(payload);
            }
            Err(StorageError::Damaged { .. }) if self.frames.is_frame_truncated(offset)? => {
                ArchiveDefect::Truncated { height, last_height }
            }
            Err(StorageError::Damaged { .. }) => ArchiveDefect::Batch(height),
            Err(error) => return Err(error),
        };
        Err(StorageError::Archive { path: self.path.clone(), defect })
    }
}

impl Iterator for ArchiveReader<'_> {
    type Item = Result<FinalizedBatch>;

    fn next(&mut self) -> Option<Self::Item> {
        if self.verified.len() == 0 {
            match self.read_group() {
                Ok(group) => self.verified = group.into_iter(),
                Err(error) => {
                    self.unread = 0..0;
                    return Some(Err(error));
                }
            }
        }
        self.verified.next().map(Ok)
    }
}

/// The file gets its name only after it was read back and verified.
pub(crate) fn write_archive(
    history: &History,
    epochs: &EpochHistory,
    heights: Range<u64>,
    archive: &Path,
    progress: Progress,
) -> Result<ArchiveSummary> {
    let check_unused = || match archive.symlink_metadata() {
        Ok(_) => Err(StorageError::ArchiveExists { path: archive.to_owned() }),
        Err(_) => Ok(()),
    };
    check_unused()?;
    let (directory, name) = split_path(archive, epochs)?;
    history.root.check_outside(&directory.path)?;
    let mut writer = FrameWriter::create(&directory)?;
    history.load_epochs(epochs)?;
    let chain = epochs.get_chain_to(epochs.get_epoch_at(Height(heights.end - 1)).epoch());
    writer.append_frame(&encode(&(heights.start, heights.end - 1, chain)))?;
    for height in heights.map(Height) {
        report_progress(progress, height)?;
        writer.append_frame(&history.read_encoded(height)?)?;
    }
    let summary = ArchiveReader::open(writer.get_path(), epochs)?.verify_all(progress)?;
    check_unused()?;
    writer.publish(name).map(|()| summary)
}

/// The first and last height, and the seals that lead to the last one's epoch.
fn decode_header(mut payload: &[u8]) -> Option<((u64, u64), Vec<CertifiedSeal>)> {
    Some((
        BorshDeserialize::deserialize(&mut payload).ok()?,
        SealChain::decode_all(payload).ok()?.0,
    ))
}

pub(crate) fn report_progress(progress: Progress, height: Height) -> Result<()> {
    progress(height).continue_value().ok_or(StorageError::Interrupted)
}

fn split_path<'a>(path: &'a Path, epochs: &EpochHistory) -> Result<(Directory, &'a str)> {
    let name = path.file_name().and_then(|name| name.to_str()).ok_or_else(|| {
        StorageError::InvalidQuery(format!("{} does not end in a UTF-8 file name", path.display()))
    })?;
    let parent = path.parent().filter(|parent| !parent.as_os_str().is_empty());
    Ok((Directory::new(parent.unwrap_or(Path::new(".")), epochs.genesis_root()), name))
}
