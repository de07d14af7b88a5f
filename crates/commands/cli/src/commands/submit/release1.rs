//! The journals that `submit` wrote in release 1. Their rows have no keys on the ledger, so they
//! remain the only record that those rows are paid.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, ensure};
use borsh::{BorshDeserialize, BorshSerialize};
use itertools::Itertools;
use silverbrook_client::{Client, get_unix_time_ms};
use silverbrook_submitter::{Annotation, CallRecord, Run};
use silverbrook_types::{
    Digest, FormatVersion, Height, MemberIndex, Operation, Outcome, Reference, RequestId,
    SignedRequest, encode,
};

use super::payment::{
    Payment, Prefix, collect_payments, describe_first_run, get_prefix, split_into_requests,
};
use super::plan::EarlierRuns;
use crate::error::{InputContext, ensure_input};
use crate::files::{read_file, write_file};
use crate::table::transfers::PaymentRow;

const SUBJECT_FILE: &str = "subject";
const ENTRY_PREFIX: &str = "request-";

pub struct JournalReader<'a> {
    pub client: &'a Client,
    pub member: MemberIndex,
    pub payments: &'a [Payment],
    pub timeout: Duration,
    pub is_dry_run: bool,
    pub is_repeat: bool,
}

#[derive(Default)]
pub struct JournalRecords {
    pub runs: EarlierRuns,
    pub latencies_us: HashMap<RequestId, u64>,
    /// The run of these rows that release 1 left with a request in flight.
    pub interrupted_run: Option<Run>,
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
    ) -> anyhow::Result<JournalRecords> {
        let mut directories = Vec::from_iter(own_journal);
        for entry in
            registry.exists().then(|| registry.read_dir()).transpose()?.into_iter().flatten()
        {
            directories.push(read_text(&entry?.path())?.into());
        }
        let directories = directories.iter().filter(|path| path.join(SUBJECT_FILE).exists());
        let directories: BTreeSet<_> = directories.map(|path| path.canonicalize()).try_collect()?;
        let owner =
            format!("genesis {}\nmember {}\n", self.client.committee().genesis_root(), self.member);
        let own_subject = format!("version 1\n{owner}transfers {}\n", self.compute_rows_digest());
        let (mut records, mut has_own_journal) = (JournalRecords::default(), false);
        let prefixes = self.payments.iter().flat_map(|it| it.prefixes.iter().copied()).collect();
        for directory in directories {
            let subject_path = directory.join(SUBJECT_FILE);
            let subject = read_text(&subject_path)?;
            FormatVersion::check_first_line(&subject, "version ")
                .blame_input(subject_path.display())?;
            if subject.contains(&owner) {
                has_own_journal |= subject == own_subject;
                self.read_journal(&directory, subject == own_subject, &prefixes, &mut records)
                    .await?;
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
        Ok(records)
    }

    async fn read_journal(
        &self,
        directory: &Path,
        has_same_rows: bool,
        prefixes: &HashSet<Prefix>,
        records: &mut JournalRecords,
    ) -> anyhow::Result<()> {
        let mut entries = read_entries(directory)?;
        let operations = entries.iter().flat_map(|entry| &entry.request.request.operations);
        let payments =
            collect_payments(&operations.filter_map(convert_operation).collect_vec(), None);
        if !payments.iter().any(|payment| prefixes.contains(&get_prefix(payment.key))) {
            return Ok(());
        }
        let mut was_in_flight = false;
        for (index, entry) in entries.iter_mut().enumerate().filter(|(_, it)| it.result.is_none()) {
            let path = get_entry_path(directory, index);
            let resolved = self.resolve_entry(&path, entry).await;
            resolved.with_context(|| {
                format!("the request in {} may have paid rows of this file", path.display())
            })?;
            was_in_flight |= entry.result.is_some();
        }
        let mut run =
            describe_first_run(if has_same_rows { self.payments } else { &payments }, None);
        let heights = entries.iter().map(|entry| Some(entry.result.as_ref()?.height));
        if was_in_flight
            || payments.len() < run.call_count as usize
            || heights.clone().contains(&None)
        {
            // It may have been a repeat, so it is finished without regard to earlier runs.
            run.repeat_height = heights.flatten().min();
        }
        records.interrupted_run =
            records.interrupted_run.or((has_same_rows && was_in_flight).then_some(run));
        for (entry, request) in entries.iter().zip(split_into_requests(&payments)) {
            records.insert_entry(entry, &request, run);
        }
        Ok(())
    }

    async fn resolve_entry(&self, path: &Path, entry: &mut JournalEntry) -> anyhow::Result<()> {
        ensure!(
            !self.is_dry_run || entry.request.request.expiry_ms < get_unix_time_ms(),
            "a dry run cannot resolve it before it expires"
        );
        let resolution = self.client.resolve_request(entry.request.clone().into(), self.timeout);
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
        let requests = split_into_requests(self.payments).into_iter().map(|request| {
            request.iter().flat_map(|payment| &payment.call.operations).copied().collect_vec()
        });
        Digest::compute("submit journal", &requests.collect_vec())
    }
}

impl JournalRecords {
    fn insert_entry(&mut self, entry: &JournalEntry, payments: &[&Payment], run: Run) {
        let Some(result) = &entry.result else { return };
        let request_id = entry.request.request.key.id;
        self.latencies_us.insert(request_id, result.latency_us);
        for payment in payments {
            let offset = payment.rows.start - payments[0].rows.start;
            let record = CallRecord {
                height: result.height,
                timestamp_ms: 0,
                request_id,
                first_index: result.first_index + offset as u32,
                content_digest: payment.call.compute_content_digest(),
                outcomes: result.outcomes[offset..][..payment.rows.len()].to_vec(),
                annotation: Some(Annotation::Run(run)),
            };
            let previous = self.runs.records.get(&payment.key);
            // A repeat in release 1 has the same run as the journal that it repeated.
            let is_counted =
                previous.is_some_and(|it| it.is_paid() && it.annotation == record.annotation);
            *self.runs.paid_counts.entry(run).or_default() +=
                usize::from(record.is_paid() && !is_counted);
            if previous.is_none_or(|it| it.height < record.height) {
                self.runs.records.insert(payment.key, record);
            }
        }
    }
}

impl JournalEntry {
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

fn convert_operation(operation: &Operation) -> Option<PaymentRow> {
    let &Operation::Transfer(transfer) = operation else { return None };
    Some(PaymentRow { line_number: 0, transfer, reference: Reference::Number(transfer.reference) })
}

fn get_entry_path(directory: &Path, index: usize) -> PathBuf {
    directory.join(format!("{ENTRY_PREFIX}{index:06}"))
}

fn read_text(path: &Path) -> anyhow::Result<String> {
    Ok(String::from_utf8_lossy(&read_file(path)?).into_owned())
}
