//! `history` and `backup`: work on a validator's data directory, which may be in use.

use std::ops::ControlFlow;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use indicatif::{ProgressBar, ProgressFinish};
use serde::Serialize;
use silverbrook_audit::Bundle;
use silverbrook_node::{NodeConfig, NodeError, prove_archived_heights};
use silverbrook_storage::{self as storage, PrunePolicy, StorageError};
use silverbrook_types::{EpochHistory, GenesisDescriptor, GenesisRoot, Height};

use super::{dump_history, verify_history};
use crate::error::{InputContext, InputError, ensure_input};
use crate::files::{print_json, read_json};

#[derive(clap::Subcommand)]
pub enum HistoryArguments {
    /// Copy finalized batches to a new archive file, verifying each
    Export {
        #[command(flatten)]
        validator: Validator,
        /// A new file, or a directory, to whose archives the heights that they lack are added
        #[arg(long, value_name = "FILE|DIR/")]
        output: PathBuf,
        /// The first height to export [default: the first that is kept]
        #[arg(long, value_name = "H")]
        from_height: Option<Height>,
        /// The last height to export [default: the finalized height]
        #[arg(long, value_name = "H")]
        to_height: Option<Height>,
        #[command(flatten)]
        update: OutputUpdate,
    },
    /// Check the certificates and requests of archives, and replay them to every state root, offline
    Verify(verify_history::Arguments),
    /// Write all transfers that a mirror has replayed, as CSV or JSON lines
    Dump(dump_history::Arguments),
    /// Verify archives, then delete the old history that they hold, except what state sync needs
    Prune {
        #[command(flatten)]
        validator: Validator,
        /// An archive, or a directory of archives
        #[arg(long, value_name = "FILE|DIR")]
        archive: PathBuf,
        /// Keep younger history. The member's own feed and keys are kept in any case
        /// [default: min_history_days of node.toml, which is 65]
        #[arg(long, value_name = "DAYS")]
        min_age_days: Option<u16>,
    },
    /// Put pruned or missing heights from archives back into a stopped validator's history
    Import {
        #[command(flatten)]
        validator: Validator,
        /// An archive, or a directory of archives
        #[arg(long, value_name = "FILE|DIR")]
        archive: PathBuf,
        /// Also execute and prove the archived heights above that history, so that a restart of the ledger can keep them
        #[arg(long)]
        prove_later_heights: bool,
    },
    /// Add the pruned heights of archives to the member's own log. The validator may be running
    Refill {
        #[command(flatten)]
        validator: Validator,
        /// An archive, or a directory of archives
        #[arg(long, value_name = "FILE|DIR")]
        archive: PathBuf,
        /// No member has archives of the pruned heights that are still absent. Backups and the status then no longer require them
        #[arg(long)]
        accept_history_loss: bool,
    },
    /// Create the archive_dir of node.toml, and mark it as having no archives yet. Mount its volume first
    InitArchive(Validator),
}

