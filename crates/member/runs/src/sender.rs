//! Sends requests, and learns their results from the lane.
//!
//! Requests that share a key exclude each other unless the later one's `checked_height` covers the
//! earlier one. The sender raises a request's height only over links that share no key with it, so
//! it executes only while its check is current, and signing it again is safe. Its pages have only the checked
//! payments of the lane `keys`, so there it first reads the uses of the request's key.
//!
//! A request ends only once the lane shows that none of its signatures can execute any more.

use std::collections::HashMap;
use std::time::Duration;

use futures_util::FutureExt;
use futures_util::future::{LocalBoxFuture, MaybeDone, join_all, maybe_done};
use silverbrook_client::{ClientError, UnpaidProof};
use silverbrook_submitter::is_missed_deadline;
use silverbrook_types::limits::KEY_WINDOW_MS;
use silverbrook_types::{
    Call, Height, KeyDigest, KeyedRequest, Lane, ROW_GUARD_ANNOTATION, RequestId, SignedRequest,
};
use tokio::time::{Instant, sleep, timeout, timeout_at};

use crate::ledger::{CheckedPage, read_checked_requests};
use crate::{Ledger, LedgerTime, SavedCall};

/// How long a validator holds a poll of the lane.
const POLL_WAIT: Duration = Duration::from_secs(1);
/// If the link is busy for longer, the next request is signed after the next result.
const UPLINK_WAIT: Duration = Duration::from_millis(300);
const RETRY_DELAY: Duration = Duration::from_millis(200);
/// Sending ends this long before the deadline, so that its error is known by then.
const SEND_MARGIN: Duration = Duration::from_millis(20);

/// `T` identifies a request to the caller.
pub(crate) struct Sender<'a, L, T> {
    ledger: &'a L,
    /// No request through this height excludes a pending one.
    checked: LedgerTime,
    /// Another writer has saved a checked payment or a reservation, so no further request of a run may start.
    pub has_conflict: bool,
    lane: Lane,
    /// The last id of a preempted request that the next one replaces.
    pub previous_id: Option<RequestId>,
    pending: Vec<PendingRequest<'a, T>>,
}

pub(crate) enum RequestEnd {
    /// With the result of each call, and the time since the request was first sent.
    Saved(Vec<SavedCall>, Duration),
    /// Another command's request was ordered first, and excludes this one. With its last id.
    Preempted(Option<RequestId>),
    Expired(UnpaidProof),
    /// With the cause.
    Unknown(String),
}

pub(crate) enum KeyUse {
    MissedDeadline(UnpaidProof),
    /// Also for pruned heights, which may have any use.
    Other,
}

struct PendingRequest<'a, T> {
    tag: T,
    calls: Vec<Call>,
    /// Of each signature so far. At most one of them executes.
    ids: Vec<RequestId>,
    /// The last signature's `checked_height`.
    checked: LedgerTime,
    expiry_ms: u64,
    start: Instant,
    deadline: Instant,
    sending: MaybeDone<LocalBoxFuture<'a, Result<(), ClientError>>>,
}

impl<'a, L: Ledger, T> Sender<'a, L, T> {
    /// The plan has seen the lane through `checked`.
    pub fn new(ledger: &'a L, lane: Lane, checked: LedgerTime) -> Self {
        Self { ledger, checked, has_conflict: false, lane, previous_id: None, pending: Vec::new() }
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
            checked: self.checked,
            expiry_ms,
            start: Instant::now(),
            deadline,
            sending: MaybeDone::Gone,
        };
        let signed = request.sign_and_send(self.ledger, self.lane, self.checked)?;
        self.pending.push(request);
        Ok(signed)
    }

    /// The sender has read the lane through this time.
    pub fn get_checked_time(&self) -> LedgerTime {
        self.checked
    }

    /// Sends the pending requests for a moment. Returns whether the link is free for another, which would
    /// otherwise expire while it waits.
    pub async fn poll_uplink(&mut self) -> bool {
        if self.pending.is_empty() {
            return true;
        }
        let send = join_all(self.pending.iter_mut().map(|request| &mut request.sending));
        tokio::select! {
            biased;
            is_free = send.then(|_| std::future::pending()) => is_free,
            result = timeout(UPLINK_WAIT, self.ledger.wait_for_uplink()) => result.is_ok(),
        }
    }

    /// Returns the requests that have ended, and nothing only if none is pending.
    pub async fn wait_for_ends(&mut self) -> Vec<(T, RequestEnd)> {
        let mut ends = Vec::new();
        while ends.is_empty()
            && let Some(deadline) = self.pending.iter().map(|request| request.deadline).min()
        {
            let page = self.read_page(deadline).await;
            if let Err(cause) =
                page.and_then(|(page, is_used)| self.apply_page(page, is_used, &mut ends))
            {
                let requests = self.pending.drain(..);
                ends.extend(
                    requests.map(|request| (request.tag, RequestEnd::Unknown(cause.clone()))),
                );
            }
        }
        ends
    }

    /// Sends the pending requests meanwhile. In the lane `keys`, which has one pending request, it also returns
    /// whether that request's key is used, if the page makes it stale or expired.
    async fn read_page(&mut self, deadline: Instant) -> Result<(CheckedPage, bool), String> {
        let mut last_error = None;
        let Self { ledger, lane, checked, .. } = *self;
        let keyed = self.pending.first().filter(|_| lane == Lane::Keys).and_then(|request| {
            let end_ms = request.expiry_ms.min(request.get_stale_ms());
            Some((request.calls.first()?.key?, request.checked.height, end_ms))
        });
        let read_once = async || {
            let page = read_next_page(ledger, lane, checked).await?;
            let end = page.rows.end;
            let is_used = match keyed.filter(|&(.., end_ms)| end_ms < end.timestamp_ms) {
                Some((key, after, _)) => {
                    find_key_use(ledger, key, after, end.height).await?.is_some()
                }
                None => false,
            };
            Ok((page, is_used))
        };
        let read = async {
            loop {
                match read_once().await {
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
        CheckedPage { rows: page, keys_gap, .. }: CheckedPage,
        is_key_used: bool,
        ends: &mut Vec<(T, RequestEnd)>,
    ) -> Result<(), String> {
        if page.gap.or(keys_gap).is_some() {
            return Err(
                "the validators have pruned the heights that may hold the result".to_owned()
            );
        }
        for link in page.links {
            let time = LedgerTime::from(&link);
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
                    None => {
                        self.has_conflict = true;
                        let excluded = self.pending.extract_if(.., |it| it.is_excluded_by(&saved));
                        ends.extend(excluded.map(PendingRequest::into_preempted));
                    }
                }
            }
        }
        self.checked = page.end;
        if is_key_used {
            ends.extend(self.pending.drain(..).map(PendingRequest::into_preempted));
        }
        for request in std::mem::take(&mut self.pending) {
            match UnpaidProof::from_expiry(
                page.end.height,
                page.end.timestamp_ms,
                request.expiry_ms,
            ) {
                Some(proof) => ends.push((request.tag, RequestEnd::Expired(proof))),
                None => self.pending.push(request),
            }
        }
        for request in &mut self.pending {
            if request.get_stale_ms() < page.end.timestamp_ms {
                request
                    .sign_and_send(self.ledger, self.lane, page.end)
                    .map_err(|error| error.to_string())?;
            }
        }
        Ok(())
    }
}

