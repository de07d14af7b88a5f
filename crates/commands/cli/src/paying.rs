//! The ledger and the payment index of the member that a command pays for.

use std::fs::File;
use std::time::Duration;

use anyhow::Context;
use silverbrook_cli_support::state_directory::Subdirectory;
use silverbrook_client::RequestSigner;
use silverbrook_runs::{ClientLedger, Index, RunError, get_index_directory};
use silverbrook_types::KeyDigest;

use crate::error::{InputContext, InputError};
use crate::session::Session;

pub struct PaymentContext {
    pub ledger: ClientLedger,
    pub index: Index,
    directory: Subdirectory,
}

impl PaymentContext {
    pub fn open(
        session: &Session,
        signer: &RequestSigner,
        timeout: Duration,
    ) -> anyhow::Result<Self> {
        let (root, member) = (session.client.committee().genesis_root(), signer.member());
        let directory =
            session.state_directory.create_subdirectory(&get_index_directory(root, member));
        let directory = directory.with_input_context("cannot create the payment index")?;
        let index = Index::open(&directory.path.join(Index::FILE_NAME), timeout)?;
        directory.assign_owner();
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
        let path = self.directory.path.join(format!("{:.3}.lock", key.to_string()));
        let describe_error = || format!("cannot lock {}", path.display());
        // On NFS, an exclusive lock needs a descriptor that is open for writing.
        let file = File::create(&path).with_context(describe_error)?;
        self.directory.assign_owner();
        let lock = tokio::task::spawn_blocking(move || file.lock().map(|()| file));
        let locked = tokio::time::timeout(timeout, lock).await;
        let locked =
            locked.context("nothing was sent, because an equal command is still running")?;
        locked?.map(Some).with_context(describe_error)
    }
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
