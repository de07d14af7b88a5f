//! The I/O shell and HTTP API of a validator.
//!
//! One thread drives the sans-I/O replica. Everything slow runs elsewhere: disk writes, signature
//! and proof checks, proving, the account tree and HTTP.
//!
//! Invariants: the replica thread waits for no reader, disk or peer; a read returns only finalized
//! state whose root matched its certificate; a failed write, a root mismatch or a panic in any
//! thread stops the node with an error.

// The unit tests share the cluster of the integration tests, which names this crate.
#[cfg(test)]
extern crate self as silverbrook_node;

mod admission;
#[cfg(feature = "adversary")]
pub mod adversary;
mod aggregation;
mod config;
mod driver;
mod driver_handle;
mod epochs;
mod health;
mod http;
mod identity;
mod key_conflicts;
mod memory;
mod memory_limit;
mod node;
mod notifier;
mod predecessor;
mod proof_system;
mod proving;
mod repairs;
mod request_filter;
mod restart;
mod stage_timer;
mod state_sync;
mod status;
mod status_metrics;
mod storage_writer;
mod submission;
mod wiring;
mod write_monitor;

pub use config::{AccessConfig, AdvertiseConfig, ApiLimits, NodeConfig, ThreadConfig};
pub use epochs::fetch_peer_epochs;
pub use http::build_openapi_document;
pub use identity::read_genesis;
pub use node::{Node, init_data_dir, run_node};
pub use predecessor::{check_resources, wait_for_resources};
pub use proof_system::verify_evidence;
pub use restart::{
    UnfinalizedHeights, create_unsigned_certificate, load_validator_keys, prepare_voting,
    prove_archived_heights, read_identity_keys,
};
use silverbrook_read_store as read_store;
pub use silverbrook_read_store::StorageConfig;
pub use silverbrook_replica::{Config as ReplicaConfig, Evidence};
pub use silverbrook_runtime::NodeError;
use silverbrook_runtime::{blocking_pool, clock, finalized, metrics, supervisor};
