//! Errors of this crate.

use std::io;
use std::path::{Path, PathBuf};

use itertools::Itertools;
use silverbrook_types::{GenesisRoot, GrantRootError, Height, LaneError};

use crate::{ArchiveDefect, BackupDefect};

const MAX_NAMED_DEFECTS: usize = 20;

use crate::frame::FILE_VERSION;

pub type Result<T> = std::result::Result<T, StorageError>;

#[derive(Debug, thiserror::Error)]
pub enum StorageError {
    #[error("height {height} is pruned or damaged, and no archive in {} has it", path.display())]
    Unarchived { height: Height, path: PathBuf },
    #[error("invalid epoch chain: {0}")]
    EpochChain(#[from] silverbrook_types::SealError),
    #[error(
        "data_dir holds data of height {height}, but a quorum has restarted the ledger after height \
         {restart_height}, and this data_dir may alone hold the later transfers. If the ledger has not \
         resumed yet, propose a restart from this validator. Otherwise move data_dir aside, and start again"
    )]
    DiscardedHeight { height: Height, restart_height: Height },
    #[error("cannot {action} {path}: {cause}")]
    Io { action: &'static str, path: PathBuf, cause: io::Error },
    #[error("an earlier write failed; free disk space or repair the disk, then restart")]
    Poisoned,
    #[error("{path} is in use by another process; stop that process or choose another directory")]
    Locked { path: PathBuf },
    #[error("{path} already holds a validator's state; choose an empty directory")]
    AlreadyInitialized { path: PathBuf },
    #[error(
        "{path} has format version {version} and epoch {epoch}, but this release reads versions \
         1 to {FILE_VERSION} and epoch 0; run the release that wrote it"
    )]
    UnknownVersion { path: PathBuf, version: u16, epoch: u32 },
    #[error("{path} belongs to the ledger with genesis root {actual}, expected {expected}")]
    OtherLedger { path: PathBuf, actual: GenesisRoot, expected: GenesisRoot },
    #[error("{path} is damaged or incomplete at byte {offset}")]
    Damaged { path: PathBuf, offset: u64 },
    #[error(
        "{path} is damaged from height {height} on, so the copy may lack the newest heights; repeat the \
         command once the running validator has repaired the file"
    )]
    DamagedTail { path: PathBuf, height: u64 },
    #[error("cannot store height {actual}: the next height is {expected}")]
    NonConsecutive { actual: Height, expected: Height },
    #[error("the batch at height {height} is invalid: {reason}")]
    InvalidBatch { height: Height, reason: String },
    #[error("height {height} is above this validator's finalized height {finalized}")]
    NotFinalized { height: Height, finalized: Height },
    #[error(
        "height {height} was pruned: this validator keeps history from height {first_height}; \
         use an archive or another validator"
    )]
    Pruned { height: Height, first_height: Height },
    #[error(
        "this validator is still fetching height {height} from its peers; retry later or use \
         another validator"
    )]
    Missing { height: Height },
    #[error(
        "this validator has pruned the history that it needs for the link at height {height}; use \
         another validator"
    )]
    LanePruned { height: Height, timestamp_ms: u64 },
    #[error(
        "this validator is still restoring the quotas of height {height}; retry later or use another \
         validator. If none has them, import the archives of the pruned heights on one"
    )]
    MissingQuotas { height: Height },
    #[error(transparent)]
    Lane(#[from] LaneError),
    #[error("the stored snapshot is false: {0}")]
    Grants(#[from] GrantRootError),
    #[error("this validator is still indexing height {height}; retry later")]
    Indexing { height: Height },
    #[error("{0}")]
    InvalidQuery(String),
    #[error("{path} already exists; choose a new path")]
    OutputExists { path: PathBuf },
    #[error(
        "{path} already exists, and an archive is never replaced; choose a new path, or a directory \
         to which each export adds the new heights"
    )]
    ArchiveExists { path: PathBuf },
    #[error("{path} {defect}")]
    Archive { path: PathBuf, defect: ArchiveDefect },
    #[error(
        "the backup {path} is defective: {}. `backup create` repairs it once the validator has an \
         intact copy, from its peers or from `history import`",
        defects.iter().take(MAX_NAMED_DEFECTS).join("; ")
    )]
    Backup { path: PathBuf, defects: Vec<BackupDefect> },
    #[error(
        "restored only what is intact, up to height {height}, from a defective backup: {}. The \
         validator fetches the rest from its peers. Restore another backup before you restart a \
         halted ledger from this directory",
        defects.iter().take(MAX_NAMED_DEFECTS).join("; ")
    )]
    IncompleteRestore { height: Height, defects: Vec<BackupDefect> },
    #[error(
        "the archived heights are imported, but heights {first_height} to {last_height} are still \
         pruned; import their archives too, because statements and past balances need either all earlier \
         or all later heights"
    )]
    IncompleteImport { first_height: Height, last_height: Height },
    #[error(
        "{path} holds heights that are not in the ledger's present history, as after a restart that \
         discarded them; keep it as their record, and choose another path"
    )]
    OtherHistory { path: PathBuf },
    #[error(
        "archive_dir {path} has neither archives nor a marker; mount its volume. If it is new or its \
         archives are lost, run `history init-archive`"
    )]
    UninitializedArchiveDirectory { path: PathBuf },
    #[error(
        "the archives of heights {first_height} to {last_height} are gone or were written elsewhere, and \
         the validator lacks them too; put any member's archives of them into the directory. If you \
         keep them elsewhere on purpose, delete {manifest_path}"
    )]
    LostArchive { manifest_path: PathBuf, first_height: Height, last_height: Height },
    #[error(
        "{path} continues after height {last_height} with a restart that was proposed later than the \
         known one. If the ledger runs under the later restart, delete the file epochs-* beside the \
         profile, or omit the archives of the earlier one. Otherwise move this file away"
    )]
    OtherRestart { path: PathBuf, last_height: Height },
    #[error(
        "{path} and {other_path} follow different restarts of release 2, which do not show their order; \
         move the archives of the discarded restart away"
    )]
    UnorderedRestarts { path: PathBuf, other_path: PathBuf },
    #[error("{path} holds an unfinished restore; repeat `backup restore`, or empty the directory")]
    UnfinishedRestore { path: PathBuf },
    #[error("{path} is a backup; copy it to an empty data directory with `backup restore`")]
    BackupAsDataDirectory { path: PathBuf },
    #[error("{path} is inside the data directory and would be lost with it; choose another path")]
    InsideDataDirectory { path: PathBuf },
    #[error(
        "no validator of this release has run in data_dir, so its member is unknown; start it first"
    )]
    UnknownOwnMember,
    #[error(
        "the member's own log lacks heights {first_height} to {last_height}; run `history refill` with \
         archives that start at height {archive_height} or earlier, which any member may supply"
    )]
    IncompleteOwnLog { first_height: Height, last_height: Height, archive_height: Height },
    #[error(
        "{path} continues after a restart of the ledger that data_dir lacks; start the validator, and \
         repeat the command once it has caught up"
    )]
    UnknownRestart { path: PathBuf },
    #[error(
        "{path} was used before, and is now absent or empty; mount its volume. To start again without \
         its earlier contents, give --new"
    )]
    AbsentOutput { path: PathBuf },
    #[error(
        "{cause}. Other archives now hold all its heights, so it is renamed to {}", new_path.display()
    )]
    ReplacedArchive { cause: Box<StorageError>, new_path: PathBuf },
    #[error("the volume of archive_dir makes no progress")]
    StalledArchives,
    #[error("the operation was interrupted")]
    Interrupted,
    #[error("{path} is not a validator's data directory")]
    NotDataDirectory { path: PathBuf },
    #[error("{path} is not a complete backup")]
    IncompleteBackup { path: PathBuf },
    #[error(
        "the archive starts at height {archive_height}, but no archive holds height {first_height}; \
         export an archive from height {first_height}"
    )]
    ArchiveGap { archive_height: Height, first_height: Height },
}

