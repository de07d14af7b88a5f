//! Feeds, statements and past balances that depend on no single other member's validator.
//!
//! A feed page and a table of all accounts carry a proof. Any other answer is accepted from the
//! caller's own validator, or from more validators than may be faulty.

mod agreement;
mod feed;
mod past;
mod period;

use std::time::Duration;

use serde::Serialize;
use silverbrook_api::{ErrorCode, Problem, StatementPage, StatementQuery, convert_wait, paths};
use silverbrook_types::{AccountId, Height, ValidatorIndex};

pub use self::period::{Day, LedgerPoint, Period, PeriodError};
use crate::{Client, ClientError};

/// Cheap to clone.
#[derive(Clone)]
pub struct HistoryReader {
    client: Client,
    trusted_validator: Option<ValidatorIndex>,
    timeout: Duration,
}

impl HistoryReader {
    /// `trusted_validator` is the caller's own, whose answers need no confirmation. `timeout`
    /// applies to each step of a read, after the query's `wait_ms`.
    pub fn new(
        client: &Client,
        trusted_validator: Option<ValidatorIndex>,
        timeout: Duration,
    ) -> Self {
        Self { client: client.copy_route(), trusted_validator, timeout }
    }

    #[must_use]
    pub fn with_timeout(self, timeout: Duration) -> Self {
        Self { timeout, ..self }
    }

    /// Reads one page. For the next, repeat `query` with the page's `to_height` and `next_cursor`.
    pub async fn read_statement(
        &self,
        account: AccountId,
        query: StatementQuery,
    ) -> Result<StatementPage, ClientError> {
        query.check_cursor().map_err(ClientError::Refused)?;
        self.require_height(query.to_height.unwrap_or(query.from_height.previous()), query.wait_ms)
            .await?;
        let to_height = Some(self.resolve_last_height(query.to_height).await?);
        let query =
            StatementQuery { to_height, wait_ms: None, format: Default::default(), ..query };
        self.read_agreed(&append_query(&paths::format_statement(account), &query)).await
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
        Ok(height <= self.client.get_verified_height()
            || height <= self.read_height().await?
            || self.client.get_certificate(height, convert_wait(wait_ms)).await.is_ok())
    }

    async fn require_height(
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

fn append_query(path: &str, query: &impl Serialize) -> String {
    let query = serde_urlencoded::to_string(query).expect("a query is a struct of scalars");
    format!("{path}?{query}")
}
