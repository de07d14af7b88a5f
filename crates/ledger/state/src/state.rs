//! The ledger state and the application of proved outcomes to it.

use std::fmt;

use p3_field::PrimeCharacteristicRing;
use rayon::prelude::*;
use silverbrook_stark::Val;
use silverbrook_stark::hash::{Digest, decode_state_root, encode_state_root};
use silverbrook_types::limits::{MAX_ACCOUNTS, MAX_MEMBERS, MAX_SUPPLY};
use silverbrook_types::{
    Account, AccountId, Amount, BatchInput, MemberIndex, MemberOperation, RowOperation, RowOutcome,
    StateRoot,
};

use crate::StateError;
use crate::layout::{
    ACCOUNT_ROOT_LEVEL, COUNT_NODE_INDEX, COUNT_NODE_LEVEL, FIRST_QUOTA_ADDRESS, SLOTS_PER_LEAF,
    STATE_ROOT_LEVEL, Slot, encode_account_count, hash_pair,
};
use crate::tree::{SlotValue, Tree};

/// Collecting fewer siblings than this takes less time than waking another thread.
const MIN_TASK_LEAF_COUNT: usize = 2048;

/// All accounts and remaining quotas with their tree: 32 bytes per account.
///
/// Hashing runs on the current rayon pool.
#[derive(Clone)]
pub struct State {
    accounts: Tree<Account>,
    quotas: Tree<u32>,
    root: StateRoot,
}

/// The changes of one batch, for [`State::revert`].
#[derive(Clone, Debug, Default)]
pub struct Undo {
    /// Each written account with its previous balance, in order of writing.
    balances: Vec<(AccountId, Amount)>,
    /// The member of each applied open.
    openers: Vec<MemberIndex>,
    /// All quotas before the batch, if it added a member or set a quota.
    quotas: Option<Vec<u32>>,
}

/// Returns the state root of a genesis from its account root. The accounts and the quotas together
/// must fit the tree, because circuit 1 has no rule for a full tree.
pub fn compute_state_root(
    account_root: [u8; 32],
    account_count: u32,
    quotas: &[u32],
) -> Result<StateRoot, StateError> {
    let quota_sum: u64 = quotas.iter().copied().map(u64::from).sum();
    check_capacity(u64::from(account_count) + quota_sum, quotas.len())?;
    let account_root = decode_state_root(&StateRoot(account_root))?;
    let quota_root = Tree::new(quotas.to_vec(), COUNT_NODE_LEVEL).get_root();
    Ok(hash_state_root(account_root, quota_root, account_count))
}

/// Returns `quotas` as the first operation of `input` finds them.
pub fn derive_quotas(quotas: &[u32], input: &BatchInput) -> Result<Vec<u32>, StateError> {
    let member_count = quotas.len() + input.new_member_count;
    check_capacity(0, member_count)?;
    let mut quotas = quotas.to_vec();
    quotas.resize(member_count, 0);
    for change in &input.quota_changes {
        let error = StateError::UnknownMember { member: change.member, member_count };
        *quotas.get_mut(change.member.as_usize()).ok_or(error)? = change.quota;
    }
    Ok(quotas)
}

impl State {
    /// `quotas[i]` is the number of accounts that member `i` may still open. Its length is the
    /// member count.
    pub fn new(accounts: Vec<Account>, quotas: Vec<u32>) -> Result<Self, StateError> {
        check_capacity(accounts.len() as u64, quotas.len())?;
        let member_count = quotas.len();
        if let Some(index) = accounts.iter().position(|a| a.owner.as_usize() >= member_count) {
            let (id, owner) = (AccountId(index as u32), accounts[index].owner);
            return Err(StateError::UnknownOwner { id, owner, member_count });
        }
        let supply = accounts.iter().map(|account| u128::from(account.balance.0)).sum();
        if supply > u128::from(MAX_SUPPLY) {
            return Err(StateError::SupplyTooLarge { supply });
        }
        let mut state = Self {
            accounts: Tree::new(accounts, ACCOUNT_ROOT_LEVEL),
            quotas: Tree::new(quotas, COUNT_NODE_LEVEL),
            root: StateRoot::default(),
        };
        state.update_root();
        Ok(state)
    }

    pub fn root(&self) -> StateRoot {
        self.root
    }

    /// The root of the account subtree, encoded like a [`StateRoot`].
    pub fn account_root(&self) -> [u8; 32] {
        encode_state_root(self.accounts.get_root()).0
    }

    /// The root that these accounts would have with other `quotas`.
    pub fn compute_root_with_quotas(&self, quotas: &[u32]) -> StateRoot {
        let account_root = decode_state_root(&StateRoot(self.account_root()));
        let quota_root = Tree::new(quotas.to_vec(), COUNT_NODE_LEVEL).get_root();
        hash_state_root(
            account_root.expect("it was just encoded"),
            quota_root,
            self.account_count(),
        )
    }

