//! Takes a submitted request to the replica: checks its signature, then whether history already
//! decides it. It runs on its own thread, so that a flood of requests takes no time from voting.

mod overload;
mod saved_ids;

use std::sync::Arc;
use std::time::Duration;

use crossbeam_channel::Receiver;
use parking_lot::RwLock;
use silverbrook_replica::SubmitError;
use silverbrook_storage::{Backlog, RequestLookup, Storage, StorageError};
use silverbrook_types::limits::{MAX_CLOCK_DRIFT_MS, MAX_EXPIRY_MS};
use silverbrook_types::{
    AbsenceStatement, Height, Request, RequestError, RequestKey, SignedRequest,
};
use tokio::sync::watch;

use self::overload::AcceptedRequests;
pub(crate) use self::overload::OverloadedMembers;
pub(crate) use self::saved_ids::{StoredRequestIds, refill_request_filter};
use self::saved_ids::{are_ids_bound, compute_search_start_ms};
use crate::clock::get_timestamp_ms;
use crate::driver_handle::{DriverHandle, Input};
use crate::finalized::FinalizedHead;
use crate::identity::Identity;
use crate::metrics::Metrics;
use crate::request_filter::RequestFilter;
use crate::submission::{Admission, Reply, RequestSummary, Submission};
use crate::supervisor::Supervisor;

/// A pause after each group, so that under load signatures are checked together at half the cost.
const GROUP_INTERVAL: Duration = Duration::from_millis(2);
const MAX_GROUP_REQUESTS: usize = 256;
/// A reused id gets a conflict for this long. Under rules version 1 that takes a search, which the
/// bound keeps within the index files that are in the page cache.
pub(crate) const CONFLICT_WINDOW_MS: u64 = 600_000;

impl RequestSummary {
    fn is_for(self, request: &Request, handles: &Handles) -> bool {
        request.get_signing_digest(handles.identity.epochs.genesis_root()) == self.digest
    }
}

pub(crate) struct Handles {
    pub identity: Arc<Identity>,
    pub supervisor: Supervisor,
    pub metrics: Arc<Metrics>,
    pub storage: Storage,
    pub driver: DriverHandle,
    pub request_filter: Arc<RwLock<RequestFilter>>,
    pub finalized_head: watch::Receiver<FinalizedHead>,
}

pub(crate) fn create_request_filter(head: FinalizedHead) -> RequestFilter {
    RequestFilter::new(head, CONFLICT_WINDOW_MS + MAX_CLOCK_DRIFT_MS)
}

pub(crate) fn run_admission(handles: &Handles, queue: &Receiver<(SignedRequest, Reply)>) {
    let genesis_members = handles.identity.epochs.get_epoch_at(Height(0)).members.clone();
    let (overloaded, mut accepted) = (OverloadedMembers::default(), AcceptedRequests::default());
    while let Some(first) = handles.supervisor.receive(queue) {
        let group = std::iter::once(first).chain(queue.try_iter()).take(MAX_GROUP_REQUESTS);
        let group: Vec<_> = group.collect();
        let is_full = group.len() == MAX_GROUP_REQUESTS;
        let (mut requests, mut replies) = (Vec::new(), Vec::new());
        accepted.update_requests(&overloaded, |key, expiry_ms| {
            !is_probably_ended(handles, key, expiry_ms)
        });
        for (request, reply) in group {
            let RequestSummary { key, expiry_ms, .. } = reply.summary;
            match overloaded.find_retry_after_ms(key.member) {
                // A request that the replica or history may decide keeps its result.
                Some(retry_after_ms)
                    if !accepted.may_contain(key, expiry_ms)
                        && is_certainly_new(handles, reply.summary) =>
                {
                    reply.send(Admission::Refused(SubmitError::Overloaded { retry_after_ms }));
                }
                _ => {
                    requests.push(request);
                    replies.push(reply);
                }
            }
        }
        let (metrics, members) = (&handles.metrics, &handles.identity.epochs.get_latest().members);
        let results = metrics
            .measure_stage("request_signatures", || SignedRequest::verify_each(requests, members));
        let mut submissions = Vec::new();
        for (result, reply) in results.into_iter().zip(replies) {
            let look_up = || look_up_new_request(handles, reply.summary);
            let result = result.and_then(|request| {
                members.check_key_is_confirmed(request.request.key.member).map(|()| request)
            });
            match result.map(|request| (request, metrics.measure_stage("request_lookup", look_up)))
            {
                Ok((request, accepted @ (Admission::Undecided | Admission::Unsearched))) => {
                    let overloaded = overloaded.clone();
                    submissions.push(Submission { request, reply, accepted, overloaded });
                }
                Ok((_, admission)) => reply.send(admission),
                Err(error @ RequestError::Signature(member))
                    if member.as_usize() >= genesis_members.member_count()
                        || !members.has_same_key(&genesis_members, member) =>
                {
                    let admission = look_up_retired_request(handles, reply.summary, error);
                    reply.send(admission);
                }
                Err(
                    error @ (RequestError::WrongTimeline
                    | RequestError::UnconfirmedKey(_)
                    | RequestError::IdExpiry { .. }
                    | RequestError::Rules(_)),
                ) => {
                    let admission = look_up_retired_request(handles, reply.summary, error);
                    reply.send(admission);
                }
                Err(error) => reply.send(Admission::Refused(SubmitError::Invalid(error))),
            }
        }
        if !submissions.is_empty() {
            handles.driver.send(Input::Requests(members.clone(), submissions));
        }
        if !is_full {
            std::thread::sleep(GROUP_INTERVAL);
        }
    }
}

