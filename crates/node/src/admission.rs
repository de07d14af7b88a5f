//! Takes a submitted request to the replica: checks its signature, then whether history already
//! decides it. It runs on its own thread, so that a flood of requests takes no time from voting.

use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Receiver;
use silverbrook_replica::SubmitError;
use silverbrook_storage::{RequestLookup, StorageError};
use silverbrook_types::limits::{MAX_CLOCK_DRIFT_MS, MAX_EXPIRY_MS};
use silverbrook_types::{
    AbsenceStatement, Committee, Digest, FinalizedBatch, Request, RequestError, RequestKey,
    Signable, SignedRequest, Verified,
};
use tokio::sync::{OwnedSemaphorePermit, oneshot};

use crate::driver::Input;
use crate::request_filter::RequestFilter;
use crate::services::{FinalizedHead, Services, get_unix_ms};

/// A pause after each group, so that under load signatures are checked together at half the cost.
const GROUP_INTERVAL: Duration = Duration::from_millis(2);
const MAX_GROUP_REQUESTS: usize = 256;
/// A reused id is refused for this long. The bound keeps each new request's look-up within the
/// index files that are in the page cache. The ledger itself deduplicates only until the expiry.
const CONFLICT_WINDOW_MS: u64 = 600_000;

/// A request on its way to the replica.
pub(crate) struct Submission {
    request: Verified<SignedRequest>,
    reply: Reply,
    /// The reply unless the replica refuses the request.
    accepted: Admission,
}

pub(crate) struct Reply {
    pub summary: RequestSummary,
    pub sender: oneshot::Sender<Admission>,
    /// Bounds the submissions in flight, including those whose clients have gone.
    pub _permit: OwnedSemaphorePermit,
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
        self.reply.send(match submit(self.request) {
            Ok(()) | Err(SubmitError::Invalid(RequestError::Expired { .. })) => self.accepted,
            Err(error) => Admission::Refused(error),
        });
    }
}

impl RequestSummary {
    fn is_for(self, request: &Request, services: &Services) -> bool {
        request.get_signing_digest(services.identity.committee.genesis_root()) == self.digest
    }
}

impl Reply {
    fn send(self, admission: Admission) {
        // The client may have gone.
        self.sender.send(admission).ok();
    }
}

pub(crate) fn create_request_filter(head: FinalizedHead) -> RequestFilter {
    RequestFilter::new(head, CONFLICT_WINDOW_MS + MAX_CLOCK_DRIFT_MS)
}

pub(crate) fn run_admission(services: &Services, queue: &Receiver<(SignedRequest, Reply)>) {
    while let Some(first) = services.supervisor.receive(queue) {
        let group = std::iter::once(first).chain(queue.try_iter()).take(MAX_GROUP_REQUESTS);
        let (requests, replies): (_, Vec<_>) = group.unzip();
        let is_full = replies.len() == MAX_GROUP_REQUESTS;
        let (metrics, committee) = (&services.metrics, &services.identity.committee);
        let results =
            metrics.measure_stage("request_signatures", || verify_each(requests, committee));
        let mut submissions = Vec::new();
        for (result, reply) in results.into_iter().zip(replies) {
            let look_up = || look_up_new_request(services, reply.summary);
            match result.map(|request| (request, metrics.measure_stage("request_lookup", look_up)))
            {
                Ok((request, accepted @ (Admission::Undecided | Admission::Unsearched))) => {
                    submissions.push(Submission { request, reply, accepted });
                }
                Ok((_, admission)) => reply.send(admission),
                Err(error) => reply.send(Admission::Refused(SubmitError::Invalid(error))),
            }
        }
        if !submissions.is_empty() {
            services.driver.send(Input::Requests(submissions));
        }
        if !is_full {
            std::thread::sleep(GROUP_INTERVAL);
        }
    }
}

/// Looks for exactly this request in the batches that may hold it.
pub(crate) fn look_up_request(services: &Services, summary: RequestSummary) -> Admission {
    let RequestSummary { key, digest, expiry_ms } = summary;
    let is_same = |request: &Request| summary.is_for(request, services);
    match services.storage.find_request(key, expiry_ms.saturating_sub(MAX_EXPIRY_MS), is_same) {
        Ok(RequestLookup::Found { batch, request_index }) => {
            Admission::Saved { batch, request_index }
        }
        Ok(RequestLookup::Absent { height, timestamp_ms }) if timestamp_ms > expiry_ms => {
            Admission::Absent(AbsenceStatement { request_digest: digest, height, timestamp_ms })
        }
        Err(error) if services.finalized_head.borrow().timestamp_ms > expiry_ms => {
            Admission::Unknown(error)
        }
        // The replica deduplicates unexpired requests without the history.
        Err(_) => Admission::Unsearched,
        Ok(RequestLookup::Absent { .. }) => Admission::Undecided,
    }
}

/// Also detects a reused id. A conflict ends at the expiry, so that the client can learn for
/// certain whether its own contents executed.
fn look_up_new_request(services: &Services, summary: RequestSummary) -> Admission {
    let now_ms = get_unix_ms();
    if summary.expiry_ms < now_ms {
        return look_up_request(services, summary);
    }
    let since_ms = now_ms.saturating_sub(CONFLICT_WINDOW_MS);
    // The caller has registered a waiter, which hears of every batch after this head.
    let head = *services.finalized_head.borrow();
    if services.request_filter.read().is_absent(summary.key, since_ms, head) {
        return Admission::Undecided;
    }
    match services.storage.find_request(summary.key, since_ms, |_| true) {
        Ok(RequestLookup::Absent { .. }) => Admission::Undecided,
        Ok(RequestLookup::Found { batch, request_index })
            if summary.is_for(&batch.batch.requests[request_index].request, services) =>
        {
            Admission::Saved { batch, request_index }
        }
        Ok(RequestLookup::Found { .. }) => match look_up_request(services, summary) {
            Admission::Undecided => Admission::Conflict,
            decided => decided,
        },
        Err(_) => look_up_request(services, summary),
    }
}

fn verify_each(
    requests: Vec<SignedRequest>,
    committee: &Committee,
) -> Vec<Result<Verified<SignedRequest>, RequestError>> {
    match SignedRequest::verify_all(requests.clone(), committee) {
        Ok(verified) => verified.into_iter().map(Ok).collect(),
        Err(_) => requests.into_iter().map(|request| request.verify(committee)).collect(),
    }
}
