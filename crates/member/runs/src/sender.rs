//! Sends requests, and learns their results from the lane.
//!
//! Requests that share a key exclude each other unless the later one's `checked_height` covers the
//! earlier one. The sender raises a request's height only over links that share no key with it, so
//! it executes only while its plan is current, and signing it again is safe. The row guards in the lane
//! `keys` count as such links.

use std::collections::HashSet;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, MaybeDone, join_all, maybe_done};
use silverbrook_client::ClientError;
use silverbrook_types::limits::KEY_WINDOW_MS;
use silverbrook_types::{Call, KeyedRequest, ROW_GUARD_ANNOTATION, RequestId, SignedRequest};
use tokio::time::{Instant, sleep, timeout_at};

use crate::{Ledger, LedgerTime, Page, SavedCall};

/// How long a validator holds a poll of the lane.
const POLL_WAIT: Duration = Duration::from_secs(1);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Sending ends this long before the deadline, so that its error is known by then.
const SEND_MARGIN: Duration = Duration::from_millis(20);

/// `T` identifies a request to the caller.
pub(crate) struct Sender<'a, L, T> {
    ledger: &'a L,
    /// No request through this height excludes a pending one.
    checked: LedgerTime,
    /// Another command's request has outdated the plan, so no further request may start.
    pub has_conflict: bool,
    /// Whether a row guard may have one of the requests' keys.
    reads_row_guards: bool,
    /// The last id of a preempted request that the next one replaces.
    pub previous_id: Option<RequestId>,
    pending: Vec<PendingRequest<'a, T>>,
}

pub(crate) enum RequestEnd {
    /// With the result of each call, and the time since the request was first sent.
    Saved(Vec<SavedCall>, Duration),
    /// Another command's request was ordered first, so this one never executes. With its last id.
    Preempted(Option<RequestId>),
    Expired,
    /// With the cause.
    Unknown(String),
}

struct PendingRequest<'a, T> {
    tag: T,
    calls: Vec<Call>,
    /// Of each signature so far. At most one of them executes.
    ids: Vec<RequestId>,
    last_signature: Option<SignedRequest>,
    /// A row guard has one of its keys. It is not signed again, and ends once a validator refuses it.
    has_guard_conflict: bool,
    /// The timestamp of the last signature's `checked_height`.
    checked_ms: u64,
    expiry_ms: u64,
    start: Instant,
    deadline: Instant,
    sending: MaybeDone<LocalBoxFuture<'a, Result<(), ClientError>>>,
}

impl<'a, L: Ledger, T> Sender<'a, L, T> {
    /// The plan has seen the lane through `checked`.
    pub fn new(ledger: &'a L, checked: LedgerTime, reads_row_guards: bool) -> Self {
        Self {
            ledger,
            checked,
            has_conflict: false,
            reads_row_guards,
            previous_id: None,
            pending: Vec::new(),
        }
    }

    /// The request is sent while [`Self::wait_for_ends`] runs.
    pub fn start_request(
        &mut self,
        tag: T,
        calls: Vec<Call>,
        expiry_ms: u64,
        deadline: Instant,
    ) -> Result<SignedRequest, ClientError> {
        let mut request = PendingRequest {
            tag,
            calls,
            ids: Vec::from_iter(self.previous_id.take()),
            last_signature: None,
            has_guard_conflict: false,
            checked_ms: 0,
            expiry_ms,
            start: Instant::now(),
            deadline,
            sending: MaybeDone::Gone,
        };
        let signed = request.sign_and_send(self.ledger, self.checked)?;
        self.pending.push(request);
        Ok(signed)
    }

    /// Returns the requests that have ended, and nothing only if none is pending. `is_conflict`
    /// recognizes another command's request that outdates the plan.
    pub async fn wait_for_ends(
        &mut self,
        is_conflict: impl Fn(&KeyedRequest) -> bool,
    ) -> Vec<(T, RequestEnd)> {
        let mut ends = Vec::new();
        while ends.is_empty()
            && let Some(deadline) = self.pending.iter().map(|request| request.deadline).min()
        {
            let page = self.read_page(deadline).await;
            if let Err(cause) = page.and_then(|page| self.apply_page(page, &is_conflict, &mut ends))
            {
                let requests = self.pending.drain(..);
                ends.extend(
                    requests.map(|request| (request.tag, RequestEnd::Unknown(cause.clone()))),
                );
            }
            self.end_refused_requests(&mut ends).await;
        }
        ends
    }

    async fn end_refused_requests(&mut self, ends: &mut Vec<(T, RequestEnd)>) {
        let checks = self.pending.iter().map(async |request| match &request.last_signature {
            Some(signed) if request.has_guard_conflict => {
                self.ledger.confirm_exclusion(signed).await
            }
            _ => false,
        });
        let mut results = join_all(checks).await.into_iter();
        let refused = self.pending.extract_if(.., |_| results.next() == Some(true));
        ends.extend(refused.map(PendingRequest::into_preempted));
    }

