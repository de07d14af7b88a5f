//! `mirror`: follows the ledger without a vote.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::PathBuf;

use silverbrook_mirror::{MirrorAccess, MirrorConfig, MirrorDirectory, run_mirror};
use silverbrook_node::StorageConfig;
use silverbrook_types::MemberIndex;

use super::node::convert_node_result;
use super::tls_arguments::TlsArguments;
use crate::process::{listen_for_termination, log_hangups};
use crate::session::LedgerArguments;

#[derive(clap::Args)]
pub struct Arguments {
    #[command(flatten)]
    ledger: LedgerArguments,
    /// With --cluster, the member whose key the mirror reads with [default: 0]
    #[arg(long, value_name = "INDEX")]
    member: Option<MemberIndex>,
    /// Holds the replayed history, the archives and genesis. It is created if it is missing
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// Any address other than loopback needs TLS
    #[arg(long, value_name = "ADDRESS", default_value = "127.0.0.1:8800")]
    listen: SocketAddr,
    /// Holds the bearer token of all callers: 64 hexadecimal digits, readable only by its owner. Replacing it
    /// needs no restart [default: token in --data-dir, which is created if it is missing]
    #[arg(long, value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Serve every program on this host without a token. Never give it behind a proxy or tunnel
    #[arg(long, conflicts_with = "token_file")]
    trust_loopback: bool,
    #[command(flatten)]
    tls: TlsArguments,
    /// Write the archives here. A start first replays those that are ahead of the mirror
    /// [default: archives in --data-dir]
    #[arg(long, value_name = "DIR")]
    archive_dir: Option<PathBuf>,
    /// Add the new heights to the archives this often, and once the mirror has caught up
    #[arg(long, value_name = "SECONDS", default_value_t = StorageConfig::default().archive_interval_seconds)]
    archive_interval: NonZeroU32,
    /// Keep older heights only in the archives, where no route reads them [default: serve all heights]
    #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u16).range(1..))]
    max_history_days: Option<u16>,
}

impl Arguments {
    pub async fn run(self) -> anyhow::Result<()> {
        log_hangups()?;
        let session = self.ledger.open_server_session()?;
        // The signer makes its key the client's credential, and follows a rotation of it.
        self.member.map(|member| session.load_signer(Some(member))).transpose()?;
        if self.member.is_none() {
            session.load_token_key()?;
        }
        let access = match self.token_file {
            Some(path) => MirrorAccess::TokenFile(path),
            None if self.trust_loopback => MirrorAccess::TrustedLoopback,
            None => MirrorAccess::OwnToken,
        };
        let config = MirrorConfig {
            directory: MirrorDirectory(self.data_dir),
            listen: self.listen,
            access,
            tls: self.tls.get_files(),
            storage: StorageConfig {
                archive_dir: self.archive_dir,
                archive_interval_seconds: self.archive_interval,
                min_history_days: self.max_history_days,
                max_history_days: self.max_history_days,
                ..StorageConfig::default()
            },
        };
        let announce = |address| self.tls.print_url(address);
        let shutdown = listen_for_termination()?;
        convert_node_result(run_mirror(config, &session.client, announce, shutdown).await)
    }
}
