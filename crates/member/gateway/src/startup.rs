//! Answers calls while the gateway does not know which member its transfer key belongs to.

use std::os::fd::AsFd;
use std::sync::Arc;

use axum::Router;
use axum::http::request::Parts;
use axum::routing::get;
use silverbrook_api::{Problem, paths};
use silverbrook_http_server::{Application, CallClass, Encryption, Peer, Server};
use silverbrook_submitter::SubmitterError;
use tokio::net::TcpListener;
use tokio::sync::oneshot;

use crate::GatewayError;

const CAUSE: &str = "the transfer key is not in the last known epoch, and a later one may exist";

/// Dropping it closes its connections once their open calls have finished.
pub struct StartupServer {
    _stop_sender: oneshot::Sender<()>,
}

struct UnreadyApplication;

impl StartupServer {
    /// Accepts on a duplicate of `listener`, so the port stays bound afterwards.
    pub fn start(
        server: Server,
        listener: &TcpListener,
        encryption: Encryption,
    ) -> std::io::Result<Self> {
        tracing::warn!("the gateway is not ready until a quorum of validators answers: {CAUSE}");
        let listener = TcpListener::from_std(listener.as_fd().try_clone_to_owned()?.into())?;
        let (stop_sender, stop_receiver) = oneshot::channel();
        let router = Router::new().route(paths::HEALTH, get("ok\n"));
        tokio::spawn(async move {
            let (application, shutdown) =
                (Arc::new(UnreadyApplication), async { _ = stop_receiver.await });
            server.serve_connections(listener, encryption, application, router, shutdown).await;
        });
        Ok(Self { _stop_sender: stop_sender })
    }
}

impl Application for UnreadyApplication {
    fn admit_call(&self, head: &mut Parts, _: Peer) -> Result<CallClass, Problem> {
        match head.uri.path() {
            paths::HEALTH => Ok(CallClass::Monitoring),
            _ => Err(GatewayError::from(SubmitterError::NoQuorum(CAUSE.to_owned())).into()),
        }
    }
}
