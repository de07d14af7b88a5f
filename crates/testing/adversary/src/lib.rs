//! Misbehaving validators, for the simulator and for test networks. Each strategy rewrites the
//! inputs and outputs of an honest replica, and signs with that validator's keys.
//!
//! Invariants: a [`Participant`] is honest before its onset; a strategy uses no key but its own
//! and reaches peers only through the replica's outputs; the default binary does not link this crate.

mod attacker;
mod coalition;
mod kind;
mod participant;
mod strategies;

pub use coalition::{Coalition, Parameters};
pub use kind::Kind;
pub use participant::{Attack, Participant};
pub use strategies::lying_reads::ResponseForger;
pub use strategies::mutate::mutate_bytes;
