//! A mirror: follows the ledger as an admitted reader, without a vote, and serves its history.
//!
//! It fetches certified batches with the client of state sync, checks and replays each as
//! `history verify` does, and serves the read routes of a validator from its own copy.
//!
//! Invariants: a height is stored only after its replay has reached the certified header; a lying or
//! silent validator costs only time; heights that a restart of the ledger discards are moved aside, never
//! deleted; balances are served only while the mirror is known to have caught up.

mod aggregate;
mod directory;
mod follower;
mod heads;
mod key_audit;
mod progress;
mod server;
mod services;
mod transfers;
mod transport;
mod validators;

use std::net::SocketAddr;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use silverbrook_client::Client;
use silverbrook_http_server::TlsFiles;
use silverbrook_read_store::StorageConfig;
use silverbrook_runtime::NodeError;

pub use self::directory::MirrorDirectory;
use self::progress::Progress;
use self::server::MirrorServer;
pub use self::server::build_openapi_document;
use self::services::Services;

/// Keeps a fault that repeats from occupying the machine.
const RESTART_DELAY: Duration = Duration::from_millis(200);

pub struct MirrorConfig {
    pub directory: MirrorDirectory,
    pub listen: SocketAddr,
    pub access: MirrorAccess,
    pub tls: Option<TlsFiles>,
    /// Without `archive_dir`, the archives are in `directory`.
    pub storage: StorageConfig,
}

pub enum MirrorAccess {
    /// Callers need the token in this file, which is read again while the mirror runs.
    TokenFile(PathBuf),
    /// The same, with a file in the mirror's directory, which is created if it is missing.
    OwnToken,
    /// Callers need no token, and only those on this host are served.
    TrustedLoopback,
}

/// Follows the ledger of `client` until `shutdown` completes, on a multi-threaded Tokio runtime. Calls
/// `on_listening` once.
pub async fn run_mirror(
    mut config: MirrorConfig,
    client: &Client,
    on_listening: impl FnOnce(SocketAddr),
    shutdown: impl Future<Output = ()>,
) -> Result<(), NodeError> {
    let progress = Arc::new(Progress::new(client.epochs().clone()));
    MirrorServer::check_address(&config)?;
    config.directory.prepare(client.epochs(), &mut config.storage)?;
    let (server, listener) = MirrorServer::bind(&config, progress.clone())?;
    on_listening(server.address);
    let mut running = None;
    let follow = async {
        directory::fetch_genesis(&config.directory, client, &progress).await?;
        loop {
            let services = running.insert(Services::start(&config, client, &progress).await?);
            server.set_read_routes(Some(services.read_routes.clone()));
            services.supervisor.wait_for_stop().await;
            server.set_read_routes(None);
            running.take().map_or(Ok(()), Services::stop)?;
            tokio::time::sleep(RESTART_DELAY).await;
        }
    };
    let (stop_sender, stopped) = tokio::sync::oneshot::channel::<()>();
    let mut serving =
        tokio::spawn(server.clone().serve_calls(listener, async { _ = stopped.await }));
    let result: Result<(), NodeError> = tokio::select! {
        result = follow => result,
        () = shutdown => Ok(()),
        _ = &mut serving => Err(NodeError::Panic("the listener")),
    };
    let stopped = running.map_or(Ok(()), Services::stop);
    drop(stop_sender);
    if !serving.is_finished() {
        serving.await.map_err(|_| NodeError::Panic("the listener"))?;
    }
    result.and(stopped)
}
