//! A grant, its id, and the terms that its owner signs.

use std::io;

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_crypto::define_bytes;

use crate::{AccountId, Digest, KeyDigest, MemberIndex, Request};

define_bytes!(
    /// The owner's index in 2 bytes, and 14 bytes of a digest of the creating operation. So an id
    /// locates its grant, and an old debit cannot use a later grant with another key.
    /// From rules version 3 on, the account and the grantee replace the first 6 bytes of that digest.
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

/// The id's owner need not own the account. If it does not, the grant debits nothing.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Grant {
    pub id: GrantId,
    pub terms: GrantTerms,
    pub lock_state: LockState,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LockState {
    /// Also the state of a valid unlocked grant, and of every grant in a verdict.
    Unproved,
    /// The row of its creation or last renewal has proved that the id's owner owns the account.
    Proved,
    /// The owner's transfer key has since been revoked. A thief may have created the lock, so the
    /// account takes no deposits until the lock ends or the owner renews it.
    Revoked,
    /// The row has shown that the id's owner did not own the account, so the result was a rejection. The
    /// next seal or restart removes the grant. It may be unlocked.
    Void,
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

    /// The id of a new grant by the operation at `offset` in `request` from rules version 3 on, if its call
    /// has a key. A repeat after a restart gets the same id, which the repeated debits and ends name.
    pub fn compute_from_key(request: &Request, offset: usize) -> Option<Self> {
        let (range, call) =
            request.iterate_call_views().find(|(range, _)| range.contains(&offset))?;
        let terms = request.operations.get(offset)?.get_grant_terms()?;
        Some(Self::compute_for_call(request.key.member, call.key?, terms, offset - range.start))
    }

    /// [`Self::compute_from_key`] for the operation at `offset` in the call of `owner` with `key`.
    pub fn compute_for_call(
        owner: MemberIndex,
        key: KeyDigest,
        terms: GrantTerms,
        offset: usize,
    ) -> Self {
        // The timestamp of an expiry changes with a repair of the ledger's time.
        let content = (key, terms.account, terms.grantee, terms.is_locked);
        Self::compute(owner, Digest::compute("keyed grant", &content), offset)
    }

    /// The id of a new grant from rules version 3 on: bytes 2 to 7 are the account and the grantee of `terms`.
    #[must_use]
    pub fn with_terms(mut self, terms: GrantTerms) -> Self {
        self.0[2..6].copy_from_slice(&terms.account.0.to_be_bytes());
        self.0[6..8].copy_from_slice(&terms.grantee.0.to_be_bytes());
        self
    }

    /// An id from a caller may name a member that does not exist.
    pub fn get_owner(self) -> MemberIndex {
        MemberIndex(u16::from_be_bytes([self.0[0], self.0[1]]))
    }
}

impl Grant {
    pub fn new(id: GrantId, terms: GrantTerms) -> Self {
        Self { id, terms, lock_state: LockState::Unproved }
    }

    pub fn get_key(&self) -> GrantKey {
        GrantKey { owner: self.id.get_owner(), account: self.terms.account }
    }
}

/// The last byte extends `is_locked`, so a grant of rules version 2 keeps its encoding.
impl BorshSerialize for Grant {
    fn serialize<W: io::Write>(&self, writer: &mut W) -> io::Result<()> {
        let GrantTerms { account, grantee, expiry_ms, is_locked } = self.terms;
        let code = match self.lock_state {
            LockState::Unproved => u8::from(is_locked),
            LockState::Proved => 2,
            LockState::Revoked => 3,
            LockState::Void => 4 + u8::from(is_locked),
        };
        (self.id, account, grantee, expiry_ms, code).serialize(writer)
    }
}

impl BorshDeserialize for Grant {
    fn deserialize_reader<R: io::Read>(reader: &mut R) -> io::Result<Self> {
        let (id, account, grantee, expiry_ms, code): (_, _, _, _, u8) =
            BorshDeserialize::deserialize_reader(reader)?;
        let lock_state = match code {
            0 | 1 => LockState::Unproved,
            2 => LockState::Proved,
            3 => LockState::Revoked,
            4 | 5 => LockState::Void,
            _ => {
                let message = format!("the lock state is {code}, expected 0 to 5");
                return Err(io::Error::new(io::ErrorKind::InvalidData, message));
            }
        };
        let terms = GrantTerms { account, grantee, expiry_ms, is_locked: !matches!(code, 0 | 4) };
        Ok(Self { id, terms, lock_state })
    }
}
