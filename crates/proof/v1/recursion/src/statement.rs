//! What a range proof states, and its encoding as field elements.

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeCharacteristicRing;
use silverbrook_circuit::HEIGHT_LIMB_BITS;
use silverbrook_stark::hash::{
    DIGEST_LENGTH, Digest, GENESIS_ROOT_LIMB_COUNT, decode_state_root, hash_values,
    split_genesis_root,
};
use silverbrook_stark::{Val, impl_columns};
use silverbrook_types::limits::{MAX_ACCOUNTS, MAX_HEIGHT};
use silverbrook_types::{Amount, GenesisDescriptor, GenesisRoot, Height, StateRoot};

use crate::RangeError;
use crate::genesis::{DIGIT_COUNT, split_digits};

/// A statement and its proof. Proofs of one statement differ, so identify work by the statement.
#[derive(Clone, Debug, PartialEq, Eq, BorshSerialize, BorshDeserialize)]
pub struct RangeProof {
    pub statement: RangeStatement,
    /// The index of the step's key, then the STARK.
    pub proof: Vec<u8>,
}

/// Valid genesis chunks and batches of the ledger `genesis_root` lead from `start` to `end`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct RangeStatement {
    pub genesis_root: GenesisRoot,
    pub start: Checkpoint,
    pub end: Checkpoint,
}

/// A point in the ledger's history. Two ranges are adjacent if one starts where the other ends.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub enum Checkpoint {
    Genesis(GenesisProgress),
    /// The state after batch `height`. Height 0 is the genesis state.
    State {
        height: Height,
        root: StateRoot,
    },
}

/// The part of the genesis proof that remains: the balances of the accounts from `next_account` on
/// are in range and sum to `remaining_supply`, and every slot from `account_count` on is empty.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct GenesisProgress {
    pub account_root: silverbrook_types::Digest,
    /// The root of the checkpoint that follows the last chunk.
    pub state_root: StateRoot,
    pub account_count: u32,
    pub next_account: u32,
    pub remaining_supply: Amount,
}

/// The preimage of a step's public block.
#[repr(C)]
pub struct StatementFields<T> {
    pub genesis_root: [T; GENESIS_ROOT_LIMB_COUNT],
    pub start: CheckpointFields<T>,
    pub end: CheckpointFields<T>,
    pub key_set_root: Digest<T>,
}
impl_columns!(StatementFields);

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct CheckpointFields<T> {
    pub is_genesis: T,
    /// Two limbs, least significant first. Zero during genesis.
    pub height: [T; 2],
    /// The state root, or the hash of the [`ProgressFields`].
    pub digest: [T; DIGEST_LENGTH],
}
impl_columns!(CheckpointFields);

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct ProgressFields<T> {
    pub account_root: Digest<T>,
    pub state_root: Digest<T>,
    pub account_count: T,
    pub next_account: T,
    pub remaining_supply: [T; DIGIT_COUNT],
}
impl_columns!(ProgressFields);

impl Checkpoint {
    /// Returns the checkpoint at which a proof of the whole history starts.
    pub fn create_origin(descriptor: &GenesisDescriptor) -> Self {
        Self::Genesis(GenesisProgress::create_origin(descriptor))
    }

    /// Returns `None` before the end of the genesis proof.
    pub fn get_height(&self) -> Option<Height> {
        match *self {
            Self::Genesis(_) => None,
            Self::State { height, .. } => Some(height),
        }
    }

    /// Refuses values that would share an encoding with another checkpoint.
    pub(crate) fn encode(&self) -> Result<CheckpointFields<Val>, RangeError> {
        Ok(match *self {
            Self::Genesis(progress) => CheckpointFields {
                is_genesis: Val::ONE,
                height: [Val::ZERO; 2],
                digest: hash_values(progress.encode()?.as_cells()),
            },
            Self::State { height, .. } if height.0 >= MAX_HEIGHT => {
                return Err(RangeError::Height(height));
            }
            Self::State { height: Height(height), root } => CheckpointFields {
                is_genesis: Val::ZERO,
                height: [height % (1 << HEIGHT_LIMB_BITS), height >> HEIGHT_LIMB_BITS]
                    .map(Val::from_u64),
                digest: decode_state_root(&root)?,
            },
        })
    }
}

impl GenesisProgress {
    pub(crate) fn create_origin(descriptor: &GenesisDescriptor) -> Self {
        Self {
            account_root: descriptor.account_root,
            state_root: descriptor.state_root,
            account_count: descriptor.account_count,
            next_account: 0,
            remaining_supply: descriptor.total_supply,
        }
    }

    pub(crate) fn encode(&self) -> Result<ProgressFields<Val>, RangeError> {
        let largest_count = self.account_count.max(self.next_account);
        if largest_count > MAX_ACCOUNTS {
            return Err(RangeError::AccountCount(largest_count));
        }
        Ok(ProgressFields {
            account_root: decode_state_root(&StateRoot(self.account_root.0))?,
            state_root: decode_state_root(&self.state_root)?,
            account_count: Val::from_u32(self.account_count),
            next_account: Val::from_u32(self.next_account),
            remaining_supply: split_digits(self.remaining_supply.0).map(Val::from_u32),
        })
    }
}

impl RangeStatement {
    pub(crate) fn encode(&self, key_set_root: Digest) -> Result<StatementFields<Val>, RangeError> {
        Ok(StatementFields {
            genesis_root: split_genesis_root(&self.genesis_root),
            start: self.start.encode()?,
            end: self.end.encode()?,
            key_set_root,
        })
    }
}
