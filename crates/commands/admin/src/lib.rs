//! Commands that rotate keys, change members and rules, and restart a halted ledger.
//!
//! Invariants: an admin key is needed only to sign, which works offline; a new secret is durable before
//! its public key leaves; an old secret is replaced only after more than a third of the validators
//! have stored the seal that retires it; a retired key is never installed again.

mod approval;
mod approved_numbers;
mod archivists;
pub mod change;
mod change_file;
mod change_history;
mod description;
mod key_files;
mod pending_key;
mod proposal;
mod remaining_grants;
mod restart;
pub mod rotation;
mod seal_files;
mod submission;
