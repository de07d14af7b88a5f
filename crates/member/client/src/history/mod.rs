//! Feeds, statements and past balances that depend on no single other member's validator.
//!
//! A feed page and a table of all accounts carry a proof. Any other answer is accepted from the
//! caller's own validator if others confirm it, and otherwise derived from the proved feed, or accepted
//! from more validators than may be faulty.

mod agreement;
mod feed;
mod feed_cache;
mod filter;
mod own_validator;
mod past;
mod period;
mod prefix;
mod search;
mod statement;
mod tally;
mod witness;

use std::sync::Arc;
use std::time::Duration;

use serde::Serialize;
use silverbrook_api::{
    ErrorCode, PageCursor, Problem, StatementPage, StatementQuery, convert_wait, paths,
};
use silverbrook_types::{AccountId, Height, ValidatorIndex};
use tokio::sync::Mutex;
use tokio::time::timeout;

use self::feed_cache::FeedCache;
pub use self::filter::{Direction, FeedFilter, FeedStart};
pub use self::past::PeriodHeights;
pub use self::period::{Day, LedgerPoint, Period, PeriodError, Rfc3339Time, Zone};
use self::statement::BalanceCache;
use self::witness::WitnessFailures;
use crate::{Client, ClientError};

/// Cheap to clone.
#[derive(Clone)]
pub struct HistoryReader {
    client: Client,
    trusted_validator: Option<ValidatorIndex>,
    /// The read names the heights that it omits, so it need not wait for a validator that is down.
    reports_omission: bool,
    /// See [`Self::accept_own_log`].
    accepts_own_log: bool,
    /// A proof contradicts this refusal, so it counts as no answer.
    disproved_refusal: Option<ErrorCode>,
    timeout: Duration,
    /// Held by the one call that waits at a validator for the next height, on behalf of all.
    height_poll: Arc<Mutex<()>>,
    feed_cache: Arc<FeedCache>,
    balance_cache: Arc<BalanceCache>,
    witness_failures: Arc<WitnessFailures>,
}

impl HistoryReader {
    /// `trusted_validator` is the caller's own, which is asked first. Its answers need no confirmation
    /// if `client` is pinned to it. `timeout` applies to each step of a read, after the query's `wait_ms`.
    pub fn new(
        client: &Client,
        trusted_validator: Option<ValidatorIndex>,
        timeout: Duration,
    ) -> Self {
        Self {
            client: client.copy_route(),
            trusted_validator,
            reports_omission: false,
            accepts_own_log: false,
            disproved_refusal: None,
            timeout,
            height_poll: Arc::default(),
            feed_cache: Arc::default(),
            balance_cache: Arc::default(),
            witness_failures: Arc::default(),
        }
    }

    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Accepts the trusted validator's page of heights that have no proof and that the others have pruned. It is
    /// for a search of earlier payments in the heights of release 1, whose only alternative is to ignore them.
    #[must_use]
    pub fn accept_own_log(self) -> Self {
        Self { accepts_own_log: true, ..self }
    }

