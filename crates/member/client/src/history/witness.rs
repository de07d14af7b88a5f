//! Compares the trusted validator's page with those of a few others. Asking f + 1 every time would make hundreds of
//! validators compute each page.

use std::collections::BTreeMap;
use std::time::Duration;

use futures_util::future::join_all;
use parking_lot::Mutex;
use silverbrook_types::ValidatorIndex;
use tokio::time::{Instant, timeout_at};

use super::HistoryReader;
use super::agreement::TRUSTED_TIMEOUT;
use super::prefix::Page;
use super::tally::{Answer, PrefixTest};

/// A page needs f confirmations, and at most this many.
const MAX_CONFIRMATIONS: usize = 3;
/// How many witnesses may fail to confirm a page before no further one is asked.
const MAX_FAILED_WITNESSES: usize = 4;
/// How long a silent witness is skipped, for each page that `MIN_ANSWERS_TO_SKIP` others answer.
const SILENCE_BACKOFF: Duration = Duration::from_secs(30);
const MIN_ANSWERS_TO_SKIP: usize = 2;

/// A call in which a witness did not confirm a whole answer within `TRUSTED_TIMEOUT`.
#[derive(Clone, Copy)]
pub(super) struct WitnessFailure {
    ended_at: Instant,
    /// The call took time, and got no answer.
    is_silent: bool,
}

impl WitnessFailure {
    fn is_in_backoff(self, now: Instant) -> bool {
        self.is_silent && now < self.ended_at + SILENCE_BACKOFF
    }
}

/// The latest failure of each witness. Unlike a suspension, it does not remove a witness that is needed.
pub(super) type WitnessFailures = Mutex<BTreeMap<ValidatorIndex, WitnessFailure>>;

impl HistoryReader {
    /// Returns `page`, the trusted validator's answer for `path`, or the longest part of it that enough others
    /// confirm. Such a part has an entry, so that a faulty witness cannot prolong a read without a bound.
    /// Otherwise the error is `page`.
    pub(super) async fn confirm_page<T: Page>(
        &self,
        path: &str,
        page: T,
        is_prefix: PrefixTest<'_, T>,
    ) -> Result<T, T> {
        let faulty_count = self.client.committee().max_faulty();
        let required_count = faulty_count.min(MAX_CONFIRMATIONS);
        // The silent ones together may take only a part of the timeout.
        let deadline = Instant::now() + self.timeout / 2;
        let mut witnesses = self.select_witnesses(required_count + MAX_FAILED_WITNESSES - 1);
        let (mut missing_count, mut answer_count, mut prefixes) = (required_count, 0, Vec::new());
        while missing_count > 0 && Instant::now() < deadline {
            let now = Instant::now();
            witnesses.retain(|(_, failure)| {
                answer_count < MIN_ANSWERS_TO_SKIP
                    || failure.is_none_or(|it| !it.is_in_backoff(now))
            });
            if witnesses.is_empty() {
                break;
            }
            let calls = (witnesses.drain(..missing_count.min(witnesses.len())))
                .map(|(witness, _)| self.ask_witness(witness, path, (&page, is_prefix), deadline));
            for (is_confirmed, answer) in join_all(calls).await {
                answer_count += usize::from(answer.is_some());
                match answer {
                    _ if is_confirmed => missing_count -= 1,
                    Some(Ok(other)) if is_prefix(&other, &page) => prefixes.push(other),
                    // Only f confirmations refute another page.
                    Some(Ok(_)) if required_count < faulty_count => return Err(page),
                    _ => {}
                }
            }
        }
        if missing_count == 0 {
            return Ok(page);
        }
        let index = prefixes.iter().position(|short| {
            prefixes.iter().filter(|long| is_prefix(short, long)).count() < missing_count
                && prefixes.iter().filter(|long| !is_prefix(long, short)).count() >= missing_count
        });
        index.map(|index| prefixes.swap_remove(index)).filter(Page::has_entries).ok_or(page)
    }

    /// Returns whether `witness` confirms the whole of `page`, and its answer.
    async fn ask_witness<T: Page>(
        &self,
        witness: ValidatorIndex,
        path: &str,
        (page, is_prefix): (&T, PrefixTest<'_, T>),
        deadline: Instant,
    ) -> (bool, Option<Answer<T>>) {
        let started_at = Instant::now();
        let answer = timeout_at(deadline, self.ask_trusted(witness, path)).await.ok().flatten();
        let is_confirmed =
            matches!(&answer, Some(Ok(other)) if other == page || is_prefix(page, other));
        let ended_at = Instant::now();
        let is_slow = ended_at >= deadline.min(started_at + TRUSTED_TIMEOUT);
        if is_slow || !is_confirmed {
            let failure = WitnessFailure { ended_at, is_silent: is_slow && answer.is_none() };
            self.witness_failures.lock().insert(witness, failure);
        } else {
            self.witness_failures.lock().remove(&witness);
        }
        (is_confirmed, answer)
    }

    /// The witnesses without a failure come first, and the silent and suspended ones last. Older failures precede
    /// newer ones.
    fn select_witnesses(&self, count: usize) -> Vec<(ValidatorIndex, Option<WitnessFailure>)> {
        let (client, committee) = (&self.client, self.client.committee());
        let mut validators = client.route.list_validators().to_vec();
        validators.retain(|&validator| {
            Some(validator) != self.trusted_validator
                && committee.contains(validator)
                && client.get_endpoint(validator).has_url()
        });
        let failures = self.witness_failures.lock();
        let mut witnesses =
            Vec::from_iter(validators.into_iter().map(|it| (it, failures.get(&it).copied())));
        let now = Instant::now();
        witnesses.sort_by_cached_key(|&(witness, failure)| {
            let is_suspended = client.shared.suspensions.get_fault(witness).is_some();
            (is_suspended, failure.map(|it| (it.is_in_backoff(now), it.ended_at)))
        });
        witnesses.truncate(count);
        witnesses
    }
}
