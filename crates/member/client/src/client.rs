//! The handle to a ledger, and the state that its clones share.

use std::sync::{Arc, OnceLock};

use parking_lot::{Mutex, RwLock};
use silverbrook_hedging::FinalityDelay;
use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::{
    Committee, Epoch, EpochHistory, FinalityCertificate, FinalityHeader, GenesisDescriptor, Height,
    ValidatorIndex,
};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::certificates::{CertificateCache, SharedCertificate};
use crate::confirmation::Confirmations;
use crate::epochs::Refresh;
use crate::failover::MAX_HEDGING_CALLS;
use crate::keyring::Keyring;
use crate::linger::LingerEstimator;
use crate::liveness::Probes;
use crate::opening::OpeningState;
use crate::routing::{CallableValidators, Route, Suspensions};
use crate::{CallError, ClientError, Endpoint, HeightRecord, KnownAddresses};

/// Bound on expired requests that are being resolved at once. Each one calls every validator.
const MAX_CONCURRENT_RESOLUTIONS: usize = 64;

/// A handle to a ledger. Cheap to clone. Clones and derived clients share connections, verified
/// certificates, the highest verified height and the list of faulty validators.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) route: Arc<Route>,
}

type StateStore = Box<dyn Fn(&Client) + Send + Sync>;

pub(crate) struct Shared {
    epochs: EpochHistory,
    pub(crate) keyring: RwLock<Keyring>,
    pub(crate) addresses: Mutex<KnownAddresses>,
    /// Whether no URL was left empty, so that a new validator is called too.
    pub(crate) calls_all_validators: bool,
    /// The last refresh of `epochs` from a sample, from a quorum, and from all. Held during one.
    pub(crate) last_epoch_refresh: tokio::sync::Mutex<Option<Refresh>>,
    pub(crate) last_epoch_confirmation: tokio::sync::Mutex<Option<Refresh>>,
    pub(crate) last_full_refresh: tokio::sync::Mutex<Option<Refresh>>,
    pub(crate) confirmations: Confirmations,
    pub(crate) background_refresh_due_at: Mutex<Instant>,
    /// One for each index that a validator can ever have.
    endpoints: Vec<Endpoint>,
    pub(crate) callable: Arc<CallableValidators>,
    pub(crate) certificates: CertificateCache,
    pub(crate) suspensions: Suspensions,
    pub(crate) probes: Probes,
    pub(crate) finality_delay: Mutex<FinalityDelay>,
    pub(crate) linger: Mutex<LingerEstimator>,
    pub(crate) resolution_permits: Semaphore,
    pub(crate) hedge_permits: Semaphore,
    /// When other validators were last asked for their heights. Held while they are asked.
    pub(crate) heights_sampled_at: tokio::sync::Mutex<Option<Instant>>,
    /// When an overdue submission last asked a validator for its height.
    pub(crate) height_polled_at: Mutex<Instant>,
    pub(crate) opening: OpeningState,
    state_store: OnceLock<StateStore>,
    /// The highest height that an earlier process verified.
    restored_height: Mutex<Option<HeightRecord>>,
    /// A height that this process has verified, and that a restart has discarded since.
    pub(crate) discarded_height: OnceLock<Height>,
}

impl Client {
    /// Trusts `genesis` and nothing else. `urls` holds each validator's API URL, by index, or
    /// an empty string for one that is not to be called. The client prefers a random validator, and
    /// connects on first use.
    pub fn new(genesis: GenesisDescriptor, urls: &[String]) -> Result<Self, ClientError> {
        Self::with_epochs(EpochHistory::new(genesis)?, urls)
    }

    /// Like [`Self::new`], from epochs that are already verified. `urls` may lack the validators
    /// that joined after genesis.
    pub fn with_epochs(epochs: EpochHistory, urls: &[String]) -> Result<Self, ClientError> {
        let (committee, expected) =
            (epochs.get_latest().committee.clone(), epochs.genesis().members.len());
        if !(expected..=MAX_MEMBERS).contains(&urls.len()) {
            return Err(ClientError::UrlCount { actual: urls.len(), expected });
        }
        let preferred = committee.get_validator(rand::random_range(0..committee.size()));
        let endpoints = Endpoint::create_all(urls, &epochs)?;
        let callable = Arc::<CallableValidators>::default();
        callable.add_endpoints(&endpoints[..epochs.get_latest().members.member_count()]);
        let route = Arc::new(Route::with_failover(preferred.unwrap_or_default(), &callable));
        let shared = Shared {
            endpoints,
            callable,
            certificates: CertificateCache::default(),
            suspensions: Suspensions::new(MAX_MEMBERS),
            probes: Probes::default(),
            finality_delay: Mutex::default(),
            linger: Mutex::new(LingerEstimator::new(committee.size())),
            resolution_permits: Semaphore::new(MAX_CONCURRENT_RESOLUTIONS),
            hedge_permits: Semaphore::new(MAX_HEDGING_CALLS),
            heights_sampled_at: tokio::sync::Mutex::default(),
            height_polled_at: Mutex::new(Instant::now()),
            keyring: RwLock::default(),
            addresses: Mutex::default(),
            calls_all_validators: urls.iter().all(|url| !url.is_empty()),
            last_epoch_refresh: tokio::sync::Mutex::default(),
            last_epoch_confirmation: tokio::sync::Mutex::default(),
            last_full_refresh: tokio::sync::Mutex::default(),
            confirmations: Confirmations::default(),
            background_refresh_due_at: Mutex::new(Instant::now()),
            opening: OpeningState::default(),
            state_store: OnceLock::new(),
            restored_height: Mutex::default(),
            discarded_height: OnceLock::new(),
            epochs,
        };
        Ok(Self { shared: Arc::new(shared), route })
    }

