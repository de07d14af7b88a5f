//! Follows the epoch chain and the validators' published addresses.
//!
//! Both authenticate themselves, so they are fetched without checking the server's identity key,
//! which may be one of the things that have changed. The absence of a later seal does not, so an answer counts
//! as a validator's only if the server has that validator's key in the resulting epoch.

use std::future::ready;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use silverbrook_api::{ErrorCode, paths};
use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::{
    AddressRecord, Epoch, EpochHistory, EpochPage, SealError, Signed, ValidatorIndex,
    compute_quorum,
};
use tokio::sync::Mutex;
use tokio::time::{Instant, timeout};

use crate::confirmation::{AddressKind, CONFIRMATION_LIFETIME};
use crate::{CallError, Client, ClientError, Endpoint, ProofError};

/// The validators that one refresh asks.
const SAMPLE_SIZE: usize = 16;
const REFRESH_TIMEOUT: Duration = Duration::from_secs(2);
const POLL_INTERVAL: Duration = Duration::from_millis(5);
const MIN_REFRESH_INTERVAL: Duration = Duration::from_millis(100);
/// While some validator is unreachable.
const BACKGROUND_REFRESH_INTERVAL: Duration = Duration::from_secs(10);

#[derive(Clone, Copy)]
pub(crate) struct Refresh {
    started_at: Instant,
    answer_count: usize,
    required_count: usize,
    /// The validators that have shown a valid seal which contradicts a known one.
    conflict_count: usize,
    /// Whether a validator has withheld its chain, because a restart in it is not confirmed yet.
    is_restart_pending: bool,
}

impl Endpoint {
    /// Verifies and appends the seals that this validator has beyond `epochs`. Returns its unverified
    /// address records.
    pub async fn fetch_epochs(
        &self,
        epochs: &EpochHistory,
    ) -> Result<Vec<Signed<AddressRecord>>, CallError> {
        loop {
            let known_epoch = epochs.get_latest().epoch();
            let path = paths::format_epochs(known_epoch);
            let page: EpochPage = self.get_borsh(&path, EpochPage::MAX_BYTES).await?;
            epochs.append_seals(&page.seals).map_err(ProofError::from)?;
            let epoch = epochs.get_latest().epoch();
            if epoch >= page.latest_epoch || epoch == known_epoch {
                return Ok(page.addresses);
            }
        }
    }
}

impl Client {
    /// Asks several validators for newer epochs and addresses, until more than half of them have answered
    /// or 2 s bring no new epoch. A client does so by itself when a response or an error calls for it.
    /// Returns whether more than half have answered.
    pub async fn refresh_epochs(&self) -> bool {
        let last_refresh = &self.shared.last_epoch_refresh;
        let refresh = self.run_refresh(last_refresh, SAMPLE_SIZE, |count| count / 2 + 1).await;
        refresh.answer_count >= refresh.required_count
    }

    /// Whether most validators contradict a known seal, as after a restart that has discarded it. This
    /// client then verifies no later height. All are asked only if most of the last
    /// [`Self::refresh_epochs`] did, because faulty ones may hold a superseded restart.
    pub async fn has_discarded_seal(&self) -> bool {
        let is_contradicted = |refresh: Refresh| refresh.conflict_count >= refresh.required_count;
        let sample = *self.shared.last_epoch_refresh.lock().await;
        sample.is_some_and(is_contradicted)
            && is_contradicted(
                self.run_refresh(&Mutex::default(), MAX_MEMBERS, |count| count / 2 + 1).await,
            )
    }

    /// Like [`Self::refresh_epochs`], but asks all validators and waits for a quorum of those with a
    /// URL. After an error, a key or member that the known epochs lack may still exist.
    pub async fn confirm_latest_epoch(&self) -> Result<(), ClientError> {
        let last_refresh = &self.shared.last_epoch_confirmation;
        let Refresh { answer_count, required_count, .. } =
            self.run_refresh(last_refresh, MAX_MEMBERS, compute_quorum).await;
        let epoch = self.epochs().get_latest().epoch();
        let error = ClientError::UnconfirmedEpoch { epoch, answer_count, required_count };
        (answer_count >= required_count).then_some(()).ok_or(error)
    }

    /// Gives every validator 2 s to show a later seal, unless each has had that recently.
    pub(crate) async fn refresh_epochs_from_all(&self) {
        let last_refresh = &self.shared.last_full_refresh;
        let is_recent = |refresh: &Refresh| refresh.started_at.elapsed() < CONFIRMATION_LIFETIME;
        self.run_refresh_unless(is_recent, last_refresh, MAX_MEMBERS, |count| count).await;
    }

    /// One refresh serves all callers that were waiting when it started.
    async fn run_refresh(
        &self,
        last_refresh: &Mutex<Option<Refresh>>,
        sample_size: usize,
        count_required: fn(usize) -> usize,
    ) -> Refresh {
        let called_at = Instant::now();
        let is_later = |refresh: &Refresh| refresh.started_at > called_at;
        self.run_refresh_unless(is_later, last_refresh, sample_size, count_required).await
    }

