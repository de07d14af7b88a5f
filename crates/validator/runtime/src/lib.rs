//! What the services of a node share. A node is a validator or a mirror.
//!
//! Invariant: the first error or panic in any supervised thread stops all the others.

pub mod blocking_pool;
pub mod clock;
mod error;
pub mod finalized;
pub mod metrics;
pub mod supervisor;

pub use error::NodeError;
