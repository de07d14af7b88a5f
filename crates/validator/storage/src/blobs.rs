//! Opaque values that other crates encode: the latest aggregate, and evidence of misbehaviour.

use std::collections::BTreeSet;
use std::path::Path;
use std::sync::atomic::{AtomicU64, Ordering};

use parking_lot::Mutex;
use silverbrook_types::{
    Digest, EpochHistory, FinalityCertificate, GenesisRoot, Height, ValidatorIndex,
};

use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{is_value_intact, read_value, write_value};
use crate::history::History;
use crate::{BackupDefect, Result, Storage};

pub(crate) const AGGREGATE_NAME: &str = "aggregate";
pub(crate) const EVIDENCE_NAME: &str = "evidence";
/// Names the files that `evidence/` has had. An operator deletes it to accept their loss.
const EVIDENCE_LIST_NAME: &str = "evidence-list";
/// One piece proves the fault; the bound keeps an offender from filling the disk.
const MAX_EVIDENCE_PER_OFFENDER: usize = 8;

/// The stored aggregate, from which a damaged file is written again.
pub(crate) struct AggregateCache {
    /// Held while the file is replaced and while obsolete snapshots are removed.
    pub value: Mutex<Option<(Height, Vec<u8>)>>,
    height: AtomicU64,
}

impl AggregateCache {
    pub fn load(root: &Directory) -> Result<Self> {
        let value = read_aggregate(root)?;
        let height = value.as_ref().map_or(0, |(height, _)| height.0);
        Ok(Self { value: value.into(), height: height.into() })
    }

    pub fn clear(&self) {
        *self.value.lock() = None;
        self.height.store(0, Ordering::Relaxed);
    }

    /// 0 without an aggregate. It waits for no write.
    pub fn get_height(&self) -> Height {
        Height(self.height.load(Ordering::Relaxed))
    }
}

impl Storage {
    /// Replaces the aggregate unless the stored one covers `height`, then deletes the proofs and
    /// snapshots that it makes obsolete. The caller has verified it.
    pub fn write_aggregate(&self, height: Height, bytes: &[u8]) -> Result<()> {
        let store = &*self.store;
        let mut stored = store.aggregate.value.lock();
        if stored.as_ref().is_some_and(|&(stored_height, _)| stored_height >= height) {
            return Ok(());
        }
        write_value(&store.root, AGGREGATE_NAME, &(height, bytes))?;
        *stored = Some((height, bytes.to_vec()));
        store.aggregate.height.store(height.0, Ordering::Relaxed);
        let finalized = self.get_finalized_height();
        let first_kept = height.min(finalized).0.saturating_sub(store.options.proof_margin);
        store.proofs.remove_below(first_kept)?;
        store.snapshots.remove_obsolete(height, finalized)
    }

    /// Writes the file again if it is damaged or absent.
    pub fn read_aggregate(&self) -> Result<Option<(Height, Vec<u8>)>> {
        if let Some(aggregate) = read_aggregate(&self.store.root)? {
            return Ok(Some(aggregate));
        }
        let cached = self.store.aggregate.value.lock();
        if let Some(aggregate) = &*cached {
            write_value(&self.store.root, AGGREGATE_NAME, aggregate)?;
        }
        Ok(cached.clone())
    }

    /// Stores each distinct piece once, up to a bound per `offender`.
    pub fn write_evidence(&self, offender: ValidatorIndex, bytes: &[u8]) -> Result<()> {
        let directory = self.store.root.get_child(EVIDENCE_NAME);
        let prefix = format!("{:04}-", offender.0);
        let name = format!("{prefix}{}.evidence", Digest::compute("evidence", &bytes));
        let mut names = directory.list()?;
        names.retain(|name| name.starts_with(&prefix));
        if names.len() < MAX_EVIDENCE_PER_OFFENDER && !names.contains(&name) {
            directory.recreate()?;
            write_value(&directory, &name, &(offender, bytes))?;
            self.update_evidence_list()?;
        }
        Ok(())
    }

