//! Keeps a client from accepting the signatures of keys that a seal has retired.
//!
//! Nobody guards retired keys, so one faulty validator may hold a quorum of them, and hide their seal.
//! Nothing proves that an epoch is the latest, so a correct validator must have said so recently.
//! Those keys may also have signed the addresses of hosts that say so. Answers from unconfirmed addresses
//! therefore count only after every confirmed address has had time to show a seal.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use parking_lot::RwLock;
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_types::ValidatorIndex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::{CallError, Client, Endpoint};

/// How long a client relies on the validators' statements that they have no later seal.
pub(crate) const CONFIRMATION_LIFETIME: Duration = Duration::from_secs(60);
/// How long the trusted validators are the only ones that are asked.
const TRUSTED_DELAY: Duration = Duration::from_millis(100);
/// How long a configured URL is not asked if a published one has replaced it.
const REPLACED_URL_DELAY: Duration = Duration::from_millis(500);
const RETRY_DELAY: Duration = Duration::from_millis(200);
const CONFIRMATION_TIMEOUT: Duration = Duration::from_secs(5);
/// How long the confirmed addresses may be silent before the unconfirmed ones are asked.
const MOVED_VALIDATOR_TIMEOUT: Duration = Duration::from_secs(2);

/// See [`crate::addresses`].
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum AddressKind {
    Confirmed,
    Unconfirmed,
}

#[derive(Default)]
pub(crate) struct Confirmations {
    state: RwLock<State>,
    /// Held while validators are asked.
    query_lock: tokio::sync::Mutex<()>,
}

#[derive(Default)]
struct State {
    trusted_validators: BTreeSet<ValidatorIndex>,
    at_confirmed_addresses: Answers,
    at_all_addresses: Answers,
}

#[derive(Default)]
struct Answers {
    /// When each validator last supplied all its seals.
    answered_at: BTreeMap<ValidatorIndex, Instant>,
    confirmed_at: Option<Instant>,
}

impl Answers {
    fn is_recent(&self) -> bool {
        self.confirmed_at.is_some_and(|time| time.elapsed() < CONFIRMATION_LIFETIME)
    }
}

impl Client {
    /// Lets `validator` alone confirm that no later epoch exists, for all clones and derived clients.
    /// Give the caller's own. Otherwise a receipt or read is accepted only if f + 1 validators, or half
    /// of those with a URL, have confirmed that within a minute.
    pub fn trust_validator(&self, validator: ValidatorIndex) {
        let mut state = self.shared.confirmations.state.write();
        if state.trusted_validators.insert(validator)
            && state.at_all_addresses.answered_at.contains_key(&validator)
        {
            self.count_confirmations(&mut state);
            drop(state);
            self.merge_addresses(Vec::new());
        }
    }

    /// `validator` has just supplied all its seals, at an address of `kind`.
    pub(crate) fn record_confirmation(&self, validator: ValidatorIndex, kind: AddressKind) {
        let (mut state, now) = (self.shared.confirmations.state.write(), Instant::now());
        state.at_all_addresses.answered_at.insert(validator, now);
        if kind == AddressKind::Confirmed {
            state.at_confirmed_addresses.answered_at.insert(validator, now);
        }
        self.count_confirmations(&mut state);
    }

    fn count_confirmations(&self, state: &mut State) {
        let validators = self.list_confirming_validators();
        let required_count = self.count_required_confirmations(validators.len());
        for answers in [&mut state.at_confirmed_addresses, &mut state.at_all_addresses] {
            let get_time = |validator| answers.answered_at.get(validator).copied();
            let mut times = Vec::from_iter(validators.iter().filter_map(get_time));
            times.sort_unstable();
            let by_others = times.into_iter().nth_back(required_count.saturating_sub(1));
            let by_trusted = state.trusted_validators.iter().filter_map(get_time).max();
            answers.confirmed_at = answers.confirmed_at.max(by_others).max(by_trusted);
        }
    }

    /// Whether the client has the seals that a correct validator had recently.
    pub(crate) fn has_recent_epochs(&self) -> bool {
        self.shared.confirmations.state.read().at_all_addresses.is_recent()
    }

    /// `Unconfirmed` if the last confirmation of the epoch needed an answer from such an address.
    pub(crate) fn get_confirming_address_kind(&self) -> AddressKind {
        let State { at_confirmed_addresses: confirmed, at_all_addresses: all, .. } =
            &*self.shared.confirmations.state.read();
        match confirmed.is_recent() || confirmed.confirmed_at == all.confirmed_at {
            true => AddressKind::Confirmed,
            false => AddressKind::Unconfirmed,
        }
    }

    /// Asks the validators if needed, and then fails unless [`Self::has_recent_epochs`] holds.
    pub(crate) async fn require_recent_epochs(&self) -> Result<(), CallError> {
        if self.has_recent_epochs() || Box::pin(self.confirm_epochs(true)).await {
            return Ok(());
        }
        Err(CallError::Transport(format!(
            "too few validators answer: your own or {} others must confirm that the keys of epoch {} \
             are not retired",
            self.count_required_confirmations(self.list_confirming_validators().len()),
            self.epochs().get_latest().epoch()
        )))
    }

