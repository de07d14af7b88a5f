//! The preview of release 2 had one key space for all owners, but recorded the budget of a call under
//! a daily limit. Release 2 writes the same annotation, and means by it that the owner has the key.

use silverbrook_types::{Epoch, EpochHistory, Height, KeyPage, KeyedRequest};

use crate::{Annotation, CallRecord, KeyCache, Result, Submitter};

impl Submitter {
    /// Whether the preview may have written `record`. False is final. True is final once the cache has
    /// reached the record's height.
    pub fn may_predate_namespaces(&self, record: &CallRecord) -> bool {
        let (epochs, cursor) = (self.state.client.epochs(), self.state.view.borrow().cursor);
        // The preview reads neither a genesis with admin keys nor a later epoch.
        epochs.genesis().admin_keys.is_empty()
            && matches!(record.annotation, Some(Annotation::Spending(..)))
            && epochs.get_epoch_at(record.height).epoch() == Epoch(0)
            && cursor.namespace_height.is_none_or(|height| record.height < height)
    }
}

/// The first height of `page` with a request that the preview cannot have written.
pub(crate) fn find_namespace_height(page: &KeyPage) -> Option<Height> {
    let link = page.links.iter().find(|link| link.entries.iter().any(is_from_later_release));
    link.map(|link| link.height)
}

/// Like [`find_namespace_height`], for the records of an earlier release, whose links may be pruned.
pub(crate) fn find_cached_namespace_height(
    cache: &KeyCache,
    epochs: &EpochHistory,
) -> Result<Option<Height>> {
    if !epochs.genesis().admin_keys.is_empty() {
        return Ok(None);
    }
    cache.find_first_height(|record| matches!(record.annotation, Some(Annotation::Owner(_))))
}

/// The preview named no owner, and sent the guard key of each budget.
fn is_from_later_release(request: &KeyedRequest) -> bool {
    let last_key = request.calls.last().map(|call| call.key);
    request.calls.iter().any(|call| match Annotation::decode(&call.annotation) {
        Some(Annotation::Spending(budget, _)) => last_key != Some(budget.compute_guard_key(0)),
        annotation => annotation.is_some(),
    })
}
