//! Routes that read balances and history.

use std::sync::Arc;
use std::time::Duration;

use axum::extract::State;
use axum::http::Version;
use axum::response::Response;
use axum::{Extension, Json};
use jiff::tz::TimeZone;
use serde::{Deserialize, Serialize};
use silverbrook_api::server::{Path, ProblemResponse, Query, respond_with_statement};
use silverbrook_api::{
    AccountCursor, AccountRecord, DEFAULT_PAGE_ENTRIES, Delimiter, ErrorCode, PageCursor, Problem,
    StatementFormat, StatementPage, StatementQuery, convert_wait, paths,
};
use silverbrook_client::{ClientError, Day, LedgerPoint, Period, Rfc3339Time, Zone};
use silverbrook_types::limits::MAX_PAGE_ENTRIES;
use silverbrook_types::{AccountId, Height, RequestError, RulesError, Timeline};
use tokio::sync::Mutex;
use utoipa::{IntoParams, ToSchema};

use crate::RETRY_AFTER_MS;
use crate::height_floor::HeightFloor;
use crate::state::Gateway;
use crate::tokens::Token;

pub const READ_TIMEOUT: Duration = Duration::from_millis(silverbrook_api::DEFAULT_WAIT_MS);
/// The least time that a read gets, even if its caller does not want to wait for a height.
pub const MIN_READ_TIMEOUT: Duration = Duration::from_secs(2);
pub const TABLE_TIMEOUT: Duration = Duration::from_secs(60);

/// The member's accounts at the height that was listed last. It is locked during a download, so the
/// gateway holds one table of all accounts at most.
pub type AccountListCache = Mutex<Option<((Height, Timeline), Vec<AccountRecord>)>>;

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct BalanceQuery {
    /// Read the balance after this height.
    #[param(value_type = Option<u64>)]
    at_height: Option<Height>,
    /// Without `at_height`: read the last height at or before this RFC 3339 time.
    #[param(value_type = Option<String>, format = DateTime)]
    at_time: Option<Rfc3339Time>,
    /// Without `at_height` and `at_time`: read the last height of this day.
    #[param(value_type = Option<String>, format = Date)]
    at_date: Option<Day>,
    /// The time zone of `at_date`, such as `Europe/Berlin`. Required with it.
    #[param(value_type = Option<String>)]
    time_zone: Option<Zone>,
    /// How long to wait for `min_height` or `at_height`. Default 10,000, at most 60,000.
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
    at_time: Option<Rfc3339Time>,
    /// Without `at_height` and `at_time`: read the last height of this day.
    #[param(value_type = Option<String>, format = Date)]
    at_date: Option<Day>,
    /// The time zone of `at_date`, such as `Europe/Berlin`. Required with it.
    #[param(value_type = Option<String>)]
    time_zone: Option<Zone>,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>)]
    cursor: Option<AccountCursor>,
    /// Accounts in the page. Default 100, at most 1,000.
    limit: Option<usize>,
}

#[derive(Serialize, ToSchema)]
pub struct AccountPage {
    #[schema(value_type = u64)]
    height: Height,
    accounts: Vec<AccountRecord>,
    /// Null on the last page.
    #[schema(value_type = Option<String>)]
    next_cursor: Option<AccountCursor>,
}

#[derive(Default, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
#[serde(default, deny_unknown_fields)]
pub struct PeriodQuery {
    /// First height of the statement. Default: genesis, or in JSON the first height that is kept.
    #[param(value_type = Option<u64>)]
    from_height: Option<Height>,
    /// Last height of the statement. Default: the latest. Required with `cursor`.
    #[param(value_type = Option<u64>)]
    to_height: Option<Height>,
    /// Without `from_height`: the first instant of the statement.
    #[param(value_type = Option<String>, format = DateTime)]
    from_time: Option<Rfc3339Time>,
    /// Without `to_height`: the first instant after the statement.
    #[param(value_type = Option<String>, format = DateTime)]
    to_time: Option<Rfc3339Time>,
    /// Without `from_height` and `from_time`: the first day of the statement.
    #[param(value_type = Option<String>, format = Date)]
    from_date: Option<Day>,
    /// Without `to_height` and `to_time`: the last day of the statement.
    #[param(value_type = Option<String>, format = Date)]
    to_date: Option<Day>,
    /// The time zone of the dates, such as `Europe/Berlin`. Required with a date.
    #[param(value_type = Option<String>)]
    time_zone: Option<Zone>,
    /// The `next_cursor` of the previous page.
    #[param(value_type = Option<String>)]
    cursor: Option<PageCursor>,
    /// Entries in the page, at most 1,000. Default: 100 in JSON, and the whole statement in CSV.
    limit: Option<usize>,
    /// In CSV, the other fields of the page are in the headers `to-height`, `opening-balance`,
    /// `closing-balance` and `next-cursor`.
    #[param(inline)]
    format: StatementFormat,
    /// Separates the cells in CSV. Default: comma.
    #[param(inline)]
    delimiter: Option<Delimiter>,
    /// How long to wait for `to_height`. Default 10,000, at most 60,000.
    wait_ms: Option<u64>,
}

