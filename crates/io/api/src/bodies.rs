//! Query parameters, and the Borsh bodies that a client verifies.

use std::time::Duration;

use borsh::{BorshDeserialize, BorshSerialize};
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use silverbrook_types::limits::MAX_CLOCK_DRIFT_MS;
use silverbrook_types::{AbsenceStatement, Account, FinalityCertificate, Height, Receipt, Signed};
use utoipa::IntoParams;

use crate::{ErrorCode, Problem, format_time};

pub const BORSH_CONTENT_TYPE: &str = "application/octet-stream";
/// The value of `wait_ms` in a query that omits it.
pub const DEFAULT_WAIT_MS: u64 = 10_000;
/// A validator reduces a larger `wait_ms` to this value.
pub const MAX_WAIT_MS: u64 = 60_000;
/// Bound on the headers in one response.
pub const MAX_HEADER_COUNT: usize = 1024;
/// Bound on the encoding of a `Certified<LanePage>`.
pub const MAX_LANE_PAGE_BYTES: usize = 16 << 20;

/// The query of a route without parameters, so that an unknown one is an error there too.
#[derive(Clone, Copy, Debug, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct EmptyQuery {}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct WaitQuery {
    /// How long to wait for a final result. Default 10,000, at most 60,000.
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ReceiptQuery {
    /// Batches with an earlier timestamp need not be searched. A recent time makes the call cheap.
    #[serde(default)]
    pub since_ms: u64,
    /// How long to wait for the receipt. Default 10,000, at most 60,000.
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct ReadQuery {
    /// The response is for a finalized height of at least this value.
    #[serde(default)]
    #[param(value_type = Option<u64>)]
    pub min_height: Height,
    /// How long to wait for `min_height`. Default 10,000, at most 60,000.
    pub wait_ms: Option<u64>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct TimeQuery {
    /// A Unix time in milliseconds.
    pub time_ms: u64,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct HeadersQuery {
    /// The first height.
    #[param(value_type = u64)]
    pub from: Height,
    /// The number of headers, unless the finalized height comes first. Default and at most 1,024.
    pub limit: Option<usize>,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(deny_unknown_fields)]
pub struct HistoryPathQuery {
    /// The height to prove.
    #[param(value_type = u64)]
    pub height: Height,
    /// The height of the audit bundle.
    #[param(value_type = u64)]
    pub audited_height: Height,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct LaneQuery {
    /// The page starts above this height: that of the previous page's certificate.
    #[param(value_type = Option<u64>)]
    pub after: Height,
    /// The page holds no link with an earlier timestamp.
    #[param(value_type = Option<u64>)]
    pub since_ms: u64,
    /// The validator answers only once it has finalized this height.
    #[param(value_type = Option<u64>)]
    pub min_height: Height,
    /// The page ends after the link that reaches this number of entries. Default: about 2 MiB.
    pub limit: Option<usize>,
    /// How long to wait for a link. Default 10,000, at most 60,000.
    pub wait_ms: Option<u64>,
}

/// A value with the certificate of the header that commits to it. The certificate has 378 bytes at
/// 400 validators, so it is always sent; a client verifies each distinct one once.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct Certified<T> {
    pub certificate: FinalityCertificate,
    pub value: T,
}

/// The result of submitting a request. Submitting the same bytes again is always safe.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub enum RequestStatus {
    /// The receipt of the request's only execution.
    Saved(Box<Certified<Receipt>>),
    /// This validator's statement that the request expired without executing.
    Absent(Signed<AbsenceStatement>),
    /// `wait_ms` elapsed first. The request may still execute.
    Pending,
}

/// The whole state at one height, from which a client recomputes the state root.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct AccountTable {
    /// Indexed by account id.
    pub accounts: Vec<Account>,
    /// The number of accounts that each member may still open.
    pub quotas: Vec<u32>,
}

impl TimeQuery {
    /// Refuses a time that is further ahead of `now_ms` than validators' clocks may differ.
    pub fn check_elapsed(self, now_ms: u64) -> Result<(), Problem> {
        if self.time_ms <= now_ms + MAX_CLOCK_DRIFT_MS {
            return Ok(());
        }
        let [time, now] =
            [self.time_ms, now_ms].map(|unix_ms| format_time(unix_ms, &TimeZone::UTC));
        let detail = format!(
            "the figures for {time} are not final, because it is only {now}; check the time zone, or ask again then"
        );
        Err(Problem::new(ErrorCode::PeriodNotEnded, detail).with_retry_after(self.time_ms - now_ms))
    }
}

/// How long a call with the parameter `wait_ms` waits.
pub fn convert_wait(wait_ms: Option<u64>) -> Duration {
    Duration::from_millis(wait_ms.unwrap_or(DEFAULT_WAIT_MS).min(MAX_WAIT_MS))
}
