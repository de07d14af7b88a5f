//! Turns ordered batches into finalized ones, without I/O: has their proofs verified, derives
//! their finality headers and collects certificates for them (rules F1 to F4).
//!
//! Invariants: a header is derived only for a committed or locked batch with a [`VerifiedProof`] that
//! starts at the parent's verified root; a height is finalized only with such a proof *and* a certificate;
//! this crate holds no key, reads no balance and does not link the executor.
#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod catch_up;
mod certificates;
mod message;
mod proof_inbox;
mod state;
mod verify;

pub use catch_up::{CatchUp, CatchUpAction, HistoryPeers};
pub use certificates::CertificateStore;
pub use message::*;
pub use state::{Finality, FinalityError, Output};
pub use verify::*;
