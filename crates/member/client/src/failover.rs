//! Runs one idempotent call against validators until a response verifies: it honours retry delays,
//! replaces a validator that fails or is unresponsive, and hedges against one that is slow.

use std::collections::BTreeSet;
use std::pin::Pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::Duration;

use futures_util::future::OptionFuture;
use parking_lot::Mutex;
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_hedging::{
    FAN_OUT, OmissionDetector, SILENCE_GRACE_PERIOD, compute_hedge_interval,
};
use silverbrook_types::ValidatorIndex;
use tokio::time::{Instant, sleep, sleep_until, timeout, timeout_at};

use crate::backlog::BacklogEntry;
use crate::downloads::{
    COMPARISON_INTERVAL, Download, MAX_DOWNLOAD_TIME, compare_downloads, compute_download_time,
};
use crate::failures::Failures;
use crate::liveness::MAX_SILENCE;
use crate::routing::Fault;
use crate::transport::{MAX_SMALL_BODY_BYTES, UploadProgress};
use crate::{CallError, Client, ClientError, get_unix_time_ms};

const MAX_CONCURRENT_ATTEMPTS: usize = FAN_OUT + 1;
/// The calls of a client that hedge at once. More would take the CPU that it needs for the responses.
pub(crate) const MAX_HEDGING_CALLS: usize = 2_048;
/// A longer timeout could overflow an `Instant`.
const MAX_TIMEOUT: Duration = Duration::from_hours(24 * 365);
const MIN_RETRY_DELAY: Duration = Duration::from_millis(50);
const MAX_RETRY_DELAY: Duration = Duration::from_secs(10);
/// Bound on the delay before calling a suspended validator when no other is left.
const MAX_BACKOFF: Duration = Duration::from_secs(1);
/// Once a quorum has pruned an answer, the silent rest count as down after this long without an answer. The
/// own validator keeps its member's pruned history, so it gets the whole timeout.
const PRUNED_SILENCE_TIMEOUT: Duration = Duration::from_secs(8);

pub(crate) type LastError = Arc<Mutex<Option<(ValidatorIndex, CallError)>>>;

#[derive(Clone, Copy)]
pub(crate) struct Schedule<'a> {
    pub(crate) timeout: Duration,
    /// The part of `timeout` that is used up already.
    pub(crate) elapsed: Duration,
    /// `timeout` pauses for up to this long while a long response arrives.
    pub(crate) max_download_time: Duration,
    /// For a read whose response takes long to start: see [`Client::select_source`].
    pub(crate) needs_source: bool,
    /// Replaces the route's first choice.
    pub(crate) first_validator: Option<ValidatorIndex>,
    pub(crate) first_hedge_delay: Duration,
    /// The first hedge goes to [`FAN_OUT`] validators. That of a submission does so within its budget.
    pub(crate) fans_out: bool,
    /// A call that is outstanding for this long makes the route leave any validator but its own.
    pub(crate) slow_threshold: Duration,
    /// For a submission: the route moves on only this long after `slow_threshold`, and its other
    /// submissions then hedge at once. An earlier receipt cannot be due to the hedge, so the whole
    /// ledger was late, and moving on would send a third of all members to a faulty validator.
    pub(crate) skip_delay: Option<Duration>,
    /// For a submission: the first hedge and the move of the route wait while this entry is queued.
    pub(crate) backlog_entry: Option<&'a BacklogEntry>,
    /// For a submission: they also wait while this upload makes progress.
    pub(crate) first_upload: Option<&'a UploadProgress>,
    /// The first hedge waits neither for `backlog_entry`, nor for `first_upload` once it has its turn.
    pub(crate) is_probe: bool,
    /// For a submission. It starts with the first hedge.
    pub(crate) omission_detector: Option<OmissionDetector>,
}

/// The attempts of one call that are in progress, oldest first.
struct Attempts<F>(Vec<(ValidatorIndex, Pin<Box<F>>, Download)>);

