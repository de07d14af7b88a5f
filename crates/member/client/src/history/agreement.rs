//! Accepts an answer without a proof once a correct validator is among those that gave it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use silverbrook_api::{ErrorCode, FeedPage, FeedQuery, PageCursor, Problem, paths};
use silverbrook_types::{Height, MemberIndex, ValidatorIndex};
use tokio::sync::watch;
use tokio::time::{Instant, sleep, sleep_until};

use super::HistoryReader;
use super::prefix::Page;
use super::tally::{Answer, PrefixTest, Tally, is_pruned};
use crate::failover::{LastError, add_jitter};
use crate::{CallError, ClientError, ProofError};

pub(super) const RETRY_DELAY_MS: u64 = 250;
/// How long the trusted validator is the only one that is asked, after each health check.
pub(super) const TRUSTED_TIMEOUT: Duration = Duration::from_secs(2);
/// How long a validator waits for a height that the client has verified. One that is cut off never reaches it.
pub(super) const HEIGHT_WAIT_MS: u64 = 2_000;
/// How long a search for the first kept height waits for a silent validator.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(2);
/// A page of 1,000 entries has under half of this.
const MAX_PAGE_BYTES: usize = 2 << 20;

enum Agreement<T> {
    /// Only the trusted validator has given it.
    Unconfirmed(Answer<T>),
    Reached(Answer<T>),
    /// Too few validators keep the answer. A correct one has pruned the heights below `bound`.
    Pruned {
        bound: Problem,
        refusals: BTreeMap<ValidatorIndex, Problem>,
    },
}

impl HistoryReader {
    /// All correct validators must give the same page for `path`, or pages of which one is a prefix of the other.
    /// If too few confirm the trusted validator's, the result is that of `prove_page`, or else that of more
    /// validators than may be faulty.
    pub(super) async fn read_agreed<T: Page>(
        &self,
        path: &str,
        is_prefix: PrefixTest<'_, T>,
        prove_page: impl Future<Output = Result<Option<T>, ClientError>>,
    ) -> Result<T, ClientError> {
        let (page, is_agreed) = self.read_first_page(path, is_prefix).await?;
        if is_agreed || self.client.route.is_pinned() {
            return Ok(page);
        }
        let page = match Box::pin(self.confirm_page(path, page, is_prefix)).await {
            Ok(confirmed) => return Ok(confirmed),
            Err(unconfirmed) => unconfirmed,
        };
        if let Some(proved) = prove_page.await? {
            return Ok(proved);
        }
        // If `page` replaces pruned heights, nothing is omitted by not waiting for a validator that is down.
        let reports_omission = self.reports_omission || self.accepts_own_log;
        let reader = Self { trusted_validator: None, reports_omission, ..self.clone() };
        match Box::pin(reader.read_first_page(path, is_prefix)).await {
            Err(ClientError::Pruned(_) | ClientError::UnconfirmedPruning { .. })
                if self.accepts_own_log =>
            {
                Ok(page)
            }
            result => Ok(result?.0),
        }
    }

    /// The page of the trusted validator with `false`, or that of more validators than may be faulty with `true`.
    async fn read_first_page<T: Page>(
        &self,
        path: &str,
        is_prefix: PrefixTest<'_, T>,
    ) -> Result<(T, bool), ClientError> {
        let deadline = Instant::now() + self.timeout;
        match self.collect_answers(path, is_prefix, deadline).await? {
            Agreement::Unconfirmed(answer) => Ok((answer.map_err(ClientError::Refused)?, false)),
            Agreement::Reached(answer) => Ok((answer.map_err(ClientError::Refused)?, true)),
            Agreement::Pruned { bound, refusals } => {
                Err(ClientError::Pruned(self.find_first_kept(bound, refusals, deadline).await))
            }
        }
    }

