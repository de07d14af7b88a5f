//! The genesis proof: the balances under the account root are in range and sum to the supply.
//!
//! A chunk proof covers one subtree of accounts. A step turns it into a move from one
//! [`crate::GenesisProgress`] to the next, and the last chunk moves to the state at height 0.

pub mod chunk;
mod link;
mod plan;

use std::array;

use silverbrook_state::layout::{LIMB_BITS, LIMB_COUNT};

pub use self::chunk::ChunkClass;
pub use self::link::{ChunkSlot, ChunkWitness};
pub use self::plan::GenesisPlan;

/// The chunks of one unit, which one step verifies.
pub const MAX_STEP_CHUNKS: usize = 8;
/// A digit is half a limb, so that a table of all digits is short.
pub const DIGIT_BITS: usize = LIMB_BITS / 2;
pub const DIGIT_COUNT: usize = 2 * LIMB_COUNT;

/// Returns the digits of `value`, least significant first.
pub fn split_digits(value: u64) -> [u32; DIGIT_COUNT] {
    array::from_fn(|index| (value >> (index * DIGIT_BITS)) as u32 % (1 << DIGIT_BITS))
}
