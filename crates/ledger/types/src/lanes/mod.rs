//! Hash chains over each member's idempotency keys and transfers, which the finality header binds.
//!
//! A member has one chain for each [`Lane`](crate::Lane) and one for its feed. A batch adds one
//! link to each chain that it concerns. The lane table holds the heads of all chains, so any
//! validator can prove that a list of links is complete.

mod entries;
mod owners;
mod page;
mod state;
mod table;

pub use entries::*;
pub use owners::*;
pub use page::*;
pub use state::*;
pub use table::*;