#[derive(Clone, Copy)]
enum Timer {
    Deadline,
    Pruned,
    /// The start of the next attempt, or of watching a validator for silence.
    Wake,
    Comparison,
    Skip,
}

impl Schedule<'_> {
    pub(crate) fn new(timeout: Duration, hedge_delay: Duration) -> Self {
        Self {
            timeout,
            elapsed: Duration::ZERO,
            max_download_time: compute_download_time(MAX_SMALL_BODY_BYTES),
            needs_source: false,
            first_validator: None,
            first_hedge_delay: hedge_delay,
            fans_out: false,
            slow_threshold: hedge_delay,
            skip_delay: None,
            backlog_entry: None,
            first_upload: None,
            is_probe: false,
            omission_detector: None,
        }
    }

    /// For a call whose response may have up to `max_bytes`.
    pub(crate) fn with_response_limit(self, max_bytes: usize) -> Self {
        Self { max_download_time: compute_download_time(max_bytes).min(MAX_DOWNLOAD_TIME), ..self }
    }
}

impl Client {
    /// `call` returns `Ok(None)` if the validator has no result yet, and is then repeated.
    pub(crate) async fn call_with_failover<T, C, F>(
        &self,
        schedule: Schedule<'_>,
        last_error: &LastError,
        call: C,
    ) -> Result<T, ClientError>
    where
        T: Send + 'static,
        C: Fn(Client, ValidatorIndex) -> F + Clone + Send + 'static,
        F: Future<Output = Result<Option<T>, CallError>> + Send + 'static,
    {
        self.race_with_failover(schedule, last_error, call, std::future::pending()).await
    }

