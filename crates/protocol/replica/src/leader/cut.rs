//! The leader's next batch, from its selection until it has an id (rule O5).
//!
//! A selection is fitted on the replica's thread. A job would cost two waits for a core, during which
//! no further batch can be cut.

use std::sync::Arc;

use silverbrook_mempool::Selected;
use silverbrook_types::{
    Batch, BatchRef, ChainBatch, GrantTable, MemberRegistry, Round, Seal, Term,
};

use crate::ProofSystem;

pub(crate) enum CutStart {
    Ready(Box<Cut>),
    After {
        delay_ms: u64,
    },
    /// No batch is due before the next input.
    Idle,
}

#[derive(Clone, Debug, PartialEq)]
pub(crate) struct Cut {
    pub term: Term,
    pub parent: BatchRef,
    pub timestamp_ms: u64,
    /// In fair order until it is fitted, and then in order of arrival.
    pub selected: Vec<Selected>,
    /// The operations that fit in the preferred work, if the selection has more.
    pub preferred_count: Option<usize>,
    /// In place of requests.
    pub seal: Option<Seal>,
}

/// Rule O5: a batch exceeds the preferred work only in order to hold `min_operation_count`.
#[derive(Clone, Copy, Debug, PartialEq)]
pub(crate) struct CutSize {
    /// `None` for that of [`ProofSystem::get_preferred_cost`].
    pub preferred_work_ms: Option<u64>,
    pub max_work_ms: u64,
    pub min_operation_count: usize,
}

impl Cut {
    /// `grants` is the table after the parent.
    pub fn into_batch(
        self,
        round: Round,
        grants: &GrantTable,
        members: &MemberRegistry,
    ) -> ChainBatch {
        let requests = self.selected.into_iter().map(|selected| selected.signed).collect();
        let mut batch = Batch { seal: self.seal.map(Arc::new), ..Batch::new(requests) };
        if members.salts_batches() {
            batch.add_salt();
        }
        let height = self.parent.height.next();
        batch.set_grant_decisions(grants.decide_batch(members, height, self.timestamp_ms, &batch));
        ChainBatch::with_round(self.parent, round, self.timestamp_ms, Arc::new(batch))
    }

    /// Keeps the requests that fit in `size`, and at least one.
    pub fn fit_size_class(mut self, system: &dyn ProofSystem, size: CutSize) -> Self {
        let requests = || self.selected.iter().map(|selected| &selected.signed.request);
        let operations: Vec<_> =
            requests().flat_map(|request| request.iterate_operations()).collect();
        let small_work_ms = system.get_preferred_cost().work_ms;
        let mut work_ms = size.preferred_work_ms.unwrap_or(small_work_ms).min(size.max_work_ms);
        let mut length = system.choose_batch_length(&operations, work_ms);
        let is_full =
            length < operations.len() && system.estimate_cost(&operations).work_ms > work_ms;
        let preferred_count = is_full.then_some(length);
        // A small remainder is not worth the next size class, which takes twice as long.
        let min_length = size.min_operation_count.min(operations.len() * 3 / 4);
        while length < min_length && work_ms < size.max_work_ms {
            work_ms = (2 * work_ms + 1).min(size.max_work_ms);
            length = system.choose_batch_length(&operations, work_ms);
        }
        let mut operation_count = 0;
        let fitting = requests().take_while(|request| {
            operation_count += request.operations.len();
            operation_count <= length
        });
        let request_count = fitting.count().max(1);
        self.preferred_count = preferred_count;
        self.selected.truncate(request_count);
        self.selected.sort_unstable_by_key(Selected::sequence);
        self
    }
}
