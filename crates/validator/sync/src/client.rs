//! One attempt at a state sync.
//!
//! Nothing is installed before the state that results from the fetched snapshot and batches has the
//! root that the aggregate proves. Certificates alone never move the finalized height.

use std::cmp::Reverse;
use std::sync::Arc;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use silverbrook_read_store::{apply_finalized_batch, check_root};
use silverbrook_runtime::NodeError;
use silverbrook_state::{LazyState, State};
use silverbrook_storage::{StagedHistory, Storage, StorageError};
use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{
    EpochHistory, FinalityCertificate, FinalityHeader, FinalizedBatch, GrantTable, Height,
    ValidatorIndex,
};

use super::protocol::{Offer, Request, Response, SyncError, Transport};

/// With a third of the peers faulty, all of a sample are faulty once in 2,000 attempts.
pub const PEER_SAMPLE_SIZE: usize = 7;
/// Once enough peers have answered, the others get this much longer.
pub const GRACE_PERIOD: Duration = Duration::from_millis(300);
/// A pass that took under this fraction of `timeout` is the last of its sync.
const LAST_PASSES_PER_TIMEOUT: u32 = 3;

/// In their order of arrival.
type Offers = Vec<(ValidatorIndex, Offer)>;

/// Checks that an encoded aggregate proves the state root of a certificate from genesis, and that the
/// certificate is valid.
pub type VerifyAggregate<'a> = &'a dyn Fn(&[u8], &FinalityCertificate) -> Result<(), String>;

pub struct Client<'a> {
    pub transport: &'a dyn Transport,
    pub storage: &'a Storage,
    pub epochs: &'a EpochHistory,
    pub verify_aggregate: VerifyAggregate<'a>,
    pub verification_pool: &'a rayon::ThreadPool,
    /// For one response.
    pub timeout: Duration,
    /// Bounds the memory that a false snapshot can take.
    pub max_account_count: u32,
}

/// The accounts and grants from which a sync starts, and the header that certifies them.
pub type BaseState = (State, GrantTable, FinalityHeader);

/// The result of a sync that has installed history.
pub struct Synced {
    /// The last installed height is that of its certificate.
    pub offer: Offer,
    /// The state at that height. `None` if a later pass has changed it, and failed.
    pub state: Option<BaseState>,
}

