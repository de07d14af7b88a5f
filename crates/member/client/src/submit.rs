//! Drives one signed request to a verified receipt, or to a proof that it expired.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures_util::StreamExt;
use futures_util::stream::FuturesUnordered;
use silverbrook_api::{Certified, ErrorCode, RequestStatus, paths};
use silverbrook_hedging::{MIN_HEDGE_DELAY, ORDERING_DELAY, OmissionDetector};
use silverbrook_types::{
    AbsenceStatement, Digest, FinalityHeader, Receipt, Request, Signed, SignedRequest,
    ValidatorIndex, encode,
};
use tokio::time::{Instant, sleep};

use crate::backlog::BacklogEntry;
use crate::failover::{LastError, Schedule, add_jitter};
use crate::failures::Failures;
use crate::transport::{MAX_SMALL_BODY_BYTES, UploadProgress};
use crate::{
    CallError, Client, ClientError, Completion, ProofError, SavedOperations, UnpaidProof,
    UnresolvedRequest, VerifiedReceipt, get_unix_time_ms,
};

const PROBE_INTERVAL: Duration = Duration::from_secs(2);
/// On a slow link, the copy of a probe takes a large share of the bandwidth.
const SLOW_LINK_PROBE_INTERVAL: Duration = Duration::from_secs(15);
/// How often a sender that waits for the link checks whether the route has moved.
const ROUTE_CHECK_INTERVAL: Duration = Duration::from_millis(100);
const RESOLUTION_RETRY_DELAY: Duration = Duration::from_secs(1);

/// The receipt of a request, or the evidence that it never executes.
type ProvedResult = Result<VerifiedReceipt, UnpaidProof>;

pub(crate) struct Submission {
    pub(crate) signed: Arc<SignedRequest>,
    pub(crate) digest: Digest,
    pub(crate) body: Bytes,
    was_sent: AtomicBool,
    first_upload: UploadProgress,
}

/// One validator's verified response.
enum Response {
    Saved(Box<VerifiedReceipt>),
    /// A statement of absence that was valid when it arrived.
    Absent(Signed<AbsenceStatement>),
}

impl Client {
    /// Sends `request`, with retries and failover, until its result is proved or `timeout` elapses.
    ///
    /// Calling this again with the same request, at any time and from any process, is safe and
    /// returns the receipt of its only execution.
    /// A signed request cannot be refused for good, so under load, pass each new one through a
    /// [`SendWindow`](crate::SendWindow) before signing it.
    /// The `request` of a [`Completion::Unknown`] gives the result of its holder's operations alone.
    pub async fn submit_request(
        &self,
        request: impl Into<UnresolvedRequest>,
        timeout: Duration,
    ) -> Completion {
        let UnresolvedRequest { signed, call_index } = request.into();
        let completion = match self.prove_result(signed.clone(), timeout).await {
            Ok(Ok(receipt)) => Completion::Saved(SavedOperations::new(receipt)),
            Ok(Err(proof)) => proof.into(),
            Err(error) => {
                let request = UnresolvedRequest { signed: signed.clone(), call_index: None };
                Completion::Unknown { request: request.into(), cause: error.to_string() }
            }
        };
        match call_index.and_then(|index| Some((index, signed.request.iterate_calls().nth(index)?)))
        {
            Some((index, (range, _))) => completion.select_call(index, range),
            None => completion,
        }
    }

    /// Like [`Self::submit_request`], with `None` for an expiry and the cause of an unknown result.
    pub async fn resolve_request(
        &self,
        request: Arc<SignedRequest>,
        timeout: Duration,
    ) -> Result<Option<VerifiedReceipt>, ClientError> {
        self.prove_result(request, timeout).await.map(Result::ok)
    }

    /// Like [`Self::resolve_request`], with the evidence of an expiry.
    async fn prove_result(
        &self,
        request: Arc<SignedRequest>,
        timeout: Duration,
    ) -> Result<ProvedResult, ClientError> {
        let submission = Arc::new(Submission {
            digest: request.request.get_signing_digest(self.committee().genesis_root()),
            body: encode(&request).into(),
            signed: request,
            was_sent: AtomicBool::new(false),
            first_upload: UploadProgress::default(),
        });
        let (last_error, mut failures) = (LastError::default(), Failures::default());
        let completion = async {
            match self.send_until_expiry(&submission, &last_error).await {
                Some(receipt) => Ok(Ok(receipt)),
                None => {
                    Box::pin(self.resolve_expired(&submission, &last_error, &mut failures)).await
                }
            }
        };
        tokio::time::timeout(timeout, completion).await.unwrap_or_else(|_| {
            failures.check_not_pruned(self)?;
            Err(ClientError::Timeout { timeout, last_error: last_error.lock().clone() })
        })
    }

