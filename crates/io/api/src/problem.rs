//! Errors, as RFC 9457 problem details.

use serde::{Deserialize, Serialize};
use silverbrook_types::Height;
use utoipa::ToSchema;

use crate::PageCursor;

pub const PROBLEM_CONTENT_TYPE: &str = "application/problem+json";

/// Every 503 has a delay. This one applies unless [`Problem::with_retry_after`] sets another.
const DEFAULT_RETRY_AFTER_MS: u64 = 250;

/// An error response. It is one validator's claim: a request that it refuses may still execute.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, thiserror::Error)]
#[error("{detail}")]
pub struct Problem {
    /// The HTTP status code.
    pub status: u16,
    pub code: ErrorCode,
    pub detail: String,
    /// Present if the same call may succeed after this delay.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub retry_after_ms: Option<u64>,
    /// Present if a lane's history is pruned: the least `since_ms` that this validator can serve.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub min_since_ms: Option<u64>,
    /// Present if a height is pruned: the first height that is kept.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<u64>)]
    pub first_height: Option<Height>,
    /// Present if a restart has discarded a cursor's heights: the start of the first height that changed.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<String>)]
    pub resume_cursor: Option<Box<PageCursor>>,
    /// Present if the ledger has a call's refusal: the Unix time through which every gateway refuses that call.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub refused_until_ms: Option<u64>,
}

/// Stable across releases. A later release may add codes.
#[derive(
    Clone,
    Copy,
    Debug,
    PartialEq,
    Eq,
    Hash,
    Serialize,
    Deserialize,
    ToSchema,
    strum::EnumIter,
    strum::EnumMessage,
)]
#[serde(rename_all = "snake_case")]
pub enum ErrorCode {
    /// The path parameters, query or body do not parse, or a range is invalid.
    Malformed,
    /// The operation count, a link, the extension or the member is invalid.
    InvalidRequest,
    /// The signature does not match the member's transfer key and this genesis root.
    InvalidSignature,
    /// The expiry is more than 120 s ahead of the validator's clock.
    ExpiryTooLate,
    /// The request needs a later rules version than the ledger has.
    RulesNotActive,
    /// No such path.
    NotFound,
    /// No account has this id.
    UnknownAccount,
    /// No member has this index.
    UnknownMember,
    /// No finalized batch that this validator stores holds the request.
    UnknownRequest,
    /// Gateway only: the member is neither the owner nor the grantee of a live grant with this id.
    UnknownGrant,
    /// The path does not take this method.
    MethodNotAllowed,
    /// The request body did not arrive in time.
    BodyTimeout,
    /// The request's id, or the call's idempotency key, is saved with other contents.
    RequestConflict,
    /// An idempotency key of the request is in its lane above its `checked_height`.
    KeyConflict,
    /// The request's `checked_height` is before the key window.
    StaleCheckedHeight,
    /// The request has idempotency keys, and does not name the timeline of the ledger's last restart.
    WrongTimeline,
    /// The answer depends on pruned history. If `first_height` is present, start there.
    HistoryPruned,
    /// A restart of the ledger has discarded heights that precede the cursor. Resume at `resume_cursor`.
    HistoryDiscarded,
    /// The answer depends on history that this validator is still fetching or indexing.
    HistoryIncomplete,
    /// The requested time is in the future, so the answer may still change.
    PeriodNotEnded,
    /// The request body exceeds the route's limit.
    BodyTooLarge,
    /// The client address exceeded its rate limit.
    RateLimited,
    /// A queue, or the limit on connections or waiters, is full.
    Overloaded,
    /// The server is starting, catching up, cut off or stopping.
    NotReady,
    /// `wait_ms` elapsed before the ledger reached `min_height`, `to_height` or a feed's `cursor`.
    HeightNotReached,
    /// No aggregate proof covers `min_height` yet.
    BundleNotReady,
    /// The bearer token is missing, wrong or expired.
    Unauthorized,
    /// Gateway only: the token is read-only, or lacks the account.
    Forbidden,
    /// Gateway only: the call exceeds its token's amount per call or per day.
    LimitExceeded,
    /// Gateway only: the result is not yet known. Repeat the call with the same idempotency key.
    ResultPending,
    /// Gateway only: the request expired without executing.
    RequestExpired,
    /// Gateway only: a call with this key has missed its deadline, so the key never pays. This is final.
    DeadlinePassed,
    /// The server has failed, and its log has the cause.
    Internal,
    /// A code from a later release.
    #[serde(other)]
    Unrecognized,
}

impl ErrorCode {
    pub fn get_http_status(self) -> u16 {
        match self {
            Self::Malformed => 400,
            Self::Unauthorized => 401,
            Self::Forbidden | Self::LimitExceeded => 403,
            Self::NotFound
            | Self::UnknownAccount
            | Self::UnknownMember
            | Self::UnknownGrant
            | Self::UnknownRequest => 404,
            Self::MethodNotAllowed => 405,
            Self::BodyTimeout => 408,
            Self::RequestConflict
            | Self::KeyConflict
            | Self::StaleCheckedHeight
            | Self::WrongTimeline
            | Self::DeadlinePassed
            | Self::HistoryDiscarded => 409,
            Self::HistoryPruned => 410,
            Self::BodyTooLarge => 413,
            Self::InvalidRequest
            | Self::InvalidSignature
            | Self::ExpiryTooLate
            | Self::RulesNotActive
            | Self::PeriodNotEnded => 422,
            Self::RateLimited => 429,
            Self::RequestExpired
            | Self::Overloaded
            | Self::NotReady
            | Self::HistoryIncomplete
            | Self::HeightNotReached
            | Self::BundleNotReady => 503,
            Self::Internal | Self::Unrecognized => 500,
            Self::ResultPending => 504,
        }
    }
}

impl Problem {
    pub fn new(code: ErrorCode, detail: impl ToString) -> Self {
        let status = code.get_http_status();
        Self {
            status,
            code,
            detail: detail.to_string(),
            retry_after_ms: (status == 503).then_some(DEFAULT_RETRY_AFTER_MS),
            min_since_ms: None,
            first_height: None,
            resume_cursor: None,
            refused_until_ms: None,
        }
    }

    #[must_use]
    pub fn with_retry_after(self, delay_ms: u64) -> Self {
        Self { retry_after_ms: Some(delay_ms), ..self }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn problem_has_a_stable_json_form() {
        let problem = Problem::new(ErrorCode::RateLimited, "limit is 5").with_retry_after(20);
        let expected =
            r#"{"status":429,"code":"rate_limited","detail":"limit is 5","retry_after_ms":20}"#;
        assert_eq!(serde_json::to_string(&problem).unwrap(), expected);
    }

    #[test]
    fn every_503_has_a_retry_delay() {
        for code in <ErrorCode as strum::IntoEnumIterator>::iter() {
            let has_delay = Problem::new(code, "").retry_after_ms.is_some();
            assert_eq!(has_delay, code.get_http_status() == 503, "{code:?}");
        }
    }

    #[test]
    fn code_from_a_later_release_still_parses() {
        let text = r#"{"status":418,"code":"added_later","detail":"text"}"#;
        assert_eq!(serde_json::from_str::<Problem>(text).unwrap().code, ErrorCode::Unrecognized);
    }
}
