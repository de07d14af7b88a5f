//! Paths, bodies and error codes of a validator's HTTP API, shared by the node and its clients.
//!
//! Invariants: a body that a client can verify is Borsh and carries its finality certificate; a
//! body that is one validator's unproved claim is JSON, with amounts as decimal strings; every
//! error is a [`Problem`] with a stable [`ErrorCode`]. Nothing here performs I/O.

mod bodies;
pub mod build;
mod csv_output;
mod cursor;
mod grants;
mod health;
mod history;
pub mod paths;
mod payments;
mod problem;
#[cfg(feature = "server")]
pub mod server;
mod statement_csv;
mod status;

pub use bodies::*;
pub use csv_output::*;
pub use cursor::*;
pub use grants::*;
pub use health::*;
pub use history::*;
pub use payments::*;
pub use problem::*;
pub use statement_csv::*;
pub use status::*;
