//! Asks a second validator for the receipt of each submission. [`Secondary`] has the rule.
//!
//! A receipt raises the verified height, whichever validator sent it, and every read asks for that
//! height. So a read after such a receipt waits for an own validator that is behind, or leaves it.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use silverbrook_api::{ReceiptQuery, RequestStatus, paths};
use silverbrook_hedging::{FinalityDelay, SILENCE_GRACE_PERIOD, Secondary};
use silverbrook_types::ValidatorIndex;
use silverbrook_types::limits::MAX_EXPIRY_MS;
use tokio::sync::oneshot;
use tokio::time::{Instant, timeout};

use crate::backlog::BacklogEntry;
use crate::history::append_query;
use crate::submit::Submission;
use crate::transport::MAX_SMALL_BODY_BYTES;
use crate::{CallError, Client, VerifiedReceipt};

/// A route makes one call per linger, which covers every request of a member that batches. This is how
/// far its calls may be ahead of that rate.
const MAX_BURST: Duration = Duration::from_millis(250);

/// The secondary of one route, with the origin of its times. `None` until the route has had a receipt,
/// so that a command with one request opens no second connection.
#[derive(Default)]
pub(crate) struct RouteSecondary(Mutex<Option<(Secondary<ValidatorIndex>, Instant)>>);

impl RouteSecondary {
    pub(crate) fn enable_calls(&self) {
        self.0.lock().get_or_insert_with(|| (Secondary::default(), Instant::now()));
    }

    pub(crate) fn get_validator(&self) -> Option<ValidatorIndex> {
        self.0.lock().as_ref()?.0.get_validator()
    }

    pub(crate) fn record_entry_lag(&self, lag: Duration) {
        if let Some((secondary, origin)) = &mut *self.0.lock() {
            secondary.record_entry_lag(origin.elapsed(), lag);
        }
    }

    pub(crate) fn record_return(&self) {
        if let Some((secondary, origin)) = &mut *self.0.lock() {
            secondary.record_return(origin.elapsed());
        }
    }

    fn needs_request(&self, delay: FinalityDelay, entry: &BacklogEntry) -> bool {
        let has_lag = self.0.lock().as_ref().is_some_and(|(secondary, origin)| {
            secondary.needs_request(origin.elapsed(), delay, entry.count_operations())
        });
        has_lag && !entry.is_queued()
    }
}

impl Client {
    /// Starts one call, which is never repeated. The result closes without a receipt if no call is
    /// made or it fails. Drop it when `entry_validator` or another has given the receipt.
    pub(crate) fn request_secondary_receipt(
        &self,
        submission: &Arc<Submission>,
        backlog_entry: &BacklogEntry,
        entry_validator: Option<ValidatorIndex>,
    ) -> oneshot::Receiver<VerifiedReceipt> {
        let (sender, receiver) = oneshot::channel();
        if let Some(validator) = self.select_secondary(entry_validator) {
            let (client, submission) = (self.clone(), submission.clone());
            let delay = *self.shared.finality_delay.lock();
            let sends_request = self.route.secondary.needs_request(delay, backlog_entry);
            tokio::spawn(async move {
                let call = client.wait_for_receipt(validator, &submission, sends_request);
                let lag = deliver_receipt(call, sender).await;
                if let Some((secondary, _)) = &mut *client.route.secondary.0.lock() {
                    secondary.record_lag(validator, lag);
                }
            });
        }
        receiver
    }

    fn select_secondary(&self, entry_validator: Option<ValidatorIndex>) -> Option<ValidatorIndex> {
        let (suspensions, now) = (&self.shared.suspensions, Instant::now());
        let linger = self.shared.linger.lock().get_linger(0);
        let mut due_at = self.route.secondary_call_due_at.lock();
        let mut state = self.route.secondary.0.lock();
        let (secondary, origin) = state.as_mut().filter(|_| *due_at <= now + MAX_BURST)?;
        let is_usable = |validator| {
            Some(validator) != entry_validator && suspensions.get_fault(validator).is_none()
        };
        // The signers of a certificate were the fastest two thirds.
        let list_signers = || {
            let (mut validators, certificate) =
                (self.route.list_validators().to_vec(), suspensions.get_highest_certificate());
            validators.retain(|&it| certificate.as_ref().is_some_and(|c| c.signers.contains(it)));
            validators
        };
        let validator =
            secondary.select_validator(now - *origin, is_usable, list_signers, &mut rand::rng())?;
        *due_at = now.max(*due_at) + linger;
        Some(validator)
    }

    async fn wait_for_receipt(
        &self,
        validator: ValidatorIndex,
        submission: &Submission,
        sends_request: bool,
    ) -> Result<VerifiedReceipt, CallError> {
        let (request, endpoint) = (&submission.signed.request, self.get_endpoint(validator));
        // A validator that refuses the request can still give its receipt.
        if sends_request
            && let Ok(RequestStatus::Saved(receipt)) =
                endpoint.post_attempt(paths::REQUESTS, submission.body.clone(), None).await
        {
            return self.verify_receipt(request.clone(), submission.digest, *receipt).await;
        }
        let since_ms = request.expiry_ms.saturating_sub(MAX_EXPIRY_MS);
        let query = ReceiptQuery { since_ms, wait_ms: None };
        let path = append_query(&paths::format_receipt(request.key), &query);
        let receipt = endpoint.get_borsh(&path, MAX_SMALL_BODY_BYTES).await?;
        self.verify_receipt(request.clone(), submission.digest, receipt).await
    }
}

/// Returns the lag for [`Secondary::record_lag`].
async fn deliver_receipt(
    call: impl Future<Output = Result<VerifiedReceipt, CallError>>,
    mut sender: oneshot::Sender<VerifiedReceipt>,
) -> Option<Duration> {
    let mut call = std::pin::pin!(call);
    tokio::select! {
        result = &mut call => {
            _ = sender.send(result.ok()?);
            Some(Duration::ZERO)
        }
        () = sender.closed() => {
            let first_receipt_at = Instant::now();
            timeout(SILENCE_GRACE_PERIOD, call).await.ok()?.ok()?;
            Some(first_receipt_at.elapsed())
        }
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_mock_ledger::{Behaviour, create_transfer, start_ledger};
    use silverbrook_types::TransferKey;

    use super::*;
    use crate::{DEFAULT_EXPIRY, RequestSigner};

    #[tokio::test]
    async fn calls_are_limited_for_each_route_and_not_for_the_process() {
        let (ledger, mock_client, _) = start_ledger([Behaviour::Honest; 4]).await;
        let urls = Vec::from_iter(mock_client.endpoints().iter().map(|endpoint| endpoint.url()));
        let client = Client::new(ledger.genesis.clone(), &urls).unwrap();
        let signer = RequestSigner::new(&client, TransferKey::from_seed(&[0; 32])).unwrap();
        let request = signer.sign_request(vec![create_transfer(5, false)], DEFAULT_EXPIRY).unwrap();
        client.resolve_request(request.into(), DEFAULT_EXPIRY).await.unwrap();
        for _ in 0..5000 {
            let member = client.prefer_validator(ValidatorIndex(0)).unwrap();
            member.route.secondary.enable_calls();
            assert!(member.select_secondary(None).is_some());
        }
        assert!((0..5000).any(|_| client.select_secondary(None).is_none()));
    }
}
