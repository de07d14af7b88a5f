//! The evidence that a negative answer needs. A local clock, a timeout, or the end of what a process has read
//! is none.
//!
//! No certificate shows that its height is the newest. A receipt does: a request is finalized above every
//! height that was finalized before it was signed. So do the ordered heights of a quorum.

use std::collections::HashMap;
use std::future::pending;
use std::time::Duration;

use futures_util::stream::{FuturesUnordered, StreamExt};
use silverbrook_api::{NodeStatus, paths};
use silverbrook_types::{AbsenceStatement, Committee, Height, Operation, Signed, ValidatorIndex};
use tokio::time::{Instant, sleep, sleep_until};

use crate::{
    Client, ClientError, Completion, DEFAULT_EXPIRY, Endpoint, HistoryReader, RequestSigner,
};

/// With up to this many validators, a poll of all is faster and cheaper than the batch and the proof
/// of a placeholder.
pub const MAX_POLLED_VALIDATORS: usize = 16;
/// A poll asks again after this time, because a change of leader may discard ordered batches.
const ORDERED_HEIGHT_TIMEOUT: Duration = Duration::from_secs(1);
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const PLACEHOLDER_TIMEOUT: Duration = Duration::from_secs(5);
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// A verified height that is at least that of every result that anyone was given before its confirmation
/// began. Only [`RequestSigner::confirm_height`] creates one.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ConfirmedHeight(Height);

/// Shows that a payment has not executed. The caller of a constructor must have read the payment's lane
/// through `height`, in verified pages without a gap, and must not have found the payment.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct UnpaidProof {
    height: Height,
    scope: UnpaidScope,
}

/// What an [`UnpaidProof`] excludes above its height.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum UnpaidScope {
    /// Nothing: the payment is unpaid so far.
    ThroughHeight,
    /// The requests that this process has signed for the call, if any. Another attempt may still pay.
    OwnAttempt,
    /// Every request whose expiry is at most `expiry_ms`.
    Attempts { expiry_ms: u64 },
    /// Every call with the same owner, key and contents, through the Unix time `until_ms`.
    Call { until_ms: u64 },
    /// Every call with the key, for good.
    Key,
}

impl ConfirmedHeight {
    pub fn get_height(self) -> Height {
        self.0
    }
}

impl UnpaidProof {
    /// `None` unless `height` has reached `confirmed`.
    pub fn from_confirmation(height: Height, confirmed: ConfirmedHeight) -> Option<Self> {
        (height >= confirmed.0).then_some(Self { height, scope: UnpaidScope::ThroughHeight })
    }

    /// `None` unless `timestamp_ms`, which is that of the finalized `height`, exceeds `expiry_ms`.
    pub fn from_expiry(height: Height, timestamp_ms: u64, expiry_ms: u64) -> Option<Self> {
        let scope = UnpaidScope::Attempts { expiry_ms };
        (timestamp_ms > expiry_ms).then_some(Self { height, scope })
    }

    /// `None` unless a quorum of `committee` has signed `statements`, each of which says that one request has
    /// expired without executing.
    ///
    /// `f + 1` statements would not do: this client may have missed a seal, and retired keys are not
    /// guarded. With a quorum, a false expiry takes as many keys as a false receipt.
    pub(crate) fn from_absence(
        committee: &Committee,
        statements: &HashMap<ValidatorIndex, Signed<AbsenceStatement>>,
    ) -> Option<Self> {
        let valid = statements.values().filter(|it| it.verify_signature(committee).is_ok());
        if statements.len() < committee.quorum() || valid.count() < committee.quorum() {
            return None;
        }
        let height = statements.values().map(|statement| statement.value.height).min()?;
        Some(Self { height, scope: UnpaidScope::OwnAttempt })
    }

    /// For a call whose requests a call that the ledger has saved by `height` excludes.
    pub fn from_conflict(height: Height) -> Self {
        Self { height, scope: UnpaidScope::OwnAttempt }
    }

    /// For a call that this process has not signed. It needs no read of the lane.
    pub fn from_unsent_call() -> Self {
        Self { height: Height(0), scope: UnpaidScope::OwnAttempt }
    }

    /// For a refusal that the ledger has saved at `height`.
    pub fn from_saved_refusal(height: Height, until_ms: u64) -> Self {
        Self { height, scope: UnpaidScope::Call { until_ms } }
    }

    /// For a missed deadline that the ledger has saved under the key at `height`.
    pub fn from_missed_deadline(height: Height) -> Self {
        Self { height, scope: UnpaidScope::Key }
    }

    pub fn get_height(self) -> Height {
        self.height
    }

    pub fn get_scope(self) -> UnpaidScope {
        self.scope
    }
}

/// The only source of [`Completion::Expired`]. That variant has no field, because programs match it as a unit.
impl From<UnpaidProof> for Completion {
    fn from(_: UnpaidProof) -> Self {
        Self::Expired
    }
}

