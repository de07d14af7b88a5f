//! Start-up and shutdown.

use std::net::SocketAddr;
use std::num::NonZeroU32;
use std::path::Path;
use std::sync::atomic::{AtomicBool, Ordering};
use std::sync::{Arc, LazyLock};
use std::time::{Duration, Instant};

use silverbrook_audit::{AuditError, Bundle};
use silverbrook_http_server::fit_connection_limit;
use silverbrook_network::{DEFAULT_SILENCE_TIMEOUT, Inboxes, Network, NetworkConfig, PeerConfig};
use silverbrook_storage::{LockedDirectory, Storage};
use tokio::net::TcpListener;
use tokio::runtime::Runtime;
use tokio::signal::unix::{SignalKind, signal};

use crate::clock::get_replica_time;
use crate::epochs::{Membership, ReplicaFactory, fetch_epochs_until};
use crate::finalized::get_finalized_head;
use crate::http::AccessControl;
use crate::identity::{Identity, is_retired, read_genesis, read_validator_keys};
use crate::memory_limit::MemoryLimit;
use crate::metrics::Metrics;
use crate::proof_system::{StarkProofSystem, check_packing_width, select_circuits};
use crate::read_store::CertifiedState;
use crate::restart::prepare_voting;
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
    identity: Arc<Identity>,
    membership: Arc<Membership>,
    /// The runtimes of the peer links and of the HTTP API.
    runtimes: Vec<Runtime>,
}

/// Prepares `data_dir` for a validator's first start. Fails if a validator has opened it.
///
/// Never call it for a validator that has run before: it could contradict its earlier votes. On an
/// empty `data_dir` that was not initialized, a validator recovers safely from its peers.
pub fn init_data_dir(config: &NodeConfig) -> Result<(), NodeError> {
    let (genesis_root, keys) = (read_genesis(config)?.genesis_root(), read_validator_keys(config)?);
    Ok(Storage::init(&config.data_dir, genesis_root, keys[0].get_identity_key())?)
}

/// Runs a validator until SIGINT or SIGTERM, or until a fatal error, which it returns. SIGHUP
/// reloads the readers and the published addresses from `config_path`. When the validator's key is
/// replaced, it starts again with the new one. It also does when it learns of a restart of the ledger.
pub fn run_node(mut config: NodeConfig, config_path: &Path) -> Result<(), NodeError> {
    let describe_error = |error: std::io::Error| NodeError::from_system("handle signals", error);
    let runtime = tokio::runtime::Builder::new_current_thread().enable_io().build();
    let runtime = runtime.map_err(describe_error)?;
    // Before the start, which can take seconds, because the default action ends the process.
    let hangup = runtime.block_on(async { signal(SignalKind::hangup()) });
    let mut hangup = hangup.map_err(describe_error)?;
    exit_on_termination_during_start().map_err(describe_error)?;
    let mut node = start_node(&config)?;
    crate::memory::configure_allocator();
    warn_about_slow_start();
    // With a handler, a write past the file size limit returns an error that names the file.
    let file_size = SignalKind::from_raw(rustix::process::Signal::XFSZ.as_raw());
    let handle_signal = |kind| runtime.block_on(async { signal(kind) }).map_err(describe_error);
    let mut interrupt = handle_signal(SignalKind::interrupt())?;
    let (mut terminate, _file_size) =
        (handle_signal(SignalKind::terminate())?, handle_signal(file_size)?);
    IS_STARTING.store(false, Ordering::SeqCst);
    loop {
        let reload_on_hangup = async {
            while hangup.recv().await.is_some() {
                node.reload_config(config_path);
            }
        };
        let signal_name = runtime.block_on(async {
            tokio::select! {
                biased;
                _ = interrupt.recv() => Some("SIGINT"),
                _ = terminate.recv() => Some("SIGTERM"),
                () = node.supervisor.wait_for_stop() => None,
                () = reload_on_hangup => None,
            }
        });
        signal_name.inspect(|name| tracing::info!("stopping on {name}"));
        let is_outdated = !node.identity.can_sign_in(&node.identity.epochs.get_latest());
        let error = node.stop().err();
        let needs_start = is_outdated || error.is_some();
        error.map_or(Ok(()), |error| resolve_superseded_restart(&config, error))?;
        if signal_name.is_some() || !needs_start {
            return Ok(());
        }
        config = NodeConfig::load(config_path)?;
        node = start_node(&config)?;
    }
}

