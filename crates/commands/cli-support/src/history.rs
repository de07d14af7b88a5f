//! The options of commands that read history, and retries of calls to one validator.

use std::path::Path;
use std::time::Duration;

use anyhow::anyhow;
use silverbrook_client::{CallError, Client, ClientError, HeightRecord, HistoryReader};
use silverbrook_types::{Height, ValidatorIndex};

use crate::arguments::parse_seconds;
use crate::error::InputError;
use crate::session::{LedgerArguments, Session};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
const RESTART_CHECK_INTERVAL: Duration = Duration::from_secs(1);

#[derive(clap::Args)]
pub struct HistoryArguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// Ask only this validator, and trust those of its answers that have no proof
    #[arg(long, value_name = "INDEX")]
    validator: Option<ValidatorIndex>,
    /// Fail if one call has no result after this long
    #[arg(long, value_name = "SECONDS", default_value = "60", value_parser = parse_seconds)]
    pub timeout: Duration,
}

pub struct HistorySource {
    pub session: Session,
    validator: ValidatorIndex,
    timeout: Duration,
}

impl HistoryArguments {
    pub fn open_reader(
        &self,
        archive: Option<&Path>,
    ) -> Result<(Session, HistoryReader), InputError> {
        let session = self.ledger.open_read_session(archive)?;
        let reader = session.open_history(self.validator, self.timeout)?;
        Ok((session, reader))
    }

    pub fn open_source(&self, archive: Option<&Path>) -> Result<HistorySource, InputError> {
        let session = self.ledger.open_read_session(archive)?;
        let (validator, _) = session.select_endpoint(self.validator)?;
        Ok(HistorySource { session, validator, timeout: self.timeout })
    }

    /// The validator of `source` and, without `--validator`, the others that have a URL.
    pub fn list_validators(&self, source: &HistorySource) -> Vec<ValidatorIndex> {
        let (client, committee) = (&source.session.client, source.session.client.committee());
        let others = committee.validators().filter(|&other| {
            self.validator.is_none()
                && other != source.validator
                && client.endpoints()[other.as_usize()].has_url()
        });
        std::iter::once(source.validator).chain(others).collect()
    }
}

impl HistorySource {
    /// Waits until the validator has reached `min_height` and every height verified before.
    pub async fn get_height(&self, min_height: Height) -> anyhow::Result<Height> {
        let client = self.session.client.pin_validator(self.validator)?;
        Ok(client.get_certificate(min_height, self.timeout).await?.statement.height)
    }
}

/// Warns that a listing without a start omits the heights through `pruned_height`.
pub fn warn_if_pruned(pruned_height: Option<Height>) {
    if let Some(height) = pruned_height {
        tracing::warn!(
            "the transfers through height {height} are not listed; they need --archive with those heights"
        );
    }
}

/// Reads the next page of a listing through `client`. A cursor names no epoch, so this fails if a restart
/// has discarded the highest header that `client` verified for the earlier pages.
pub async fn read_next_page<T>(
    client: &Client,
    read_page: impl AsyncFn() -> Result<T, ClientError>,
) -> anyhow::Result<T> {
    loop {
        let restart_count = client.epochs().list_restarts().len();
        let verified = client.get_highest_header().as_ref().map(HeightRecord::from_header);
        let mut read = std::pin::pin!(read_page());
        let result = loop {
            // The read may wait for a discarded height until its timeout.
            let result = tokio::time::timeout(RESTART_CHECK_INTERVAL, &mut read).await;
            if let Some(record) = verified
                && let Some(height) = record.find_discarding_restart(client.epochs())
            {
                anyhow::bail!(
                    "the ledger was restarted after height {height}, but this command had verified \
                     height {}; drop every entry above height {height}, and read again from height {} \
                     at the latest",
                    record.height,
                    height.next()
                );
            }
            if let Ok(result) = result {
                break result;
            }
        };
        // Otherwise the page may be of heights that the new restart has discarded.
        if client.epochs().list_restarts().len() == restart_count {
            return Ok(result?);
        }
    }
}

/// Repeats `call` while the validator is unreachable or names a retry delay. A final refusal is
/// returned as a [`CallError`].
pub async fn retry_call<T>(
    timeout: Duration,
    call: impl AsyncFn() -> Result<T, CallError>,
) -> anyhow::Result<T> {
    let mut last_error = "the validator is silent or still waiting".to_owned();
    let repeat_call = async {
        loop {
            let error = match call().await {
                Ok(value) => return Ok(value),
                Err(error) => error,
            };
            let delay_ms = match &error {
                CallError::Transport(_) => Some(0),
                CallError::Refused(problem) => problem.retry_after_ms,
                CallError::Invalid(_) => None,
            };
            let Some(delay_ms) = delay_ms else { return Err(error.into()) };
            last_error = error.to_string();
            tokio::time::sleep(MIN_RETRY_DELAY.max(Duration::from_millis(delay_ms))).await;
        }
    };
    let result = tokio::time::timeout(timeout, repeat_call).await;
    result.unwrap_or_else(|_| Err(anyhow!("no result within {timeout:?}: {last_error}")))
}
