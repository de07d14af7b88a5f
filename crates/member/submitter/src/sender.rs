//! Packs pending calls into requests, and signs them again until each is resolved.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use futures_util::future::join_all;
use silverbrook_client::{
    Completion, GroupReceiver, MAX_REQUESTS_IN_FLIGHT, SavedOperations, UnpaidProof,
    get_unix_time_ms,
};
use silverbrook_types::limits::{KEY_WINDOW_MS, MAX_EXPIRY_MS, MAX_REQUEST_CALLS};
use silverbrook_types::{Amount, Call, KeyDigest, Lane, Operation, RequestId};
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{Instant, interval_at, sleep, sleep_until, timeout};

use crate::budget::{BUDGET_GUARD_COUNT, BudgetGuard, GuardSlot, send_budget_groups};
use crate::cache::LaneCursor;
use crate::discarded_calls::RepeatCheck;
use crate::{
    Annotation, Budget, CallRecord, PendingCall, Resolution, Result, State, Submission,
    UnsentReason, sum_amounts,
};

/// Least time before a request is replaced without a proof that it cannot be ordered.
const MIN_SIGNING_INTERVAL: Duration = Duration::from_millis(1_500);
/// How long the HTTP call of a saved request may continue. Cancelling it resets its stream.
const RECEIPT_GRACE_PERIOD: Duration = Duration::from_millis(200);
/// A request is no longer sent this long after one of its calls has lost its permission.
const PERMISSION_CHECK_INTERVAL: Duration = Duration::from_millis(500);
/// The other calls of a request wait this long for the retired accounts to be opened.
const MAX_SKIP_DURATION: Duration = Duration::from_secs(20);

pub(crate) type Queue = mpsc::UnboundedReceiver<PendingCall>;

/// Frees a group's part of the send window, and its keys if it is cancelled.
struct GroupRelease<'a> {
    state: &'a State,
    calls: &'a [PendingCall],
}

impl Drop for GroupRelease<'_> {
    fn drop(&mut self) {
        let mut is_saved = false;
        for call in self.calls {
            is_saved |= matches!(call.get_resolution(), Some(Resolution::Saved(_)));
            if !call.is_resolved() {
                self.state.pending.lock().remove(&call.submission().key);
            }
        }
        self.state.window.record_completed(self.calls.iter().map(|it| it.submission()), is_saved);
    }
}

/// The send window bounds `calls` and the queues that it feeds.
pub(crate) async fn send_calls(state: Arc<State>, mut calls: Queue) -> Result<()> {
    let mut queues = HashMap::new();
    let mut tasks = JoinSet::new();
    while let Some(call) = calls.recv().await {
        // The lane resolves a refusal, later than a receipt does a payment, so they share no request.
        let budget = get_budget(&call);
        let urgency = call.submission().find_urgency_class().filter(|_| budget.is_none());
        let class = (budget, call.submission().is_refusal(), urgency);
        let queue = queues.entry(class).or_insert_with(|| {
            let (queue, receiver) = mpsc::unbounded_channel();
            match budget {
                Some(budget) => tasks.spawn(state.clone().run_task(send_budget_groups(
                    state.clone(),
                    budget,
                    receiver,
                ))),
                None => tasks.spawn(send_groups(state.clone(), receiver)),
            };
            queue
        });
        _ = queue.send(call);
    }
    Ok(())
}

/// Returns once every call is resolved. Appends the id of each request to `request_ids`.
pub(crate) async fn send_group(
    state: &State,
    calls: Vec<PendingCall>,
    slot: Option<&GuardSlot>,
    request_ids: &mut Vec<RequestId>,
) -> Result<()> {
    let _release = GroupRelease { state, calls: &calls };
    let mut unresolved = calls.clone();
    while !unresolved.is_empty() {
        send_request(state, &unresolved, slot, request_ids).await?;
        unresolved.retain(|call| !call.is_resolved());
    }
    Ok(())
}

