//! Start-up and shutdown.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use silverbrook_http_server::fit_connection_limit;
use silverbrook_network::{DEFAULT_SILENCE_TIMEOUT, Inboxes, Network, NetworkConfig, PeerConfig};
use silverbrook_replica::{Context, Replica};
use silverbrook_storage::{Options, Storage};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::clock::get_time;
use crate::finalized::get_finalized_head;
use crate::http::AccessControl;
use crate::identity::Identity;
use crate::metrics::Metrics;
use crate::proof_system::{StarkProofSystem, check_packing_width, check_proof_parameters};
use crate::read_store::CertifiedState;
use crate::supervisor::{Priority, Supervisor, build_runtime};
use crate::wiring::{Resources, start_services};
use crate::{NodeConfig, NodeError};

/// Descriptors for storage and peer handshakes, beyond those of links and HTTP connections.
const RESERVED_DESCRIPTORS: usize = 512;
const RUNTIME_SHUTDOWN_TIMEOUT: Duration = Duration::from_secs(5);

/// A running validator. Dropping it stops it. Its methods block, so call them outside a runtime.
pub struct Node {
    supervisor: Supervisor,
    api_address: SocketAddr,
    access: Arc<AccessControl>,
    /// The runtimes of the peer links and of the HTTP API.
    runtimes: Vec<Runtime>,
}

/// Prepares `data_dir` for a validator's first start. Fails if it already holds state.
///
/// Never call it for a validator that has run before: it could contradict its earlier votes. On an
/// empty `data_dir` that was not initialized, a validator recovers safely from its peers.
pub fn init_data_dir(config: &NodeConfig) -> Result<(), NodeError> {
    let identity = Identity::load(config)?;
    Ok(Storage::init(&config.data_dir, identity.committee.genesis_root())?)
}

/// Runs a validator until SIGINT or SIGTERM, or until a fatal error, which it returns. SIGHUP
/// reloads the readers from `config_path`.
pub fn run_node(config: NodeConfig, config_path: &Path) -> Result<(), NodeError> {
    let describe_error = |error: std::io::Error| NodeError::from_system("handle signals", error);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build();
    let runtime = runtime.map_err(describe_error)?;
    // Before the start, which can take seconds, because the default action ends the process.
    let hangup = runtime.block_on(async { signal(SignalKind::hangup()) });
    let mut hangup = hangup.map_err(describe_error)?;
    let node = Node::start(config)?;
    crate::memory::configure_allocator();
    let wait_for_signal = async {
        let mut interrupt = signal(SignalKind::interrupt())?;
        let mut terminate = signal(SignalKind::terminate())?;
        // With a handler, a write past the file size limit returns an error that names the file.
        let _file_size = signal(SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw()))?;
        let reload_on_hangup = async {
            while hangup.recv().await.is_some() {
                node.reload_readers(config_path);
            }
        };
        tokio::select! {
            () = reload_on_hangup => {}
            _ = interrupt.recv() => tracing::info!("stopping on SIGINT"),
            _ = terminate.recv() => tracing::info!("stopping on SIGTERM"),
            () = node.supervisor.wait_for_stop() => {}
        }
        Ok(())
    };
    runtime.block_on(wait_for_signal).map_err(describe_error)?;
    node.stop()
}

