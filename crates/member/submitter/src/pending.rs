//! A call on its way to the ledger, and the handles of those who wait for its key.

use std::sync::Arc;

use silverbrook_types::{ContentDigest, Operation};
use tokio::sync::SetOnce;

use crate::cache::AcceptedCall;
use crate::{Resolution, Submission};

/// The present or future answer to a submission or a look-up.
#[derive(Clone)]
pub struct CallHandle(HandleState);

#[derive(Clone)]
enum HandleState {
    Resolved(Resolution),
    /// With the contents that the holder submitted, unless it only looked the key up.
    Pending(PendingCall, Option<ContentDigest>),
}

/// Resolves to the ledger's record of its key, whatever contents that has.
#[derive(Clone)]
pub(crate) struct PendingCall(Arc<(AcceptedCall, SetOnce<Resolution>)>);

impl From<Resolution> for CallHandle {
    fn from(resolution: Resolution) -> Self {
        Self(HandleState::Resolved(resolution))
    }
}

impl CallHandle {
    pub fn get_resolution(&self) -> Option<Resolution> {
        match self.0 {
            HandleState::Resolved(ref resolution) => Some(resolution.clone()),
            HandleState::Pending(ref call, None) => call.get_resolution().cloned(),
            HandleState::Pending(ref call, Some(digest)) => Some(match call.get_resolution()? {
                Resolution::Expired | Resolution::LimitExceeded { .. }
                    if digest != call.submission().content_digest =>
                {
                    Resolution::Conflict
                }
                resolution => resolution.clone().check_contents(digest),
            }),
        }
    }

    pub(crate) fn get_pending_call(&self) -> Option<&PendingCall> {
        if let HandleState::Pending(call, _) = &self.0 { Some(call) } else { None }
    }

    pub(crate) async fn wait_for_resolution(&self) {
        if let Some(PendingCall(call)) = self.get_pending_call() {
            call.1.wait().await;
        }
    }
}

impl PendingCall {
    pub fn new(accepted: AcceptedCall) -> Self {
        Self(Arc::new((accepted, SetOnce::new())))
    }

    pub fn create_handle(&self, content_digest: Option<ContentDigest>) -> CallHandle {
        CallHandle(HandleState::Pending(self.clone(), content_digest))
    }

    pub fn accepted(&self) -> &AcceptedCall {
        &self.0.0
    }

    pub fn submission(&self) -> &Submission {
        &self.accepted().submission
    }

    pub fn get_resolution(&self) -> Option<&Resolution> {
        self.0.1.get()
    }

    pub fn is_resolved(&self) -> bool {
        self.get_resolution().is_some()
    }

    /// The follower and a receipt may both resolve a call, and agree.
    pub fn set_resolution(&self, resolution: Resolution) {
        _ = self.0.1.set(resolution);
    }
}

impl AsRef<[Operation]> for PendingCall {
    fn as_ref(&self) -> &[Operation] {
        &self.submission().call.operations
    }
}