async fn send_groups(state: Arc<State>, queue: Queue) {
    let mut groups = GroupReceiver::new(queue, &state.client, None);
    let mut requests = JoinSet::new();
    loop {
        while requests.try_join_next().is_some() {}
        if requests.len() == MAX_REQUESTS_IN_FLIGHT {
            requests.join_next().await;
        }
        let Some(calls) = groups.receive_group(requests.len()).await else { return };
        let sending = store_and_send_group(state.clone(), calls, None);
        requests.spawn(state.clone().run_task(async { sending.await.map(drop) }));
    }
}

/// The write has no fsync, and sending does not wait for it: the ledger prevents a second payment,
/// and the stored calls only improve look-ups after a restart. Returns the number of signed requests.
pub(crate) async fn store_and_send_group(
    state: Arc<State>,
    calls: Vec<PendingCall>,
    slot: Option<&GuardSlot>,
) -> Result<usize> {
    let (stored_calls, mut request_ids) = (calls.clone(), Vec::new());
    let write = state.run_blocking(move |state| state.store_calls(&stored_calls));
    tokio::try_join!(write, send_group(&state, calls, slot, &mut request_ids))?;
    Ok(request_ids.len())
}

/// Signs the calls that may still execute, and waits until that request is saved or obsolete.
async fn send_request(
    state: &State,
    calls: &[PendingCall],
    slot: Option<&GuardSlot>,
    request_ids: &mut Vec<RequestId>,
) -> Result<()> {
    // A request with an expiry from a wrong clock could be ordered long after its caller gave up.
    state.quorum.wait_for_correct_clock(state.config.expiry).await;
    let mut views = state.view.subscribe();
    let view = views.wait_for(|view| view.is_caught_up).await.map(|view| *view);
    let checked = view.expect("`state` holds the sender").cursor;
    // A restart may have retired account numbers since the call was accepted.
    if calls.iter().any(|call| call.as_ref().contains(&Operation::OpenAccount))
        && let Err(error) =
            state.client.skip_retired_accounts(&state.signer, MAX_SKIP_DURATION).await
    {
        tracing::warn!(%error, "the new account may get a retired number");
    }
    // A call that is still unresolved after `checked` was read has an unused key at that height.
    let (unresolved, budget) = (calls, calls.first().and_then(get_budget));
    let spent = state.read_spent_amount(budget)?;
    let (missed, payable): (Vec<_>, Vec<_>) = (select_calls(state, calls, (checked, spent))
        .await?)
        .into_iter()
        .partition(|call| state.has_missed_deadline(call.submission(), checked));
    // Only the lane resolves a missed deadline, so its record shares no request with a payment.
    let is_miss = payable.is_empty();
    let (calls, budget) = if is_miss { (&missed, None) } else { (&payable, budget) };
    // This expiry may have passed. The request then makes an idle ledger certify a later time.
    let Some(expiry_ms) =
        calls.iter().map(|call| state.select_expiry_ms(call.accepted(), checked)).min()
    else {
        if unresolved
            .iter()
            .any(|it| !it.is_resolved() && state.needs_later_time(it.accepted(), checked))
        {
            state.advance_ledger_time(checked).await;
        }
        return Ok(());
    };
    state.wait_for_recent_check().await;
    let guard = budget.map(|budget| state.select_budget_guard((budget, spent), calls, slot));
    let guard_calls = guard.as_ref().map(BudgetGuard::create_calls).unwrap_or_default();
    let submissions = calls.iter().map(PendingCall::submission);
    let contents: Vec<_> = match is_miss {
        true => submissions.flat_map(Submission::create_missed_deadline_calls).collect(),
        false => {
            submissions.flat_map(Submission::create_calls).chain(guard_calls.clone()).collect()
        }
    };
    let signed = state.signer.sign_successor(
        request_ids.last().copied(),
        contents,
        Lane::Keys,
        checked.height,
        expiry_ms,
    );
    // It fails the submitter if a restart has discarded a verified height.
    state.check_history()?;
    let signed = signed?;
    request_ids.push(signed.request.key.id);
    let timeline_change = state.wait_for_other_timeline(signed.request.get_timeline_id());
    let guards = calls.iter().map(|call| &call.submission().extension.guard);
    let row_keys: HashSet<_> = guards.flat_map(|guard| &guard.row_keys).copied().collect();
    let row_conflict = wait_for_row_conflict(state, row_keys, checked);

    let mut sending = std::pin::pin!(async {
        match state.client.submit_request(signed, 2 * state.config.expiry).await {
            Completion::Saved(saved) => {
                let is_placeholder = is_miss || calls[0].submission().is_refusal();
                if !is_placeholder {
                    state.checkpoints.request_checkpoint();
                    resolve_from_receipt(calls, &saved);
                }
                if is_placeholder || budget.is_some() {
                    _ = views.wait_for(|view| view.cursor.height >= saved.height()).await;
                }
            }
            Completion::Expired => _ = timeout(MIN_SIGNING_INTERVAL, views.changed()).await,
            Completion::Unknown { request, cause } => {
                tracing::warn!(id = %request.signed.request.key.id, cause, "a request is still unresolved");
                sleep(MIN_SIGNING_INTERVAL).await;
            }
        }
    });
    tokio::select! {
        () = &mut sending => return Ok(()),
        result = wait_until_obsolete(state, calls, &guard_calls, checked, expiry_ms) => result?,
        Some(()) = row_conflict => {}
        () = timeline_change => {}
    }
    if calls.iter().all(PendingCall::is_resolved) {
        _ = timeout(RECEIPT_GRACE_PERIOD, sending).await;
    } else if let Some(guard) = guard
        && is_any_key_used(state, guard_calls.iter().filter_map(|call| call.key), checked)?
        && !calls.iter().any(PendingCall::is_resolved)
    {
        state.handle_guard_conflict(guard, calls).await?;
    }
    Ok(())
}

