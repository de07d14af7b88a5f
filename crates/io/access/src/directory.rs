//! The keys that identify validators and members to each other's API clients and servers.

use silverbrook_types::{
    Ed25519PublicKey, EpochHistory, MemberIndex, MemberRecord, ValidatorIndex,
};

use crate::Audience;

/// Always has the keys of the latest epoch that its history knows.
#[derive(Debug)]
pub struct KeyDirectory(EpochHistory);

impl KeyDirectory {
    pub fn new(epochs: &EpochHistory) -> Self {
        Self(epochs.clone())
    }

    /// Returns `None` if `validator` is not in the committee.
    pub fn get_audience(&self, validator: ValidatorIndex) -> Option<Audience> {
        let latest = self.0.get_latest();
        let record = latest.descriptor.get_member(validator.into()).ok();
        let identity_key = record.and_then(MemberRecord::get_identity_key)?;
        Some(Audience { genesis_root: self.0.genesis_root(), identity_key })
    }

    pub fn find_member(&self, transfer_key: Ed25519PublicKey) -> Option<MemberIndex> {
        self.0
            .get_latest()
            .descriptor
            .find_member(|record| record.transfer_key == Some(transfer_key))
    }

    pub fn is_removed(&self, member: MemberIndex) -> bool {
        let latest = self.0.get_latest();
        latest.descriptor.get_member(member).is_ok_and(|record| record.validator_key.is_none())
    }
}
