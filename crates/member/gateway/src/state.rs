//! What the routes share, and the tasks that keep it current.

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use silverbrook_client::{Client, HistoryReader, RequestSigner};
use silverbrook_fair_semaphore::FairSemaphore;
use silverbrook_http_server::CertificateLoader;
use silverbrook_submitter::{Owner, Submitter, SubmitterConfig};
use silverbrook_types::{MemberIndex, ValidatorIndex};
use tokio::task::block_in_place;
use tokio::time::sleep;

use crate::call_log::CallLog;
use crate::compatibility::{KnownTokens, Release1Store};
use crate::data_directory::{DataDirectory, PERMISSIONS_FILE};
use crate::late_results::{LateResults, log_result_later};
use crate::monitoring::Metrics;
use crate::open_calls::MemoryBudget;
use crate::open_runs::OpenRuns;
use crate::paid_rows::{IndexAccess, PaidRowFinder};
use crate::reads::{AccountListCache, READ_TIMEOUT};
use crate::run_names::RunNameFinder;
use crate::stopping::StopState;
use crate::tokens::TokenTable;
use crate::writes::parse_path_key;
use crate::{GatewayConfig, GatewayError};

/// A revocation or a new certificate takes effect within this time.
const RELOAD_INTERVAL: Duration = Duration::from_millis(250);
const MAX_DRY_RUNS: usize = 8;

pub type Gateway = Arc<GatewayState>;

type Result<T> = std::result::Result<T, GatewayError>;

pub struct GatewayState {
    pub client: Client,
    pub history: HistoryReader,
    pub account_list: AccountListCache,
    /// Names take turns at `account_list`.
    pub account_list_turns: FairSemaphore<Owner>,
    /// Held during a run's prediction, which may download the table of all accounts.
    pub prediction_lock: FairSemaphore<Owner>,
    /// Held during a dry run of transfers, whose proofs take up to 16 MiB.
    pub dry_run_permits: FairSemaphore<Owner>,
    pub paid_rows: PaidRowFinder,
    pub run_names: RunNameFinder,
    pub open_runs: OpenRuns,
    /// The time from accepting a call to its expiry.
    pub expiry: Duration,
    pub member: MemberIndex,
    pub submitter: Submitter,
    pub tokens: Arc<TokenTable>,
    pub memory_budget: Arc<MemoryBudget>,
    pub late_results: LateResults,
    pub call_log: Option<CallLog>,
    pub metrics: Metrics,
    pub stop: StopState,
    pub release1_store: Option<Arc<Release1Store>>,
    /// See [`DataDirectory::horizon_ms`].
    pub horizon_ms: u64,
}

impl GatewayState {
    pub fn open(config: &GatewayConfig, client: Client, signer: RequestSigner) -> Result<Gateway> {
        let known_tokens = KnownTokens::read(config.data_dir.join(PERMISSIONS_FILE));
        let tokens = Arc::new(TokenTable::new(
            config.token_file.clone(),
            config.named_tokens_file.clone(),
            known_tokens,
        )?);
        let member = signer.member();
        let DataDirectory { cache, release1_store, horizon_ms } =
            DataDirectory::open(&config.data_dir, client.genesis(), member, config.is_first_start)?;
        // It stores the known tokens, which needs the lock on the data directory.
        tokens.reload_file();
        let call_log = config
            .call_log_file
            .clone()
            .map(|path| CallLog::open(path, tokens.list_paying_names().len() > 1));
        let call_log = call_log.transpose()?;
        let release1_store = release1_store.map(Arc::new);
        let submitter_config = SubmitterConfig {
            policy: Some(tokens.clone()),
            release1_database: release1_store.clone().map(|store| store as _),
            ..config.submitter
        };
        let index_access = Arc::new(IndexAccess::new(config, &client, signer.clone()));
        let mut submitter = Submitter::start(client.clone(), signer, cache, submitter_config)?;
        let resumed_origins = submitter.take_resumed_origins();
        let gateway = Arc::new(Self {
            call_log,
            submitter,
            memory_budget: Arc::default(),
            late_results: LateResults::default(),
            metrics: Metrics::new(),
            stop: StopState::default(),
            history: HistoryReader::new(&client, Some(ValidatorIndex(member.0)), READ_TIMEOUT),
            account_list: AccountListCache::default(),
            account_list_turns: FairSemaphore::new(1),
            prediction_lock: FairSemaphore::new(1),
            dry_run_permits: FairSemaphore::new(MAX_DRY_RUNS),
            paid_rows: PaidRowFinder::new(index_access.clone()),
            run_names: RunNameFinder::new(index_access),
            open_runs: OpenRuns::default(),
            expiry: config.submitter.expiry,
            client,
            member,
            tokens,
            release1_store,
            horizon_ms,
        });
        for origin in resumed_origins {
            if let Ok(key) = parse_path_key(&origin.key_text) {
                log_result_later(&gateway, &origin.name, key);
            }
        }
        Ok(gateway)
    }

    /// An error must stop the gateway.
    pub async fn run_background_tasks(
        &self,
        certificate: Option<&CertificateLoader>,
    ) -> Result<Infallible> {
        let resolve_requests = async {
            if let Some(store) = &self.release1_store {
                store.resolve_requests(&self.client).await?;
            }
            Err(self.submitter.wait_for_failure().await.into())
        };
        let reload_files = async {
            let mut was_ready = false;
            loop {
                sleep(RELOAD_INTERVAL).await;
                block_in_place(|| {
                    self.tokens.reload_file();
                    let is_shared = self.tokens.list_paying_names().len() > 1;
                    self.call_log.iter().for_each(|log| log.set_shared(is_shared));
                    certificate.into_iter().for_each(CertificateLoader::reload_files);
                });
                let readiness = self.check_readiness();
                match (std::mem::replace(&mut was_ready, readiness.is_ok()), readiness) {
                    (false, Ok(())) => tracing::info!("the gateway is ready"),
                    (true, Err(cause)) => tracing::warn!("the gateway is not ready: {cause}"),
                    _ => {}
                }
            }
        };
        tokio::select! {
            result = resolve_requests => result,
            result = reload_files => result,
            never = self.paid_rows.run_worker() => Ok(never),
            never = self.run_names.run_worker() => Ok(never),
        }
    }

    /// Checks everything that a payment needs.
    pub fn check_readiness(&self) -> Result<()> {
        self.stop.check_running()?;
        self.tokens.check_file()?;
        if let Some(log) = &self.call_log {
            log.check_readiness(&self.tokens.list_paying_names())?;
        }
        self.submitter.check_readiness()?;
        match self.submitter.get_status().refuses_unknown_keys {
            true => Err(GatewayError::PrunedKeys),
            false => Ok(()),
        }
    }
}
