//! The answer for one token's idempotency key, from the ledger or from release 1's database.
//!
//! The first token that uses a key gets it as it is, and the ledger records that owner. Any other
//! token then gets the key in a namespace of its own, unless it is a UUID. Commands and earlier releases
//! record no owner and use no namespace, so the ledger excludes a second payment between them and a token.

use std::sync::Arc;
use std::time::Duration;

use silverbrook_api::{Cursor, ErrorCode, Problem};
use silverbrook_client::{ProofFile, Rfc3339Time, UnpaidProof};
use silverbrook_submitter::{
    CallGuard, CallHandle, CallRecord, IdempotencyKey, KeyLookup, RefusalCause, Resolution,
    Submission, UnsentReason,
};
use silverbrook_types::{Call, Timeline};
use tokio::time::Instant;

use crate::GatewayError;
use crate::compatibility::{Location, Release1Store};
use crate::grants::check_expiries;
use crate::reads::{MIN_READ_TIMEOUT, READ_TIMEOUT, describe_client_error};
use crate::state::GatewayState;
use crate::tokens::Token;
use crate::writes::{convert_status, describe_refusal};

type Result<T, E = GatewayError> = std::result::Result<T, E>;

pub enum KeyStatus {
    Unused(UnpaidProof),
    Pending,
    Resolved(Resolution),
}

#[derive(Clone, Copy)]
enum Intent {
    Pay,
    /// The token's limits exclude the call.
    Refuse(RefusalCause),
}

/// One HTTP call's use of a key.
pub struct KeyAccess<'a> {
    gateway: &'a GatewayState,
    token: &'a Token,
    key: &'a IdempotencyKey,
    timeout_at: Instant,
    /// For each submission.
    pub guard: CallGuard,
    /// For each submission.
    pub deadline: Option<Rfc3339Time>,
    /// Set for an open run's own access, whose look-ups must not wait for that run.
    pub is_open_run: bool,
}

impl<'a> KeyAccess<'a> {
    pub fn new(
        gateway: &'a GatewayState,
        token: &'a Token,
        key: &'a IdempotencyKey,
        timeout: Duration,
    ) -> Self {
        Self {
            gateway,
            token,
            key,
            timeout_at: Instant::now() + timeout,
            guard: CallGuard::default(),
            deadline: None,
            is_open_run: false,
        }
    }

    /// A refusal is final: the ledger has it, so no gateway's attempt of this call executes.
    pub async fn submit_call(&self, call: Call) -> Result<KeyStatus, Problem> {
        // The rare cases are boxed, because every call would otherwise hold their large futures.
        match self.token.check_call(&call).and_then(|()| check_expiries(self.gateway, &call)) {
            Ok(()) => self.attempt_call(&call, Intent::Pay).await,
            Err(problem) if problem.code == ErrorCode::Malformed => {
                match Box::pin(self.find_status(&call)).await? {
                    KeyStatus::Unused(_) | KeyStatus::Resolved(Resolution::Expired(_)) => {
                        Err(problem)
                    }
                    status => Ok(status),
                }
            }
            Err(problem) => {
                let cause = match problem.code {
                    ErrorCode::LimitExceeded => RefusalCause::CallLimit,
                    _ => RefusalCause::Permission,
                };
                match Box::pin(self.attempt_call(&call, Intent::Refuse(cause))).await? {
                    KeyStatus::Resolved(Resolution::Refused(_, proof)) => {
                        Err(describe_refusal(problem, proof))
                    }
                    status => Ok(status),
                }
            }
        }
    }

    /// Fails as [`Self::submit_call`] would now if the key is unused, and writes nothing.
    pub async fn check_dry_run(&self, call: &Call) -> Result<(), Problem> {
        self.token.check_call(call)?;
        let submission = self.create_submission(self.key, call.clone());
        let timeout = self.get_timeout().max(MIN_READ_TIMEOUT);
        let prediction = self.gateway.submitter.predict_resolution(&submission, timeout).await;
        match prediction.map_err(GatewayError::from)? {
            None => Ok(()),
            Some(Resolution::Expired(_)) => {
                let detail = "the deadline has passed; this dry run changed nothing";
                Err(Problem::new(ErrorCode::DeadlinePassed, detail))
            }
            Some(Resolution::Unsent(reason @ UnsentReason::DailyLimit { .. })) => {
                Err(Problem::new(ErrorCode::LimitExceeded, reason))
            }
            resolution => convert_status(self.gateway, resolution.into()).map(drop),
        }
    }