/// Looks for exactly this request in the batches that may hold it.
pub(crate) fn look_up_request(handles: &Handles, summary: RequestSummary) -> Admission {
    let RequestSummary { key, digest, expiry_ms } = summary;
    let since_ms = expiry_ms.saturating_sub(MAX_EXPIRY_MS);
    let is_same = |request: &Request| summary.is_for(request, handles);
    match handles.storage.find_request_with(key, since_ms, is_same, Backlog::Refuse) {
        Ok(RequestLookup::Found { batch, request_index }) => {
            Admission::Saved { batch, request_index }
        }
        Ok(RequestLookup::Absent { height, timestamp_ms }) if timestamp_ms > expiry_ms => {
            Admission::Absent(AbsenceStatement { request_digest: digest, height, timestamp_ms })
        }
        Err(error) if handles.finalized_head.borrow().timestamp_ms > expiry_ms => {
            Admission::Unknown(error)
        }
        // The replica deduplicates unexpired requests without the history.
        Err(_) => Admission::Unsearched,
        Ok(RequestLookup::Absent { .. }) => Admission::Undecided,
    }
}

/// A request that only an earlier epoch accepted is refused with `error`, but it may have been
/// saved before, and must not stay unknown for ever.
pub(crate) fn look_up_retired_request(
    handles: &Handles,
    summary: RequestSummary,
    error: RequestError,
) -> Admission {
    let seal_height = handles.identity.epochs.get_latest().committee.start_header().height;
    let has_reached_seal = handles.storage.get_finalized_height() >= seal_height;
    match look_up_request(handles, summary) {
        admission if summary.expiry_ms < get_timestamp_ms(&handles.identity.epochs) => admission,
        Admission::Undecided if has_reached_seal => Admission::Refused(SubmitError::Invalid(error)),
        // A height that this validator lacks may hold the request.
        Admission::Undecided | Admission::Unsearched => Admission::Refused(SubmitError::NotReady),
        admission => admission,
    }
}

/// Whether the request is unexpired, and the filter shows that no finalized batch has its id.
fn is_certainly_new(handles: &Handles, summary: RequestSummary) -> bool {
    let now_ms = get_timestamp_ms(&handles.identity.epochs);
    let since_ms = compute_search_start_ms(&handles.identity.epochs, now_ms);
    summary.expiry_ms >= now_ms && handles.request_filter.read().is_absent(summary.key, since_ms)
}

/// Whether the request is expired, or the filter has its id.
fn is_probably_ended(handles: &Handles, key: RequestKey, expiry_ms: u64) -> bool {
    expiry_ms < get_timestamp_ms(&handles.identity.epochs)
        || handles.request_filter.read().may_contain(key)
}

/// Also detects a reused id. A conflict ends at the expiry, so that the client can learn for
/// certain whether its own contents executed.
pub(crate) fn look_up_new_request(handles: &Handles, summary: RequestSummary) -> Admission {
    // The caller has registered a waiter, which hears of every batch that the filter has yet to get.
    if is_certainly_new(handles, summary) {
        return Admission::Undecided;
    }
    let now_ms = get_timestamp_ms(&handles.identity.epochs);
    if summary.expiry_ms < now_ms {
        return look_up_request(handles, summary);
    }
    let since_ms = compute_search_start_ms(&handles.identity.epochs, now_ms);
    match handles.storage.find_request_with(summary.key, since_ms, |_| true, Backlog::Refuse) {
        Ok(RequestLookup::Absent { .. }) => Admission::Undecided,
        Ok(RequestLookup::Found { batch, request_index })
            if summary.is_for(&batch.batch.requests[request_index].request, handles) =>
        {
            Admission::Saved { batch, request_index }
        }
        Ok(RequestLookup::Found { .. }) => match look_up_request(handles, summary) {
            Admission::Undecided | Admission::Unsearched => Admission::Conflict,
            decided => decided,
        },
        Err(_) if are_ids_bound(&handles.identity.epochs, now_ms) => {
            look_up_request(handles, summary)
        }
        Err(error) => {
            // A gap may be on every validator, so it stops only a request that is probably in it.
            // The leader checks the others.
            let is_forwarded =
                matches!(error, StorageError::Missing { .. } | StorageError::Pruned { .. })
                    && !handles.request_filter.read().may_contain(summary.key);
            match look_up_request(handles, summary) {
                Admission::Undecided | Admission::Unsearched if !is_forwarded => {
                    Admission::Withheld
                }
                admission => admission,
            }
        }
    }
}
