//! The seals and addresses that earlier commands have verified. The file may be deleted.

use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_atomic_file::replace_file;
use silverbrook_client::KnownAddresses;
use silverbrook_types::{
    AddressBook, BinaryFormat, CertifiedSeal, Digest, Epoch, EpochHistory, GenesisRoot,
};

use crate::state_directory::assign_owner;

const FORMAT: BinaryFormat =
    BinaryFormat { name: "an epoch cache", magic: b"silverbrook epochs\n" };

type Contents = (Vec<CertifiedSeal>, KnownAddresses);

#[derive(Clone, Copy, PartialEq)]
pub enum CacheMode {
    ReadWrite,
    ReadOnly,
}

pub struct EpochCache {
    pub mode: CacheMode,
    path: PathBuf,
    epochs: EpochHistory,
    /// The latest epoch and the digests of the address books in the file.
    stored: (Epoch, [Digest; 2]),
}

impl EpochCache {
    pub fn get_path(directory: &Path, epochs: &EpochHistory) -> PathBuf {
        directory.join(format!("epochs-{:.16}", epochs.genesis_root().to_string()))
    }

    /// Appends the seals that are cached in `directory` to `epochs`.
    pub fn load(directory: &Path, epochs: &EpochHistory) -> (Self, KnownAddresses) {
        let path = Self::get_path(directory, epochs);
        let read_addresses = || {
            let (seals, addresses) = read_contents(&path, epochs.genesis_root())?;
            epochs.append_trusted_seals(&seals).ok().map(|()| addresses)
        };
        let addresses = read_addresses().unwrap_or_default();
        let stored = (epochs.get_latest().epoch(), compute_digests(&addresses));
        (Self { mode: CacheMode::ReadWrite, path, epochs: epochs.clone(), stored }, addresses)
    }

    /// Like [`Self::load`] for the first of `directories`. It adds the later seals of the others, and takes
    /// their addresses if it has no file.
    pub(crate) fn load_all(
        directories: &[PathBuf],
        epochs: &EpochHistory,
    ) -> (Self, KnownAddresses) {
        let (cache, mut addresses) = Self::load(&directories[0], epochs);
        for directory in &directories[1..] {
            let known_epoch = epochs.get_latest().epoch();
            let (other, other_addresses) = Self::load(directory, epochs);
            if other.stored.0 > known_epoch || other.path.exists() && !cache.path.exists() {
                addresses = other_addresses;
            }
        }
        (cache, addresses)
    }

    /// Writes the file if anything is new. A command still works without it.
    pub fn store(&mut self, addresses: KnownAddresses) {
        let current = (self.epochs.get_latest().epoch(), compute_digests(&addresses));
        if self.mode == CacheMode::ReadWrite
            && std::mem::replace(&mut self.stored, current) != current
        {
            let contents = (self.epochs.list_all_seals(), addresses);
            // Another process may have stored later seals since this one started.
            if read_contents(&self.path, self.epochs.genesis_root())
                .is_some_and(|(seals, _)| seals.len() > contents.0.len())
            {
                return;
            }
            let bytes = encode_contents(self.epochs.genesis_root(), &contents);
            let write_cache = || {
                self.path.parent().map(std::fs::create_dir_all).transpose()?;
                replace_file(&self.path, &bytes).map(|()| _ = assign_owner(&self.path))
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

fn compute_digests(addresses: &KnownAddresses) -> [Digest; 2] {
    [&addresses.confirmed, &addresses.latest].map(AddressBook::compute_digest)
}

/// The file has a second address book only while an address is unconfirmed.
fn encode_contents(genesis_root: GenesisRoot, (seals, addresses): &Contents) -> Vec<u8> {
    let [confirmed_digest, latest_digest] = compute_digests(addresses);
    match confirmed_digest == latest_digest {
        true => encode_checked(genesis_root, (seals, &addresses.confirmed)),
        false => encode_checked(genesis_root, (seals, &addresses.confirmed, &addresses.latest)),
    }
}

fn read_contents(path: &Path, genesis_root: GenesisRoot) -> Option<Contents> {
    let bytes = std::fs::read(path).ok()?;
    let (seals, confirmed, latest) = match decode_checked::<(_, AddressBook)>(genesis_root, &bytes)
    {
        Some((seals, confirmed)) => (seals, confirmed.clone(), confirmed),
        None => decode_checked(genesis_root, &bytes)?,
    };
    Some((seals, KnownAddresses { confirmed, latest }))
}

fn encode_checked(genesis_root: GenesisRoot, fields: impl BorshSerialize) -> Vec<u8> {
    FORMAT.encode_file(&(compute_checksum(genesis_root, &fields), fields))
}

fn decode_checked<T: BorshSerialize + BorshDeserialize>(
    genesis_root: GenesisRoot,
    bytes: &[u8],
) -> Option<T> {
    let (checksum, fields): (Digest, T) = FORMAT.decode_file(bytes).ok()?;
    (checksum == compute_checksum(genesis_root, &fields)).then_some(fields)
}

fn compute_checksum(genesis_root: GenesisRoot, fields: &impl BorshSerialize) -> Digest {
    Digest::compute("epoch cache", &(genesis_root, fields))
}
