//! Signs approvals, and selects the valid ones.

use std::collections::BTreeMap;
use std::path::Path;

use serde::{Deserialize, Serialize};
use silverbrook_cli_support::error::InputError;
use silverbrook_cli_support::keys::{KeyKind, read_key_file};
use silverbrook_types::{
    AdminKey, Approval, ApprovalSignature, ApprovedChange, Authority, BlsSignature, Digest,
    Ed25519PublicKey, EpochDescriptor, FormatVersion, TransferKey, ValidatorIndex, ValidatorKeys,
    ValidatorSigner,
};

use crate::admission_log::AdmissionLog;
use crate::change_file::ChangeFile;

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
}

pub(crate) type FinalityVotes = BTreeMap<ValidatorIndex, Vec<BlsSignature>>;

impl ApprovalFile {
    pub fn sign_with_admin_key(change: &ChangeFile, path: &Path) -> Result<Self, InputError> {
        let key = AdminKey::from_seed(&read_key_file(path, KeyKind::Admin)?);
        Ok(Self::new(change, &key, path, |digest| {
            ApprovalSignature::Admin(key.sign_digest(digest))
        }))
    }

    pub fn sign_with_online_keys(
        change: &ChangeFile,
        transfer_path: &Path,
        validator_path: &Path,
    ) -> Result<Self, InputError> {
        let key = TransferKey::from_seed(&read_key_file(transfer_path, KeyKind::Transfer)?);
        let keys = ValidatorKeys::from_seed(&read_key_file(validator_path, KeyKind::Validator)?);
        Ok(Self::new(change, &key, transfer_path, |digest| ApprovalSignature::OnlineKeys {
            transfer: key.sign_digest(digest),
            identity: keys.sign_identity(digest),
        }))
    }

    fn new(
        change: &ChangeFile,
        key: &AdminKey,
        key_path: &Path,
        sign: impl FnOnce(Digest) -> ApprovalSignature,
    ) -> Self {
        AdmissionLog::record_change(change, key_path);
        let (change_digest, public_key) = (change.compute_digest(), key.get_public_key());
        Self {
            format_version: FormatVersion,
            change_digest,
            public_key,
            signature: sign(change_digest),
            finality_votes: Vec::new(),
        }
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

/// The votes in the valid approvals. The votes themselves are unverified.
pub(crate) fn select_finality_votes(
    change: &ChangeFile,
    descriptor: &EpochDescriptor,
    files: &[(String, ApprovalFile)],
) -> FinalityVotes {
    let votes = files.iter().filter_map(|(_, file)| {
        Some((file.verify(change, descriptor).ok()?.member.into(), file.finality_votes.clone()))
    });
    votes.collect()
}
