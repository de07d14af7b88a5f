//! Stops a gateway without leaving a call unanswered.
//!
//! After the signal, `/ready` fails while calls are still served. Then the port closes, and the open calls
//! get a short time for their results. Those that remain are told to ask another gateway.

use std::time::Duration;

use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use silverbrook_api::{ErrorCode, Problem};
use tokio::sync::SetOnce;
use tokio::time::sleep;

use crate::state::Gateway;
use crate::{GatewayError, RETRY_AFTER_MS};

/// Below the server's `drain_timeout`, after which it closes every connection.
const RESULT_TIMEOUT: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct StopState {
    signal: SetOnce<()>,
    timeout: SetOnce<()>,
}

impl StopState {
    pub fn check_running(&self) -> Result<(), GatewayError> {
        if self.signal.initialized() { Err(GatewayError::Stopping) } else { Ok(()) }
    }
}

/// Completes when the port must close, which is `delay` after `signal`.
pub async fn wait_for_stop(gateway: Gateway, signal: impl Future<Output = ()>, delay: Duration) {
    signal.await;
    _ = gateway.stop.signal.set(());
    sleep(delay).await;
    tokio::spawn(async move {
        sleep(RESULT_TIMEOUT).await;
        _ = gateway.stop.timeout.set(());
    });
}

/// Middleware for every route that may wait.
pub async fn answer_before_exit(
    State(gateway): State<Gateway>,
    request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let is_read = request.method().is_safe();
    tokio::select! {
        biased;
        response = next.run(request) => Ok(response),
        _ = gateway.stop.timeout.wait() => Err(if is_read {
            GatewayError::Stopping.into()
        } else {
            let detail = "the gateway is stopping, and the submission may still execute; repeat it with the same key";
            Problem::new(ErrorCode::ResultPending, detail).with_retry_after(RETRY_AFTER_MS)
        }),
    }
}