    pub async fn find_call(&self) -> Result<KeyStatus, Problem> {
        self.find_use(None).await
    }

    /// The record of the key, for a look-up.
    pub async fn find_record(&self) -> Result<Arc<CallRecord>, Problem> {
        let status = self.find_call().await?;
        if let KeyStatus::Unused(proof) = &status {
            self.gateway.run_names.check_name_unused(self.key, proof.get_height()).await?;
        } else if matches!(status, KeyStatus::Resolved(Resolution::DeadlinePassed(_))) {
            self.check_name_unused().await?;
        }
        convert_status(self.gateway, status)
    }

    /// Follows a check of the ledger that has refused `call` with `problem`. An attempt on another gateway may have
    /// caused what that check read, so this returns the status of a key that may be used. Otherwise it fails with
    /// `problem`, and adds the proof that the key is unpaid.
    pub async fn confirm_refusal(
        &self,
        call: &Call,
        mut problem: Problem,
    ) -> Result<KeyStatus, Problem> {
        let proof = match self.find_status(call).await? {
            KeyStatus::Unused(proof)
            | KeyStatus::Resolved(Resolution::Expired(proof) | Resolution::Refused(_, proof)) => {
                proof
            }
            // Without a proof, `problem` says only that this call has sent nothing.
            KeyStatus::Resolved(Resolution::Unsent(_)) => return Err(problem),
            status => return Ok(status),
        };
        if problem.code == ErrorCode::InvalidRequest {
            let height = proof.get_height();
            problem.detail =
                format!("no call has this key through height {height}, and {}", problem.detail);
        }
        Err(problem)
    }

    /// Precedes an answer that calls the key unpaid, since `submit` may have paid under that name.
    pub async fn check_name_unused(&self) -> Result<(), Problem> {
        let height = self.gateway.submitter.confirm_height(READ_TIMEOUT).await;
        self.gateway
            .run_names
            .check_name_unused(self.key, height.map_err(GatewayError::from)?)
            .await
    }

    async fn attempt_call(&self, call: &Call, intent: Intent) -> Result<KeyStatus, Problem> {
        if (self.find_release1_call()?.is_some() || self.is_below_horizon())
            && let Some(status) = Box::pin(self.repeat_release1_call(call)).await?
        {
            return Ok(status);
        }
        let status = self.send_call(self.key, call.clone(), intent).await?;
        let KeyStatus::Resolved(
            Resolution::Saved(record)
            | Resolution::Conflict(record)
            | Resolution::DeadlinePassed(record),
        ) = &status
        else {
            return Ok(status);
        };
        if !self.is_foreign(record) || (self.key.is_uuid() && status.get_record().is_some()) {
            return Ok(status);
        }
        if self.is_shared(record) {
            // An earlier release may have paid it in this token's namespace. The look-up also brings
            // the cache to the record's height, so `is_shared` is repeated.
            let shared_status = Box::pin(self.find_status(call)).await?;
            if self.is_shared(record) {
                return Ok(shared_status);
            }
        }
        Ok(self.send_call(&self.key.with_namespace(self.token.owner), call.clone(), intent).await?)
    }

    /// `call` is what the token submits, or `None` in a look-up.
    async fn find_use(&self, call: Option<&Call>) -> Result<KeyStatus, Problem> {
        let watch_run = || self.gateway.open_runs.watch_run(self.key).filter(|_| !self.is_open_run);
        loop {
            // A run may close, or open, during the look-up.
            let earlier_run = watch_run();
            let status = self.find_submitted_use(call).await?;
            let Some(run) = earlier_run.or_else(watch_run).filter(|_| !status.is_in_use()) else {
                return Ok(status);
            };
            if tokio::time::timeout_at(self.timeout_at, run).await.is_err() {
                return Ok(KeyStatus::Pending);
            }
        }
    }

