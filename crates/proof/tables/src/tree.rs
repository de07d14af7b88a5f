//! The tree table: each row hashes one node in two trees that differ only below accessed leaves.
//!
//! A row sends its node and receives its accessed children. A root is received once, so no
//! position is received twice, and no leaf can be loaded twice.

use p3_air::AirBuilder;
use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::hash::Digest;
use silverbrook_stark::{TableBuilder, Val, impl_columns};

use crate::buses::push_node;

/// One node in the old and the new state tree, or in the even and the odd operation tree.
#[derive(Clone, Copy, Debug, Default)]
#[repr(C)]
pub struct NodeColumns<T> {
    pub is_active: T,
    pub level: T,
    pub index: T,
    /// Whether the left and the right child come from the bus.
    pub is_accessed: [T; 2],
    /// By tree, then by side.
    pub children: [[Digest<T>; 2]; 2],
    pub digests: [Digest<T>; 2],
}
impl_columns!(NodeColumns);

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
