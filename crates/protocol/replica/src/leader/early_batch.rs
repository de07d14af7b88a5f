//! The first batches of the next epoch, which are proved while the seal is finalized. Until the
//! handover, only the leader and their provers know them, and they are in no chain.

use std::collections::{HashSet, VecDeque};
use std::sync::Arc;

use silverbrook_mempool::Selected;
use silverbrook_types::{
    Action, BatchRef, ChainBatch, MemberIndex, MemberRegistry, Seal, ValidatorIndex,
};

use crate::view::View;

/// Each one's provers get a copy of all earlier ones.
pub const MAX_EARLY_BATCH_COUNT: usize = 4;

pub struct EarlyBatch {
    pub batch: Arc<ChainBatch>,
    pub work_ms: u64,
    pub provers: Vec<ValidatorIndex>,
}

impl EarlyBatch {
    /// Whether the chain's seal keeps the rules and this leader.
    pub fn is_allowed(view: &View) -> bool {
        let retires_leader = |action: &Action| {
            matches!(action, Action::SetValidatorKey { member, .. } | Action::RemoveMember { member }
                if member.0 == view.context.index.0)
        };
        find_seal(view)
            .is_some_and(|seal| seal.keeps_rules() && !seal.iterate_actions().any(retires_leader))
    }

    /// Omits the requests that `earlier` hold, and those whose key the chain's seal retires.
    pub fn filter_selection(view: &View, earlier: &VecDeque<Self>, selected: &mut Vec<Selected>) {
        let Some(seal) = find_seal(view) else { return };
        let members = seal.iterate_actions().filter_map(|action| match action {
            Action::SetTransferKey { member, .. }
            | Action::RevokeTransferKey { member }
            | Action::SetFrozen { member, .. } => Some(*member),
            _ => None,
        });
        let requests = earlier.iter().flat_map(|early| &early.batch.batch.requests);
        let keys: HashSet<_> = requests.map(|signed| signed.request.key).collect();
        let members: HashSet<MemberIndex> = members.collect();
        selected.retain(|Selected { signed, .. }| {
            !keys.contains(&signed.request.key) && !members.contains(&signed.request.key.member)
        });
    }

    /// Whether the new epoch, which `view` shows, can continue with it. Its selection saw no
    /// earlier early batch, so it may conflict with one.
    pub fn is_usable(&self, view: &View, previous_members: &MemberRegistry) -> bool {
        let mut requests = self.batch.batch.requests.iter().map(|signed| &signed.request);
        view.consensus.is_established_leader()
            && self.batch.parent == view.batches.get_tip().id
            && view.now.unix_ms < self.batch.timestamp_ms + view.settings.leader_timeout_ms
            && !view.history.has_duplicate(&self.batch)
            && view.grants.has_valid_decisions(&view.context.members, &self.batch)
            && view.context.members.salts_batches() == previous_members.salts_batches()
            && requests
                .all(|request| view.context.members.accepts_request_of(previous_members, request))
    }

    pub fn get_work(&self) -> (BatchRef, u64) {
        (self.batch.get_ref(), self.work_ms)
    }
}

fn find_seal<'a>(view: &'a View) -> Option<&'a Seal> {
    view.batches.get_batch(view.batches.get_tip().id)?.batch.seal.as_deref()
}
