//! Keeps the repeat of a key that a restart has discarded from doing more than its first call did.
//!
//! The ledger has no record of that call, and members repeat theirs in any order. So the cache keeps each
//! discarded result that a repeat could exceed: a rejection, which the caller may have retried under a new key,
//! and a grant, whose repeated ends name its id.

use std::sync::Arc;
use std::time::Duration;

use silverbrook_api::{GrantCursor, GrantRole};
use silverbrook_client::ClientError;
use silverbrook_types::{Denial, GrantId, GrantKey, Height, Operation, Outcome, Timeline};

use crate::{CallRecord, PendingCall, Result, State, Submission, UnsentReason};

const READ_TIMEOUT: Duration = Duration::from_secs(5);

/// What a discarded result allows.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum RepeatCheck {
    Allowed,
    Refused(UnsentReason),
    /// The grants cannot be read now.
    Undecided,
}

impl CallRecord {
    /// Whether the cache keeps this record once it is discarded.
    pub(crate) fn may_restrict_repeat(&self) -> bool {
        self.has_revocable_rejection()
            || self.outcomes.iter().any(|it| matches!(it, Outcome::Granted(_)))
    }

    /// Whether a rejected transfer or grant operation could apply to another state.
    fn has_revocable_rejection(&self) -> bool {
        self.outcomes.iter().any(|outcome| match outcome {
            Outcome::Denied(denial) => *denial != Denial::RetiredAccount,
            Outcome::InsufficientFunds | Outcome::UnknownAccount => true,
            Outcome::Applied
            | Outcome::Invalid
            | Outcome::NotOwner
            | Outcome::LinkedFailed
            | Outcome::Opened(_)
            | Outcome::QuotaExceeded
            | Outcome::Granted(_)
            | Outcome::Ended(_) => false,
        })
    }
}

impl State {
    /// A receipt answers a call before the follower reads it, which an outage may prevent for good.
    pub(crate) async fn keep_early_result(
        self: &Arc<Self>,
        submission: &Submission,
        record: &Arc<CallRecord>,
    ) {
        if record.may_restrict_repeat()
            && record.content_digest == submission.content_digest
            && record.height > self.view.borrow().cursor.height
        {
            let (key, record) = (submission.key, record.clone());
            let write =
                self.run_blocking(move |state| state.cache.write_discarded_record(key, &record));
            if let Err(error) = write.await {
                _ = self.failure.set(error);
            }
        }
    }

    /// Compares `submission` with the discarded call of its key, at `height` or a later one.
    pub(crate) async fn check_repeat(
        &self,
        submission: &Submission,
        height: Height,
    ) -> Result<RepeatCheck> {
        let mut record = None;
        if self.client.epochs().get_timeline() != Timeline::default() && !submission.is_refusal() {
            let alternative_key = submission.extension.alternative_key;
            let is_own = |record: &CallRecord| {
                alternative_key
                    .and(record.get_owner())
                    .is_none_or(|it| Some(it) == submission.get_owner())
            };
            for key in submission.iterate_keys().chain(alternative_key) {
                record = record.or(self.cache.read_discarded_record(key)?.filter(is_own));
            }
        }
        Ok(match record {
            None => RepeatCheck::Allowed,
            Some(record) if record.has_revocable_rejection() => {
                RepeatCheck::Refused(UnsentReason::DiscardedRejection)
            }
            Some(_) if self.has_earlier_pending_creation(submission) => RepeatCheck::Undecided,
            Some(record) => self.check_repeated_grants(submission, record.outcomes, height).await,
        })
    }

