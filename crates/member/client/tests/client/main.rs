//! The integration tests of the client, against mock validators.

mod failover;
mod links;
mod pruning;
