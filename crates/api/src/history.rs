//! JSON views of accounts and history. They carry no proof, so ask a validator that you trust.

use serde::{Deserialize, Serialize};
use silverbrook_types::{AccountId, Amount, Height, MemberIndex};
use utoipa::ToSchema;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountRecord {
    #[schema(value_type = u32)]
    pub account: AccountId,
    #[schema(value_type = u16)]
    pub owner: MemberIndex,
    #[schema(value_type = String)]
    pub balance: Amount,
    #[schema(value_type = u64)]
    pub height: Height,
}
