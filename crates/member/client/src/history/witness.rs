//! Compares the trusted validator's answer with another's, so that it cannot change a read alone. Asking f + 1 every
//! time would make hundreds of validators compute each page.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use serde::de::DeserializeOwned;
use silverbrook_api::ErrorCode;
use silverbrook_types::ValidatorIndex;
use tokio::time::{Instant, timeout_at};

use super::HistoryReader;
use super::agreement::TRUSTED_TIMEOUT;
use super::tally::{Answer, PrefixTest, is_pruned};

/// With a third of the validators faulty, all of these are in about 1 of 80 reads.
const MAX_WITNESSES: usize = 4;
/// How long a silent witness is skipped, for each page that `MIN_ANSWERS_TO_SKIP` others answer.
const SILENCE_BACKOFF: Duration = Duration::from_secs(30);
const MIN_ANSWERS_TO_SKIP: usize = 2;

/// What other validators say about an answer.
pub(super) enum Confirmation<T> {
    /// One gives the same answer, or a longer one.
    Confirmed,
    /// The longest part that one confirms.
    Prefix(T),
    /// No part is confirmed, and one gives another answer.
    Contradicted {
        /// One has pruned the answer, and no more give a page than have pruned it.
        is_mostly_pruned: bool,
    },
    /// Those that were asked are down, or at least half of those that answered have pruned the answer.
    Unavailable,
}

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
    /// Asks one validator at a time, until one confirms `value` as the answer for `path`.
    pub(super) async fn confirm_answer<T: DeserializeOwned + Eq>(
        &self,
        path: &str,
        value: &T,
        is_prefix: PrefixTest<'_, T>,
    ) -> Confirmation<T> {
        // The silent ones together may take only a part of the timeout.
        let deadline = Instant::now() + self.timeout / 2;
        let mut answers = Vec::new();
        for (witness, failure) in self.select_witnesses() {
            let started_at = Instant::now();
            if started_at >= deadline {
                break;
            } else if answers.len() >= MIN_ANSWERS_TO_SKIP
                && failure.is_some_and(|it| it.is_in_backoff(started_at))
            {
                continue;
            }
            let answer = timeout_at(deadline, self.ask_trusted(witness, path)).await.ok().flatten();
            let is_confirmed =
                matches!(&answer, Some(Ok(other)) if other == value || is_prefix(value, other));
            let ended_at = Instant::now();
            let is_slow = ended_at >= deadline.min(started_at + TRUSTED_TIMEOUT);
            if is_slow || !is_confirmed {
                let failure = WitnessFailure { ended_at, is_silent: is_slow && answer.is_none() };
                self.witness_failures.lock().insert(witness, failure);
            } else {
                self.witness_failures.lock().remove(&witness);
            }
            if is_confirmed {
                return Confirmation::Confirmed;
            }
            answers.extend(answer);
        }
        classify_answers(value, answers, is_prefix)
    }

    /// The witnesses without a failure come first and the silent ones last. Older failures precede newer ones.
    fn select_witnesses(&self) -> Vec<(ValidatorIndex, Option<WitnessFailure>)> {
        let (client, committee) = (&self.client, self.client.committee());
        let mut validators = client.route.list_validators().to_vec();
        validators.retain(|&validator| {
            Some(validator) != self.trusted_validator
                && committee.contains(validator)
                && client.get_endpoint(validator).has_url()
                && client.shared.suspensions.get_fault(validator).is_none()
        });
        let failures = self.witness_failures.lock();
        let mut witnesses =
            Vec::from_iter(validators.into_iter().map(|it| (it, failures.get(&it).copied())));
        let now = Instant::now();
        witnesses
            .sort_by_key(|(_, failure)| failure.map(|it| (it.is_in_backoff(now), it.ended_at)));
        witnesses.truncate(MAX_WITNESSES);
        witnesses
    }
}

/// None of `answers` confirms the whole of `value`.
fn classify_answers<T>(
    value: &T,
    answers: Vec<Answer<T>>,
    is_prefix: PrefixTest<'_, T>,
) -> Confirmation<T> {
    let is_contradicted = answers.iter().any(|answer| match answer {
        Ok(other) => !is_prefix(other, value),
        // Other refusals may come from an earlier release, which does not know the query.
        Err(problem) => problem.code == ErrorCode::UnknownAccount,
    });
    // If the correct witnesses have pruned the page, a faulty one could end every page after one index.
    let pruned_count = answers.iter().filter(|answer| is_pruned(answer)).count();
    let is_mostly_pruned = pruned_count >= answers.iter().flatten().count().max(1);
    let prefixes = answers.into_iter().flatten().filter(|other| is_prefix(other, value));
    match prefixes
        .reduce(|longest, other| if is_prefix(&longest, &other) { other } else { longest })
    {
        Some(prefix) if !is_mostly_pruned => Confirmation::Prefix(prefix),
        _ if is_contradicted => Confirmation::Contradicted { is_mostly_pruned },
        _ => Confirmation::Unavailable,
    }
}
