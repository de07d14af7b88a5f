//! What the commands that pay have in common: the submitter, and the report of a payment.

use std::time::Duration;

use serde_json::Value;
use silverbrook_cli_support::state_directory::Subdirectory;
use silverbrook_client::{Client, RequestSigner, describe_clock_error};
use silverbrook_submitter::{
    DEFAULT_KEY_RETENTION_DAYS, KeyCache, Submitter, SubmitterConfig, SubmitterError,
};
use silverbrook_types::Height;
use tempfile::TempDir;
use tokio::time::{Instant, sleep};

use crate::error::InputContext;
use crate::files::print_json;
use crate::session::Session;

const LOCK_RETRY_DELAY: Duration = Duration::from_millis(50);

#[derive(Clone, Copy, clap::Args)]
pub struct RetentionArguments {
    /// A UUIDv7 key that was paid earlier loses its result in the cache, and its retry is refused
    #[arg(long, value_name = "DAYS", default_value_t = DEFAULT_KEY_RETENTION_DAYS)]
    #[arg(value_parser = clap::value_parser!(u16).range(1..))]
    key_retention_days: u16,
    /// Assert that no key or payment from pruned history or from release 1 is repeated. Without it,
    /// one that may be is refused
    #[arg(long)]
    pub ignore_pruned_keys: bool,
}

/// A submitter whose cache is in the profile's state directory.
pub struct CommandSubmitter {
    pub submitter: Submitter,
    /// Holds the cache instead, while another command uses that one.
    _temporary_directory: Option<TempDir>,
    _directory: Subdirectory,
    is_cache_locked: bool,
}

impl RetentionArguments {
    pub fn create_config(self, expiry: Duration) -> SubmitterConfig {
        SubmitterConfig {
            expiry,
            key_retention: Duration::from_hours(24) * self.key_retention_days.into(),
            ignores_pruned_keys: self.ignore_pruned_keys,
            ..SubmitterConfig::default()
        }
    }
}

impl CommandSubmitter {
    /// Waits for the host's own cache if only that one can have the pruned keys. The inner error says why
    /// no cache is up to date after `timeout`.
    pub async fn start_synchronized(
        session: &Session,
        signer: &RequestSigner,
        config: SubmitterConfig,
        timeout: Duration,
    ) -> anyhow::Result<Result<Self, SubmitterError>> {
        let epochs = session.client.epochs();
        let mut timeline = epochs.get_timeline();
        let (mut started, deadline) = (
            Self::start(session, signer, &config, Instant::now()).await?,
            Instant::now() + timeout,
        );
        loop {
            if let Err(error) = started.submitter.synchronize_cache(timeout).await {
                // Nothing is submitted yet, so a restart that the validators show only now costs no result.
                let is_late_restart = matches!(error, SubmitterError::DiscardedHeight(_))
                    && std::mem::replace(&mut timeline, epochs.get_timeline()) != timeline
                    && session.client.try_adopt_restart();
                if !is_late_restart {
                    return Ok(Err(error));
                }
                drop(started);
            } else if !started.is_cache_locked
                || started.submitter.get_status().gap_end_ms.is_none()
            {
                return Ok(Ok(started));
            } else if Instant::now() >= deadline {
                return Ok(Err(SubmitterError::Locked));
            }
            started = Self::start(session, signer, &config, deadline).await?;
        }
    }

    /// Takes a temporary cache if another command holds the host's own until `deadline`.
    async fn start(
        session: &Session,
        signer: &RequestSigner,
        config: &SubmitterConfig,
        deadline: Instant,
    ) -> anyhow::Result<Self> {
        let (root, member) = (session.client.committee().genesis_root(), signer.member());
        let name = format!("key-cache/{:.16}-{member}-keys", root.to_string());
        let directory = session.state_directory.create_subdirectory(&name);
        let directory = directory.with_input_context("cannot create the key cache")?;
        let (opened, is_cache_locked) = loop {
            let opened = KeyCache::open(&directory.path);
            let is_locked = matches!(opened, Err(SubmitterError::Locked));
            if !is_locked || Instant::now() >= deadline {
                break (opened, is_locked);
            }
            sleep(LOCK_RETRY_DELAY).await;
        };
        directory.assign_owner();
        let (cache, temporary_directory) = match opened {
            Err(SubmitterError::Locked) => {
                let directory = TempDir::new()?;
                (KeyCache::open(directory.path())?, Some(directory))
            }
            result => (
                result.map_err(|error| anyhow::anyhow!("{}: {error}", directory.path.display()))?,
                None,
            ),
        };
        let client = session.get_member_client(member)?;
        cache.clear_if_discarded(&client).await?;
        let submitter = Submitter::start(client, signer.clone(), cache, config.clone())?;
        Ok(Self {
            submitter,
            _temporary_directory: temporary_directory,
            _directory: directory,
            is_cache_locked,
        })
    }
}

/// Prints a payment's result, or else logs it with `summary`. The exit code must report the payment,
/// because a failure would invite a second one.
pub fn print_payment_result(result: &Value, summary: &str) {
    if let Err(error) = print_json(result) {
        tracing::error!("{summary}, but standard output failed ({error:#}). The result: {result}");
    }
}

/// What to do about an expired request.
pub async fn advise_on_expiry(client: &Client) -> String {
    let certificate = client.get_certificate(Height(0), Duration::from_secs(2)).await;
    let clock_error = certificate
        .ok()
        .and_then(|latest| describe_clock_error(client.compute_ordered_ms(&latest.statement)));
    clock_error.unwrap_or_else(|| "it is safe to repeat the command".to_owned())
}
