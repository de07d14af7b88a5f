//! Bounds the memory of the submissions that wait for a result, and finishes them without their caller.

use std::collections::HashMap;
use std::sync::Arc;

use axum::body::HttpBody;
use axum::extract::{Request, State};
use axum::middleware::Next;
use axum::response::Response;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use parking_lot::Mutex;
use silverbrook_api::{ErrorCode, Problem};
use silverbrook_submitter::Owner;
use silverbrook_types::limits::MAX_REQUEST_OPERATIONS;

use crate::RETRY_AFTER_MS;
use crate::state::Gateway;
use crate::tokens::Token;

const MAX_TOTAL_BYTES: usize = 1 << 30;
/// The futures and headers of a call.
const CALL_BYTES: usize = 2 << 10;

/// The estimated memory of the open submissions, in all and by owner.
#[derive(Default)]
pub struct MemoryBudget(Mutex<(usize, HashMap<Owner, usize>)>);

/// A request extension of each submission. A task that outlives the response keeps it.
pub struct Reservation {
    budget: Arc<MemoryBudget>,
    owner: Owner,
    byte_count: usize,
}

/// Moves its handler to a task of its own if it is dropped early, as when the connection closes.
struct DetachOnDrop(Option<BoxFuture<'static, Response>>);

/// Middleware for every route. A submission's handler logs its result, so it runs to its end.
pub async fn run_submission(
    State(gateway): State<Gateway>,
    mut request: Request,
    next: Next,
) -> Result<Response, Problem> {
    let token = request.extensions().get::<Arc<Token>>().filter(|_| !request.method().is_safe());
    let Some(owner) = token.map(|token| token.owner) else { return Ok(next.run(request).await) };
    let body_length = request.body().size_hint().lower() as usize;
    let byte_count = estimate_memory(request.uri().path(), body_length);
    let reservation = Arc::new(gateway.memory_budget.reserve_bytes(owner, byte_count)?);
    request.extensions_mut().insert(reservation.clone());
    let handler = next.run(request).inspect(move |_| drop(reservation));
    let mut guard = DetachOnDrop(None);
    let response = guard.0.insert(handler.boxed()).await;
    guard.0 = None;
    Ok(response)
}

/// An upper estimate, for a body of the shortest rows or of empty cells.
fn estimate_memory(path: &str, body_length: usize) -> usize {
    let count_rows =
        |min_row_length: usize| (body_length / min_row_length).min(MAX_REQUEST_OPERATIONS);
    match path {
        // A run keeps its cells for the report, and has a search for each row.
        "/v1/runs" => 16 * (CALL_BYTES + body_length) + 4096 * count_rows(8),
        _ => CALL_BYTES + 512 * count_rows(30),
    }
}

impl MemoryBudget {
    /// An owner may hold a quarter of what the others leave, so no few owners exclude the rest.
    fn reserve_bytes(
        self: &Arc<Self>,
        owner: Owner,
        byte_count: usize,
    ) -> Result<Reservation, Problem> {
        let (total_bytes, owners) = &mut *self.0.lock();
        let own_bytes = owners.entry(owner).or_default();
        let limit = (MAX_TOTAL_BYTES - (*total_bytes - *own_bytes)) / 4;
        if *own_bytes + byte_count > limit {
            let detail = format!(
                "the open calls of this token would exceed its {limit} bytes of memory; this call \
                 changed nothing"
            );
            return Err(
                Problem::new(ErrorCode::Overloaded, detail).with_retry_after(RETRY_AFTER_MS)
            );
        }
        *own_bytes += byte_count;
        *total_bytes += byte_count;
        Ok(Reservation { budget: self.clone(), owner, byte_count })
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let (total_bytes, owners) = &mut *self.budget.0.lock();
        *total_bytes -= self.byte_count;
        owners.entry(self.owner).and_modify(|own_bytes| *own_bytes -= self.byte_count);
    }
}

impl Drop for DetachOnDrop {
    fn drop(&mut self) {
        if let Some(handler) = self.0.take().filter(|_| !std::thread::panicking())
            && let Ok(runtime) = tokio::runtime::Handle::try_current()
        {
            runtime.spawn(handler);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn owners_that_use_up_their_memory_leave_some_for_another() {
        let budget = Arc::<MemoryBudget>::default();
        let byte_count = estimate_memory("/v1/runs", 1 << 20);
        let reserve_all = |name: &str| {
            let reserve = || budget.reserve_bytes(Owner::from_name(name), byte_count).ok();
            Vec::from_iter(std::iter::from_fn(reserve))
        };
        let expected_count = reserve_all("first").len();
        assert_eq!(expected_count, MAX_TOTAL_BYTES / 4 / byte_count);
        let held: Vec<_> = (0..100).flat_map(|index| reserve_all(&index.to_string())).collect();
        assert!(held.len() * byte_count < MAX_TOTAL_BYTES);
        let payment_bytes = estimate_memory("/v1/transfers", 1 << 20);
        assert!(budget.reserve_bytes(Owner::from_name("desk"), payment_bytes).is_ok());
        drop(held);
        assert_eq!(reserve_all("first").len(), expected_count);
    }
}
