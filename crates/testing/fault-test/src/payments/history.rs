//! The validators' operators: they export, back up, prune, lose and restore history.

use std::fs;
use std::ops::RangeInclusive;
use std::time::{Duration, Instant};

use anyhow::Context;
use futures_util::future::try_join_all;
use rand::RngExt;
use rand::seq::{IndexedRandom, SliceRandom};
use serde::Deserialize;
use silverbrook_cli_support::cluster_directory::CONFIG_FILE;
use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{Height, ValidatorIndex};
use tokio::time::{sleep, timeout};

use super::binary::{parse_result, read_csv};
use super::readers::{read_balances, read_statement};
use super::record::{HistoryCopy, LedgerEntry, Pruning};
use super::{POLL_INTERVAL, Rng, Run};
use crate::disk::list_files;
use crate::injector::Injector;

/// A copy of `node.toml` whose `data_dir` receives a backup for inspection.
const RESTORED_CONFIG_FILE: &str = "restored.toml";
const PRUNE_RETRY_INTERVAL: Duration = Duration::from_secs(5);

#[derive(Clone, Copy, Debug, PartialEq, Eq, clap::ValueEnum)]
pub enum HistoryFault {
    /// Every validator is wiped, each as soon as the one before reports that it has recovered
    WipeEach,
    /// One validator is wiped and restored from its backup
    Restore,
    /// A bit flips in a backup's history, which the next `backup create` must repair
    DamageBackup,
    /// After the last round, all validators prune half of the history. `wipe-each` and `restore` then recur
    Prune,
}

pub struct HistoryOperator<'a> {
    run: &'a Run,
    /// The record's ledger is complete through this height.
    exported_height: Height,
    /// Every backup must hold all heights through this one.
    backup_height: Height,
}

#[derive(Deserialize)]
struct PruneResult {
    pruned_heights: u64,
}

impl<'a> HistoryOperator<'a> {
    pub fn new(run: &'a Run) -> Self {
        Self { run, exported_height: Height(0), backup_height: Height(0) }
    }

    /// Waits for recovery, adds the new heights to the record, and updates each validator's backup.
    pub async fn back_up_history(&mut self, injector: &mut Injector<'_>) -> anyhow::Result<()> {
        injector.wait_for_recovery().await?;
        let height = self.run.get_saved_height();
        for validator in self.run.list_honest_validators() {
            read_balances(self.run, validator, height).await?;
        }
        self.extend_ledger(height).await?;
        let backups = self.run.list_honest_validators().into_iter().map(async |validator| {
            let config = format_config_option(validator, CONFIG_FILE);
            self.retry_command(&format!("backup create {config} --output backup-{validator}")).await
        });
        try_join_all(backups).await?;
        self.backup_height = height;
        Ok(())
    }

    pub async fn inject_fault(
        &mut self,
        fault: HistoryFault,
        injector: &mut Injector<'_>,
        rng: &mut Rng,
    ) -> anyhow::Result<()> {
        if matches!(fault, HistoryFault::WipeEach | HistoryFault::Restore) {
            injector.require_fault_budget(fault)?;
        }
        let mut validators = self.run.list_honest_validators();
        validators.shuffle(rng);
        let first = validators[0];
        tracing::info!("injecting {fault:?}, starting with validator {first}");
        self.run.add_fault("History", fault);
        match fault {
            HistoryFault::WipeEach => {
                for validator in validators {
                    wipe_validator(injector, validator).await?;
                    injector.start_validators(&[validator])?;
                    injector.wait_for_recovery().await?;
                }
            }
            HistoryFault::Restore => {
                injector.hold_state(injector.fault_duration).await?;
                wipe_validator(injector, first).await?;
                self.restore_backup(first, CONFIG_FILE).await?;
                injector.start_validators(&[first])?;
            }
            HistoryFault::DamageBackup => {
                let paths =
                    list_files(&self.run.directory.0.join(format!("backup-{first}/history")))?;
                let path = paths.choose(rng).context("the backup has no history")?;
                let mut bytes = fs::read(path)?;
                let offset = rng.random_range(0..bytes.len().max(1));
                *bytes.get_mut(offset).context("the backup has an empty history file")? ^= 1;
                fs::write(path, bytes)?;
                tracing::info!("{}: bit flipped at {offset}", path.display());
            }
            HistoryFault::Prune => self.prune_history().await?,
        }
        Ok(())
    }