/// It stays set after a failed start, while the caller waits for a previous process to exit.
static IS_STARTING: LazyLock<Arc<AtomicBool>> = LazyLock::new(Arc::default);

/// Until [`IS_STARTING`] is cleared, SIGINT and SIGTERM end the process at once with exit code 0. A start
/// can take long, and is as safe to interrupt as any crash.
fn exit_on_termination_during_start() -> std::io::Result<()> {
    IS_STARTING.store(true, Ordering::SeqCst);
    for signal in [signal_hook::consts::SIGINT, signal_hook::consts::SIGTERM] {
        signal_hook::flag::register_conditional_shutdown(signal, 0, IS_STARTING.clone())?;
    }
    Ok(())
}

fn start_node(config: &NodeConfig) -> Result<Node, NodeError> {
    Node::start(config.clone()).or_else(|error| {
        resolve_superseded_restart(config, error)?;
        Node::start(config.clone())
    })
}

/// Returns `error`, unless its cause is a superseded restart that `data_dir` has only copied, as from a
/// backup. That restart is moved out of use.
fn resolve_superseded_restart(config: &NodeConfig, error: NodeError) -> Result<(), NodeError> {
    let NodeError::DiscardedSeal { epoch, restart_height } = error else { return Err(error) };
    let directory = LockedDirectory::open(&config.data_dir, read_genesis(config)?.genesis_root())?;
    if !directory.move_superseded_restart(epoch, restart_height)? {
        return Err(error);
    }
    tracing::warn!(%epoch, "moved a superseded restart to data_dir/discarded-*; starting again");
    Ok(())
}

