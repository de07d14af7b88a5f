//! JSON views of grants.

use jiff::Timestamp;
use serde::{Deserialize, Serialize};
use silverbrook_types::{AccountId, Grant, GrantEvent, GrantId, GrantTerms, MemberIndex};
use utoipa::ToSchema;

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
    /// The grant is live in the batches with an earlier timestamp.
    #[schema(value_type = String, format = DateTime)]
    pub expires_at: Timestamp,
    /// The owner can neither debit the account nor end the grant.
    pub is_locked: bool,
}

/// It does not show that the owner owns the account. Read the grant for that, and for its balance.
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

impl From<Grant> for GrantFields {
    fn from(Grant { id, terms }: Grant) -> Self {
        let GrantTerms { account, grantee, expiry_ms, is_locked } = terms;
        let expires_at =
            expiry_ms.try_into().ok().and_then(|ms| Timestamp::from_millisecond(ms).ok());
        let expires_at = expires_at.unwrap_or(Timestamp::MAX);
        Self { grant_id: id, owner: id.get_owner(), account, grantee, expires_at, is_locked }
    }
}

impl GrantChange {
    /// `None` for a debit.
    pub fn from_event(event: GrantEvent) -> Option<Self> {
        let (event, grant) = match event {
            GrantEvent::Debit(_) | GrantEvent::DeniedDebit(_) => return None,
            GrantEvent::Created(grant) => (GrantChangeKind::Created, grant),
            GrantEvent::Ended(grant) => (GrantChangeKind::Ended, grant),
        };
        Some(Self { event, grant: grant.into() })
    }
}
