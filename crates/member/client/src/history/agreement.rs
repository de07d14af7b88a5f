//! Accepts an answer without a proof once a correct validator is among those that gave it.

use std::time::Duration;

use futures_util::{StreamExt, stream};
use serde::de::DeserializeOwned;
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_types::ValidatorIndex;
use tokio::time::{Instant, sleep, timeout, timeout_at};

use super::HistoryReader;
use crate::failover::{LastError, add_jitter};
use crate::{CallError, ClientError, ProofError};

pub(super) const RETRY_DELAY_MS: u64 = 250;
/// How long the trusted validator is the only one that is asked.
const TRUSTED_TIMEOUT: Duration = Duration::from_secs(2);
/// A page of 1,000 entries has under half of this.
const MAX_PAGE_BYTES: usize = 2 << 20;

/// A value, or a refusal that a retry does not change.
type Answer<T> = Result<T, Problem>;

struct Tally<T> {
    /// The distinct answers so far, each with its number of votes.
    answers: Vec<(Answer<T>, usize)>,
    /// One for each vote that the answer is pruned. Another validator may still have it.
    pruned: Vec<Problem>,
}

impl HistoryReader {
    /// All correct validators must give the same answer for `path`.
    pub(super) async fn read_agreed<T: DeserializeOwned + Eq>(
        &self,
        path: &str,
    ) -> Result<T, ClientError> {
        let (client, deadline) = (&self.client, Instant::now() + self.timeout);
        let mut is_trusted_down = false;
        if let Some(validator) = self.trusted_validator {
            is_trusted_down = client.shared.suspensions.get_fault(validator).is_some();
            if !is_trusted_down {
                match timeout(TRUSTED_TIMEOUT, self.read_answer(validator, path)).await {
                    Ok(Ok(answer)) if !is_pruned(&answer) => {
                        return answer.map_err(ClientError::Refused);
                    }
                    result => is_trusted_down = matches!(result, Ok(Err(_))),
                }
            }
        }
        let committee = client.committee();
        let (threshold, last_error) = (committee.max_faulty() + 1, LastError::default());
        let get_weight =
            |validator| if Some(validator) == self.trusted_validator { threshold } else { 1 };
        // A removed validator never answers, so its retries would occupy a concurrent call for ever.
        let mut validators = client.route.list_validators().to_vec();
        validators.retain(|&validator| committee.contains(validator));
        let validator_count = validators.len();
        let mut pending_weight: usize = validators.iter().copied().map(get_weight).sum();
        // The faulty validators may stay silent, and must leave room for `threshold` others.
        let mut answers = stream::iter(validators)
            .map(|validator| self.retry_until_answered(validator, path, &last_error))
            .buffer_unordered(2 * threshold - 1);
        let mut tally = Tally { answers: Vec::new(), pruned: Vec::new() };
        while pending_weight + tally.count_leading_votes() >= threshold {
            if is_trusted_down && tally.pruned.len() >= committee.quorum() {
                break;
            }
            let Ok(Some((validator, answer))) = timeout_at(deadline, answers.next()).await else {
                tally.check_not_pruned(threshold)?;
                let last_error = last_error.lock().clone();
                return Err(ClientError::Timeout { timeout: self.timeout, last_error });
            };
            pending_weight -= get_weight(validator);
            if let Some(answer) = tally.add_votes(answer, get_weight(validator), threshold) {
                return answer.map_err(ClientError::Refused);
            }
        }
        tally.check_not_pruned(threshold)?;
        Err(ClientError::NoAgreement { threshold, validator_count })
    }

    async fn retry_until_answered<T: DeserializeOwned>(
        &self,
        validator: ValidatorIndex,
        path: &str,
        last_error: &LastError,
    ) -> (ValidatorIndex, Answer<T>) {
        loop {
            match self.read_answer(validator, path).await {
                Ok(answer) => return (validator, answer),
                Err(error) => *last_error.lock() = Some((validator, error)),
            }
            sleep(add_jitter(Duration::from_millis(RETRY_DELAY_MS))).await;
        }
    }

    async fn read_answer<T: DeserializeOwned>(
        &self,
        validator: ValidatorIndex,
        path: &str,
    ) -> Result<Answer<T>, CallError> {
        match self.client.get_endpoint(validator).get_bytes(path, MAX_PAGE_BYTES).await {
            Ok(bytes) => serde_json::from_slice(&bytes)
                .map(Ok)
                .map_err(|error| ProofError::Malformed(error.to_string()).into()),
            Err(CallError::Refused(problem)) if matches!(problem.status, 400 | 404 | 410) => {
                Ok(Err(problem))
            }
            Err(error) => Err(error),
        }
    }
}

impl<T: Eq> Tally<T> {
    /// Returns `answer` if it reaches `threshold`.
    fn add_votes(
        &mut self,
        answer: Answer<T>,
        count: usize,
        threshold: usize,
    ) -> Option<Answer<T>> {
        let get_code = |problem: &Problem| problem.code;
        let is_same = |other: &mut (Answer<T>, _)| {
            other.0.as_ref().map_err(get_code) == answer.as_ref().map_err(get_code)
        };
        if is_pruned(&answer) {
            self.pruned.extend(std::iter::repeat_n(answer.err()?, count));
            return None;
        }
        let count = count + self.answers.extract_if(.., is_same).map(|same| same.1).sum::<usize>();
        if count >= threshold {
            return Some(answer);
        }
        self.answers.push((answer, count));
        None
    }

    fn count_leading_votes(&self) -> usize {
        self.answers.iter().map(|(_, count)| *count).max().unwrap_or(0)
    }

    /// The refusal names the lowest first height from which `threshold` of the votes can answer.
    fn check_not_pruned(&mut self, threshold: usize) -> Result<(), ClientError> {
        self.pruned.sort_by_key(|problem| problem.first_height);
        self.pruned
            .get(threshold - 1)
            .map_or(Ok(()), |problem| Err(ClientError::Pruned(problem.clone())))
    }
}

fn is_pruned<T>(answer: &Answer<T>) -> bool {
    answer.as_ref().is_err_and(|problem| problem.code == ErrorCode::HistoryPruned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_equal_answers_count_towards_the_threshold() {
        let refuse = |code| Err(Problem::new(code, ""));
        let (pruned, unknown) =
            (refuse(ErrorCode::HistoryPruned), refuse(ErrorCode::UnknownAccount));
        let mut tally = Tally { answers: Vec::new(), pruned: Vec::new() };
        for answer in [Ok(1), unknown, Ok(2), pruned.clone()] {
            assert_eq!(tally.add_votes(answer, 1, 2), None);
        }
        assert!(tally.check_not_pruned(2).is_ok());
        assert_eq!(tally.add_votes(pruned, 1, 2), None);
        assert!(tally.check_not_pruned(2).is_err());
        assert_eq!(tally.add_votes(Ok(2), 1, 2), Some(Ok(2)));
    }
}