impl Node {
    /// Returns once the accounts are restored and the HTTP API accepts connections.
    pub fn start(mut config: NodeConfig) -> Result<Self, NodeError> {
        let started_at = Instant::now();
        let (epochs, keys) = (read_genesis(&config)?, read_validator_keys(&config)?);
        check_packing_width(config.threads)?;
        let circuits = select_circuits(&epochs)?;
        fit_descriptor_limit(&mut config)?;
        let (supervisor, threads) = (Supervisor::new(), config.threads);
        let genesis_root = epochs.genesis_root();

        let options = config.storage.create_options();
        let (storage, mut recovered) = Storage::open(&config.data_dir, genesis_root, options)?;
        let membership = Arc::new(Membership::load(epochs.clone(), &storage)?);
        let api_runtime = build_runtime("api", Priority::Serving, threads.get_io_count())?;
        let find_identity = || Identity::find(&circuits, &keys);
        let is_confirmed = api_runtime
            .block_on(fetch_epochs_until(&membership, &config, || find_identity().is_some()));
        // A removed validator may alone hold the certificate of its seal.
        let identity = find_identity().or_else(|| {
            Identity::find_removed(&circuits, &keys)
                .filter(|_| !api_runtime.block_on(membership.is_epoch_shared(&config)))
        });
        if identity.is_none() {
            // A discarded seal hides the epochs that have the key.
            api_runtime.block_on(membership.check_peer_chains(&config))?;
        }
        let identity = Arc::new(identity.ok_or_else(|| NodeError::NotValidator {
            key_file: config.key_file.clone(),
            epoch: epochs.get_latest().epoch(),
            is_final: is_confirmed || keys.iter().all(|keys| is_retired(&epochs, keys)),
        })?);
        storage.write_epochs(&epochs)?;
        storage.move_discarded_aggregate(|bytes, certificate| {
            borsh::from_slice(bytes).is_ok_and(|aggregate| {
                let result =
                    Bundle::new(&epochs, aggregate, Some(certificate)).verify_with(&epochs);
                result.is_err_and(|error| !matches!(error, AuditError::Thread(_)))
            })
        })?;
        let voting_ban;
        (voting_ban, recovered.state.safety) =
            prepare_voting(&config, &storage, &identity.get_voting_identity(), &epochs)?;
        membership.publish_addresses(&identity, &config.advertise);
        let access = Arc::new(AccessControl::new(&config, &identity)?);
        let head = get_finalized_head(&recovered.state);
        let pool = supervisor.build_pool("start", Priority::Voting, threads.get_job_count())?;
        let accounts = pool.install(|| {
            CertifiedState::restore(
                &config.get_genesis_files(),
                &epochs,
                &storage,
                recovered.snapshot,
                head.height,
            )
        })?;
        recovered.state.owners = storage.record_owners(accounts.state.accounts());
        storage.start_own_log(identity.index.into())?;
        let metrics = Arc::new(Metrics::new());
        let account_count = identity.epochs.genesis().account_count;
        if let Some(limit) = MemoryLimit::read() {
            let current_count = accounts.state.account_count();
            limit.fit_duties(circuits.get_latest_circuit(), current_count, &mut config.threads);
        }
        let proof_system =
            pool.install(|| StarkProofSystem::new(circuits, metrics.clone(), account_count));
        let config = Arc::new(config);
        let factory = ReplicaFactory {
            config: config.clone(),
            identity: identity.clone(),
            proof_system: Arc::new(proof_system),
            voting_ban,
        };
        let now = get_replica_time(started_at, &identity.epochs);
        let replica = factory.recover_replica(now, recovered.state)?;

        let peer_runtime = build_runtime("peer", Priority::Voting, threads.get_io_count())?;
        let (api_listener, api_address) = bind_listener(config.api_listen, &api_runtime)?;
        let (network, inboxes) =
            start_network(&config, &identity, &membership, storage.clone(), &peer_runtime)?;
        let (peer_handle, api_handle) =
            (peer_runtime.handle().clone(), api_runtime.handle().clone());
        let runtimes = vec![peer_runtime, api_runtime];
        let node = Self {
            supervisor: supervisor.clone(),
            api_address,
            access,
            identity: identity.clone(),
            membership: membership.clone(),
            runtimes,
        };

        let validator = identity.index;
        start_services(Resources {
            config,
            identity,
            membership,
            supervisor,
            metrics,
            storage,
            head,
            accounts,
            network,
            inboxes,
            factory,
            replica,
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

    fn reload_config(&self, config_path: &Path) {
        if let Err(error) = silverbrook_http_server::check_not_deleted(config_path) {
            self.access.set_readers(Default::default());
            return tracing::error!(%error, "SIGHUP has revoked all readers");
        }
        match NodeConfig::load(config_path) {
            Ok(config) => {
                self.access.set_readers(config.access.readers.clone());
                self.membership.publish_addresses(&self.identity, &config.advertise);
                let readers = config.access.readers.keys();
                tracing::info!(
                    ?readers,
                    "reloaded the readers and [advertise] on SIGHUP; other keys need a restart"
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

/// A link is idle between its bursts of shards, and no socket option keeps its congestion window.
fn warn_about_slow_start() {
    let setting = std::fs::read_to_string("/proc/sys/net/ipv4/tcp_slow_start_after_idle");
    if setting.is_ok_and(|value| value.trim() != "0") {
        tracing::warn!(
            "net.ipv4.tcp_slow_start_after_idle is not 0, which adds round trips to every batch; \
             set it to 0 with sysctl"
        );
    }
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
    membership: &Arc<Membership>,
    storage: Storage,
    runtime: &Runtime,
) -> Result<(Network, Inboxes), NodeError> {
    let (server, mut peers) = (membership.clone(), membership.list_peers(config));
    let identity_key = identity.keys.get_identity_key();
    peers[identity.index.as_usize()].get_or_insert(PeerConfig { address: None, identity_key });
    let network_config = NetworkConfig {
        genesis_root: identity.epochs.get_latest().committee.domain().get_root(),
        index: identity.index,
        identity_secret: identity.keys.get_identity_secret(),
        peers,
        public_handler: Arc::new(move |prefix, query| server.answer_query(&storage, prefix, query)),
        silence_timeout: DEFAULT_SILENCE_TIMEOUT,
    };
    let (listener, _) = bind_listener(config.peer_listen, runtime)?;
    let _context = runtime.enter();
    Network::start(network_config, listener).map_err(|error| NodeError::Config(error.to_string()))
}
