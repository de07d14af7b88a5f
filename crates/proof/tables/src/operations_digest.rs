//! The commitment to a batch's operations and outcomes.
//!
//! It is the roots of two Merkle trees of fixed depth: one over the operations at even indices and
//! one over those at odd indices. The tree table hashes both at once, as it does the old and the
//! new state tree. A subtree without operations has the zero digest.

use std::array;

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::Val;
use silverbrook_stark::hash::{Digest, NonCanonicalLimb, decode_state_root, encode_state_root};
use silverbrook_state::layout::{LIMB_COUNT, get_addresses, hash_pairs, split_limbs};
use silverbrook_types::limits::MAX_BATCH_OPERATIONS;
use silverbrook_types::{MemberOperation, RowOperation, RowOutcome, StateRoot};

use crate::StatementError;

/// Levels above the leaves in each of the two trees.
pub const OPERATION_TREE_DEPTH: usize = MAX_BATCH_OPERATIONS.ilog2() as usize - 1;

/// The two roots, each encoded like a [`StateRoot`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OperationsDigest(pub [u8; 64]);

/// The fields of an operation and its outcome that the rules read. Padding is all zeros.
#[derive(Clone, Copy, Debug, Default)]
pub struct OperationFields<T> {
    /// Always zero in circuit 1.
    pub is_set_quota: T,
    pub is_transfer: T,
    pub is_open: T,
    pub is_linked: T,
    pub member: T,
    /// The result of [`encode_outcome`].
    pub outcome: T,
    /// The debited and the credited address.
    pub addresses: [T; 2],
    /// An open debits one unit of quota.
    pub amount: [T; LIMB_COUNT],
}

impl OperationsDigest {
    pub fn compute(
        operations: &[MemberOperation],
        outcomes: &[RowOutcome],
    ) -> Result<Self, StatementError> {
        Self::from_fields(OperationFields::encode_all(operations, outcomes)?)
    }

    pub fn from_fields(
        fields: impl ExactSizeIterator<Item = OperationFields<Val>>,
    ) -> Result<Self, StatementError> {
        let operation_count = check_count(fields.len())?;
        // Node `i` of the even tree is at index `2 * i`, and that of the odd tree follows it.
        let leaves =
            (0..operation_count.next_multiple_of(2)).zip(fields.chain([Default::default()]));
        let mut nodes: Vec<Digest> =
            leaves.map(|(index, fields)| fields.encode_leaf(index % 2 == 1)).collect();
        for level in 1..=OPERATION_TREE_DEPTH {
            let mut parents =
                vec![Digest::default(); 2 * count_level_nodes(operation_count, level)];
            hash_pairs(&mut parents, |index| {
                let left = index / 2 * 4 + index % 2;
                [left, left + 2].map(|child| nodes.get(child).copied().unwrap_or_default())
            });
            nodes = parents;
        }
        Ok(Self::from_roots([nodes[0], nodes[1]]))
    }

    pub fn from_roots(roots: [Digest; 2]) -> Self {
        let bytes = roots.map(|root| encode_state_root(root).0);
        Self(array::from_fn(|index| bytes.as_flattened()[index]))
    }

    pub fn decode_roots(&self) -> Result<[Digest; 2], NonCanonicalLimb> {
        let (halves, _) = self.0.as_chunks();
        Ok([decode_state_root(&StateRoot(halves[0]))?, decode_state_root(&StateRoot(halves[1]))?])
    }
}

impl OperationFields<Val> {
    pub fn encode_all(
        operations: &[MemberOperation],
        outcomes: &[RowOutcome],
    ) -> Result<impl ExactSizeIterator<Item = Self>, StatementError> {
        let (operation_count, outcome_count) = (check_count(operations.len())?, outcomes.len());
        if operation_count != outcome_count {
            return Err(StatementError::OutcomeCount { operation_count, outcome_count });
        }
        Ok(operations
            .iter()
            .zip(outcomes)
            .map(|(operation, &outcome)| Self::new(operation, outcome)))
    }

    pub fn new(operation: &MemberOperation, outcome: RowOutcome) -> Self {
        let (is_transfer, is_linked) = match operation.operation {
            RowOperation::Transfer(transfer) => (true, transfer.linked),
            RowOperation::OpenAccount => (false, false),
        };
        Self {
            is_set_quota: Val::ZERO,
            is_transfer: Val::from_bool(is_transfer),
            is_open: Val::from_bool(!is_transfer),
            is_linked: Val::from_bool(is_linked),
            member: Val::from_u16(operation.member.0),
            outcome: Val::from_u8(encode_outcome(outcome)),
            addresses: get_addresses(operation, outcome).map(Val::from_u32),
            amount: split_limbs(get_debit(operation)).map(Val::from_u32),
        }
    }
}

impl<T: PrimeCharacteristicRing> OperationFields<T> {
    /// `is_odd` makes the two trees differ at every leaf. The tree table can omit a subtree only
    /// if it is equal in both, so it cannot omit an operation.
    pub fn encode_leaf(self, is_odd: bool) -> Digest<T> {
        let flags = [
            self.is_set_quota,
            self.is_transfer,
            self.is_open,
            self.is_linked,
            T::from_bool(is_odd),
        ];
        let flags = flags.into_iter().fold(T::ZERO, |sum, flag| sum.double() + flag);
        let ([from, to], [low, middle, high]) = (self.addresses, self.amount);
        [flags, self.member, self.outcome, from, to, low, middle, high]
    }
}

fn check_count(count: usize) -> Result<usize, StatementError> {
    (count <= MAX_BATCH_OPERATIONS)
        .then_some(count)
        .ok_or(StatementError::TooManyOperations { count })
}

/// Returns what `operation` debits if it applies: credits, or one unit of quota.
pub fn get_debit(operation: &MemberOperation) -> u64 {
    match operation.operation {
        RowOperation::Transfer(transfer) => transfer.amount.0,
        RowOperation::OpenAccount => 1,
    }
}

/// Codes 1 to 4 are one more than the number of checks that the transfer passed.
pub const fn encode_outcome(outcome: RowOutcome) -> u8 {
    match outcome {
        RowOutcome::Applied => 0,
        RowOutcome::Invalid => 1,
        RowOutcome::UnknownAccount => 2,
        RowOutcome::NotOwner => 3,
        RowOutcome::InsufficientFunds => 4,
        RowOutcome::LinkedFailed => 5,
        RowOutcome::Opened(_) => 6,
        RowOutcome::QuotaExceeded => 7,
    }
}

/// Returns the number of nodes at `level` of each tree. The root exists even in an empty batch.
pub(crate) fn count_level_nodes(operation_count: usize, level: usize) -> usize {
    if level == OPERATION_TREE_DEPTH { 1 } else { operation_count.div_ceil(2 << level) }
}
