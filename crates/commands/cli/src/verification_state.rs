//! The directory in which `history verify` keeps its progress and its keys.

use std::fs::File;
use std::path::{Path, PathBuf};

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_audit::ReplayCheckpoint;
use silverbrook_runs::LogPosition;
use silverbrook_types::{BinaryFormat, CertifiedSeal, Digest, GenesisRoot, encode};

use crate::error::{InputContext, InputError, ensure_input};
use crate::files::{read_file, write_file};

const CHECKPOINT_NAME: &str = "checkpoint";
const LOCK_NAME: &str = "verification.lock";
const FORMAT: BinaryFormat =
    BinaryFormat { name: "a checkpoint of `history verify`", magic: b"SBKVERIF" };

pub struct StateDirectory {
    pub path: PathBuf,
    genesis_root: GenesisRoot,
    _lock: File,
}

/// The result of verifying the heights from 1 through that of `replay`.
#[derive(BorshSerialize, BorshDeserialize)]
pub struct Checkpoint {
    pub replay: ReplayCheckpoint,
    /// Those before the epoch of `replay`. Without them, retired keys could certify the next height.
    pub seals: Vec<CertifiedSeal>,
    pub keys: LogPosition,
    pub operation_count: u64,
    pub unchecked_key_count: u64,
}

impl StateDirectory {
    /// Creates `path` if it is missing. Fails if it has another use, or another process works in it.
    pub fn open(path: &Path, genesis_root: GenesisRoot) -> Result<Self, InputError> {
        let context = format!("--state-dir {}", path.display());
        std::fs::create_dir_all(path).with_input_context(&context)?;
        let mut entries = std::fs::read_dir(path).with_input_context(&context)?;
        ensure_input!(
            path.join(LOCK_NAME).exists() || entries.next().is_none(),
            "{context} has other files; expected an empty directory or that of an earlier run"
        );
        let lock = File::create(path.join(LOCK_NAME)).with_input_context(&context)?;
        lock.try_lock().with_input_context(format_args!("{context} is in use"))?;
        Ok(Self { path: path.to_owned(), genesis_root, _lock: lock })
    }

    pub fn read_checkpoint(&self) -> Result<Option<Checkpoint>, InputError> {
        let path = self.path.join(CHECKPOINT_NAME);
        if !path.exists() {
            return Ok(None);
        }
        let (checksum, bytes): (Digest, Vec<u8>) =
            FORMAT.decode_file(&read_file(&path)?).with_input_context(path.display())?;
        ensure_input!(
            checksum == self.compute_checksum(&bytes),
            "{} is damaged or of another ledger; give an empty --state-dir",
            path.display()
        );
        borsh::from_slice(&bytes).map(Some).with_input_context(path.display())
    }

    pub fn write_checkpoint(&self, checkpoint: &Checkpoint) -> anyhow::Result<()> {
        let bytes = encode(checkpoint);
        let contents = FORMAT.encode_file(&(self.compute_checksum(&bytes), bytes));
        write_file(&self.path.join(CHECKPOINT_NAME), contents)
    }

    fn compute_checksum(&self, bytes: &[u8]) -> Digest {
        Digest::compute("verification checkpoint", &(self.genesis_root, bytes))
    }
}
