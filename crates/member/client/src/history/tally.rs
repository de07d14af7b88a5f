//! Counts the validators' answers to one query that has no proof.

use std::collections::{BTreeMap, BTreeSet};

use silverbrook_api::{ErrorCode, Problem};
use silverbrook_types::ValidatorIndex;

/// A value, or a refusal that a retry does not change.
pub(super) type Answer<T> = Result<T, Problem>;

/// Whether the first value is a proper prefix of the second, so that a vote for the second supports both.
pub(super) type PrefixTest<'a, T> = &'a (dyn Fn(&T, &T) -> bool + Sync);

pub(super) struct Tally<T> {
    trusted_validator: Option<ValidatorIndex>,
    /// One more than the number of validators that may be faulty.
    threshold: usize,
    /// The validators that have not answered.
    pending: BTreeSet<ValidatorIndex>,
    /// The distinct answers so far, each with its number of votes.
    answers: Vec<(Answer<T>, usize)>,
    /// Of the validators that claim to have pruned the answer. Others may still have it.
    refusals: BTreeMap<ValidatorIndex, Problem>,
}

impl<T: Eq> Tally<T> {
    pub fn new(
        validators: &[ValidatorIndex],
        trusted_validator: Option<ValidatorIndex>,
        threshold: usize,
    ) -> Self {
        let pending = validators.iter().copied().collect();
        Self {
            trusted_validator,
            threshold,
            pending,
            answers: Vec::new(),
            refusals: BTreeMap::new(),
        }
    }

    /// Returns `answer` if it is the trusted validator's, or reaches the threshold.
    pub fn add_answer(
        &mut self,
        validator: ValidatorIndex,
        answer: Answer<T>,
    ) -> Option<Answer<T>> {
        self.pending.remove(&validator);
        if is_pruned(&answer) {
            self.refusals.insert(validator, answer.err()?);
            return None;
        }
        let get_code = |problem: &Problem| problem.code;
        let is_same = |other: &mut (Answer<T>, _)| {
            other.0.as_ref().map_err(get_code) == answer.as_ref().map_err(get_code)
        };
        let count = 1 + self.answers.extract_if(.., is_same).map(|same| same.1).sum::<usize>();
        if count >= self.threshold || Some(validator) == self.trusted_validator {
            return Some(answer);
        }
        self.answers.push((answer, count));
        None
    }

    /// Removes the longest value that reaches the threshold together with the values that continue it.
    pub fn take_common_prefix(&mut self, is_prefix: PrefixTest<T>) -> Option<T> {
        let values =
            || self.answers.iter().filter_map(|(it, count)| Some((it.as_ref().ok()?, count)));
        let supported = self.answers.iter().enumerate().filter_map(|(index, (answer, count))| {
            let value = answer.as_ref().ok()?;
            let longer = values().filter(|(other, _)| is_prefix(value, other));
            let vote_count = count + longer.map(|(_, count)| count).sum::<usize>();
            (vote_count >= self.threshold).then_some((vote_count, index))
        });
        let (_, index) = supported.min()?;
        self.answers.swap_remove(index).0.ok()
    }

    /// Whether the pending validators could still make an answer acceptable. Those that `is_ignored`
    /// selects do not count, unless they are more than may be faulty, besides the trusted one.
    pub fn can_reach_threshold(&self, is_ignored: impl Fn(ValidatorIndex) -> bool) -> bool {
        let (trusted, others): (Vec<_>, Vec<_>) = self
            .pending
            .iter()
            .copied()
            .partition(|&validator| Some(validator) == self.trusted_validator);
        let ignored_count = others.iter().filter(|&&validator| is_ignored(validator)).count();
        let pending_count =
            others.len() - if ignored_count < self.threshold { ignored_count } else { 0 };
        let leading_count = self.answers.iter().map(|(_, count)| *count).max().unwrap_or(0);
        !trusted.into_iter().all(is_ignored) || pending_count + leading_count >= self.threshold
    }

    /// A refusal such that a correct validator has pruned all heights below its `first_height`: the
    /// trusted validator's, or the greatest that `threshold` refusals reach.
    pub fn find_pruned_bound(&self) -> Option<&Problem> {
        self.trusted_validator.and_then(|validator| self.refusals.get(&validator)).or_else(|| {
            let mut refusals = Vec::from_iter(self.refusals.values());
            refusals.sort_by_key(|problem| problem.first_height);
            refusals.into_iter().nth_back(self.threshold - 1)
        })
    }

    pub fn into_refusals(self) -> BTreeMap<ValidatorIndex, Problem> {
        self.refusals
    }
}

pub(super) fn is_pruned<T>(answer: &Answer<T>) -> bool {
    answer.as_ref().is_err_and(|problem| problem.code == ErrorCode::HistoryPruned)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn prefix_is_the_longest_that_enough_answers_continue() {
        let is_prefix = |short: &&str, long: &&str| short != long && long.starts_with(short);
        for (answers, expected) in [
            (["abc", "x", "y"], None),
            (["abc", "ab", "abx"], Some("ab")),
            (["a", "abcd", "abc"], Some("abc")),
        ] {
            let mut tally = Tally::new(&[], None, 2);
            for (answer, index) in answers.into_iter().zip(0..) {
                assert_eq!(tally.add_answer(ValidatorIndex(index), Ok(answer)), None);
            }
            assert_eq!(tally.take_common_prefix(&is_prefix), expected);
        }
    }

    #[test]
    fn only_equal_answers_count_towards_the_threshold() {
        let refuse = |code| Err(Problem::new(code, ""));
        let (pruned, unknown) =
            (refuse(ErrorCode::HistoryPruned), refuse(ErrorCode::UnknownAccount));
        let mut tally = Tally::new(&[], None, 2);
        for (answer, index) in [Ok(1), unknown, Ok(2), pruned.clone()].into_iter().zip(0..) {
            assert_eq!(tally.add_answer(ValidatorIndex(index), answer), None);
        }
        assert!(tally.find_pruned_bound().is_none());
        assert_eq!(tally.add_answer(ValidatorIndex(4), pruned), None);
        assert!(tally.find_pruned_bound().is_some());
        assert_eq!(tally.add_answer(ValidatorIndex(5), Ok(2)), Some(Ok(2)));
    }
}
