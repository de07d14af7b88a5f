//! `history verify`: checks archives offline, trusting only the genesis root.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::mpsc::{SyncSender, sync_channel};
use std::time::{Duration, Instant};

use anyhow::{Context, anyhow, bail, ensure};
use indicatif::ProgressBar;
use itertools::Itertools;
use serde::Serialize;
use silverbrook_api::create_csv_writer;
use silverbrook_audit::{HistoryError, HistoryVerifier, RuleViolation};
use silverbrook_cli_support::genesis_directory::ACCOUNTS_FILE;
use silverbrook_cli_support::output_guard::has_header;
use silverbrook_runs::{KeyLog, LogPosition, Repeats};
use silverbrook_state::State;
use silverbrook_storage as storage;
use silverbrook_types::{
    Digest, EpochHistory, FinalityHeader, FinalizedBatch, GenesisDescriptor, GenesisRoot, Height,
    StateRoot, decode_accounts_file,
};

use super::dump_history::TransferRow;
use crate::error::{InputContext, InputError, ensure_input};
use crate::files::{OutputFile, print_json, read_file, read_json};
use crate::verification_state::{Checkpoint, StateDirectory};

const KEY_LOG_ERROR: &str = "cannot use the files of the keys, in --state-dir or else TMPDIR";
const OTHER_HISTORY: &str = "the archives contradict the header in --state-dir. If a restart of the \
                             ledger has discarded that height, verify again with an empty --state-dir";
const SAVE_INTERVAL: Duration = Duration::from_secs(30);
/// The heights that are checked at the same time.
const GROUP_HEIGHTS: usize = 64;
const DAY_MS: u64 = 24 * 3_600_000;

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
    /// A key counts as repeated if it took effect at most this long before. The default checks the whole history. The keys of up to twice this period take 38 bytes each on disk
    #[arg(long, value_name = "DAYS", default_value_t = u16::MAX)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    key_retention_days: u16,
    /// Save the progress here every 30 s, and continue from it. The heights before it are not read again, so keep it where only you can write
    #[arg(long, value_name = "DIR", conflicts_with_all = ["no_replay", "transfers"])]
    state_dir: Option<PathBuf>,
}

#[derive(Default, Serialize)]
struct Report {
    first_height: Option<Height>,
    last_height: Option<Height>,
    /// The height through which an earlier run has verified.
    #[serde(skip_serializing_if = "Option::is_none")]
    resumed_height: Option<Height>,
    operation_count: u64,
    /// Of the archives that this run has read.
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

struct Verification<'a> {
    arguments: &'a Arguments,
    epochs: &'a EpochHistory,
    state: Option<StateDirectory>,
    /// `None` before the first batch.
    verifier: Option<HistoryVerifier>,
    key_log: KeyLog,
    /// Those that `verifier` has not counted.
    earlier_unchecked_count: u64,
    /// Each archive is a hash chain, so overlapping ones agree if they do at each one's last height.
    last_digests: BTreeMap<Height, Option<Digest>>,
    /// The last height of each archive that is not yet read to its end, in the order of reading.
    unread_heights: VecDeque<Height>,
    writer: Option<csv::Writer<OutputFile>>,
    report: Report,
    save_at: Instant,
    progress: ProgressBar,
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
        let state =
            self.state_dir.as_ref().map(|path| StateDirectory::open(path, self.genesis_root));
        let (state, temporary) = (state.transpose()?, tempfile::tempdir().context(KEY_LOG_ERROR)?);
        let create_output =
            |path| OutputFile::create(path, has_header("height,index,timestamp_ms,member,"));
        let output = self.transfers.as_deref().map(create_output).transpose()?;
        let writer = output.map(|output| create_csv_writer().has_headers(true).from_writer(output));
        let mut archives = storage::list_archive_series(&self.archive, &epochs)?;
        let mut run = Verification::start(&self, &epochs, state, temporary.path())?;
        run.writer = writer;
        let first_height = run.report.resumed_height.unwrap_or_default();
        archives.retain(|(_, heights)| heights.end > first_height);
        ensure_input!(
            run.report.resumed_height.is_none() || !archives.is_empty(),
            "no --archive reaches height {first_height}, at which --state-dir ends. If a restart of \
             the ledger has discarded that height, verify again with an empty --state-dir"
        );
        for (_, heights) in &archives {
            run.last_digests.entry(heights.end.previous()).or_default();
            run.unread_heights.push_back(heights.end.previous());
        }