    async fn find_submitted_use(&self, call: Option<&Call>) -> Result<KeyStatus, Problem> {
        let first = self.find_first_use(call).await?;
        let record =
            first.get_record().filter(|record| record.get_owner() != Some(self.token.owner));
        let is_foreign = record.is_some_and(|record| self.is_foreign(record));
        let may_be_pruned = first.get_record().is_none()
            && self.gateway.submitter.get_status().gap_end_ms.is_some();
        if is_foreign || may_be_pruned {
            let own = self.find_key(&self.key.with_namespace(self.token.owner), call).await?;
            // A read-only token reads the same transfers in statements.
            let is_reader = self.token.is_read_only() && call.is_none();
            let may_see_first =
                !is_foreign || record.is_some_and(|record| self.is_shared(record)) || is_reader;
            let is_expired = matches!(&own, KeyStatus::Resolved(Resolution::Expired(_)));
            if !may_see_first || own.is_in_use() || (is_expired && !is_foreign) {
                return Ok(own);
            }
            // The preview had one key space, so this may be the token's own payment, or another's.
            if let KeyStatus::Resolved(Resolution::Saved(record)) = &first
                && is_foreign
                && !is_reader
                && !self.key.is_uuid()
            {
                return Ok(KeyStatus::Resolved(Resolution::Conflict(record.clone())));
            }
        }
        // A submission gets only the result of the very transfers that it names.
        if let Some(record) = record.filter(|_| self.token.has_account_limit() && call.is_none())
            && !record.is_missed_deadline()
        {
            self.fetch_receipt(record).await?;
        }
        Ok(first)
    }

    /// Fails unless the token made the call, or has each account that it debits.
    pub async fn fetch_receipt(&self, record: &CallRecord) -> Result<ProofFile, Problem> {
        let client = &self.gateway.client;
        match self
            .find_release1_call()?
            .filter(|(_, location)| location.request_id == record.request_id)
        {
            // The certificate of such a request commits only to the whole request.
            Some((store, _)) => {
                let request = store.read_request(record.request_id)?.request;
                self.token.check_debits(&request.operations)?;
                let receipt = client.get_receipt(request, READ_TIMEOUT).await;
                Ok(ProofFile::from_receipt(
                    client.epochs(),
                    &receipt.map_err(describe_client_error)?,
                ))
            }
            None => {
                let position = Cursor { height: record.height, index: record.first_index };
                let call =
                    client.get_call_receipt(self.gateway.member, position, READ_TIMEOUT).await;
                let call = call.map_err(describe_client_error)?;
                if record.get_owner() != Some(self.token.owner) {
                    self.token.check_debits(&call.receipt().leaf.call.operations)?;
                }
                Ok(ProofFile::from_call(client.epochs(), &call))
            }
        }
    }

    /// Like [`Self::find_call`], but a key that is saved with other contents than `call` is a conflict.
    pub async fn find_status(&self, call: &Call) -> Result<KeyStatus, Problem> {
        let status = self.find_use(Some(call)).await?;
        let KeyStatus::Resolved(Resolution::Saved(record)) = &status else { return Ok(status) };
        let has_call = record.content_digest == call.compute_content_digest()
            || self.gateway.client.is_same_grant_call(call, record.height, record.content_digest)
            || self.find_release1_call()?.is_some_and(|(_, location)| {
                location.request_id == record.request_id && location.has_call(call)
            });
        Ok(if has_call {
            status
        } else {
            KeyStatus::Resolved(Resolution::Conflict(record.clone()))
        })
    }

    /// `None` if the ledger's record of the key decides.
    async fn repeat_release1_call(&self, call: &Call) -> Result<Option<KeyStatus>> {
        let Some((store, location)) = self.find_release1_call()? else {
            let status = self.find_first_use(Some(call)).await?;
            return Ok(matches!(status, KeyStatus::Resolved(Resolution::Pruned)).then_some(status));
        };
        let resolution = match store
            .wait_for_resolution(&self.gateway.client, &location, self.get_timeout())
            .await?
        {
            Some(Resolution::Expired(_)) => return Ok(None),
            Some(Resolution::Saved(record)) if !location.has_call(call) => {
                Some(Resolution::Conflict(record))
            }
            resolution => resolution,
        };
        Ok(Some(resolution.into()))
    }

