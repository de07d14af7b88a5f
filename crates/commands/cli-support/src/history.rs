//! The options of commands that read history, and retries of calls to one validator.

use std::convert::Infallible;
use std::ops::Range;
use std::path::Path;
use std::time::Duration;

use anyhow::anyhow;
use silverbrook_client::{
    CallError, Client, ClientError, HeightRecord, HistoryReader, get_unix_time_ms,
};
use silverbrook_types::{Height, ValidatorIndex};

use crate::arguments::parse_seconds;
use crate::error::InputError;
use crate::session::{LedgerArguments, Session};

const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);
/// No ledger halts, restarts and passes its discarded heights within this time.
const REFRESH_LIFETIME_MS: u64 = 500;
/// A refresh is valid this many times its own duration longer, so slow validators delay a listing little.
const REFRESH_DURATION_FACTOR: u64 = 10;
/// Applies while a read waits or most validators are down, when one refresh may take 2 s.
const REFRESH_RETRY_INTERVAL_MS: u64 = 5000;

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

/// Reads the pages of one listing. A cursor names no epoch, so a read fails if a restart has discarded
/// the highest height that `client` had verified for the earlier pages, unless the listing ends earlier.
pub struct PageReader<'a> {
    client: &'a Client,
    /// The last height of the listing, if it has one.
    to_height: Option<Height>,
    has_read_page: bool,
    /// A page that ends in this range of Unix times needs no refresh of the epochs. A monotonic clock
    /// would omit a suspension of the host.
    checked_range_ms: Range<u64>,
}

impl<'a> PageReader<'a> {
    pub fn new(client: &'a Client, to_height: Option<Height>) -> Self {
        let now_ms = get_unix_time_ms();
        Self {
            client,
            to_height,
            has_read_page: false,
            checked_range_ms: now_ms..now_ms + REFRESH_LIFETIME_MS,
        }
    }

    pub async fn read_next_page<T>(
        &mut self,
        read_page: impl AsyncFn() -> Result<T, ClientError>,
    ) -> anyhow::Result<T> {
        let client = self.client;
        loop {
            let restart_count = client.epochs().list_restarts().len();
            let header = client.get_highest_header();
            // A listing that ends below the profile's stored height verifies no header.
            let stored = client.get_persistent_height().filter(|record| {
                self.has_read_page && record.find_discarding_restart(client.epochs()).is_none()
            });
            let verified =
                header.map(|it| HeightRecord::from_header(client.epochs(), &it)).or(stored);
            // The read may wait for a discarded height until its timeout.
            let result = tokio::select! {
                result = read_page() => result,
                Err(error) = self.poll_for_restart(verified) => return Err(error),
            };
            // Without a new certificate, a page does not show its epoch.
            let now_ms = get_unix_time_ms();
            if client.get_highest_header() == header && !self.checked_range_ms.contains(&now_ms) {
                let lifetime_ms = match self.refresh_epochs().await? {
                    true => compute_lifetime_ms(get_unix_time_ms().saturating_sub(now_ms)),
                    false => REFRESH_RETRY_INTERVAL_MS,
                };
                self.checked_range_ms = now_ms..now_ms + lifetime_ms;
            }
            self.check_height(verified)?;
            // Otherwise the page may be of heights that the new restart has discarded.
            if client.epochs().list_restarts().len() == restart_count {
                self.has_read_page = true;
                return Ok(result?);
            }
        }
    }

    async fn poll_for_restart(&self, verified: Option<HeightRecord>) -> anyhow::Result<Infallible> {
        loop {
            tokio::time::sleep(Duration::from_millis(REFRESH_RETRY_INTERVAL_MS)).await;
            self.refresh_epochs().await?;
            self.check_height(verified)?;
        }
    }

    /// Returns whether most validators have answered. Fails if they contradict a known seal.
    async fn refresh_epochs(&self) -> anyhow::Result<bool> {
        let is_answered = self.client.refresh_epochs().await;
        anyhow::ensure!(
            !self.client.has_discarded_seal().await,
            "a restart has discarded a seal that this command had verified. If the members confirm \
             it, delete the files epochs-* and verified-* beside the profile, drop every entry above \
             the restart's height, and read again from there"
        );
        Ok(is_answered)
    }

    fn check_height(&self, verified: Option<HeightRecord>) -> anyhow::Result<()> {
        if let Some(record) = verified
            && let Some(height) = record.find_discarding_restart(self.client.epochs())
            && self.to_height.is_none_or(|to_height| to_height > height)
        {
            anyhow::bail!(
                "the ledger was restarted after height {height}, but this command had verified \
                 height {}; drop every entry above height {height}, and read again from height {} \
                 at the latest",
                record.height,
                height.next()
            );
        }
        Ok(())
    }
}

/// Counts from the start of a refresh that most validators have answered within `duration_ms`.
fn compute_lifetime_ms(duration_ms: u64) -> u64 {
    (REFRESH_LIFETIME_MS + REFRESH_DURATION_FACTOR * duration_ms).min(REFRESH_RETRY_INTERVAL_MS)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn slow_refresh_takes_at_most_half_of_its_lifetime() {
        for duration_ms in [0, 100, 550, 2000] {
            let lifetime_ms = compute_lifetime_ms(duration_ms);
            assert!(
                (2 * duration_ms..=5000).contains(&lifetime_ms),
                "{duration_ms}: {lifetime_ms}"
            );
        }
    }
}
