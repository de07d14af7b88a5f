//! A submitted request between the HTTP handler, admission and the replica.

use std::sync::Arc;

use silverbrook_http_server::CallPermit;
use silverbrook_replica::SubmitError;
use silverbrook_storage::StorageError;
use silverbrook_types::{
    AbsenceStatement, Digest, FinalizedBatch, RequestError, RequestKey, SignedRequest, Verified,
};
use tokio::sync::oneshot;

use crate::admission::OverloadedMembers;

/// A request on its way to the replica.
pub(crate) struct Submission {
    pub request: Verified<SignedRequest>,
    pub reply: Reply,
    /// The reply unless the replica refuses the request.
    pub accepted: Admission,
    pub overloaded: OverloadedMembers,
}

pub(crate) struct Reply {
    pub summary: RequestSummary,
    pub sender: oneshot::Sender<Admission>,
    /// Bounds the submissions in flight, including those whose clients have gone.
    pub _permit: CallPermit,
}

/// What identifies a request once its operations are dropped.
#[derive(Clone, Copy)]
pub(crate) struct RequestSummary {
    pub key: RequestKey,
    pub digest: Digest,
    pub expiry_ms: u64,
}

pub(crate) enum Admission {
    /// The request may yet execute, or has yet to be shown absent.
    Undecided,
    /// Like `Undecided`, but history that is still being fetched or indexed may hold the request.
    Unsearched,
    /// Not forwarded, because history that cannot be read yet may hold its id.
    Withheld,
    Saved {
        batch: Arc<FinalizedBatch>,
        request_index: usize,
    },
    Absent(AbsenceStatement),
    Conflict,
    Refused(SubmitError),
    /// The request has expired, and this validator lacks the history to say whether it executed.
    Unknown(StorageError),
}

impl Submission {
    pub fn submit(self, submit: impl FnOnce(Verified<SignedRequest>) -> Result<(), SubmitError>) {
        let result = submit(self.request);
        let RequestSummary { key, expiry_ms, .. } = self.reply.summary;
        match result {
            Ok(()) => self.overloaded.record_acceptance(key, expiry_ms),
            Err(SubmitError::Overloaded { retry_after_ms }) => {
                self.overloaded.record_refusal(key.member, retry_after_ms)
            }
            Err(_) => {}
        }
        self.reply.send(match result {
            Ok(()) | Err(SubmitError::Invalid(RequestError::Expired { .. })) => self.accepted,
            Err(error) => Admission::Refused(error),
        });
    }
}

impl Reply {
    pub fn send(self, admission: Admission) {
        // The client may have gone.
        self.sender.send(admission).ok();
    }
}
