//! The number of requests that the store has acknowledged, kept outside the store.
//!
//! fjall takes any entry of its journal that does not parse for a torn write, and drops it with all
//! that follow. Without this count, one bad sector would silently erase idempotency keys. The file
//! is written after each fsync and is not synced itself, so it can lag but never lead.

use std::fs::File;
use std::io::{self, Read};
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};

use crate::GatewayError;

const FILE_NAME: &str = "requests.watermark";

pub struct Watermark {
    path: PathBuf,
    file: File,
}

impl Watermark {
    /// Fails if the store in `directory` once held more than `stored_count` requests.
    pub fn open(directory: &Path, stored_count: u64) -> Result<Self, GatewayError> {
        let path = directory.join(FILE_NAME);
        let read_count = || -> io::Result<(File, u64)> {
            let mut file =
                File::options().read(true).write(true).create(true).truncate(false).open(&path)?;
            let mut bytes = Vec::new();
            file.read_to_end(&mut bytes)?;
            Ok((file, bytes.first_chunk().copied().map_or(0, u64::from_le_bytes)))
        };
        let (file, acknowledged_count) = read_count()
            .map_err(|error| GatewayError::Io(format!("cannot read {}", path.display()), error))?;
        if acknowledged_count > stored_count {
            let lost_count = acknowledged_count - stored_count;
            return Err(GatewayError::DamagedStore { path, lost_count });
        }
        Ok(Self { path, file })
    }

    pub fn write_count(&self, count: u64) -> Result<(), GatewayError> {
        self.file.write_all_at(&count.to_le_bytes(), 0).map_err(|error| {
            GatewayError::Io(format!("cannot write {}", self.path.display()), error)
        })
    }
}
