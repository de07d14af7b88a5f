//! Signs approvals, and selects the valid ones.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use silverbrook_cli_support::error::InputError;
use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_types::{
    AdminKey, Approval, ApprovalSignature, ApprovedChange, Authority, BlsSignature, Digest,
    Ed25519PublicKey, EpochDescriptor, FormatVersion, MemberIndex, TransferKey, ValidatorKeys,
    ValidatorSigner,
};

use crate::approved_numbers::ApprovedNumbers;
use crate::change_file::ChangeFile;
use crate::seal_files::get_parent;

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct ApprovalFile {
    format_version: FormatVersion,
    change_digest: Digest,
    /// Identifies the member: its admin key, or the transfer key of one that has none.
    public_key: Ed25519PublicKey,
    signature: ApprovalSignature,
    /// For a restart: the votes of the member's validator for the unfinalized heights, lowest first.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub finality_votes: Vec<BlsSignature>,
    /// For a restart: the member's statement that its validator's voting record is intact (rule D9).
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub intact_record: Option<ApprovalSignature>,
}

/// The files whose approval is valid. Their other fields are unverified.
pub(crate) type ValidFiles<'a> = BTreeMap<MemberIndex, &'a ApprovalFile>;

/// The secret keys with which a member approves.
pub(crate) struct Approver {
    /// The admin key, or the transfer key of a member that has none.
    key: AdminKey,
    pub key_path: PathBuf,
    /// Only for a member without an admin key.
    validator_keys: Option<ValidatorKeys>,
}

impl Approver {
    pub fn load_admin_key(path: &Path) -> Result<Self, InputError> {
        let key = AdminKey::from_seed(&read_key_file(path, KeyKind::Admin)?);
        Ok(Self { key, key_path: path.to_owned(), validator_keys: None })
    }

    pub fn load_online_keys(
        transfer_path: &Path,
        validator_path: &Path,
    ) -> Result<Self, InputError> {
        let key = TransferKey::from_seed(&read_key_file(transfer_path, KeyKind::Transfer)?);
        let keys = ValidatorKeys::from_seed(&read_key_file(validator_path, KeyKind::Validator)?);
        Ok(Self { key, key_path: transfer_path.to_owned(), validator_keys: Some(keys) })
    }

    /// Signs a change other than a restart, after it has checked and recorded the admissions.
    pub fn approve_change(&self, change: &ChangeFile) -> Result<ApprovalFile, InputError> {
        ApprovedNumbers::record_approval(&get_parent(&self.key_path), change, 0)?;
        Ok(self.sign_change(change))
    }

    pub fn sign_change(&self, change: &ChangeFile) -> ApprovalFile {
        let change_digest = change.compute_digest();
        ApprovalFile {
            format_version: FormatVersion,
            change_digest,
            public_key: self.key.get_public_key(),
            signature: self.sign_digest(change_digest),
            finality_votes: Vec::new(),
            intact_record: None,
        }
    }

    pub fn sign_intact_record(&self, change: &ChangeFile) -> ApprovalSignature {
        self.sign_digest(compute_intact_record_digest(change))
    }

    fn sign_digest(&self, digest: Digest) -> ApprovalSignature {
        let signature = self.key.sign_digest(digest);
        match &self.validator_keys {
            None => ApprovalSignature::Admin(signature),
            Some(keys) => ApprovalSignature::OnlineKeys {
                transfer: signature,
                identity: keys.sign_identity(digest),
            },
        }
    }
}

impl ApprovalFile {
    /// Whether `member` has signed that its voting record was intact when it approved `change`.
    pub fn has_intact_record(
        &self,
        change: &ChangeFile,
        descriptor: &EpochDescriptor,
        member: MemberIndex,
    ) -> bool {
        self.intact_record.is_some_and(|signature| {
            let (approval, digest) =
                (Approval { member, signature }, compute_intact_record_digest(change));
            descriptor.verify_approval(&approval, &change.proposal, digest).is_ok()
        })
    }

    pub fn verify(
        &self,
        change: &ChangeFile,
        descriptor: &EpochDescriptor,
    ) -> Result<Approval, String> {
        if self.change_digest != change.compute_digest() {
            return Err("it approves another change".into());
        }
        let member = match change.proposal.authority {
            Authority::Member(member)
                if descriptor.find_claimed_notice(&change.proposal).is_some() =>
            {
                Some(member)
            }
            _ => descriptor.find_member(|record| {
                record.admin_key.or(record.transfer_key) == Some(self.public_key)
            }),
        };
        let member = member.ok_or("its key is not a member's admin key")?;
        let approval = Approval { member, signature: self.signature };
        let result = descriptor.verify_approval(&approval, &change.proposal, self.change_digest);
        result.map(|()| approval).map_err(|error| error.to_string())
    }
}

/// Leaves out each invalid approval with a warning, so that one member cannot block a change.
pub(crate) fn select_approvals(
    change: &ChangeFile,
    descriptor: &EpochDescriptor,
    files: &[(String, ApprovalFile)],
) -> ApprovedChange {
    let mut approvals = BTreeMap::new();
    for (label, file) in files {
        match file.verify(change, descriptor) {
            Ok(approval) => _ = approvals.insert(approval.member, approval),
            Err(reason) => tracing::warn!("ignoring {label}: {reason}"),
        }
    }
    ApprovedChange {
        proposal: change.proposal.clone(),
        approvals: approvals.into_values().collect(),
    }
}

pub(crate) fn select_valid_files<'a>(
    change: &ChangeFile,
    descriptor: &EpochDescriptor,
    files: &'a [(String, ApprovalFile)],
) -> ValidFiles<'a> {
    let valid = files
        .iter()
        .filter_map(|(_, file)| Some((file.verify(change, descriptor).ok()?.member, file)));
    valid.collect()
}

fn compute_intact_record_digest(change: &ChangeFile) -> Digest {
    Digest::compute("intact voting record", &change.compute_digest())
}
