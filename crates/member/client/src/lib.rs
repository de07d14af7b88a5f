//! The client library: submits requests to validators that it does not trust, and verifies every
//! receipt and read against the genesis root.
//!
//! [`Client`] reads, and submits requests that are already signed. [`Batcher`] packs one member's
//! operations into requests and signs them. `silverbrook-submitter` does that for calls with
//! idempotency keys, each of which executes at most once across crashes, processes and lost files.
//!
//! ```no_run
//! use std::time::Duration;
//!
//! use silverbrook_client::{Batcher, BatcherConfig, Client, Completion, RequestSigner};
//! use silverbrook_types::{AccountId, Amount, Operation, Transfer, TransferKey};
//!
//! # async fn pay(urls: Vec<String>, seed: [u8; 32]) -> Result<(), Box<dyn std::error::Error>> {
//! // `urls` is `validator_urls` of profile.toml, and `seed` the hexadecimal line of transfer.key.
//! let genesis = serde_json::from_slice(&std::fs::read("genesis/genesis.json")?)?;
//! let client = Client::new(genesis, &urls)?;
//! client.refresh_epochs().await;
//! let signer = RequestSigner::new(&client, TransferKey::from_seed(&seed))?;
//! let batcher = Batcher::new(&client, signer, BatcherConfig::default())?;
//!
//! let (from, to) = (AccountId(0), AccountId(1));
//! let transfer = Transfer { from, to, amount: Amount(250), reference: 7001, linked: false };
//! match batcher.submit_operations(vec![Operation::Transfer(transfer)]).await? {
//!     Completion::Saved(saved) => {
//!         let read = client.get_account(to, saved.height(), Duration::from_secs(10)).await?;
//!         println!("{:?}, and now {:?}", saved.outcomes(), read.account());
//!     }
//!     Completion::Expired => println!("not executed; submit the transfer again"),
//!     Completion::Unknown { request, .. } => println!("pass {request:?} to `submit_request`"),
//! }
//! # Ok(())
//! # }
//! ```
//!
//! A member gives, uses and ends a grant with an [`Operation`](silverbrook_types::Operation) too.
//! [`Client::list_grants`] reads grants, and [`Client::predict_transfers`] is a dry run.
//! [`HistoryReader`] reads feeds, statements and past balances.
//! `examples/time_features.rs` also reads a statement and a feed, and verifies receipts offline.
//!
//! Invariants: operations without a key are signed once; a refusal is never
//! reported as final; a read returns a height of at least every height verified before it started;
//! queues, caches and response bodies are bounded.

mod addresses;
mod backlog;
mod batcher;
mod certificates;
mod client;
mod closed_accounts;
mod confirmation;
mod downloads;
mod epochs;
mod error;
mod evidence;
mod failover;
mod failures;
mod freshness;
mod grants;
mod grouping;
mod history;
mod keyring;
mod lane;
mod linger;
mod liveness;
mod omission;
mod opening;
mod payments;
mod position;
mod prediction;
mod proof_file;
mod read;
mod receipt;
mod restart;
mod routing;
mod secondary;
mod signer;
mod submit;
mod transport;
mod window;

pub use addresses::KnownAddresses;
pub use batcher::{Batcher, BatcherConfig, Ticket};
pub use client::Client;
pub use closed_accounts::ClosedAccounts;
pub use error::{CallError, ClientError, ProofError};
pub use evidence::{ConfirmedHeight, MAX_POLLED_VALIDATORS, UnpaidProof, UnpaidScope};
pub use grouping::{GroupReceiver, MAX_REQUESTS_IN_FLIGHT};
pub use history::{
    Day, Direction, FeedFilter, FeedStart, HistoryReader, LedgerPoint, Period, PeriodError,
    PeriodHeights, Rfc3339Time, Zone,
};
pub use keyring::KeySource;
pub use lane::{LaneReader, VerifiedPage};
pub use prediction::{PredictedTransfer, Prediction};
pub use proof_file::{ProofFile, ProofVerifier, VerifiedClaim};
pub use read::{VerifiedAccount, VerifiedAccountTable};
pub use receipt::{Completion, SavedOperations, UnresolvedRequest, VerifiedCall, VerifiedReceipt};
pub use restart::{EpochId, HeightRecord, find_fork_height};
pub use signer::{DEFAULT_EXPIRY, RequestSigner, describe_clock_error, get_unix_time_ms};
pub use transport::{Endpoint, is_proxy_url, parse_api_url};
pub use window::{QueuedCost, SendWindow, WindowPermit};