    /// The refusal with the lowest `first_height` that enough validators serve, by binary search.
    /// Only each validator's first claim is tried, so a faulty one cannot prolong the search.
    async fn find_first_kept(
        &self,
        mut bound: Problem,
        mut claims: BTreeMap<ValidatorIndex, Problem>,
        deadline: Instant,
    ) -> Problem {
        // A read with a start is refused anyway, and a low `first_height` omits nothing.
        let deadline =
            if self.reports_omission { deadline } else { Instant::now() + SILENCE_TIMEOUT };
        let mut pruned_height = Height(1);
        loop {
            let candidates = claims.values().filter_map(|claim| Some((claim.first_height?, claim)));
            let candidates = BTreeMap::from_iter(candidates.filter(|&(height, _)| {
                pruned_height < height && Some(height) < bound.first_height
            }));
            let Some((&height, &claim)) = candidates.iter().nth(candidates.len() / 2) else {
                return bound;
            };
            match self.probe_height(height, deadline).await {
                Ok(Agreement::Pruned { mut refusals, .. }) => {
                    refusals.append(&mut claims);
                    (pruned_height, claims) = (height, refusals);
                }
                // A failure does not show that `height` is pruned.
                Ok(Agreement::Unconfirmed(_) | Agreement::Reached(_)) | Err(_) => {
                    bound = claim.clone()
                }
            }
        }
    }

    /// Asks for `height` in a feed. A validator has its own member's feed for pruned heights too, so the
    /// trusted one is asked for another.
    async fn probe_height(
        &self,
        height: Height,
        deadline: Instant,
    ) -> Result<Agreement<FeedPage>, ClientError> {
        let is_first_trusted = self.trusted_validator == Some(ValidatorIndex(0));
        let member = MemberIndex(u16::from(is_first_trusted && self.client.endpoints().len() > 1));
        let (cursor, to_height) = (
            Some(PageCursor::from_height(height, self.client.epochs().get_timeline())),
            Some(height),
        );
        let query = FeedQuery { cursor, to_height, limit: Some(1), ..FeedQuery::default() };
        let path = super::append_query(&paths::format_feed(member), &query);
        self.collect_answers(&path, &|_, _| false, deadline).await
    }

    async fn collect_answers<T: DeserializeOwned + Eq>(
        &self,
        path: &str,
        is_prefix: PrefixTest<'_, T>,
        deadline: Instant,
    ) -> Result<Agreement<T>, ClientError> {
        let (client, trusted) = (&self.client, self.trusted_validator);
        let is_suspended = |validator| client.shared.suspensions.get_fault(validator).is_some();
        let trusted_deadline = Instant::now() + TRUSTED_TIMEOUT;
        if let Some(validator) = trusted.filter(|&validator| !is_suspended(validator))
            && let Some(answer) = self.ask_trusted(validator, path).await
            && !is_pruned(&answer)
        {
            return Ok(Agreement::Unconfirmed(answer));
        }
        let (committee, last_error) = (client.committee(), LastError::default());
        // A removed validator never answers, so its retries would occupy a concurrent call for ever.
        let mut validators = client.route.list_validators().to_vec();
        validators.retain(|&validator| committee.contains(validator));
        let (threshold, validator_count) = (committee.max_faulty() + 1, validators.len());
        let mut tally = Tally::new(&validators, trusted, threshold);
        let (failure_sender, mut failed) = watch::channel(BTreeSet::new());
        let record_error = |validator, error| {
            if is_outage(&error) {
                failure_sender.send_if_modified(|failed| failed.insert(validator));
            }
            *last_error.lock() = Some((validator, error));
        };
        // The faulty validators may stay silent, and must leave room for `threshold` others.
        let mut answers = stream::iter(validators)
            .map(|validator| self.retry_until_answered(validator, path, &record_error))
            .buffer_unordered(2 * threshold - 1);
        let silence_deadline = Instant::now() + SILENCE_TIMEOUT;
        loop {
            let (bound, now) = (tally.find_pruned_bound().cloned(), Instant::now());
            let is_timed_out = now >= deadline;
            let is_down = |validator| {
                let is_silent = match Some(validator) == trusted {
                    true => now >= trusted_deadline && is_suspended(validator),
                    false => now >= silence_deadline,
                };
                is_silent || is_timed_out || failed.borrow().contains(&validator)
            };
            let is_ignored = |validator| {
                bound.is_some()
                    && (self.reports_omission || Some(validator) == trusted)
                    && is_down(validator)
            };
            // Equal pages come first, so that a faulty validator cannot shorten every page.
            let has_failed = |validator| failed.borrow().contains(&validator);
            if (now >= silence_deadline.min(deadline)
                || !tally.can_reach_threshold(|it| has_failed(it) || is_ignored(it)))
                && let Some(prefix) = tally.take_common_prefix(is_prefix)
            {
                return Ok(Agreement::Reached(Ok(prefix)));
            } else if !tally.can_reach_threshold(is_ignored) {
                let bound = bound.ok_or(ClientError::NoAgreement { threshold, validator_count })?;
                return Ok(Agreement::Pruned { bound, refusals: tally.into_refusals() });
            } else if is_timed_out {
                return Err(match bound.and_then(|bound| bound.first_height) {
                    Some(first_height) => ClientError::UnconfirmedPruning { first_height },
                    None => {
                        let last_error = last_error.lock().clone();
                        ClientError::Timeout { timeout: self.timeout, last_error }
                    }
                });
            }
            let timers =
                [trusted_deadline, silence_deadline].into_iter().filter(|&time| time > now);
            let wake_at = timers.fold(deadline, Instant::min);
            tokio::select! {
                biased;
                Some((validator, answer)) = answers.next() => {
                    if let Some(answer) = tally.add_answer(validator, answer) {
                        return Ok(match Some(validator) == trusted {
                            true => Agreement::Unconfirmed(answer),
                            false => Agreement::Reached(answer),
                        });
                    }
                }
                _ = failed.changed() => {}
                () = sleep_until(wake_at) => {}
            }
        }
    }

