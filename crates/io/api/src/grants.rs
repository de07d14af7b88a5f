//! The query for proved grants, and their JSON views.

use std::fmt;
use std::str::FromStr;

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;
use silverbrook_types::{
    AccountId, Amount, Grant, GrantEvent, GrantFilter, GrantId, GrantKey, GrantProof, GrantTerms,
    Height, LedgerClock, MemberIndex, Operation, Reference,
};
use utoipa::ToSchema;

/// Bound on `filter.limit` of a [`GrantQuery`], and on its `accounts`.
pub const MAX_QUERY_ITEMS: usize = 2 * MAX_REQUEST_OPERATIONS;
/// Bound on the encoding of a `Certified<ProvedGrants>`: a full table, and the most account proofs.
pub const MAX_PROVED_GRANTS_BYTES: usize = 16 << 20;

#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct GrantQuery {
    pub filter: GrantFilter,
    /// The accounts to prove. `None` stands for those of the selected grants.
    pub accounts: Option<Vec<AccountId>>,
}

/// Grants and accounts of one height. `P` is `AccountProof`.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct ProvedGrants<P> {
    pub grants: GrantProof,
    /// In the order of [`GrantQuery::list_accounts`].
    pub accounts: Vec<P>,
}

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, strum::EnumString,
)]
#[serde(rename_all = "snake_case")]
#[strum(serialize_all = "snake_case")]
pub enum GrantRole {
    Owner,
    Grantee,
}

/// The first grant of a page, as `OWNER-ACCOUNT`.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct GrantCursor(pub GrantKey);

#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected the `next_cursor` of a page of grants, of the form OWNER-ACCOUNT")]
pub struct GrantCursorError;

/// A live grant, with its account's balance at the same height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GrantRecord {
    #[serde(flatten)]
    pub grant: GrantFields,
    /// Null unless `owner` owned the account when it gave the grant. Such a grant secures nothing, and its grantee never sees it.
    #[schema(value_type = Option<String>, required = true)]
    pub balance: Option<Amount>,
    /// The owner's transfer key was revoked, so the account takes no deposits until the lock ends or is renewed.
    #[serde(default)]
    pub suspends_deposits: bool,
    #[schema(value_type = u64)]
    pub height: Height,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GrantPage {
    #[schema(value_type = u64)]
    pub height: Height,
    /// In increasing order of owner and account.
    pub grants: Vec<GrantRecord>,
    /// Null on the last page. An earlier page may be short, and a later one is of a later height.
    #[schema(value_type = Option<String>)]
    pub next_cursor: Option<GrantCursor>,
}

/// A grant as its owner signed it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GrantFields {
    #[schema(value_type = String)]
    pub grant_id: GrantId,
    #[schema(value_type = u16)]
    pub owner: MemberIndex,
    #[schema(value_type = u32, format = Int64)]
    pub account: AccountId,
    #[schema(value_type = u16)]
    pub grantee: MemberIndex,
    /// The grant is live in the batches that are ordered earlier.
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
    /// The owner can neither debit the account nor end the grant.
    pub is_locked: bool,
}

/// Every field of an operation that creates a grant, also if it was denied.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TermFields {
    #[schema(value_type = u32, format = Int64)]
    pub account: AccountId,
    #[schema(value_type = u16)]
    pub grantee: MemberIndex,
    pub expiry_ms: u64,
    pub is_locked: bool,
    /// `0` if it has none.
    pub reference: String,
    /// The operation could only renew the grant with its `grant_id`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub is_renewal: bool,
}

/// Under rules version 2, it does not show that the owner owns the account. Read the grant for its balance.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct GrantChange {
    #[schema(inline)]
    pub event: GrantChangeKind,
    #[serde(flatten)]
    pub grant: GrantFields,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum GrantChangeKind {
    /// Also a renewal.
    Created,
    Ended,
}

impl GrantRecord {
    /// Whether `member` is the owner, or the grantee of a grant that can debit its account.
    pub fn is_visible_to(&self, member: MemberIndex) -> bool {
        member == self.grant.owner || member == self.grant.grantee && self.balance.is_some()
    }
}

impl TermFields {
    /// `None` unless `operation` creates or renews a grant.
    pub fn new(operation: &Operation, reference: &Reference) -> Option<Self> {
        let GrantTerms { account, grantee, expiry_ms, is_locked } = operation.get_grant_terms()?;
        let (reference, is_renewal) = (reference.to_string(), operation.get_grant_id().is_some());
        Some(Self { account, grantee, expiry_ms, is_locked, reference, is_renewal })
    }
}

impl GrantQuery {
    /// `grants` are those that the filter selects.
    pub fn list_accounts(&self, grants: &[Grant]) -> Vec<AccountId> {
        let list_granted = || grants.iter().map(|grant| grant.terms.account).collect();
        self.accounts.clone().unwrap_or_else(list_granted)
    }
}

impl fmt::Display for GrantCursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.0.owner, self.0.account)
    }
}

impl FromStr for GrantCursor {
    type Err = GrantCursorError;

    fn from_str(text: &str) -> Result<Self, GrantCursorError> {
        let parse_key = |(owner, account): (&str, &str)| {
            Some(Self(GrantKey { owner: owner.parse().ok()?, account: account.parse().ok()? }))
        };
        text.split_once('-').and_then(parse_key).ok_or(GrantCursorError)
    }
}

impl From<GrantCursor> for String {
    fn from(cursor: GrantCursor) -> Self {
        cursor.to_string()
    }
}

impl TryFrom<String> for GrantCursor {
    type Error = GrantCursorError;

    fn try_from(text: String) -> Result<Self, GrantCursorError> {
        text.parse()
    }
}

impl GrantFields {
    /// `clock` is that of the height at which the grant has these terms.
    pub fn new(Grant { id, terms, .. }: Grant, clock: &LedgerClock) -> Self {
        let GrantTerms { account, grantee, expiry_ms, is_locked } = terms;
        let expiry_ms = clock.to_unix_ms(expiry_ms);
        let expires_at =
            expiry_ms.try_into().ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
        let expires_at = expires_at.unwrap_or(Timestamp::MAX);
        Self { grant_id: id, owner: id.get_owner(), account, grantee, expires_at, is_locked }
    }
}

impl GrantChange {
    /// `None` for a debit.
    pub fn from_event(event: GrantEvent, get_clock: impl FnOnce() -> LedgerClock) -> Option<Self> {
        let (event, grant) = match event {
            GrantEvent::Debit(_) | GrantEvent::DeniedDebit(_) => return None,
            GrantEvent::Created(grant) => (GrantChangeKind::Created, grant),
            GrantEvent::Ended(grant) => (GrantChangeKind::Ended, grant),
        };
        Some(Self { event, grant: GrantFields::new(grant, &get_clock()) })
    }
}
