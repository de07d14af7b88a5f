//! A certificate in PEM files, which are renewed in place.

use std::io;
use std::path::PathBuf;

use parking_lot::Mutex;

use crate::{TlsIdentity, check_not_deleted};

/// PEM files.
#[derive(Clone)]
pub struct TlsFiles {
    pub certificate: PathBuf,
    pub key: PathBuf,
}

pub struct CertificateLoader {
    pub identity: TlsIdentity,
    files: TlsFiles,
    /// What the files held before the last attempt to load them.
    contents: Mutex<[Option<Vec<u8>>; 2]>,
}

impl CertificateLoader {
    pub fn new(files: TlsFiles) -> io::Result<Self> {
        let contents = Mutex::new(files.read_contents());
        let identity = files.load_identity()?;
        Ok(Self { identity, files, contents })
    }

    /// Keeps the previous certificate while the files are invalid, as they are between two renames.
    pub fn reload_files(&self) {
        let contents = self.files.read_contents();
        if std::mem::replace(&mut *self.contents.lock(), contents.clone()) == contents {
            return;
        }
        match self.files.load_identity() {
            Ok(identity) => {
                self.identity.replace_with(&identity);
                tracing::info!("reloaded the TLS certificate");
            }
            Err(error) => {
                tracing::error!(
                    "{}, so the previous certificate stays: {error}",
                    self.files.describe_failure()
                );
            }
        }
    }
}

impl TlsFiles {
    fn load_identity(&self) -> io::Result<TlsIdentity> {
        check_not_deleted(&self.certificate).and_then(|()| check_not_deleted(&self.key))?;
        TlsIdentity::from_pem_files(&self.certificate, &self.key)
    }

    fn read_contents(&self) -> [Option<Vec<u8>>; 2] {
        [&self.certificate, &self.key]
            .map(|path| check_not_deleted(path).and_then(|()| std::fs::read(path)).ok())
    }

    pub fn describe_failure(&self) -> String {
        format!("cannot load {} and {}", self.certificate.display(), self.key.display())
    }
}
