//! `history verify`: checks archives offline, trusting only the genesis root.

use std::collections::BTreeMap;
use std::path::PathBuf;

use anyhow::{Context, anyhow, bail, ensure};
use indicatif::ProgressBar;
use itertools::Itertools;
use serde::Serialize;
use silverbrook_api::create_csv_writer;
use silverbrook_audit::{HistoryError, HistoryVerifier, RuleViolation};
use silverbrook_cli_support::genesis_directory::ACCOUNTS_FILE;
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_state::State;
use silverbrook_storage as storage;
use silverbrook_types::{
    Digest, EpochHistory, FinalityHeader, FinalizedBatch, GenesisDescriptor, GenesisRoot, Height,
    StateRoot, decode_accounts_file,
};

use super::dump_history::TransferRow;
use crate::error::{InputContext, InputError, ensure_input};
use crate::files::{OutputFile, print_json, read_file, read_json};
use crate::repeated_keys::{KeyLog, RepeatedKey};

const KEY_LOG_ERROR: &str = "cannot use temporary files for the keys; set TMPDIR to a larger disk";

#[derive(clap::Args)]
pub struct Arguments {
    /// The only trusted input
    #[arg(long, value_name = "HEX")]
    genesis_root: GenesisRoot,
    /// The genesis descriptor, in JSON
    #[arg(long, value_name = "FILE")]
    genesis_file: PathBuf,
    /// The genesis accounts [default: accounts.bin beside --genesis-file]
    #[arg(long, value_name = "FILE")]
    genesis_accounts: Option<PathBuf>,
    /// Repeat it for consecutive archives, oldest first. A replay needs all from height 1
    #[arg(long, value_name = "FILE|DIR", required = true)]
    archive: Vec<PathBuf>,
    /// Also write the archives' transfers to this file
    #[arg(long, value_name = "CSV")]
    transfers: Option<PathBuf>,
    /// Check no outcome and no state root. It needs neither the genesis accounts nor height 1
    #[arg(long, conflicts_with = "genesis_accounts")]
    no_replay: bool,
    /// Only count the idempotency keys and request ids that took effect twice, and the ignored row guards, instead of failing
    #[arg(long)]
    allow_repeated_keys: bool,
}

#[derive(Default, Serialize)]
struct Report {
    first_height: Option<Height>,
    last_height: Option<Height>,
    operation_count: u64,
    bytes: u64,
    /// Of the last height, for comparison with an audit.
    header_digest: Option<Digest>,
    /// Whether every outcome and state root was recomputed.
    replayed: bool,
    /// Of the last height, if replayed.
    state_root: Option<StateRoot>,
    /// Present with `--allow-repeated-keys`.
    #[serde(skip_serializing_if = "Option::is_none")]
    repeated_key_count: Option<u64>,
}

