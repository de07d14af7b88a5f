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

use crate::error::{InputContext, ensure_input};
use crate::files::{lock_file, read_file, sync_parent, write_file};
use crate::table::receipts::RowStatus;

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

impl Journal {
    pub fn open(
        directory: &Path,
        genesis_root: GenesisRoot,
        member: MemberIndex,
        requests: &[Vec<Operation>],
    ) -> anyhow::Result<Self> {
        let created = std::fs::create_dir_all(directory).and_then(|()| sync_parent(directory));
        created.blame_input(format_args!("cannot create the journal {}", directory.display()))?;
        let lock = lock_file(&directory.join("lock"), "`submit`")?;
        let digest = Digest::compute("submit journal", &requests);
        let expected = format!(
            "version {FORMAT_VERSION}\ngenesis {genesis_root}\nmember {member}\ntransfers {digest}\n"
        );
        let subject_path = directory.join("subject");
        if !subject_path.try_exists()? {
            write_file(&subject_path, &expected)?;
        }
        let subject = String::from_utf8_lossy(&read_file(&subject_path)?).into_owned();
        let version = subject.lines().next().and_then(|line| line.strip_prefix("version "));
        if let Some(Ok(version)) = version.map(str::parse::<u16>) {
            FormatVersion::try_from(version).blame_input(subject_path.display())?;
        }
        ensure_input!(
            subject == expected,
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