    /// Waits while earlier requests wait for the link to the first validator. Call it before signing a
    /// request, so that the request does not expire in that queue.
    pub async fn wait_for_uplink(&self) {
        while let Some(validator) = self.route.select_validator(&self.shared.suspensions, |_| false)
            && let uplink = self.get_endpoint(validator).uplink()
            && !uplink.has_capacity()
        {
            _ = tokio::time::timeout(ROUTE_CHECK_INTERVAL, uplink.wait_for_capacity()).await;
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
        let expiry_ms = self.epochs().get_clock().to_unix_ms(submission.signed.request.expiry_ms);
        let remaining = Duration::from_millis(expiry_ms.saturating_sub(get_unix_time_ms()));
        let entry = BacklogEntry::new(&self.route.backlog, &submission.signed.request);
        let (initial_cost, was_queued) = (entry.sum_cost_ahead(), entry.is_queued());
        let first_validator = self.route.select_validator(&self.shared.suspensions, |_| false);
        let secondary_receipt = self.request_secondary_receipt(submission, &entry, first_validator);
        let secondary_result = async {
            match secondary_receipt.await {
                Ok(receipt) => Response::Saved(Box::new(receipt)),
                Err(_) => std::future::pending().await,
            }
        };
        let (first_upload, submission) = (&submission.first_upload, submission.clone());
        let call = move |client: Client, validator| {
            let submission = submission.clone();
            async move {
                let response = client.post_request(validator, &submission).await?;
                let is_early = || client.get_timestamp_ms() <= submission.signed.request.expiry_ms;
                if matches!(response, Some(Response::Absent(_))) && is_early() {
                    // A later epoch may have repaired the ledger's time.
                    Box::pin(client.fetch_epochs(validator)).await?;
                    // One signature proves nothing, and must not end the attempts to get it ordered.
                    if is_early() {
                        return Err(CallError::Transport(
                            "reported expiry early; check the clocks".into(),
                        ));
                    }
                }
                Ok(response)
            }
        };
        let mut schedule = self.plan_hedges(remaining + MIN_HEDGE_DELAY, &entry, first_validator);
        schedule.first_upload = Some(first_upload);
        match self.race_with_failover(schedule, last_error, call, secondary_result).await {
            Ok(Response::Saved(receipt)) => {
                self.route.secondary.enable_calls();
                let latency = start.elapsed();
                let ordering_delay = latency - self.record_finality_delay(&receipt, latency);
                // A probe was ordered just after its hedge, and has overtaken most of any backlog, so
                // the first validator holds requests back, and not the leader.
                let has_overtaken = entry.is_queued() && 2 * entry.sum_cost_ahead() > initial_cost;
                if schedule.is_probe
                    && (MIN_HEDGE_DELAY..MIN_HEDGE_DELAY + ORDERING_DELAY).contains(&ordering_delay)
                    && (has_overtaken || !was_queued)
                    && let Some(validator) = first_validator
                {
                    self.route.skip_validator(validator, &self.shared.suspensions);
                }
                let FinalityHeader { height, timestamp_ms, .. } = *receipt.header();
                // A request with calls has one more level of its own.
                let path_length = (receipt.receipt().path.siblings.len())
                    .saturating_sub(receipt.request().extension.is_some().into());
                self.shared.linger.lock().record_receipt(
                    height,
                    timestamp_ms,
                    path_length,
                    latency,
                );
                Some(*receipt)
            }
            Ok(Response::Absent(_)) | Err(_) => None,
        }
    }

    /// `None` if a quorum has signed the absence, and no validator shows a seal that retires its keys.
    /// The signers may be removed validators, whose confirmation of the epoch is worth nothing.
    async fn resolve_expired(
        &self,
        submission: &Submission,
        last_error: &LastError,
        failures: &mut Failures,
    ) -> Result<ProvedResult, ClientError> {
        loop {
            let epoch = self.epochs().get_latest().epoch();
            let result = self.collect_responses(submission, last_error, failures).await?;
            if result.is_ok() {
                return Ok(result);
            }
            self.refresh_epochs_from_all().await;
            if self.epochs().get_latest().epoch() == epoch {
                return Ok(result);
            }
        }
    }

    /// Asks all validators until one has the receipt or a quorum has signed its absence.
    async fn collect_responses(
        &self,
        submission: &Submission,
        last_error: &LastError,
        failures: &mut Failures,
    ) -> Result<ProvedResult, ClientError> {
        let _permit = self.shared.resolution_permits.acquire().await;
        let ask_validator = |validator, delay| async move {
            sleep(add_jitter(delay)).await;
            let call = |_, validator| self.post_request(validator, submission);
            (validator, self.clone().call_validator(validator, last_error.clone(), call).await)
        };
        let validators = self.route.list_validators();
        let mut responses: FuturesUnordered<_> =
            validators.iter().map(|&validator| ask_validator(validator, Duration::ZERO)).collect();
        let mut statements = HashMap::new();
        loop {
            if let Some(proof) = UnpaidProof::from_absence(&self.committee(), &statements) {
                return Ok(Err(proof));
            }
            match responses.next().await {
                Some((_, Ok(Response::Saved(receipt)))) => return Ok(Ok(*receipt)),
                Some((_, Ok(Response::Absent(statement)))) => {
                    _ = statements.insert(statement.signer, statement)
                }
                Some((validator, Err(error))) => {
                    failures.insert_error(validator, error);
                    if failures.count_validators() == validators.len() {
                        failures.check_not_pruned(self)?;
                    }
                    responses.push(ask_validator(validator, RESOLUTION_RETRY_DELAY));
                }
                // A client pinned to one validator cannot collect enough statements.
                None => std::future::pending().await,
            }
        }
    }

    /// What follows the response is boxed, because every request in flight would otherwise hold its future.
    async fn post_request(
        &self,
        validator: ValidatorIndex,
        submission: &Submission,
    ) -> Result<Option<Response>, CallError> {
        let Submission { signed, digest, body, was_sent, first_upload } = submission;
        let first_upload = (!was_sent.swap(true, Ordering::Relaxed)).then_some(first_upload);
        let body =
            self.renew_signature(signed).map_or(body.clone(), |renewed| encode(&renewed).into());
        let response =
            self.get_endpoint(validator).post_attempt(paths::REQUESTS, body, first_upload).await;
        if matches!(&response, Err(CallError::Refused(problem)) if problem.code == ErrorCode::WrongTimeline)
        {
            // The signer needs the restart for its next request.
            Box::pin(self.fetch_epochs(validator)).await.ok();
        }
        if response.as_ref().is_err_and(is_key_refusal) {
            // The claim is unproved. If it is true, the lane shows that by this validator's height.
            Box::pin(self.read_validator_height(validator)).await?;
            sleep(ORDERING_DELAY).await;
            return Ok(None);
        }
        match response? {
            RequestStatus::Pending => Ok(None),
            RequestStatus::Saved(receipt) => {
                let receipt = self.verify_receipt(signed.request.clone(), *digest, *receipt);
                let receipt = Box::pin(receipt).await?;
                Ok(Some(Response::Saved(Box::new(receipt))))
            }
            RequestStatus::Absent(statement) => {
                if statement.value.request_digest != *digest
                    || statement.value.timestamp_ms <= signed.request.expiry_ms
                {
                    return Err(ProofError::Absence.into());
                }
                // The signer may have a key of an epoch that this client has yet to learn.
                if statement.verify_signature(&self.committee()).is_err() {
                    Box::pin(self.fetch_epochs(validator)).await.ok();
                    statement.verify_signature(&self.committee()).map_err(ProofError::from)?;
                }
                Ok(Some(Response::Absent(statement)))
            }
        }
    }

    pub(crate) async fn verify_receipt(
        &self,
        request: Request,
        digest: Digest,
        receipt: Certified<Receipt>,
    ) -> Result<VerifiedReceipt, CallError> {
        let certificate = self.verify_certificate(receipt.certificate).await?;
        let receipt = VerifiedReceipt::new(request, digest, receipt.value, certificate)?;
        self.record_credited_accounts(&receipt.request().operations, receipt.outcomes());
        Ok(receipt)
    }

    /// An occasional probe hedges early, which exposes a validator that inflates the hedge delay by
    /// withholding receipts, or that reads requests slowly.
    fn plan_hedges<'a>(
        &self,
        timeout: Duration,
        entry: &'a BacklogEntry,
        first_validator: Option<ValidatorIndex>,
    ) -> Schedule<'a> {
        let finality_delay = *self.shared.finality_delay.lock();
        let mut schedule = Schedule::new(timeout, finality_delay.get_hedge_delay());
        schedule.skip_delay = Some(finality_delay.get_skip_delay());
        schedule.backlog_entry = Some(entry);
        schedule.omission_detector = OmissionDetector::new(
            get_unix_time_ms(),
            finality_delay.get_hedge_delay(),
            entry.count_operations(),
        );
        let uplink = first_validator.map(|validator| self.get_endpoint(validator).uplink());
        let progressed_at = uplink.and_then(|uplink| uplink.get_progressed_at());
        let is_link_slow = progressed_at.is_some_and(|time| time.elapsed() < PROBE_INTERVAL);
        if self.route.claim_probe(if is_link_slow {
            SLOW_LINK_PROBE_INTERVAL
        } else {
            PROBE_INTERVAL
        }) {
            (schedule.first_hedge_delay, schedule.is_probe) = (MIN_HEDGE_DELAY, true);
        }
        schedule
    }

    pub(crate) fn get_expected_latency(&self) -> Duration {
        self.shared.finality_delay.lock().get_expected_latency()
    }

    /// `latency` bounds the effect of clock error and of an old receipt. Returns the sample.
    fn record_finality_delay(&self, receipt: &VerifiedReceipt, latency: Duration) -> Duration {
        let age_ms = get_unix_time_ms().saturating_sub(self.compute_ordered_ms(receipt.header()));
        let sample = Duration::from_millis(age_ms).min(latency);
        self.shared.finality_delay.lock().record_sample(sample);
        sample
    }
}

fn is_key_refusal(error: &CallError) -> bool {
    matches!(error, CallError::Refused(problem)
        if matches!(problem.code, ErrorCode::KeyConflict | ErrorCode::StaleCheckedHeight | ErrorCode::WrongTimeline))
}
