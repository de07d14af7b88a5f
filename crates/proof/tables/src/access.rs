//! One read and write of a slot by an operation, with the addition or subtraction between them.

use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::{TableBuilder, Val};
use silverbrook_state::layout::{LIMB_BITS, LIMB_COUNT};

use crate::buses::{SlotColumns, push_slot};
use crate::eval_nonzero;
use crate::range::{Pieces, join_pieces};

#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct AccessColumns<T> {
    pub address: T,
    /// The slot as the previous access wrote it.
    pub previous: SlotColumns<T>,
    /// The number of times strictly between the previous access and this one.
    pub time_gap: Pieces<T>,
    /// Whether the previous access belongs to another group.
    pub is_first_in_group: T,
    pub group_difference_inverse: T,
    /// The value read, plus or minus the amount, modulo `2^66`.
    pub result: [Pieces<T>; LIMB_COUNT],
    /// The carry or borrow out of each limb.
    pub carries: [T; LIMB_COUNT],
    pub new_committed: [T; LIMB_COUNT],
}

/// What an access takes from its operation.
pub(super) struct AccessContext<AB: TableBuilder> {
    pub is_active: AB::Expr,
    pub is_applied: AB::Var,
    pub group: AB::Var,
    pub time: AB::Expr,
    /// 1 to add `amount`, -1 to subtract it.
    pub sign: Val,
    pub amount: [AB::Expr; LIMB_COUNT],
    pub new_owner_tag: AB::Var,
}

impl<T: Copy> AccessColumns<T> {
    /// The carry or borrow out of the whole value.
    pub fn get_overflow(&self) -> T {
        self.carries[LIMB_COUNT - 1]
    }
}

/// The caller range-checks `time_gap`, `result` and the amount.
pub(super) fn eval_access<AB: TableBuilder>(
    builder: &mut AB,
    access: &AccessColumns<AB::Var>,
    context: AccessContext<AB>,
) {
    let previous = access.previous;
    let result = access.result.map(join_pieces::<AB::Expr>);

    // Prevents a read of the tentative value of a group that has ended, and a read that ignores
    // an earlier transfer of the same group.
    let group_difference = context.group - previous.group;
    let is_first = access.is_first_in_group;
    eval_nonzero(builder, group_difference, access.group_difference_inverse, is_first.into());

    let mut carry_in = AB::Expr::ZERO;
    for (index, amount) in context.amount.into_iter().enumerate() {
        let (committed, tentative) = (previous.committed[index], previous.tentative[index]);
        let value = tentative + is_first * (committed - tentative);
        // Every term is below 2^23, so the equation holds over the integers: no field wrap.
        let carry_out = access.carries[index];
        builder.assert_bool(carry_out);
        let change = amount + carry_in - carry_out * Val::from_u32(1 << LIMB_BITS);
        builder.assert_eq(value + change * context.sign, result[index].clone());
        carry_in = carry_out.into();
        // Prevents a rejected operation from changing the committed value.
        let new_committed = committed + context.is_applied * (result[index].clone() - committed);
        builder.assert_eq(access.new_committed[index], new_committed);
    }

    // The gap is not negative, which prevents spending credits that arrive later in the batch.
    let previous_time = context.time.clone() - Val::ONE - join_pieces::<AB::Expr>(access.time_gap);
    let (address, count) = (access.address, context.is_active);
    push_slot(builder, address.into(), previous_time, &previous.to_expressions(), -count.clone());
    let written = SlotColumns {
        owner_tag: context.new_owner_tag.into(),
        committed: access.new_committed.map(Into::into),
        tentative: result,
        group: context.group.into(),
    };
    push_slot(builder, address.into(), context.time, &written, count);
}
