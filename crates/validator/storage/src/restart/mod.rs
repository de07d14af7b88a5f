//! What a data directory does for the restart of a halted ledger. `crates/protocol/recovery/README.md` numbers the rules.

mod approval;
mod approval_log;
mod discard;
mod stored_ledger;
mod superseded;
mod unbound;

use std::path::Path;

use silverbrook_types::{AddressBook, GenesisRoot};

pub use self::approval::{ApprovalEvidence, VotingBan, VotingIdentity};
pub use self::approval_log::ApprovalLog;
pub(crate) use self::discard::find_highest_stored_height;
pub use self::stored_ledger::StoredLedger;
pub(crate) use self::superseded::remove_superseded_restart;
pub(crate) use self::unbound::move_data_above_unbound_restarts;
use crate::Result;
use crate::backup::check_not_backup;
use crate::disk::{Directory, DirectoryLock};
use crate::epochs::read_addresses;

/// The data directory of a stopped validator. Unlike [`Storage`](crate::Storage), it repairs nothing,
/// so a refused restart leaves every file as it was.
pub struct LockedDirectory {
    root: Directory,
    _lock: DirectoryLock,
}

impl LockedDirectory {
    /// Creates `directory` if it is missing. Fails while a validator runs in it.
    pub fn open(directory: &Path, genesis_root: GenesisRoot) -> Result<Self> {
        let root = Directory::new(directory, genesis_root);
        check_not_backup(&root)?;
        root.create()?;
        Ok(Self { _lock: root.lock()?, root })
    }

    pub fn read_addresses(&self) -> Result<AddressBook> {
        read_addresses(&self.root)
    }
}
