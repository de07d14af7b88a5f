//! A member's gateway: JSON over HTTP in, signed requests out. It holds the transfer key, batches,
//! fails over and verifies, so that the member's own systems need no cryptography.
//!
//! Invariants: the ledger is the record of idempotency keys, so any number of gateways may serve one
//! member; a key whose record may be gone is refused; every result and balance is verified against
//! the genesis root.

mod bodies;
mod call_log;
mod compatibility;
mod data_directory;
mod feed;
mod grants;
mod height_floor;
mod keys;
mod late_results;
mod log_file;
mod log_space;
mod monitoring;
mod open_calls;
mod open_runs;
mod paid_rows;
mod reads;
mod run_names;
mod runs;
mod server;
mod settlement;
mod startup;
mod state;
mod stopping;
mod token_file;
mod tokens;
mod writes;

use std::net::SocketAddr;
use std::path::PathBuf;

pub use server::{GatewayConfig, build_openapi_document, run_gateway};
use silverbrook_api::{ErrorCode, Problem};
pub use silverbrook_http_server::TlsFiles;
use silverbrook_submitter::SubmitterError;
pub use token_file::{Permissions, ReplacedToken, TokenFile, compute_token_digest};

const RETRY_AFTER_MS: u64 = 500;

#[derive(Debug, thiserror::Error)]
pub enum GatewayError {
    #[error("{0}")]
    UnrestrictedToken(std::io::Error),
    #[error("the token file is invalid, so its token is refused; the gateway's log has the cause")]
    InvalidUnrestrictedToken,
    #[error(
        "new keys get 410, because history that may hold them is pruned; start the member's validator, or run \
         `history refill` on a wiped one"
    )]
    PrunedKeys,
    #[error(
        "{0} is not a loopback address, so the token needs TLS; give a certificate and its key"
    )]
    Unencrypted(SocketAddr),
    #[error("{} holds no gateway data. Keys that release 1 paid are only in its data directory, so copy that; for a new directory, give --create", .0.display())]
    MissingStore(PathBuf),
    #[error("cannot read the tokens in {path}: {1}", path = .0.display())]
    TokenFile(PathBuf, String),
    #[error("cannot write the call log {path}, so no call is sent: {1}", path = .0.display())]
    CallLog(PathBuf, String),
    #[error("the disk of the call log {} is almost full, and this token has used its share of the rest; this call changed nothing. Free space there, or use another gateway", .0.display())]
    CallLogShare(PathBuf),
    /// Callers without a token see this, so it does not quote the file.
    #[error(
        "the file of named tokens is invalid, so no named token is accepted; the gateway's log has the cause"
    )]
    InvalidTokens,
    #[error("the file of named tokens has no token; run `silverbrook token add`")]
    NoTokens,
    #[error("the gateway is stopping; ask another")]
    Stopping,
    #[error("{0}")]
    TransferKey(String),
    #[error("cannot use the gateway data: {0}")]
    StoreFormat(silverbrook_types::FormatError),
    #[error("{} names another ledger or member", .0.display())]
    ForeignStore(PathBuf),
    #[error("{} has mode {mode:o}, so other users can access it; run `chmod 700` on it", path.display())]
    ExposedStore { path: PathBuf, mode: u32 },
    #[error(
        "the data of release 1 is damaged: its last {lost_count} requests are lost, so a retry of their \
         keys would execute again. Settle every open call against the feed, then delete {}",
        path.display()
    )]
    DamagedStore { path: PathBuf, lost_count: u64 },
    #[error("another gateway is using {}", .0.display())]
    LockedStore(PathBuf),
    #[error("gateway storage failed")]
    Store(#[from] fjall::Error),
    #[error("{0}")]
    Io(String, #[source] std::io::Error),
    #[error(transparent)]
    Client(#[from] silverbrook_client::ClientError),
    #[error(transparent)]
    Submitter(#[from] SubmitterError),
}

impl From<GatewayError> for Problem {
    fn from(error: GatewayError) -> Self {
        let code = match error {
            GatewayError::Submitter(SubmitterError::Client(error)) => {
                return reads::describe_client_error(error);
            }
            GatewayError::Submitter(SubmitterError::Overloaded) | GatewayError::CallLogShare(_) => {
                ErrorCode::Overloaded
            }
            GatewayError::Submitter(
                SubmitterError::NotReady(_)
                | SubmitterError::CatchingUp(_)
                | SubmitterError::NoQuorum(_)
                | SubmitterError::Clock { .. }
                | SubmitterError::LedgerTimeAhead { .. }
                | SubmitterError::StalledDisk { .. }
                | SubmitterError::DiscardedHeight(_)
                | SubmitterError::Frozen
                | SubmitterError::UnconfirmedKey(_)
                | SubmitterError::PrunedBudget,
            )
            | GatewayError::CallLog(..)
            | GatewayError::InvalidTokens
            | GatewayError::InvalidUnrestrictedToken
            | GatewayError::PrunedKeys
            | GatewayError::Stopping
            | GatewayError::NoTokens => ErrorCode::NotReady,
            _ => {
                tracing::error!(?error, "a call failed");
                return Self::new(ErrorCode::Internal, error);
            }
        };
        Self::new(code, error).with_retry_after(RETRY_AFTER_MS)
    }
}
