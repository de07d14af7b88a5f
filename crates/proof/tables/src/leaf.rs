//! The leaf table: each row loads one leaf of the old tree into memory, and stores the final
//! memory content of its slots in the new tree.

use std::array;

use p3_air::WindowAccess;
use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::hash::Digest;
use silverbrook_stark::{TableBuilder, Val, impl_columns};
use silverbrook_state::layout::{LIMB_COUNT, SLOTS_PER_LEAF};

use crate::buses::{SlotColumns, push_node, push_slot};

#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct LeafColumns<T> {
    pub is_active: T,
    pub index: T,
    pub initial_slots: [InitialSlotColumns<T>; SLOTS_PER_LEAF],
    pub final_slots: [SlotColumns<T>; SLOTS_PER_LEAF],
    /// The time of the last access to each slot, or zero if there was none.
    pub final_times: [T; SLOTS_PER_LEAF],
}
impl_columns!(LeafColumns);

#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct InitialSlotColumns<T> {
    pub owner_tag: T,
    pub value: [T; LIMB_COUNT],
}

impl<T: Copy> LeafColumns<T> {
    /// Returns the leaf in the old and in the new tree.
    pub fn encode_leaves(&self) -> [Digest<T>; 2] {
        let old = self.initial_slots.map(|slot| (slot.owner_tag, slot.value));
        let new = self.final_slots.map(|slot| (slot.owner_tag, slot.committed));
        [old, new].map(|slots| {
            let elements = slots.map(|(tag, [low, middle, high])| [tag, low, middle, high]);
            array::from_fn(|index| elements.as_flattened()[index])
        })
    }
}

impl<T: Copy> InitialSlotColumns<T> {
    /// Returns the memory content at time zero.
    pub fn to_slot<E: PrimeCharacteristicRing>(self) -> SlotColumns<E>
    where
        T: Into<E>,
    {
        SlotColumns {
            owner_tag: self.owner_tag.into(),
            committed: self.value.map(Into::into),
            tentative: [E::ZERO; LIMB_COUNT],
            group: E::ZERO,
        }
    }
}

pub fn eval_leaves<AB: TableBuilder>(builder: &mut AB) {
    let main = builder.main();
    let row = LeafColumns::from_row(main.current_slice());
    let count: AB::Expr = row.is_active.into();

    // One count for all messages prevents memory content that is in neither tree.
    builder.assert_bool(row.is_active);
    push_node(builder, AB::Expr::ZERO, row.index.into(), row.encode_leaves(), count.clone());
    for offset in 0..SLOTS_PER_LEAF {
        let address = row.index * Val::from_usize(SLOTS_PER_LEAF) + Val::from_usize(offset);
        let initial_slot = row.initial_slots[offset].to_slot();
        push_slot(builder, address.clone(), AB::Expr::ZERO, &initial_slot, count.clone());
        let final_slot = row.final_slots[offset].to_expressions();
        push_slot(builder, address, row.final_times[offset].into(), &final_slot, -count.clone());
    }
}