    /// Records the ledger, and what each validator and each backup holds of it.
    pub async fn record_final_history(&mut self) -> anyhow::Result<()> {
        let run = self.run;
        tracing::info!("reading the history of each validator and backup");
        let (saved_height, mut highest) = (run.get_saved_height(), Height(0));
        for validator in run.list_honest_validators() {
            let balances = read_balances(run, validator, saved_height).await?;
            highest = highest.max(balances.height);
            run.record.lock().final_balances.push(balances);
        }
        run.record_failure(self.extend_ledger(highest)).await;
        let pruning = run.record.lock().pruning;
        let first_height = pruning.map_or(Height(0), |pruning| pruning.last_height).next();
        for validator in run.list_honest_validators() {
            let heights = first_height..=saved_height;
            let entries = self.read_entries(validator, CONFIG_FILE, &heights).await;
            self.add_copy(format!("validator {validator}"), heights, entries);

            let heights = Height(1)..=self.backup_height;
            let entries = self.read_backup(validator, &heights).await;
            self.add_copy(format!("the backup of validator {validator}"), heights, entries);

            let options = format!(
                "--validator {validator} --account {validator} --from-height {first_height}"
            );
            run.record_failure(read_statement(run, &options)).await;
        }
        Ok(())
    }

    /// Waits for the first height that a validator may prune, which is `MAX_EXPIRY_MS` below an
    /// aggregated snapshot.
    async fn prune_history(&self) -> anyhow::Result<()> {
        let last_height = Height(self.exported_height.0.div_ceil(2));
        let archive =
            self.export_archive(ValidatorIndex(0), CONFIG_FILE, &(Height(1)..=last_height)).await?;
        let mut pruning =
            Pruning { start_ms: self.run.get_time_ms(), last_height, pruned_height_count: 0 };
        self.run.record.lock().pruning = Some(pruning);
        pruning.pruned_height_count = last_height.0;
        for validator in self.run.list_honest_validators() {
            let config = format_config_option(validator, CONFIG_FILE);
            let arguments = format!("history prune {config} --archive {archive} --min-age-days=0");
            let prune = async {
                loop {
                    match parse_result(self.run_command(&arguments).await?)? {
                        PruneResult { pruned_heights: 0 } => sleep(PRUNE_RETRY_INTERVAL).await,
                        PruneResult { pruned_heights } => return anyhow::Ok(pruned_heights),
                    }
                }
            };
            let result =
                timeout(Duration::from_millis(MAX_EXPIRY_MS) + self.run.timeout, prune).await;
            let pruned_heights =
                result.with_context(|| format!("validator {validator} prunes no height"))??;
            tracing::info!(
                "validator {validator} pruned {pruned_heights} of {last_height} heights"
            );
            pruning.pruned_height_count = pruning.pruned_height_count.min(pruned_heights);
        }
        self.run.record.lock().pruning = Some(pruning);
        Ok(fs::remove_file(self.run.directory.0.join(archive))?)
    }

    async fn extend_ledger(&mut self, height: Height) -> anyhow::Result<()> {
        if height > self.exported_height {
            read_balances(self.run, ValidatorIndex(0), height).await?;
            let heights = self.exported_height.next()..=height;
            let entries = self.read_entries(ValidatorIndex(0), CONFIG_FILE, &heights).await?;
            self.run.record.lock().ledger.extend(entries);
            self.exported_height = height;
        }
        Ok(())
    }