impl Client<'_> {
    /// Installs history and a snapshot up to the best aggregate that peers offer. Returns `None` if this
    /// validator has already reached it. Otherwise it calls `report_start` before it downloads anything.
    pub fn sync_state(
        &self,
        get_own_state: impl FnOnce() -> Option<BaseState>,
        report_start: impl FnOnce(),
    ) -> Result<Option<Synced>, SyncError> {
        let started_at = Instant::now();
        let mut offers = self.collect_offers(self.storage.get_finalized_height().next())?;
        let best = select_best(&offers).ok_or(SyncError::Unavailable("an aggregate".into()))?;
        let (target, own_height) =
            (best.certificate.statement, self.storage.get_finalized_height());
        if target.height <= own_height {
            return Ok(None);
        }
        tracing::info!(from = %own_height, to = %target.height, "state sync started");
        report_start();

        let window_height = best.window_boundary[0].statement.height;
        offers.sort_by_key(|(_, offer)| Reverse(offer.snapshot.statement.height));
        // If `own_height` is in the window, a snapshot would save the download of no batch.
        let fetched = match own_height >= window_height.max(Height(1)) {
            true => None,
            false => self.fetch_newer_snapshot(&offers, own_height)?,
        };
        let base = fetched.or_else(get_own_state).ok_or(SyncError::Stopped)?;
        if base.2.height > target.height {
            return Ok(None);
        }
        let first_height = window_height.min(base.2.height.next()).max(own_height.next());
        let (state, staged) = self.advance_state(base, first_height, &target)?;
        // Recovery ignores a snapshot above the stored history, so the second step commits both.
        let accounts = state.0.accounts().iter().copied();
        self.storage.write_snapshot(target.height, state.0.quotas(), accounts, &state.1)?;
        self.storage.install_history(staged)?;
        self.follow_aggregate(best, state, started_at).map(Some)
    }

    /// Peers delete proofs as their aggregate advances. So after a long pass, which began at `started_at`
    /// and reached `offer`, another covers the advance, for as long as the passes get shorter.
    fn follow_aggregate(
        &self,
        mut offer: Offer,
        mut state: BaseState,
        mut started_at: Instant,
    ) -> Result<Synced, SyncError> {
        let mut previous_duration = Duration::MAX;
        loop {
            let (height, duration) = (state.2.height, started_at.elapsed());
            tracing::info!(%height, elapsed_ms = duration.as_millis(), "state sync ended a pass");
            if !(self.timeout / LAST_PASSES_PER_TIMEOUT..previous_duration).contains(&duration) {
                break;
            }
            (started_at, previous_duration) = (Instant::now(), duration);
            let newer = select_best(&self.collect_offers(height)?);
            let Some(newer) = newer.filter(|it| it.certificate.statement.height > height) else {
                break;
            };
            match self.advance_state(state, height.next(), &newer.certificate.statement) {
                Ok((advanced, staged)) => {
                    self.storage.install_history(staged)?;
                    (offer, state) = (newer, advanced);
                }
                Err(SyncError::MissingBatch(_)) => return Ok(Synced { offer, state: None }),
                Err(error) => return Err(error),
            }
        }
        Ok(Synced { offer, state: Some(state) })
    }

    /// An offer below `min_height` does not shorten the wait for the others.
    fn collect_offers(&self, min_height: Height) -> Result<Offers, SyncError> {
        let peers = self.transport.list_peers();
        let mut asked: Vec<_> = peers.sample(&mut rand::rng(), PEER_SAMPLE_SIZE).copied().collect();
        asked.iter().for_each(|&peer| self.transport.send_request(peer, Request::Offer));
        let (mut offers, mut deadline) = (Offers::new(), Instant::now() + self.timeout);
        while !asked.is_empty()
            && let Some((peer, response)) = self.receive_until(deadline)?
        {
            match response {
                Response::Offer(offer) if asked.contains(&peer) => match self
                    .check_offer(&offer, &offers)
                {
                    Ok(()) => {
                        if offer.certificate.statement.height >= min_height {
                            deadline = deadline.min(Instant::now() + GRACE_PERIOD);
                        }
                        offers.push((peer, *offer));
                    }
                    Err(reason) => tracing::warn!(%peer, reason, "a peer sent an invalid offer"),
                },
                Response::Refusal(Request::Offer) => {}
                _ => continue,
            }
            asked.retain(|&other| other != peer);
        }
        Ok(offers)
    }

    /// An offer that does not exceed the `earlier` ones only names a snapshot, so its aggregate is unused.
    fn check_offer(&self, offer: &Offer, earlier: &Offers) -> Result<(), String> {
        let header = &offer.certificate.statement;
        if offer.snapshot.statement.height > header.height {
            return Err("the snapshot is above the aggregate".into());
        }
        let [before, inside] = offer.window_boundary.each_ref().map(|found| &found.statement);
        let window_start_ms = header.timestamp_ms.saturating_sub(MAX_EXPIRY_MS);
        if before.height.next() != inside.height
            || (before.height > Height(0) && before.timestamp_ms >= window_start_ms)
            || inside.timestamp_ms < window_start_ms
        {
            return Err("the deduplication window does not start at its boundary".into());
        }
        for certificate in offer.window_boundary.iter().chain([&offer.snapshot]) {
            self.epochs
                .verify_certificate(certificate.clone())
                .map_err(|error| error.to_string())?;
        }
        if earlier.iter().any(|(_, other)| other.certificate.statement.height >= header.height) {
            return Ok(());
        }
        (self.verify_aggregate)(&offer.aggregate, &offer.certificate)
    }

    /// Stages the batches from `first_height` to `target`, and applies those after `base` to it. Storage
    /// supplies any between `base` and `first_height`.
    fn advance_state(
        &self,
        (state, mut grants, mut last): BaseState,
        first_height: Height,
        target: &FinalityHeader,
    ) -> Result<(BaseState, StagedHistory), SyncError> {
        let (mut state, stored_heights) = (LazyState::new(state), last.height.next()..first_height);
        let describe_error = |error: NodeError| SyncError::Contradiction(error.to_string());
        let mut apply_batch = |finalized: &FinalizedBatch| {
            let header = finalized.header();
            if header.height <= last.height {
                return Ok(());
            }
            check_link(&std::mem::replace(&mut last, *header), header)?;
            grants = grants.apply_finalized_batch(finalized);
            apply_finalized_batch(&mut state, finalized).map_err(describe_error)
        };
        for height in (stored_heights.start.0..stored_heights.end.0).map(Height) {
            apply_batch(&*self.read_stored_batch(height)?)?;
        }
        let mut staged = self.storage.stage_history()?;
        self.fetch_batches(first_height..target.height.next(), &|_, _| true, |finalized| {
            staged.push(finalized)?;
            apply_batch(finalized)
        })?;
        if last != *target {
            return Err(SyncError::Contradiction(format!(
                "two headers at height {}",
                target.height
            )));
        }
        let state = self.verification_pool.install(|| state.into_state());
        check_root(&state, target).map_err(describe_error)?;
        grants.check_root(target).map_err(|error| describe_error(error.into()))?;
        Ok(((state, grants, last), staged))
    }

    /// The absence of a batch is no [`SyncError::Storage`], which would stop the validator.
    pub(crate) fn read_stored_batch(
        &self,
        height: Height,
    ) -> Result<Arc<FinalizedBatch>, SyncError> {
        match self.storage.read_batch(height) {
            Err(StorageError::Missing { .. } | StorageError::Pruned { .. }) => {
                Err(SyncError::MissingBatch(height))
            }
            result => Ok(result?),
        }
    }

    pub fn receive_until(
        &self,
        deadline: Instant,
    ) -> Result<Option<(ValidatorIndex, Response)>, SyncError> {
        self.transport.receive_response(deadline.saturating_duration_since(Instant::now()))
    }
}

/// The first of the highest `offers`, whose aggregate has verified.
fn select_best(offers: &Offers) -> Option<Offer> {
    let best = offers.iter().min_by_key(|(_, offer)| Reverse(offer.certificate.statement.height));
    best.map(|(_, offer)| offer.clone())
}

pub fn check_link(previous: &FinalityHeader, header: &FinalityHeader) -> Result<(), SyncError> {
    if header.parent == previous.compute_digest() {
        return Ok(());
    }
    let reason = format!("height {} does not follow height {}", header.height, previous.height);
    Err(SyncError::Contradiction(reason))
}
