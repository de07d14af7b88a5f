//! The operation table: one row per operation, in batch order, then padding.
//!
//! A row debits one slot and credits another. An open is the same row: it debits one unit from the
//! member's quota slot and sets the owner of the next account. The last row also connects the
//! public values to the tree bus.

use std::array;

use p3_air::{AirBuilder, WindowAccess};
use p3_field::{Algebra, PrimeCharacteristicRing};
use silverbrook_stark::{TableBuilder, Val, impl_columns};
use silverbrook_state::layout::{
    COUNT_NODE_INDEX, COUNT_NODE_LEVEL, FIRST_QUOTA_ADDRESS, LIMB_COUNT, STATE_ROOT_LEVEL,
    encode_account_count,
};
use silverbrook_types::{AccountId, RowOutcome};

use crate::PublicValues;
use crate::access::{AccessColumns, AccessContext, eval_access};
use crate::buses::{OPERATION_LEAF_LEVEL, push_node};
use crate::eval_nonzero;
use crate::operations_digest::{OPERATION_TREE_DEPTH, OperationFields, encode_outcome};
use crate::range::{Pieces, check_range, join_pieces};

#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct OperationColumns<T> {
    pub index: T,
    pub is_even: T,
    pub is_last: T,

    pub is_transfer: T,
    pub is_open: T,
    pub is_linked: T,
    pub member: T,
    pub amount: [Pieces<T>; LIMB_COUNT],
    pub outcome: T,

    pub from: AccessColumns<T>,
    pub to: AccessColumns<T>,
    pub new_to_owner_tag: T,
    pub account_count: T,
    pub new_account_count: T,

    /// The amount is not zero and the addresses differ.
    pub is_valid: T,
    pub validity_inverse: T,
    /// Both slots are accounts.
    pub are_accounts: T,
    pub owner_tags_inverse: T,
    /// The member does not own the debited slot.
    pub is_foreign: T,
    pub owner_difference_inverse: T,
    /// `is_valid` and `are_accounts`.
    pub is_known: T,
    /// Only the check of funds or quota remains.
    pub is_authorized: T,

    /// The number of the linked group, from 1. An operation that is not linked is a group of one.
    pub group: T,
    /// Every earlier operation of the group passed its checks.
    pub earlier_passed: T,
    /// `earlier_passed`, and this operation passes its checks.
    pub has_passed: T,
    /// Every operation of the group passes its checks.
    pub is_applied: T,
}
impl_columns!(OperationColumns);

impl<T: Copy> OperationColumns<T> {
    /// Returns the fields that the operations digest binds.
    pub fn get_fields<E: Algebra<Val>>(&self) -> OperationFields<E>
    where
        T: Into<E>,
    {
        OperationFields {
            is_set_quota: E::ZERO,
            is_transfer: self.is_transfer.into(),
            is_open: self.is_open.into(),
            is_linked: self.is_linked.into(),
            member: self.member.into(),
            outcome: self.outcome.into(),
            addresses: [self.from.address.into(), self.to.address.into()],
            amount: self.amount.map(join_pieces),
        }
    }

    /// Returns every cell that is looked up in the range table.
    pub fn get_range_checked_cells(&self) -> impl Iterator<Item = T> + use<T> {
        let values = [self.amount, self.from.result, self.to.result].into_iter().flatten();
        values.chain([self.from.time_gap, self.to.time_gap]).flatten().chain([self.member])
    }
}

type Row<AB> = OperationColumns<<AB as AirBuilder>::Var>;

/// The flags that each circuit defines for itself. The caller constrains them.
pub struct QuotaFlags<E> {
    /// Whether this row, and the next, replaces the value of its debited slot by its amount.
    pub is_set_quota: [E; 2],
    /// Whether the account tree has a free slot.
    pub has_capacity: E,
}

/// Reads an [`OperationColumns`] and a [`PublicValues`] from the start of the row and of the public
/// values.
pub fn eval_operations<AB: TableBuilder>(builder: &mut AB, flags: &QuotaFlags<AB::Expr>) {
    let main = builder.main();
    // The next row of the last row is the first row.
    let [row, next] = [main.current_slice(), main.next_slice()]
        .map(|cells| OperationColumns::from_row(&cells[..OperationColumns::WIDTH]));
    let is_active = [(row, 0), (next, 1)]
        .map(|(row, offset)| row.is_transfer + row.is_open + flags.is_set_quota[offset].clone());
    eval_sequence(builder, row, next, is_active.clone());
    let [is_active, _] = is_active;
    eval_accesses(builder, row, is_active.clone(), flags);
    eval_checks(builder, row, flags);
    eval_group(builder, row, next);
    eval_open(builder, row, next);
    eval_outcome(builder, row);
    eval_tree_messages(builder, [row, next], is_active, flags);
}