    /// Like [`Self::call_with_failover`], but also ends with the value of `secondary_result`.
    pub(crate) async fn race_with_failover<T, C, F>(
        &self,
        schedule: Schedule<'_>,
        last_error: &LastError,
        call: C,
        secondary_result: impl Future<Output = T>,
    ) -> Result<T, ClientError>
    where
        T: Send + 'static,
        C: Fn(Client, ValidatorIndex) -> F + Clone + Send + 'static,
        F: Future<Output = Result<Option<T>, CallError>> + Send + 'static,
    {
        let mut secondary_result = std::pin::pin!(secondary_result);
        let (route, suspensions) = (&self.route, &self.shared.suspensions);
        route.check_own_deadline(suspensions);
        let mut trial_validator = route.claim_failback(suspensions);
        let mut _trial_guard = None;
        let start = Instant::now();
        let mut deadline =
            start + schedule.timeout.saturating_sub(schedule.elapsed).min(MAX_TIMEOUT);
        let mut attempts = Attempts(Vec::new());
        let mut failed = BTreeSet::new();
        let mut unauthorized = BTreeSet::new();
        let mut launch_at = start;
        let (mut hedge_count, mut is_first_hedge) = (0u32, true);
        let mut skip_at =
            Some(start + schedule.slow_threshold + schedule.skip_delay.unwrap_or_default());
        let mut backoff = MIN_RETRY_DELAY;
        // The own or else the newest attempt's validator, and its start, until it is found unresponsive.
        let mut watched = None;
        let mut substitute = schedule.first_validator;
        // The attempts that follow the next one without a delay.
        let mut immediate_count = 0;
        let mut omission = None;
        let (mut failures, mut pruned_at) = (Failures::default(), None);
        let mut queued_entry = schedule.backlog_entry.filter(|entry| entry.is_queued());
        // Later requests may yet overtake this one, which shows by the time of its first hedge.
        let mut head_entry = schedule.backlog_entry.filter(|_| queued_entry.is_none());
        // The first hedge and the move of the route are timed from this.
        let mut timed_from = start;
        let mut hedge_permit = None;
        let mut is_own_overdue = false;
        let mut download_time = Duration::ZERO;
        let mut compare_at = start + COMPARISON_INTERVAL;
        let has_route_moved = |attempts: &Attempts<_>| {
            let first_choice = route.select_validator(suspensions, |_| false);
            first_choice.is_some_and(|validator| !attempts.contains(validator))
        };
        let refill_budget = || {
            if let Some(entry) = schedule.backlog_entry {
                route.copy_budget.lock().record_result(entry.count_operations());
            }
        };
        let (winner, value) = loop {
            if let Some(entry) = head_entry.take_if(|_| start.elapsed() >= schedule.slow_threshold)
            {
                queued_entry = Some(entry).filter(|entry| entry.is_queued());
            }
            if Instant::now() >= timed_from + schedule.slow_threshold
                && let Some(entry) = queued_entry
            {
                queued_entry.take_if(|entry| !entry.is_queued());
                let pause = entry.estimate_dequeued_at().saturating_duration_since(timed_from);
                timed_from += pause;
                skip_at = skip_at.map(|instant| instant + pause);
                if hedge_count == 0 && !schedule.is_probe && !has_route_moved(&attempts) {
                    launch_at = launch_at.max(timed_from + schedule.slow_threshold);
                }
            }
            if let Some(upload) = schedule.first_upload.filter(|_| hedge_count == 0)
                && let Some(active_until) = upload.get_active_until().filter(|&it| it > timed_from)
                && Instant::now() >= launch_at
                && !attempts.0.is_empty()
            {
                skip_at = skip_at.map(|instant| instant + (active_until - timed_from));
                timed_from = active_until;
                if (!schedule.is_probe || upload.is_waiting())
                    && substitute.is_none()
                    && !has_route_moved(&attempts)
                {
                    launch_at = timed_from + schedule.first_hedge_delay;
                }
            }
            if Instant::now() >= launch_at && !attempts.0.is_empty() && substitute.is_none() {
                hedge_permit =
                    hedge_permit.or_else(|| self.shared.hedge_permits.try_acquire().ok());
                if hedge_permit.is_none() {
                    launch_at = Instant::now() + add_jitter(schedule.slow_threshold);
                }
            }
            if Instant::now() >= launch_at {
                if !attempts.0.is_empty() && substitute.is_none() {
                    if std::mem::take(&mut is_first_hedge)
                        && attempts.0.len() == 1
                        && self.try_fan_out(&schedule)
                    {
                        immediate_count = FAN_OUT - 1;
                    }
                    hedge_count += u32::from(immediate_count == 0);
                    let start_detector = |detector| Box::pin(self.wait_for_omission(detector));
                    omission = omission.or_else(|| schedule.omission_detector.map(start_detector));
                }
                if attempts.0.len() == MAX_CONCURRENT_ATTEMPTS {
                    // Hedges keep moving on, but never return to a validator before the others.
                    // The own one's call stays, because its answer decides whether the route leaves it.
                    let index = usize::from(route.is_own(attempts.0[0].0));
                    failed.insert(attempts.0.remove(index).0);
                }
                if failed.len() + attempts.0.len() >= route.list_validators().len() {
                    failed.clear();
                }
                let is_excluded =
                    |validator| failed.contains(&validator) || attempts.contains(validator);
                let substitute = substitute.take().filter(|&validator| !is_excluded(validator));
                if let Some(validator) =
                    substitute.or_else(|| route.select_validator(suspensions, is_excluded))
                {
                    if watched.is_none_or(|(other, _)| !route.is_own(other)) {
                        watched = Some((validator, Instant::now()));
                    }
                    let attempt =
                        self.clone().call_validator(validator, last_error.clone(), call.clone());
                    let download = Download::default();
                    attempts.0.push((
                        validator,
                        Box::pin(download.observe_attempt(attempt)),
                        download,
                    ));
                }
                let interval = match hedge_count {
                    0 => schedule.first_hedge_delay,
                    _ => compute_hedge_interval(schedule.slow_threshold, hedge_count),
                };
                launch_at = Instant::now();
                match immediate_count {
                    0 => launch_at += interval,
                    _ => immediate_count -= 1,
                }
            }
            // Most calls end before any timer, so only the earliest is registered.
            let watch_at = watched.map(|(_, started_at)| started_at + MAX_SILENCE);
            let watch_at = watch_at.filter(|&instant| Instant::now() < instant);
            let timers = [
                (Some(deadline), Timer::Deadline),
                (pruned_at, Timer::Pruned),
                (Some(launch_at), Timer::Wake),
                (watch_at, Timer::Wake),
                (Some(compare_at), Timer::Comparison),
                (skip_at, Timer::Skip),
            ];
            let timers = timers.into_iter().filter_map(|(instant, timer)| Some((instant?, timer)));
            let (wake_at, timer) = timers.min_by_key(|timer| timer.0).expect("a deadline exists");
            tokio::select! {
                biased;
                (validator, result) = attempts.wait_for_next() => match result {
                    Ok(value) => break (validator, value),
                    Err(error @ CallError::Invalid(_)) if route.list_validators().len() == 1 => {
                        return Err(ClientError::Validator(validator, error));
                    }
                    // No retry can supply a missing credential.
                    Err(CallError::Refused(problem)) if problem.code == ErrorCode::Unauthorized
                        && unauthorized.insert(validator)
                        && (unauthorized.len() == route.list_validators().len() || self.is_access_key_retired()) => {
                        return Err(ClientError::Validator(validator, problem.into()));
                    }
                    Err(error) => {
                        let is_first_failure = failures.insert_error(validator, error);
                        if let Err(pruned) = failures.check_not_pruned_by_quorum(self) {
                            if failures.count_validators() == route.list_validators().len() {
                                return Err(pruned);
                            } else if is_first_failure && failures.has_own_validator(self) {
                                pruned_at = Some(Instant::now() + PRUNED_SILENCE_TIMEOUT);
                            }
                        }
                        failed.insert(validator);
                        watched.take_if(|(other, _)| *other == validator);
                        let next = route.select_validator(suspensions, |v| attempts.contains(v));
                        let is_next_healthy = next.is_some_and(|v| suspensions.get_fault(v).is_none());
                        launch_at = Instant::now();
                        // The next attempt then goes to a validator that has already failed this call.
                        let is_repeat = failed.len() + attempts.0.len() >= route.list_validators().len();
                        if !is_next_healthy || is_repeat {
                            launch_at += add_jitter(backoff);
                            backoff = (backoff * 2).min(MAX_BACKOFF);
                        }
                    }
                },
                // This follows the attempts, so that the copy is not the first upload of a submission.
                Some(own) = std::future::ready(trial_validator) => {
                    (trial_validator, _trial_guard) = (None, Some(self.start_trial(own, call.clone())));
                }
                value = &mut secondary_result => {
                    if attempts.0.len() > 1 && let Some(secondary) = route.secondary.get_validator() {
                        break (secondary, value);
                    }
                    // The route stays, because nothing has been late. Cancelling the call would reset
                    // its stream, or close an HTTP/1.1 connection.
                    refill_budget();
                    let (route, won_at) = (route.clone(), Instant::now());
                    tokio::spawn(async move {
                        _ = timeout(SILENCE_GRACE_PERIOD, attempts.wait_for_all()).await;
                        route.secondary.record_entry_lag(won_at.elapsed());
                    });
                    return Ok(value);
                }
                () = sleep_until(wake_at) => match timer {
                    Timer::Deadline => {
                        failures.check_not_pruned_by_quorum(self)?;
                        let last_error = last_error.lock().clone();
                        return Err(ClientError::Timeout { timeout: schedule.timeout, last_error });
                    }
                    Timer::Pruned => {
                        failures.check_not_pruned_by_quorum(self)?;
                        pruned_at = None;
                    }
                    Timer::Wake => {}
                    Timer::Comparison => {
                        compare_at = Instant::now() + COMPARISON_INTERVAL;
                        if compare_downloads(attempts.0.iter_mut().map(|attempt| &mut attempt.2)) {
                            download_time += COMPARISON_INTERVAL;
                            pruned_at = pruned_at.map(|instant| instant + COMPARISON_INTERVAL);
                            if download_time <= schedule.max_download_time {
                                deadline += COMPARISON_INTERVAL;
                            }
                            let redundant = attempts.0.extract_if(.., |attempt| attempt.2.is_redundant);
                            failed.extend(redundant.map(|(validator, ..)| validator));
                        }
                    }
                    // A queued request's timers are first moved on.
                    Timer::Skip => if queued_entry.or(head_entry).is_none()
                        && skip_at.take().is_some()
                        && let Some((oldest, ..)) = attempts.0.first()
                    {
                        match route.is_own(*oldest) {
                            // Only another validator's receipt shows that the ledger is not the cause.
                            true => is_own_overdue = true,
                            false => route.skip_validator(*oldest, suspensions),
                        }
                    },
                },
                Some(responsive) = async move {
                    let (validator, started_at) = watched.filter(|_| watch_at.is_none())?;
                    Some(Box::pin(self.find_substitute(validator, started_at)).await)
                } => {
                    (watched, substitute, launch_at) = (None, Some(responsive), Instant::now());
                    // Copies of a backlog would only add load.
                    if schedule.backlog_entry.is_some_and(|entry| !entry.is_queued()) {
                        immediate_count = FAN_OUT.saturating_sub(attempts.0.len());
                    }
                }
                Some(detector) = OptionFuture::from(omission.as_mut()) => {
                    omission = Some(Box::pin(self.wait_for_omission(detector)));
                    (launch_at, immediate_count) = (Instant::now(), FAN_OUT - 1);
                }
                // An older call has found the validator slow, so this one need not wait as long.
                () = route.skips.notified(), if schedule.skip_delay.is_some() && hedge_count == 0 => {
                    if has_route_moved(&attempts) {
                        launch_at = Instant::now();
                    }
                }
            }
        };
        route.follow_winner(winner, suspensions);
        refill_budget();
        // A correct validator may finalize the same height slightly later.
        let mut leave_at = Instant::now() + schedule.skip_delay.unwrap_or_default();
        if is_own_overdue && attempts.0.iter().any(|attempt| route.is_own(attempt.0)) {
            route.set_own_deadline(Some((leave_at, winner)));
        }
        if start.elapsed() >= schedule.first_hedge_delay {
            leave_at = skip_at.unwrap_or(leave_at);
            self.suspend_silent_validators(attempts, winner, leave_at, skip_at.is_none());
        }
        Ok(value)
    }

