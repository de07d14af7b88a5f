//! Turns committed batches into finalized ones, without I/O: schedules provers, has their proofs
//! verified, signs finality headers and collects their certificates.
//!
//! Invariants: a header is signed only for a committed batch with a [`VerifiedProof`] that starts
//! at the parent's verified root; a height is finalized only with such a proof *and* a certificate;
//! this crate reads no balance and does not link the executor.

#![deny(clippy::unwrap_used, clippy::expect_used, clippy::panic)]

mod assignment;
mod catch_up;
mod certify;
mod message;
mod proofs;
mod schedule;
mod state;
mod timing;
mod verify;

pub use message::*;
pub use state::{Finality, FinalityConfig, Output, View};
pub use verify::*;
