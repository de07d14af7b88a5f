//! The seals and addresses that earlier commands have verified. The file may be deleted.

use std::path::{Path, PathBuf};

use silverbrook_atomic_file::replace_file;
use silverbrook_types::{
    AddressBook, BinaryFormat, CertifiedSeal, Digest, Epoch, EpochHistory, GenesisRoot,
};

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
    pub fn get_path(directory: &Path, epochs: &EpochHistory) -> PathBuf {
        directory.join(format!("epochs-{:.16}", epochs.genesis_root().to_string()))
    }

    /// Appends the seals that are cached in `directory` to `epochs`.
    pub fn load(directory: &Path, epochs: &EpochHistory) -> (Self, AddressBook) {
        let path = Self::get_path(directory, epochs);
        let read_addresses = || {
            let (seals, addresses) = read_contents(&path, epochs.genesis_root())?;
            epochs.append_trusted_seals(&seals).ok().map(|()| addresses)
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
            // Another process may have stored later seals since this one started.
            if read_contents(&self.path, self.epochs.genesis_root())
                .is_some_and(|(seals, _)| seals.len() > contents.0.len())
            {
                return;
            }
            let checksum = compute_checksum(self.epochs.genesis_root(), &contents);
            let write_cache = || {
                self.path.parent().map(std::fs::create_dir_all).transpose()?;
                replace_file(&self.path, &FORMAT.encode_file(&(checksum, contents)))
            };
            if let Err(error) = write_cache() {
                tracing::warn!(
                    "the next command will verify the epoch chain again: cannot write {}: {error}",
                    self.path.display()
                );
            }
        }
    }
}

fn read_contents(path: &Path, genesis_root: GenesisRoot) -> Option<Contents> {
    let (checksum, contents): (Digest, Contents) =
        FORMAT.decode_file(&std::fs::read(path).ok()?).ok()?;
    (checksum == compute_checksum(genesis_root, &contents)).then_some(contents)
}

fn compute_checksum(genesis_root: GenesisRoot, contents: &Contents) -> Digest {
    Digest::compute("epoch cache", &(genesis_root, contents))
}
