//! The four tables. The tree table has a column for every round of its permutations.

use std::array;

use p3_air::{Air, BaseAir, WindowAccess};
use p3_field::PrimeCharacteristicRing;
use silverbrook_stark::hash::Digest;
use silverbrook_stark::poseidon2::{Poseidon2Columns, eval_permutation};
use silverbrook_stark::{TableBuilder, Val, impl_columns};
use silverbrook_state::layout::feed_forward;
use silverbrook_tables::{
    LeafColumns, NodeColumns, OperationColumns, PublicValues, QuotaFlags, RangeColumns, TableKind,
    eval_leaves, eval_node, eval_operations, eval_range,
};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct BatchTable(pub TableKind);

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

impl BatchTable {
    /// The order of the tables in a proof.
    pub const ALL: [Self; 4] = {
        let [tree, operation, leaf, range] = TableKind::ALL;
        [Self(tree), Self(operation), Self(leaf), Self(range)]
    };
}

impl BaseAir<Val> for BatchTable {
    fn width(&self) -> usize {
        match self.0 {
            TableKind::Tree => TreeColumns::WIDTH,
            TableKind::Operation => OperationColumns::WIDTH,
            TableKind::Leaf => LeafColumns::WIDTH,
            TableKind::Range => RangeColumns::WIDTH,
        }
    }

    fn num_public_values(&self) -> usize {
        if self.0 == TableKind::Operation { PublicValues::WIDTH } else { 0 }
    }

    fn main_next_row_columns(&self) -> Vec<usize> {
        match self.0 {
            TableKind::Tree | TableKind::Leaf => Vec::new(),
            TableKind::Operation | TableKind::Range => (0..self.width()).collect(),
        }
    }
}

impl<AB: TableBuilder> Air<AB> for BatchTable {
    fn eval(&self, builder: &mut AB) {
        match self.0 {
            TableKind::Tree => eval_tree(builder),
            TableKind::Operation => {
                // Circuit 1 never raises a quota, so the genesis quotas bound the account count.
                let flags =
                    QuotaFlags { is_set_quota: [AB::Expr::ZERO; 2], has_capacity: AB::Expr::ONE };
                eval_operations(builder, &flags)
            }
            TableKind::Leaf => eval_leaves(builder),
            TableKind::Range => eval_range(builder),
        }
    }
}

/// Returns the public values of each table.
pub fn distribute_public_values(values: &PublicValues<Val>) -> Vec<Vec<Val>> {
    BatchTable::ALL.map(|table| values.as_cells()[..table.num_public_values()].to_vec()).into()
}

impl<T: Copy> TreeColumns<T> {
    #[inline(always)]
    pub fn get_node(&self) -> NodeColumns<T> {
        let Self { is_active, level, index, is_accessed, .. } = *self;
        let children = self.hashes.each_ref().map(|hash| hash.children);
        let digests = self.hashes.each_ref().map(|hash| hash.digest);
        NodeColumns { is_active, level, index, is_accessed, children, digests }
    }
}

fn eval_tree<AB: TableBuilder>(builder: &mut AB) {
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
