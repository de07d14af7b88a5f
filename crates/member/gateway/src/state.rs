//! What the routes share, and the answer for a key from the ledger or from release 1's database.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use silverbrook_client::{Client, HistoryReader, RequestSigner};
use silverbrook_submitter::{IdempotencyKey, Resolution, Submission, Submitter};
use silverbrook_types::{MemberIndex, ValidatorIndex};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::call_log::CallLog;
use crate::data_directory::DataDirectory;
use crate::monitoring::Metrics;
use crate::reads::{AccountListCache, MIN_READ_TIMEOUT, READ_TIMEOUT};
use crate::release1::{Location, Release1Store};
use crate::tokens::TokenTable;
use crate::{GatewayConfig, GatewayError};

/// A revocation or a rotation of the call log takes effect within this time.
const RELOAD_INTERVAL: Duration = Duration::from_millis(250);

pub type Gateway = Arc<GatewayState>;

type Result<T> = std::result::Result<T, GatewayError>;

pub struct GatewayState {
    pub client: Client,
    pub history: HistoryReader,
    pub account_list: AccountListCache,
    pub member: MemberIndex,
    pub submitter: Submitter,
    pub tokens: TokenTable,
    pub call_log: Option<CallLog>,
    pub metrics: Metrics,
    release1_store: Option<Release1Store>,
    horizon_ms: u64,
}

pub enum KeyStatus {
    Unused,
    Pending,
    Resolved(Resolution),
}

impl GatewayState {
    pub fn open(config: &GatewayConfig, client: Client, signer: RequestSigner) -> Result<Gateway> {
        let tokens = TokenTable::new(config.token.as_deref(), config.named_tokens_file.clone())?;
        let member = signer.member();
        let DataDirectory { cache, release1_store, horizon_ms } =
            DataDirectory::open(&config.data_dir, client.genesis(), member, config.is_first_start)?;
        Ok(Arc::new(Self {
            call_log: config.call_log_file.clone().map(CallLog::open).transpose()?,
            submitter: Submitter::start(client.clone(), signer, cache, config.submitter)?,
            metrics: Metrics::new(),
            history: HistoryReader::new(&client, Some(ValidatorIndex(member.0)), READ_TIMEOUT),
            account_list: AccountListCache::default(),
            client,
            member,
            tokens,
            release1_store,
            horizon_ms,
        }))
    }

    /// An error must stop the gateway.
    pub async fn run_background_tasks(&self) -> Result<Infallible> {
        let resolve_requests = async {
            if let Some(store) = &self.release1_store {
                store.resolve_requests(&self.client).await?;
            }
            Err(self.submitter.wait_for_failure().await.into())
        };
        let reload_files = async {
            loop {
                sleep(RELOAD_INTERVAL).await;
                block_in_place(|| {
                    self.tokens.reload_file();
                    self.call_log.iter().try_for_each(CallLog::reopen_file)
                })?;
            }
        };
        tokio::select! {
            result = resolve_requests => result,
            result = reload_files => result,
        }
    }

    pub async fn submit_call(
        &self,
        key: &IdempotencyKey,
        submission: Submission,
        timeout: Duration,
    ) -> Result<KeyStatus> {
        if let Some((store, location)) = self.find_release1_call(key)? {
            let call = submission.call();
            if !location.has_operations(&call.operations) {
                return Ok(KeyStatus::Resolved(Resolution::Conflict));
            }
            match store.wait_for_resolution(&location, timeout).await? {
                Some(Resolution::Expired) => {}
                resolution => return Ok(self.record_resolution(resolution).await),
            }
        } else if self.is_below_horizon(key)
            // Boxed, because every call would otherwise hold the large future of this rare case.
            && Box::pin(self.submitter.find_call(key, timeout.max(MIN_READ_TIMEOUT))).await?.is_none()
        {
            return Ok(KeyStatus::Resolved(Resolution::Pruned));
        }
        let handle = self.submitter.submit_call(submission)?;
        Ok(self.record_resolution(self.submitter.wait_for_resolution(&handle, timeout).await).await)
    }

    pub async fn find_call(&self, key: &IdempotencyKey, timeout: Duration) -> Result<KeyStatus> {
        let status_if_absent = match self.find_release1_call(key)? {
            Some((store, location)) => match store.wait_for_resolution(&location, timeout).await? {
                Some(Resolution::Expired) => KeyStatus::Resolved(Resolution::Expired),
                resolution => return Ok(self.record_resolution(resolution).await),
            },
            None if self.is_below_horizon(key) => KeyStatus::Resolved(Resolution::Pruned),
            None => KeyStatus::Unused,
        };
        let Some(handle) = self.submitter.find_call(key, timeout.max(MIN_READ_TIMEOUT)).await?
        else {
            return Ok(status_if_absent);
        };
        Ok(self.record_resolution(self.submitter.wait_for_resolution(&handle, timeout).await).await)
    }

    pub fn find_release1_call(
        &self,
        key: &IdempotencyKey,
    ) -> Result<Option<(&Release1Store, Location)>> {
        let Some(store) = &self.release1_store else { return Ok(None) };
        Ok(store.find_location(key)?.map(|location| (store, location)))
    }

    fn is_below_horizon(&self, key: &IdempotencyKey) -> bool {
        key.get_time_ms().is_some_and(|time_ms| time_ms < self.horizon_ms)
    }

    /// Keeps every later read, also after a restart, at least as new as a saved result.
    async fn record_resolution(&self, resolution: Option<Resolution>) -> KeyStatus {
        if let Some(Resolution::Saved(record)) = &resolution {
            self.submitter.record_height(record.height).await;
        }
        resolution.map_or(KeyStatus::Pending, KeyStatus::Resolved)
    }
}