/// Prevents reordered rows, and an operation in the padding, where the digest would not bind it.
fn eval_sequence<AB: TableBuilder>(
    builder: &mut AB,
    row: &Row<AB>,
    next: &Row<AB>,
    [is_active, is_next_active]: [AB::Expr; 2],
) {
    builder.when_first_row().assert_zero(row.index);
    builder.when_first_row().assert_one(row.is_even);
    builder.when_last_row().assert_one(row.is_last);
    let mut transition = builder.when_transition();
    transition.assert_eq(next.index, row.index + Val::ONE);
    transition.assert_one(next.is_even + row.is_even);
    transition.assert_zero(row.is_last);
    transition.when(is_next_active).assert_one(is_active.clone());
    builder.assert_bools([row.is_transfer.into(), row.is_open.into(), is_active]);
}

/// Prevents minting: both accesses use the same amount and the same `is_applied`.
fn eval_accesses<AB: TableBuilder>(
    builder: &mut AB,
    row: &Row<AB>,
    is_active: AB::Expr,
    flags: &QuotaFlags<AB::Expr>,
) {
    row.get_range_checked_cells().for_each(|cell| check_range(builder, cell));
    let amount = row.amount.map(join_pieces::<AB::Expr>);
    let credit = amount.clone().map(|limb| limb * row.is_transfer);
    // A row that sets a quota starts its group, so it reads the committed value. Debiting that value
    // less the amount, limb by limb, leaves the amount and no borrow.
    let debit = array::from_fn(|index| {
        let correction = row.from.previous.committed[index] - amount[index].double();
        amount[index].clone() + flags.is_set_quota[0].clone() * correction
    });
    let create_context = |time_offset, sign, amount, new_owner_tag| AccessContext {
        is_active: is_active.clone(),
        is_applied: row.is_applied,
        group: row.group,
        time: row.index.into().double() + time_offset,
        sign,
        amount,
        new_owner_tag,
    };
    let from_owner_tag = row.from.previous.owner_tag;
    eval_access(builder, &row.from, create_context(Val::ONE, Val::NEG_ONE, debit, from_owner_tag));
    eval_access(builder, &row.to, create_context(Val::TWO, Val::ONE, credit, row.new_to_owner_tag));
    builder.when(row.is_applied).assert_zero(row.to.get_overflow());
}

/// Each flag is a function of the row's values, which prevents a false rejection as well as a
/// false acceptance.
fn eval_checks<AB: TableBuilder>(builder: &mut AB, row: &Row<AB>, flags: &QuotaFlags<AB::Expr>) {
    let (from_tag, to_tag) = (row.from.previous.owner_tag, row.to.previous.owner_tag);
    // The pieces are range-checked, so their sum is zero only if the amount is.
    let piece_sum: AB::Expr = row.amount.into_iter().flatten().map(Into::into).sum();
    let validity = piece_sum * (row.from.address - row.to.address);
    eval_nonzero(builder, validity, row.validity_inverse, row.is_valid.into());
    eval_nonzero(builder, from_tag * to_tag, row.owner_tags_inverse, row.are_accounts.into());
    let owner_difference = from_tag - row.member - Val::ONE;
    eval_nonzero(builder, owner_difference, row.owner_difference_inverse, row.is_foreign.into());

    builder.assert_eq(row.is_known, row.is_valid * row.are_accounts);
    // An open debits a slot without an owner, so its `is_known` is zero and the sum is boolean.
    let is_own_account = row.is_known * (AB::Expr::ONE - row.is_foreign);
    let is_quota_update = row.is_open * flags.has_capacity.clone() + flags.is_set_quota[0].clone();
    builder.assert_eq(row.is_authorized, is_own_account + is_quota_update);
    let has_funds = AB::Expr::ONE - row.from.get_overflow();
    builder.assert_eq(row.has_passed, row.earlier_passed * row.is_authorized * has_funds);
}

