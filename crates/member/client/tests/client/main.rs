//! The integration tests of the client, against mock validators.

mod batcher;
mod failover;
mod hedging;
mod links;
mod periods;
mod pruning;