    /// Adds the intact files of evidence to their list, also those of a restore or an earlier release.
    pub(crate) fn update_evidence_list(&self) -> Result<()> {
        let (root, _writing) = (&self.store.root, self.store.writing_evidence.lock());
        let (directory, mut listed) = (root.get_child(EVIDENCE_NAME), read_evidence_list(root)?);
        let listed_count = listed.len();
        for name in list_evidence_files(&directory)? {
            if !listed.contains(&name) && is_value_intact(&directory, &name)? {
                listed.insert(name);
            }
        }
        if listed.len() > listed_count {
            write_value(root, EVIDENCE_LIST_NAME, &listed)?;
        }
        Ok(())
    }

    /// All evidence, by offender.
    #[cfg(test)]
    pub(crate) fn read_evidence(&self) -> Result<Vec<(ValidatorIndex, Vec<u8>)>> {
        let directory = self.store.root.get_child(EVIDENCE_NAME);
        let names = list_evidence_files(&directory)?;
        let read = |name: &String| tolerate_loss(read_value(&directory, name)).transpose();
        names.iter().filter_map(read).collect()
    }
}

/// Reads one file of an `evidence` directory, wherever it is: the offender and the evidence.
pub fn read_evidence_file(
    path: &Path,
    genesis_root: GenesisRoot,
) -> Result<(ValidatorIndex, Vec<u8>)> {
    let directory = Directory::new(path.parent().unwrap_or(path), genesis_root);
    read_value(&directory, &path.file_name().unwrap_or_default().to_string_lossy())
}

/// The aggregate in a data directory or backup, with the certificate of its height. Returns `None` if
/// either is absent. Appends the directory's seals to `epochs`.
pub fn read_certified_aggregate(
    directory: &Path,
    epochs: &EpochHistory,
) -> Result<Option<(Vec<u8>, FinalityCertificate)>> {
    let root = Directory::new(directory, epochs.genesis_root());
    let Some((height, bytes)) = read_aggregate(&root)? else { return Ok(None) };
    let history = History::open_without_marker(&root)?;
    history.load_epochs(epochs)?;
    Ok(history.find_certificate(height)?.map(|certificate| (bytes, certificate)))
}

pub(crate) fn read_aggregate(root: &Directory) -> Result<Option<(Height, Vec<u8>)>> {
    tolerate_loss(read_value(root, AGGREGATE_NAME))
}

pub(crate) fn read_aggregate_height(root: &Directory) -> Result<Option<Height>> {
    Ok(read_aggregate(root)?.map(|(height, _)| height))
}

/// The evidence that the data directory `source` has had, and that neither it nor `backup` has intact.
pub(crate) fn list_lost_evidence(
    source: &Directory,
    backup: &Directory,
) -> Result<Vec<BackupDefect>> {
    let (mut defects, list_path) = (Vec::new(), source.path.join(EVIDENCE_LIST_NAME));
    let [directory, copy] = [source, backup].map(|root| root.get_child(EVIDENCE_NAME));
    for name in read_evidence_list(source)? {
        if !is_value_intact(&copy, &name)? && !is_value_intact(&directory, &name)? {
            let (path, list_path) = (directory.path.join(name), list_path.clone());
            defects.push(BackupDefect::LostEvidence { path, list_path });
        }
    }
    Ok(defects)
}

fn read_evidence_list(root: &Directory) -> Result<BTreeSet<String>> {
    Ok(tolerate_loss(read_value(root, EVIDENCE_LIST_NAME))?.unwrap_or_default())
}

pub(crate) fn list_evidence_files(directory: &Directory) -> Result<Vec<String>> {
    let mut names = directory.list()?;
    names.retain(|name| name.ends_with(".evidence"));
    names.sort();
    Ok(names)
}
