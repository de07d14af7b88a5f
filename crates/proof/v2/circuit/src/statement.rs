//! The encoding of a batch's statement as field elements.

use p3_field::{PrimeCharacteristicRing, PrimeField32};
use silverbrook_stark::{Val, impl_columns};
use silverbrook_state::layout::{get_quota_addresses, split_limbs};
use silverbrook_tables::operations_digest::OperationFields;
use silverbrook_tables::{OperationsDigest, PublicValues as TransitionValues, SizeClass};
use silverbrook_types::limits::MAX_MEMBERS;
use silverbrook_types::{BatchSalt, BatchStatement, HistoryLeaf, QuotaChange};

use crate::BatchError;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub struct PublicValues<T> {
    pub transition: TransitionValues<T>,
    pub member_count: T,
}
impl_columns!(PublicValues);

impl PublicValues<Val> {
    pub fn from_leaf(leaf: &HistoryLeaf) -> Result<Self, BatchError> {
        let digest = OperationsDigest(leaf.operations_digest);
        let transition = TransitionValues::new(&leaf.transition, &digest)?;
        Ok(Self { transition, member_count: Val::from_u16(leaf.member_count) })
    }
}

/// Also returns the smallest class that holds the batch, which is the only one accepted.
pub fn compute_leaf(statement: &BatchStatement) -> Result<(SizeClass, HistoryLeaf), BatchError> {
    let BatchStatement { transition, member_count, .. } = *statement;
    if !(1..=MAX_MEMBERS).contains(&member_count) {
        return Err(BatchError::MemberCount(member_count));
    }
    let rows = list_rows(statement)?;
    let operations_digest = OperationsDigest::from_fields(rows.iter().copied())?.0;
    let leaf = HistoryLeaf { transition, member_count: member_count as u16, operations_digest };
    Ok((select_class(&rows), leaf))
}

/// [`compute_leaf`], with the leaf as field elements.
pub fn encode_public_values(
    statement: &BatchStatement,
) -> Result<(SizeClass, PublicValues<Val>), BatchError> {
    let (class, leaf) = compute_leaf(statement)?;
    Ok((class, PublicValues::from_leaf(&leaf)?))
}

/// Returns the fields of each active row of the operation table.
pub fn list_rows(statement: &BatchStatement) -> Result<Vec<OperationFields<Val>>, BatchError> {
    let encode_change = |change: &QuotaChange| OperationFields {
        is_set_quota: Val::ONE,
        member: Val::from_u16(change.member.0),
        addresses: get_quota_addresses(change).map(Val::from_u32),
        amount: split_limbs(change.quota.into()).map(Val::from_u32),
        ..Default::default()
    };
    let operations = OperationFields::encode_all(statement.operations, statement.outcomes)?;
    let salt_rows = statement.salt.into_iter().flat_map(BatchSalt::list_rows);
    let salt_rows = salt_rows.map(|row| OperationFields::new(&row, BatchSalt::ROW_OUTCOME));
    Ok(statement
        .quota_changes
        .iter()
        .map(encode_change)
        .chain(operations)
        .chain(salt_rows)
        .collect())
}

pub fn select_class(rows: &[OperationFields<Val>]) -> SizeClass {
    let addresses = rows.iter().map(|row| row.addresses.map(|address| address.as_canonical_u32()));
    SizeClass::select_for_addresses(addresses)
}