/// Returns the calls to sign under the height of `checked`, and resolves those that can never be.
///
/// A limit refuses a call only on the ledger's sum. A call that only the other selected calls exclude
/// waits for their result.
async fn select_calls(
    state: &State,
    calls: &[PendingCall],
    (checked, spent): (LaneCursor, Amount),
) -> Result<Vec<PendingCall>> {
    let row_conflicts = find_row_conflicts(state, calls, checked).await;
    let guard_count = calls.first().and_then(get_budget).map_or(0, |_| BUDGET_GUARD_COUNT);
    // Each key takes one call of the request. Two spellings of one key cannot share it.
    let mut keys = HashSet::new();
    let (mut selected, mut resolutions, mut planned) = (Vec::new(), Vec::new(), spent.0);
    let max_expiry_ms = state.client.get_timestamp_ms().max(checked.timestamp_ms) + MAX_EXPIRY_MS;
    for (call, has_row_conflict) in
        calls.iter().zip(row_conflicts).filter(|(call, _)| !call.is_resolved())
    {
        let total = planned.saturating_add(sum_amounts(call.as_ref()).0);
        let submission = call.submission();
        let is_missed = state.has_missed_deadline(submission, checked);
        let outdated = Resolution::Expired(UnpaidProof::from_conflict(checked.height));
        let repeat = state.check_repeat(submission, checked.height).await?;
        let refusal = match repeat {
            RepeatCheck::Refused(reason) if !is_missed => Some(Resolution::Unsent(reason)),
            _ => None,
        };
        let resolution = (state.find_unsent_resolution(call.accepted(), checked, spent)?)
            .or(refusal)
            .or((has_row_conflict == Some(true) && !is_missed).then_some(outdated));
        let expiry_ms = state.select_expiry_ms(call.accepted(), checked);
        let guard_calls = submission.extension.guard.create_calls(submission.key);
        let call_keys =
            (submission.iterate_keys().chain(guard_calls.iter().filter_map(|call| call.key)))
                .chain(submission.is_refusal().then(|| submission.compute_refusal_digest()));
        if matches!(resolution, None | Some(Resolution::Unsent(UnsentReason::DailyLimit { .. })))
            && !(state.is_permitted(submission)
                && state.signer.check_rules(&submission.call).is_ok())
        {
            // An earlier request may still execute it. A retry is admitted under the new permissions, or
            // under the rules to which a restart has returned.
            resolutions.push((call, None));
        } else if resolution.is_some() {
            resolutions.push((call, resolution));
        } else if !(checked.timestamp_ms..=max_expiry_ms).contains(&expiry_ms) {
            // This or an earlier attempt has a later expiry than can be signed now, usually from a
            // wrong clock. A validator may still hold its request, so the result is unknown.
            resolutions.push((call, None));
        } else if (is_missed
            || has_row_conflict.is_some()
                && repeat == RepeatCheck::Allowed
                && !state.needs_later_time(call.accepted(), checked)
                && submission.limit.is_none_or(|(_, limit)| total <= limit.0))
            && guard_count + keys.len() + call_keys.clone().count() <= MAX_REQUEST_CALLS
            && call_keys.clone().all(|key| !keys.contains(&key))
        {
            keys.extend(call_keys);
            planned = if is_missed { planned } else { total };
            selected.push(call.clone());
        }
    }
    if !resolutions.is_empty() {
        resolve_unsent_calls(state, resolutions, checked).await?;
    }
    Ok(selected)
}

