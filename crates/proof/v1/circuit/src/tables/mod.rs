//! The four tables of the batch circuit and the buses between them.
//!
//! ```text
//! range <--range-- operation <--memory--> leaf --tree--> tree
//!                      ^--------------tree---------------^
//! ```
//!
//! Every constraint has degree at most 3, and every message field has degree 1.

mod access;
mod buses;
mod leaf;
mod operation;
mod range;
mod tree;

use p3_air::{Air, BaseAir};
use silverbrook_stark::{TableBuilder, Val};

pub use access::AccessColumns;
pub use buses::{OPERATION_LEAF_LEVEL, SlotColumns};
pub use leaf::{InitialSlotColumns, LeafColumns};
pub use operation::{OperationColumns, QuotaFlags, eval_operations};
pub use range::{PIECE_BITS, Pieces, RangeColumns, check_range, join_pieces, split_pieces};
pub use tree::{HashColumns, NodeColumns, TreeColumns, eval_node};

use crate::PublicValues;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum BatchTable {
    Tree,
    Operation,
    Leaf,
    Range,
}

impl BatchTable {
    /// The order of the tables in a proof.
    pub const ALL: [Self; 4] = [Self::Tree, Self::Operation, Self::Leaf, Self::Range];
}

impl BaseAir<Val> for BatchTable {
    fn width(&self) -> usize {
        match self {
            Self::Tree => TreeColumns::WIDTH,
            Self::Operation => OperationColumns::WIDTH,
            Self::Leaf => LeafColumns::WIDTH,
            Self::Range => RangeColumns::WIDTH,
        }
    }

    fn num_public_values(&self) -> usize {
        if *self == Self::Operation { PublicValues::WIDTH } else { 0 }
    }

    fn main_next_row_columns(&self) -> Vec<usize> {
        match self {
            Self::Tree | Self::Leaf => Vec::new(),
            Self::Operation | Self::Range => (0..self.width()).collect(),
        }
    }
}

impl<AB: TableBuilder> Air<AB> for BatchTable {
    fn eval(&self, builder: &mut AB) {
        match self {
            Self::Tree => tree::eval_table(builder),
            Self::Operation => eval_operations(builder, &QuotaFlags::create_fixed()),
            Self::Leaf => leaf::eval_table(builder),
            Self::Range => range::eval_table(builder),
        }
    }
}

/// Constrains `is_nonzero` to 1 if `value` is not zero and to 0 otherwise.
///
/// `inverse` is free when `value` is zero.
pub fn eval_nonzero<AB: TableBuilder>(
    builder: &mut AB,
    value: AB::Expr,
    inverse: AB::Var,
    is_nonzero: AB::Expr,
) {
    builder.assert_eq(value.clone() * inverse, is_nonzero.clone());
    builder.assert_eq(value.clone() * is_nonzero, value);
}
