//! The seals and addresses that earlier commands have verified. The file may be deleted.

use std::path::{Path, PathBuf};

use silverbrook_types::{
    AddressBook, BinaryFormat, CertifiedSeal, Digest, Epoch, EpochHistory, GenesisRoot,
};

use crate::files::write_file;

const FORMAT: BinaryFormat =
    BinaryFormat { name: "an epoch cache", magic: b"silverbrook epochs\n" };

type Contents = (Vec<CertifiedSeal>, AddressBook);

pub struct EpochCache {
    path: PathBuf,
    epochs: EpochHistory,
    /// The latest epoch and the digest of the address book in the file.
    stored: (Epoch, Digest),
}

impl EpochCache {
    /// Appends the seals that are cached in `directory` to `epochs`.
    pub fn load(directory: &Path, epochs: &EpochHistory) -> (Self, AddressBook) {
        let path = directory.join(format!("epochs-{:.16}", epochs.genesis_root().to_string()));
        let read_addresses = || {
            let (checksum, contents): (Digest, Contents) =
                FORMAT.decode_file(&std::fs::read(&path).ok()?).ok()?;
            (checksum == compute_checksum(epochs.genesis_root(), &contents)).then_some(())?;
            epochs.append_trusted_seals(&contents.0).ok().map(|()| contents.1)
        };
        let addresses = read_addresses().unwrap_or_default();
        let stored = (epochs.get_latest().epoch(), addresses.compute_digest());
        (Self { path, epochs: epochs.clone(), stored }, addresses)
    }

    /// Writes the file if anything is new. A command still works without it.
    pub fn store(&mut self, addresses: AddressBook) {
        let current = (self.epochs.get_latest().epoch(), addresses.compute_digest());
        if std::mem::replace(&mut self.stored, current) != current {
            let contents = (self.epochs.list_all_seals(), addresses);
            let checksum = compute_checksum(self.epochs.genesis_root(), &contents);
            let write_cache = || -> anyhow::Result<()> {
                self.path.parent().map(std::fs::create_dir_all).transpose()?;
                write_file(&self.path, FORMAT.encode_file(&(checksum, contents)))
            };
            if let Err(error) = write_cache() {
                tracing::warn!("the next command will verify the epoch chain again: {error:#}");
            }
        }
    }
}

fn compute_checksum(genesis_root: GenesisRoot, contents: &Contents) -> Digest {
    Digest::compute("epoch cache", &(genesis_root, contents))
}
