//! Routes that read balances and history.

use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::response::Response;
use jiff::Timestamp;
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use silverbrook_api::server::{Path, ProblemResponse, Query, format_statement};
use silverbrook_api::{
    AccountRecord, Cursor, DEFAULT_PAGE_ENTRIES, ErrorCode, FeedPage, FeedQuery, Problem,
    StatementFormat, StatementPage, StatementQuery, convert_wait, paths,
};
use silverbrook_client::{ClientError, Day, LedgerPoint, Period};
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{AccountId, Height};
use tokio::sync::Mutex;
use utoipa::{IntoParams, ToSchema};

use crate::state::Gateway;

pub const READ_TIMEOUT: Duration = Duration::from_millis(silverbrook_api::DEFAULT_WAIT_MS);
/// The least time that a read gets, even if its caller does not want to wait for a height.
pub const MIN_READ_TIMEOUT: Duration = Duration::from_secs(2);
const TABLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The member's accounts at the height that was listed last. It is locked during a download, so the
/// gateway holds one table of all accounts at most.
pub type AccountListCache = Mutex<Option<(Height, Vec<AccountRecord>)>>;

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct BalanceQuery {
    /// The response is for a finalized height of at least this value, unless it is for a past one.
    #[param(value_type = Option<u64>)]
    min_height: Height,
    /// Read the balance after this height.
    #[param(value_type = Option<u64>)]
    at_height: Option<Height>,
    /// Without `at_height`: read the last height at or before this RFC 3339 time.
    #[param(value_type = Option<String>, format = DateTime)]
    at_time: Option<Timestamp>,
    /// How long to wait for `min_height`. Default 10,000, at most 60,000.
    wait_ms: Option<u64>,
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct AccountListQuery {
    /// Default: the latest. Required with `cursor`.
    #[param(value_type = Option<u64>)]
    at_height: Option<Height>,
    /// Without `at_height`: read the last height at or before this RFC 3339 time.
    #[param(value_type = Option<String>, format = DateTime)]
    at_time: Option<Timestamp>,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<u32>, format = Int64)]
    cursor: Option<AccountId>,
    /// Accounts in the page. Default 100, at most 1,000.
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
pub struct AccountPage {
    #[schema(value_type = u64)]
    height: Height,
    accounts: Vec<AccountRecord>,
    /// Null on the last page.
    #[schema(value_type = Option<u32>, format = Int64)]
    next_cursor: Option<AccountId>,
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct PeriodQuery {
    /// First height of the statement. Default: genesis.
    #[param(value_type = Option<u64>)]
    from_height: Option<Height>,
    /// Last height of the statement. Default: the latest. Required with `cursor`.
    #[param(value_type = Option<u64>)]
    to_height: Option<Height>,
    /// Without `from_height`: the first day of the statement.
    #[param(value_type = Option<String>, format = Date)]
    from_date: Option<Day>,
    /// Without `to_height`: the last day of the statement.
    #[param(value_type = Option<String>, format = Date)]
    to_date: Option<Day>,
    /// The time zone of the dates, such as `Europe/Berlin`. Required with a date.
    time_zone: Option<String>,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>)]
    cursor: Option<Cursor>,
    /// Entries in the page. Default 100, at most 1,000.
    limit: Option<usize>,
    /// With `csv`, the other fields of the page are in the headers `to-height`, `opening-balance`,
    /// `closing-balance` and `next-cursor`.
    #[param(inline)]
    format: StatementFormat,
    /// How long to wait for `to_height`. Default 10,000, at most 60,000.
    wait_ms: Option<u64>,
}

/// Read a balance
///
/// Unless a past one is requested, the height is at least that of every result that this gateway has
/// returned.
#[utoipa::path(get, path = paths::ACCOUNT,
    params(("account" = u32, Path, format = Int64), BalanceQuery),
    responses((status = OK, description = "The account", body = AccountRecord), ProblemResponse))]
pub async fn get_account(
    State(gateway): State<Gateway>,
    Path(account): Path<AccountId>,
    Query(query): Query<BalanceQuery>,
) -> Result<Json<AccountRecord>, Problem> {
    let timeout = convert_wait(query.wait_ms).max(MIN_READ_TIMEOUT);
    let read = gateway.client.get_account(account, query.min_height, timeout);
    let current = read.await.map_err(describe_client_error)?;
    gateway.submitter.record_height(current.header().height).await;
    let point = LedgerPoint::new(query.at_height, query.at_time);
    gateway.history.rewind_account(&current, point).await.map(Json).map_err(describe_client_error)
}