    /// Whether a call that was accepted before `submission` may still create a grant on one of its accounts.
    fn has_earlier_pending_creation(&self, submission: &Submission) -> bool {
        let list_accounts = |submission: &Submission| {
            let terms = submission.operations().iter().filter_map(Operation::get_grant_terms);
            Vec::from_iter(terms.map(|terms| terms.account))
        };
        let (accounts, pending) = (list_accounts(submission), self.pending.lock());
        let get_order = |call: &PendingCall| (call.accepted().accepted_ms, call.submission().key);
        let Some(own_order) = pending.get(&submission.key).map(get_order) else { return false };
        pending.values().any(|call| {
            !call.is_resolved()
                && get_order(call) < own_order
                && list_accounts(call.submission()).iter().any(|it| accounts.contains(it))
        })
    }

    async fn check_repeated_grants(
        &self,
        submission: &Submission,
        outcomes: Vec<Outcome>,
        height: Height,
    ) -> RepeatCheck {
        let (owner, operations) = (self.signer.member(), submission.operations());
        for (offset, (operation, outcome)) in operations.iter().zip(outcomes).enumerate() {
            let (&Operation::CreateGrant { terms, .. }, Outcome::Granted(id)) =
                (operation, outcome)
            else {
                continue;
            };
            if self.client.epochs().get_latest().members.is_ended_by_kept_seal(id) {
                return RepeatCheck::Refused(UnsentReason::DiscardedGrant);
            }
            let Ok(live_id) =
                self.find_live_id(GrantKey { owner, account: terms.account }, height).await
            else {
                return RepeatCheck::Undecided;
            };
            let new_id =
                GrantId::compute_for_call(owner, submission.key, terms, offset).with_terms(terms);
            // The end of an id with these parties applies to their later mandate, but never to a lock.
            let keeps_ends = !terms.is_locked && id.with_terms(terms) == id;
            match live_id {
                Some(live_id) if live_id == id => {}
                // The call had created its grant, so the live one had ended before it.
                Some(_) if new_id == id => {
                    return RepeatCheck::Refused(UnsentReason::UnrepeatedEnd);
                }
                _ if new_id == id || keeps_ends => {}
                _ => return RepeatCheck::Refused(UnsentReason::DiscardedGrant),
            }
        }
        RepeatCheck::Allowed
    }

    async fn find_live_id(
        &self,
        key: GrantKey,
        height: Height,
    ) -> std::result::Result<Option<GrantId>, ClientError> {
        let (party, cursor) = ((key.owner, GrantRole::Owner), GrantCursor(key));
        let page = self.client.list_grants(party, cursor, 1, height, READ_TIMEOUT).await?;
        let grant = page.grants.first().map(|record| record.grant);
        Ok(grant.filter(|grant| grant.account == key.account).map(|grant| grant.grant_id))
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_mock_ledger::{Behaviour, create_transfer, start_ledger};
    use silverbrook_types::Call;

    use super::*;
    use crate::{KeyCache, Resolution, Submitter, SubmitterConfig};

    #[tokio::test(flavor = "multi_thread")]
    async fn rejection_is_in_the_cache_before_its_answer() {
        let (_ledger, client, signer) = start_ledger([Behaviour::Honest; 4]).await;
        let directory = tempfile::tempdir().unwrap();
        let cache = KeyCache::open(directory.path()).unwrap();
        let submitter =
            Submitter::start(client, signer, cache, SubmitterConfig::default()).unwrap();
        for index in 0..20 {
            let call =
                Call { operations: vec![create_transfer(u64::MAX, false)], ..Call::default() };
            let submission = Submission::new(&format!("key-{index}").parse().unwrap(), call);
            let (key, cache) = (submission.key, &submitter.state.cache);
            let handle = submitter.submit_call(submission).unwrap();
            let resolution = submitter.wait_for_resolution(&handle, Duration::from_secs(60)).await;
            assert!(
                matches!(resolution, Some(Resolution::Saved(it)) if it.has_revocable_rejection())
            );
            // The follower replaces the first with the second in one write.
            let early_record = cache.read_discarded_record(key).unwrap();
            assert!(early_record.or(cache.read_record(key).unwrap()).is_some(), "key-{index}");
        }
    }
}
