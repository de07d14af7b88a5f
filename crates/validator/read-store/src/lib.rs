//! The finalized accounts of a node, and the maintenance of its data directory.
//!
//! Invariants: every state that can be read has the roots of its certificate; a failure of
//! maintenance does not stop the node.

mod archive_worker;
mod config;
mod genesis;
pub mod maintenance;
mod store;

pub use config::StorageConfig;
pub use genesis::{GenesisFiles, read_genesis_accounts};
pub use store::{
    CertifiedState, Handles, ReadStore, apply_finalized_batch, check_root, run_applier,
};
