//! The genesis ceremony: members' signed contributions, and the genesis assembled from them.
//!
//! Invariants: no member sees another's secret; every member computes the same root from the same
//! contributions and accounts; each contribution has a new nonce and permits one first start, so no
//! two launches have the same root; no member of a large ledger can choose the root after it has seen
//! another's contribution.

pub mod assembly;
pub mod command;
pub mod commitment;
pub mod contribution;
pub mod first_start;