    async fn find_first_use(&self, call: Option<&Call>) -> Result<KeyStatus> {
        let resolution_if_unused = match self.find_release1_call()? {
            Some((store, location)) => {
                match store
                    .wait_for_resolution(&self.gateway.client, &location, self.get_timeout())
                    .await?
                {
                    Some(expired @ Resolution::Expired(_)) => Some(expired),
                    resolution => return Ok(resolution.into()),
                }
            }
            None => self.is_below_horizon().then_some(Resolution::Pruned),
        };
        Ok(match self.find_key(self.key, call).await? {
            unused @ KeyStatus::Unused(_) => {
                resolution_if_unused.map_or(unused, KeyStatus::Resolved)
            }
            status => status,
        })
    }

    async fn find_key(&self, key: &IdempotencyKey, call: Option<&Call>) -> Result<KeyStatus> {
        Ok(
            match self
                .gateway
                .submitter
                .find_attempt(key, call, self.get_timeout().max(MIN_READ_TIMEOUT))
                .await?
            {
                KeyLookup::Known(handle) => self.wait_for_status(&handle).await,
                KeyLookup::Unused(proof) => KeyStatus::Unused(proof),
            },
        )
    }

    async fn send_call(
        &self,
        key: &IdempotencyKey,
        call: Call,
        intent: Intent,
    ) -> Result<KeyStatus> {
        let (submitter, submission) = (&self.gateway.submitter, self.create_submission(key, call));
        Ok(match intent {
            Intent::Pay => self.wait_for_status(&submitter.submit_call(submission)?).await,
            Intent::Refuse(cause) => {
                Box::pin(submitter.refuse_call(submission, cause, self.get_timeout())).await?.into()
            }
        })
    }

    fn create_submission(&self, key: &IdempotencyKey, call: Call) -> Submission {
        let mut submission = self.token.create_submission(key, call);
        if self.gateway.client.epochs().get_timeline() != Timeline::default() && !key.is_uuid() {
            let namespaced = self.key.with_namespace(self.token.owner);
            let is_namespaced = key.compute_digest() == namespaced.compute_digest();
            submission =
                submission.with_alternative_key(if is_namespaced { self.key } else { &namespaced });
        }
        submission
            .with_guard(self.guard.clone())
            .with_deadline(self.deadline.map(Rfc3339Time::to_unix_ms))
    }

    async fn wait_for_status(&self, handle: &CallHandle) -> KeyStatus {
        self.gateway.submitter.wait_for_resolution(handle, self.get_timeout()).await.into()
    }

    fn find_release1_call(&self) -> Result<Option<(&Release1Store, Location)>> {
        let Some(store) = self.gateway.release1_store.as_deref() else { return Ok(None) };
        Ok(store.find_location(self.key)?.map(|location| (store, location)))
    }

    pub fn get_timeout(&self) -> Duration {
        self.timeout_at.saturating_duration_since(Instant::now())
    }

    fn is_below_horizon(&self) -> bool {
        self.key.get_time_ms().is_some_and(|time_ms| time_ms < self.gateway.horizon_ms)
    }

    /// Whether another owner's `record` of the key excludes a payment in this token's namespace.
    fn is_shared(&self, record: &CallRecord) -> bool {
        self.key.is_uuid() || self.gateway.submitter.may_predate_namespaces(record)
    }

    fn is_foreign(&self, record: &CallRecord) -> bool {
        record.get_owner().is_some_and(|owner| owner != self.token.owner)
    }
}

impl From<Option<Resolution>> for KeyStatus {
    fn from(resolution: Option<Resolution>) -> Self {
        resolution.map_or(Self::Pending, Self::Resolved)
    }
}

impl KeyStatus {
    /// Whether the ledger has the key, or this gateway may still send it.
    pub fn is_in_use(&self) -> bool {
        matches!(
            self,
            Self::Pending
                | Self::Resolved(
                    Resolution::Saved(_) | Resolution::Conflict(_) | Resolution::DeadlinePassed(_)
                )
        )
    }

    fn get_record(&self) -> Option<&CallRecord> {
        match self {
            Self::Resolved(Resolution::Saved(record) | Resolution::DeadlinePassed(record)) => {
                Some(record)
            }
            _ => None,
        }
    }
}
