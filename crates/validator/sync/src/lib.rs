//! Fetches verified history and snapshots from untrusted peers, and answers their requests.
//!
//! A [`Transport`] carries the messages: the peer links for a validator, and HTTP for a mirror.
//!
//! Invariant: peers are believed only as far as certificates and the aggregate show, so a lying, slow
//! or silent one costs time and nothing else.

mod archivists;
mod backfill;
mod batches;
mod client;
#[cfg(feature = "adversary")]
pub mod forgery;
mod proofs;
mod protocol;
mod quotas;
mod seals;
mod server;
mod snapshots;
#[cfg(test)]
mod tests;

pub use archivists::{AttestationSchedule, MIN_ARCHIVISTS, count_required_holders};
pub use backfill::PeerWait;
pub use client::{Client, Synced};
pub use protocol::{
    MAX_REQUEST_BYTES, Message, RESPONSE_QUEUE_CAPACITY, Request, Response, SyncError, Transport,
};
pub use quotas::QuotaRepair;
pub use server::{RequestQueue, answer_request};
