//! `gateway`: a member's signing REST gateway.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use silverbrook_cli_support::output_guard::check_call_log;
use silverbrook_client::{ClientError, DEFAULT_EXPIRY};
use silverbrook_gateway::{GatewayConfig, GatewayError, run_gateway};
use silverbrook_types::MemberIndex;

use super::tls_arguments::TlsArguments;
use crate::error::InputError;
use crate::keys::{KeyKind, write_key_file};
use crate::process::{disable_huge_pages, listen_for_termination};
use crate::session::LedgerArguments;
use crate::submitter::RetentionArguments;

/// 20 s below the ledger's limit, for clock error.
const MAX_EXPIRY_SECONDS: u64 = 100;
const SIGNER_RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// With --cluster, the member whose key signs
    #[arg(long, value_name = "INDEX")]
    member: Option<MemberIndex>,
    /// A cache of the member's idempotency keys, which is rebuilt from the ledger if it is lost or old
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Holds a bearer token that may do everything: 64 hexadecimal digits, readable only by its owner.
    /// Replacing it needs no restart
    #[arg(long, value_name = "FILE", required_unless_present = "tokens")]
    token_file: Option<PathBuf>,
    /// Named tokens with their limits, from `silverbrook token add`. Changes need no restart
    #[arg(long, value_name = "FILE")]
    tokens: Option<PathBuf>,
    /// Append each submission with its token and result, as JSON lines [default: with --tokens, that
    /// file's name and .log]
    #[arg(long, value_name = "FILE")]
    call_log: Option<PathBuf>,
    /// Create the token file and the data directory if they are missing
    #[arg(long)]
    create: bool,
    /// Any address other than loopback needs TLS
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8700")]
    listen: SocketAddr,
    /// A submission that the ledger has not ordered this long after signing never executes
    #[arg(long, value_name = "SECONDS", default_value_t = DEFAULT_EXPIRY.as_secs())]
    #[arg(value_parser = clap::value_parser!(u64).range(1..=MAX_EXPIRY_SECONDS))]
    expiry: u64,
    /// After SIGTERM, fail /ready but serve calls for this long, so that a load balancer can take the
    /// gateway out first
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    stop_delay: u16,
    #[command(flatten)]
    retention: RetentionArguments,
    #[command(flatten)]
    tls: TlsArguments,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        disable_huge_pages();
        crate::process::log_hangups()?;
        self.call_log.as_deref().map(check_call_log).transpose()?;
        let session = self.ledger.open_server_session()?;
        let load_signer = || match session.load_signer(self.member) {
            Err(error)
                if matches!(error.downcast_ref(), Some(ClientError::UnconfirmedEpoch { .. })) =>
            {
                Ok(None)
            }
            result => result.map(Some),
        };
        let mut loaded_signer = load_signer()?;
        let signer = async {
            loop {
                if let Some(signer) = loaded_signer {
                    return Ok(signer);
                }
                tokio::time::sleep(SIGNER_RETRY_DELAY).await;
                loaded_signer = tokio::task::block_in_place(load_signer)
                    .map_err(|error| GatewayError::TransferKey(error.to_string()))?;
            }
        };
        if let Some(path) = self.token_file.as_ref().filter(|path| self.create && !path.exists()) {
            write_key_file(path, KeyKind::GatewayToken, &rand::random())?;
        }
        let default_log = self.tokens.as_ref().map(|path| path.with_added_extension("log"));
        let config = GatewayConfig {
            listen: self.listen,
            data_dir: self.data_dir,
            is_first_start: self.create,
            token_file: self.token_file,
            named_tokens_file: self.tokens,
            call_log_file: self.call_log.or(default_log),
            submitter: self.retention.create_config(Duration::from_secs(self.expiry)),
            stop_delay: Duration::from_secs(self.stop_delay.into()),
            tls: self.tls.get_files(),
        };
        let announce = |address| self.tls.print_url(address);
        let shutdown = listen_for_termination()?;
        match run_gateway(config, &session.client, signer, announce, shutdown).await {
            Err(
                error @ (GatewayError::Unencrypted(_)
                | GatewayError::MissingStore(_)
                | GatewayError::ExposedStore { .. }
                | GatewayError::TransferKey(_)
                | GatewayError::TokenFile(..)
                | GatewayError::UnrestrictedToken(_)
                | GatewayError::DamagedStore { .. }
                | GatewayError::StoreFormat(_)
                | GatewayError::ForeignStore(_)),
            ) => Err(InputError(error.to_string()).into()),
            result => Ok(result?),
        }
    }
}
