//! The journals that `submit` wrote in release 1. The ledger does not show which of its payments
//! formed a run, so each journal that concerns a file enters the index as one.

use std::collections::{BTreeSet, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_client::{find_fork_height, get_unix_time_ms};
use silverbrook_runs::{Ledger, LedgerTime, PaymentRow, SavedCall};
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{
    Digest, FormatVersion, Height, Operation, Outcome, SignedRequest, Transfer, encode,
};

use crate::error::{InputContext, ensure_input};
use crate::files::{read_file, write_file};
use crate::paying::PaymentContext;

const SUBJECT_FILE: &str = "subject";
const ENTRY_PREFIX: &str = "request-";

pub struct JournalReader<'a> {
    pub context: &'a PaymentContext,
    pub rows: &'a [PaymentRow],
    pub timeout: Duration,
    pub is_dry_run: bool,
    pub is_repeat: bool,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct JournalEntry {
    request: SignedRequest,
    result: Option<SavedResult>,
}

#[derive(BorshSerialize, BorshDeserialize)]
struct SavedResult {
    height: Height,
    first_index: u32,
    outcomes: Vec<Outcome>,
    latency_us: u64,
}

impl JournalReader<'_> {
    /// Reads `own_journal` and every journal that `registry` names.
    pub async fn read_journals(
        &self,
        own_journal: Option<PathBuf>,
        registry: &Path,
    ) -> anyhow::Result<()> {
        let mut directories = Vec::from_iter(own_journal);
        for entry in
            registry.exists().then(|| registry.read_dir()).transpose()?.into_iter().flatten()
        {
            directories.push(read_text(&entry?.path())?.into());
        }
        let directories = directories.iter().filter(|path| path.join(SUBJECT_FILE).exists());
        let directories: BTreeSet<_> = directories.map(|path| path.canonicalize()).try_collect()?;
        if directories.is_empty() && !registry.exists() {
            return Ok(());
        }
        let ledger = &self.context.ledger;
        let root = ledger.client().committee().genesis_root();
        let owner = format!("genesis {root}\nmember {}\n", ledger.member());
        let own_subject = format!("version 1\n{owner}transfers {}\n", self.compute_rows_digest());
        let mut has_own_journal = false;
        let credits: HashSet<_> =
            self.rows.iter().map(|row| (row.transfer.to, row.transfer.amount)).collect();
        for directory in directories {
            let subject_path = directory.join(SUBJECT_FILE);
            let subject = read_text(&subject_path)?;
            FormatVersion::check_first_line(&subject, "version ")
                .with_input_context(subject_path.display())?;
            if subject.contains(&owner) {
                has_own_journal |= subject == own_subject;
                let entries = read_entries(&directory)?;
                let is_in_file =
                    |transfer: Transfer| credits.contains(&(transfer.to, transfer.amount));
                if entries.iter().flat_map(JournalEntry::iterate_transfers).any(is_in_file) {
                    self.import_journal(&directory, entries).await?;
                }
            }
        }
        let registration =
            registry.join(Digest::compute("submit subject", &own_subject).to_string());
        ensure_input!(
            has_own_journal || self.is_repeat || !registration.exists(),
            "release 1 submitted the same rows with the journal {}, which is missing. Give it as \
             --journal; or, to pay the rows again, give --repeat",
            read_text(&registration)?
        );
        Ok(())
    }

    async fn import_journal(
        &self,
        directory: &Path,
        entries: Vec<JournalEntry>,
    ) -> anyhow::Result<()> {
        let mut requests = Vec::new();
        for (index, mut entry) in entries.into_iter().enumerate() {
            if entry.result.is_none() {
                let path = get_entry_path(directory, index);
                self.resolve_entry(&path, &mut entry).await.with_context(|| {
                    format!("the request in {} may have paid rows of this file", path.display())
                })?;
            }
            let (request, transfers) =
                (&entry.request.request, entry.iterate_transfers().collect());
            if let Some(SavedResult { height, first_index, outcomes, .. }) = entry.result {
                // A journal has no timestamp, and the expiry is at most a minute after it.
                let time = LedgerTime { height, timestamp_ms: request.expiry_ms };
                let request_id = request.key.id;
                requests.push((SavedCall { time, first_index, request_id, outcomes }, transfers));
            }
        }
        // A restart may have discarded the later results. The index reads any that it kept from the ledger.
        let client = self.context.ledger.client();
        client.refresh_epochs().await;
        let fork_height = find_fork_height(client.epochs(), None);
        requests.retain(|(call, _)| fork_height.is_none_or(|height| call.time.height <= height));
        Ok(self.context.index.import_journal(&requests)?)
    }

    async fn resolve_entry(&self, path: &Path, entry: &mut JournalEntry) -> anyhow::Result<()> {
        ensure!(
            !self.is_dry_run || entry.request.request.expiry_ms < get_unix_time_ms(),
            "a dry run cannot resolve it before it expires"
        );
        let client = self.context.ledger.client();
        let resolution = client.resolve_request(entry.request.clone().into(), self.timeout);
        let Some(receipt) = resolution.await? else { return Ok(()) };
        entry.result = Some(SavedResult {
            height: receipt.header().height,
            first_index: receipt.first_index(),
            outcomes: receipt.outcomes().to_vec(),
            latency_us: 0,
        });
        write_file(path, encode(&(entry.compute_checksum(), &*entry)))
    }

    /// The digest by which release 1 recognized these rows.
    fn compute_rows_digest(&self) -> Digest {
        let mut requests = Vec::<Vec<Operation>>::new();
        for group in self.rows.split_inclusive(|row| !row.transfer.linked) {
            let operations = group.iter().map(|row| {
                let reference = row.reference.to_string().parse().unwrap_or_default();
                Operation::Transfer(Transfer { reference, ..row.transfer })
            });
            match requests.last_mut() {
                Some(request) if request.len() + group.len() <= MAX_REQUEST_OPERATIONS => {
                    request.extend(operations);
                }
                _ => requests.push(operations.collect()),
            }
        }
        Digest::compute("submit journal", &requests)
    }
}

impl JournalEntry {
    fn iterate_transfers(&self) -> impl Iterator<Item = Transfer> {
        self.request.request.operations.iter().filter_map(Operation::get_debit).copied()
    }

    fn compute_checksum(&self) -> Digest {
        Digest::compute("submit journal entry", self)
    }
}

/// Release 1 wrote the entries in order, the first right after the subject, so a gap is damage.
fn read_entries(directory: &Path) -> anyhow::Result<Vec<JournalEntry>> {
    let names: Vec<_> = directory.read_dir()?.map_ok(|entry| entry.file_name()).try_collect()?;
    let count =
        names.iter().filter(|name| name.to_string_lossy().starts_with(ENTRY_PREFIX)).count();
    let read_entry = |index| {
        let path = get_entry_path(directory, index);
        let stored = read_file(&path).ok().and_then(|bytes| borsh::from_slice(&bytes).ok());
        let stored = stored.filter(|(checksum, entry): &(Digest, JournalEntry)| {
            *checksum == entry.compute_checksum()
        });
        stored.map(|(_, entry)| entry).with_context(|| {
            format!(
                "{} is missing or damaged, so its rows may be paid. Restore it from a backup, or \
                 check a statement and delete that journal",
                path.display()
            )
        })
    };
    (0..count.max(1)).map(read_entry).collect()
}

fn get_entry_path(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("{ENTRY_PREFIX}{index:06}"))
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    Ok(String::from_utf8_lossy(&read_file(path)?).into_owned())
}