#[derive(clap::Subcommand)]
pub enum BackupArguments {
    /// Copy a validator's data, without its votes, to a new backup, or extend and repair one
    Create {
        #[command(flatten)]
        validator: Validator,
        /// The backup's directory, outside data_dir
        #[arg(long, value_name = "DIR")]
        output: PathBuf,
        #[command(flatten)]
        update: OutputUpdate,
    },
    /// Check that a backup is complete, undamaged and certified. It changes nothing
    Verify {
        #[command(flatten)]
        validator: Validator,
        /// The output of `backup create`
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
    },
    /// Copy a backup to an empty data directory. The validator then rejoins through its peers
    Restore {
        #[command(flatten)]
        validator: Validator,
        /// The output of `backup create`
        #[arg(long, value_name = "DIR")]
        backup: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct Validator {
    /// The validator's node.toml
    #[arg(long, value_name = "FILE")]
    config: PathBuf,
}

#[derive(clap::Args)]
pub struct OutputUpdate {
    /// In the output directory, do not reread unchanged history that a run with this option has found intact within this many days
    #[arg(long, value_name = "DAYS", default_value_t = 0)]
    recheck_days: u16,
    /// Start again in an output directory that this validator has used before, and that is now absent or empty
    #[arg(long = "new")]
    is_new: bool,
}

/// The record of used outputs in `data_dir`, and its copy beside `node.toml`, which survives a lost disk.
struct OutputRecords {
    data_dir: PathBuf,
    copy_directory: PathBuf,
    genesis_root: GenesisRoot,
}

impl OutputRecords {
    fn open(validator: &Validator, data_dir: &Path, epochs: &EpochHistory) -> Self {
        let genesis_root = epochs.genesis_root();
        let name = format!("used-outputs-{:.16}", genesis_root.to_string());
        let copy_directory = validator.config.with_file_name(name);
        let records = Self { data_dir: data_dir.to_owned(), copy_directory, genesis_root };
        if data_dir.is_dir() {
            records.copy_records(&records.copy_directory, data_dir);
        }
        records
    }

    /// The configuration may be read-only, and a full disk must not prevent its own export.
    fn copy_records(&self, source: &Path, target: &Path) {
        if let Err(error) = storage::copy_output_records(source, target, self.genesis_root) {
            tracing::debug!(%error, "cannot copy the record of used outputs");
        }
    }
}

/// A command that fails may have used a new output too.
impl Drop for OutputRecords {
    fn drop(&mut self) {
        self.copy_records(&self.data_dir, &self.copy_directory);
    }
}

impl OutputUpdate {
    fn forget_output(&self, records: &OutputRecords, output: &Path) -> Result<(), StorageError> {
        if !self.is_new {
            return Ok(());
        }
        // A read-only copy is not merged again before this command has used `output`.
        _ = storage::forget_output(&records.copy_directory, records.genesis_root, output);
        storage::forget_output(&records.data_dir, records.genesis_root, output)
    }

    fn get_max_age(&self) -> Duration {
        Duration::from_hours(24 * u64::from(self.recheck_days))
    }
}

impl HistoryArguments {
    pub fn run(self) -> anyhow::Result<()> {
        match self {
            Self::Export { validator, output, from_height, to_height, update } => {
                let (NodeConfig { data_dir, storage: settings, .. }, epochs) = validator.load()?;
                let heights = (from_height, to_height);
                let records = OutputRecords::open(&validator, &data_dir, &epochs);
                update.forget_output(&records, &output)?;
                if !output.is_dir() && !output.to_string_lossy().ends_with('/') {
                    return run_operation(|progress| {
                        storage::export_archive(&data_dir, &epochs, heights, &output, progress)
                    });
                }
                ensure_input!(
                    heights == (None, None),
                    "--from-height and --to-height need a file as --output, not a directory"
                );
                run_operation(|progress| {
                    if settings.archive_dir.is_some_and(|path| is_same_path(&path, &output)) {
                        storage::adopt_archive_directory(&output, epochs.genesis_root())?;
                    }
                    let exported = storage::extend_archives(&data_dir, &epochs, &output, progress);
                    if let Ok(_)
                    | Err(StorageError::LostArchive { .. } | StorageError::Missing { .. }) =
                        exported
                    {
                        let archives = (output.as_path(), update.get_max_age());
                        storage::check_archives(&data_dir, &epochs, archives, progress)?;
                    }
                    exported
                })
            }
            Self::Prune { validator, archive, min_age_days } => {
                let (config, epochs) = validator.load()?;
                let _records = OutputRecords::open(&validator, &config.data_dir, &epochs);
                let configured = config.storage.create_prune_policy();
                let policy = PrunePolicy {
                    min_age_days: min_age_days.unwrap_or(configured.min_age_days),
                    max_age_days: Some(0),
                    ..configured
                };
                run_operation(|progress| {
                    let copies = storage::Copies::Local(&archive);
                    storage::prune_history(&config.data_dir, &epochs, copies, policy, progress)
                })
            }
            Self::Import { validator, archive, prove_later_heights } => {
                let (config, epochs) = validator.load()?;
                let proved_count = match prove_later_heights {
                    true => prove_heights(&config, &epochs, &archive)?,
                    false => 0,
                };
                run_operation(|progress| {
                    let mut summary =
                        storage::import_archives(&config.data_dir, &epochs, &archive, progress)?;
                    summary.imported_heights += proved_count;
                    summary.pruned_gap.map_or(Ok(summary), |(first_height, last_height)| {
                        Err(StorageError::IncompleteImport { first_height, last_height })
                    })
                })
            }
            Self::InitArchive(validator) => {
                let (config, epochs) = validator.load()?;
                let path = (config.storage.archive_dir.ok_or("[storage] has no archive_dir"))
                    .with_input_context("--config")?;
                storage::initialize_archive_directory(&path, epochs.genesis_root())?;
                print_json(&serde_json::json!({ "archive_dir": path.to_string_lossy() }))
            }
            Self::Refill { validator, archive, accept_history_loss } => {
                let (NodeConfig { data_dir, .. }, epochs) = validator.load()?;
                run_operation(|progress| {
                    match storage::refill_own_log(&data_dir, &epochs, &archive, progress) {
                        Err(StorageError::IncompleteOwnLog { .. }) if accept_history_loss => {
                            let lost_heights = storage::accept_own_log_loss(&data_dir, &epochs)?;
                            Ok(serde_json::json!({ "lost_heights": lost_heights }))
                        }
                        result => Ok(serde_json::json!(result?)),
                    }
                })
            }
            Self::Verify(arguments) => arguments.run(),
            Self::Dump(arguments) => arguments.run(),
        }
    }
}

impl BackupArguments {
    pub fn run(self) -> anyhow::Result<()> {
        let (Self::Create { validator, .. }
        | Self::Verify { validator, .. }
        | Self::Restore { validator, .. }) = &self;
        let (NodeConfig { data_dir, .. }, epochs) = validator.load()?;
        let summary = run_with_progress(|progress| match &self {
            Self::Create { output, update, .. } => {
                let records = OutputRecords::open(validator, &data_dir, &epochs);
                update.forget_output(&records, output)?;
                storage::create_backup(&data_dir, &epochs, output, update.get_max_age())
            }
            Self::Verify { backup, .. } => storage::verify_backup(backup, &epochs, progress),
            Self::Restore { backup, .. } => storage::restore_backup(backup, &epochs, &data_dir),
        })?;
        let (Self::Create { output: backup, .. }
        | Self::Verify { backup, .. }
        | Self::Restore { backup, .. }) = &self;
        verify_aggregate(backup, &epochs, summary.height)?;
        print_json(&summary)
    }
}

/// Returns the number of heights that it has added.
fn prove_heights(
    config: &NodeConfig,
    epochs: &EpochHistory,
    archives: &Path,
) -> anyhow::Result<u64> {
    let result = run_with_progress(|progress| {
        match prove_archived_heights(config, epochs, archives, progress) {
            Err(NodeError::Storage(error)) => Err(error),
            result => Ok(result),
        }
    });
    let (height_count, last_height) = result??;
    tracing::info!("proved {height_count} heights; the history now ends at height {last_height}");
    Ok(height_count)
}

fn is_same_path(left: &Path, right: &Path) -> bool {
    let resolve = |path: &Path| path.canonicalize().or_else(|_| std::path::absolute(path)).ok();
    resolve(left) == resolve(right)
}

/// A checksum does not show that the aggregate proves this history. One above `last_height` is unused.
fn verify_aggregate(
    backup: &Path,
    epochs: &EpochHistory,
    last_height: Height,
) -> anyhow::Result<()> {
    let stored = storage::read_certified_aggregate(backup, epochs)?;
    let Some((bytes, certificate)) =
        stored.filter(|(_, certificate)| certificate.statement.height <= last_height)
    else {
        return Ok(());
    };
    let height = certificate.statement.height;
    let verify = || {
        Bundle::new(epochs, borsh::from_slice(&bytes)?, Some(certificate)).verify_with(epochs)?;
        anyhow::Ok(())
    };
    verify().with_context(|| {
        format!(
            "the aggregate of {} does not prove its height {height}; delete the file `aggregate` there and \
             in the stopped validator's data_dir, and run `backup create` once the validator has a new one",
            backup.display()
        )
    })
}

impl Validator {
    fn load(&self) -> Result<(NodeConfig, EpochHistory), InputError> {
        let config = NodeConfig::load(&self.config).with_input_context("--config")?;
        read_epochs(&config.genesis_file).map(|epochs| (config, epochs))
    }
}

fn read_epochs(genesis_file: &Path) -> Result<EpochHistory, InputError> {
    EpochHistory::new(read_json::<GenesisDescriptor>(genesis_file)?)
        .with_input_context(genesis_file.display())
}

/// Shows the progress of `operation`, and prints its summary.
fn run_operation<T: Serialize>(
    operation: impl FnOnce(storage::Progress) -> Result<T, StorageError>,
) -> anyhow::Result<()> {
    print_json(&run_with_progress(operation)?)
}

fn run_with_progress<T>(
    operation: impl FnOnce(storage::Progress) -> Result<T, StorageError>,
) -> anyhow::Result<T> {
    use StorageError::*;
    let spinner = ProgressBar::new_spinner().with_finish(ProgressFinish::AndClear);
    let result = operation(&move |height| {
        spinner.set_message(format!("height {height}"));
        ControlFlow::Continue(())
    });
    match result {
        Ok(summary) => Ok(summary),
        Err(
            error @ (InvalidQuery(_)
            | Pruned { .. }
            | ArchiveGap { .. }
            | OutputExists { .. }
            | ArchiveExists { .. }
            | InsideDataDirectory { .. }
            | BackupAsDataDirectory { .. }
            | UninitializedArchiveDirectory { .. }
            | UnfinishedRestore { .. }
            | AlreadyInitialized { .. }
            | NotDataDirectory { .. }
            | IncompleteBackup { .. }),
        ) => Err(InputError(error.to_string()).into()),
        Err(error) => Err(error.into()),
    }
}
