//! Keeps a key that a restart has discarded from giving a grant that its first call did not give.
//!
//! The ledger has no record of that call, and the restart has changed the grants that it met. So the cache
//! keeps its result, and a repeat is sent only if the repeated ends of that result's grant still apply to it.

use std::time::Duration;

use silverbrook_types::{GrantId, Height, Operation, Outcome};

use crate::{CallRecord, Result, State, Submission};

const READ_TIMEOUT: Duration = Duration::from_secs(5);

impl CallRecord {
    /// Whether the record may be that of a creation or a renewal.
    pub(crate) fn may_have_grant(&self) -> bool {
        let is_verdict = |outcome| matches!(outcome, Outcome::Granted(_) | Outcome::Denied(_));
        self.outcomes.iter().copied().any(is_verdict)
    }
}

impl State {
    /// Whether `submission` would give a grant that its discarded call did not give, at `height` or later.
    /// `None` if the grants cannot be read.
    pub(crate) async fn changes_discarded_grant(
        &self,
        submission: &Submission,
        height: Height,
    ) -> Result<Option<bool>> {
        let (operations, mut record) = (submission.operations(), None);
        if operations.iter().any(|operation| operation.get_grant_terms().is_some()) {
            for key in submission.iterate_keys() {
                record = record.or(self.cache.read_discarded_record(key)?);
            }
        }
        let outcomes = record.map(|record| record.outcomes).unwrap_or_default();
        for (offset, (operation, outcome)) in operations.iter().zip(outcomes).enumerate() {
            let Some(terms) = operation.get_grant_terms() else { continue };
            let Outcome::Granted(id) = outcome else { return Ok(Some(true)) };
            let new_id =
                GrantId::compute_for_call(self.signer.member(), submission.key, terms, offset);
            // The end of an id with these parties applies to their later mandate, but never to a lock.
            let keeps_ends = matches!(operation, Operation::RenewGrant { .. })
                || new_id.with_terms(terms) == id
                || !terms.is_locked && id.with_terms(terms) == id;
            if self.client.epochs().get_latest().members.is_ended_by_kept_seal(id) {
                return Ok(Some(true));
            } else if !keeps_ends {
                match self.client.get_grant(id, height, READ_TIMEOUT).await {
                    Ok(Some(_)) => {}
                    Ok(None) => return Ok(Some(true)),
                    Err(_) => return Ok(None),
                }
            }
        }
        Ok(Some(false))
    }
}
