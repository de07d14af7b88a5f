//! The response of a statement route. A CSV file cannot say that it lacks rows, so it lacks none.

use axum::Json;
use axum::body::{Body, to_bytes};
use axum::http::{Version, header};
use axum::response::{IntoResponse, Response};
use futures_util::{StreamExt, stream};
use jiff::tz::TimeZone;
use silverbrook_types::EpochHistory;
use silverbrook_types::limits::MAX_PAGE_ENTRIES;

use crate::{ErrorCode, Problem, StatementCsv, StatementFormat, StatementPage, StatementQuery};

/// HTTP/1.0 cannot mark a streamed body as truncated, so its responses are built in memory.
const MAX_BUFFERED_BYTES: usize = 16 << 20;

/// Answers with one page in JSON, or with every row up to `query.limit` in CSV. If `read_page`
/// fails once the body has started, the response is aborted.
pub async fn respond_with_statement<F>(
    version: Version,
    mut query: StatementQuery,
    time_zone: Option<TimeZone>,
    epochs: EpochHistory,
    read_page: impl Fn(StatementQuery) -> F + Send + 'static,
) -> Result<Response, Problem>
where
    F: Future<Output = Result<StatementPage, Problem>> + Send + 'static,
{
    query.check_cursor()?;
    if query.format == StatementFormat::Json {
        let page = read_page(query);
        return Ok(Json(page.await?).into_response());
    }
    let page_limit = query.limit.filter(|&limit| limit <= MAX_PAGE_ENTRIES);
    query.limit = page_limit.or(Some(MAX_PAGE_ENTRIES));
    query.from_height.get_or_insert_default();
    let page = read_page(query);
    let mut page = page.await?;
    if page.is_final == Some(false) {
        let detail = "the period has not ended; omit its end for a statement up to now";
        return Err(Problem::new(ErrorCode::PeriodNotEnded, detail));
    }
    query.to_height = Some(page.to_height);
    while page.next_cursor.is_some() && Some(page.entries.len()) < page_limit {
        let limit = page_limit.map(|limit| limit - page.entries.len());
        let next = read_page(StatementQuery { cursor: page.next_cursor, limit, ..query });
        let next = next.await?;
        page.entries.extend(next.entries);
        page.next_cursor = next.next_cursor;
    }

    let csv = StatementCsv {
        account: page.account,
        format: query.format,
        delimiter: query.delimiter.unwrap_or_default(),
        time_zone,
        has_status: false,
    };
    let headers = [
        (header::CONTENT_TYPE.as_str(), "text/csv".to_string()),
        ("to-height", page.to_height.to_string()),
        ("opening-balance", page.opening_balance.to_string()),
        ("closing-balance", page.closing_balance.to_string()),
    ];
    let first_rows =
        [csv.format_header(), csv.format_rows(&page.entries, &epochs.get_clock())].concat();
    if page_limit.is_some() || page.next_cursor.is_none() {
        let next_cursor = page.next_cursor.map(|cursor| [("next-cursor", cursor.to_string())]);
        return Ok((headers, next_cursor, first_rows).into_response());
    }
    let later_pages = stream::try_unfold(page.next_cursor, move |cursor| {
        let read = cursor.map(|_| read_page(StatementQuery { cursor, ..query }));
        async move {
            let Some(read) = read else { return Ok(None) };
            read.await.map(|page| Some((page.entries, page.next_cursor)))
        }
    });
    let later_rows = later_pages
        .map(move |entries| entries.map(|entries| csv.format_rows(&entries, &epochs.get_clock())));
    let body = Body::from_stream(stream::iter([Ok(first_rows)]).chain(later_rows));
    if version > Version::HTTP_10 {
        return Ok((headers, body).into_response());
    }
    let bytes = to_bytes(body, MAX_BUFFERED_BYTES).await.map_err(|error| {
        let detail = format!(
            "{error}; a statement of over {MAX_BUFFERED_BYTES} bytes needs HTTP/1.1, which nginx \
             uses with `proxy_http_version 1.1`"
        );
        Problem::new(ErrorCode::NotReady, detail)
    })?;
    Ok((headers, bytes).into_response())
}
