//! Accepts connections until shutdown.

use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use axum::Router;
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::call::BYTES_PER_PERMIT;
use crate::connection::Connection;
use crate::permits::CallPermits;
use crate::registry::Registry;
use crate::{Application, Encryption, ServerLimits};

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// Cheap to clone.
#[derive(Clone)]
pub struct Server {
    registry: Arc<Registry>,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ServerUsage {
    /// Counted against `max_connections`.
    pub connection_count: usize,
    /// Counted against `max_buffered_bytes`.
    pub buffered_bytes: usize,
}

/// What the connections of a server share.
pub(crate) struct Context {
    pub registry: Arc<Registry>,
    pub encryption: Encryption,
    pub application: Arc<dyn Application>,
    pub router: Router,
    pub authenticated_permits: CallPermits,
    pub body_permits: CallPermits,
    pub anonymous_permits: CallPermits,
    pub reserved_permits: CallPermits,
    /// Held while a call waits to discard more of its body.
    pub discard_lock: tokio::sync::Mutex<()>,
    pub is_stopping: watch::Sender<bool>,
}

impl Server {
    pub fn new(limits: ServerLimits) -> Self {
        Self { registry: Arc::new(Registry::new(limits)) }
    }

    pub fn get_usage(&self) -> ServerUsage {
        ServerUsage {
            connection_count: self.registry.count_admitted(),
            buffered_bytes: self.registry.buffered_bytes.load(Relaxed),
        }
    }

    /// Returns once `shutdown` has completed and open calls have finished, or `drain_timeout` later.
    pub async fn serve_connections(
        &self,
        listener: TcpListener,
        encryption: Encryption,
        application: Arc<dyn Application>,
        router: Router,
        shutdown: impl Future<Output = ()>,
    ) {
        let limits = self.registry.limits;
        let create_anonymous_permits = || {
            CallPermits::new("the limit of calls without a credential", limits.max_anonymous_calls)
        };
        let context = Arc::new(Context {
            registry: self.registry.clone(),
            encryption,
            application,
            router,
            authenticated_permits: CallPermits::new("the limit of calls", limits.max_calls),
            body_permits: CallPermits::new(
                "the limit of bodies, in units of 2 KiB,",
                limits.max_open_body_bytes / BYTES_PER_PERMIT,
            ),
            anonymous_permits: create_anonymous_permits(),
            reserved_permits: create_anonymous_permits(),
            discard_lock: Default::default(),
            is_stopping: watch::Sender::new(false),
        });
        // A displaced connection keeps its descriptor until its task has run.
        let max_task_count = limits.max_connections + limits.get_max_overflow_connections();
        let (mut tasks, mut shutdown) = (JoinSet::new(), pin!(shutdown));
        loop {
            tokio::select! {
                biased;
                () = &mut shutdown => break,
                Some(_) = tasks.join_next() => {}
                accepted = listener.accept(), if tasks.len() <= max_task_count => match accepted {
                    Ok((socket, peer)) => {
                        let connection = Connection::new(context.clone(), peer.ip().to_canonical());
                        tasks.spawn(connection.serve_socket(socket));
                    }
                    Err(error) => {
                        tracing::warn!(%error, "cannot accept an HTTP connection");
                        sleep(ACCEPT_RETRY_DELAY).await;
                    }
                },
            }
        }
        drop(listener);
        context.is_stopping.send_replace(true);
        let drain = async { while tasks.join_next().await.is_some() {} };
        _ = timeout(limits.drain_timeout, drain).await;
    }
}
