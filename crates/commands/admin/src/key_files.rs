//! A member's key files.

use std::path::{Path, PathBuf};

use silverbrook_cli_support::error::{InputError, ensure_input};
use silverbrook_cli_support::keys::{
    ADMIN_KEY_FILE, KeyKind, Seed, VALIDATOR_KEY_FILE, get_pending_key_path,
};
use silverbrook_cli_support::session::Session;
use silverbrook_types::{
    Action, Ed25519PublicKey, EpochDescriptor, KeyPurpose, MemberIndex, MemberRecord, NewKey,
    NewValidatorKey, TransferKey, ValidatorKeys,
};

use crate::approval::{ApprovalFile, Approver};
use crate::change_file::ChangeFile;
use crate::pending_key::find_pending_path;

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

    /// A file with the path of the `--key-file` that `key` replaces. The change file cannot hold that path,
    /// because other members may alter it.
    pub fn get_link_path(&self, key: Ed25519PublicKey) -> PathBuf {
        self.validator.with_file_name(format!("key-file-{:.16}", key.to_string()))
    }

    /// Returns the approval with a label for messages.
    pub fn approve_change(
        &self,
        change: &ChangeFile,
        descriptor: &EpochDescriptor,
        record: &MemberRecord,
    ) -> Result<(String, ApprovalFile), InputError> {
        let approver = if descriptor.find_claimed_notice(&change.proposal).is_some() {
            Approver::load_admin_key(&get_pending_key_path(&self.admin))
        } else if let Some(path) =
            find_pending_path(&self.admin, KeyRole::Admin, |key| Some(key) == record.admin_key)
        {
            // Its rotation took effect after the command had ended.
            Approver::load_admin_key(&path)
        } else if record.admin_key.is_some() {
            ensure_input!(
                self.admin.exists(),
                "{} does not exist; give --admin-key FILE, or --output FILE to approve the change offline",
                self.admin.display()
            );
            Approver::load_admin_key(&self.admin)
        } else {
            Approver::load_online_keys(&self.transfer, &self.validator)
        };
        Ok((format!("the approval of {:?}", record.name), approver?.approve_change(change)?))
    }
}

impl KeyRole {
    /// The key by which a member's record names the secret `seed`.
    pub fn derive_public_key(self, seed: &Seed) -> Ed25519PublicKey {
        match self {
            Self::Transfer | Self::Admin => TransferKey::from_seed(seed).get_public_key(),
            Self::Validator => ValidatorKeys::from_seed(seed).get_identity_key(),
        }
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

    pub fn get_kind(self) -> KeyKind {
        match self {
            Self::Transfer => KeyKind::Transfer,
            Self::Validator => KeyKind::Validator,
            Self::Admin => KeyKind::Admin,
        }
    }
}
