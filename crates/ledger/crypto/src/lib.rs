//! Digests, Merkle trees and signature algorithms, without any knowledge of the ledger's messages.
//!
//! Invariants: a batched digest or signature check agrees with the single one; nothing here performs I/O.
#![deny(clippy::unwrap_used, clippy::panic)]

pub mod bls;
mod digest;
pub mod ed25519_batch;
mod hash_queue;
mod keys;
pub mod merkle;

pub use digest::*;
pub use hash_queue::HashQueue;
pub use keys::*;