    fn try_fan_out(&self, schedule: &Schedule<'_>) -> bool {
        let Some(entry) = schedule.backlog_entry else { return schedule.fans_out };
        let age_ms = get_unix_time_ms().saturating_sub(self.route.backlog.get_completed_unix_ms());
        let mut budget = self.route.copy_budget.lock();
        !entry.is_queued()
            && budget.try_spend(entry.count_operations(), Duration::from_millis(age_ms))
    }

    /// Repeats `call` on one validator while that validator asks to wait. A failure suspends it.
    pub(crate) async fn call_validator<T, F: Future<Output = Result<Option<T>, CallError>>>(
        self,
        validator: ValidatorIndex,
        last_error: LastError,
        call: impl Fn(Client, ValidatorIndex) -> F,
    ) -> Result<T, CallError> {
        loop {
            let rotation_count = self.shared.keyring.read().rotation_count;
            let reconnection_count = self.get_endpoint(validator).count_reconnections();
            let error = match call(self.clone(), validator).await {
                Ok(Some(value)) => {
                    if self.route.is_own(validator) {
                        self.route.set_own_deadline(None);
                    }
                    return Ok(value);
                }
                Ok(None) => {
                    sleep(MIN_RETRY_DELAY).await;
                    continue;
                }
                Err(error) => error,
            };
            tracing::debug!(%validator, %error, "call failed");
            *last_error.lock() = Some((validator, error.clone()));
            if matches!(error, CallError::Transport(_))
                && self.get_endpoint(validator).count_reconnections() > reconnection_count
            {
                continue;
            }
            if let CallError::Transport(_)
            | CallError::Refused(Problem { code: ErrorCode::HeightNotReached, .. }) = error
            {
                self.refresh_epochs_in_background();
            } else if let CallError::Refused(problem) = &error
                && matches!(problem.code, ErrorCode::InvalidSignature | ErrorCode::Unauthorized)
                && Box::pin(self.detect_key_rotation(rotation_count)).await
            {
                continue;
            }
            let suspensions = &self.shared.suspensions;
            match &error {
                CallError::Refused(problem) if let Some(delay) = get_retry_delay(problem) => {
                    sleep(add_jitter(delay)).await;
                    continue;
                }
                CallError::Refused(problem) if problem.code == ErrorCode::HistoryPruned => {}
                CallError::Invalid(_) => {
                    if suspensions.get_fault(validator) != Some(Fault::Lied) {
                        tracing::warn!(%validator, %error, "suspending a validator");
                    }
                    suspensions.suspend_validator(validator, Fault::Lied);
                }
                _ => suspensions.suspend_validator(validator, Fault::Unavailable),
            }
            return Err(error);
        }
    }