    pub fn accounts(&self) -> &[Account] {
        &self.accounts.values
    }

    pub fn account_count(&self) -> u32 {
        self.accounts().len() as u32
    }

    /// The remaining quota of each member.
    pub fn quotas(&self) -> &[u32] {
        &self.quotas.values
    }

    /// Applies the effects of a batch whose `outcomes` are already known, and updates the root.
    ///
    /// Evaluates no rule. It fails only if an effect is impossible, such as a negative balance.
    pub fn apply_outcomes(
        &mut self,
        operations: &[MemberOperation],
        outcomes: &[RowOutcome],
    ) -> Result<Undo, StateError> {
        let undo = self.write_outcomes(operations, outcomes)?;
        self.rehash();
        Ok(undo)
    }

    /// [`Self::apply_outcomes`] for a batch that may also add members and set quotas.
    pub fn apply_batch(
        &mut self,
        input: &BatchInput,
        outcomes: &[RowOutcome],
    ) -> Result<Undo, StateError> {
        let undo = self.write_batch(input, outcomes)?;
        self.rehash();
        Ok(undo)
    }

    /// [`Self::apply_batch`], but leaves the tree stale.
    pub(crate) fn write_batch(
        &mut self,
        input: &BatchInput,
        outcomes: &[RowOutcome],
    ) -> Result<Undo, StateError> {
        let quotas = derive_quotas(self.quotas(), input)?;
        let previous = (quotas != self.quotas()).then(|| self.replace_quotas(quotas));
        match self.write_outcomes(&input.operations, outcomes) {
            Ok(undo) => Ok(Undo { quotas: previous, ..undo }),
            Err(error) => {
                self.write_undo(&Undo { quotas: previous, ..Undo::default() });
                Err(error)
            }
        }
    }

    fn write_outcomes(
        &mut self,
        operations: &[MemberOperation],
        outcomes: &[RowOutcome],
    ) -> Result<Undo, StateError> {
        let (operation_count, outcome_count) = (operations.len(), outcomes.len());
        if operation_count != outcome_count {
            return Err(StateError::OutcomeCount { operation_count, outcome_count });
        }
        let mut undo =
            Undo { balances: Vec::with_capacity(2 * operation_count), ..Undo::default() };
        for (index, (operation, &outcome)) in operations.iter().zip(outcomes).enumerate() {
            if self.apply_outcome(operation, outcome, &mut undo).is_none() {
                self.restore_values(&undo);
                return Err(StateError::InapplicableOutcome { index, outcome });
            }
        }
        self.mark_stale(&undo, self.account_count() - undo.openers.len() as u32);
        Ok(undo)
    }

    /// Reverts the most recent batch that has not been reverted, at the cost of applying it.
    ///
    /// # Panics
    /// May panic if `undo` belongs to another batch.
    pub fn revert(&mut self, undo: Undo) {
        self.write_undo(&undo);
        self.rehash();
    }

    /// [`Self::revert`], but leaves the tree stale.
    pub(crate) fn write_undo(&mut self, undo: &Undo) {
        self.restore_values(undo);
        self.mark_stale(undo, self.account_count());
        if let Some(quotas) = &undo.quotas {
            self.replace_quotas(quotas.clone());
        }
    }

    /// Returns the previous quotas, and leaves the tree stale.
    fn replace_quotas(&mut self, quotas: Vec<u32>) -> Vec<u32> {
        let slot_count = quotas.len().max(self.quotas().len()) as u32;
        (0..slot_count).for_each(|index| self.quotas.mark_stale(index));
        std::mem::replace(&mut self.quotas.values, quotas)
    }

    pub fn get_slot(&self, address: u32) -> Slot {
        match address.checked_sub(FIRST_QUOTA_ADDRESS) {
            None => self.accounts.get_slot(address),
            Some(member) => self.quotas.get_slot(member),
        }
    }

    /// Returns the digests that, with the leaves at the sorted and distinct `leaf_indices` and the
    /// account count, determine the state root. They are ordered by level, then by index.
    pub fn collect_siblings(&self, leaf_indices: &[u32]) -> Vec<Digest> {
        let collect_level = |level: usize| -> Vec<_> {
            let mut indices: Vec<_> = leaf_indices.iter().map(|index| index >> level).collect();
            indices.extend(level.checked_sub(COUNT_NODE_LEVEL).map(|it| COUNT_NODE_INDEX >> it));
            indices.dedup();
            let families = indices.chunk_by(|left, right| left / 2 == right / 2);
            let missing = families.filter(|family| family.len() == 1).map(|family| family[0] ^ 1);
            // Collecting the indices first lets the cache misses of the loads overlap.
            let missing: Vec<u32> = missing.collect();
            missing.iter().map(|&index| self.get_node(level, index)).collect()
        };
        let min_level_count = MIN_TASK_LEAF_COUNT.div_ceil(leaf_indices.len().max(1));
        let levels =
            (0..STATE_ROOT_LEVEL).into_par_iter().with_min_len(min_level_count).with_max_len(1);
        levels.map(collect_level).collect::<Vec<_>>().concat()
    }

