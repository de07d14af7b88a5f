//! A grant, its id, and the terms that its owner signs.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_crypto::define_bytes;

use crate::{AccountId, Digest, MemberIndex};

define_bytes!(
    /// The owner's index in 2 bytes, and 14 bytes of a digest of the creating operation. So an id
    /// locates its grant, and an old debit cannot use a later grant on the same account.
    GrantId[16]
);

#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantTerms {
    pub account: AccountId,
    pub grantee: MemberIndex,
    /// The grant is live in the batches whose timestamp is below this Unix time.
    pub expiry_ms: u64,
    /// The owner can neither debit the account nor end the grant.
    pub is_locked: bool,
}

/// Nothing shows that the id's owner owns the account. If it does not, the grant debits nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Grant {
    pub id: GrantId,
    pub terms: GrantTerms,
}

/// The key of a grant in the table, and the order of every list of grants.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, BorshSerialize, BorshDeserialize,
)]
pub struct GrantKey {
    pub owner: MemberIndex,
    pub account: AccountId,
}

impl GrantId {
    /// The id of a new grant by the operation at `offset` in the request with `signing_digest`.
    pub fn compute(owner: MemberIndex, signing_digest: Digest, offset: usize) -> Self {
        let mut bytes = Digest::compute("grant id", &(signing_digest, offset as u32)).truncate();
        bytes[..2].copy_from_slice(&owner.0.to_be_bytes());
        Self(bytes)
    }

    /// An id from a caller may name a member that does not exist.
    pub fn get_owner(self) -> MemberIndex {
        MemberIndex(u16::from_be_bytes([self.0[0], self.0[1]]))
    }
}

impl Grant {
    pub fn get_key(&self) -> GrantKey {
        GrantKey { owner: self.id.get_owner(), account: self.terms.account }
    }
}
