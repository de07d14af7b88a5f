//! Executes a batch that may start with quota changes.

use silverbrook_executor::{self as executor, ExecutionError, collect_leaves, compute_outcomes};
use silverbrook_state::State;
use silverbrook_state::layout::get_addresses;
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_HEIGHT};
use silverbrook_types::{GenesisRoot, Height, MemberOperation, Transition};

use crate::{QuotaChange, Statement};

/// Everything that the prover needs for one batch. It does not borrow the state.
#[derive(Clone, Debug)]
pub struct Witness {
    pub member_count: usize,
    pub quota_changes: Vec<QuotaChange>,
    /// Its previous root, leaves and siblings are those before the quota changes.
    pub batch: executor::Witness,
}

impl Witness {
    pub fn get_statement(&self) -> Statement<'_> {
        Statement {
            transition: self.batch.transition,
            member_count: self.member_count,
            quota_changes: &self.quota_changes,
            operations: &self.batch.operations,
            outcomes: &self.batch.outcomes,
        }
    }
}

/// Applies `quota_changes`, then executes `operations`. An error leaves `state` unchanged.
pub fn execute_batch(
    state: &mut State,
    genesis_root: GenesisRoot,
    height: Height,
    quota_changes: &[QuotaChange],
    operations: &[MemberOperation],
) -> Result<Witness, ExecutionError> {
    let (count, member_count) = (quota_changes.len() + operations.len(), state.quotas().len());
    if height.0 >= MAX_HEIGHT {
        return Err(ExecutionError::HeightTooLarge { height });
    } else if count > MAX_BATCH_OPERATIONS {
        return Err(ExecutionError::TooManyOperations { count });
    }
    let mut quotas = state.quotas().to_vec();
    for (index, &QuotaChange { member, quota }) in quota_changes.iter().enumerate() {
        let error = ExecutionError::UnknownMember { index, member, member_count };
        *quotas.get_mut(member.as_usize()).ok_or(error)? = quota;
    }
    // The outcomes need the new quotas, and name leaves that are read under the old ones.
    state.swap_quotas(&mut quotas);
    let outcomes = compute_outcomes(state, operations);
    state.swap_quotas(&mut quotas);
    let outcomes = outcomes?;
    let results = operations.iter().zip(&outcomes);
    let addresses = (quota_changes.iter().flat_map(QuotaChange::get_addresses))
        .chain(results.flat_map(|(operation, &outcome)| get_addresses(operation, outcome)));
    let (leaves, siblings) = collect_leaves(state, addresses);
    let (previous_root, account_count) = (state.root(), state.account_count());

    state.swap_quotas(&mut quotas);
    state.apply_outcomes(operations, &outcomes)?;
    let batch = executor::Witness {
        transition: Transition { genesis_root, height, previous_root, new_root: state.root() },
        operations: operations.to_vec(),
        outcomes,
        account_count,
        leaves,
        siblings,
    };
    Ok(Witness { member_count, quota_changes: quota_changes.to_vec(), batch })
}
