//! Orders batches with the Jolteon two-chain rules, without I/O.
//!
//! **Rounds** give safety. A block extends a certified block; a block is committed once its child
//! of the very next round is certified; `safety` holds the voting rules and alone signs for them.
//!
//! **Terms** give liveness and play no part in safety. One leader proposes and collects the votes
//! for a whole term. Complaints of about half of the validators start the next term, whose leader
//! follows from its number alone, so validators with different prefixes agree on it. A new leader asks for
//! timeouts, and proposes once it holds a timeout certificate.
//!
//! **Pipelining.** A leader proposes up to `MAX_ROUNDS_AHEAD` blocks before their parents are
//! certified, so that a batch travels and is checked while earlier rounds run. Votes still wait for
//! the parent's certificate.
//!
//! Invariants: the round and the term advance only on verified certificates; a signature leaves
//! only in an output marked durable, after the record that covers it.

#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod fetch;
mod follower;
mod leader;
mod message;
mod rejoin;
pub mod safety;
mod state;
mod term;
mod tree;

pub use leader::ProposalSlot;
pub use message::*;
pub use rejoin::Phase;
pub use state::{Consensus, Fault, Output};
