//! The epoch chain and the validators' published addresses. Pruning never touches them.

use std::path::Path;

use silverbrook_types::{
    AddressBook, CertifiedSeal, Epoch, EpochHistory, FinalityCertificate, Height,
};

use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{read_value, write_value};
use crate::history::History;
use crate::{Result, Storage, StorageError};

pub(crate) const EPOCHS_NAME: &str = "epochs";
pub(crate) const ADDRESSES_NAME: &str = "addresses";

impl Storage {
    /// Appends the stored seals to `epochs`.
    pub fn load_epochs(&self, epochs: &EpochHistory) -> Result<()> {
        self.store.history.load_epochs(epochs)
    }

    /// Extends the stored chain to `epochs`, unless that adds a restart that discards any stored data (rule D7).
    /// It also replaces a damaged file.
    pub fn write_epochs(&self, epochs: &EpochHistory) -> Result<()> {
        let _writing = self.store.writing_epochs.lock();
        let stored_count = read_seals(&self.store.root)?.len();
        if stored_count == epochs.get_latest().epoch().as_usize() {
            return Ok(());
        }
        self.check_new_restarts(epochs, stored_count)?;
        write_value(&self.store.root, EPOCHS_NAME, &epochs.list_all_seals()).map(drop)
    }

    pub fn read_addresses(&self) -> Result<AddressBook> {
        read_addresses(&self.store.root)
    }

    pub fn write_addresses(&self, addresses: &AddressBook) -> Result<()> {
        write_value(&self.store.root, ADDRESSES_NAME, addresses).map(drop)
    }
}

/// The certificate of the highest finalized height that `data_directory` shows, which may be empty or
/// missing. Appends its seals to `epochs`.
pub fn read_last_certificate(
    data_directory: &Path,
    epochs: &EpochHistory,
) -> Result<FinalityCertificate> {
    let mut stored = None;
    match History::open_read_only(&Directory::new(data_directory, epochs.genesis_root())) {
        Err(StorageError::NotDataDirectory { .. }) => {}
        history => {
            let history = history?;
            history.load_epochs(epochs)?;
            stored = history
                .get_finalized()
                .map(|last| history.read_certificate(last.height))
                .transpose()?;
        }
    }
    let start = FinalityCertificate::genesis(&epochs.get_latest().committee).into_inner();
    Ok(stored.filter(|stored| stored.statement.height > start.statement.height).unwrap_or(start))
}

impl History {
    /// A seal is durable with its height, so a handover does not wait for the chain's file. The
    /// seals that the file lacks are looked up in the history.
    pub fn load_epochs(&self, epochs: &EpochHistory) -> Result<()> {
        epochs.append_trusted_seals(&read_seals(&self.root)?)?;
        while let Some(seal) = self.find_seal(epochs.get_latest().epoch())? {
            epochs.append_trusted_seals(&[seal])?;
        }
        Ok(())
    }

    /// The seal is the last height of `epoch`, and epochs increase with height.
    fn find_seal(&self, epoch: Epoch) -> Result<Option<CertifiedSeal>> {
        // The header of the last readable height below `end`.
        let read_header_below = |mut end| loop {
            end = self.find_stored_below(end);
            match self.read_certificate(end) {
                _ if end == Height(0) => return Ok(None),
                Err(StorageError::Missing { .. } | StorageError::Pruned { .. }) => {}
                result => return result.map(|certificate| Some(certificate.statement)),
            }
        };
        let mut found = read_header_below(Height(u64::MAX))?;
        if let Some(last) = found.take_if(|last| last.epoch > epoch) {
            let mut heights = 0..last.height.0;
            while !heights.is_empty() {
                let middle = heights.start.midpoint(heights.end);
                match read_header_below(Height(middle + 1))? {
                    Some(header) if header.epoch > epoch => heights.end = middle,
                    header => (found, heights.start) = (header, middle + 1),
                }
            }
        }
        match found.filter(|header| header.is_seal && header.epoch == epoch) {
            Some(header) => Ok(self.read_batch(header.height)?.get_certified_seal()),
            None => Ok(None),
        }
    }
}

pub(crate) fn read_seals(root: &Directory) -> Result<Vec<CertifiedSeal>> {
    Ok(tolerate_loss(read_value(root, EPOCHS_NAME))?.unwrap_or_default())
}

pub(crate) fn read_addresses(root: &Directory) -> Result<AddressBook> {
    Ok(tolerate_loss(read_value(root, ADDRESSES_NAME))?.unwrap_or_default())
}
