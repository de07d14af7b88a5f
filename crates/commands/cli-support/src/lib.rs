//! What the commands share: sessions, key files, tables, output files and input errors.
//!
//! Invariants: an output file is complete or absent; bad input is an [`error::InputError`]; the
//! verified height is stored before any output; nothing here depends on test tooling.

pub mod arguments;
pub mod cluster_directory;
mod counter_file;
pub mod epoch_cache;
pub mod error;
pub mod files;
pub mod genesis_directory;
pub mod history;
pub mod keys;
pub mod log_queue;
pub mod output_guard;
pub mod process;
pub mod profile;
pub mod progress;
pub mod session;
pub mod state_directory;
pub mod table;
mod verified_state;
