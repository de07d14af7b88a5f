//! The replacement of one key file.
//!
//! A new key waits in `FILE.new`, where a validator and a client look for it too. So they switch at
//! the seal, and an interrupted rotation loses nothing. Neither file is replaced before it is read.

use std::fs::{File, Permissions};
use std::os::unix::fs::{MetadataExt, PermissionsExt, chown};
use std::path::{Path, PathBuf};

use anyhow::Context;
use silverbrook_cli_support::error::{InputError, ensure_input};
use silverbrook_cli_support::files::{lock_file, read_json, sync_parent};
use silverbrook_cli_support::keys::{
    Seed, get_pending_key_path, list_pending_key_paths, load_or_generate_key, read_key_file,
};
use silverbrook_cli_support::session::Session;
use silverbrook_client::Client;
use silverbrook_types::{Action, Authority, ChangeProposal, Ed25519PublicKey, MemberIndex};

use crate::key_files::{KeyRole, MemberKeyFiles};
use crate::submission::SubmissionArguments;

const ROOT_UID: u32 = 0;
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
        let lock_path = path.with_added_extension("lock");
        // The key's owner must be able to open a lock file of root, whatever the umask.
        _ = File::create_new(&lock_path)
            .and_then(|file| file.set_permissions(Permissions::from_mode(0o644)));
        let _lock = lock_file(&lock_path, "a key rotation")?;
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
            let linked_path = read_json::<PathBuf>(&files.get_link_path(key.public_key)).ok();
            let mut paths = std::iter::once(files.get_path(role)).chain(linked_path.as_deref());
            let is_expected = |pending| pending == key.public_key;
            let Some(path) =
                paths.find(|path| find_pending_path(path, role, is_expected).is_some())
            else {
                if let Some(path) = linked_path.filter(|path| !has_key(path, role, is_expected)) {
                    tracing::warn!(
                        "cannot read the new key beside {}; repeat this command once it is there",
                        path.display()
                    );
                }
                return None;
            };
            Some(Self::open(&session.client, member, role, path))
        });
        keys.collect()
    }

    pub fn get_path(&self) -> &Path {
        &self.path
    }

    /// Generates the new key. That of an earlier attempt may have been stolen with the old key, so it is
    /// set aside. Only the claim of an admin key under notice takes an existing one.
    pub fn prepare_seed(&self, authority: Authority) -> anyhow::Result<Seed> {
        let Self { path, pending_path, member, .. } = self;
        if let Some(key) = self.read_public_key(pending_path)? {
            let holder = self.client.epochs().find_key_holder(key);
            ensure_input!(
                holder.is_none_or(|holder| holder == *member),
                "{} holds a key of member {}, not of member {member}. {KEY_FILE_ADVICE}",
                pending_path.display(),
                holder.unwrap_or_default()
            );
            let id = format!("{:.16}", key.to_string());
            std::fs::rename(pending_path, pending_path.with_added_extension(id))?;
        } else if pending_path.exists() {
            std::fs::remove_file(pending_path)?;
        }
        let latest = self.client.epochs().get_latest();
        let notice =
            latest.descriptor.get_member(*member).ok().and_then(|record| record.admin_key_notice);
        if let Some(notice) = notice.filter(|_| authority != Authority::Quorum)
            && let Some(claimed_path) = find_pending_path(path, self.role, |key| key == notice.key)
        {
            std::fs::rename(claimed_path, pending_path)?;
        }
        let seed = load_or_generate_key(pending_path, self.role.get_kind())?;
        // The service that reads the old key must be able to read the new one.
        if let Some(old) = path.metadata().ok().filter(|old| old.len() > 0) {
            chown(pending_path, Some(old.uid()), Some(old.gid()))
                .and_then(|()| std::fs::set_permissions(pending_path, old.permissions()))
                .with_context(|| {
                    format!("cannot give {} the owner of the old key", pending_path.display())
                })?;
        } else if self.role != KeyRole::Admin && pending_path.metadata()?.uid() == ROOT_UID {
            // The old key is lost, so only the directory shows the service's user.
            let directory = pending_path.with_file_name(".").metadata()?;
            if directory.uid() != ROOT_UID {
                chown(pending_path, Some(directory.uid()), Some(directory.gid())).with_context(
                    || format!("cannot give {} the owner of its directory", pending_path.display()),
                )?;
            }
        }
        Ok(seed)
    }

    /// If the pending key is in force, moves it over the old one once no validator can need that
    /// again. Returns whether it did.
    pub async fn install_key(&self, submission: SubmissionArguments) -> anyhow::Result<bool> {
        let (path, latest) = (&self.path, self.client.epochs().get_latest());
        let record = latest.descriptor.get_member(self.member)?;
        let Some(pending_path) = &find_pending_path(path, self.role, |key| record.has_key(key))
        else {
            return Ok(false);
        };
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
            holder.map_or(
                "no member in the epochs that this host has fetched".into(),
                |holder| format!("member {holder}")
            ),
            self.member
        );
        Ok(())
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

pub(crate) fn find_pending_path(
    path: &Path,
    role: KeyRole,
    is_expected: impl Fn(Ed25519PublicKey) -> bool,
) -> Option<PathBuf> {
    list_pending_key_paths(path).into_iter().find(|path| has_key(path, role, &is_expected))
}

fn has_key(path: &Path, role: KeyRole, is_expected: impl Fn(Ed25519PublicKey) -> bool) -> bool {
    role.get_kind().read_file(path).is_ok_and(|seed| is_expected(role.derive_public_key(&seed)))
}