/// For each call, whether the lane `rows` has outdated its guard. `None` if the lane cannot be read.
async fn find_row_conflicts(
    state: &State,
    calls: &[PendingCall],
    checked: LaneCursor,
) -> Vec<Option<bool>> {
    let guards = calls.iter().map(|call| &call.submission().extension.guard);
    if guards.clone().all(|guard| guard.row_keys.is_empty()) {
        return vec![Some(false); calls.len()];
    }
    let results = join_all(guards.map(|guard| state.has_row_conflict(guard, checked.height))).await;
    if let Some(Err(error)) = results.iter().find(|result| result.is_err()) {
        tracing::warn!(%error, "cannot read the member's rows from the ledger");
        sleep(MIN_SIGNING_INTERVAL).await;
    }
    results.into_iter().map(|result| result.ok()).collect()
}

/// Completes once the cache has reached a call of the lane `rows` with one of `row_keys`. `None` if the
/// lane cannot be read.
async fn wait_for_row_conflict(
    state: &State,
    row_keys: HashSet<KeyDigest>,
    checked: LaneCursor,
) -> Option<()> {
    let height = state.find_row_key(row_keys, checked.height, None).await.ok()??;
    state.wait_for_height(height).await;
    Some(())
}

/// A restart resumes a stored call that may still execute, so only the others stay stored: an expired
/// one, for look-ups, and one that was in flight in pruned history, so that it stays refused. An
/// abandoned call, whose resolution is `None`, leaves an entry with its expiry.
async fn resolve_unsent_calls(
    state: &State,
    resolutions: Vec<(&PendingCall, Option<Resolution>)>,
    checked: LaneCursor,
) -> Result<()> {
    let (stored, deleted): (Vec<_>, Vec<_>) =
        resolutions.iter().map(|&(call, _)| call).partition(|call| {
            checked.timestamp_ms > call.accepted().expiry_ms
                || state.get_gap_end_ms() > Some(call.accepted().accepted_ms)
        });
    join_all(stored.into_iter().map(|call| state.checkpoints.store_call(call))).await;
    let deleted_keys: Vec<_> = deleted.iter().map(|call| call.submission().key).collect();
    let _exclusion = state.store_lock.write();
    state.cache.remove_accepted_calls(&deleted_keys)?;
    for (call, resolution) in resolutions {
        if resolution.is_none() {
            let abandoned = call.accepted().to_abandoned(get_unix_time_ms());
            state.cache.write_accepted_calls(std::iter::once(&abandoned))?;
        }
        state.pending.lock().remove(&call.submission().key);
        call.set_resolution(resolution);
    }
    Ok(())
}