    async fn read_backup(
        &self,
        validator: ValidatorIndex,
        heights: &RangeInclusive<Height>,
    ) -> anyhow::Result<Vec<LedgerEntry>> {
        let get_path = |name| self.run.directory.get_member_path(validator.0, name);
        let mut config: toml::Table = toml::from_slice(&fs::read(get_path(CONFIG_FILE))?)?;
        config.insert("data_dir".to_owned(), "restored".into());
        fs::write(get_path(RESTORED_CONFIG_FILE), config.to_string())?;
        self.restore_backup(validator, RESTORED_CONFIG_FILE).await?;
        self.read_entries(validator, RESTORED_CONFIG_FILE, heights).await
    }

    async fn restore_backup(
        &self,
        validator: ValidatorIndex,
        config_file: &str,
    ) -> anyhow::Result<()> {
        let config = format_config_option(validator, config_file);
        self.run_command(&format!("backup restore {config} --backup backup-{validator}"))
            .await
            .map(drop)
    }

    /// The transfers at `heights`, from an archive that is verified against the genesis root.
    async fn read_entries(
        &self,
        validator: ValidatorIndex,
        config_file: &str,
        heights: &RangeInclusive<Height>,
    ) -> anyhow::Result<Vec<LedgerEntry>> {
        let archive = self.export_archive(validator, config_file, heights).await?;
        let replay_option = if *heights.start() > Height(1) { " --no-replay" } else { "" };
        let arguments = format!(
            "history verify --genesis-root {} --genesis-file genesis.json --archive {archive} \
             --transfers transfers.csv{replay_option}",
            self.run.manifest.genesis_root
        );
        let result = self.run_command(&arguments).await;
        fs::remove_file(self.run.directory.0.join(archive))?;
        result.and_then(|_| read_csv(&self.run.directory.0.join("transfers.csv")))
    }

    /// Returns the archive's name.
    async fn export_archive(
        &self,
        validator: ValidatorIndex,
        config_file: &str,
        heights: &RangeInclusive<Height>,
    ) -> anyhow::Result<String> {
        let (first, last) = (heights.start(), heights.end());
        let (config, archive) =
            (format_config_option(validator, config_file), format!("{first}-{last}.archive"));
        let arguments = format!(
            "history export {config} --from-height {first} --to-height {last} --output {archive}"
        );
        // A running validator may still be fetching a height. A restored backup cannot gain one.
        match config_file {
            CONFIG_FILE => self.retry_command(&arguments).await?,
            _ => self.run_command(&arguments).await?,
        };
        Ok(archive)
    }

    fn add_copy(
        &self,
        source: String,
        heights: RangeInclusive<Height>,
        entries: anyhow::Result<Vec<LedgerEntry>>,
    ) {
        let entries = entries.map_err(|error| format!("{error:#}"));
        self.run.record.lock().history_copies.push(HistoryCopy { source, heights, entries });
    }

    async fn run_command(&self, arguments: &str) -> anyhow::Result<String> {
        self.run.binary.run_command(&self.run.directory.0, arguments).await
    }

    async fn retry_command(&self, arguments: &str) -> anyhow::Result<String> {
        let start = Instant::now();
        let mut result = self.run_command(arguments).await;
        if let Err(error) = &result {
            tracing::warn!("retrying: {error:#}");
        }
        while result.is_err() && start.elapsed() < self.run.timeout {
            sleep(POLL_INTERVAL).await;
            result = self.run_command(arguments).await;
        }
        result
    }
}

async fn wipe_validator(
    injector: &mut Injector<'_>,
    validator: ValidatorIndex,
) -> anyhow::Result<()> {
    injector.kill_validators(&[validator]).await?;
    Ok(fs::remove_dir_all(&injector.entries[validator.as_usize()].data_dir)?)
}

fn format_config_option(validator: ValidatorIndex, config_file: &str) -> String {
    format!("--config validator-{validator}/{config_file}")
}
