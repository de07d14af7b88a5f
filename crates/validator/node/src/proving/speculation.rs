//! A copy of the accounts that runs ahead of finality, on whichever branch is being proved.
//!
//! A small batch gets its witness on arrival, so that a task starts at once. A large one changes only
//! the values. The tree is then hashed between two proofs, for several batches at once.

use std::collections::VecDeque;
use std::sync::Arc;

use silverbrook_executor::{ExecutionError, Witness, execute_batch, execute_batch_lazily};
use silverbrook_replica::ProveTask;
use silverbrook_state::{LazyState, State, Undo};
use silverbrook_types::{
    ChainBatch, Digest, FinalityHeader, FinalizedBatch, GenesisRoot, Height, RowOutcome,
};

use crate::NodeError;
use crate::read_store::{apply_finalized_batch, check_root};

/// A batch of up to this many operations gets its witness on arrival.
const MAX_EAGER_OPERATIONS: usize = 4096;
/// An idle prover hashes the tree after this many operations. A task hashes the rest, which takes a few
/// percent of a large proof's time.
const MAX_UNHASHED_OPERATIONS: usize = 1 << 16;

pub(super) struct Speculation {
    genesis_root: GenesisRoot,
    /// The state after `base` and all of `executed`.
    state: LazyState,
    base: FinalityHeader,
    /// One entry for each height after `base`.
    executed: VecDeque<ExecutedBatch>,
    /// The operations executed since the tree was last hashed.
    unhashed_count: usize,
}

struct ExecutedBatch {
    batch_digest: Digest,
    outcomes: Vec<RowOutcome>,
    /// `None` if the batch was executed without hashing.
    witness: Option<Arc<Witness>>,
    undo: Undo,
}

impl Speculation {
    /// `state` is the finalized state at `base`.
    pub fn new(genesis_root: GenesisRoot, state: State, base: FinalityHeader) -> Self {
        Self {
            genesis_root,
            state: LazyState::new(state),
            base,
            executed: VecDeque::new(),
            unhashed_count: 0,
        }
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
            Some(entry) if entry.id != self.base.batch_id => return Ok(None),
            None if task.base_root != self.base.state_root => {
                let (expected, actual) = (task.base_root, self.base.state_root);
                return Err(NodeError::RootMismatch { height: task.base_height, expected, actual });
            }
            _ => {}
        }
        for (index, entry) in entries.iter().enumerate() {
            let needs_witness = index + 1 == entries.len();
            let is_reusable = |done: &ExecutedBatch| {
                done.batch_digest == entry.batch_digest
                    && (done.witness.is_some() || !needs_witness)
            };
            if !self.executed.get(index).is_some_and(is_reusable) {
                self.revert_to(index);
                self.execute_next(entry, needs_witness)?;
            }
        }
        Ok(entries.len().checked_sub(1).and_then(|index| self.executed[index].witness.clone()))
    }

    /// Executes `entry`, which must be for the next height. If it is on another branch,
    /// [`Self::compute_witness`] reverts what differs.
    pub fn execute_ahead(&mut self, entry: &ChainBatch) -> Result<(), NodeError> {
        self.execute_next(entry, entry.operation_count <= MAX_EAGER_OPERATIONS)
    }

    pub fn is_rehash_due(&self) -> bool {
        self.unhashed_count >= MAX_UNHASHED_OPERATIONS
    }

    pub fn rehash_tree(&mut self) {
        self.state.rehash();
        self.unhashed_count = 0;
    }

    /// Moves the base to `finalized`, which must be the height after it. Its root is compared
    /// unless the batch was executed without hashing.
    pub fn advance_base(&mut self, finalized: &FinalizedBatch) -> Result<(), NodeError> {
        let header = finalized.header();
        let is_finalized = |done: &mut ExecutedBatch| {
            done.batch_digest == header.batch_digest
                && done.outcomes == finalized.outcomes
                && done
                    .witness
                    .as_ref()
                    .is_none_or(|witness| witness.transition.new_root == header.state_root)
        };
        if self.executed.pop_front_if(is_finalized).is_none() {
            self.revert_to(0);
            apply_finalized_batch(&mut self.state, finalized)?;
            check_root(self.state.rehash(), header)?;
        }
        self.base = *header;
        Ok(())
    }

    pub fn get_next_height(&self) -> Height {
        self.base.height + (self.executed.len() as u64 + 1)
    }

    fn execute_next(&mut self, entry: &ChainBatch, needs_witness: bool) -> Result<(), NodeError> {
        let (height, input) = (self.get_next_height(), entry.batch.collect_input());
        let describe_error =
            |error: ExecutionError| NodeError::Proving { height, reason: error.to_string() };
        let (outcomes, witness, undo) = if needs_witness {
            self.unhashed_count = 0;
            let (witness, undo) =
                execute_batch(self.state.rehash(), self.genesis_root, height, input)
                    .map_err(describe_error)?;
            (witness.outcomes.clone(), Some(Arc::new(witness)), undo)
        } else {
            self.unhashed_count += input.operations.len();
            let (outcomes, undo) =
                execute_batch_lazily(&mut self.state, &input).map_err(describe_error)?;
            (outcomes, None, undo)
        };
        let batch_digest = entry.batch_digest;
        self.executed.push_back(ExecutedBatch { batch_digest, outcomes, witness, undo });
        Ok(())
    }

    /// Keeps the first `count` executed batches.
    fn revert_to(&mut self, count: usize) {
        for done in self.executed.drain(count..).rev() {
            self.state.revert(done.undo);
        }
    }
}

