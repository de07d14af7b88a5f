//! The handle to a ledger, and the state that its clones share.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silverbrook_types::{
    Committee, FinalityCertificate, GenesisDescriptor, Height, ValidatorIndex,
};
use tokio::sync::Semaphore;
use tokio::time::Instant;

use crate::certificates::{CertificateCache, SharedCertificate};
use crate::linger::LingerEstimator;
use crate::liveness::Probes;
use crate::routing::{Route, Suspensions};
use crate::{ClientError, Endpoint, ProofError};

/// Bound on expired requests that are being resolved at once. Each one calls every validator.
const MAX_CONCURRENT_RESOLUTIONS: usize = 64;

/// A handle to a ledger. Cheap to clone. Clones and derived clients share connections, verified
/// certificates, the highest verified height and the list of faulty validators.
#[derive(Clone)]
pub struct Client {
    pub(crate) shared: Arc<Shared>,
    pub(crate) route: Arc<Route>,
}

pub(crate) struct Shared {
    genesis: GenesisDescriptor,
    committee: Committee,
    endpoints: Vec<Endpoint>,
    certificates: CertificateCache,
    pub(crate) suspensions: Suspensions,
    pub(crate) probes: Probes,
    /// Moving average of the time from a batch's timestamp to its verified receipt.
    pub(crate) finality_delay: Mutex<Duration>,
    pub(crate) linger: Mutex<LingerEstimator>,
    pub(crate) resolution_permits: Semaphore,
    /// When other validators were last asked for their heights. Held while they are asked.
    pub(crate) heights_sampled_at: tokio::sync::Mutex<Option<Instant>>,
}

impl Client {
    /// Trusts `genesis` and nothing else. `urls` holds each validator's API URL, by index, or
    /// an empty string for one that is not to be called. The client prefers a random validator, and
    /// connects on first use.
    pub fn new(genesis: GenesisDescriptor, urls: &[String]) -> Result<Self, ClientError> {
        let committee = Committee::new(&genesis)?;
        if urls.len() != committee.size() {
            return Err(ClientError::UrlCount { actual: urls.len(), expected: committee.size() });
        }
        let preferred = ValidatorIndex(rand::random_range(0..committee.size() as u16));
        let endpoints = Endpoint::create_all(urls, &genesis)?;
        let route = Arc::new(Route::with_failover(preferred, &endpoints));
        let shared = Shared {
            endpoints,
            certificates: CertificateCache::default(),
            suspensions: Suspensions::new(committee.size()),
            probes: Probes::default(),
            finality_delay: Mutex::default(),
            linger: Mutex::new(LingerEstimator::new(committee.size())),
            resolution_permits: Semaphore::new(MAX_CONCURRENT_RESOLUTIONS),
            heights_sampled_at: tokio::sync::Mutex::default(),
            genesis,
            committee,
        };
        Ok(Self { shared: Arc::new(shared), route })
    }

    /// Derives a client that calls `validator` first and fails over to the others.
    pub fn prefer_validator(&self, validator: ValidatorIndex) -> Result<Self, ClientError> {
        self.check_validator(validator)?;
        let route = Arc::new(Route::with_failover(validator, self.endpoints()));
        Ok(Self { shared: self.shared.clone(), route })
    }

    /// Derives a client that calls only `validator`.
    pub fn pin_validator(&self, validator: ValidatorIndex) -> Result<Self, ClientError> {
        self.check_validator(validator)?;
        Ok(Self { shared: self.shared.clone(), route: Arc::new(Route::new(vec![validator])) })
    }

    pub fn genesis(&self) -> &GenesisDescriptor {
        &self.shared.genesis
    }

    pub fn committee(&self) -> &Committee {
        &self.shared.committee
    }

    /// Each validator's API, by index, for calls whose results carry no proof.
    pub fn endpoints(&self) -> &[Endpoint] {
        &self.shared.endpoints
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

    /// Derives a client with the same preferences, whose failovers do not move this one.
    pub(crate) fn copy_route(&self) -> Self {
        let route = Arc::new(Route::new(self.route.validators().to_vec()));
        Self { shared: self.shared.clone(), route }
    }

    pub(crate) fn get_endpoint(&self, validator: ValidatorIndex) -> &Endpoint {
        &self.shared.endpoints[validator.as_usize()]
    }

    pub(crate) async fn verify_certificate(
        &self,
        certificate: FinalityCertificate,
    ) -> Result<SharedCertificate, ProofError> {
        let verified = self.shared.certificates.verify_certificate(certificate, self.committee());
        verified.await.inspect(|it| self.shared.suspensions.observe_certificate(it))
    }

    fn check_validator(&self, index: ValidatorIndex) -> Result<(), ClientError> {
        let count = self.committee().size();
        (index.as_usize() < count)
            .then_some(())
            .ok_or(ClientError::UnknownValidator { index, count })
    }
}
