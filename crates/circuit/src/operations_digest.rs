//! The commitment to a batch's operations and outcomes.
//!
//! The circuit does not hash them. The digest is in the transcript, and a verifier that has the
//! operations compares them with the operation table at the out-of-domain point.

use std::array;

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::{PrimeCharacteristicRing, PrimeField32};
use silverbrook_stark::Val;
use silverbrook_stark::hash::{Digest, NonCanonicalLimb, decode_state_root};
use silverbrook_state::layout::{LIMB_COUNT, get_addresses, split_limbs};
use silverbrook_types::limits::MAX_BATCH_OPERATIONS;
use silverbrook_types::{MemberOperation, Operation, Outcome, StateRoot};

use crate::BatchError;

/// A BLAKE3 digest, with two bytes in each of 16 limbs.
#[derive(Clone, Copy, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct OperationsDigest(pub [u8; 64]);

/// The fields of an operation and its outcome that the rules read. Padding is all zeros.
#[derive(Clone, Copy, Debug, Default)]
pub struct OperationFields<T> {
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
        outcomes: &[Outcome],
    ) -> Result<Self, BatchError> {
        let (operation_count, outcome_count) = (operations.len(), outcomes.len());
        if operation_count > MAX_BATCH_OPERATIONS {
            return Err(BatchError::TooManyOperations { count: operation_count });
        }
        if operation_count != outcome_count {
            return Err(BatchError::OutcomeCount { operation_count, outcome_count });
        }
        let bytes = silverbrook_types::Digest::compute(
            "operations",
            &encode_rows(operations, outcomes)
                .as_flattened()
                .iter()
                .map(|cell| cell.as_canonical_u32())
                .collect::<Vec<_>>(),
        )
        .0;
        Ok(Self(array::from_fn(
            |index| if index % 4 < 2 { bytes[index / 4 * 2 + index % 4] } else { 0 },
        )))
    }

    pub(crate) fn decode_roots(&self) -> Result<[Digest; 2], NonCanonicalLimb> {
        let (halves, _) = self.0.as_chunks();
        Ok([decode_state_root(&StateRoot(halves[0]))?, decode_state_root(&StateRoot(halves[1]))?])
    }
}

impl OperationFields<Val> {
    pub fn new(operation: &MemberOperation, outcome: Outcome) -> Self {
        let (is_transfer, is_linked) = match operation.operation {
            Operation::Transfer(transfer) => (true, transfer.linked),
            Operation::OpenAccount => (false, false),
        };
        Self {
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
    pub fn encode_row(self) -> Digest<T> {
        let flags = [self.is_transfer, self.is_open, self.is_linked];
        let flags = flags.into_iter().fold(T::ZERO, |sum, flag| sum.double() + flag);
        let ([from, to], [low, middle, high]) = (self.addresses, self.amount);
        [flags, self.member, self.outcome, from, to, low, middle, high]
    }
}

/// Returns what `operation` debits if it applies: credits, or one unit of quota.
pub fn get_debit(operation: &MemberOperation) -> u64 {
    match operation.operation {
        Operation::Transfer(transfer) => transfer.amount.0,
        Operation::OpenAccount => 1,
    }
}

/// Codes 1 to 4 are one more than the number of checks that the transfer passed.
pub const fn encode_outcome(outcome: Outcome) -> u8 {
    match outcome {
        Outcome::Applied => 0,
        Outcome::Invalid => 1,
        Outcome::UnknownAccount => 2,
        Outcome::NotOwner => 3,
        Outcome::InsufficientFunds => 4,
        Outcome::LinkedFailed => 5,
        Outcome::Opened(_) => 6,
        Outcome::QuotaExceeded => 7,
    }
}

pub(crate) fn encode_rows(operations: &[MemberOperation], outcomes: &[Outcome]) -> Vec<Digest> {
    let encode = |(operation, &outcome)| OperationFields::new(operation, outcome).encode_row();
    operations.iter().zip(outcomes).map(encode).collect()
}
