//! Fills the operation and leaf tables by replaying the batch on the witness's leaves.

use p3_field::{Field, PrimeCharacteristicRing, PrimeField32, batch_multiplicative_inverse};
use silverbrook_executor::Leaf;
use silverbrook_stark::Val;
use silverbrook_stark::lanes::prefetch_slice;
use silverbrook_stark::spinning_pool::{collect_elements, map_items};
use silverbrook_state::layout::{LIMB_BITS, LIMB_COUNT, SLOTS_PER_LEAF, split_limbs};
use silverbrook_tables::operations_digest::{OperationFields, encode_outcome};
use silverbrook_tables::{
    AccessColumns, InitialSlotColumns, LeafColumns, OperationColumns, SlotColumns, join_pieces,
    split_pieces,
};
use silverbrook_types::{AccountId, RowOutcome};

use crate::TASK_ROW_COUNT;

/// How many operations ahead the replay prefetches leaves.
const PREFETCH_DISTANCE: usize = 8;

type Row = OperationColumns<Val>;

/// Replays `operations` on the accessed `leaves`. Both tables must be zero on entry.
pub fn fill_tables(
    (leaves, account_count): (&[Leaf], u32),
    operations: impl Iterator<Item = OperationFields<Val>>,
    rows: &mut [OperationColumns<Val>],
    leaf_rows: &mut [LeafColumns<Val>],
) {
    let operations: Vec<_> = operations.take(rows.len()).collect();
    let tasks = leaf_rows.chunks_mut(TASK_ROW_COUNT).zip(leaves.chunks(TASK_ROW_COUNT));
    map_items(tasks, |(rows, leaves)| {
        rows.iter_mut().zip(leaves).for_each(|(row, leaf)| load_leaf(row, leaf))
    });
    let leaf_indices: Vec<_> = leaves.iter().map(|leaf| leaf.index).collect();
    let find_leaf_row = |address: Val| {
        let index = address.as_canonical_u32() / SLOTS_PER_LEAF as u32;
        leaf_indices.binary_search(&index).expect("the witness has a leaf for every address")
    };
    let accessed_rows = collect_elements(operations.len(), TASK_ROW_COUNT, |index| {
        operations[index].addresses.map(find_leaf_row)
    });

    let last_index = rows.len() - 1;
    let mut account_count = Val::from_u32(account_count);
    let (mut group, mut earlier_passed) = (Val::ONE, Val::ONE);
    for (index, row) in rows.iter_mut().enumerate() {
        for &leaf_row in accessed_rows.get(index + PREFETCH_DISTANCE).into_iter().flatten() {
            prefetch_slice(leaf_rows[leaf_row].as_cells());
        }
        row.index = Val::from_usize(index);
        row.is_even = Val::from_bool(index % 2 == 0);
        row.is_last = Val::from_bool(index == last_index);
        (row.group, row.earlier_passed, row.account_count) = (group, earlier_passed, account_count);
        if let Some(&fields) = operations.get(index) {
            replay_operation(row, fields, leaf_rows, accessed_rows[index]);
        }
        fill_flags(row);
        account_count += row.is_open * row.is_applied;
        row.new_account_count = account_count;
        group += Val::ONE - row.is_linked;
        earlier_passed = if row.is_linked.is_one() { row.has_passed } else { Val::ONE };
    }
    map_items(rows.chunks_mut(TASK_ROW_COUNT), invert_hints);
}

/// What an operation does to one slot.
struct Update {
    address: Val,
    time: Val,
    /// Negative for a debit.
    change: [i32; LIMB_COUNT],
    /// Whether the change applies to zero instead of the slot's value.
    is_overwrite: bool,
    owner_tag_increment: Val,
}

/// The final columns of `leaf` hold the current content of its slots.
#[inline(always)]
fn access_slot(leaf: &mut LeafColumns<Val>, row: &Row, update: Update) -> AccessColumns<Val> {
    let offset = update.address.as_canonical_u32() as usize % SLOTS_PER_LEAF;
    let previous = leaf.final_slots[offset];
    let time_gap = update.time - leaf.final_times[offset] - Val::ONE;
    let mut access = AccessColumns {
        address: update.address,
        previous,
        time_gap: split_pieces(time_gap.as_canonical_u32()),
        ..AccessColumns::default()
    };
    let value = if previous.group == row.group { previous.tentative } else { previous.committed };
    let value = if update.is_overwrite { [Val::ZERO; LIMB_COUNT] } else { value };
    let mut carry = 0;
    for (index, limb) in value.into_iter().enumerate() {
        let sum = limb.as_canonical_u32() as i32 + update.change[index] + carry;
        carry = sum >> LIMB_BITS;
        access.carries[index] = Val::from_bool(carry != 0);
        access.result[index] = split_pieces(sum.rem_euclid(1 << LIMB_BITS) as u32);
    }
    let tentative = access.result.map(join_pieces);
    access.new_committed = if row.is_applied.is_one() { tentative } else { previous.committed };
    leaf.final_times[offset] = update.time;
    leaf.final_slots[offset] = SlotColumns {
        owner_tag: previous.owner_tag + update.owner_tag_increment,
        committed: access.new_committed,
        tentative,
        group: row.group,
    };
    access
}