        let (sender, groups) = sync_channel(1);
        std::thread::scope(|scope| {
            let reader = scope.spawn(|| read_groups(&archives, &epochs, first_height, sender));
            groups.into_iter().try_for_each(|group| run.verify_group(&group))?;
            // The heights before a damaged archive need not be verified again.
            run.save_progress()?;
            run.report.bytes =
                reader.join().map_err(|_| anyhow!("the reader of the archives panicked"))??;
            anyhow::Ok(())
        })?;
        print_json(&run.finish()?)
    }

    fn configure_verifier(&self, verifier: HistoryVerifier) -> HistoryVerifier {
        if self.allow_repeated_keys { verifier.allow_unchecked_keys() } else { verifier }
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

impl<'a> Verification<'a> {
    fn start(
        arguments: &'a Arguments,
        epochs: &'a EpochHistory,
        state: Option<StateDirectory>,
        temporary_directory: &Path,
    ) -> anyhow::Result<Self> {
        let retention_ms = u64::from(arguments.key_retention_days) * DAY_MS;
        let (mut report, mut position) = (Report::default(), LogPosition::new(retention_ms));
        let (mut verifier, mut last_digests, mut earlier_unchecked_count) =
            (None, BTreeMap::new(), 0);
        if let Some(checkpoint) =
            state.as_ref().map(StateDirectory::read_checkpoint).transpose()?.flatten()
        {
            ensure_input!(
                checkpoint.keys.retention_ms == retention_ms,
                "--state-dir was written with --key-retention-days {}",
                checkpoint.keys.retention_ms / DAY_MS
            );
            (position, earlier_unchecked_count) = (checkpoint.keys, checkpoint.unchecked_key_count);
            ensure!(
                earlier_unchecked_count == 0 || arguments.allow_repeated_keys,
                "the heights in --state-dir have passed only with --allow-repeated-keys"
            );
            epochs.append_trusted_seals(&checkpoint.seals).context(OTHER_HISTORY)?;
            let resumed = HistoryVerifier::from_checkpoint(epochs.clone(), checkpoint.replay);
            let resumed = resumed.context("--state-dir is damaged; give an empty one")?;
            let header = resumed.get_last_header().context("a checkpoint has a header")?;
            last_digests.insert(header.height, Some(header.compute_digest()));
            report = Report {
                first_height: Some(Height(1)),
                last_height: Some(header.height),
                resumed_height: Some(header.height),
                operation_count: checkpoint.operation_count,
                ..report
            };
            verifier = Some(arguments.configure_verifier(resumed));
        }
        let directory = state.as_ref().map_or(temporary_directory, |state| &state.path);
        let key_log = KeyLog::open(directory, position).context(KEY_LOG_ERROR)?;
        Ok(Self {
            arguments,
            epochs,
            state,
            verifier,
            key_log,
            earlier_unchecked_count,
            last_digests,
            unread_heights: VecDeque::new(),
            writer: None,
            report,
            save_at: Instant::now() + SAVE_INTERVAL,
            progress: ProgressBar::new_spinner(),
        })
    }

    /// `group` has consecutive heights, of which the first ones may be verified already.
    fn verify_group(&mut self, group: &[FinalizedBatch]) -> anyhow::Result<()> {
        group.iter().try_for_each(|finalized| self.compare_header(finalized.header()))?;
        if group.last().map(|last| &last.header().height) == self.unread_heights.front() {
            self.unread_heights.pop_front();
        }
        let verified = self.report.first_height..=self.report.last_height;
        let batches =
            group.iter().filter(|it| !verified.contains(&Some(it.header().height))).collect_vec();
        let (Some(first), Some(last)) = (batches.first(), batches.last()) else { return Ok(()) };
        let (first_height, last_height) = (first.header().height, last.header().height);
        let verifier = match self.verifier.take() {
            Some(verifier) => verifier,
            None => self
                .arguments
                .configure_verifier(self.arguments.create_verifier(self.epochs, first_height)?),
        };
        check_adjacent(&verifier, first_height)?;
        let (verified, logged) = rayon::join(
            || verifier.verify_batches(&batches),
            || self.key_log.append_batches(&batches),
        );
        self.verifier = Some(verified.map_err(|error| match error.violation {
            RuleViolation::Parent(height) if Some(height) == self.report.resumed_height => {
                anyhow!(OTHER_HISTORY)
            }
            _ => explain_violation(error),
        })?);
        logged.context(KEY_LOG_ERROR)?;
        self.report.first_height.get_or_insert(first_height);
        self.report.last_height = Some(last_height);
        self.report.operation_count +=
            batches.iter().map(|it| it.outcomes.len() as u64).sum::<u64>();
        self.progress.set_message(format!("verified height {last_height}"));
        if let Some(writer) = &mut self.writer {
            let mut records = batches.iter().flat_map(|it| storage::list_user_transfers(it));
            records
                .try_for_each(|it| writer.serialize(TransferRow::from(it)))
                .context("cannot write --transfers")?;
        }
        if self.save_at <= Instant::now() { self.save_progress() } else { Ok(()) }
    }

    fn compare_header(&mut self, header: &FinalityHeader) -> anyhow::Result<()> {
        let Some(known_digest) = self.last_digests.get_mut(&header.height) else { return Ok(()) };
        let (height, digest) = (header.height, header.compute_digest());
        if *known_digest.get_or_insert(digest) != digest {
            ensure!(Some(height) != self.report.resumed_height, OTHER_HISTORY);
            bail!("two archives have different certified headers at height {height}");
        }
        Ok(())
    }

    fn count_unchecked_keys(&self) -> u64 {
        self.earlier_unchecked_count
            + self.verifier.as_ref().map_or(0, HistoryVerifier::count_unchecked_keys)
    }

    fn save_progress(&mut self) -> anyhow::Result<()> {
        self.save_at = Instant::now() + SAVE_INTERVAL;
        // A resumed run would skip an overlapping archive that ends below the checkpoint.
        let last_height = self.report.last_height.unwrap_or_default();
        if self.state.is_some() && self.unread_heights.iter().any(|&height| height < last_height) {
            return Ok(());
        }
        if let Some(state) = &self.state
            && let Some(replay) =
                self.verifier.as_ref().and_then(HistoryVerifier::create_checkpoint)
        {
            state.write_checkpoint(&Checkpoint {
                replay,
                seals: self.epochs.get_chain_to(self.epochs.get_epoch_at(last_height).epoch()).0,
                keys: self.key_log.sync_files().context(KEY_LOG_ERROR)?,
                operation_count: self.report.operation_count,
                unchecked_key_count: self.count_unchecked_keys(),
            })?;
        }
        self.key_log.remove_expired().context(KEY_LOG_ERROR)
    }

    fn finish(mut self) -> anyhow::Result<Report> {
        self.progress.finish_and_clear();
        let Repeats { count, earliest } = self.key_log.find_repeats().context(KEY_LOG_ERROR)?;
        if let Some(earliest) = earliest {
            let message = format!("{earliest}; repeats in all: {count}");
            if !self.arguments.allow_repeated_keys {
                bail!("{message}; all other checks passed, and --allow-repeated-keys accepts this");
            }
            tracing::warn!("{message}");
        }
        let repeated_key_count =
            self.arguments.allow_repeated_keys.then(|| count + self.count_unchecked_keys());
        if let Some(writer) = self.writer {
            let output = writer.into_inner().map_err(|error| error.into_error());
            output.context("cannot write --transfers")?.commit()?;
        }
        let verifier = self.verifier.context("the archives hold no batch")?;
        let state_root = verifier.get_replayed_root();
        Ok(Report {
            header_digest: verifier.get_last_header().map(FinalityHeader::compute_digest),
            replayed: state_root.is_some(),
            state_root,
            repeated_key_count,
            ..self.report
        })
    }
}

/// Sends the certified batches from `first_height` on, until the receiver is dropped. Returns the size
/// of the archives that it has read.
fn read_groups(
    archives: &[(PathBuf, Range<Height>)],
    epochs: &EpochHistory,
    first_height: Height,
    groups: SyncSender<Vec<FinalizedBatch>>,
) -> anyhow::Result<u64> {
    let mut byte_count = 0;
    for (path, _) in archives {
        let mut reader = storage::ArchiveReader::open(path, epochs)?;
        reader.skip_below(first_height)?;
        for group in &reader.by_ref().chunks(GROUP_HEIGHTS) {
            let mut error = None;
            let group = group
                .map_while(|result| result.map_err(|cause| error = Some(cause)).ok())
                .collect();
            groups.send(group).map_err(|_| anyhow!("the verification has stopped"))?;
            error.map_or(Ok(()), Err)?;
        }
        byte_count += reader.count_read_bytes();
    }
    Ok(byte_count)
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
