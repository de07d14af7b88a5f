//! What a batch proof states, and its record in the history accumulator.

use borsh::{BorshDeserialize, BorshSerialize};

use crate::{Batch, BatchSalt, Digest, MemberOperation, QuotaChange, RowOutcome, Transition};

/// What a batch applies to the state, in this order.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct BatchInput {
    /// Each starts with quota zero, which leaves the state root unchanged.
    pub new_member_count: usize,
    pub quota_changes: Vec<QuotaChange>,
    pub operations: Vec<MemberOperation>,
    pub salt: Option<BatchSalt>,
}

/// From the previous root of `transition`, `quota_changes` and then `operations` have exactly
/// `outcomes` and yield its new root. Each names a member below `member_count`.
#[derive(Clone, Copy, Debug)]
pub struct BatchStatement<'a> {
    pub transition: Transition,
    /// Includes the members that the batch adds.
    pub member_count: usize,
    pub quota_changes: &'a [QuotaChange],
    pub operations: &'a [MemberOperation],
    pub outcomes: &'a [RowOutcome],
    pub salt: Option<BatchSalt>,
}

/// The public values of a [`BatchStatement`], which the history accumulator holds at its height.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryLeaf {
    pub transition: Transition,
    pub member_count: u16,
    /// Binds the quota changes, the operations, their outcomes and the salt.
    pub operations_digest: [u8; 64],
}

/// A leaf with its path in the accumulator that ends at its height. The entries from one height on
/// yield that height's path in every later accumulator, so no other store holds tree nodes.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct HistoryEntry {
    pub leaf: HistoryLeaf,
    /// One for each set bit of the height, lowest first. All right siblings are empty.
    pub left_siblings: Vec<Digest>,
}

impl Batch {
    pub fn collect_input(&self) -> BatchInput {
        let seal = self.seal.as_deref();
        BatchInput {
            new_member_count: seal.map_or(0, |seal| seal.count_new_members()),
            quota_changes: self.list_quota_changes(),
            operations: self.collect_operations(),
            salt: self.get_salt(),
        }
    }
}

impl BatchInput {
    pub fn create_statement<'a>(
        &'a self,
        previous_member_count: usize,
        transition: Transition,
        outcomes: &'a [RowOutcome],
    ) -> BatchStatement<'a> {
        let Self { new_member_count, quota_changes, operations, salt } = self;
        let member_count = previous_member_count + new_member_count;
        BatchStatement {
            transition,
            member_count,
            quota_changes,
            operations,
            outcomes,
            salt: *salt,
        }
    }
}

impl<T: AsRef<[MemberOperation]> + ?Sized> From<&T> for BatchInput {
    fn from(operations: &T) -> Self {
        Self { operations: operations.as_ref().to_vec(), ..Self::default() }
    }
}