impl Arguments {
    pub fn run(self) -> anyhow::Result<()> {
        let descriptor: GenesisDescriptor = read_json(&self.genesis_file)?;
        let epochs =
            EpochHistory::new(descriptor).with_input_context(self.genesis_file.display())?;
        ensure_input!(
            epochs.genesis_root() == self.genesis_root,
            "{} has the genesis root {}, but --genesis-root is {}",
            self.genesis_file.display(),
            epochs.genesis_root(),
            self.genesis_root
        );
        let create_output =
            |path| OutputFile::create(path, has_header("height,index,timestamp_ms,member,"));
        let output = self.transfers.as_deref().map(create_output).transpose()?;
        let mut writer =
            output.map(|output| create_csv_writer().has_headers(true).from_writer(output));
        let (mut verifier, progress) = (None, ProgressBar::new_spinner());
        let archives = self.archive.iter().map(|path| storage::list_archives(path, &epochs));
        let archives: Vec<_> = archives.flatten_ok().try_collect()?;
        // Each archive is a hash chain, so overlapping ones agree if they do at each one's last height.
        let mut last_digests =
            BTreeMap::from_iter(archives.iter().map(|(_, heights)| (heights.end.previous(), None)));
        let (mut report, mut key_log) = (Report::default(), KeyLog::new().context(KEY_LOG_ERROR)?);
        let mut verify_batch = |batch: &FinalizedBatch| -> anyhow::Result<()> {
            let height = batch.header().height;
            if let Some(known_digest) = last_digests.get_mut(&height) {
                let digest = batch.header().compute_digest();
                ensure!(
                    *known_digest.get_or_insert(digest) == digest,
                    "two archives have different certified headers at height {height}"
                );
            }
            if (report.first_height..=report.last_height).contains(&Some(height)) {
                return Ok(());
            }
            let current = match verifier.take() {
                Some(current) => current,
                None if self.allow_repeated_keys => {
                    self.create_verifier(&epochs, height)?.allow_unchecked_keys()
                }
                None => self.create_verifier(&epochs, height)?,
            };
            check_adjacent(&current, height)?;
            verifier = Some(current.verify_batch(batch).map_err(explain_violation)?);
            key_log.append_batch(batch).context(KEY_LOG_ERROR)?;
            report.first_height.get_or_insert(height);
            report.last_height = Some(height);
            report.operation_count += batch.outcomes.len() as u64;
            progress.set_message(format!("verified height {height}"));
            let Some(writer) = &mut writer else { return Ok(()) };
            let mut rows = storage::list_user_transfers(batch).map(TransferRow::from);
            rows.try_for_each(|row| writer.serialize(row)).context("cannot write --transfers")
        };

        for (path, _) in &archives {
            let mut result = Ok(());
            let summary = storage::verify_archive(path, &epochs, |batch| {
                if result.is_ok() {
                    result = verify_batch(batch);
                }
            });
            result?;
            report.bytes += summary?.bytes;
        }
        progress.finish_and_clear();
        let unchecked_count = verifier.as_ref().map_or(0, HistoryVerifier::count_unchecked_keys);
        report.repeated_key_count =
            self.check_repeated_keys(key_log)?.map(|count| count + unchecked_count);
        if let Some(writer) = writer {
            let output = writer.into_inner().map_err(|error| error.into_error());
            output.context("cannot write --transfers")?.commit()?;
        }
        let verifier = verifier.context("the archives hold no batch")?;
        report.header_digest = verifier.get_last_header().map(FinalityHeader::compute_digest);
        report.state_root = verifier.get_replayed_root();
        report.replayed = report.state_root.is_some();
        print_json(&report)
    }

    /// Returns the number of repeats, if they are allowed.
    fn check_repeated_keys(&self, key_log: KeyLog) -> anyhow::Result<Option<u64>> {
        let (repeat_count, earliest) = key_log.find_repeats().context(KEY_LOG_ERROR)?;
        if let Some(RepeatedKey { height, index, member, first_height }) = earliest {
            let message = format!(
                "operation {index} at height {height} repeats an idempotency key or request id that \
                 member {member} used at height {first_height}; repeats in all: {repeat_count}"
            );
            if !self.allow_repeated_keys {
                bail!("{message}; all other checks passed, and --allow-repeated-keys accepts this");
            }
            tracing::warn!("{message}");
        }
        Ok(self.allow_repeated_keys.then_some(repeat_count))
    }

    fn create_verifier(
        &self,
        epochs: &EpochHistory,
        first_height: Height,
    ) -> Result<HistoryVerifier, InputError> {
        if self.no_replay {
            return Ok(HistoryVerifier::without_replay(epochs.clone()));
        }
        let default_path = self.genesis_file.with_file_name(ACCOUNTS_FILE);
        let path = self.genesis_accounts.as_ref().unwrap_or(&default_path);
        let alternative = "--no-replay makes only the other checks";
        ensure_input!(
            first_height == Height(1),
            "a replay needs an --archive for every height below {first_height}; {alternative}"
        );
        ensure_input!(
            path.exists(),
            "a replay needs the genesis accounts in {}; {alternative}",
            path.display()
        );
        let accounts =
            decode_accounts_file(&read_file(path)?).with_input_context(path.display())?;
        let state = State::new(accounts, epochs.genesis().get_quotas())
            .with_input_context(path.display())?;
        HistoryVerifier::with_replay(epochs.clone(), state).ok_or_else(|| {
            InputError(format!("{} holds the accounts of another genesis", path.display()))
        })
    }
}

fn explain_violation(error: HistoryError) -> anyhow::Error {
    match error.violation {
        RuleViolation::UncheckedKey(_) => anyhow!(
            "{error}, so it may have paid twice. If validators of an earlier release certified that \
             height, they are not at fault, and --allow-repeated-keys accepts this"
        ),
        _ => error.into(),
    }
}

/// Archives with a gap, or out of order, are the caller's mistake and no fault of the ledger.
fn check_adjacent(verifier: &HistoryVerifier, height: Height) -> Result<(), InputError> {
    let Some(parent) = verifier.get_last_header() else { return Ok(()) };
    ensure_input!(
        height.0.checked_sub(1) == Some(parent.height.0),
        "an --archive starts at height {height}, but the one before it ends at height {}",
        parent.height
    );
    Ok(())
}
