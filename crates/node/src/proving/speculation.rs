//! A copy of the accounts that runs ahead of finality, on whichever branch is being proved.

use std::collections::VecDeque;
use std::sync::Arc;

use silverbrook_executor::{Witness, execute_batch};
use silverbrook_replica::ProveTask;
use silverbrook_state::{State, Undo};
use silverbrook_types::{Batch, Digest, FinalityHeader, FinalizedBatch, GenesisRoot, Height};

use crate::NodeError;
use crate::read_store::apply_certified_outcomes;

pub(super) struct Speculation {
    genesis_root: GenesisRoot,
    /// The state after `base` and all of `executed`.
    state: State,
    base: FinalityHeader,
    /// One entry for each height after `base`.
    executed: VecDeque<ExecutedBatch>,
}

struct ExecutedBatch {
    batch_digest: Digest,
    witness: Arc<Witness>,
    undo: Undo,
}

impl Speculation {
    /// `state` is the finalized state at `base`.
    pub fn new(genesis_root: GenesisRoot, state: State, base: FinalityHeader) -> Self {
        Self { genesis_root, state, base, executed: VecDeque::new() }
    }

    pub fn base_height(&self) -> Height {
        self.base.height
    }

    /// Executes the batches of `task` that are not yet executed, and returns the witness of the
    /// last. `None` if that batch is finalized, or on a branch that lost. The base of `task` must
    /// not be above this one.
    pub fn compute_witness(&mut self, task: &ProveTask) -> Result<Option<Arc<Witness>>, NodeError> {
        let finalized_count = (self.base.height.0 - task.base_height.0) as usize;
        let Some((finalized, entries)) = task.chain.split_at_checked(finalized_count) else {
            return Ok(None);
        };
        match finalized.last() {
            Some(entry) if entry.block_id != self.base.block_id => return Ok(None),
            None if task.base_root != self.base.state_root => {
                let (expected, actual) = (task.base_root, self.base.state_root);
                return Err(NodeError::RootMismatch { height: task.base_height, expected, actual });
            }
            _ => {}
        }
        for (index, entry) in entries.iter().enumerate() {
            if self.executed.get(index).is_none_or(|done| done.batch_digest != entry.batch_digest) {
                self.revert_to(index);
                self.execute_next(entry.batch_digest, &entry.batch)?;
            }
        }
        Ok(entries.len().checked_sub(1).map(|index| self.executed[index].witness.clone()))
    }

    /// Executes a proposed batch if it is for the next height. If it is on another branch,
    /// [`Self::compute_witness`] reverts what differs.
    pub fn execute_ahead(
        &mut self,
        height: Height,
        batch_digest: Digest,
        batch: &Batch,
    ) -> Result<(), NodeError> {
        if height == self.get_next_height() {
            self.execute_next(batch_digest, batch)?;
        }
        Ok(())
    }

    /// Moves the base to `finalized`, which must be the height after it.
    pub fn advance_base(&mut self, finalized: &FinalizedBatch) -> Result<(), NodeError> {
        let header = finalized.header();
        let is_finalized = |done: &mut ExecutedBatch| {
            done.batch_digest == header.batch_digest
                && done.witness.transition.new_root == header.state_root
        };
        if self.executed.pop_front_if(is_finalized).is_none() {
            self.revert_to(0);
            let operations = finalized.batch.collect_operations();
            apply_certified_outcomes(&mut self.state, &operations, &finalized.outcomes, header)?;
        }
        self.base = *header;
        Ok(())
    }

    fn get_next_height(&self) -> Height {
        self.base.height + (self.executed.len() as u64 + 1)
    }

    fn execute_next(&mut self, batch_digest: Digest, batch: &Batch) -> Result<(), NodeError> {
        let (height, operations) = (self.get_next_height(), batch.collect_operations());
        let (witness, undo) =
            execute_batch(&mut self.state, self.genesis_root, height, &operations)
                .map_err(|error| NodeError::Proving { height, reason: error.to_string() })?;
        self.executed.push_back(ExecutedBatch { batch_digest, witness: Arc::new(witness), undo });
        Ok(())
    }

    /// Keeps the first `count` executed batches.
    fn revert_to(&mut self, count: usize) {
        for done in self.executed.drain(count..).rev() {
            self.state.revert(done.undo);
        }
    }
}