    /// Derives a client that calls `validator` first and fails over to the others.
    pub fn prefer_validator(&self, validator: ValidatorIndex) -> Result<Self, ClientError> {
        self.check_validator(validator)?;
        self.shared.callable.add_endpoints(self.endpoints());
        let route = Arc::new(Route::with_failover(validator, &self.shared.callable));
        Ok(Self { shared: self.shared.clone(), route })
    }

    /// Derives a client that calls only `validator`.
    pub fn pin_validator(&self, validator: ValidatorIndex) -> Result<Self, ClientError> {
        self.check_validator(validator)?;
        Ok(Self { shared: self.shared.clone(), route: Arc::new(Route::pin_validator(validator)) })
    }

    pub fn genesis(&self) -> &GenesisDescriptor {
        self.epochs().genesis()
    }

    /// The epochs that the client has verified so far.
    pub fn epochs(&self) -> &EpochHistory {
        &self.shared.epochs
    }

    /// The committee of the latest epoch that the client knows.
    pub fn committee(&self) -> Committee {
        self.epochs().get_latest().committee.clone()
    }

    /// Each validator's API, by index, for calls whose results carry no proof.
    pub fn endpoints(&self) -> &[Endpoint] {
        &self.shared.endpoints[..self.epochs().get_latest().members.member_count()]
    }

    /// No later read returns a lower height. Store it, and restore it with
    /// [`Self::raise_verified_height`], to keep reads monotonic across restarts.
    pub fn get_verified_height(&self) -> Height {
        self.shared.certificates.get_highest_height()
    }

    /// `height` must be known to be finalized: reads wait until a validator has reached it.
    pub fn raise_verified_height(&self, height: Height) {
        self.shared.certificates.raise_height(height);
    }

    /// Undoes [`Self::raise_verified_height`] for a `discarded_height` above the `restart_height` after
    /// which the ledger was restarted.
    pub fn discard_verified_height(&self, discarded_height: Height, restart_height: Height) {
        let certified_height = self.get_highest_header().map(|header| header.height);
        let height = restart_height.max(certified_height.unwrap_or_default());
        self.shared.certificates.replace_height(discarded_height, height);
        self.shared.restored_height.lock().take_if(|record| record.height > restart_height);
    }

    /// The header of the highest certificate that this process has verified.
    pub fn get_highest_header(&self) -> Option<FinalityHeader> {
        Some(self.shared.suspensions.get_highest_certificate()?.statement)
    }

    /// The height for the function of [`Self::set_state_store`]. Unlike the verified height, it omits
    /// one that was only passed to [`Self::raise_verified_height`], which a restart may have discarded.
    pub fn get_persistent_height(&self) -> Option<HeightRecord> {
        let certified = self
            .get_highest_header()
            .map(|header| HeightRecord::from_header(self.epochs(), &header));
        let restored = *self.shared.restored_height.lock();
        restored.into_iter().chain(certified).max_by_key(|record| record.height)
    }

    /// Makes [`Self::store_verified_state`] store at least `record`, which an earlier process verified.
    pub fn raise_persistent_height(&self, record: HeightRecord) {
        let get_rank = |record: HeightRecord| (record.height, record.header_digest.is_some());
        let mut restored = self.shared.restored_height.lock();
        if record.height <= self.get_verified_height()
            && Some(get_rank(record)) > restored.map(get_rank)
        {
            *restored = Some(record);
        }
    }

    /// Sets the function that makes the verified height and epochs durable, for all clones and derived
    /// clients. Only the first call has an effect.
    pub fn set_state_store(&self, store_state: impl Fn(&Self) + Send + Sync + 'static) {
        self.shared.state_store.get_or_init(|| Box::new(store_state));
    }

    /// Runs the function of [`Self::set_state_store`], which may block. Call it before any output that
    /// rests on a verified response.
    pub fn store_verified_state(&self) {
        if let Some(store_state) = self.shared.state_store.get() {
            store_state(self);
        }
    }

    /// `height` was the verified height when a read began. A restart may have discarded it since.
    pub(crate) fn limit_to_verified_height(&self, height: Height) -> Height {
        height.min(self.get_verified_height())
    }

    /// Derives a client with the same preferences, whose failovers do not move this one.
    pub(crate) fn copy_route(&self) -> Self {
        let route = Arc::new(self.route.copy_order());
        Self { shared: self.shared.clone(), route }
    }

    pub(crate) fn get_endpoint(&self, validator: ValidatorIndex) -> &Endpoint {
        &self.shared.endpoints[validator.as_usize()]
    }

    pub(crate) async fn verify_certificate(
        &self,
        certificate: FinalityCertificate,
    ) -> Result<SharedCertificate, CallError> {
        let epoch = certificate.statement.epoch;
        self.require_epoch(epoch).await?;
        let verified = self.shared.certificates.verify_certificate(certificate, self.epochs())?;
        // The new certificate may replace the only evidence of a discarded height.
        if self.get_highest_header().is_some_and(|header| header.epoch != epoch) {
            self.find_discarded_height();
        }
        self.shared.suspensions.observe_certificate(&verified);
        Ok(verified)
    }

    /// Fails unless the client has `epoch`, and validators have recently confirmed its latest.
    pub(crate) async fn require_epoch(&self, epoch: Epoch) -> Result<(), CallError> {
        if self.epochs().get_epoch(epoch).is_err() {
            Box::pin(self.wait_for_epoch(epoch)).await?;
        }
        self.require_recent_epochs().await
    }

    fn check_validator(&self, index: ValidatorIndex) -> Result<(), ClientError> {
        let count = self.endpoints().len();
        (index.as_usize() < count)
            .then_some(())
            .ok_or(ClientError::UnknownValidator { index, count })
    }
}
