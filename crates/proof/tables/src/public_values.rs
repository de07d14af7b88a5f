//! The statement of a batch proof as field elements.

use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::hash::{
    Digest, GENESIS_ROOT_LIMB_COUNT, decode_state_root, split_genesis_root,
};
use silverbrook_stark::{Val, impl_columns};
use silverbrook_types::limits::MAX_HEIGHT;
use silverbrook_types::{Height, Transition};

use crate::{OperationsDigest, StatementError};

pub const HEIGHT_LIMB_BITS: u32 = MAX_HEIGHT.ilog2() / 2;

/// The public values of the operation table. The other tables have none.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
#[repr(C)]
pub struct PublicValues<T> {
    /// Bound by the transcript only, like `height`: both prevent the replay of a proof.
    pub genesis_root: [T; GENESIS_ROOT_LIMB_COUNT],
    /// Limbs of [`HEIGHT_LIMB_BITS`] bits, least significant first.
    pub height: [T; 2],
    pub previous_root: Digest<T>,
    pub new_root: Digest<T>,
    pub operations_digest: [Digest<T>; 2],
}
impl_columns!(PublicValues);

impl PublicValues<Val> {
    pub fn new(transition: &Transition, digest: &OperationsDigest) -> Result<Self, StatementError> {
        let height = transition.height;
        Ok(Self {
            genesis_root: split_genesis_root(&transition.genesis_root),
            height: split_height(height).ok_or(StatementError::HeightTooLarge { height })?,
            previous_root: decode_state_root(&transition.previous_root)?,
            new_root: decode_state_root(&transition.new_root)?,
            operations_digest: digest.decode_roots()?,
        })
    }
}

/// Returns the limbs of `height`, least significant first, or `None` from [`MAX_HEIGHT`] on.
pub fn split_height(Height(height): Height) -> Option<[Val; 2]> {
    let limbs = [height % (1 << HEIGHT_LIMB_BITS), height >> HEIGHT_LIMB_BITS];
    (height < MAX_HEIGHT).then(|| limbs.map(Val::from_u64))
}
