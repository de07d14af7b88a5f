//! The HTTP API. It has its own runtime, at a lower priority than voting.

mod access;
mod call_limits;
mod epochs;
mod operator;
mod rate_limit;
mod requests;
mod source;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Router;
use crossbeam_channel::Sender;
use parking_lot::RwLock;
use silverbrook_api::Problem;
use silverbrook_api::server::add_fallbacks;
use silverbrook_http_server::{Encryption, Server, ServerLimits};
use silverbrook_network::Network;
use silverbrook_read_api::{self as read_api, ReadApi, Receipts};
use silverbrook_storage::Storage;
use silverbrook_types::limits::MAX_REQUEST_BYTES;
use silverbrook_types::{Height, SignedRequest};
use tokio::net::TcpListener;
use tokio::runtime::Handle;
use tokio::sync::{broadcast, watch};
use utoipa::OpenApi;
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::access::AccessControl;
use self::call_limits::Limits;
use crate::admission::run_admission;
use crate::aggregation::AggregationHandle;
use crate::blocking_pool::BlockingPool;
use crate::driver_handle::DriverHandle;
use crate::epochs::Membership;
use crate::finalized::{FinalizedEvent, FinalizedHead};
use crate::health::HealthHandle;
use crate::identity::Identity;
use crate::key_conflicts::KeyConflicts;
use crate::metrics::Metrics;
use crate::read_store::ReadStore;
use crate::status::ReplicaView;
use crate::submission::Reply;
use crate::supervisor::{Priority, Supervisor};
use crate::{NodeConfig, NodeError, admission, status};

const BODY_TIMEOUT: Duration = Duration::from_secs(5);
const DRAIN_TIMEOUT: Duration = Duration::from_secs(2);

pub(crate) struct Handles {
    pub config: Arc<NodeConfig>,
    pub identity: Arc<Identity>,
    pub membership: Arc<Membership>,
    pub supervisor: Supervisor,
    pub metrics: Arc<Metrics>,
    pub storage: Storage,
    pub blocking_pool: BlockingPool,
    pub network: Network,
    pub driver: DriverHandle,
    pub read_store: Arc<ReadStore>,
    pub receipts: Arc<Receipts>,
    pub key_conflicts: Arc<KeyConflicts>,
    pub replica_view: Arc<RwLock<ReplicaView>>,
    pub finalized_events: broadcast::Sender<FinalizedEvent>,
    pub finalized_head: watch::Sender<FinalizedHead>,
    pub aggregated_height: watch::Sender<Height>,
    pub aggregation: Arc<AggregationHandle>,
    pub health: Arc<HealthHandle>,
    pub admission: Arc<admission::Handles>,
    pub status: Arc<status::Handles>,
    pub started_at: Instant,
}

struct Api {
    server: Server,
    access: Arc<AccessControl>,
    handles: Arc<Handles>,
    reads: Arc<ReadApi>,
    limits: Limits,
    admission_queue: Sender<(SignedRequest, Reply)>,
}

type ApiState = axum::extract::State<Arc<Api>>;

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Silverbrook validator API",
        description = "Binary bodies are Borsh and carry proofs. JSON bodies are this validator's \
                       own claims, with amounts as decimal strings."
    ),
    components(schemas(Problem))
)]
struct ApiDocument;

/// The document that a validator serves at `/openapi.json`.
pub fn build_openapi_document() -> utoipa::openapi::OpenApi {
    let mut document = build_routes().into_openapi();
    document.merge(read_api::build_routes().into_openapi());
    read_api::describe_access(&mut document);
    document
}

pub(crate) fn start_server(
    handles: &Arc<Handles>,
    listener: TcpListener,
    access: Arc<AccessControl>,
    runtime: &Handle,
) -> Result<(), NodeError> {
    // Each queued submission holds a permit, so the channel needs no bound.
    let (shared, (admission_queue, submissions)) =
        (handles.admission.clone(), crossbeam_channel::unbounded());
    handles.supervisor.spawn_thread("admission", Priority::Serving, move || {
        run_admission(&shared, &submissions);
        Ok(())
    })?;
    let limits = Limits::new(handles.config.limits);
    let server = Server::new(ServerLimits {
        max_connections: handles.config.limits.max_connections.get() as usize,
        max_connections_per_address: handles.config.limits.max_connections_per_address.get()
            as usize,
        max_body_bytes: MAX_REQUEST_BYTES,
        body_timeout: BODY_TIMEOUT,
        drain_timeout: DRAIN_TIMEOUT,
        ..ServerLimits::default()
    });
    let encryption = Encryption::Optional(access.create_tls_identity()?);
    let reads = Arc::new(create_read_api(handles)?);
    let epochs = reads.get_handles().epochs.clone();
    let check_timeline = axum::middleware::from_fn_with_state(epochs, read_api::check_timeline);
    let read_routes = Router::from(read_api::build_routes())
        .route_layer(check_timeline)
        .with_state(reads.clone());
    let api =
        Arc::new(Api { server, access, handles: handles.clone(), reads, limits, admission_queue });
    let router =
        Router::from(build_routes()).merge(read_routes).merge(operator::build_asset_routes());
    let router = router.route_layer(axum::middleware::from_fn(read_api::run_as_caller));
    let router = add_fallbacks(router).with_state(api.clone());
    #[cfg(feature = "adversary")]
    let router = crate::adversary::add_response_forgery(router, handles.identity.index);
    let runtime = runtime.clone();
    // A thread, so that a stop waits for the responses in flight before it ends the runtime.
    handles.supervisor.spawn_thread("listener", Priority::Serving, move || {
        let shutdown = async {
            api.handles.supervisor.wait_for_stop().await;
            api.handles.receipts.release_waiters();
        };
        let serve =
            api.server.serve_connections(listener, encryption, api.clone(), router, shutdown);
        runtime.block_on(serve);
        Ok(())
    })
}

fn create_read_api(handles: &Arc<Handles>) -> Result<ReadApi, NodeError> {
    let read_handles = read_api::Handles {
        source: handles.clone(),
        epochs: handles.identity.epochs.clone(),
        supervisor: handles.supervisor.clone(),
        storage: handles.storage.clone(),
        blocking_pool: handles.blocking_pool.clone(),
        read_store: handles.read_store.clone(),
        receipts: handles.receipts.clone(),
        finalized_events: handles.finalized_events.clone(),
        finalized_head: handles.finalized_head.clone(),
        has_aggregate: handles.aggregation.has_aggregate.clone(),
        aggregated_height: handles.aggregated_height.clone(),
    };
    ReadApi::new(read_handles, handles.config.limits.get_read_limits())
}

fn build_routes() -> OpenApiRouter<Arc<Api>> {
    OpenApiRouter::with_openapi(ApiDocument::openapi())
        .routes(routes!(access::get_tls_certificate))
        .routes(routes!(requests::submit_request))
        .routes(routes!(epochs::submit_change))
        .routes(routes!(operator::get_status))
        .routes(routes!(operator::get_activity))
        .routes(routes!(operator::get_metrics))
        .routes(routes!(operator::get_health))
        .routes(routes!(operator::get_readiness))
}