    /// Returns any node below the state root, except the account count node.
    #[inline]
    pub(crate) fn get_node(&self, level: usize, index: u32) -> Digest {
        let first_quota_index = (FIRST_QUOTA_ADDRESS / SLOTS_PER_LEAF as u32) >> level;
        match index.checked_sub(first_quota_index) {
            None => self.accounts.get_node(level, index),
            Some(_) if level == ACCOUNT_ROOT_LEVEL => {
                hash_quotas_and_count(self.quotas.get_root(), self.account_count())
            }
            Some(quota_index) => self.quotas.get_node(level, quota_index),
        }
    }

    fn apply_outcome(
        &mut self,
        operation: &MemberOperation,
        outcome: RowOutcome,
        undo: &mut Undo,
    ) -> Option<()> {
        match (operation.operation, outcome) {
            (RowOperation::Transfer(transfer), RowOutcome::Applied) => {
                let indices = [transfer.from, transfer.to].map(|id| id.0 as usize);
                let [from, to] = self.accounts.values.get_disjoint_mut(indices).ok()?;
                let remainder = from.balance.0.checked_sub(transfer.amount.0)?;
                undo.balances.extend([(transfer.from, from.balance), (transfer.to, to.balance)]);
                from.balance.0 = remainder;
                // The sum of all balances is below 2^63, so this cannot overflow.
                to.balance.0 += transfer.amount.0;
            }
            (RowOperation::OpenAccount, RowOutcome::Opened(id)) if id.0 == self.account_count() => {
                let quota = self.quotas.values.get_mut(operation.member.as_usize())?;
                *quota = quota.checked_sub(1)?;
                self.accounts.values.push(Account { owner: operation.member, balance: Amount(0) });
                undo.openers.push(operation.member);
            }
            (_, RowOutcome::Applied | RowOutcome::Opened(_)) => return None,
            (
                _,
                RowOutcome::Invalid
                | RowOutcome::UnknownAccount
                | RowOutcome::NotOwner
                | RowOutcome::InsufficientFunds
                | RowOutcome::LinkedFailed
                | RowOutcome::QuotaExceeded,
            ) => {}
        }
        Some(())
    }

    fn restore_values(&mut self, undo: &Undo) {
        for &(id, balance) in undo.balances.iter().rev() {
            self.accounts.values[id.0 as usize].balance = balance;
        }
        for member in &undo.openers {
            self.accounts.values.pop();
            self.quotas.values[member.as_usize()] += 1;
        }
    }

    fn mark_stale(&mut self, undo: &Undo, first_opened_id: u32) {
        let opened_ids = (first_opened_id..).take(undo.openers.len());
        let written_ids = undo.balances.iter().map(|(id, _)| id.0);
        written_ids.chain(opened_ids).for_each(|id| self.accounts.mark_stale(id));
        undo.openers.iter().for_each(|member| self.quotas.mark_stale(member.0.into()));
    }

    pub(crate) fn rehash(&mut self) {
        self.accounts.rehash();
        self.quotas.rehash();
        self.update_root();
    }

    fn update_root(&mut self) {
        self.root =
            hash_state_root(self.accounts.get_root(), self.quotas.get_root(), self.account_count());
    }
}

impl fmt::Debug for State {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "State({}, {} accounts)", self.root, self.account_count())
    }
}

impl SlotValue for Account {
    fn to_slot(self) -> Slot {
        Slot::from_account(self)
    }
}

/// A quota has no owner tag, so a transfer cannot use it as an account.
impl SlotValue for u32 {
    fn to_slot(self) -> Slot {
        Slot { owner_tag: 0, value: self.into() }
    }
}

fn check_capacity(account_count: u64, member_count: usize) -> Result<(), StateError> {
    if member_count > MAX_MEMBERS {
        return Err(StateError::TooManyMembers { count: member_count });
    }
    if account_count > u64::from(MAX_ACCOUNTS) {
        return Err(StateError::TooManyAccounts { count: account_count });
    }
    Ok(())
}

fn hash_quotas_and_count(quota_root: Digest, account_count: u32) -> Digest {
    hash_pair([quota_root, encode_account_count(Val::from_u32(account_count))])
}

pub(crate) fn hash_state_root(
    account_root: Digest,
    quota_root: Digest,
    account_count: u32,
) -> StateRoot {
    encode_state_root(hash_pair([account_root, hash_quotas_and_count(quota_root, account_count)]))
}
