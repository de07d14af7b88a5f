//! Erasure-coded broadcast, as a state machine without I/O.
//!
//! The origin signs a Merkle root over Reed-Solomon shards and gives each relay one shard, which
//! the relay sends to its own site and to one relay in each other site. Small payloads go directly. Delivery is best effort: the caller
//! pulls what does not arrive.
//!
//! Each topic has one owner, who is its origin or signs a delegation to another. Invariants, for each topic: a validator relays at most one shard and
//! delivers at most one payload, which consists of what the origin signed. Different validators may
//! get different payloads from a faulty origin. A sender is blamed only for what it could have
//! checked. Buffered shards are bounded.
#![deny(clippy::unwrap_used, clippy::panic)]

mod audience;
mod broadcaster;
mod coding;
mod engine;
mod message;
mod payload;
mod relay_rotation;

pub use audience::Receiver;
pub use broadcaster::{BroadcastError, BroadcastOutput, Broadcaster};
pub use coding::hash_shard;
pub use message::{
    Audience, BroadcastMessage, Delegation, PayloadKind, Redundancy, Shard, ShardHeader, Topic,
};
pub use payload::{IncomingPayload, OutgoingPayload};
