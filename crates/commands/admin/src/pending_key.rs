//! The replacement of one key file.
//!
//! A new key waits in `FILE.new`, where a validator and a client look for it too. So they switch at
//! the seal, and an interrupted rotation loses nothing. Neither file is replaced before it is read.

use std::fs::File;
use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::Context;
use itertools::Itertools;
use silverbrook_cli_support::error::{InputError, ensure_input};
use silverbrook_cli_support::files::{lock_file, sync_parent};
use silverbrook_cli_support::keys::{
    Seed, get_pending_key_path, load_or_generate_key, read_key_file,
};
use silverbrook_cli_support::session::Session;
use silverbrook_client::Client;
use silverbrook_types::{Action, ChangeProposal, Ed25519PublicKey, EpochState, MemberIndex};

use crate::key_files::{KeyRole, MemberKeyFiles};
use crate::submission::SubmissionArguments;

const KEY_FILE_ADVICE: &str =
    "Nothing was replaced. Give `rotate-key` another path as --key-file, or move this file away";

/// Excludes other commands that replace the same file.
pub(crate) struct PendingKey<'a> {
    client: &'a Client,
    member: MemberIndex,
    role: KeyRole,
    path: PathBuf,
    pending_path: PathBuf,
    _lock: File,
}

impl<'a> PendingKey<'a> {
    /// Fails unless `path` is absent, is empty, or holds a key of `role` that `member` has had.
    pub fn open(
        client: &'a Client,
        member: MemberIndex,
        role: KeyRole,
        path: &Path,
    ) -> anyhow::Result<Self> {
        let _lock = lock_file(&path.with_added_extension("lock"), "a key rotation")?;
        let (pending_path, path) = (get_pending_key_path(path), path.to_owned());
        let key = Self { client, member, role, path, pending_path, _lock };
        key.check_replaceable()?;
        Ok(key)
    }

    /// Opens each key file of `session` whose pending key `proposal` installs.
    pub fn open_all(session: &'a Session, proposal: &ChangeProposal) -> anyhow::Result<Vec<Self>> {
        let keys = proposal.actions.iter().filter_map(|action| {
            let (member, role, key) = match *action {
                Action::SetTransferKey { member, key } => (member, KeyRole::Transfer, key),
                Action::SetAdminKey { member, key } => (member, KeyRole::Admin, key),
                Action::SetValidatorKey { member, ref key } => {
                    (member, KeyRole::Validator, key.identity_key)
                }
                _ => return None,
            };
            let files = MemberKeyFiles::locate(session, member);
            let path = files.get_path(role);
            let seed = role.get_kind().read_file(&get_pending_key_path(path)).ok()?;
            (role.derive_public_key(&seed) == key.public_key)
                .then(|| Self::open(&session.client, member, role, path))
        });
        keys.collect()
    }

    /// Generates the new key, unless an earlier attempt has left one that is still unused.
    pub fn prepare_seed(&self) -> anyhow::Result<Seed> {
        let Self { path, pending_path, member, .. } = self;
        if let Some(key) = self.read_public_key(pending_path)? {
            let holder = self.client.epochs().find_key_holder(key);
            ensure_input!(
                holder.is_none_or(|holder| holder == *member),
                "{} holds a key of member {}, not of member {member}. {KEY_FILE_ADVICE}",
                pending_path.display(),
                holder.unwrap_or_default()
            );
            if holder.is_some() || self.predates_revocation()? {
                let retired_path =
                    path.with_added_extension(format!("retired-{:.16}", key.to_string()));
                std::fs::rename(pending_path, &retired_path)?;
                tracing::info!(
                    "moved a key that may be stolen to {}; erase it",
                    retired_path.display()
                );
            }
        } else if pending_path.exists() {
            std::fs::remove_file(pending_path)?;
        }
        let seed = load_or_generate_key(pending_path, self.role.get_kind())?;
        // The service that reads the old key must be able to read the new one.
        if let Some(old) = path.metadata().ok().filter(|old| old.len() > 0) {
            chown(pending_path, Some(old.uid()), Some(old.gid()))
                .and_then(|()| std::fs::set_permissions(pending_path, old.permissions()))
                .with_context(|| {
                    format!("cannot give {} the owner of the old key", pending_path.display())
                })?;
        }
        Ok(seed)
    }

    /// If the pending key is in force, moves it over the old one once no validator can need that
    /// again. Returns whether it did.
    pub async fn install_key(&self, submission: SubmissionArguments) -> anyhow::Result<bool> {
        let Self { path, pending_path, .. } = self;
        let latest = self.client.epochs().get_latest();
        let record = latest.descriptor.get_member(self.member)?;
        if !self.read_public_key(pending_path)?.is_some_and(|key| record.has_key(key)) {
            return Ok(false);
        }
        submission.wait_until_replicated(self.client, &latest).await?;
        self.check_replaceable()?;
        let rename = std::fs::rename(pending_path, path).and_then(|()| sync_parent(path));
        rename.with_context(|| {
            format!("the new key is in force, but is still in {}", pending_path.display())
        })?;
        tracing::info!(
            "{} holds the new key; back it up, and erase the copies of the old one",
            path.display()
        );
        Ok(true)
    }

    fn check_replaceable(&self) -> Result<(), InputError> {
        let Some(key) = self.read_public_key(&self.path)? else { return Ok(()) };
        let holder = self.client.epochs().find_key_holder(key);
        ensure_input!(
            holder == Some(self.member),
            "{} holds a key of {}, not of member {}. {KEY_FILE_ADVICE}",
            self.path.display(),
            holder.map_or("no member of this ledger".into(), |holder| format!("member {holder}")),
            self.member
        );
        Ok(())
    }

    /// Whether the pending key was already on this host when the member's transfer key was last revoked.
    fn predates_revocation(&self) -> std::io::Result<bool> {
        let epochs = self.client.epochs();
        let has_transfer_key = |state: &EpochState| {
            state
                .descriptor
                .get_member(self.member)
                .is_ok_and(|record| record.transfer_key.is_some())
        };
        let revocations = (epochs.iterate_epochs().tuple_windows())
            .filter(|(previous, next)| has_transfer_key(previous) && !has_transfer_key(next));
        let Some((_, revoked)) = revocations.last().filter(|_| self.role == KeyRole::Transfer)
        else {
            return Ok(false);
        };
        let revoked_ms =
            epochs.get_clock().to_unix_ms(revoked.committee.start_header().timestamp_ms);
        Ok(self.pending_path.metadata()?.modified()?
            < UNIX_EPOCH + Duration::from_millis(revoked_ms))
    }

    /// `None` if `path` is absent or empty.
    fn read_public_key(&self, path: &Path) -> Result<Option<Ed25519PublicKey>, InputError> {
        if !path.metadata().is_ok_and(|metadata| metadata.len() > 0) {
            return Ok(None);
        }
        let seed = read_key_file(path, self.role.get_kind())
            .map_err(|error| InputError(format!("{error}. {KEY_FILE_ADVICE}")))?;
        Ok(Some(self.role.derive_public_key(&seed)))
    }
}
