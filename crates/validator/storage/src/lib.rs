//! A validator's data directory: the voting log, finalized history, proofs, snapshots and indexes.
//!
//! Invariants:
//! - What [`Storage::append`] acknowledged is durable. After one failed append, all later ones fail.
//! - Recovery trims only a tail that was never acknowledged. Damage to the acknowledged voting log
//!   yields no safety record, never an older one. Only [`Storage::init`] and an approved restart
//!   create an empty one.
//! - Damaged history is reported as missing, never as absent, until peers supply it again.
//! - History is deleted only after an archive of it was verified, here or by the archivists.
//!   A backup never loses a height.
//! - The own member's feed and key lanes are never deleted.
//! - Indexes are derived from the history in the background. No append waits for them or for a read.
//!
//! `crates/ledger/types/README.md` describes the files.

mod archive;
mod archive_claim;
mod archive_directory;
mod archive_export;
mod archive_series;
mod archive_set;
mod backup;
mod balance_tables;
mod batch_cache;
mod blobs;
mod checked_files;
mod clock_steps;
mod codec;
mod disk;
mod epochs;
mod error;
mod failures;
mod frame;
mod gaps;
mod height_log;
mod history;
mod history_files;
mod index;
mod lanes;
mod log_copy;
mod outputs;
mod own_log;
mod pruning;
mod query;
mod quotas;
mod recovery;
mod restart;
mod retention;
mod rewind;
mod scan;
mod segment;
mod snapshot;
mod storage;
#[cfg(test)]
mod tests;
mod verification;
mod voting_log;
mod watermark;
mod workers;

pub use archive::{
    ArchiveDefect, ArchiveReader, ArchiveSummary, Progress, export_archive, verify_archive,
};
pub use archive_claim::{ArchiveClaim, extend_archive_claim};
pub use archive_directory::{
    adopt_archive_directory, check_archive_directory, initialize_archive_directory,
    read_archive_chains,
};
pub use archive_export::{ExportSummary, check_archives, extend_archives};
pub use archive_series::{
    ImportSummary, find_archived_opening, find_omitted_archive_height, import_archives,
    list_archive_series, list_archives, search_archives,
};
pub use archive_set::ArchiveSet;
pub use backup::{BackupDefect, BackupSummary, create_backup, restore_backup, verify_backup};
pub use blobs::{read_certified_aggregate, read_evidence_file};
pub use disk::check_unlocked;
pub use epochs::read_last_certificate;
pub use error::{Result, StorageError};
pub use history::StagedHistory;
pub use history_files::HistoryFiles;
pub use index::Backlog;
pub use lanes::{CertifiedPage, LaneQuery};
pub use outputs::{copy_output_records, forget_output};
pub use own_log::{RefillSummary, accept_own_log_loss, find_first_member_height, refill_own_log};
pub use pruning::{
    Copies, DEFAULT_MIN_HISTORY_DAYS, PruneLimit, PrunePolicy, PruneSummary, prune_history,
};
pub use query::*;
pub use quotas::ReplacedQuotas;
pub use recovery::Recovered;
pub use restart::{
    ApprovalEvidence, ApprovalLog, LockedDirectory, StoredLedger, VotingBan, VotingIdentity,
};
pub use retention::is_pruned;
pub use snapshot::{
    SNAPSHOT_CHUNK_ACCOUNTS, SNAPSHOT_CHUNK_GRANTS, Snapshot, SnapshotChunk,
    count_snapshot_operations, is_snapshot_due,
};
pub use storage::{Options, Storage, Usage};
pub use verification::{decode_certified_batch, decode_certified_batches};