impl StorageError {
    pub(crate) fn is_disk_full(&self) -> bool {
        use io::ErrorKind::{QuotaExceeded, StorageFull};
        matches!(self, Self::Io { cause, .. } if matches!(cause.kind(), StorageFull | QuotaExceeded))
    }

    /// Whether the contents of an archive are wrong, so that another copy may replace it.
    pub(crate) fn is_archive_defect(&self) -> bool {
        matches!(self, Self::Archive { .. } | Self::Damaged { .. } | Self::InvalidBatch { .. })
    }

    /// Whether a file is absent or fails its checksums, as opposed to a fault of the device or of
    /// the configuration.
    pub(crate) fn is_data_loss(&self) -> bool {
        match self {
            Self::Io { cause, .. } => cause.kind() == io::ErrorKind::NotFound,
            error => matches!(error, Self::Damaged { .. }),
        }
    }
}

pub(crate) trait IoContext<T> {
    fn context(self, action: &'static str, path: &Path) -> Result<T>;
}

impl<T> IoContext<T> for io::Result<T> {
    fn context(self, action: &'static str, path: &Path) -> Result<T> {
        self.map_err(|cause| StorageError::Io { action, path: path.to_owned(), cause })
    }
}

/// Maps an absent or damaged file to `None`.
pub(crate) fn tolerate_loss<T>(result: Result<T>) -> Result<Option<T>> {
    match result {
        Err(error @ StorageError::Damaged { .. }) => {
            tracing::warn!(%error, "ignoring damaged data");
            Ok(None)
        }
        Err(error) if error.is_data_loss() => Ok(None),
        result => result.map(Some),
    }
}