#[cfg(test)]
mod tests {
    use silverbrook_types::{
        Account, AccountId, Amount, Batch, BatchId, BatchRef, Certificate, MemberIndex, Operation,
        Request, RequestId, RequestKey, Round, SignedRequest, StateRoot, Transfer,
    };

    use super::*;

    /// A branch is the amounts that its batches move from account 0, which starts with 10. The
    /// batch of an even amount is large: it repeats its transfer.
    type Branch<'a> = &'a [u8];

    fn create_entry(branch: Branch) -> Arc<ChainBatch> {
        let amount = Amount(branch[branch.len() - 1].into());
        let transfer = Transfer { to: AccountId(1), amount, ..Default::default() };
        let key = RequestKey { member: MemberIndex(0), id: RequestId::default() };
        let operation_count = if amount.0.is_multiple_of(2) { MAX_EAGER_OPERATIONS + 1 } else { 1 };
        let request = Request::new(key, 0, vec![Operation::Transfer(transfer); operation_count]);
        let requests = vec![SignedRequest { request, signature: Default::default() }];
        let parent = match &branch[..branch.len() - 1] {
            [] => BatchRef { height: Height(0), id: BatchId::default() },
            ancestors => create_entry(ancestors).get_ref(),
        };
        Arc::new(ChainBatch::new(parent, 0, Arc::new(Batch::new(requests))))
    }

    fn create_genesis_state() -> State {
        let account = Account { owner: MemberIndex(0), balance: Amount(10) };
        State::new(vec![account; 2], vec![0]).unwrap()
    }

    /// The witness of the last batch of `branch`, from a fresh state.
    fn execute_branch(branch: Branch) -> Witness {
        let mut state = create_genesis_state();
        let witnesses = (1..=branch.len()).map(|length| {
            let entry = create_entry(&branch[..length]);
            let operations = entry.batch.collect_operations();
            execute_batch(&mut state, GenesisRoot::default(), entry.height, &operations).unwrap().0
        });
        witnesses.collect::<Vec<_>>().pop().unwrap()
    }

    fn create_header(height: Height, state_root: StateRoot) -> FinalityHeader {
        FinalityHeader {
            height,
            parent: Digest::default(),
            batch_id: BatchId::default(),
            round: Round(0),
            batch_digest: Digest::default(),
            timestamp_ms: 0,
            state_root,
            receipt_root: Digest::default(),
            lanes: None,
            epoch: Default::default(),
            is_seal: false,
            grant_root: None,
            history_root: None,
        }
    }

    fn create_speculation() -> Speculation {
        let state = create_genesis_state();
        let base = create_header(Height(0), state.root());
        Speculation::new(GenesisRoot::default(), state, base)
    }

