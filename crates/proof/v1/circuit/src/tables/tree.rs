//! The tree table: each row hashes one node in two trees that differ only below accessed leaves.
//!
//! A row sends its node and receives its accessed children. A root is received once, so no
//! position is received twice, and no leaf can be loaded twice.

use std::array;

use p3_air::{AirBuilder, WindowAccess};
use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::hash::Digest;
use silverbrook_stark::poseidon2::{Poseidon2Columns, eval_permutation};
use silverbrook_stark::{TableBuilder, Val, impl_columns};
use silverbrook_state::layout::feed_forward;

use super::buses::push_node;

#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct TreeColumns<T> {
    pub is_active: T,
    pub level: T,
    pub index: T,
    /// Whether the left and the right child come from the bus.
    pub is_accessed: [T; 2],
    /// The old and the new state tree, or the even and the odd operation tree.
    pub hashes: [HashColumns<T>; 2],
}
impl_columns!(TreeColumns);

#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct HashColumns<T> {
    pub children: [Digest<T>; 2],
    pub permutation: Poseidon2Columns<T>,
    pub digest: Digest<T>,
}

/// The columns of [`TreeColumns`] without the rounds of the permutations.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct NodeColumns<T> {
    pub is_active: T,
    pub level: T,
    pub index: T,
    pub is_accessed: [T; 2],
    /// By tree, then by side.
    pub children: [[Digest<T>; 2]; 2],
    pub digests: [Digest<T>; 2],
}
impl_columns!(NodeColumns);

impl<T: Copy> TreeColumns<T> {
    #[inline(always)]
    pub fn get_node(&self) -> NodeColumns<T> {
        let Self { is_active, level, index, is_accessed, .. } = *self;
        let children = self.hashes.each_ref().map(|hash| hash.children);
        let digests = self.hashes.each_ref().map(|hash| hash.digest);
        NodeColumns { is_active, level, index, is_accessed, children, digests }
    }
}

pub(super) fn eval_table<AB: TableBuilder>(builder: &mut AB) {
    let main = builder.main();
    let row = TreeColumns::from_row(main.current_slice());

    for hash in &row.hashes {
        let input = array::from_fn(|index| hash.children.as_flattened()[index].into());
        let output = eval_permutation(builder, input.clone(), &hash.permutation);
        for (expected, column) in feed_forward(&input, &output).into_iter().zip(hash.digest) {
            builder.assert_eq(expected, column);
        }
    }

    eval_node(builder, &row.get_node());
}

/// The caller constrains each digest to be the hash of its children.
#[inline(always)]
pub fn eval_node<AB: TableBuilder>(builder: &mut AB, row: &NodeColumns<AB::Var>) {
    builder.assert_bool(row.is_active);
    push_node(builder, row.level.into(), row.index.into(), row.digests, row.is_active.into());

    for (side, is_accessed) in row.is_accessed.into_iter().enumerate() {
        builder.assert_bool(is_accessed);
        // Prevents a padding row from receiving a leaf that is in no tree.
        builder.when(is_accessed).assert_one(row.is_active);
        // Prevents a change to a subtree that no operation accessed.
        let children = row.children.map(|children| children[side]);
        for (first, second) in children[0].into_iter().zip(children[1]) {
            builder.when(AB::Expr::ONE - is_accessed).assert_eq(first, second);
        }
        let index = row.index.into().double() + Val::from_usize(side);
        push_node(builder, row.level - Val::ONE, index, children, -is_accessed.into());
    }
}