/// Read a balance
///
/// Unless a past one is requested, the height is at least `min_height`. Without that parameter, it is at
/// least that of every result that any gateway has returned.
#[utoipa::path(get, path = paths::ACCOUNT,
    params(("account" = u32, Path, format = Int64), BalanceQuery),
    responses((status = OK, description = "The account", body = AccountRecord), ProblemResponse))]
pub async fn get_account(
    State(gateway): State<Gateway>,
    Path(account): Path<AccountId>,
    Extension(floor): Extension<HeightFloor>,
    Extension(token): Extension<Arc<Token>>,
    Query(query): Query<BalanceQuery>,
) -> Result<Json<AccountRecord>, Problem> {
    let timeout = convert_wait(query.wait_ms).max(MIN_READ_TIMEOUT);
    let history = gateway.history.clone().with_timeout(timeout);
    let required_height = query.at_height.unwrap_or_default();
    history.require_height(required_height, query.wait_ms).await.map_err(describe_client_error)?;
    let point = parse_point(query.at_height, query.at_time, query.at_date, &query.time_zone)?;
    let record = if point == LedgerPoint::Latest {
        floor.confirm_latest_height(&gateway).await?;
        let read = gateway.client.get_account(account, Height(0), timeout);
        read.await.and_then(|current| current.to_record())
    } else {
        gateway.history.read_past_account(account, point).await
    };
    let record = record.map_err(describe_client_error)?;
    token.check_owner(record.owner == gateway.member).map(|()| Json(record))
}

/// List the member's accounts with their verified balances
///
/// A token that is limited to accounts gets only those. The empty accounts that a restart has retired are omitted.
///
/// For the next page, pass `height` as `at_height` and `next_cursor` as `cursor`.
#[utoipa::path(get, path = paths::ACCOUNTS, params(AccountListQuery),
    responses((status = OK, description = "The page", body = AccountPage), ProblemResponse))]
pub async fn list_accounts(
    State(gateway): State<Gateway>,
    Extension(floor): Extension<HeightFloor>,
    Extension(token): Extension<Arc<Token>>,
    Query(query): Query<AccountListQuery>,
) -> Result<Json<AccountPage>, Problem> {
    if query.cursor.is_some() && query.at_height.is_none() {
        let detail = "cursor needs the height of the first page as at_height";
        return Err(Problem::new(ErrorCode::Malformed, detail));
    }
    let point = parse_point(query.at_height, query.at_time, query.at_date, &query.time_zone)?;
    if point == LedgerPoint::Latest {
        floor.confirm_latest_height(&gateway).await?;
    }
    let height = gateway.history.find_height(point).await.map_err(describe_client_error)?;
    let check_cursor = || {
        let timeline = gateway.client.epochs().get_timeline();
        query
            .cursor
            .map_or(Ok(()), |cursor| cursor.check_timeline(timeline, height))
            .map(|()| timeline)
    };
    check_cursor()?;
    // Before the lock, so that a height that does not exist yet delays no other caller.
    gateway.history.require_height(height, None).await.map_err(describe_client_error)?;
    let lock = tokio::time::timeout(TABLE_TIMEOUT, async {
        let turn = gateway.account_list_turns.acquire(token.owner).await;
        (turn, gateway.account_list.lock().await)
    });
    let (_turn, mut cache) = lock.await.map_err(|_| {
        let detail = format!("other lists of accounts were being read for {TABLE_TIMEOUT:?}");
        Problem::new(ErrorCode::Overloaded, detail).with_retry_after(RETRY_AFTER_MS)
    })?;
    let timeline = check_cursor()?;
    let (_, records) = match &mut *cache {
        Some(cached) if cached.0 == (height, timeline) => cached,
        cache => cache.insert(((height, timeline), read_own_accounts(&gateway, height).await?)),
    };
    // The certificate of the accounts may have shown a restart.
    check_cursor()?;
    let first_account = query.cursor.map(|cursor| cursor.account);
    let start_index = records.partition_point(|record| Some(record.account) < first_account);
    let mut remaining =
        records[start_index..].iter().copied().filter(|record| token.has_account(record.account));
    let limit = query.limit.unwrap_or(DEFAULT_PAGE_ENTRIES).clamp(1, MAX_PAGE_ENTRIES);
    let accounts = remaining.by_ref().take(limit).collect();
    Ok(Json(AccountPage {
        height,
        accounts,
        next_cursor: remaining
            .next()
            .map(|record| AccountCursor { account: record.account, timeline }),
    }))
}

