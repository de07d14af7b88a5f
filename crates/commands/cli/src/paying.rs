//! The ledger and the payment index of the member that a command pays for.

use std::fs::{DirBuilder, File};
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Context;
use silverbrook_client::RequestSigner;
use silverbrook_runs::{ClientLedger, Index, RunError, get_index_directory};
use silverbrook_types::KeyDigest;

use crate::error::InputError;
use crate::session::Session;

pub struct PaymentContext {
    pub ledger: ClientLedger,
    pub index: Index,
    /// `None` if the profile's directory is read-only. The index is then a temporary one.
    directory: Option<PathBuf>,
}

impl PaymentContext {
    pub fn open(
        session: &Session,
        signer: &RequestSigner,
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        let (root, member) = (session.client.committee().genesis_root(), signer.member());
        let directory = create_state_directory(session, &get_index_directory(root, member));
        let index_path = directory.as_ref().map(|directory| directory.join(Index::FILE_NAME));
        let index = Index::open(&index_path.unwrap_or_default(), timeout)?;
        let (client, history) =
            (session.get_member_client(member)?, session.open_history(None, timeout)?);
        Ok(Self {
            ledger: ClientLedger::new(client, signer.clone(), history, timeout),
            index,
            directory,
        })
    }

    /// Makes equal commands on this host take turns, so that a running one is not taken for an
    /// interrupted one. Commands share 4,096 lock files.
    pub async fn lock_call(
        &self,
        key: KeyDigest,
        timeout: Duration,
    ) -> anyhow::Result<Option<File>> {
        let Some(directory) = &self.directory else { return Ok(None) };
        let path = directory.join(format!("{:.3}.lock", key.to_string()));
        let describe_error = || format!("cannot lock {}", path.display());
        // On NFS, an exclusive lock needs a descriptor that is open for writing.
        let file = File::create(&path).with_context(describe_error)?;
        let lock = tokio::task::spawn_blocking(move || file.lock().map(|()| file));
        let locked = tokio::time::timeout(timeout, lock).await;
        let locked =
            locked.context("nothing was sent, because an equal command is still running")?;
        locked?.map(Some).with_context(describe_error)
    }
}

/// A private directory beside the profile, or `None` if it is not writable.
pub fn create_state_directory(session: &Session, name: &str) -> Option<PathBuf> {
    let path = session.state_directory.join(name);
    DirBuilder::new().recursive(true).mode(0o700).create(&path).ok()?;
    tempfile::tempfile_in(&path).is_ok().then_some(path)
}

pub fn warn_of_skipped_check(error: &RunError) {
    tracing::warn!("cannot check for other payments that were made at the same time: {error}");
}

/// A doubt has the exit code of bad input.
pub fn convert_error(error: RunError) -> anyhow::Error {
    match error {
        RunError::Doubt(doubt) => InputError(format!("nothing was paid now: {doubt}")).into(),
        error => error.into(),
    }
}