/// Prevents a half-applied group: `has_passed` propagates forwards and `is_applied` backwards.
fn eval_group<AB: TableBuilder>(builder: &mut AB, row: &Row<AB>, next: &Row<AB>) {
    builder.assert_bool(row.is_linked);
    let mut linked = builder.when(row.is_linked);
    linked.assert_one(row.is_transfer * next.is_transfer);
    linked.assert_zero(row.is_last);
    linked.assert_eq(next.earlier_passed, row.has_passed);
    linked.assert_eq(row.is_applied, next.is_applied);

    let ends_group = AB::Expr::ONE - row.is_linked;
    builder.when(ends_group.clone()).assert_one(next.earlier_passed);
    builder.when(ends_group.clone()).assert_eq(row.is_applied, row.has_passed);
    builder.when_first_row().assert_one(row.group);
    builder.when_transition().assert_eq(next.group, row.group + ends_group);
}

/// Prevents an open that debits anything but one unit of the member's quota, or that takes over
/// any slot but the next unused one.
fn eval_open<AB: TableBuilder>(builder: &mut AB, row: &Row<AB>, next: &Row<AB>) {
    let mut open = builder.when(row.is_open);
    open.assert_eq(row.from.address, row.member + Val::from_u32(FIRST_QUOTA_ADDRESS));
    open.assert_zero(row.from.previous.owner_tag);
    for (index, piece) in row.amount.into_iter().flatten().enumerate() {
        open.assert_eq(piece, Val::from_bool(index == 0));
    }

    let is_opened = row.is_open * row.is_applied;
    let to_tag = row.to.previous.owner_tag;
    builder.when(is_opened.clone()).assert_eq(row.to.address, row.account_count);
    builder.when(is_opened.clone()).assert_zero(to_tag);
    builder.assert_eq(row.new_to_owner_tag, to_tag + is_opened.clone() * (row.member + Val::ONE));
    builder.assert_eq(row.new_account_count, row.account_count + is_opened);
    builder.when_transition().assert_eq(next.account_count, row.new_account_count);
}

/// Prevents a misreported outcome.
fn eval_outcome<AB: TableBuilder>(builder: &mut AB, row: &Row<AB>) {
    let encode = |outcome| Val::from_u8(encode_outcome(outcome));
    let is_first_failure = row.earlier_passed - row.has_passed;
    let is_linked_failure = AB::Expr::ONE - row.is_applied - is_first_failure.clone();
    let passed_check_count = row.is_valid + row.is_known + row.is_authorized;
    let transfer_outcome = is_first_failure * (passed_check_count + encode(RowOutcome::Invalid))
        + is_linked_failure * encode(RowOutcome::LinkedFailed);
    let open_outcome = row.is_applied * encode(RowOutcome::Opened(AccountId(0)))
        + (AB::Expr::ONE - row.is_applied) * encode(RowOutcome::QuotaExceeded);
    builder.assert_eq(row.outcome, transfer_outcome * row.is_transfer + open_outcome * row.is_open);
}

/// Sends each pair of operations and the account count, and receives the public roots.
fn eval_tree_messages<AB: TableBuilder>(
    builder: &mut AB,
    rows @ [row, next]: [&Row<AB>; 2],
    is_active: AB::Expr,
    flags: &QuotaFlags<AB::Expr>,
) {
    let public = *PublicValues::from_row(&builder.public_values()[..PublicValues::WIDTH]);
    let is_last: AB::Expr = row.is_last.into();

    let level = AB::Expr::from_usize(OPERATION_LEAF_LEVEL);
    let pair = [0, 1].map(|offset| {
        let is_set_quota = flags.is_set_quota[offset].clone();
        OperationFields { is_set_quota, ..rows[offset].get_fields() }.encode_leaf(offset == 1)
    });
    let starts_pair = is_active * row.is_even;
    push_node(builder, level, row.index * Val::ONE.halve(), pair, starts_pair);

    let (level, index) =
        (AB::Expr::from_usize(COUNT_NODE_LEVEL), AB::Expr::from_u32(COUNT_NODE_INDEX));
    let counts = [next.account_count, row.new_account_count];
    let count_nodes = counts.map(|count| encode_account_count::<AB::Expr>(count.into()));
    push_node(builder, level, index, count_nodes, is_last.clone());

    for (level, roots) in [
        (STATE_ROOT_LEVEL, [public.previous_root, public.new_root]),
        (OPERATION_LEAF_LEVEL + OPERATION_TREE_DEPTH, public.operations_digest),
    ] {
        push_node(builder, AB::Expr::from_usize(level), AB::Expr::ZERO, roots, -is_last.clone());
    }
}