    /// Sends the pending requests meanwhile.
    async fn read_page(&mut self, deadline: Instant) -> Result<Page<KeyedRequest>, String> {
        let mut last_error = None;
        let read = async {
            loop {
                match read_lanes(self.ledger, self.checked, self.reads_row_guards).await {
                    Ok(page) => return page,
                    Err(error) => last_error = Some(error),
                }
                sleep(RETRY_DELAY).await;
            }
        };
        let send = join_all(self.pending.iter_mut().map(|request| &mut request.sending));
        let page = tokio::select! {
            biased;
            page = send.then(|_| std::future::pending()) => page,
            page = timeout_at(deadline, read) => page,
        };
        page.map_err(|_| {
            let mut results = self.pending.iter().map(|request| &request.sending);
            let send_error = results.find_map(|result| match result {
                MaybeDone::Done(Err(error)) => Some(error.clone()),
                _ => None,
            });
            send_error
                .or(last_error)
                .map_or("no result in time".to_owned(), |error| error.to_string())
        })
    }

    fn apply_page(
        &mut self,
        page: Page<KeyedRequest>,
        is_conflict: impl Fn(&KeyedRequest) -> bool,
        ends: &mut Vec<(T, RequestEnd)>,
    ) -> Result<(), String> {
        if page.gap.is_some() {
            return Err(
                "the validators have pruned the heights that may hold the result".to_owned()
            );
        }
        for link in page.links {
            let time = LedgerTime { height: link.height, timestamp_ms: link.timestamp_ms };
            for saved in link.entries {
                match self.pending.iter().position(|request| request.ids.contains(&saved.id)) {
                    Some(index) => {
                        let request = self.pending.remove(index);
                        let calls = saved
                            .calls
                            .into_iter()
                            .map(|call| SavedCall::new(time, saved.id, call));
                        ends.push((
                            request.tag,
                            RequestEnd::Saved(calls.collect(), request.start.elapsed()),
                        ));
                    }
                    None if is_conflict(&saved) => {
                        self.has_conflict = true;
                        let keys: HashSet<_> =
                            saved.calls.iter().map(|call| Some(call.key)).collect();
                        let is_guard =
                            saved.calls.iter().all(|call| call.annotation == ROW_GUARD_ANNOTATION);
                        let excluded = self.pending.extract_if(.., |request| {
                            let has_key = request.calls.iter().any(|call| keys.contains(&call.key));
                            request.has_guard_conflict |= has_key && is_guard;
                            has_key && !is_guard
                        });
                        ends.extend(excluded.map(PendingRequest::into_preempted));
                    }
                    None => {}
                }
            }
        }
        self.checked = page.end;
        let expired =
            self.pending.extract_if(.., |request| request.expiry_ms < page.end.timestamp_ms);
        ends.extend(expired.map(|request| (request.tag, RequestEnd::Expired)));
        for request in &mut self.pending {
            if !request.has_guard_conflict
                && request.checked_ms + KEY_WINDOW_MS < page.end.timestamp_ms
            {
                request.sign_and_send(self.ledger, page.end).map_err(|error| error.to_string())?;
            }
        }
        Ok(())
    }
}

impl<'a, T> PendingRequest<'a, T> {
    fn into_preempted(self) -> (T, RequestEnd) {
        (self.tag, RequestEnd::Preempted(self.ids.last().copied()))
    }

    fn sign_and_send(
        &mut self,
        ledger: &'a impl Ledger,
        checked: LedgerTime,
    ) -> Result<SignedRequest, ClientError> {
        let signed = ledger.sign_calls(
            self.ids.last().copied(),
            self.calls.clone(),
            checked.height,
            self.expiry_ms,
        )?;
        self.ids.push(signed.request.key.id);
        (self.last_signature, self.checked_ms) = (Some(signed.clone()), checked.timestamp_ms);
        let timeout = (self.deadline - Instant::now()).saturating_sub(SEND_MARGIN);
        self.sending = maybe_done(ledger.send_request(signed.clone(), timeout).boxed_local());
        Ok(signed)
    }
}

/// The next page of the lane `rows`. With `reads_row_guards`, the row guards of its heights follow its links.
async fn read_lanes(
    ledger: &impl Ledger,
    checked: LedgerTime,
    reads_row_guards: bool,
) -> Result<Page<KeyedRequest>, ClientError> {
    let (mut page, mut after) =
        (ledger.read_lane(checked.height, POLL_WAIT).await?, checked.height);
    while reads_row_guards && after < page.end.height {
        let Page { mut links, end, gap, .. } = ledger.read_keys(after).await?;
        links.retain(|link| link.height <= page.end.height);
        for request in links.iter_mut().flat_map(|link| &mut link.entries) {
            request
                .calls
                .retain(|call| call.outcomes.is_empty() && call.annotation == ROW_GUARD_ANNOTATION);
        }
        page.links.append(&mut links);
        (page.gap, after) = (page.gap.or(gap), end.height);
    }
    Ok(page)
}
