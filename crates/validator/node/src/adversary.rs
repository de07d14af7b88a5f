//! Makes this process's validator misbehave. Compiled only with the `adversary` feature.

use std::sync::{Arc, OnceLock};
use std::time::Duration;

use axum::Router;
use axum::body::{Body, to_bytes};
use axum::extract::Request;
use axum::http::header::CONTENT_LENGTH;
use axum::middleware::{Next, from_fn};
use axum::response::Response;
use parking_lot::Mutex;
pub(crate) use silverbrook_adversary::Participant;
use silverbrook_adversary::{Attack, ResponseForger};
pub use silverbrook_adversary::{Coalition, Kind, Parameters};
use silverbrook_aggregation::adversary::Colluder;
use silverbrook_replica::{Context, Replica};
use silverbrook_types::ValidatorIndex;

use crate::clock::get_unix_ms;
use crate::identity::Identity;

/// Per peer and tick. With proofs of 330 kB, each link is offered 66 MB/s.
const JUNK_PROOFS_PER_PEER: usize = 4;

static ATTACK: OnceLock<Attack> = OnceLock::new();

/// Every validator that this process starts later follows `kind` once `delay` has passed. Only the
/// first call has an effect.
pub fn schedule_attack(kind: Kind, delay: Duration, coalition: Coalition) {
    tracing::warn!(%kind, ?delay, "this validator will misbehave");
    let onset_unix_ms = get_unix_ms().saturating_add(delay.as_millis() as u64);
    ATTACK.get_or_init(|| Attack { kind, onset_unix_ms, junk_proof_count: 0, coalition });
}

pub(crate) fn wrap_replica(replica: Replica, context: &Context) -> Participant {
    let junk_proof_count = JUNK_PROOFS_PER_PEER * (context.committee.size() - 1);
    let attack = ATTACK.get().map(|attack| Attack { junk_proof_count, ..attack.clone() });
    Participant::new(replica, context, attack, rand::random())
}

pub(crate) fn is_active(kind: Kind, index: ValidatorIndex) -> bool {
    ATTACK.get().is_some_and(|attack| attack.is_active(kind, index, get_unix_ms()))
}

/// The attack on aggregation, once one is active.
pub(crate) fn create_colluder(identity: &Identity) -> Option<Colluder> {
    let attack = ATTACK.get()?;
    let strategy = attack.get_aggregation_strategy(identity.index, get_unix_ms())?;
    let peers = identity.epochs.get_latest().committee.validators();
    let is_honest =
        |&peer: &_| peer != identity.index && !attack.coalition.validators.contains(peer);
    Some(Colluder::new(strategy, peers.filter(is_honest).collect()))
}

/// Forges the successful answers about the ledger. Operators still see the true status.
pub(crate) fn add_response_forgery(router: Router, index: ValidatorIndex) -> Router {
    let forger = Arc::new(Mutex::new(ResponseForger::default()));
    router.layer(from_fn(move |request: Request, next: Next| {
        let forger = forger.clone();
        async move {
            let path = request.uri().path().to_owned();
            let response = next.run(request).await;
            let is_about_ledger = path.starts_with("/v1/") && path != "/v1/status";
            if !(is_about_ledger
                && response.status().is_success()
                && is_active(Kind::LyingReads, index))
            {
                return response;
            }
            let (mut parts, body) = response.into_parts();
            parts.headers.remove(CONTENT_LENGTH);
            let body = to_bytes(body, usize::MAX).await.unwrap_or_default();
            Response::from_parts(
                parts,
                Body::from(forger.lock().forge_response(&path, body.into())),
            )
        }
    }))
}
