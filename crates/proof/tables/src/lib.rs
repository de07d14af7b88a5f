//! What both batch circuits share: the constraints of four tables, the buses between them, the size
//! classes and the statement. `crates/proof/README.md` has the soundness argument.
//!
//! ```text
//! range <--range-- operation <--memory--> leaf --tree--> tree
//!                      ^--------------tree---------------^
//! ```
//!
//! Every constraint has degree at most 3, and every message field has degree 1.
//!
//! Released keys depend on these constraints, and tests pin those keys. A circuit adds its own
//! constraints in its own crate.

mod access;
mod buses;
mod leaf;
mod operation;
pub mod operations_digest;
mod public_values;
mod range;
mod size_class;
mod tree;

use silverbrook_stark::TableBuilder;
use silverbrook_stark::hash::NonCanonicalLimb;
use silverbrook_types::Height;
use silverbrook_types::limits::{MAX_BATCH_OPERATIONS, MAX_HEIGHT};

pub use access::AccessColumns;
pub use buses::{OPERATION_LEAF_LEVEL, SlotColumns};
pub use leaf::{InitialSlotColumns, LeafColumns, eval_leaves};
pub use operation::{OperationColumns, QuotaFlags, eval_operations};
pub use operations_digest::OperationsDigest;
pub use public_values::{HEIGHT_LIMB_BITS, PublicValues, split_height};
pub use range::{
    PIECE_BITS, Pieces, RangeColumns, check_range, eval_range, join_pieces, split_pieces,
};
pub use size_class::SizeClass;
pub use tree::{NodeColumns, eval_node};

/// Why a batch has no public values.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    #[error("batch has {count} operations, over the limit of {MAX_BATCH_OPERATIONS}")]
    TooManyOperations { count: usize },
    #[error("got {outcome_count} outcomes for {operation_count} operations, expected one each")]
    OutcomeCount { operation_count: usize, outcome_count: usize },
    #[error("height {height} is not below the limit of {MAX_HEIGHT}")]
    HeightTooLarge { height: Height },
    #[error("invalid digest: {0}")]
    Digest(#[from] NonCanonicalLimb),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum TableKind {
    Tree,
    Operation,
    Leaf,
    Range,
}

impl TableKind {
    /// The order of the tables in a proof.
    pub const ALL: [Self; 4] = [Self::Tree, Self::Operation, Self::Leaf, Self::Range];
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
