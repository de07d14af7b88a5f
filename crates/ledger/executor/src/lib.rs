//! Evaluates the ledger rules on a [`State`] and collects the witness for the batch proof.
//!
//! Invariants: a batch has exactly one valid list of outcomes; [`execute_batch`] changes nothing
//! when it returns an error; the finality path does not link this crate.

mod rules;

use std::array;

use silverbrook_stark::hash::Digest;
use silverbrook_state::layout::{
    SLOTS_PER_LEAF, Slot, collect_leaf_indices, get_addresses, get_quota_addresses,
};
use silverbrook_state::{LazyState, State, StateError, Undo, derive_quotas};
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_HEIGHT};
use silverbrook_types::{
    Account, BatchInput, BatchSalt, BatchStatement, GenesisRoot, Height, MemberIndex,
    MemberOperation, QuotaChange, RowOutcome, Transition,
};

/// Everything that the prover needs for one batch. It does not borrow the state.
#[derive(Clone, Debug)]
pub struct Witness {
    pub transition: Transition,
    /// Includes the members that the batch adds.
    pub member_count: usize,
    pub quota_changes: Vec<QuotaChange>,
    pub operations: Vec<MemberOperation>,
    pub outcomes: Vec<RowOutcome>,
    pub salt: Option<BatchSalt>,
    /// The account count before the batch.
    pub account_count: u32,
    /// The leaves that the batch accesses, before the batch, in order of index.
    pub leaves: Vec<Leaf>,
    /// The result of [`State::collect_siblings`] for `leaves`.
    pub siblings: Vec<Digest>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Leaf {
    pub index: u32,
    pub slots: [Slot; SLOTS_PER_LEAF],
}

#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum ExecutionError {
    #[error("height {height} is not below the limit of {MAX_HEIGHT}")]
    HeightTooLarge { height: Height },
    #[error("batch has {count} operations, over the limit of {MAX_BATCH_OPERATIONS}")]
    TooManyOperations { count: usize },
    #[error("operation {index} has member {member}, expected an index below {member_count}")]
    UnknownMember { index: usize, member: MemberIndex, member_count: usize },
    #[error("transfer {index} is linked, but is not followed by a transfer")]
    MalformedLink { index: usize },
    #[error(transparent)]
    State(#[from] StateError),
}

impl Witness {
    pub fn get_statement(&self) -> BatchStatement<'_> {
        let Self {
            transition,
            member_count,
            ref quota_changes,
            ref operations,
            ref outcomes,
            salt,
            ..
        } = *self;
        BatchStatement { transition, member_count, quota_changes, operations, outcomes, salt }
    }
}

/// Executes `input` and updates `state`.
///
/// The outcomes and the new root are in the witness. [`State::revert`] takes the [`Undo`].
pub fn execute_batch(
    state: &mut State,
    genesis_root: GenesisRoot,
    height: Height,
    input: impl Into<BatchInput>,
) -> Result<(Witness, Undo), ExecutionError> {
    if height.0 >= MAX_HEIGHT {
        return Err(ExecutionError::HeightTooLarge { height });
    }
    let input = input.into();
    let outcomes = evaluate_input(state.accounts(), state.quotas(), &input)?;
    let mut witness = collect_witness(state, genesis_root, height, input.clone(), outcomes);
    let undo = state.apply_batch(&input, &witness.outcomes)?;
    witness.transition.new_root = state.root();
    Ok((witness, undo))
}

/// Like [`execute_batch`], but hashes nothing and returns only the outcomes.
pub fn execute_batch_lazily(
    state: &mut LazyState,
    input: &BatchInput,
) -> Result<(Vec<RowOutcome>, Undo), ExecutionError> {
    let outcomes = evaluate_input(state.accounts(), state.quotas(), input)?;
    let undo = state.apply_batch(input, &outcomes)?;
    Ok((outcomes, undo))
}

/// Returns the outcomes of `operations` without changing `state`.
pub fn compute_outcomes(
    state: &State,
    operations: &[MemberOperation],
) -> Result<Vec<RowOutcome>, ExecutionError> {
    rules::evaluate_batch(state.accounts(), state.quotas(), operations)
}

/// [`compute_outcomes`] for a batch that may also set quotas.
pub fn compute_batch_outcomes(
    state: &State,
    input: &BatchInput,
) -> Result<Vec<RowOutcome>, ExecutionError> {
    evaluate_input(state.accounts(), state.quotas(), input)
}

fn evaluate_input(
    accounts: &[Account],
    quotas: &[u32],
    input: &BatchInput,
) -> Result<Vec<RowOutcome>, ExecutionError> {
    // A quota change takes the row of one operation.
    let count = input.quota_changes.len()
        + input.operations.len()
        + input.salt.map_or(0, |_| BatchSalt::ROW_COUNT);
    if count > MAX_BATCH_OPERATIONS {
        return Err(ExecutionError::TooManyOperations { count });
    }
    rules::evaluate_batch(accounts, &derive_quotas(quotas, input)?, &input.operations)
}

/// Reads the part of `state` that `input` accesses. The transition's new root is left equal to
/// its previous root.
pub fn collect_witness(
    state: &State,
    genesis_root: GenesisRoot,
    height: Height,
    input: impl Into<BatchInput>,
    outcomes: Vec<RowOutcome>,
) -> Witness {
    let BatchInput { new_member_count, quota_changes, operations, salt } = input.into();
    let results = operations.iter().zip(&outcomes);
    let salt_rows = salt.into_iter().flat_map(BatchSalt::list_rows);
    let addresses = (quota_changes.iter().flat_map(get_quota_addresses))
        .chain(results.flat_map(|(operation, &outcome)| get_addresses(operation, outcome)))
        .chain(salt_rows.flat_map(|row| get_addresses(&row, BatchSalt::ROW_OUTCOME)));
    let (leaves, siblings) = collect_leaves(state, addresses);
    let root = state.root();
    Witness {
        transition: Transition { genesis_root, height, previous_root: root, new_root: root },
        member_count: state.quotas().len() + new_member_count,
        quota_changes,
        operations,
        outcomes,
        salt,
        account_count: state.account_count(),
        leaves,
        siblings,
    }
}

/// Returns the leaves that hold `addresses`, and their siblings, as a [`Witness`] lists them.
pub fn collect_leaves(
    state: &State,
    addresses: impl Iterator<Item = u32>,
) -> (Vec<Leaf>, Vec<Digest>) {
    let leaf_indices = collect_leaf_indices(addresses);
    let read_leaf = |&index: &u32| Leaf {
        index,
        slots: array::from_fn(|offset| {
            state.get_slot(index * SLOTS_PER_LEAF as u32 + offset as u32)
        }),
    };
    (leaf_indices.iter().map(read_leaf).collect(), state.collect_siblings(&leaf_indices))
}