impl<'a, T> PendingRequest<'a, T> {
    /// Validators may refuse the last signature after a batch with a later timestamp. They may also still order it.
    fn get_stale_ms(&self) -> u64 {
        self.checked.timestamp_ms + KEY_WINDOW_MS
    }

    /// A shared key is a conflict, unless it is a row guard of both.
    fn is_excluded_by(&self, saved: &KeyedRequest) -> bool {
        let is_guard = |annotation: &[u8]| annotation == ROW_GUARD_ANNOTATION;
        let keys: HashMap<_, _> =
            saved.calls.iter().map(|call| (Some(call.key), is_guard(&call.annotation))).collect();
        let mut calls = self.calls.iter();
        calls.any(|call| keys.get(&call.key).is_some_and(|&it| !(it && is_guard(&call.annotation))))
    }

    fn into_preempted(self) -> (T, RequestEnd) {
        (self.tag, RequestEnd::Preempted(self.ids.last().copied()))
    }

    fn sign_and_send(
        &mut self,
        ledger: &'a impl Ledger,
        lane: Lane,
        checked: LedgerTime,
    ) -> Result<SignedRequest, ClientError> {
        let signed = ledger.sign_calls(
            self.ids.last().copied(),
            self.calls.clone(),
            lane,
            checked.height,
            self.expiry_ms,
        )?;
        self.ids.push(signed.request.key.id);
        self.checked = checked;
        let timeout = (self.deadline - Instant::now()).saturating_sub(SEND_MARGIN);
        self.sending = maybe_done(ledger.send_request(signed.clone(), timeout).boxed_local());
        Ok(signed)
    }
}

/// The first use of `key` in the lane `keys` above `after` and through `last`.
pub(crate) async fn find_key_use(
    ledger: &impl Ledger,
    key: KeyDigest,
    mut after: Height,
    last: Height,
) -> Result<Option<KeyUse>, ClientError> {
    while after < last {
        let page = ledger.read_lane(Lane::Keys, after, Duration::ZERO).await?;
        if page.gap.is_some() {
            return Ok(Some(KeyUse::Other));
        }
        for link in page.links.iter().filter(|link| link.height <= last) {
            let mut calls = link.entries.iter().flat_map(|request| &request.calls);
            if let Some(call) = calls.find(|call| call.key == key) {
                return Ok(Some(match is_missed_deadline(call.content_digest) {
                    true => KeyUse::MissedDeadline(UnpaidProof::from_missed_deadline(link.height)),
                    false => KeyUse::Other,
                }));
            }
        }
        after = page.end.height;
    }
    Ok(None)
}

/// Waits up to [`POLL_WAIT`] for a link that may hold a request of `lane`.
async fn read_next_page(
    ledger: &impl Ledger,
    lane: Lane,
    checked: LedgerTime,
) -> Result<CheckedPage, ClientError> {
    let mut wait = POLL_WAIT;
    if lane == Lane::Keys && ledger.find_rules_1_end().is_none() {
        ledger.read_lane(Lane::Keys, checked.height, std::mem::take(&mut wait)).await?;
    }
    read_checked_requests(ledger, checked.height, wait).await
}