/// Completes once the lane shows that a request under `checked` is saved or cannot be ordered, or
/// suggests that `checked` has left the validators' key window. Also once a call is not permitted, and once
/// one call's deadline has ended the request by the local clock while another call has time left.
async fn wait_until_obsolete(
    state: &State,
    calls: &[PendingCall],
    guard_calls: &[Call],
    checked: LaneCursor,
    expiry_ms: u64,
) -> Result<()> {
    let replace_at = Instant::now() + MIN_SIGNING_INTERVAL;
    let guard_keys = guard_calls.iter().filter_map(|call| call.key);
    // The follower resolves no call for these keys.
    let aliases = calls.iter().filter_map(|call| call.submission().extension.alias);
    let call_guards =
        calls.iter().flat_map(|call| call.submission().extension.guard.iterate_keys());
    let other_keys: Vec<_> = aliases.chain(call_guards).chain(guard_keys).collect();
    let mut permission_checks =
        interval_at(Instant::now() + PERMISSION_CHECK_INTERVAL, PERMISSION_CHECK_INTERVAL);
    let has_later_call = calls.iter().any(|call| call.accepted().expiry_ms > expiry_ms)
        && calls
            .iter()
            .any(|it| state.find_deadline_timestamp_ms(it.submission()) == Some(expiry_ms));
    let lifetime_ms = (expiry_ms + 1).saturating_sub(state.client.get_timestamp_ms());
    let expires_at = Instant::now() + Duration::from_millis(lifetime_ms);
    let mut views = state.view.subscribe();
    loop {
        let cursor = views.borrow_and_update().cursor;
        let mut has_conflict = is_any_key_used(state, other_keys.iter().copied(), checked)?;
        for call in calls {
            let refusal = state.find_refusal_above(call.submission(), checked.height)?;
            has_conflict |= refusal.is_some_and(|refusal| refusal.height <= cursor.height);
        }
        if has_conflict
            || cursor.timestamp_ms > expiry_ms
            || calls.iter().any(PendingCall::is_resolved)
        {
            return Ok(());
        }
        let may_be_stale = cursor.timestamp_ms > checked.timestamp_ms + KEY_WINDOW_MS;
        tokio::select! {
            _ = views.changed() => {}
            () = sleep_until(replace_at), if may_be_stale => return Ok(()),
            () = sleep_until(expires_at), if has_later_call => return Ok(()),
            _ = permission_checks.tick() => {
                if !calls.iter().all(|call| state.is_permitted(call.submission())) {
                    return Ok(());
                }
            }
        }
    }
}

/// Whether the published view has a use of one of `keys` above `checked`.
fn is_any_key_used(
    state: &State,
    keys: impl Iterator<Item = KeyDigest>,
    checked: LaneCursor,
) -> Result<bool> {
    let view_height = state.view.borrow().cursor.height;
    for key in keys {
        let height = state.cache.read_record(key)?.map(|record| record.height);
        if Some(checked.height) < height && height <= Some(view_height) {
            return Ok(true);
        }
    }
    Ok(false)
}

fn resolve_from_receipt(calls: &[PendingCall], saved: &SavedOperations) {
    let mut start = 0;
    for call in calls {
        let (submission, end) = (call.submission(), start + call.as_ref().len());
        call.set_resolution(Resolution::Saved(Arc::new(CallRecord {
            height: saved.height(),
            timestamp_ms: saved.receipt().header().timestamp_ms,
            request_id: saved.receipt().request().key.id,
            first_index: saved.first_index() + start as u32,
            content_digest: submission.content_digest,
            outcomes: saved.outcomes()[start..end].to_vec(),
            annotation: Annotation::decode(&submission.call.annotation),
        })));
        start = end;
    }
}

fn get_budget(call: &PendingCall) -> Option<Budget> {
    call.submission().limit.map(|(budget, _)| budget)
}
