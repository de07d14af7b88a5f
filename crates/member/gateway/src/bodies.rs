//! JSON bodies. Every 64-bit value that a caller chooses is a decimal string.

use axum::body::Bytes;
use axum::extract::{FromRequest, Request};
use serde::{Deserialize, Deserializer, Serialize};
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_client::Rfc3339Time;
use silverbrook_runs::PaymentRow;
use silverbrook_submitter::CallRecord;
use silverbrook_types::{
    AccountId, Amount, Call, GrantId, Height, Operation, Outcome, Reference, RequestId, Transfer,
};
use utoipa::ToSchema;

#[derive(Clone, Debug, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransferList {
    /// Executed in this order, in one batch.
    #[schema(min_items = 1, max_items = 1024)]
    pub transfers: Vec<TransferBody>,
    /// No batch with a later timestamp executes the call, which then gets `deadline_passed`. Give every
    /// attempt of a key the same one.
    #[schema(value_type = Option<String>, format = DateTime, nullable = false)]
    pub deadline: Option<Rfc3339Time>,
}

#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct TransferBody {
    #[schema(value_type = u32, format = Int64, maximum = 4294967295_u32)]
    pub from: AccountId,
    #[schema(value_type = u32, format = Int64, maximum = 4294967295_u32)]
    pub to: AccountId,
    /// Below 2^64. A leg of 0 is skipped if its linked group has another amount.
    #[schema(value_type = String, pattern = "^[0-9]+$", example = "250")]
    pub amount: Amount,
    /// The caller's own identifier of up to 140 bytes in UTF-8, which statements and feeds repeat
    /// exactly. An empty one is the same as none, and "0" is refused. Over 35 characters need rules version 2.
    #[serde(default, deserialize_with = "deserialize_reference")]
    #[schema(value_type = Option<String>, max_length = 140, nullable = false)]
    pub reference: Option<Reference>,
    /// This transfer and the next apply together or not at all.
    #[serde(default)]
    pub linked: bool,
    /// Debits another member's account `from` under that member's grant to this one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>, pattern = "^[0-9a-fA-F]{32}$", nullable = false)]
    pub grant_id: Option<GrantId>,
}

/// The body of a call without parameters: nothing, or the `{}` or `null` that some libraries send.
pub struct EmptyBody;

/// A finalized submission, verified against the genesis root.
#[derive(Debug, Serialize, ToSchema)]
pub struct SavedSubmission {
    #[schema(value_type = u64)]
    pub height: Height,
    pub timestamp_ms: u64,
    /// The ledger request that carried the operations, possibly with those of other calls.
    #[schema(value_type = String)]
    pub request_id: RequestId,
    /// One per operation. A saved operation may have been rejected: check its `status`.
    pub results: Vec<OperationResult>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct OperationResult {
    /// `applied`, `invalid`, `unknown_account`, `not_owner`, `insufficient_funds`, `linked_failed`,
    /// `quota_exceeded`, `no_grant`, `account_locked`, `grant_exists`, `grant_limit_exceeded` or
    /// `invalid_expiry`.
    pub status: &'static str,
    /// Position within the batch. Null for a skipped leg of 0, which a look-up of the key omits.
    #[schema(required = true)]
    pub index: Option<u32>,
    /// The id of an opened account.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u32>, format = Int64)]
    pub account: Option<AccountId>,
    /// The id of a grant that was created, renewed or ended.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub grant_id: Option<GrantId>,
}

impl<S: Send + Sync> FromRequest<S> for EmptyBody {
    type Rejection = Problem;

    async fn from_request(request: Request, state: &S) -> Result<Self, Problem> {
        let body = Bytes::from_request(request, state).await;
        let body = body.map_err(|error| Problem::new(ErrorCode::Malformed, error.body_text()))?;
        let text: Vec<_> =
            body.iter().copied().filter(|byte| !byte.is_ascii_whitespace()).collect();
        matches!(&text[..], b"" | b"{}" | b"null").then_some(Self).ok_or_else(|| {
            let detail = "expected an empty body or `{}`, because this call has no parameters; \
                it changed nothing";
            Problem::new(ErrorCode::Malformed, detail)
        })
    }
}

impl From<&PaymentRow> for TransferBody {
    fn from(row: &PaymentRow) -> Self {
        let Transfer { from, to, amount, linked, .. } = row.transfer;
        let reference = Some(row.reference.clone()).filter(|value| *value != Reference::default());
        Self { from, to, amount, reference, linked, grant_id: None }
    }
}

impl TransferList {
    /// The ledger stores the reference "0" as none, so the payee would not see it.
    pub fn check_references(&self) -> Result<(), Problem> {
        let zero = Some(Reference::default());
        self.transfers.iter().position(|it| it.reference == zero).map_or(Ok(()), |index| {
            let detail = format!(
                "transfers[{index}].reference is \"0\", which the ledger stores as no reference; omit it, or \
                 choose another"
            );
            Err(Problem::new(ErrorCode::Malformed, detail))
        })
    }
}

impl From<TransferList> for Call {
    fn from(list: TransferList) -> Self {
        let mut call = Self::default();
        for TransferBody { from, to, amount, reference, linked, grant_id } in list.transfers {
            let transfer = Transfer { from, to, amount, reference: 0, linked };
            call.push_operation(
                Operation::from_debit(transfer, grant_id),
                reference.unwrap_or_default(),
            );
        }
        call
    }
}

impl From<&CallRecord> for SavedSubmission {
    fn from(record: &CallRecord) -> Self {
        let CallRecord { height, timestamp_ms, request_id, first_index, .. } = *record;
        let outcomes = (first_index..).zip(&record.outcomes);
        let results = outcomes.map(|(index, &outcome)| OperationResult::new(index, outcome));
        Self { height, timestamp_ms, request_id, results: results.collect() }
    }
}

impl OperationResult {
    fn new(index: u32, outcome: Outcome) -> Self {
        let account = if let Outcome::Opened(account) = outcome { Some(account) } else { None };
        Self {
            status: outcome.as_str(),
            index: Some(index),
            account,
            grant_id: outcome.get_grant_id(),
        }
    }
}

pub fn deserialize_reference<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Option<Reference>, D::Error> {
    let text = Option::<String>::deserialize(deserializer)?.filter(|text| !text.is_empty());
    text.map(Reference::try_from).transpose().map_err(serde::de::Error::custom)
}

#[cfg(test)]
mod tests {
    use silverbrook_fuzz::{generate_inputs, run_with_heap_limit};

    use super::*;

    #[test]
    fn fuzzed_transfer_list_parses_within_the_heap_limit() {
        let sample = br#"{"transfers":[{"from":0,"to":4294967295,"amount":"250","linked":true},
            {"from":1,"to":2,"amount":"18446744073709551615","reference":"7"}]}"#;
        let parse = |bytes: &[u8]| serde_json::from_slice::<TransferList>(bytes).is_ok();
        assert!(parse(sample));
        let inputs = generate_inputs(sample, 20_000);
        assert!(inputs.filter(|input| run_with_heap_limit(input, parse)).count() > 0);
    }
}
