//! What an archivist tells its peers: the height through which its archives are verified, from height 1.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{Digest, EpochHistory, Height};

use crate::archive::report_progress;
use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{read_value, write_value};
use crate::{ArchiveReader, Progress, Result, Storage, list_archives};

/// In the archive directory. It holds the last claim, so that each archive is verified once.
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

    /// Whether `claim` names a header of this history.
    pub fn is_claim_of_history(&self, claim: ArchiveClaim) -> bool {
        let certificate = self.read_certificate(claim.height);
        certificate.is_ok_and(|it| it.statement.compute_digest() == claim.header_digest)
    }
}

/// Verifies the archives in `path` that follow the last claim, up to the first gap. If a file of that
/// claim is gone, or a restart of the ledger has discarded its header, it verifies all again.
pub fn extend_archive_claim(
    path: &Path,
    epochs: &EpochHistory,
    progress: Progress,
) -> Result<ArchiveClaim> {
    let (directory, archives) =
        (Directory::new(path, epochs.genesis_root()), list_archives(path, epochs)?);
    let listed_end = archives.iter().fold(Height(1), |end, (_, heights)| {
        if heights.start <= end { end.max(heights.end) } else { end }
    });
    let header_digest = epochs.get_genesis_certificate().statement.compute_digest();
    let genesis = ArchiveClaim { height: Height(0), header_digest };
    let stored = tolerate_loss(read_value::<ArchiveClaim>(&directory, CLAIM_NAME))?;
    let mut claim = genesis;
    for start in stored.filter(|stored| stored.height < listed_end).into_iter().chain([genesis]) {
        claim = start;
        for (path, heights) in &archives {
            if !heights.contains(&claim.height.next()) {
                continue;
            }
            let mut reader = ArchiveReader::open(path, epochs)?;
            reader.sync_file()?;
            reader.skip_below(claim.height.next())?;
            for finalized in reader {
                let header = *finalized?.header();
                report_progress(progress, header.height)?;
                if header.parent != claim.header_digest {
                    break;
                }
                claim =
                    ArchiveClaim { height: header.height, header_digest: header.compute_digest() };
            }
            write_value(&directory, CLAIM_NAME, &claim)?;
        }
        if claim.height.next() == listed_end {
            break;
        }
    }
    Ok(claim)
}
