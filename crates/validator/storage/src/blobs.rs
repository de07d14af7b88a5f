//! Opaque values that other crates encode: the latest aggregate, and evidence of misbehaviour.

use std::path::Path;

use silverbrook_types::{Digest, GenesisRoot, Height, ValidatorIndex};

use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{read_value, write_value};
use crate::{Result, Storage};

pub(crate) const AGGREGATE_NAME: &str = "aggregate";
pub(crate) const EVIDENCE_NAME: &str = "evidence";
/// One piece proves the fault; the bound keeps an offender from filling the disk.
const MAX_EVIDENCE_PER_OFFENDER: usize = 8;

impl Storage {
    /// Replaces the aggregate unless the stored one covers `height`, then deletes the proofs and
    /// snapshots that it makes obsolete. The caller has verified it.
    pub fn write_aggregate(&self, height: Height, bytes: &[u8]) -> Result<()> {
        let store = &*self.store;
        let mut stored_height = store.aggregate_height.lock();
        if stored_height.is_some_and(|stored_height| stored_height >= height) {
            return Ok(());
        }
        write_value(&store.root, AGGREGATE_NAME, &(height, bytes))?;
        *stored_height = Some(height);
        let finalized = self.get_finalized_height();
        let first_kept = height.min(finalized).0.saturating_sub(store.options.proof_margin);
        store.proofs.remove_below(first_kept)?;
        store.snapshots.remove_obsolete(height, finalized)
    }

    pub fn read_aggregate(&self) -> Result<Option<(Height, Vec<u8>)>> {
        read_aggregate(&self.store.root)
    }

    /// Stores each distinct piece once, up to a bound per `offender`.
    pub fn write_evidence(&self, offender: ValidatorIndex, bytes: &[u8]) -> Result<()> {
        let directory = self.store.root.get_child(EVIDENCE_NAME);
        let prefix = format!("{:04}-", offender.0);
        let name = format!("{prefix}{}.evidence", Digest::compute("evidence", &bytes));
        let mut names = directory.list()?;
        names.retain(|name| name.starts_with(&prefix));
        if names.len() < MAX_EVIDENCE_PER_OFFENDER && !names.contains(&name) {
            write_value(&directory, &name, &(offender, bytes))?;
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

pub(crate) fn read_aggregate(root: &Directory) -> Result<Option<(Height, Vec<u8>)>> {
    tolerate_loss(read_value(root, AGGREGATE_NAME))
}

pub(crate) fn read_aggregate_height(root: &Directory) -> Result<Option<Height>> {
    Ok(read_aggregate(root)?.map(|(height, _)| height))
}

pub(crate) fn list_evidence_files(directory: &Directory) -> Result<Vec<String>> {
    let mut names = directory.list()?;
    names.retain(|name| name.ends_with(".evidence"));
    names.sort();
    Ok(names)
}
