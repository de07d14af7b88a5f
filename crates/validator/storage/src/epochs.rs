//! The epoch chain and the validators' published addresses. Pruning never touches them.

use std::path::Path;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_types::{
    AddressBook, CertifiedSeal, Epoch, EpochHistory, FinalityCertificate, Height, Record,
    SafetyRecord,
};

use crate::disk::Directory;
use crate::error::tolerate_loss;
use crate::frame::{read_value, write_value};
use crate::history::History;
use crate::{Result, Storage, StorageError};

pub(crate) const EPOCHS_NAME: &str = "epochs";
const ADDRESSES_NAME: &str = "addresses";
const RESTART_NAME: &str = "restart";

/// The member has approved a restart. No backup holds this file.
#[derive(PartialEq, BorshSerialize, BorshDeserialize)]
struct RestartApproval {
    /// The epoch that the restart begins. It did not exist at the approval, so this directory has
    /// every vote of the validator in it.
    epoch: Epoch,
    is_installed: bool,
}

impl Storage {
    /// Appends the stored seals to `epochs`.
    pub fn load_epochs(&self, epochs: &EpochHistory) -> Result<()> {
        self.store.history.load_epochs(epochs)
    }

    /// Replaces the stored chain. Only one thread may call it.
    pub fn write_epochs(&self, epochs: &EpochHistory) -> Result<()> {
        write_value(&self.store.root, EPOCHS_NAME, &epochs.list_all_seals()).map(drop)
    }

    pub fn read_addresses(&self) -> Result<AddressBook> {
        Ok(tolerate_loss(read_value(&self.store.root, ADDRESSES_NAME))?.unwrap_or_default())
    }

    pub fn write_addresses(&self, addresses: &AddressBook) -> Result<()> {
        write_value(&self.store.root, ADDRESSES_NAME, addresses).map(drop)
    }

    /// Call it before the member approves the restart that begins `epoch`.
    pub fn record_restart_approval(&self, epoch: Epoch) -> Result<()> {
        if self.read_min_voting_epoch()? < epoch {
            let approval = RestartApproval { epoch, is_installed: false };
            write_value(&self.store.root, RESTART_NAME, &approval)?;
        }
        Ok(())
    }

    /// An approved restart stays valid, and would discard any later height of the epoch that it ends.
    /// So its approvers never vote in that epoch again.
    pub fn read_min_voting_epoch(&self) -> Result<Epoch> {
        Ok(self.read_restart_approval()?.map_or(Epoch(0), |approval| approval.epoch))
    }

    /// Writes an empty safety record for `epoch`, at most once, if this directory has recorded the
    /// approval of its restart. `stored` is the present record. Returns whether the validator has an
    /// intact record of that epoch or a later one.
    pub fn start_restarted_epoch(
        &self,
        epoch: Epoch,
        stored: Option<SafetyRecord>,
    ) -> Result<bool> {
        let is_due =
            self.read_restart_approval()? == Some(RestartApproval { epoch, is_installed: false });
        if is_due {
            let approval = RestartApproval { epoch, is_installed: true };
            write_value(&self.store.root, RESTART_NAME, &approval)?;
        }
        if let Some(record) = stored.filter(|record| record.epoch >= epoch) {
            return Ok(!record.is_recovering);
        } else if is_due {
            let record = SafetyRecord { epoch, ..SafetyRecord::default() };
            self.append(&[Record::Safety(Box::new(record))])?;
        }
        Ok(is_due)
    }

    fn read_restart_approval(&self) -> Result<Option<RestartApproval>> {
        tolerate_loss(read_value(&self.store.root, RESTART_NAME))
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