    fn create_finalized(branch: Branch) -> FinalizedBatch {
        let Witness { transition, outcomes, .. } = execute_branch(branch);
        let ChainBatch { id: batch_id, height, batch_digest, batch, .. } =
            (*create_entry(branch)).clone();
        let header = create_header(height, transition.new_root);
        let statement = FinalityHeader { batch_id, batch_digest, ..header };
        let (signers, signature) = Default::default();
        FinalizedBatch {
            certificate: Certificate { statement, signers, signature },
            batch,
            outcomes,
            checkpoint: None,
            history: None,
        }
    }

    /// Runs a task from genesis, and returns whether it yielded a witness, which must be right.
    fn check_task(speculation: &mut Speculation, branch: Branch) -> bool {
        let chain = (1..=branch.len()).map(|length| create_entry(&branch[..length])).collect();
        let task =
            ProveTask { base_height: Height(0), base_root: create_genesis_state().root(), chain };
        let Some(actual) = speculation.compute_witness(&task).unwrap() else { return false };
        let expected = execute_branch(branch);
        assert_eq!(
            (actual.transition, &actual.outcomes),
            (expected.transition, &expected.outcomes)
        );
        true
    }

    #[test]
    fn witness_is_right_after_any_change_of_branch() {
        let mut speculation = create_speculation();
        speculation.execute_ahead(&create_entry(&[7])).unwrap();
        for branch in [&[1, 2, 8][..], &[1], &[1, 1, 8], &[2, 1, 8], &[1, 2, 8, 3]] {
            assert!(check_task(&mut speculation, branch));
        }
    }

    #[test]
    fn large_batches_get_a_witness_only_for_a_task() {
        let (mut speculation, branch) = (create_speculation(), [1, 2, 8, 4, 1]);
        for length in 1..=branch.len() {
            speculation.execute_ahead(&create_entry(&branch[..length])).unwrap();
        }
        let has_witness = speculation.executed.iter().map(|done| done.witness.is_some());
        assert_eq!(has_witness.collect::<Vec<_>>(), [true, false, false, false, true]);
        for length in [1, 2] {
            speculation.advance_base(&create_finalized(&branch[..length])).unwrap();
        }
        assert_eq!(speculation.executed.len(), 3);
        for task_branch in [&branch[..4], &branch[..3], &[1, 2, 5], &branch] {
            assert!(check_task(&mut speculation, task_branch));
        }
    }

    #[test]
    fn rehash_is_due_after_many_large_batches_and_keeps_the_witnesses_right() {
        let (mut speculation, branch) = (create_speculation(), [2; 17]);
        for length in 1..=16 {
            assert!(!speculation.is_rehash_due());
            speculation.execute_ahead(&create_entry(&branch[..length])).unwrap();
        }
        assert!(speculation.is_rehash_due());
        speculation.rehash_tree();
        assert!(!speculation.is_rehash_due());
        assert!(
            check_task(&mut speculation, &branch) && check_task(&mut speculation, &branch[..3])
        );
    }

    #[test]
    fn task_with_an_old_base_skips_finalized_batches_and_lost_branches() {
        let mut speculation = create_speculation();
        assert!(check_task(&mut speculation, &[1, 2, 3]));
        speculation.advance_base(&create_finalized(&[1])).unwrap();
        speculation.advance_base(&create_finalized(&[1, 5])).unwrap();
        assert!(check_task(&mut speculation, &[1, 5, 3]));
        for obsolete in [&[1][..], &[1, 5], &[1, 2, 3]] {
            assert!(!check_task(&mut speculation, obsolete));
        }
    }

    #[test]
    fn certified_root_that_differs_from_the_executed_one_is_an_error() {
        let mut speculation = create_speculation();
        assert!(check_task(&mut speculation, &[1]));
        let mut finalized = create_finalized(&[1]);
        finalized.certificate.statement.state_root = StateRoot::default();
        assert!(matches!(
            speculation.advance_base(&finalized),
            Err(NodeError::RootMismatch { .. })
        ));
    }
}
