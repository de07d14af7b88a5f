//! JSON views of accounts and history. They carry no proof, so ask a validator that you trust.

use std::fmt;
use std::str::FromStr;

use serde::{Deserialize, Serialize};
use silverbrook_types::{
    AccountId, Amount, FeedTransfer, Height, MemberIndex, Reference, RequestId, Transfer,
};
use utoipa::{IntoParams, ToSchema};

use crate::{ErrorCode, Problem};

/// The entries in a page of a statement or feed, if the query has no `limit`.
pub const DEFAULT_PAGE_ENTRIES: usize = 100;

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct AccountRecord {
    #[schema(value_type = u32, format = Int64)]
    pub account: AccountId,
    #[schema(value_type = u16)]
    pub owner: MemberIndex,
    #[schema(value_type = String)]
    pub balance: Amount,
    #[schema(value_type = u64)]
    pub height: Height,
}

/// The position of an operation in the ledger's total order, written `height-index`. It means the
/// same on every validator.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(into = "String", try_from = "String")]
pub struct Cursor {
    pub height: Height,
    pub index: u32,
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("expected a cursor of the form height-index, such as 120-0")]
pub struct CursorError;

/// What the caller signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransferFields {
    #[schema(value_type = u32, format = Int64)]
    pub from: AccountId,
    #[schema(value_type = u32, format = Int64)]
    pub to: AccountId,
    #[schema(value_type = String)]
    pub amount: Amount,
    /// The caller's identifier: a 64-bit number in decimal, or a text of up to 35 characters.
    pub reference: String,
    pub linked: bool,
}

/// A finalized transfer.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransferRecord {
    #[schema(value_type = u64)]
    pub height: Height,
    pub index: u32,
    pub timestamp_ms: u64,
    /// The member that signed it.
    #[schema(value_type = u16)]
    pub member: MemberIndex,
    #[schema(value_type = String)]
    pub request_id: RequestId,
    /// `applied`, or the reason for the rejection.
    pub status: String,
    #[serde(flatten)]
    pub transfer: TransferFields,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct RequestRecord {
    #[schema(value_type = u16)]
    pub member: MemberIndex,
    #[schema(value_type = String)]
    pub id: RequestId,
    #[schema(value_type = u64)]
    pub height: Height,
    pub timestamp_ms: u64,
    pub expiry_ms: u64,
    pub operations: Vec<OperationRecord>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct OperationRecord {
    /// Index within the batch.
    pub index: u32,
    /// `applied`, or the reason for the rejection.
    pub status: String,
    /// Null for an operation that opens an account.
    pub transfer: Option<TransferFields>,
    #[schema(value_type = Option<u32>, format = Int64)]
    pub opened_account: Option<AccountId>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct StatementQuery {
    /// First height of the statement. Default: genesis.
    #[param(value_type = Option<u64>)]
    pub from_height: Height,
    /// Last height of the statement. Default: the latest. Required with `cursor`.
    #[param(value_type = Option<u64>)]
    pub to_height: Option<Height>,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>)]
    pub cursor: Option<Cursor>,
    /// Entries in the page. Default 100, at most 1,000.
    pub limit: Option<usize>,
    /// With `csv`, the other fields of the page are in the headers `to-height`, `opening-balance`,
    /// `closing-balance` and `next-cursor`.
    #[param(inline)]
    pub format: StatementFormat,
    /// How long to wait for `to_height`. Default 10,000, at most 60,000.
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StatementFormat {
    #[default]
    Json,
    Csv,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementPage {
    #[schema(value_type = u32, format = Int64)]
    pub account: AccountId,
    #[schema(value_type = u64)]
    pub from_height: Height,
    #[schema(value_type = u64)]
    pub to_height: Height,
    /// The balance before `from_height`.
    #[schema(value_type = String)]
    pub opening_balance: Amount,
    /// The balance after `to_height`.
    #[schema(value_type = String)]
    pub closing_balance: Amount,
    pub entries: Vec<StatementEntry>,
    /// Null on the last page. An earlier page may be short.
    #[schema(value_type = Option<String>)]
    pub next_cursor: Option<Cursor>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementEntry {
    #[serde(flatten)]
    pub record: TransferRecord,
    /// The balance after the transfer.
    #[schema(value_type = String)]
    pub balance: Amount,
    /// The member that owns the transfer's other account.
    #[schema(value_type = u16)]
    pub counterparty: MemberIndex,
    pub counterparty_name: String,
}

#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct FeedQuery {
    /// The `next_cursor` of the previous page. Default: genesis.
    #[param(value_type = Option<String>)]
    pub cursor: Option<Cursor>,
    /// The feed ends at this height. Default: the latest.
    #[param(value_type = Option<u64>)]
    pub to_height: Option<Height>,
    /// Lists only the transfers with exactly this reference.
    #[param(value_type = Option<String>)]
    pub reference: Option<Reference>,
    /// Entries in the page. Default 100, at most 1,000.
    pub limit: Option<usize>,
    /// How long to wait for the cursor's height. Default 10,000, at most 60,000.
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedPage {
    pub entries: Vec<FeedEntry>,
    #[schema(value_type = String)]
    pub next_cursor: Cursor,
    /// The validator's height when it read the page, or else `to_height`.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Whether `next_cursor` is past `height`.
    pub is_caught_up: bool,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedEntry {
    #[serde(flatten)]
    pub record: TransferRecord,
    /// The member signed the transfer, whatever its status.
    pub is_outgoing: bool,
    /// The transfer applied and credited an account of the member.
    pub is_incoming: bool,
}

impl TransferFields {
    pub fn new(Transfer { from, to, amount, linked, .. }: Transfer, reference: &Reference) -> Self {
        Self { from, to, amount, reference: reference.to_string(), linked }
    }
}

impl TransferRecord {
    pub fn get_cursor(&self) -> Cursor {
        Cursor { height: self.height, index: self.index }
    }
}

impl StatementQuery {
    pub fn check_cursor(&self) -> Result<(), Problem> {
        if self.cursor.is_some() && self.to_height.is_none() {
            let detail = "cursor needs the to_height of the first page, so that all pages agree";
            return Err(Problem::new(ErrorCode::Malformed, detail));
        }
        Ok(())
    }
}

impl FeedEntry {
    /// The entry of `transfer` in the feed of `member`.
    pub fn new(
        member: MemberIndex,
        height: Height,
        timestamp_ms: u64,
        transfer: &FeedTransfer,
    ) -> Self {
        let record = TransferRecord {
            height,
            index: transfer.index,
            timestamp_ms,
            member: transfer.request.member,
            request_id: transfer.request.id,
            status: transfer.outcome.as_str().into(),
            transfer: TransferFields::new(transfer.transfer, &transfer.get_reference()),
        };
        let (is_outgoing, is_incoming) = (record.member == member, transfer.payee == Some(member));
        Self { record, is_outgoing, is_incoming }
    }
}

impl fmt::Display for Cursor {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}-{}", self.height, self.index)
    }
}

impl FromStr for Cursor {
    type Err = CursorError;

    fn from_str(text: &str) -> Result<Self, CursorError> {
        let (height, index) = text.split_once('-').ok_or(CursorError)?;
        let height = height.parse().map_err(|_| CursorError)?;
        Ok(Self { height, index: index.parse().map_err(|_| CursorError)? })
    }
}

impl From<Cursor> for String {
    fn from(cursor: Cursor) -> Self {
        cursor.to_string()
    }
}

impl TryFrom<String> for Cursor {
    type Error = CursorError;

    fn try_from(text: String) -> Result<Self, CursorError> {
        text.parse()
    }
}