    async fn run_refresh_unless(
        &self,
        is_sufficient: impl Fn(&Refresh) -> bool,
        last_refresh: &Mutex<Option<Refresh>>,
        sample_size: usize,
        count_required: fn(usize) -> usize,
    ) -> Refresh {
        let mut last_refresh = last_refresh.lock().await;
        match *last_refresh {
            Some(last) if is_sufficient(&last) => return last,
            Some(last) => tokio::time::sleep_until(last.started_at + MIN_REFRESH_INTERVAL).await,
            None => {}
        }
        let started_at = Instant::now();
        let had_unconfirmed_addresses = self.confirm_addresses(false).await;
        let sample = self.sample_validators(sample_size).into_iter();
        let is_restart_pending = AtomicBool::new(false);
        let responses: FuturesUnordered<_> = sample
            .map(|validator| self.fetch_confirmed_epochs(validator, &is_restart_pending))
            .collect();
        let required_count = count_required(responses.len());
        let conflict_count = AtomicUsize::new(0);
        let responses = responses.inspect(|result| {
            if let Err(CallError::Invalid(ProofError::EpochChain(SealError::Conflict(_)))) = result
            {
                conflict_count.fetch_add(1, Ordering::Relaxed);
            }
        });
        let mut answers = responses.filter(|result| ready(result.is_ok())).take(required_count);
        let mut answer_count = 0;
        let get_epoch = || self.epochs().get_latest().epoch();
        let mut epoch = get_epoch();
        while timeout(REFRESH_TIMEOUT, answers.by_ref().map(|_| answer_count += 1).count())
            .await
            .is_err()
            && std::mem::replace(&mut epoch, get_epoch()) != epoch
        {}
        if !had_unconfirmed_addresses {
            self.confirm_addresses(answer_count < required_count).await;
        }
        let conflict_count = conflict_count.load(Ordering::Relaxed);
        let is_restart_pending = is_restart_pending.load(Ordering::Relaxed);
        *last_refresh.insert(Refresh {
            started_at,
            answer_count,
            required_count,
            conflict_count,
            is_restart_pending,
        })
    }

    /// Repeats the query while `validator` waits for the confirmation of a restart.
    async fn fetch_confirmed_epochs(
        &self,
        validator: ValidatorIndex,
        is_restart_pending: &AtomicBool,
    ) -> Result<(), CallError> {
        loop {
            match self.fetch_epochs(validator).await {
                Err(CallError::Refused(problem)) if problem.code == ErrorCode::NotReady => {
                    is_restart_pending.store(true, Ordering::Relaxed);
                    tokio::time::sleep(MIN_REFRESH_INTERVAL).await;
                }
                result => return result,
            }
        }
    }

    /// Whether a validator has told the last [`Self::refresh_epochs`] that a restarted ledger has not
    /// resumed yet.
    pub async fn is_restart_pending(&self) -> bool {
        self.shared.last_epoch_refresh.lock().await.is_some_and(|last| last.is_restart_pending)
    }

    /// Returns as soon as any validator has supplied the seals that lead to `epoch`.
    pub(crate) async fn wait_for_epoch(&self, epoch: Epoch) -> Result<(), CallError> {
        let is_known = || self.epochs().get_epoch(epoch).is_ok();
        let wait_until_known = async {
            while !is_known() {
                tokio::time::sleep(POLL_INTERVAL).await;
            }
        };
        // The refresh runs on if a first answer suffices, so that concurrent callers need no other.
        let client = self.clone();
        let refresh = tokio::spawn(async move { client.refresh_epochs().await });
        tokio::select! {
            _ = refresh => {}
            () = wait_until_known => {}
        }
        self.epochs()
            .get_epoch(epoch)
            .map(drop)
            .map_err(|error| CallError::Transport(error.to_string()))
    }

    /// An unreachable validator may have a new key or address, and one that is behind a restart.
    pub(crate) fn refresh_epochs_in_background(&self) {
        let mut due_at = self.shared.background_refresh_due_at.lock();
        if *due_at <= Instant::now() {
            *due_at = Instant::now() + BACKGROUND_REFRESH_INTERVAL;
            let client = self.clone();
            tokio::spawn(async move { client.refresh_epochs().await });
        }
    }

    pub(crate) async fn fetch_epochs(&self, validator: ValidatorIndex) -> Result<(), CallError> {
        self.fetch_epochs_at(validator, &self.get_endpoint(validator).url()).await
    }

    pub(crate) async fn fetch_epochs_at(
        &self,
        validator: ValidatorIndex,
        url: &str,
    ) -> Result<(), CallError> {
        let endpoint =
            Endpoint::new(url).map_err(|error| CallError::Transport(error.to_string()))?;
        self.fetch_epochs_from(validator, &endpoint).await
    }

    pub(crate) async fn fetch_epochs_from(
        &self,
        validator: ValidatorIndex,
        endpoint: &Endpoint,
    ) -> Result<(), CallError> {
        let known_timeline = self.epochs().get_timeline();
        let kind = self.get_endpoint(validator).classify_url(&endpoint.url());
        let records = endpoint.fetch_epochs(self.epochs()).await?;
        if self.epochs().get_timeline() != known_timeline {
            // The store may hold a height that the restart has discarded.
            self.store_verified_state();
        }
        let is_authentic =
            !endpoint.is_anonymous() || self.get_endpoint(validator).is_server_of(endpoint);
        if is_authentic && kind == AddressKind::Confirmed {
            self.record_confirmation(validator, kind);
        }
        self.merge_addresses(records);
        self.reload_retired_keys();
        is_authentic.then_some(()).ok_or_else(|| {
            let url = endpoint.url();
            CallError::Transport(format!("the server at {url} is not validator {validator}"))
        })
    }

    /// A URL may also belong to a validator that joins in an epoch that this client lacks.
    fn sample_validators(&self, count: usize) -> Vec<ValidatorIndex> {
        let later = (self.endpoints().len() as u16..MAX_MEMBERS as u16).map(ValidatorIndex);
        let callable = (self.committee().validators().chain(later))
            .filter(|&validator| self.get_endpoint(validator).has_url());
        rand::seq::IteratorRandom::sample(callable, &mut rand::rng(), count)
    }
}
