//! Commands that rotate keys, change members and rules, and restart a halted ledger.
//!
//! Invariants: an admin key is needed only to sign, which works offline; a new secret is durable before
//! its public key leaves; an old secret is replaced only after a verified seal has retired it.

mod approval;
pub mod change;
mod change_file;
mod description;
mod key_files;
mod proposal;
mod restart;
pub mod rotation;
mod submission;
