//! Drives one signed request to a verified receipt, or to a proof that it expired.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use silverbrook_api::{Certified, RequestStatus, paths};
use silverbrook_types::{
    Digest, Receipt, Request, Signable, SignedRequest, ValidatorIndex, encode,
};
use tokio::time::{Instant, sleep};

use crate::failover::{LastError, MIN_HEDGE_DELAY, Schedule, add_jitter};
use crate::transport::MAX_SMALL_BODY_BYTES;
use crate::{
    CallError, Client, ClientError, Completion, ProofError, SavedOperations, VerifiedReceipt,
    get_unix_time_ms,
};

const MAX_HEDGE_DELAY: Duration = Duration::from_secs(5);
/// Allowance for forwarding a request and waiting for the next batch.
const ORDERING_DELAY: Duration = Duration::from_millis(250);
const RESOLUTION_RETRY_DELAY: Duration = Duration::from_secs(1);

struct Submission {
    signed: Arc<SignedRequest>,
    digest: Digest,
    body: Bytes,
}

/// One validator's verified response.
enum Response {
    Saved(Box<VerifiedReceipt>),
    /// A valid statement of absence by this signer.
    Absent(ValidatorIndex),
}

impl Client {
    /// Sends `request`, with retries and failover, until its result is proved or `timeout` elapses.
    ///
    /// Calling this again with the same request, at any time and from any process, is safe and
    /// returns the receipt of its only execution.
    pub async fn submit_request(&self, request: SignedRequest, timeout: Duration) -> Completion {
        let submission = Arc::new(Submission {
            digest: request.request.get_signing_digest(self.committee().genesis_root()),
            body: encode(&request).into(),
            signed: Arc::new(request),
        });
        let last_error = LastError::default();
        let completion = async {
            match self.send_until_expiry(&submission, &last_error).await {
                Some(receipt) => Some(receipt),
                None => self.resolve_expired(&submission, &last_error).await,
            }
        };
        match tokio::time::timeout(timeout, completion).await {
            Ok(Some(receipt)) => Completion::Saved(SavedOperations::new(receipt)),
            Ok(None) => Completion::Expired,
            Err(_) => Completion::Unknown {
                request: submission.signed.clone(),
                cause: ClientError::Timeout { timeout, last_error: last_error.lock().clone() }
                    .to_string(),
            },
        }
    }

    /// Fetches the receipt of a request that is already saved, without submitting it.
    pub async fn get_receipt(
        &self,
        request: Request,
        timeout: Duration,
    ) -> Result<VerifiedReceipt, ClientError> {
        let digest = request.get_signing_digest(self.committee().genesis_root());
        let call = move |client: Client, validator| {
            let request = request.clone();
            async move {
                let path = paths::format_receipt(request.key);
                let receipt = client.get_endpoint(validator).get_borsh(&path, MAX_SMALL_BODY_BYTES);
                Ok(Some(client.verify_receipt(request, digest, receipt.await?).await?))
            }
        };
        let schedule = Schedule::new(timeout, MIN_HEDGE_DELAY);
        self.call_with_failover(schedule, &LastError::default(), call).await
    }

    async fn send_until_expiry(
        &self,
        submission: &Arc<Submission>,
        last_error: &LastError,
    ) -> Option<VerifiedReceipt> {
        let start = Instant::now();
        let expiry_ms = submission.signed.request.expiry_ms;
        let remaining = Duration::from_millis(expiry_ms.saturating_sub(get_unix_time_ms()));
        let submission = submission.clone();
        let call = move |client: Client, validator| {
            let submission = submission.clone();
            async move {
                match client.post_request(validator, &submission).await? {
                    // One signature proves nothing, and must not end the attempts to get it ordered.
                    Some(Response::Absent(_)) if get_unix_time_ms() <= expiry_ms => {
                        Err(CallError::Transport("reported expiry early; check the clocks".into()))
                    }
                    response => Ok(response),
                }
            }
        };
        let schedule = self.plan_hedges(remaining + MIN_HEDGE_DELAY);
        match self.call_with_failover(schedule, last_error, call).await {
            Ok(Response::Saved(receipt)) => {
                self.record_finality_delay(&receipt, start.elapsed());
                Some(*receipt)
            }
            Ok(Response::Absent(_)) | Err(_) => None,
        }
    }

