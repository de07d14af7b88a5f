//! A member's key files, and their replacement.
//!
//! A new key waits in `FILE.new`, where a validator and a client look for it too. So they switch at
//! the seal, and an interrupted rotation loses nothing.

use std::os::unix::fs::{MetadataExt, chown};
use std::path::{Path, PathBuf};

use anyhow::Context;
use silverbrook_cli_support::error::{InputError, ensure_input};
use silverbrook_cli_support::files::sync_parent;
use silverbrook_cli_support::keys::{
    ADMIN_KEY_FILE, KeyKind, Seed, VALIDATOR_KEY_FILE, get_pending_key_path, load_or_generate_key,
};
use silverbrook_cli_support::session::Session;
use silverbrook_types::{
    Action, EpochDescriptor, KeyPurpose, MemberIndex, MemberRecord, NewKey, NewValidatorKey,
    TransferKey, ValidatorKeys,
};

use crate::approval::ApprovalFile;
use crate::change_file::ChangeFile;

#[derive(Clone, Copy, PartialEq, Eq, clap::ValueEnum)]
pub(crate) enum KeyRole {
    Transfer,
    Validator,
    Admin,
}

pub(crate) struct MemberKeyFiles {
    transfer: PathBuf,
    validator: PathBuf,
    pub admin: PathBuf,
}

impl MemberKeyFiles {
    pub fn locate(session: &Session, member: MemberIndex) -> Self {
        let directory = session.get_member_directory(member);
        Self {
            transfer: session.get_transfer_key_path(member),
            validator: directory.join(VALIDATOR_KEY_FILE),
            admin: directory.join(ADMIN_KEY_FILE),
        }
    }

    pub fn get_path(&self, role: KeyRole) -> &Path {
        match role {
            KeyRole::Transfer => &self.transfer,
            KeyRole::Validator => &self.validator,
            KeyRole::Admin => &self.admin,
        }
    }

    /// Returns the approval with a label for messages.
    pub fn approve_change(
        &self,
        change: &ChangeFile,
        descriptor: &EpochDescriptor,
        record: &MemberRecord,
    ) -> Result<(String, ApprovalFile), InputError> {
        let approval = if descriptor.find_claimed_notice(&change.proposal).is_some() {
            ApprovalFile::sign_with_admin_key(change, &get_pending_key_path(&self.admin))
        } else if record.admin_key.is_some() {
            ensure_input!(
                self.admin.exists(),
                "{} does not exist; give --admin-key FILE, or --output FILE to approve the change offline",
                self.admin.display()
            );
            ApprovalFile::sign_with_admin_key(change, &self.admin)
        } else {
            ApprovalFile::sign_with_online_keys(change, &self.transfer, &self.validator)
        };
        Ok((format!("the approval of {:?}", record.name), approval?))
    }
}

impl KeyRole {
    /// Generates the key that will replace `path`, unless an earlier attempt has.
    pub fn prepare_pending_key(self, path: &Path) -> anyhow::Result<Seed> {
        let pending_path = get_pending_key_path(path);
        let seed = load_or_generate_key(&pending_path, self.get_kind())?;
        // The service that reads the old key must be able to read the new one.
        if let Ok(old) = path.metadata() {
            chown(&pending_path, Some(old.uid()), Some(old.gid()))
                .and_then(|()| std::fs::set_permissions(&pending_path, old.permissions()))
                .with_context(|| {
                    format!("cannot give {} the owner of the old key", pending_path.display())
                })?;
        }
        Ok(seed)
    }

    /// Moves the pending key over `path` if `descriptor` has it. Returns whether it did.
    pub fn install_pending_key(
        self,
        path: &Path,
        descriptor: &EpochDescriptor,
        member: MemberIndex,
    ) -> anyhow::Result<bool> {
        let (pending_path, record) = (get_pending_key_path(path), descriptor.get_member(member)?);
        let is_in_force = self.get_kind().read_file(&pending_path).is_ok_and(|seed| {
            let public_key = Some(TransferKey::from_seed(&seed).get_public_key());
            match self {
                Self::Transfer => record.transfer_key == public_key,
                Self::Admin => record.admin_key == public_key,
                Self::Validator => {
                    record.validator_key == Some(ValidatorKeys::from_seed(&seed).get_public_key())
                }
            }
        });
        if is_in_force {
            let rename = std::fs::rename(&pending_path, path).and_then(|()| sync_parent(path));
            rename.with_context(|| {
                format!("the new key is in force, but is still in {}", pending_path.display())
            })?;
            tracing::info!(
                "{} holds the new key; back it up, and erase the copies of the old one",
                path.display()
            );
        }
        Ok(is_in_force)
    }

    pub fn create_action(self, seed: &Seed, member: MemberIndex, purpose: KeyPurpose) -> Action {
        let key = NewKey::new(&TransferKey::from_seed(seed), purpose);
        match self {
            Self::Transfer => Action::SetTransferKey { member, key },
            Self::Admin => Action::SetAdminKey { member, key },
            Self::Validator => {
                let key = NewValidatorKey::new(&ValidatorKeys::from_seed(seed), purpose);
                Action::SetValidatorKey { member, key: Box::new(key) }
            }
        }
    }

    fn get_kind(self) -> KeyKind {
        match self {
            Self::Transfer => KeyKind::Transfer,
            Self::Validator => KeyKind::Validator,
            Self::Admin => KeyKind::Admin,
        }
    }
}
