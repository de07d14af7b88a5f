//! A full mesh of TLS 1.3 links between validators, which carries opaque frames.
//!
//! Invariants: a frame is attributed only to the holder of that validator's identity key, on the
//! same ledger. Frames of one lane and link arrive in order, at most once, and may be lost. Sending
//! never blocks. Every buffer is bounded per peer and in total, and no peer delays another.
#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod chunk;
mod config;
mod connection;
mod counters;
mod inbox;
mod instances;
mod link;
mod link_monitor;
mod network;
mod outbox;
mod public;
mod rate_limiter;
mod reassembly;
mod tls;

pub use bytes::Bytes;
pub use chunk::Lane;
pub use config::{DEFAULT_SILENCE_TIMEOUT, NetworkConfig, NetworkError, PeerConfig};
pub use counters::Counters;
pub use inbox::{Event, Inbox, Inboxes};
pub use network::Network;
pub use public::{PublicHandler, SMALL_PUBLIC_REQUEST_BYTES, call_public_handler};
