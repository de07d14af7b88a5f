//! What an archivist tells its peers: the height through which its archives are verified, from height 1.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{Digest, EpochHistory, Height};

use crate::archive::report_progress;
use crate::checked_files::FileStamp;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{read_value, write_value};
use crate::{ArchiveReader, Progress, PrunePolicy, Result, Storage, list_archives};

/// In the archive directory. It holds each verified file with the claim through it.
const CLAIM_NAME: &str = ".verified";

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ArchiveClaim {
    pub height: Height,
    pub header_digest: Digest,
}

impl Storage {
    /// `None` until [`Self::set_archive_claim`], also after a start.
    pub fn get_archive_claim(&self) -> Option<ArchiveClaim> {
        *self.store.archive_claim.lock()
    }

    pub fn set_archive_claim(&self, claim: Option<ArchiveClaim>) {
        *self.store.archive_claim.lock() = claim;
    }

    /// Recomputes [`Self::get_prunable_gap_height`] from the archivists' latest answer.
    pub fn update_prunable_gap_height(&self, attested_height: Height, policy: PrunePolicy) {
        let max_timestamp_ms =
            policy.get_max_timestamp_ms(&self.store.history, policy.min_age_days).unwrap_or(0);
        let is_old = |height| {
            let certificate = self.read_certificate(height);
            certificate.is_ok_and(|it| it.statement.timestamp_ms <= max_timestamp_ms)
        };
        // Timestamps never decrease, so the stored height after a gap bounds those in it.
        let end = self.list_gaps().pop().map(|gap| gap.end).filter(|&end| is_old(end));
        *self.store.prunable_gap_height.lock() =
            end.unwrap_or_default().previous().min(attested_height);
    }

    /// Missing heights up to this one would be pruned if they were stored.
    pub fn get_prunable_gap_height(&self) -> Height {
        *self.store.prunable_gap_height.lock()
    }

    /// Whether `claim` names a header of this history.
    pub fn is_claim_of_history(&self, claim: ArchiveClaim) -> bool {
        let certificate = self.read_certificate(claim.height);
        certificate.is_ok_and(|it| it.statement.compute_digest() == claim.header_digest)
    }
}

/// A file that has extended the claim, with the metadata that it had before it was read.
#[derive(PartialEq, Eq, BorshSerialize, BorshDeserialize)]
struct VerifiedFile {
    name: Vec<u8>,
    stamp: FileStamp,
    /// A restart of the ledger lowers it.
    end: Height,
}

impl VerifiedFile {
    fn read_metadata(path: &Path, end: Height) -> Result<Self> {
        Ok(Self {
            name: path.file_name().unwrap_or_default().as_encoded_bytes().to_vec(),
            stamp: FileStamp::read(path)?,
            end,
        })
    }
}

/// Verifies the archives in `path` from height 1 up to the first gap. It skips those that an earlier
/// call has verified, up to the first that is gone, changed, a copy, or partly discarded by a restart.
/// Only [`check_archives`](crate::check_archives) finds later damage below the file system, so call that first.
pub fn extend_archive_claim(
    path: &Path,
    epochs: &EpochHistory,
    progress: Progress,
) -> Result<ArchiveClaim> {
    let directory = Directory::new(path, epochs.genesis_root());
    let header_digest = epochs.get_genesis_certificate().statement.compute_digest();
    let mut claim = ArchiveClaim { height: Height(0), header_digest };
    let mut verified: Vec<(VerifiedFile, ArchiveClaim)> =
        tolerate_loss(read_value(&directory, CLAIM_NAME))?.unwrap_or_default();
    let mut file_count = 0;
    for (path, heights) in list_archives(path, epochs)? {
        if !heights.contains(&claim.height.next()) {
            continue;
        }
        let file = VerifiedFile::read_metadata(&path, heights.end)?;
        if verified.get(file_count).is_none_or(|(stored, _)| *stored != file) {
            let Some(extended) = verify_successors(&path, epochs, claim, progress)? else {
                continue;
            };
            verified.truncate(file_count);
            verified.push((file, extended));
            write_value(&directory, CLAIM_NAME, &verified)?;
        }
        (claim, file_count) = (verified[file_count].1, file_count + 1);
    }
    Ok(claim)
}

/// Extends `claim` through the archive at `path`. Returns `None` if that is of another history.
fn verify_successors(
    path: &Path,
    epochs: &EpochHistory,
    mut claim: ArchiveClaim,
    progress: Progress,
) -> Result<Option<ArchiveClaim>> {
    let mut reader = ArchiveReader::open(path, epochs)?;
    reader.sync_file()?;
    reader.skip_below(claim.height.next())?;
    for finalized in reader {
        let header = *finalized?.header();
        report_progress(progress, header.height)?;
        if header.parent != claim.header_digest {
            return Ok(None);
        }
        claim = ArchiveClaim { height: header.height, header_digest: header.compute_digest() };
    }
    Ok(Some(claim))
}