    /// Asks all validators until one has the receipt or `f + 1` have signed its absence (`None`).
    async fn resolve_expired(
        &self,
        submission: &Submission,
        last_error: &LastError,
    ) -> Option<VerifiedReceipt> {
        let _permit = self.shared.resolution_permits.acquire().await;
        let ask_validator = |validator| async move {
            let call = |_, validator| self.post_request(validator, submission);
            loop {
                match self.clone().call_validator(validator, last_error.clone(), call).await {
                    Ok(response) => return response,
                    Err(_) => sleep(add_jitter(RESOLUTION_RETRY_DELAY)).await,
                }
            }
        };
        let validators = self.route.validators().iter().copied();
        let mut responses: FuturesUnordered<_> = validators.map(ask_validator).collect();
        let mut signers = HashSet::new();
        while signers.len() <= self.committee().max_faulty() {
            match responses.next().await {
                Some(Response::Saved(receipt)) => return Some(*receipt),
                Some(Response::Absent(signer)) => _ = signers.insert(signer),
                // A client pinned to one validator cannot collect enough statements.
                None => std::future::pending().await,
            }
        }
        None
    }

    async fn post_request(
        &self,
        validator: ValidatorIndex,
        submission: &Submission,
    ) -> Result<Option<Response>, CallError> {
        let Submission { signed, digest, body } = submission;
        match self.get_endpoint(validator).post_borsh(paths::REQUESTS, body.clone()).await? {
            RequestStatus::Pending => Ok(None),
            RequestStatus::Saved(receipt) => {
                let receipt =
                    self.verify_receipt(signed.request.clone(), *digest, *receipt).await?;
                Ok(Some(Response::Saved(Box::new(receipt))))
            }
            RequestStatus::Absent(statement) => {
                if statement.value.request_digest != *digest
                    || statement.value.timestamp_ms <= signed.request.expiry_ms
                {
                    return Err(ProofError::Absence.into());
                }
                statement.verify_signature(self.committee()).map_err(ProofError::from)?;
                Ok(Some(Response::Absent(statement.signer)))
            }
        }
    }

    async fn verify_receipt(
        &self,
        request: Request,
        digest: Digest,
        receipt: Certified<Receipt>,
    ) -> Result<VerifiedReceipt, ProofError> {
        let certificate = self.verify_certificate(receipt.certificate).await?;
        VerifiedReceipt::new(request, digest, receipt.value, certificate)
    }

    /// Hedges later on a ledger whose finality is slow, so that it does not get each request twice.
    /// An occasional probe hedges early regardless, which exposes a validator that inflates the
    /// estimate by withholding receipts.
    fn plan_hedges(&self, timeout: Duration) -> Schedule {
        let finality_delay = *self.shared.finality_delay.lock();
        let expected = finality_delay.mul_f64(1.5) + ORDERING_DELAY;
        let mut schedule = Schedule::new(timeout, expected.clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY));
        schedule.skip_delay = Some(finality_delay / 2);
        if self.route.claim_probe() {
            schedule.first_hedge_delay = MIN_HEDGE_DELAY;
        }
        schedule
    }

    /// Measures from the batch's timestamp, so that a validator cannot raise the estimate by
    /// forwarding late. `latency` bounds the effect of clock error and of an old receipt.
    fn record_finality_delay(&self, receipt: &VerifiedReceipt, latency: Duration) {
        let age_ms = get_unix_time_ms().saturating_sub(receipt.header().timestamp_ms);
        let sample = Duration::from_millis(age_ms).min(latency);
        let mut average = self.shared.finality_delay.lock();
        *average = (*average * 7 + sample) / 8;
    }
}
