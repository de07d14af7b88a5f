//! The client library: submits requests to validators that it does not trust, and verifies every
//! receipt and read against the genesis root.
//!
//! [`Client`] reads, and submits requests that are already signed. [`Batcher`] packs one member's
//! operations into requests and signs them. [`RequestSigner`] serves a caller that stores each
//! signed request before sending it, to get exactly-once execution across its own crashes.
//!
//! Invariants: operations are signed once, and every retry sends the same bytes; a refusal is never
//! reported as final; a read returns a height of at least every height verified before it started;
//! queues, caches and response bodies are bounded.

mod batcher;
mod certificates;
mod client;
mod error;
mod failover;
mod grouping;
mod liveness;
mod proof_file;
mod read;
mod receipt;
mod routing;
mod signer;
mod submit;
mod transport;
mod window;

pub use batcher::{Batcher, BatcherConfig, Ticket};
pub use client::Client;
pub use error::{CallError, ClientError, ProofError};
pub use grouping::{GroupReceiver, MAX_REQUESTS_IN_FLIGHT};
pub use proof_file::{ProofFile, VerifiedClaim};
pub use read::{VerifiedAccount, VerifiedAccountTable};
pub use receipt::{Completion, SavedOperations, VerifiedReceipt};
pub use signer::{DEFAULT_EXPIRY, RequestSigner, get_unix_time_ms};
pub use transport::{Endpoint, parse_api_url};
pub use window::SendWindow;
