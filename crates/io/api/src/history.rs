//! JSON views of accounts and history. They carry no proof, so ask a validator that you trust.

use serde::{Deserialize, Deserializer, Serialize, Serializer};
use silverbrook_types::{
    AccountId, Amount, EpochHistory, FeedTransfer, GrantEvent, GrantId, GrantTerms, Height,
    MemberIndex, Operation, Reference, Request, RequestId, RequestKey, Timeline, Transfer,
};
use utoipa::{IntoParams, ToSchema};

use crate::{Cursor, Delimiter, ErrorCode, GrantChange, PageCursor, Problem, TermFields};

/// The entries in a page of a statement or feed, if the query has no `limit`.
pub const DEFAULT_PAGE_ENTRIES: usize = 100;
const ABSENT_REFERENCE: &str = "0";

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

/// What the caller signed.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct TransferFields {
    #[schema(value_type = u32, format = Int64)]
    pub from: AccountId,
    #[schema(value_type = u32, format = Int64)]
    pub to: AccountId,
    #[schema(value_type = String)]
    pub amount: Amount,
    /// The caller's identifier: a 64-bit number in decimal, or a text of up to 140 bytes. Null
    /// if there is none, which the ledger stores as the number 0.
    #[serde(serialize_with = "serialize_reference", deserialize_with = "deserialize_reference")]
    #[schema(value_type = Option<String>, required = true)]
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
    /// Present if the signer named a grant, or created one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub grant_id: Option<GrantId>,
    /// Present if a grant permitted the transfer: the member that it debits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u16>)]
    pub payer: Option<MemberIndex>,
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
    /// Null for an operation that opens an account, or that creates or ends a grant.
    pub transfer: Option<TransferFields>,
    #[schema(value_type = Option<u32>, format = Int64)]
    pub opened_account: Option<AccountId>,
    /// Present if the operation names a grant, or has created one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub grant_id: Option<GrantId>,
    /// Present if an end names an earlier grant than `grant_id`, which it has ended after a restart.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub requested_grant_id: Option<GrantId>,
    /// Present if the operation creates or renews a grant, whatever its status.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub terms: Option<TermFields>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct StatementQuery {
    /// First height of the statement. Default: genesis, or in JSON the first height that is kept.
    #[param(value_type = Option<u64>)]
    pub from_height: Option<Height>,
    /// Last height of the statement. Default: the latest. Required with `cursor`.
    #[param(value_type = Option<u64>)]
    pub to_height: Option<Height>,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>)]
    pub cursor: Option<PageCursor>,
    /// Entries in the page, at most 1,000. Default: 100 in JSON, and the whole statement in CSV.
    pub limit: Option<usize>,
    /// In CSV, the other fields of the page are in the headers `to-height`, `opening-balance`,
    /// `closing-balance` and `next-cursor`.
    #[param(inline)]
    pub format: StatementFormat,
    /// Separates the cells in CSV. Default: comma.
    #[param(inline)]
    pub delimiter: Option<Delimiter>,
    /// How long to wait for `to_height`. Default 10,000, at most 60,000.
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum StatementFormat {
    #[default]
    Json,
    Csv,
    /// CSV with a byte-order mark, dates, names, and columns for debits and credits.
    Spreadsheet,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct StatementPage {
    #[schema(value_type = u32, format = Int64)]
    pub account: AccountId,
    #[schema(value_type = u16)]
    pub owner: MemberIndex,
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
    pub next_cursor: Option<PageCursor>,
    /// Present if the query has no start, and the history through this height is pruned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub pruned_height: Option<Height>,
    /// Present with `to_date` or `to_time`: whether the period has ended, so that the statement cannot grow.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub is_final: Option<bool>,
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
    /// The `next_cursor` of the previous page. Default: the first height that is kept.
    #[param(value_type = Option<String>)]
    pub cursor: Option<PageCursor>,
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
    pub next_cursor: PageCursor,
    /// The validator's height when it read the page, or else `to_height`.
    #[schema(value_type = u64)]
    pub height: Height,
    /// Whether `next_cursor` is past `height`.
    pub is_caught_up: bool,
    /// Present if the query has no cursor, and the history through this height is pruned.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub pruned_height: Option<Height>,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct FeedEntry {
    #[serde(flatten)]
    pub record: TransferRecord,
    /// The member signed the transfer or is its `payer`, whatever its status.
    pub is_outgoing: bool,
    /// The transfer applied and credited an account of the member.
    pub is_incoming: bool,
    /// Present if the entry is no transfer, but the creation or end of a grant. Its amount is then 0.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grant: Option<GrantChange>,
}

impl TransferFields {
    pub fn new(Transfer { from, to, amount, linked, .. }: Transfer, reference: &Reference) -> Self {
        Self { from, to, amount, reference: reference.to_string(), linked }
    }

    pub fn get_reference(&self) -> Option<&str> {
        Some(self.reference.as_str()).filter(|&text| text != ABSENT_REFERENCE)
    }

    /// The effect on the balance of `account`, if the transfer applied.
    pub fn compute_change(&self, account: AccountId) -> i128 {
        let sign = i128::from(self.to == account) - i128::from(self.from == account);
        sign * i128::from(self.amount.0)
    }
}

impl RequestRecord {
    /// The request, if it has no calls, and so only numeric references. Only its receipt confirms that.
    pub fn rebuild_request(self, key: RequestKey) -> Option<Request> {
        let operations = self.operations.into_iter().map(OperationRecord::rebuild_operation);
        Some(Request::new(key, self.expiry_ms, operations.collect::<Option<_>>()?))
    }
}

impl OperationRecord {
    /// `None` if its reference is a text.
    fn rebuild_operation(self) -> Option<Operation> {
        Some(match (self.transfer, self.terms) {
            (Some(TransferFields { from, to, amount, reference, linked }), _) => {
                let reference = reference.parse().ok()?;
                let transfer = Transfer { from, to, amount, reference, linked };
                Operation::from_debit(transfer, self.grant_id)
            }
            (
                None,
                Some(TermFields { account, grantee, expiry_ms, is_locked, reference, is_renewal }),
            ) => {
                let terms = GrantTerms { account, grantee, expiry_ms, is_locked };
                let reference = reference.parse().ok()?;
                match self.grant_id.filter(|_| is_renewal) {
                    Some(grant_id) => Operation::RenewGrant { grant_id, terms, reference },
                    None => Operation::CreateGrant { terms, reference },
                }
            }
            (None, None) => self
                .requested_grant_id
                .or(self.grant_id)
                .map_or(Operation::OpenAccount, Operation::EndGrant),
        })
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

    /// The query from `first_height` on, if it names no start and asks for no entry below that.
    pub fn skip_pruned(&self, first_height: Height) -> Option<Self> {
        let mut bounds =
            self.to_height.into_iter().chain(self.cursor.map(|cursor| cursor.position.height));
        (self.from_height.is_none() && bounds.all(|height| height >= first_height))
            .then_some(Self { from_height: Some(first_height), ..*self })
    }
}

impl FeedQuery {
    /// The height that must be finalized before the query has an answer. No page has a `next_cursor`
    /// beyond the next height, so a later cursor is another ledger's, and would skip transfers.
    pub fn get_required_height(&self) -> Height {
        self.to_height.unwrap_or_default().max(self.get_start().height.previous())
    }

    /// The position of the first entry that the page may have.
    pub fn get_start(&self) -> Cursor {
        self.cursor.unwrap_or_default().position
    }

    /// Fails if the cursor is not valid on the timeline `known`.
    pub fn check_timeline(&self, known: Timeline) -> Result<(), Problem> {
        self.cursor.map_or(Ok(()), |cursor| cursor.check_timeline(known, None))
    }

    /// The query from `first_height` on, if it has no cursor and does not end below that.
    pub fn skip_pruned(&self, first_height: Height, timeline: Timeline) -> Option<Self> {
        let cursor = Some(PageCursor::from_height(first_height, timeline));
        (self.cursor.is_none() && self.to_height.is_none_or(|height| height >= first_height))
            .then(|| Self { cursor, ..self.clone() })
    }
}

impl FeedPage {
    /// The query that continues the search `query`, if this page has no match and is not its last.
    /// A later page has a cursor, so only the first can report that pruned heights may hold a match.
    pub fn continue_search(&self, query: &FeedQuery) -> Option<FeedQuery> {
        let (cursor, to_height) = (Some(self.next_cursor), Some(self.height));
        (query.reference.is_some() && self.entries.is_empty() && !self.is_caught_up)
            .then(|| FeedQuery { cursor, to_height, ..query.clone() })
    }

    /// Marks the answer to a query from [`FeedQuery::skip_pruned`]. A search without a match fails,
    /// because its caller would conclude that the transfer was never made.
    pub fn mark_pruned(self, query: &FeedQuery, first_height: Height) -> Result<Self, Problem> {
        if query.reference.is_some() && self.entries.is_empty() && self.is_caught_up {
            let cursor = PageCursor::from_height(first_height, self.next_cursor.timeline);
            let detail = format!(
                "no transfer from height {first_height} on has this reference, and the earlier \
                 heights are pruned; search an archive, or accept that with the cursor {cursor}"
            );
            let problem = Problem::new(ErrorCode::HistoryPruned, detail);
            return Err(Problem { first_height: Some(first_height), ..problem });
        }
        Ok(Self { pruned_height: Some(first_height.previous()), ..self })
    }
}

impl FeedEntry {
    /// The entry of `transfer` in the feed of `member`.
    pub fn new(
        member: MemberIndex,
        height: Height,
        timestamp_ms: u64,
        transfer: &FeedTransfer,
        epochs: &EpochHistory,
    ) -> Self {
        let record = TransferRecord {
            height,
            index: transfer.index,
            timestamp_ms,
            member: transfer.request.member,
            request_id: transfer.request.id,
            status: transfer.outcome.as_str().into(),
            transfer: TransferFields::new(transfer.transfer, &transfer.get_reference()),
            grant_id: transfer.grant.map(GrantEvent::get_grant_id),
            payer: transfer.get_payer().filter(|&payer| payer != transfer.request.member),
        };
        let grant = transfer
            .grant
            .and_then(|event| GrantChange::from_event(event, || epochs.get_clock_at(height)));
        let is_outgoing =
            grant.is_none() && (record.member == member || record.payer == Some(member));
        Self { record, is_outgoing, is_incoming: transfer.payee == Some(member), grant }
    }
}

fn serialize_reference<S: Serializer>(reference: &str, serializer: S) -> Result<S::Ok, S::Error> {
    Some(reference).filter(|&text| text != ABSENT_REFERENCE).serialize(serializer)
}

fn deserialize_reference<'de, D: Deserializer<'de>>(deserializer: D) -> Result<String, D::Error> {
    Ok(Option::deserialize(deserializer)?.unwrap_or_else(|| ABSENT_REFERENCE.to_owned()))
}
