//! Tells a validator that is paused or cut off from one that waits for a slow ledger.
//!
//! A submission is silent until finality, so its hedge delay has to be long. A health check returns
//! at once. A validator counts as unresponsive only if another answers a later check first, so a
//! client that is itself overloaded or disconnected blames nobody.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::future::{BoxFuture, FutureExt, Shared};
use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use rand::seq::IteratorRandom;
use silverbrook_api::paths;
use silverbrook_types::ValidatorIndex;
use tokio::sync::oneshot;
use tokio::time::{Instant, sleep, sleep_until, timeout};

use crate::failover::LastError;
use crate::transport::MAX_SMALL_BODY_BYTES;
use crate::{CallError, Client, Endpoint};

/// A validator with an outstanding call is probed once it has sent nothing for this long.
pub(crate) const MAX_SILENCE: Duration = Duration::from_millis(400);
/// How long the silent validator has to answer before candidates are checked too.
const CANDIDATE_DELAY: Duration = Duration::from_millis(300);
const PROBE_TIMEOUT: Duration = Duration::from_secs(2);
/// With a third of the validators down, all 8 candidates are down once in 6,500 probes.
const CANDIDATE_COUNT: usize = 8;
/// The own validator fails its trial if its result follows the call's end by more.
const MAX_TRIAL_LAG: Duration = Duration::from_millis(250);

/// Yields the candidate that answered before the silent validator, if any did.
type Probe = Shared<BoxFuture<'static, Option<ValidatorIndex>>>;

/// The latest probe of each validator with its start time. All calls to the validator share it.
#[derive(Default)]
pub(crate) struct Probes(Mutex<HashMap<ValidatorIndex, (Instant, Probe)>>);

impl Client {
    /// Completes only if `validator`, which was called at `called_at`, proves unresponsive. Returns
    /// a validator that responds, which the route then prefers.
    pub(crate) async fn find_substitute(
        &self,
        validator: ValidatorIndex,
        mut called_at: Instant,
    ) -> ValidatorIndex {
        if self.route.list_validators().len() == 1 {
            return std::future::pending().await;
        }
        loop {
            let last_received_at = self.get_endpoint(validator).get_last_received_at();
            let probe_at = called_at.max(last_received_at) + MAX_SILENCE;
            if Instant::now() < probe_at {
                sleep_until(probe_at).await;
            } else if let Some(substitute) = self.join_probe(validator, last_received_at).await {
                self.route.substitute_validator(validator, substitute, &self.shared.suspensions);
                return substitute;
            } else {
                called_at = Instant::now();
            }
        }
    }

    /// Sends a copy of `call` to the `own` validator, and returns the route there if it answers in time.
    /// Drop the result when `call` ends. A health check would not do: a validator that is behind or
    /// cut off from its peers passes it, and each return would cost the member a hedge delay.
    pub(crate) fn start_trial<T, C, F>(&self, own: ValidatorIndex, call: C) -> oneshot::Sender<()>
    where
        C: Fn(Client, ValidatorIndex) -> F + Send + 'static,
        F: Future<Output = Result<Option<T>, CallError>> + Send + 'static,
        T: Send + 'static,
    {
        let (client, (guard, call_end)) = (self.clone(), oneshot::channel());
        tokio::spawn(async move {
            tokio::select! {
                biased;
                result = client.clone().call_validator(own, LastError::default(), call) => {
                    if result.is_ok() {
                        client.route.return_to_own(own, &client.shared.suspensions);
                    }
                }
                () = call_end.then(|_| sleep(MAX_TRIAL_LAG)) => {}
            }
        });
        guard
    }

    fn join_probe(&self, validator: ValidatorIndex, last_received_at: Instant) -> Probe {
        let mut probes = self.shared.probes.0.lock();
        if let Some((started_at, probe)) = probes.get(&validator)
            && *started_at > last_received_at
            && started_at.elapsed() < PROBE_TIMEOUT
        {
            return probe.clone();
        }
        let candidates = (self.route.list_validators().iter().copied())
            .filter(|&other| {
                other != validator && self.shared.suspensions.get_fault(other).is_none()
            })
            .sample(&mut rand::rng(), CANDIDATE_COUNT);
        let candidates =
            candidates.into_iter().map(|v| (v, self.get_endpoint(v).clone())).collect();
        // A task of its own keeps the timing right while no call waits for the result.
        let race = race_health_checks(self.get_endpoint(validator).clone(), candidates);
        let task = tokio::spawn(timeout(PROBE_TIMEOUT, race));
        let probe = task.map(|result| result.ok()?.ok()?).boxed().shared();
        probes.insert(validator, (Instant::now(), probe.clone()));
        probe
    }
}

async fn race_health_checks(
    silent: Endpoint,
    candidates: Vec<(ValidatorIndex, Endpoint)>,
) -> Option<ValidatorIndex> {
    let started_at = Instant::now();
    let find_candidate = async {
        sleep(CANDIDATE_DELAY).await;
        let check_candidate = |(validator, endpoint)| async move {
            check_health(&endpoint).await.is_ok().then_some(validator)
        };
        let checks: FuturesUnordered<_> = candidates.into_iter().map(check_candidate).collect();
        checks.filter_map(std::future::ready).next().await
    };
    tokio::select! {
        biased;
        // After a transport error, the calls to `silent` fail too, and need no probe.
        _ = check_health(&silent) => None,
        candidate = find_candidate => candidate.filter(|_| silent.get_last_received_at() < started_at),
    }
}

pub(crate) async fn check_health(endpoint: &Endpoint) -> Result<(), CallError> {
    endpoint.get_bytes(paths::HEALTH, MAX_SMALL_BODY_BYTES).await.map(drop)
}
