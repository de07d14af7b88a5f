//! The durable record that makes `submit` safe to rerun.
//!
//! Invariants: a signed request is on disk before it is sent; its entry is replaced only by its own
//! result, or after it is proved expired; a journal serves one list of transfers, of one member, on
//! one ledger. Each entry is a file that is replaced atomically, so none is ever torn.

use std::fs::File;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Context;
use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_client::SavedOperations;
use silverbrook_types::limits::FORMAT_VERSION;
use silverbrook_types::{
    Digest, FormatVersion, GenesisRoot, Height, MemberIndex, Operation, Outcome, SignedRequest,
    encode,
};

use crate::error::{InputContext, InputError, ensure_input};
use crate::files::{lock_file, read_file, sync_parent, write_file};
use crate::table::receipts::RowStatus;

const SUBJECT_FILE: &str = "subject";

pub struct Journal {
    directory: PathBuf,
    _lock: File,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct JournalEntry {
    pub request: SignedRequest,
    pub result: Option<SavedResult>,
}

#[derive(BorshSerialize, BorshDeserialize)]
pub struct SavedResult {
    height: Height,
    first_index: u32,
    outcomes: Vec<Outcome>,
    latency_us: u64,
}

/// The transfers that a journal serves.
pub struct Subject {
    text: String,
}

impl Subject {
    pub fn new(
        genesis_root: GenesisRoot,
        member: MemberIndex,
        requests: &[Vec<Operation>],
    ) -> Self {
        let digest = Digest::compute("submit journal", &requests);
        let text = format!(
            "version {FORMAT_VERSION}\ngenesis {genesis_root}\nmember {member}\ntransfers {digest}\n"
        );
        Self { text }
    }

    /// The file in `registry` that holds the path of this subject's latest journal.
    fn get_record_path(&self, registry: &Path) -> PathBuf {
        registry.join(Digest::compute("submit subject", &self.text).to_string())
    }

    /// Fails if the journal in `directory` would be a second one for this subject, as it is for a
    /// renamed or copied CSV file.
    pub fn check_not_repeated(&self, registry: &Path, directory: &Path) -> Result<(), InputError> {
        let record_path = self.get_record_path(registry);
        ensure_input!(
            !record_path.exists() || directory.join(SUBJECT_FILE).exists(),
            "the same rows were submitted with the journal {}. To finish that run, give its journal \
             as --journal; to pay the rows again, give --repeat",
            String::from_utf8_lossy(&read_file(&record_path)?)
        );
        Ok(())
    }

    /// `submit` still works if `registry` is read-only, with only its journal as protection.
    pub fn register_journal(&self, registry: &Path, journal: &Journal) {
        let write_record = || {
            std::fs::create_dir_all(registry).and_then(|()| sync_parent(registry))?;
            let path = journal.directory.canonicalize()?;
            write_file(&self.get_record_path(registry), path.as_os_str().as_encoded_bytes())
        };
        if let Err(error) = write_record() {
            tracing::warn!(
                "cannot write to {}: {error:#}; a copy of this CSV file would be paid again",
                registry.display()
            );
        }
    }
}

impl Journal {
    pub fn open(directory: &Path, subject: &Subject) -> anyhow::Result<Self> {
        let created = std::fs::create_dir_all(directory).and_then(|()| sync_parent(directory));
        created.blame_input(format_args!("cannot create the journal {}", directory.display()))?;
        let lock = lock_file(&directory.join("lock"), "`submit`")?;
        let subject_path = directory.join(SUBJECT_FILE);
        if !subject_path.try_exists()? {
            write_file(&subject_path, &subject.text)?;
        }
        let stored = String::from_utf8_lossy(&read_file(&subject_path)?).into_owned();
        FormatVersion::check_first_line(&stored, "version ").blame_input(subject_path.display())?;
        ensure_input!(
            stored == subject.text,
            "the journal {} records other transfers, or another member or ledger. Some of those rows \
             may be paid: restore the original file to finish it, and put new rows in a file with a new name",
            directory.display()
        );
        Ok(Self { directory: directory.to_owned(), _lock: lock })
    }

    pub fn read_entry(&self, index: usize) -> anyhow::Result<Option<JournalEntry>> {
        let path = self.get_entry_path(index);
        if !path.try_exists()? {
            return Ok(None);
        }
        // A damaged request would be proved absent, and its rows paid again.
        let entry = borsh::from_slice::<(Digest, JournalEntry)>(&read_file(&path)?).ok();
        let entry = entry.filter(|(checksum, entry)| *checksum == entry.compute_checksum());
        let (_, entry) = entry
            .with_context(|| format!("{} is damaged; restore it from a backup", path.display()))?;
        Ok(Some(entry))
    }

    pub fn write_entry(&self, index: usize, entry: &JournalEntry) -> anyhow::Result<()> {
        write_file(&self.get_entry_path(index), encode(&(entry.compute_checksum(), entry)))
    }

    fn get_entry_path(&self, index: usize) -> PathBuf {
        self.directory.join(format!("request-{index:06}"))
    }
}

impl JournalEntry {
    fn compute_checksum(&self) -> Digest {
        Digest::compute("submit journal entry", self)
    }
}

impl SavedResult {
    pub fn new(saved: &SavedOperations, latency: Duration) -> Self {
        Self {
            height: saved.height(),
            first_index: saved.first_index(),
            outcomes: saved.outcomes().to_vec(),
            latency_us: latency.as_micros() as u64,
        }
    }

    pub fn get_statuses(&self) -> Vec<RowStatus> {
        let Self { height, latency_us, .. } = *self;
        let outcomes = (self.first_index..).zip(&self.outcomes);
        outcomes
            .map(|(index, &outcome)| RowStatus::Saved { outcome, height, index, latency_us })
            .collect()
    }
}
