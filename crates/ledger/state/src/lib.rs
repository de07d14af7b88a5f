//! Accounts, quotas and the Poseidon2 tree that commits to them. No ledger rule is evaluated here.
//!
//! Invariants of a [`State`]: its tree matches its accounts and quotas; balances sum to at most
//! `MAX_SUPPLY`; the account count is at most `MAX_ACCOUNTS`; a method
//! that returns an error has changed nothing.

mod account_proof;
mod error;
mod genesis;
pub mod layout;
mod lazy_state;
mod state;
mod tree;

pub use account_proof::{AccountProof, RootPreimage};
pub use error::{AccountProofError, StateError};
pub use lazy_state::LazyState;
pub use state::{State, Undo, compute_state_root, derive_quotas};