/// List the member's accounts with their verified balances
///
/// For the next page, pass `height` as `at_height` and `next_cursor` as `cursor`.
#[utoipa::path(get, path = paths::ACCOUNTS, params(AccountListQuery),
    responses((status = OK, description = "The page", body = AccountPage), ProblemResponse))]
pub async fn list_accounts(
    State(gateway): State<Gateway>,
    Query(query): Query<AccountListQuery>,
) -> Result<Json<AccountPage>, Problem> {
    if query.cursor.is_some() && query.at_height.is_none() {
        let detail = "cursor needs the height of the first page as at_height";
        return Err(Problem::new(ErrorCode::Malformed, detail));
    }
    let point = LedgerPoint::new(query.at_height, query.at_time);
    let height = gateway.history.find_height(point).await.map_err(describe_client_error)?;
    let mut cache = gateway.account_list.lock().await;
    let (_, records) = match &mut *cache {
        Some(cached) if cached.0 == height => cached,
        cache => cache.insert((height, read_own_accounts(&gateway, height).await?)),
    };
    let start_index = records.partition_point(|it| Some(it.account) < query.cursor);
    let mut remaining = records[start_index..].iter().copied();
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES).clamp(1, MAX_PAGE_ENTRIES);
    let accounts = remaining.by_ref().take(limit).collect();
    Ok(Json(AccountPage { height, accounts, next_cursor: remaining.next().map(|it| it.account) }))
}

/// Read a page of an account's statement
///
/// For the next page, repeat the call with the `to_height` and `next_cursor` of the response.
#[utoipa::path(get, path = paths::STATEMENT,
    params(("account" = u32, Path, format = Int64), PeriodQuery),
    responses((status = OK, description = "The page",
        content((StatementPage = "application/json"), (String = "text/csv"))), ProblemResponse))]
pub async fn get_statement(
    State(gateway): State<Gateway>,
    Path(account): Path<AccountId>,
    Query(query): Query<PeriodQuery>,
) -> Result<Response, Problem> {
    let PeriodQuery { from_height, to_height, cursor, limit, format, wait_ms, .. } = query;
    let from_height = from_height.unwrap_or_default();
    let mut range = StatementQuery { from_height, to_height, cursor, limit, format, wait_ms };
    range.check_cursor()?;
    if query.from_date.or(query.to_date).is_some() {
        let heights = gateway.history.find_heights(query.parse_period()?).await;
        let (first, last) = heights.map_err(describe_client_error)?.into_inner();
        (range.from_height, range.to_height) = (first, Some(last));
    }
    let page = gateway.history.read_statement(account, range).await;
    format_statement(&page.map_err(describe_client_error)?, format)
}

/// Read the member's incoming and outgoing transfers, or search them by reference
#[utoipa::path(get, path = "/v1/feed", params(FeedQuery),
    responses((status = OK, description = "The page", body = FeedPage), ProblemResponse))]
pub async fn get_feed(
    State(gateway): State<Gateway>,
    Query(query): Query<FeedQuery>,
) -> Result<Json<FeedPage>, Problem> {
    gateway.history.read_feed(gateway.member, &query).await.map(Json).map_err(describe_client_error)
}

pub fn describe_client_error(error: ClientError) -> Problem {
    let code = match error {
        ClientError::Refused(problem) => return problem,
        ClientError::Pruned(_) => ErrorCode::HistoryPruned,
        ClientError::Request(_) => ErrorCode::InvalidRequest,
        _ => ErrorCode::NotReady,
    };
    Problem::new(code, error)
}

impl PeriodQuery {
    fn parse_period(&self) -> Result<Period, Problem> {
        let refuse = |detail: &dyn ToString| Problem::new(ErrorCode::Malformed, detail.to_string());
        let name = self.time_zone.as_deref();
        let name =
            name.ok_or_else(|| refuse(&"a date needs time_zone, such as UTC or Europe/Berlin"))?;
        let time_zone = TimeZone::get(name).map_err(|error| refuse(&error))?;
        Period::new((self.from_height, self.from_date), (self.to_height, self.to_date), &time_zone)
            .map_err(|error| refuse(&error))
    }
}

async fn read_own_accounts(
    gateway: &Gateway,
    height: Height,
) -> Result<Vec<AccountRecord>, Problem> {
    let reader = gateway.history.clone().with_timeout(TABLE_TIMEOUT);
    let table =
        reader.read_accounts(LedgerPoint::Height(height)).await.map_err(describe_client_error)?;
    let own =
        table.accounts().iter().zip(0..).filter(|(content, _)| content.owner == gateway.member);
    let records = own.map(|(content, id)| AccountRecord {
        account: AccountId(id),
        owner: content.owner,
        balance: content.balance,
        height,
    });
    Ok(records.collect())
}
