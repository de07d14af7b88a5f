//! What a range proof states, and its encoding as field elements.

use borsh::{BorshDeserialize, BorshSerialize};
use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::hash::{
    DIGEST_LENGTH, Digest, GENESIS_ROOT_LIMB_COUNT, decode_state_root, hash_values,
    split_genesis_root,
};
use silverbrook_stark::{Val, impl_columns};
use silverbrook_tables::split_height;
use silverbrook_types::limits::{MAX_ACCOUNTS, MAX_MEMBERS};
use silverbrook_types::{Amount, GenesisDescriptor, GenesisRoot, Height, StateRoot};

use crate::genesis::{DIGIT_COUNT, split_digits};
use crate::{RangeError, Span};

/// An upper bound on the length of [`RangeProof::proof`], under every key set.
pub const MAX_RANGE_PROOF_BYTES: usize = 465_000;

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
    /// The state after batch `height`, in circuit 1. Height 0 is the genesis state.
    State {
        height: Height,
        root: StateRoot,
    },
    History(HistoryCheckpoint),
}

/// The state after batch `height` in circuit 2, with the batches that led to it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, BorshSerialize, BorshDeserialize)]
pub struct HistoryCheckpoint {
    pub height: Height,
    pub root: StateRoot,
    /// The root of the accumulator of every batch after `switch_height`, up to `height`.
    pub history_root: silverbrook_types::Digest,
    /// The member count of batch `height`, which no earlier batch exceeds. Zero at `switch_height`.
    pub member_count: u32,
    /// The last height that circuit 1 proved, or 0.
    pub switch_height: Height,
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
    /// [`Checkpoint::STATE_KIND`], [`Checkpoint::GENESIS_KIND`] or [`Checkpoint::HISTORY_KIND`].
    pub kind: T,
    /// Two limbs, least significant first. Zero during genesis.
    pub height: [T; 2],
    /// The state root, or the hash of the genesis progress or of the [`HistoryFields`].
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

#[derive(Clone, Copy, Default)]
#[repr(C)]
pub struct HistoryFields<T> {
    pub state_root: Digest<T>,
    pub history_root: Digest<T>,
    pub member_count: T,
    pub switch_height: [T; 2],
}
impl_columns!(HistoryFields);

impl Checkpoint {
    pub const STATE_KIND: Val = Val::ZERO;
    pub const GENESIS_KIND: Val = Val::ONE;
    pub const HISTORY_KIND: Val = Val::TWO;

    /// Returns the checkpoint at which a proof of the whole history starts.
    pub fn create_origin(descriptor: &GenesisDescriptor) -> Self {
        Self::Genesis(GenesisProgress::create_origin(descriptor))
    }

    /// Returns `None` before the end of the genesis proof.
    pub fn get_height(&self) -> Option<Height> {
        match *self {
            Self::Genesis(_) => None,
            Self::State { height, .. } | Self::History(HistoryCheckpoint { height, .. }) => {
                Some(height)
            }
        }
    }

    /// Refuses values that would share an encoding with another checkpoint.
    pub fn encode(&self) -> Result<CheckpointFields<Val>, RangeError> {
        Ok(match *self {
            Self::Genesis(progress) => CheckpointFields {
                kind: Self::GENESIS_KIND,
                height: [Val::ZERO; 2],
                digest: hash_values(progress.encode()?.as_cells()),
            },
            Self::State { height, root } => CheckpointFields {
                kind: Self::STATE_KIND,
                height: encode_height(height)?,
                digest: decode_state_root(&root)?,
            },
            Self::History(checkpoint) => CheckpointFields {
                kind: Self::HISTORY_KIND,
                height: encode_height(checkpoint.height)?,
                digest: hash_values(checkpoint.encode()?.as_cells()),
            },
        })
    }
}

impl HistoryCheckpoint {
    /// Returns every field but `height`.
    pub fn encode(&self) -> Result<HistoryFields<Val>, RangeError> {
        if self.member_count as usize > MAX_MEMBERS {
            return Err(RangeError::MemberCount(self.member_count));
        }
        Ok(HistoryFields {
            state_root: decode_state_root(&self.root)?,
            history_root: decode_state_root(&StateRoot(self.history_root.0))?,
            member_count: Val::from_u32(self.member_count),
            switch_height: encode_height(self.switch_height)?,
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
    pub fn encode_span(&self) -> Result<Span<Val>, RangeError> {
        Ok([self.start.encode()?, self.end.encode()?])
    }

    /// Returns the public value of a step that proves this statement under `key_set_root`.
    pub fn compute_public_block(&self, key_set_root: Digest) -> Result<Digest, RangeError> {
        let ([start, end], genesis_root) =
            (self.encode_span()?, split_genesis_root(&self.genesis_root));
        Ok(hash_values(StatementFields { genesis_root, start, end, key_set_root }.as_cells()))
    }
}

fn encode_height(height: Height) -> Result<[Val; 2], RangeError> {
    split_height(height).ok_or(RangeError::Height(height))
}
