//! The four tables. The leaf and range tables are the shared ones, the tree table leaves its
//! hashes to the proof system, and the operation table has three more columns.

use std::mem::offset_of;

use p3_air::{Air, AirBuilder, BaseAir, WindowAccess};
use p3_field::{Algebra, PrimeCharacteristicRing};
use silverbrook_multilinear::Table;
use silverbrook_stark::hash::WIDTH;
use silverbrook_stark::{TableBuilder, Val, impl_columns};
use silverbrook_state::layout::FIRST_QUOTA_ADDRESS;
use silverbrook_tables::{
    LeafColumns, NodeColumns, OperationColumns, QuotaFlags, RangeColumns, TableKind, check_range,
    eval_leaves, eval_node, eval_nonzero, eval_operations, eval_range,
};
use silverbrook_types::limits::MAX_ACCOUNTS;

use crate::PublicValues;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchTable(pub TableKind);

#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct OperationRow<T> {
    pub common: OperationColumns<T>,
    pub is_set_quota: T,
    /// The account count is not [`MAX_ACCOUNTS`].
    pub has_capacity: T,
    pub free_slot_count_inverse: T,
}
impl_columns!(OperationRow);

impl BatchTable {
    /// The order of the tables in a proof.
    pub const ALL: [Self; 4] = {
        let [tree, operation, leaf, range] = TableKind::ALL;
        [Self(tree), Self(operation), Self(leaf), Self(range)]
    };
}

impl<T: Copy> OperationRow<T> {
    pub fn count_free_slots<E: Algebra<Val>>(&self) -> E
    where
        T: Into<E>,
    {
        E::from_u32(MAX_ACCOUNTS) - self.common.account_count.into()
    }

    /// The result is in the range table only if the row's member is below `member_count`.
    pub fn count_later_members<E: Algebra<Val>>(&self, member_count: E) -> E
    where
        T: Into<E>,
    {
        member_count - self.common.member.into() - E::ONE
    }
}

impl BaseAir<Val> for BatchTable {
    fn width(&self) -> usize {
        match self.0 {
            TableKind::Tree => NodeColumns::WIDTH,
            TableKind::Operation => OperationRow::WIDTH,
            TableKind::Leaf => LeafColumns::WIDTH,
            TableKind::Range => RangeColumns::WIDTH,
        }
    }

    fn num_public_values(&self) -> usize {
        PublicValues::WIDTH
    }
}

impl<AB: TableBuilder> Air<AB> for BatchTable {
    fn eval(&self, builder: &mut AB) {
        let main = builder.main();
        let [row, next] = [main.current_slice(), main.next_slice()];
        match self.0 {
            TableKind::Tree => eval_node(builder, NodeColumns::from_row(row)),
            TableKind::Operation => {
                eval_operation(builder, [row, next].map(OperationRow::from_row))
            }
            TableKind::Leaf => eval_leaves(builder),
            TableKind::Range => eval_range(builder),
        }
    }
}

impl Table for BatchTable {
    fn list_hash_inputs(&self) -> Vec<usize> {
        let first = offset_of!(NodeColumns<u8>, children);
        if self.0 == TableKind::Tree { vec![first, first + WIDTH] } else { Vec::new() }
    }
}

fn eval_operation<AB: TableBuilder>(builder: &mut AB, [row, next]: [&OperationRow<AB::Var>; 2]) {
    let is_set_quota = [row.is_set_quota.into(), next.is_set_quota.into()];
    eval_operations(builder, &QuotaFlags { is_set_quota, has_capacity: row.has_capacity.into() });

    // Prevents a quota change from setting a balance. The shared constraints make the sum of the
    // three kinds of row a bit, and range-check the member.
    builder.assert_bool(row.is_set_quota);
    let (from, member) = (row.common.from, row.common.member);
    let mut set_quota = builder.when(row.is_set_quota);
    set_quota.assert_eq(from.address, member + Val::from_u32(FIRST_QUOTA_ADDRESS));
    set_quota.assert_zero(from.previous.owner_tag);

    // Prevents an open from turning the first quota slot, with its value, into an account. The count
    // rises by one, so it cannot pass the limit without reaching it.
    let inverse = row.free_slot_count_inverse;
    eval_nonzero(builder, row.count_free_slots(), inverse, row.has_capacity.into());

    // Prevents an operation or a quota of a member that does not exist.
    let member_count: AB::Expr =
        PublicValues::from_row(builder.public_values()).member_count.into();
    check_range(builder, row.count_later_members(member_count));
}