impl Node {
    /// Returns once the accounts are restored and the HTTP API accepts connections.
    pub fn start(mut config: NodeConfig) -> Result<Self, NodeError> {
        let started_at = Instant::now();
        let identity = Identity::load(&config)?;
        check_packing_width(config.threads)?;
        check_proof_parameters(&identity.genesis)?;
        fit_descriptor_limit(&mut config)?;
        let access = Arc::new(AccessControl::new(&config, &identity)?);
        let (supervisor, threads) = (Supervisor::new(), config.threads);
        let genesis_root = identity.committee.genesis_root();

        let options = Options { proof_margin: config.storage.proof_margin, ..Options::default() };
        let (storage, mut recovered) = Storage::open(&config.data_dir, genesis_root, options)?;
        let head = get_finalized_head(&recovered.state);
        let jobs = supervisor.build_pool("job", Priority::Voting, threads.get_job_count())?;
        let accounts = jobs.install(|| {
            CertifiedState::restore(&config, &identity, &storage, recovered.snapshot, head.height)
        })?;
        recovered.state.owners = storage.record_owners(accounts.state.accounts());
        let metrics = Arc::new(Metrics::new());
        let account_count = accounts.state.account_count();
        let proof_system = jobs.install(|| StarkProofSystem::new(metrics.clone(), account_count));
        let context = Context {
            committee: identity.committee.clone(),
            members: identity.members.clone(),
            index: identity.index,
            signer: identity.keys.clone(),
            proof_system: Arc::new(proof_system),
            prover_thread_count: threads.get_prover_count().try_into().unwrap_or(u16::MAX),
        };
        let (seed, now) = (rand::random(), get_time(started_at));
        let replica =
            Replica::new(context.clone(), config.replica.clone(), recovered.state, seed, now)?;

        let peer_runtime = build_runtime("peer", Priority::Voting, threads.get_io_count())?;
        let api_runtime = build_runtime("api", Priority::Serving, threads.get_io_count())?;
        let (api_listener, api_address) = bind_listener(config.api_listen, &api_runtime)?;
        let (network, inboxes) = start_network(&config, &identity, &peer_runtime)?;
        let (peer_handle, api_handle) =
            (peer_runtime.handle().clone(), api_runtime.handle().clone());
        let runtimes = vec![peer_runtime, api_runtime];
        let node = Self { supervisor: supervisor.clone(), api_address, access, runtimes };

        let validator = identity.index;
        start_services(Resources {
            config: Arc::new(config),
            identity: Arc::new(identity),
            supervisor,
            metrics,
            storage,
            head,
            accounts,
            network,
            inboxes,
            context,
            replica,
            jobs,
            access: node.access.clone(),
            api_listener,
            api_runtime: api_handle,
            peer_runtime: peer_handle,
            started_at,
        })?;

        tracing::info!(
            %validator,
            %genesis_root,
            height = %head.height,
            %api_address,
            elapsed_ms = started_at.elapsed().as_millis(),
            "started"
        );
        Ok(node)
    }

    pub fn api_address(&self) -> SocketAddr {
        self.api_address
    }

    /// Stops the validator, and returns the error that had already stopped it, if any.
    pub fn stop(mut self) -> Result<(), NodeError> {
        self.shut_down()
    }

    fn reload_readers(&self, config_path: &Path) {
        match NodeConfig::load(config_path) {
            Ok(config) => {
                self.access.set_readers(config.access.readers.clone());
                let readers = config.access.readers.keys();
                tracing::info!(
                    ?readers,
                    "reloaded the readers on SIGHUP; other keys need a restart"
                );
            }
            Err(error) => tracing::error!(%error, "SIGHUP left the readers unchanged"),
        }
    }

    fn shut_down(&mut self) -> Result<(), NodeError> {
        let result = self.supervisor.join_threads();
        for runtime in self.runtimes.drain(..) {
            runtime.shutdown_timeout(RUNTIME_SHUTDOWN_TIMEOUT);
        }
        result
    }
}

impl Drop for Node {
    fn drop(&mut self) {
        // The supervisor logged the error when it occurred.
        self.shut_down().ok();
    }
}

/// Raises the limit on open files, and lowers `max_connections` so that HTTP clients cannot use
/// the descriptors that storage needs.
fn fit_descriptor_limit(config: &mut NodeConfig) -> Result<(), NodeError> {
    let limit = &mut config.limits.max_connections;
    let count =
        fit_connection_limit(limit.get() as usize, RESERVED_DESCRIPTORS + config.peers.len());
    let count = count.map_err(|error| NodeError::Config(error.to_string()))?;
    *limit = NonZeroU32::new(count as u32).expect("a count of 0 is an error");
    Ok(())
}

fn bind_listener(
    address: SocketAddr,
    runtime: &Runtime,
) -> Result<(TcpListener, SocketAddr), NodeError> {
    let _context = runtime.enter();
    let bind = || {
        let listener = silverbrook_tcp::bind_listener(address)?;
        listener.local_addr().map(|local_address| (listener, local_address))
    };
    bind().map_err(|reason| NodeError::Listen { address, reason })
}

fn start_network(
    config: &NodeConfig,
    identity: &Identity,
    runtime: &Runtime,
) -> Result<(Network, Inboxes), NodeError> {
    let peers = config.peers.iter().zip(&identity.genesis.members).map(|(address, member)| {
        PeerConfig { address: address.clone(), identity_key: member.identity_key }
    });
    let network_config = NetworkConfig {
        genesis_root: identity.committee.genesis_root(),
        index: identity.index,
        identity_secret: identity.keys.get_identity_secret(),
        peers: peers.collect(),
        silence_timeout: DEFAULT_SILENCE_TIMEOUT,
    };
    let (listener, _) = bind_listener(config.peer_listen, runtime)?;
    let _context = runtime.enter();
    Network::start(network_config, listener).map_err(|error| NodeError::Config(error.to_string()))
}