    /// Confirms the epoch if an address depends on that. Returns whether one did. If the called URLs
    /// `have_failed`, the configured ones may be newer.
    pub(crate) async fn confirm_addresses(&self, have_failed: bool) -> bool {
        let is_replaced = |endpoint: &Endpoint| endpoint.get_replaced_url().is_some();
        let is_needed = self.has_unconfirmed_addresses()
            || have_failed && self.endpoints().iter().any(is_replaced);
        if is_needed {
            self.confirm_epochs(false).await;
        }
        is_needed
    }

    fn has_unconfirmed_addresses(&self) -> bool {
        self.endpoints().iter().any(|endpoint| endpoint.get_url(AddressKind::Unconfirmed).is_some())
    }

    /// Returns [`Self::has_recent_epochs`]. With `sends_token`, anonymous callers cannot use up the limit
    /// of these calls. Without it, they leave no connection behind.
    async fn confirm_epochs(&self, sends_token: bool) -> bool {
        let ask_all = async {
            let _guard = self.shared.confirmations.query_lock.lock().await;
            self.ask_validators(AddressKind::Confirmed, sends_token).await;
            if !self.has_recent_epochs() {
                self.ask_validators(AddressKind::Unconfirmed, sends_token).await;
                if self.has_recent_epochs()
                    && self.get_confirming_address_kind() == AddressKind::Unconfirmed
                {
                    tracing::warn!(
                        "too few validators answer at their known URLs, so this client relies on \
                         addresses that retired keys could have signed; ask the members for their \
                         URLs, and update validator_urls in the profile"
                    );
                }
            }
        };
        _ = timeout(CONFIRMATION_TIMEOUT, ask_all).await;
        self.has_recent_epochs()
    }

    /// Asks the addresses of `kind` until the epoch is confirmed.
    async fn ask_validators(&self, kind: AddressKind, sends_token: bool) {
        let mut responses = FuturesUnordered::new();
        for validator in self.committee().validators() {
            let endpoint = self.get_endpoint(validator);
            let configured = endpoint.get_replaced_url().filter(|_| kind == AddressKind::Confirmed);
            let urls = [
                (endpoint.get_url(kind), self.get_query_delay(validator)),
                (configured, REPLACED_URL_DELAY),
            ];
            responses.extend(urls.into_iter().filter_map(|(url, delay)| {
                let url = url?;
                Some(async move {
                    sleep(delay).await;
                    self.ask_validator(validator, &url, kind, sends_token).await
                })
            }));
        }
        let deadline = Instant::now() + MOVED_VALIDATOR_TIMEOUT;
        while !self.has_recent_epochs() {
            let has_deadline = !sends_token || self.has_unconfirmed_addresses();
            let response = match kind == AddressKind::Confirmed && has_deadline {
                true => timeout_at(deadline, responses.next()).await.unwrap_or_default(),
                false => responses.next().await,
            };
            if response.is_none() {
                break;
            }
        }
    }

    fn get_query_delay(&self, validator: ValidatorIndex) -> Duration {
        let trusted = &self.shared.confirmations.state.read().trusted_validators;
        if trusted.is_empty() || trusted.contains(&validator) {
            Duration::ZERO
        } else {
            TRUSTED_DELAY
        }
    }

    async fn ask_validator(
        &self,
        validator: ValidatorIndex,
        url: &str,
        kind: AddressKind,
        sends_token: bool,
    ) -> Result<(), CallError> {
        use ErrorCode::{NotReady, Overloaded, RateLimited};
        let endpoint = self.get_endpoint(validator);
        let result = loop {
            let result = match sends_token && endpoint.url() == url {
                true => self.fetch_epochs_from(validator, endpoint).await,
                false => self.fetch_epochs_at(validator, url).await,
            };
            match result {
                // It may yet show a seal, so it gets as long as a silent validator, and no longer.
                Err(CallError::Refused(Problem {
                    code: NotReady | Overloaded | RateLimited,
                    ..
                })) if kind == AddressKind::Confirmed && self.has_unconfirmed_addresses() => {
                    sleep(RETRY_DELAY).await
                }
                result => break result,
            }
        };
        match result {
            Ok(()) if kind == AddressKind::Unconfirmed => {}
            result => return result,
        }
        self.record_confirmation(validator, kind);
        self.merge_addresses(Vec::new());
        Ok(())
    }

    fn list_confirming_validators(&self) -> Vec<ValidatorIndex> {
        let has_url = |&validator: &_| {
            let endpoint = self.get_endpoint(validator);
            endpoint.has_url() || endpoint.get_url(AddressKind::Unconfirmed).is_some()
        };
        self.committee().validators().filter(has_url).collect()
    }

    fn count_required_confirmations(&self, url_count: usize) -> usize {
        url_count.div_ceil(2).min(self.committee().max_faulty() + 1)
    }
}