    /// Lets the attempts that lost run for the grace period, and suspends each that is still silent.
    /// The route moves to `winner` from a validator that has not responded by `leave_at`, except from its
    /// own if that `has_own_deadline`.
    fn suspend_silent_validators<F: Future + Send + 'static>(
        &self,
        mut attempts: Attempts<F>,
        winner: ValidatorIndex,
        leave_at: Instant,
        has_own_deadline: bool,
    ) {
        if attempts.0.is_empty() {
            return;
        }
        let (shared, route) = (self.shared.clone(), self.route.clone());
        let grace_end = Instant::now() + SILENCE_GRACE_PERIOD;
        tokio::spawn(async move {
            if leave_at < grace_end && timeout_at(leave_at, attempts.wait_for_all()).await.is_err()
            {
                for &(validator, ..) in &attempts.0 {
                    if !(has_own_deadline && route.is_own(validator)) {
                        route.substitute_validator(validator, winner, &shared.suspensions);
                    }
                }
            }
            if timeout_at(grace_end, attempts.wait_for_all()).await.is_err() {
                for (validator, ..) in attempts.0 {
                    shared.suspensions.suspend_validator(validator, Fault::Silent);
                }
            }
        });
    }
}

impl<F: Future> Attempts<F> {
    fn contains(&self, validator: ValidatorIndex) -> bool {
        self.0.iter().any(|(other, ..)| *other == validator)
    }

    async fn wait_for_all(&mut self) {
        while !self.0.is_empty() {
            self.wait_for_next().await;
        }
    }

    /// Removes the next attempt that finishes. Never completes if there is none.
    async fn wait_for_next(&mut self) -> (ValidatorIndex, F::Output) {
        std::future::poll_fn(|context| {
            for index in 0..self.0.len() {
                if let Poll::Ready(output) = self.0[index].1.as_mut().poll(context) {
                    return Poll::Ready((self.0.remove(index).0, output));
                }
            }
            Poll::Pending
        })
        .await
    }
}

/// The delay after which the same validator is worth calling again, if the refusal is back-pressure.
fn get_retry_delay(problem: &Problem) -> Option<Duration> {
    use ErrorCode::{HeightNotReached, Overloaded, PeriodNotEnded, RateLimited};
    let delay = Duration::from_millis(problem.retry_after_ms.unwrap_or_default());
    matches!(problem.code, Overloaded | RateLimited | HeightNotReached | PeriodNotEnded)
        .then(|| delay.clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY))
}

/// Lengthens `delay` by up to half, so that requests refused together do not return together.
pub(crate) fn add_jitter(delay: Duration) -> Duration {
    delay.mul_f64(rand::random_range(1.0..1.5))
}
