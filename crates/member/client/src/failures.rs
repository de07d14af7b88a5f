//! Decides whether the failures of a call show that its answer is pruned.

use std::collections::BTreeMap;

use silverbrook_api::{ErrorCode, Problem};
use silverbrook_types::ValidatorIndex;

use crate::{CallError, Client, ClientError};

/// The validators on which a call has failed, each with its refusal if it has pruned the answer.
#[derive(Default)]
pub(crate) struct Failures(BTreeMap<ValidatorIndex, Option<Problem>>);

impl Failures {
    /// Returns whether it is the first error of `validator`.
    pub(crate) fn insert_error(&mut self, validator: ValidatorIndex, error: CallError) -> bool {
        let refusal = match error {
            CallError::Refused(problem) if problem.code == ErrorCode::HistoryPruned => {
                Some(problem)
            }
            _ => None,
        };
        self.0.insert(validator, refusal).is_none()
    }

    pub(crate) fn count_validators(&self) -> usize {
        self.0.len()
    }

    pub(crate) fn has_own_validator(&self, client: &Client) -> bool {
        self.0.keys().any(|&validator| client.route.is_own(validator))
    }

    /// Fails if a correct validator has pruned the answer, or the one that `client` is pinned to.
    /// Some correct validator has pruned as much as the returned refusal names.
    pub(crate) fn check_not_pruned(&self, client: &Client) -> Result<(), ClientError> {
        let mut refusals: Vec<_> = self.0.values().flatten().collect();
        refusals.sort_by_key(|problem| (problem.min_since_ms, problem.first_height));
        let faulty_count =
            client.committee().max_faulty().min(client.route.list_validators().len() - 1);
        let Some(max_index) = refusals.len().checked_sub(faulty_count + 1) else { return Ok(()) };
        Err(ClientError::Pruned(refusals[faulty_count.min(max_index)].clone()))
    }

    /// Like [`Self::check_not_pruned`], but an outage of more validators than may be faulty is no
    /// sign that they have pruned the answer.
    pub(crate) fn check_not_pruned_by_quorum(&self, client: &Client) -> Result<(), ClientError> {
        let (committee, validators) = (client.committee(), client.route.list_validators());
        let undecided = validators.iter().filter(|&&validator| {
            committee.contains(validator) && !matches!(self.0.get(&validator), Some(Some(_)))
        });
        if undecided.count() > committee.max_faulty() {
            Ok(())
        } else {
            self.check_not_pruned(client)
        }
    }
}