/// Read an account's statement
///
/// For the next page of JSON, repeat the call with the `to_height` and `next_cursor` of the response.
#[utoipa::path(get, path = paths::STATEMENT,
    params(("account" = u32, Path, format = Int64), PeriodQuery),
    responses((status = OK, description = "The page",
        content((StatementPage = "application/json"), (String = "text/csv"))), ProblemResponse))]
pub async fn get_statement(
    State(gateway): State<Gateway>,
    Path(account): Path<AccountId>,
    Extension(floor): Extension<HeightFloor>,
    Extension(token): Extension<Arc<Token>>,
    Query(query): Query<PeriodQuery>,
    version: Version,
) -> Result<Response, Problem> {
    let PeriodQuery { from_height, to_height, cursor, limit, format, delimiter, wait_ms, .. } =
        query;
    let mut range =
        StatementQuery { from_height, to_height, cursor, limit, format, delimiter, wait_ms };
    range.check_cursor()?;
    let mut is_final = None;
    let has_date = query.from_date.or(query.to_date).is_some();
    if has_date || query.from_time.or(query.to_time).is_some() {
        let time_zone =
            if has_date { require_time_zone(&query.time_zone)?.clone() } else { TimeZone::UTC };
        let from_time = query.from_time.filter(|_| from_height.is_none());
        let period = Period::new((from_height, query.from_date), (None, query.to_date), &time_zone)
            .and_then(|period| period.with_times(from_time, query.to_time));
        let period = period.map_err(|error| Problem::new(ErrorCode::Malformed, error))?;
        let find_heights =
            async || gateway.history.find_heights(period).await.map_err(describe_client_error);
        let mut heights = find_heights().await?;
        if !heights.is_final && to_height.is_none() {
            floor.confirm_latest_height(&gateway).await?;
            heights = find_heights().await?;
        }
        range.from_height =
            from_height.or(matches!(period.after, LedgerPoint::Time(_)).then_some(heights.first));
        let last_height = *range.to_height.get_or_insert(heights.last);
        is_final = (period.last != LedgerPoint::Latest)
            .then_some(heights.is_final && last_height == heights.last);
    } else if to_height.is_none() {
        floor.confirm_latest_height(&gateway).await?;
    }
    let epochs = gateway.client.epochs().clone();
    let read_page = move |range| {
        let (gateway, token) = (gateway.clone(), token.clone());
        async move {
            let page = gateway.history.read_statement(account, range).await;
            let page = page.map_err(describe_client_error)?;
            // The later pages of CSV follow the response's head.
            gateway.tokens.check_unchanged(&token)?;
            token.check_owner(page.owner == gateway.member)?;
            Ok(StatementPage { is_final, ..page })
        }
    };
    respond_with_statement(version, range, query.time_zone.map(|zone| zone.0), epochs, read_page)
        .await
}

pub fn describe_client_error(error: ClientError) -> Problem {
    let code = match error {
        ClientError::Refused(problem) => return problem,
        ClientError::Pruned(ref problem) => {
            let first_height = problem.first_height;
            return Problem { first_height, ..Problem::new(ErrorCode::HistoryPruned, error) };
        }
        ClientError::Request(RequestError::Rules(RulesError::NotActive { .. })) => {
            ErrorCode::RulesNotActive
        }
        ClientError::Request(_) => ErrorCode::InvalidRequest,
        _ => ErrorCode::NotReady,
    };
    Problem::new(code, error)
}

fn parse_point(
    height: Option<Height>,
    time: Option<Rfc3339Time>,
    day: Option<Day>,
    zone: &Option<Zone>,
) -> Result<LedgerPoint, Problem> {
    let day_end = day.map(|day| require_time_zone(zone).map(|zone| day.find_end(zone)));
    Ok(LedgerPoint::new(height, time.map(|time| time.0).or(day_end.transpose()?)))
}

fn require_time_zone(zone: &Option<Zone>) -> Result<&TimeZone, Problem> {
    let detail = "a date needs time_zone, such as UTC or Europe/Berlin";
    zone.as_ref().map(|zone| &zone.0).ok_or_else(|| Problem::new(ErrorCode::Malformed, detail))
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
    let members = &gateway.client.epochs().get_latest().members;
    let own = own.filter(|&(_, id)| !members.is_retired(AccountId(id)));
    let records = own.map(|(content, id)| AccountRecord {
        account: AccountId(id),
        owner: content.owner,
        balance: content.balance,
        height,
    });
    Ok(records.collect())
}