fn load_leaf(row: &mut LeafColumns<Val>, leaf: &Leaf) {
    row.is_active = Val::ONE;
    row.index = Val::from_u32(leaf.index);
    row.initial_slots = leaf.slots.map(|slot| InitialSlotColumns {
        owner_tag: Val::from_u32(slot.owner_tag),
        value: split_limbs(slot.value).map(Val::from_u32),
    });
    row.final_slots = row.initial_slots.map(InitialSlotColumns::to_slot);
}

/// `from_row` and `to_row` are the indices in `leaf_rows` of the two addresses.
fn replay_operation(
    row: &mut Row,
    fields: OperationFields<Val>,
    leaf_rows: &mut [LeafColumns<Val>],
    [from_row, to_row]: [usize; 2],
) {
    let amount = fields.amount.map(|limb| limb.as_canonical_u32());
    row.is_transfer = fields.is_transfer;
    row.is_open = fields.is_open;
    row.is_linked = fields.is_linked;
    row.member = fields.member;
    row.outcome = fields.outcome;
    row.amount = amount.map(split_pieces);
    let applied_codes = [RowOutcome::Applied, RowOutcome::Opened(AccountId(0))].map(encode_outcome);
    row.is_applied = Val::from_bool(applied_codes.map(Val::from_u8).contains(&fields.outcome));

    let is_overwrite = fields.is_set_quota.is_one();
    let debit = Update {
        address: fields.addresses[0],
        time: row.index.double() + Val::ONE,
        change: amount.map(|limb| if is_overwrite { limb as i32 } else { -(limb as i32) }),
        is_overwrite,
        owner_tag_increment: Val::ZERO,
    };
    row.from = access_slot(&mut leaf_rows[from_row], row, debit);
    let owner_tag_increment = row.is_open * row.is_applied * (row.member + Val::ONE);
    let credit = Update {
        address: fields.addresses[1],
        time: row.index.double() + Val::TWO,
        change: amount.map(|limb| if row.is_transfer.is_one() { limb as i32 } else { 0 }),
        is_overwrite: false,
        owner_tag_increment,
    };
    row.to = access_slot(&mut leaf_rows[to_row], row, credit);
    row.new_to_owner_tag = row.to.previous.owner_tag + owner_tag_increment;
}

/// Sets the flags of the checks, and leaves in each inverse column the value to be inverted.
fn fill_flags(row: &mut Row) {
    let test_nonzero = |value: Val| (Val::from_bool(!value.is_zero()), value);
    for access in [&mut row.from, &mut row.to] {
        (access.is_first_in_group, access.group_difference_inverse) =
            test_nonzero(row.group - access.previous.group);
    }
    let (from_tag, to_tag) = (row.from.previous.owner_tag, row.to.previous.owner_tag);
    let piece_sum: Val = row.amount.into_iter().flatten().sum();
    (row.is_valid, row.validity_inverse) =
        test_nonzero(piece_sum * (row.from.address - row.to.address));
    (row.are_accounts, row.owner_tags_inverse) = test_nonzero(from_tag * to_tag);
    (row.is_foreign, row.owner_difference_inverse) = test_nonzero(from_tag - row.member - Val::ONE);
    row.is_known = row.is_valid * row.are_accounts;
    row.is_authorized = row.is_known * (Val::ONE - row.is_foreign) + row.is_open;
    row.has_passed = row.earlier_passed * row.is_authorized * (Val::ONE - row.from.get_overflow());
}

/// Inverts the non-zero values that [`fill_flags`] left in the inverse columns. For over 1,024 of
/// them the library would call Rayon, which a task of a spinning pool must not.
fn invert_hints(rows: &mut [Row]) {
    let cells = rows.iter_mut().flat_map(|row| {
        [
            &mut row.from.group_difference_inverse,
            &mut row.to.group_difference_inverse,
            &mut row.validity_inverse,
            &mut row.owner_tags_inverse,
            &mut row.owner_difference_inverse,
        ]
    });
    let cells: Vec<&mut Val> = cells.filter(|cell| !cell.is_zero()).collect();
    let values: Vec<Val> = cells.iter().map(|cell| **cell).collect();
    for (cell, inverse) in cells.into_iter().zip(batch_multiplicative_inverse(&values)) {
        *cell = inverse;
    }
}
