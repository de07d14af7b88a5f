//! A call on its way to the ledger, and the handles of those who wait for its key.

use std::sync::Arc;

use silverbrook_client::{Client, UnpaidProof};
use silverbrook_types::{Call, ContentDigest, Operation};
use tokio::sync::SetOnce;

use crate::cache::AcceptedCall;
use crate::{CallRecord, Resolution, Submission, UnsentReason};

/// A submission or a look-up, whose answer [`Submitter::wait_for_resolution`] gives.
///
/// [`Submitter::wait_for_resolution`]: crate::Submitter::wait_for_resolution
#[derive(Clone)]
pub struct CallHandle {
    pub(crate) state: CallState,
    /// What the holder submitted, unless it only looked the key up.
    submitted: Option<SubmissionSummary>,
    /// The holder's call, if it waits behind a different one with its key. It is admitted if that leaves the key
    /// unused.
    pub(crate) deferred: Option<Arc<Submission>>,
}

#[derive(Clone, PartialEq, Eq)]
struct SubmissionSummary {
    content_digest: ContentDigest,
    /// The call, if it creates or renews a grant. Its first attempt may have had another digest.
    grant_call: Option<Box<Call>>,
    annotation: Vec<u8>,
    is_refusal: bool,
    deadline_ms: Option<u64>,
}

#[derive(Clone)]
pub(crate) enum CallState {
    /// It needs no further confirmation.
    Resolved(Resolution),
    Pending(PendingCall),
}

/// Resolves to the ledger's record of its key, whatever contents that has. A call that is abandoned
/// while one of its requests may still execute resolves to `None`.
#[derive(Clone)]
pub(crate) struct PendingCall(Arc<(AcceptedCall, SetOnce<Option<Resolution>>)>);

impl CallHandle {
    pub(crate) fn new(state: CallState, submission: Option<&Submission>) -> Self {
        Self { state, submitted: submission.map(SubmissionSummary::new), deferred: None }
    }

    /// For a `submission` whose key is pending as `call`.
    pub(crate) fn join_call(call: &PendingCall, submission: Submission) -> Self {
        let handle = Self::new(CallState::Pending(call.clone()), Some(&submission));
        Self { deferred: (!handle.is_own(call)).then(|| Arc::new(submission)), ..handle }
    }

    /// Whether `call` equals what the holder submitted.
    pub(crate) fn is_own(&self, call: &PendingCall) -> bool {
        self.submitted == Some(SubmissionSummary::new(call.submission()))
    }

    /// The holder's answer, given that `state` is the one of its key.
    pub(crate) fn convert_resolution(
        &self,
        state: &CallState,
        client: &Client,
    ) -> Option<Resolution> {
        let (resolution, is_own) = match state {
            CallState::Resolved(resolution) => (resolution, true),
            CallState::Pending(call) => (call.get_resolution()?, self.is_own(call)),
        };
        Some(match (resolution, &self.submitted) {
            (Resolution::Saved(record), own)
                if record.is_missed_deadline()
                    && own
                        .as_ref()
                        .is_none_or(|own| own.content_digest != record.content_digest) =>
            {
                Resolution::DeadlinePassed(record.clone())
            }
            (Resolution::Saved(record), Some(own)) if !own.is_content_of(record, client) => {
                Resolution::Conflict(record.clone())
            }
            // Another call was refused, so the key is free and the holder's call was never sent.
            (Resolution::Unsent(UnsentReason::DailyLimit { .. }) | Resolution::Refused(..), _)
                if !is_own =>
            {
                Resolution::Expired(UnpaidProof::from_unsent_call())
            }
            _ => resolution.clone(),
        })
    }
}

impl SubmissionSummary {
    fn is_content_of(&self, record: &CallRecord, client: &Client) -> bool {
        record.content_digest == self.content_digest
            || (self.grant_call.as_ref()).is_some_and(|call| {
                client.is_same_grant_call(call, record.height, record.content_digest)
            })
    }

    fn new(submission: &Submission) -> Self {
        Self {
            content_digest: submission.content_digest,
            grant_call: (submission.call.operations.first().and_then(Operation::get_grant_terms))
                .map(|_| Box::new(submission.call.clone())),
            annotation: submission.call.annotation.clone(),
            is_refusal: submission.is_refusal(),
            deadline_ms: submission.extension.deadline_ms,
        }
    }
}

impl From<CallRecord> for CallState {
    fn from(record: CallRecord) -> Self {
        Self::Resolved(Resolution::Saved(record.into()))
    }
}

impl PendingCall {
    pub fn new(accepted: AcceptedCall) -> Self {
        Self(Arc::new((accepted, SetOnce::new())))
    }

    pub async fn wait_for_resolution(&self) -> Option<&Resolution> {
        self.0.1.wait().await.as_ref()
    }

    pub fn accepted(&self) -> &AcceptedCall {
        &self.0.0
    }

    pub fn submission(&self) -> &Submission {
        &self.accepted().submission
    }

    pub fn get_resolution(&self) -> Option<&Resolution> {
        self.0.1.get()?.as_ref()
    }

    pub fn is_resolved(&self) -> bool {
        self.0.1.initialized()
    }

    /// The follower and a receipt may both resolve a call, and agree.
    pub fn set_resolution(&self, resolution: impl Into<Option<Resolution>>) {
        _ = self.0.1.set(resolution.into());
    }
}

impl AsRef<[Operation]> for PendingCall {
    fn as_ref(&self) -> &[Operation] {
        self.submission().operations()
    }
}
