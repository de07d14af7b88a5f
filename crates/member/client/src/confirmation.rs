//! Keeps a client from accepting the signatures of keys that a seal has retired.
//!
//! Nobody guards retired keys, so one faulty validator may hold a quorum of them, and hide their seal.
//! Nothing proves that an epoch is the latest, so a correct validator must have said so recently.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::RwLock;
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_types::{Epoch, ValidatorIndex};
use tokio::time::{Instant, sleep, timeout};

use crate::{CallError, Client};

/// How long a client relies on the validators' statements that they have no later seal.
pub(crate) const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(60);
/// How long the trusted validators are the only ones that are asked.
const TRUSTED_DELAY: Duration = Duration::from_millis(100);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);

#[derive(Default)]
pub(crate) struct Confirmations {
    state: RwLock<State>,
    /// Held while validators are asked.
    query_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    trusted_validators: BTreeSet<ValidatorIndex>,
    /// When each validator last supplied all its seals.
    answered_at: BTreeMap<ValidatorIndex, Instant>,
    confirmed_at: Option<Instant>,
}

impl Client {
    /// Lets `validator` alone confirm that no later epoch exists, for all clones and derived clients.
    /// Give the caller's own. Otherwise a receipt or read is accepted only if f + 1 validators, or half
    /// of those with a URL, have confirmed that within a minute.
    pub fn trust_validator(&self, validator: ValidatorIndex) {
        self.shared.confirmations.state.write().trusted_validators.insert(validator);
    }

    /// `validator` has just supplied all its seals.
    pub(crate) fn record_confirmation(&self, validator: ValidatorIndex) {
        let validators = self.list_confirming_validators();
        let required_count = self.count_required_confirmations(validators.len());
        let (mut state, now) = (self.shared.confirmations.state.write(), Instant::now());
        state.answered_at.insert(validator, now);
        let times = validators.iter().filter_map(|validator| state.answered_at.get(validator));
        let mut times = Vec::from_iter(times.copied());
        times.sort_unstable();
        let confirmed_at = match state.trusted_validators.contains(&validator) {
            true => Some(now),
            false => times.into_iter().nth_back(required_count.saturating_sub(1)),
        };
        state.confirmed_at = state.confirmed_at.max(confirmed_at);
    }

    /// Whether the client has the seals that a correct validator had recently.
    pub(crate) fn has_recent_epochs(&self) -> bool {
        let confirmed_at = self.shared.confirmations.state.read().confirmed_at;
        confirmed_at.is_some_and(|time| time.elapsed() < CONFIRMATION_LIFETIME)
    }

    /// Asks the validators if needed, and then fails unless [`Self::has_recent_epochs`] holds.
    pub(crate) async fn require_recent_epochs(&self) -> Result<(), CallError> {
        // With a token, so that anonymous callers cannot use up the limit of this call.
        self.confirm_epochs(|validator| {
            self.fetch_epochs_from(validator, self.get_endpoint(validator))
        })
        .await
    }

    pub(crate) async fn confirm_epochs<F: Future<Output = Result<(), CallError>>>(
        &self,
        fetch_epochs: impl Fn(ValidatorIndex) -> F,
    ) -> Result<(), CallError> {
        let Confirmations { state, query_lock } = &self.shared.confirmations;
        let is_confirmed = || self.has_recent_epochs();
        if is_confirmed() {
            return Ok(());
        }
        let ask_validator = async |validator| {
            let is_delayed = {
                let trusted = &state.read().trusted_validators;
                !trusted.is_empty() && !trusted.contains(&validator)
            };
            if is_delayed {
                sleep(TRUSTED_DELAY).await;
            }
            let result = fetch_epochs(validator).await;
            // A build without this route has no seal.
            if matches!(result, Err(CallError::Refused(Problem { code: ErrorCode::NotFound, .. })))
                && self.epochs().get_latest().epoch() == Epoch(0)
            {
                self.record_confirmation(validator);
            }
        };
        let validators = self.list_confirming_validators();
        let ask_validators = async {
            let _guard = query_lock.lock().await;
            if !is_confirmed() {
                let mut responses: FuturesUnordered<_> =
                    validators.iter().map(|&validator| ask_validator(validator)).collect();
                while responses.next().await.is_some() && !is_confirmed() {}
            }
        };
        _ = timeout(CONFIRMATION_TIMEOUT, ask_validators).await;
        is_confirmed().then_some(()).ok_or_else(|| {
            CallError::Transport(format!(
                "too few validators answer: your own or {} others must confirm that the keys of epoch \
                 {} are not retired",
                self.count_required_confirmations(validators.len()),
                self.epochs().get_latest().epoch()
            ))
        })
    }

    fn list_confirming_validators(&self) -> Vec<ValidatorIndex> {
        let has_url = |&validator: &_| self.get_endpoint(validator).has_url();
        self.committee().validators().filter(has_url).collect()
    }

    fn count_required_confirmations(&self, url_count: usize) -> usize {
        url_count.div_ceil(2).min(self.committee().max_faulty() + 1)
    }
}
