//! The HTTP routes that read the finalized ledger. A validator and a mirror both serve them.
//!
//! They need a store, a signal of the finalized height, and a [`Source`]. The process that serves
//! them decides who may call.
//!
//! Invariants: a read returns only finalized state whose root matched its certificate; a read that
//! lacks any of its heights fails; a failed read does not stop the node.

mod access;
mod accounts;
mod bulk_pool;
mod epochs;
mod export;
mod following;
mod grants;
mod history;
mod history_path;
mod lanes;
mod limits;
mod receipts;
mod requests;
mod response;
mod spool;
mod timeline;

use std::sync::Arc;

use silverbrook_read_store::ReadStore;
use silverbrook_runtime::NodeError;
use silverbrook_runtime::blocking_pool::BlockingPool;
use silverbrook_runtime::finalized::{FinalizedEvent, FinalizedHead};
use silverbrook_runtime::supervisor::Supervisor;
use silverbrook_storage::Storage;
use silverbrook_types::{Epoch, EpochHistory, EpochPage, Height, RequestKey};
use tokio::sync::{broadcast, watch};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub use self::access::{RemovedMember, classify_public_path, describe_access, run_as_caller};
use self::bulk_pool::BulkPool;
use self::limits::Limits;
pub use self::limits::{Capacity, ReadLimits, compute_deadline};
pub use self::receipts::{Receipts, Waiter};
pub use self::response::{ApiError, Binary, Borsh, decode_body};
pub use self::timeline::check_timeline;

/// The default of `max_account_exports` leaves threads for other reads.
const MIN_BULK_THREADS: usize = 4;
/// Each may hold a page of about 20 MB.
const MAX_BULK_THREADS: usize = 8;

/// What finalizes the heights: a validator's replica, or a mirror's follower.
pub trait Source: Send + Sync {
    /// Fails unless the node has caught up. Returns the lowest height that a read may have.
    fn get_ready_height(&self) -> Result<Height, ApiError>;
    /// The seals from that of `known_epoch` on, with the validators' published addresses.
    fn get_epoch_page(&self, known_epoch: Epoch) -> EpochPage;
    /// Asks for a batch, even an empty one, that advances the finalized timestamp.
    fn request_heartbeat(&self);
    /// Asks for an aggregate that covers the finalized `height`.
    fn request_aggregate(&self, height: Height);
    /// True only if it is certain without a look-up that no batch since `since_ms` whose waiters were
    /// woken holds `key`.
    fn is_request_absent(&self, _key: RequestKey, _since_ms: u64) -> bool {
        false
    }
}

pub struct Handles {
    pub source: Arc<dyn Source>,
    pub epochs: EpochHistory,
    pub supervisor: Supervisor,
    pub storage: Storage,
    pub blocking_pool: BlockingPool,
    pub read_store: Arc<ReadStore>,
    pub receipts: Arc<Receipts>,
    pub finalized_events: broadcast::Sender<FinalizedEvent>,
    pub finalized_head: watch::Sender<FinalizedHead>,
    pub has_aggregate: watch::Sender<bool>,
    pub aggregated_height: watch::Sender<Height>,
}

/// The state of [`build_routes`].
pub struct ReadApi {
    handles: Arc<Handles>,
    limits: Limits,
    bulk_pool: BulkPool,
}

type ApiState = axum::extract::State<Arc<ReadApi>>;

impl ReadApi {
    pub fn new(handles: Handles, limits: ReadLimits) -> Result<Self, NodeError> {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        let thread_count = core_count.clamp(MIN_BULK_THREADS, MAX_BULK_THREADS);
        let bulk_pool = BulkPool::start(&handles.supervisor, thread_count)?;
        let limits = Limits::new(limits, &handles);
        Ok(Self { handles: Arc::new(handles), limits, bulk_pool })
    }

    pub fn get_handles(&self) -> &Handles {
        &self.handles
    }
}

/// Serve them under the middlewares [`run_as_caller`] and [`check_timeline`].
pub fn build_routes() -> OpenApiRouter<Arc<ReadApi>> {
    OpenApiRouter::new()
        .routes(routes!(requests::get_receipt))
        .routes(routes!(accounts::get_account))
        .routes(routes!(accounts::get_account_proof))
        .routes(routes!(accounts::get_accounts))
        .routes(routes!(accounts::get_past_accounts))
        .routes(routes!(accounts::find_height))
        .routes(routes!(accounts::get_certificate))
        .routes(routes!(grants::prove_grants))
        .routes(routes!(history::get_request))
        .routes(routes!(history::get_statement))
        .routes(routes!(history::get_feed))
        .routes(routes!(history::get_headers))
        .routes(routes!(history_path::get_history_path))
        .routes(routes!(history_path::get_evidence_path))
        .routes(routes!(lanes::get_key_page))
        .routes(routes!(lanes::get_transfer_page))
        .routes(routes!(lanes::search_payments))
        .routes(routes!(lanes::get_call_receipt))
        .routes(routes!(history::get_audit_bundle))
        .routes(routes!(following::get_finalized))
        .routes(routes!(following::answer_sync_request))
        .routes(routes!(epochs::get_epochs))
        .routes(routes!(epochs::get_members))
        .routes(routes!(epochs::get_genesis))
}
