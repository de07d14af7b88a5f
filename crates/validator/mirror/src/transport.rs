//! Carries the requests of state sync to the validators' HTTP APIs.

use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::{Receiver, Sender, select_biased};
use silverbrook_api::paths;
use silverbrook_client::{CallError, ProofError};
use silverbrook_sync::{RESPONSE_QUEUE_CAPACITY, Request, Response, SyncError, Transport};
use silverbrook_types::limits::MAX_MESSAGE_BYTES;
use silverbrook_types::{ValidatorIndex, encode};
use tokio::runtime::Handle;

use crate::services::Handles;

/// A validator may finalize a height this much later than the one that has shown it.
const HEIGHT_WAIT_MS: u64 = 200;
const CALL_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct HttpTransport {
    handles: Arc<Handles>,
    runtime: Handle,
    sender: Sender<(ValidatorIndex, Response)>,
    responses: Receiver<(ValidatorIndex, Response)>,
}

impl HttpTransport {
    pub fn new(handles: Arc<Handles>, runtime: Handle) -> Self {
        let (sender, responses) = crossbeam_channel::bounded(RESPONSE_QUEUE_CAPACITY);
        Self { handles, runtime, sender, responses }
    }
}

impl Transport for HttpTransport {
    fn list_peers(&self) -> Vec<ValidatorIndex> {
        self.handles.validators.list_sources()
    }

    /// A call that fails is delivered as a refusal.
    fn send_request(&self, peer: ValidatorIndex, request: Request) {
        let (validators, sender) = (self.handles.validators.clone(), self.sender.clone());
        self.runtime.spawn(async move {
            let path = format!("{}?wait_ms={HEIGHT_WAIT_MS}", paths::SYNC);
            let call = async {
                let (endpoint, body) = (validators.get_endpoint(peer), encode(&request).into());
                check_response(request, endpoint.post_read(&path, body, MAX_MESSAGE_BYTES).await?)
            };
            let result = validators.run_call(peer, CALL_TIMEOUT, call).await;
            if matches!(result, Ok(Response::Refusal(_))) {
                validators.demote(peer);
            }
            // The requester repeats a request whose response is lost.
            sender.try_send((peer, result.unwrap_or(Response::Refusal(request)))).ok();
        });
    }

    fn report_invalid(&self, peer: ValidatorIndex) {
        let error = ProofError::Malformed("its batches do not verify".into());
        self.handles.validators.report_error(peer, &error.into());
    }

    fn receive_response(
        &self,
        timeout: Duration,
    ) -> Result<Option<(ValidatorIndex, Response)>, SyncError> {
        if self.handles.has_new_timeline() {
            return Err(SyncError::Interrupted);
        }
        select_biased! {
            recv(self.handles.supervisor.get_stop_receiver()) -> _ => Err(SyncError::Stopped),
            recv(self.responses) -> response => Ok(response.ok()),
            default(timeout) => Ok(None),
        }
    }
}

/// The download would wait for the answer to `request`, and ask the same validator again.
fn check_response(request: Request, response: Response) -> Result<Response, CallError> {
    let is_answer = match (request, &response) {
        (_, Response::Refusal(refused)) => *refused == request,
        (
            Request::Batches { first_height: expected, .. },
            Response::Batches { first_height, batches },
        ) => *first_height == expected && !batches.is_empty(),
        (Request::Batches { .. }, _) => false,
        _ => true,
    };
    let error =
        || ProofError::Malformed(format!("the response does not answer {request:?}")).into();
    is_answer.then_some(response).ok_or_else(error)
}