    /// Reads one page. For the next, repeat `query` with the page's `to_height` and `next_cursor`.
    pub async fn read_statement(
        &self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementPage, ClientError> {
        query.check_cursor().map_err(ClientError::Refused)?;
        self.require_height(
            query.to_height.unwrap_or(query.from_height.unwrap_or_default().previous()),
            query.wait_ms,
        )
        .await?;
        let to_height = Some(self.resolve_last_height(query.to_height).await?);
        let query = StatementQuery {
            to_height,
            wait_ms: Some(agreement::HEIGHT_WAIT_MS),
            format: Default::default(),
            delimiter: None,
            ..query
        };
        // An explicit start makes validators that have pruned different heights agree.
        let mut attempt =
            StatementQuery { from_height: query.from_height.or(Some(Height(0))), ..query };
        let reader = Self { reports_omission: query.from_height.is_none(), ..self.clone() };
        let mut first_height = None;
        loop {
            let result = reader.read_statement_page(account, attempt).await;
            let later = find_later_start(&result, first_height);
            match later.and_then(|height| query.skip_pruned(height)) {
                Some(kept) => (attempt, first_height) = (kept, later),
                None => {
                    return Ok(StatementPage {
                        pruned_height: first_height.map(Height::previous),
                        ..result?
                    });
                }
            }
        }
    }

    /// A validator that is behind may not know `account`, so only a proof shows that it is unknown.
    async fn read_statement_page(
        &self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementPage, ClientError> {
        let path = append_query(&paths::format_statement(account), &query);
        let timeline = self.client.epochs().get_timeline();
        let [first, end] = [query.from_height, query.to_height.map(Height::next)].map(|height| {
            PageCursor::from_height(height.unwrap_or_default().max(Height(1)), timeline)
        });
        let bounds = (query.cursor.unwrap_or(first).position, end);
        let is_prefix = |short: &_, long: &_| prefix::is_statement_prefix(bounds, short, long);
        let prove_page = || Box::pin(self.prove_statement_page(account, query));
        match self.read_agreed(&path, &is_prefix, prove_page()).await {
            Err(ClientError::Refused(Problem {
                code: code @ ErrorCode::UnknownAccount, ..
            })) => {
                self.client.get_account(account, Height(0), self.timeout).await?.to_record()?;
                Self { disproved_refusal: Some(code), ..self.clone() }
                    .read_agreed(&path, &is_prefix, prove_page())
                    .await
            }
            result => result,
        }
    }

    /// The last finalized height.
    pub async fn read_height(&self) -> Result<Height, ClientError> {
        Ok(self.client.get_certificate(Height(0), self.timeout).await?.statement.height)
    }

    async fn resolve_last_height(&self, height: Option<Height>) -> Result<Height, ClientError> {
        match height {
            Some(height) => Ok(height),
            None => self.read_height().await,
        }
    }

    /// Returns whether `height` is finalized within `wait_ms`.
    async fn wait_for_height(
        &self,
        height: Height,
        wait_ms: Option<u64>,
    ) -> Result<bool, ClientError> {
        if height <= self.client.get_verified_height() || height <= self.read_height().await? {
            return Ok(true);
        }
        let wait = convert_wait(wait_ms);
        Ok(!wait.is_zero()
            && matches!(timeout(wait, self.poll_until(height, wait)).await, Ok(Ok(()))))
    }

    /// Long-polls for each next height, for at most `wait`, until the client has verified `height`.
    pub async fn poll_until(&self, height: Height, wait: Duration) -> Result<(), ClientError> {
        loop {
            let known_height = self.client.get_verified_height();
            if known_height >= height {
                return Ok(());
            }
            let _guard = self.height_poll.lock().await;
            if self.client.get_verified_height() == known_height {
                // An idle ledger must not move other reads away from their preferred validator.
                self.client.copy_route().get_certificate(known_height.next(), wait).await?;
            }
        }
    }

    /// Fails unless `height` is finalized within `wait_ms`. All waiting calls share one long poll.
    pub async fn require_height(
        &self,
        height: Height,
        wait_ms: Option<u64>,
    ) -> Result<(), ClientError> {
        if self.wait_for_height(height, wait_ms).await? {
            return Ok(());
        }
        let actual = self.client.get_verified_height();
        let detail = format!("the ledger is at height {actual}, below {height}");
        let problem = Problem::new(ErrorCode::HeightNotReached, detail);
        Err(ClientError::Refused(problem.with_retry_after(agreement::RETRY_DELAY_MS)))
    }
}

/// The first height that the validators keep, if `result` failed for lack of those before it and
/// the failed attempt started earlier, at `first_height`.
fn find_later_start<T>(
    result: &Result<T, ClientError>,
    first_height: Option<Height>,
) -> Option<Height> {
    let Err(ClientError::Pruned(problem)) = result else { return None };
    problem.first_height.filter(|&height| Some(height) > first_height)
}

pub(crate) fn append_query(path: &str, query: &impl Serialize) -> String {
    let query = serde_urlencoded::to_string(query).expect("a query is a struct of scalars");
    format!("{path}?{query}")
}
