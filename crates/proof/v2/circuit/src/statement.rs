//! What a batch proof shows, and its encoding as field elements.

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use silverbrook_circuit::operations_digest::OperationFields;
use silverbrook_circuit::{OperationsDigest, PublicValues as TransitionValues, SizeClass};
use silverbrook_stark::{Val, impl_columns};
use silverbrook_state::layout::{EMPTY_ADDRESS, FIRST_QUOTA_ADDRESS, split_limbs};
use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::{MemberIndex, MemberOperation, Outcome, Transition};

use crate::BatchError;

/// From the previous root of `transition`, `quota_changes` and then `operations` have exactly
/// `outcomes` and yield its new root. Each names a member below `member_count`.
#[derive(Clone, Copy, Debug)]
pub struct Statement<'a> {
    pub transition: Transition,
    pub member_count: usize,
    pub quota_changes: &'a [QuotaChange],
    pub operations: &'a [MemberOperation],
    pub outcomes: &'a [Outcome],
}

/// Sets the number of accounts that `member` may still open. It counts as one operation of its
/// batch, and always applies.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct QuotaChange {
    pub member: MemberIndex,
    pub quota: u32,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub struct PublicValues<T> {
    pub transition: TransitionValues<T>,
    pub member_count: T,
}
impl_columns!(PublicValues);

impl QuotaChange {
    /// Every row accesses two slots. The second of this one does not change.
    pub(crate) fn get_addresses(&self) -> [u32; 2] {
        [FIRST_QUOTA_ADDRESS + u32::from(self.member.0), EMPTY_ADDRESS]
    }
}

impl Statement<'_> {
    /// Also returns the smallest class that holds the batch, which is the only one accepted.
    pub fn encode_public_values(&self) -> Result<(SizeClass, PublicValues<Val>), BatchError> {
        if !(1..=MAX_MEMBERS).contains(&self.member_count) {
            return Err(BatchError::MemberCount(self.member_count));
        }
        let rows = self.list_rows()?;
        let digest = OperationsDigest::from_fields(rows.iter().copied())?;
        let transition = TransitionValues::new(&self.transition, &digest)?;
        let member_count = Val::from_usize(self.member_count);
        Ok((select_class(&rows), PublicValues { transition, member_count }))
    }

    /// Returns the fields of each active row of the operation table.
    pub fn list_rows(&self) -> Result<Vec<OperationFields<Val>>, BatchError> {
        let encode_change = |change: &QuotaChange| OperationFields {
            is_set_quota: Val::ONE,
            member: Val::from_u16(change.member.0),
            addresses: change.get_addresses().map(Val::from_u32),
            amount: split_limbs(change.quota.into()).map(Val::from_u32),
            ..Default::default()
        };
        let operations = OperationFields::encode_all(self.operations, self.outcomes)?;
        Ok(self.quota_changes.iter().map(encode_change).chain(operations).collect())
    }
}

pub(crate) fn select_class(rows: &[OperationFields<Val>]) -> SizeClass {
    let addresses = rows.iter().map(|row| row.addresses.map(|it| it.as_canonical_u32()));
    SizeClass::select_for_addresses(addresses)
}
