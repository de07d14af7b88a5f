//! The traits that a circuit's tables implement.

use p3_air::{Air, AirBuilder, BaseAir};
use p3_batch_stark::folder::VerifierConstraintFolderWithLookups;
use p3_lookup::{InteractionBuilder, InteractionSymbolicBuilder};
use p3_matrix::dense::RowMajorMatrix;

use crate::config::{Challenge, Config, Val};
use crate::prover::ConstraintCollector;
#[cfg(feature = "testing")]
use crate::testing::CheckableAir;

/// The cells of one table, row by row.
pub type Trace = RowMajorMatrix<Val>;

/// Receives a table's constraints and bus messages.
pub trait TableBuilder: AirBuilder<F = Val> + InteractionBuilder {}

impl<AB: AirBuilder<F = Val> + InteractionBuilder> TableBuilder for AB {}

/// Requires nothing in a build without the trace checker.
#[cfg(not(feature = "testing"))]
pub trait CheckableAir {}

#[cfg(not(feature = "testing"))]
impl<T> CheckableAir for T {}

/// An AIR that can be proved. `impl<AB: TableBuilder> Air<AB> for T` and `Clone` provide it.
pub trait Table:
    BaseAir<Val>
    + Clone
    + Air<InteractionSymbolicBuilder<Val, Challenge>>
    + for<'a> Air<ConstraintCollector<'a>>
    + for<'a> Air<VerifierConstraintFolderWithLookups<'a, Config>>
    + CheckableAir
{
}

impl<T> Table for T where
    T: BaseAir<Val>
        + Clone
        + Air<InteractionSymbolicBuilder<Val, Challenge>>
        + for<'a> Air<ConstraintCollector<'a>>
        + for<'a> Air<VerifierConstraintFolderWithLookups<'a, Config>>
        + CheckableAir
{
}
