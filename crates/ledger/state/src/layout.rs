//! The shape of the state tree, shared by the native tree and the circuits.
//!
//! The tree is binary. Level 0 holds the leaves, and node `(level, index)` is the hash of nodes
//! `(level - 1, 2 * index)` and `(level - 1, 2 * index + 1)`. A leaf is not hashed: it is two slots
//! of four field elements, and has the size of a digest.
//!
//! ```text
//!                       (28, 0) state root
//!        (27, 0) account root             (27, 1)
//!        slots 0 .. 2^28        (26, 2) quota slots    (26, 3) account count
//! ```

use std::array;

use p3_field::{Algebra, PrimeCharacteristicRing};
use silverbrook_stark::Val;
use silverbrook_stark::hash::{Digest, WIDTH, permute, permute_many};
use silverbrook_types::limits::MAX_ACCOUNTS;
use silverbrook_types::{
    Account, AccountId, MemberIndex, MemberOperation, QuotaChange, RowOperation, RowOutcome,
};

pub const LIMB_BITS: usize = 22;
pub const LIMB_COUNT: usize = 3;
pub const SLOTS_PER_LEAF: usize = 2;

pub const ACCOUNT_ROOT_LEVEL: usize = MAX_ACCOUNTS.ilog2() as usize - 1;
pub const STATE_ROOT_LEVEL: usize = ACCOUNT_ROOT_LEVEL + 1;
/// Level of the node that holds the account count instead of a digest.
pub const COUNT_NODE_LEVEL: usize = ACCOUNT_ROOT_LEVEL - 1;
pub const COUNT_NODE_INDEX: u32 = 3;

/// Address of the slot that holds the remaining quota of member 0.
pub const FIRST_QUOTA_ADDRESS: u32 = MAX_ACCOUNTS;
/// Address of the first of two slots that are always zero.
pub const EMPTY_ADDRESS: u32 = FIRST_QUOTA_ADDRESS + (1 << 16);

/// The content of one address: an account, a quota, or all zeros.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Slot {
    /// The owner's member index plus one. Zero means that the slot is not an account.
    pub owner_tag: u32,
    /// The balance, or the remaining quota.
    pub value: u64,
}

impl Slot {
    pub fn from_account(account: Account) -> Self {
        Self { owner_tag: encode_owner(account.owner), value: account.balance.0 }
    }
}

pub fn encode_owner(owner: MemberIndex) -> u32 {
    u32::from(owner.0) + 1
}

/// Splits `value` into [`LIMB_BITS`]-bit limbs, least significant first.
#[inline]
pub fn split_limbs(value: u64) -> [u32; LIMB_COUNT] {
    array::from_fn(|index| (value >> (index * LIMB_BITS)) as u32 & ((1 << LIMB_BITS) - 1))
}

/// Returns the owner tag and then the value's limbs, for each slot.
pub fn encode_leaf(slots: [Slot; SLOTS_PER_LEAF]) -> Digest {
    let elements = slots.map(split_slot);
    array::from_fn(|index| Val::from_u32(elements.as_flattened()[index]))
}

#[inline(always)]
pub(crate) fn split_slot(slot: Slot) -> [u32; 1 + LIMB_COUNT] {
    let [low, middle, high] = split_limbs(slot.value);
    [slot.owner_tag, low, middle, high]
}

pub fn encode_account_count<T: PrimeCharacteristicRing>(account_count: T) -> Digest<T> {
    array::from_fn(|index| if index == 0 { account_count.clone() } else { T::ZERO })
}

/// Returns the addresses of the slots that an operation debits and credits when it applies.
///
/// An open debits the member's quota. An id past the account range, and the id of an open that
/// was rejected, map to an empty slot; the two addresses are equal only if the two ids are.
pub fn get_addresses(operation: &MemberOperation, outcome: RowOutcome) -> [u32; 2] {
    let locate =
        |id: AccountId, empty_address| if id.0 < MAX_ACCOUNTS { id.0 } else { empty_address };
    match operation.operation {
        RowOperation::Transfer(transfer) => [
            locate(transfer.from, EMPTY_ADDRESS),
            locate(transfer.to, EMPTY_ADDRESS + u32::from(transfer.from != transfer.to)),
        ],
        RowOperation::OpenAccount => [
            FIRST_QUOTA_ADDRESS + u32::from(operation.member.0),
            match outcome {
                RowOutcome::Opened(id) => locate(id, EMPTY_ADDRESS),
                _ => EMPTY_ADDRESS,
            },
        ],
    }
}

/// Like an operation, a quota change accesses two slots. The second does not change.
pub fn get_quota_addresses(change: &QuotaChange) -> [u32; 2] {
    [FIRST_QUOTA_ADDRESS + u32::from(change.member.0), EMPTY_ADDRESS]
}

/// Returns the indices of the leaves that contain `addresses`, sorted and distinct.
pub fn collect_leaf_indices(addresses: impl IntoIterator<Item = u32>) -> Vec<u32> {
    let mut indices: Vec<u32> =
        addresses.into_iter().map(|address| address / SLOTS_PER_LEAF as u32).collect();
    indices.sort_unstable();
    indices.dedup();
    indices
}

/// Returns the parent of two nodes, given `input = left || right` and its permutation `output`.
///
/// Adding the input makes the function one-way, so leaves can be raw data.
#[inline]
pub fn feed_forward<T: Algebra<Val>>(input: &[T; WIDTH], output: &[T; WIDTH]) -> Digest<T> {
    array::from_fn(|index| output[index].clone() + input[index].clone())
}

pub fn hash_pair(children: [Digest; 2]) -> Digest {
    let input = array::from_fn(|index| children.as_flattened()[index]);
    feed_forward(&input, &permute(input))
}

/// Sets `parents[i]` to the hash of `get_children(i)`, with SIMD, on the calling thread.
pub fn hash_pairs(parents: &mut [Digest], get_children: impl Fn(usize) -> [Digest; 2]) {
    const CHUNK_SIZE: usize = 32;
    let mut inputs = [[Val::ZERO; WIDTH]; CHUNK_SIZE];
    for (chunk_index, chunk) in parents.chunks_mut(CHUNK_SIZE).enumerate() {
        // Loading all children before hashing lets their cache misses overlap.
        for (offset, input) in inputs[..chunk.len()].iter_mut().enumerate() {
            input.copy_from_slice(get_children(chunk_index * CHUNK_SIZE + offset).as_flattened());
        }
        let mut outputs = inputs;
        permute_many(&mut outputs[..chunk.len()]);
        for ((parent, input), output) in chunk.iter_mut().zip(&inputs).zip(&outputs) {
            *parent = feed_forward(input, output);
        }
    }
}
