//! One attempt at a state sync.
//!
//! Nothing is installed before the state that results from the fetched snapshot and batches has the
//! root that the aggregate proves. Certificates alone never move the finalized height.

use std::cmp::Reverse;
use std::time::{Duration, Instant};

use rand::seq::IndexedRandom;
use silverbrook_read_store::{apply_finalized_batch, check_root};
use silverbrook_runtime::NodeError;
use silverbrook_state::{LazyState, State};
use silverbrook_storage::{StagedHistory, Storage};
use silverbrook_types::limits::MAX_EXPIRY_MS;
use silverbrook_types::{
    EpochHistory, FinalityCertificate, FinalityHeader, GrantTable, Height, ValidatorIndex,
};

use super::protocol::{Offer, Request, Response, SyncError, Transport};

/// With a third of the peers faulty, all of a sample are faulty once in 2,000 attempts.
pub const PEER_SAMPLE_SIZE: usize = 7;
/// Once enough peers have answered, the others get this much longer.
pub const GRACE_PERIOD: Duration = Duration::from_millis(300);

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

impl Client<'_> {
    /// Installs history and a snapshot up to the best aggregate that peers offer, and returns that
    /// offer. Returns `None` if this validator has already reached it.
    pub fn sync_state(
        &self,
        get_own_state: impl FnOnce() -> Option<BaseState>,
    ) -> Result<Option<Offer>, SyncError> {
        let mut offers = self.collect_offers()?;
        let best = offers.iter().max_by_key(|(_, offer)| offer.certificate.statement.height);
        let (_, best) = best.cloned().ok_or(SyncError::Unavailable("an aggregate".into()))?;
        let (target, own_height) =
            (best.certificate.statement, self.storage.get_finalized_height());
        if target.height <= own_height {
            return Ok(None);
        }
        tracing::info!(from = %own_height, to = %target.height, "state sync started");

        offers.sort_by_key(|(_, offer)| Reverse(offer.snapshot.statement.height));
        let (state, mut grants, base) = match self.fetch_newer_snapshot(&offers, own_height)? {
            Some(fetched) => fetched,
            None => get_own_state().ok_or(SyncError::Stopped)?,
        };
        if base.height > target.height {
            return Ok(None);
        }
        // The own history already holds the part of the window that is at or below `own_height`.
        let first_height = best.window_boundary[0].statement.height.max(own_height.next());
        let (state, staged) = self.advance_state(
            state,
            &mut grants,
            base,
            first_height.min(base.height.next()),
            &target,
        )?;
        // Recovery ignores a snapshot above the stored history, so the second step commits both.
        let accounts = state.accounts().iter().copied();
        self.storage.write_snapshot(target.height, state.quotas(), accounts, &grants)?;
        self.storage.install_history(staged)?;
        Ok(Some(best))
    }

    fn collect_offers(&self) -> Result<Vec<(ValidatorIndex, Offer)>, SyncError> {
        let peers = self.transport.list_peers();
        let mut asked: Vec<_> = peers.sample(&mut rand::rng(), PEER_SAMPLE_SIZE).copied().collect();
        asked.iter().for_each(|&peer| self.transport.send_request(peer, Request::Offer));
        let (mut offers, mut deadline) = (Vec::new(), Instant::now() + self.timeout);
        while !asked.is_empty()
            && let Some((peer, response)) = self.receive_until(deadline)?
        {
            match response {
                Response::Offer(offer) if asked.contains(&peer) => match self.check_offer(&offer) {
                    Ok(()) => {
                        // An old offer must not cut the wait for a useful one short.
                        if offer.certificate.statement.height > self.storage.get_finalized_height()
                        {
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

    fn check_offer(&self, offer: &Offer) -> Result<(), String> {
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
        (self.verify_aggregate)(&offer.aggregate, &offer.certificate)
    }

    /// Stages the batches from `first_height` to `target`, and applies those after `base` to `state`
    /// and `grants`.
    fn advance_state(
        &self,
        state: State,
        grants: &mut GrantTable,
        base: FinalityHeader,
        first_height: Height,
        target: &FinalityHeader,
    ) -> Result<(State, StagedHistory), SyncError> {
        let (mut state, mut last) = (LazyState::new(state), base);
        let describe_error = |error: NodeError| SyncError::Contradiction(error.to_string());
        let mut staged = self.storage.stage_history()?;
        self.fetch_batches(first_height..target.height.next(), &|_, _| true, |finalized| {
            staged.push(finalized)?;
            let header = finalized.header();
            if header.height <= base.height {
                return Ok(());
            }
            check_link(&std::mem::replace(&mut last, *header), header)?;
            *grants = grants.apply_finalized_batch(finalized);
            apply_finalized_batch(&mut state, finalized).map_err(describe_error)
        })?;
        if last != *target {
            return Err(SyncError::Contradiction(format!(
                "two headers at height {}",
                target.height
            )));
        }
        let state = state.into_state();
        check_root(&state, target).map_err(describe_error)?;
        grants.check_root(target).map_err(|error| describe_error(error.into()))?;
        Ok((state, staged))
    }

    pub fn receive_until(
        &self,
        deadline: Instant,
    ) -> Result<Option<(ValidatorIndex, Response)>, SyncError> {
        self.transport.receive_response(deadline.saturating_duration_since(Instant::now()))
    }
}

pub fn check_link(previous: &FinalityHeader, header: &FinalityHeader) -> Result<(), SyncError> {
    if header.parent == previous.compute_digest() {
        return Ok(());
    }
    let reason = format!("height {} does not follow height {}", header.height, previous.height);
    Err(SyncError::Contradiction(reason))
}
