//! The genesis ceremony: members' signed contributions, and the genesis assembled from them.
//!
//! Invariants: no member sees another's secret; every member computes the same root from the same
//! contributions and accounts; each contribution has a new nonce and permits one first start, so no
//! two launches have the same root.

pub mod assembly;
pub mod command;
pub mod contribution;
pub mod first_start;