    async fn retry_until_answered<T: DeserializeOwned>(
        &self,
        validator: ValidatorIndex,
        path: &str,
        record_error: &(dyn Fn(ValidatorIndex, CallError) + Sync),
    ) -> (ValidatorIndex, Answer<T>) {
        loop {
            match self.read_answer(validator, path).await {
                Ok(answer) => return (validator, answer),
                Err(error) => record_error(validator, error),
            }
            sleep(add_jitter(Duration::from_millis(RETRY_DELAY_MS))).await;
        }
    }

    pub(super) async fn read_answer<T: DeserializeOwned>(
        &self,
        validator: ValidatorIndex,
        path: &str,
    ) -> Result<Answer<T>, CallError> {
        match self.client.get_endpoint(validator).get_bytes(path, MAX_PAGE_BYTES).await {
            Ok(bytes) => serde_json::from_slice(&bytes)
                .map(Ok)
                .map_err(|error| ProofError::Malformed(error.to_string()).into()),
            Err(CallError::Refused(problem)) if Some(problem.code) == self.disproved_refusal => {
                Err(problem.into())
            }
            // The own validator may lie or run an earlier release, so only the others show that a query is invalid.
            Err(CallError::Refused(problem))
                if !matches!(
                    problem.code,
                    ErrorCode::HistoryPruned | ErrorCode::UnknownAccount
                ) && self.trusted_validator == Some(validator)
                    && self.client.route.list_validators().len() > 1 =>
            {
                Err(problem.into())
            }
            Err(CallError::Refused(problem)) if matches!(problem.status, 400 | 404 | 409 | 410) => {
                Ok(Err(problem))
            }
            Err(error) => Err(error),
        }
    }
}

/// False if the validator is running and only asks to wait.
fn is_outage(error: &CallError) -> bool {
    use ErrorCode::{HeightNotReached, HistoryIncomplete, Overloaded, RateLimited};
    !matches!(
        error,
        CallError::Refused(Problem {
            code: HeightNotReached | HistoryIncomplete | Overloaded | RateLimited,
            ..
        })
    )
}
