//! The messages of the tree bus and the memory bus.
//!
//! Each `count` is 1 to send, -1 to receive or 0, and the caller constrains it to those values.

use p3_lookup::Count;
use silverbrook_stark::hash::Digest;
use silverbrook_stark::{TableBuilder, impl_columns};
use silverbrook_state::layout::LIMB_COUNT;

/// The level of the operation trees' leaves on the tree bus. A chain of tree rows from here to a
/// level of the state tree would be longer than any table, so the trees share no message.
pub const OPERATION_LEAF_LEVEL: usize = 1 << 24;

/// The content of a slot between two accesses.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct SlotColumns<T> {
    /// The owner's member index plus one, or zero if the slot is not an account.
    pub owner_tag: T,
    /// The value after all applied groups.
    pub committed: [T; LIMB_COUNT],
    /// The value that later operations of `group` read, whether or not that group applies.
    pub tentative: [T; LIMB_COUNT],
    /// The group of the last access. Groups count from 1.
    pub group: T,
}
impl_columns!(SlotColumns);

impl<T: Copy> SlotColumns<T> {
    pub(super) fn to_expressions<E>(self) -> SlotColumns<E>
    where
        T: Into<E>,
    {
        SlotColumns {
            owner_tag: self.owner_tag.into(),
            committed: self.committed.map(Into::into),
            tentative: self.tentative.map(Into::into),
            group: self.group.into(),
        }
    }
}

/// States that node `(level, index)` has `digests`: old and new, or even and odd.
pub(super) fn push_node<AB: TableBuilder>(
    builder: &mut AB,
    level: AB::Expr,
    index: AB::Expr,
    digests: [Digest<impl Into<AB::Expr>>; 2],
    count: AB::Expr,
) {
    let fields = [level, index].into_iter().chain(digests.into_iter().flatten().map(Into::into));
    builder.push_interaction("tree", fields, Count::bounded(count, 1));
}

/// States that `slot` was written to `address` at `time`.
pub(super) fn push_slot<AB: TableBuilder>(
    builder: &mut AB,
    address: AB::Expr,
    time: AB::Expr,
    slot: &SlotColumns<AB::Expr>,
    count: AB::Expr,
) {
    let fields = [address, time].into_iter().chain(slot.as_cells().iter().cloned());
    builder.push_interaction("memory", fields, Count::bounded(count, 1));
}