impl RequestSigner {
    /// Also raises the client's verified height, so every later read includes the result. It needs a quorum.
    /// It saves a placeholder on a ledger of over [`MAX_POLLED_VALIDATORS`] validators, or if the client has
    /// the URLs of too few.
    pub async fn confirm_height(&self, timeout: Duration) -> Result<ConfirmedHeight, ClientError> {
        let confirmation = self.wait_for_confirmed_height(MAX_POLLED_VALIDATORS);
        tokio::time::timeout(timeout, confirmation)
            .await
            .map_err(|_| ClientError::UnconfirmedHeight(timeout))
    }

    /// Like [`Self::confirm_height`]. Without a quorum, it does not return.
    pub async fn wait_for_confirmed_height(&self, max_polled_validators: usize) -> ConfirmedHeight {
        let (client, committee) = (&self.client, self.client.committee());
        let endpoints = client.list_validator_endpoints();
        let prefers_poll = endpoints.len() >= committee.quorum()
            && (committee.size() <= max_polled_validators || self.check_status().is_err());
        let poll = async {
            if !prefers_poll {
                sleep(PLACEHOLDER_TIMEOUT).await;
            }
            while !poll_quorum(client).await {
                sleep(RETRY_DELAY).await;
            }
        };
        let save = async {
            match prefers_poll {
                true if endpoints.len() == committee.size() => pending().await,
                // The ledger may have a quorum although the validators with a URL are none.
                true => sleep(ORDERED_HEIGHT_TIMEOUT).await,
                false => {}
            }
            while self.check_status().is_err() || !self.save_placeholder().await {
                sleep(RETRY_DELAY).await;
            }
        };
        tokio::select! {
            () = poll => {}
            () = save => {}
        }
        ConfirmedHeight(client.get_verified_height())
    }

    /// Returns whether a new request was saved. Its receipt raises the client's verified height.
    pub async fn save_placeholder(&self) -> bool {
        let Ok(request) = self.sign_request(vec![Operation::PLACEHOLDER], DEFAULT_EXPIRY) else {
            return false;
        };
        let completion = self.client.submit_request(request, PLACEHOLDER_TIMEOUT).await;
        matches!(completion, Completion::Saved(_))
    }
}

impl Client {
    /// Those of the current validators that have a URL.
    pub fn list_validator_endpoints(&self) -> Vec<Endpoint> {
        let (committee, endpoints) = (self.committee(), self.endpoints());
        let current =
            committee.validators().filter_map(|validator| endpoints.get(validator.as_usize()));
        current.filter(|endpoint| endpoint.has_url()).cloned().collect()
    }
}

/// A quorum has voted for each saved height, and any two quorums share a correct validator. So it
/// suffices to verify the ordered height of each validator of some quorum. Returns false if that shows a seal,
/// after which other validators may have voted.
async fn poll_quorum(client: &Client) -> bool {
    let epoch = client.epochs().get_latest().epoch();
    let (quorum, endpoints) = (client.committee().quorum(), client.list_validator_endpoints());
    let reader = HistoryReader::new(client, None, ORDERED_HEIGHT_TIMEOUT);
    let polls: FuturesUnordered<_> =
        endpoints.iter().map(|endpoint| verify_ordered_height(client, &reader, endpoint)).collect();
    let wait_for_seal = async {
        while client.epochs().get_latest().epoch() == epoch {
            sleep(RETRY_DELAY).await;
        }
    };
    let has_quorum = tokio::select! {
        count = polls.take(quorum).count() => count == quorum,
        () = wait_for_seal => false,
    };
    let is_sealed = client.get_highest_header().is_some_and(|it| it.is_seal && it.epoch >= epoch);
    if is_sealed {
        client.refresh_epochs().await;
    }
    has_quorum && !is_sealed && client.epochs().get_latest().epoch() == epoch
}

async fn verify_ordered_height(client: &Client, reader: &HistoryReader, endpoint: &Endpoint) {
    let mut target = Height(u64::MAX);
    loop {
        let retry_at = Instant::now() + RETRY_DELAY;
        let read = endpoint.get_json::<NodeStatus>(paths::STATUS);
        // A validator that is catching up may have lost heights for which it voted.
        if let Ok(Ok(status)) = tokio::time::timeout(STATUS_TIMEOUT, read).await
            && status.is_ready
            && status.validators.quorum_margin >= 0
        {
            target = target.min(status.heights.ordered.max(status.heights.finalized));
            let poll = reader.poll_until(target, ORDERED_HEIGHT_TIMEOUT);
            if matches!(tokio::time::timeout(ORDERED_HEIGHT_TIMEOUT, poll).await, Ok(Ok(()))) {
                return;
            }
        }
        // The validator may have moved, or a seal may have removed it.
        client.refresh_epochs_in_background();
        sleep_until(retry_at).await;
    }
}
