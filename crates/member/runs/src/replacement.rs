//! Finds the calls of an expired request that executed under another signature.
//!
//! A writer signs its calls again once their `checked_height` is too old. The id of each signature is the
//! successor of the one before, and all have one expiry.

use std::collections::HashSet;
use std::time::Duration;

use silverbrook_api::Cursor;
use silverbrook_client::{Client, ClientError, LaneReader, VerifiedPage};
use silverbrook_types::{LaneStart, Request, RequestKey};

const POLL_WAIT: Duration = Duration::from_secs(1);
/// A writer signs again about every 10 s, for at most 60 s, and once for each conflict.
const MAX_SIGNATURES: usize = 16;

/// `first`, and the keys under which its calls may have been signed again.
pub fn list_signature_keys(first: RequestKey) -> Vec<RequestKey> {
    let get_next = |&key: &RequestKey| Some(RequestKey { id: key.id.compute_successor(), ..key });
    std::iter::successors(Some(first), get_next).take(MAX_SIGNATURES).collect()
}

/// The position of each call of `request` with operations that is on the ledger under its key.
/// `request` has expired. Waits until the lane is known through its expiry, and fails if that is pruned.
pub async fn find_replacement(
    client: &Client,
    request: &Request,
) -> Result<Vec<Cursor>, ClientError> {
    let calls = request.iterate_calls().filter(|(operations, _)| !operations.is_empty());
    let mut expected: HashSet<_> =
        calls.filter_map(|(_, call)| Some((call.key?, call.compute_content_digest()))).collect();
    let Some(extension) = &request.extension else { return Ok(Vec::new()) };
    let reader = LaneReader::new(client, request.key.member, extension.lane);
    let (mut after, mut wait, mut positions) =
        (extension.checked_height, Duration::ZERO, Vec::new());
    while !expected.is_empty() {
        let VerifiedPage { page, header } =
            reader.read_page(LaneStart { after, since_ms: 0 }, wait).await?;
        for link in page.links.iter().filter(|link| link.timestamp_ms <= request.expiry_ms) {
            let calls = link.entries.iter().flat_map(|saved| &saved.calls);
            let found = calls.filter(|call| expected.remove(&(call.key, call.content_digest)));
            positions
                .extend(found.map(|call| Cursor { height: link.height, index: call.first_index }));
        }
        if header.timestamp_ms > request.expiry_ms {
            break;
        }
        (after, wait) = (header.height, if page.is_caught_up { POLL_WAIT } else { Duration::ZERO });
    }
    Ok(positions)
}
