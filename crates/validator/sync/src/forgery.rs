//! The answers of a validator that lies to peers that sync. Compiled only with the `adversary`
//! feature. Each answer decodes, so that only the requester's checks can refuse it.

use silverbrook_storage::{ArchiveClaim, Storage};
use silverbrook_types::EpochHistory;

use super::protocol::{Request, Response};
use super::server::answer_request;

pub fn forge_answer(storage: &Storage, epochs: &EpochHistory, request: Request) -> Response {
    let mut response = answer_request(storage, epochs, request);
    match &mut response {
        // A valid offer with the newest possible snapshot, which the requester tries first.
        Response::Offer(offer) if rand::random() => offer.snapshot = offer.certificate.clone(),
        Response::Offer(offer) => flip_last_bit(&mut offer.aggregate),
        Response::Batches { batches, .. } => {
            batches.iter_mut().for_each(|batch| flip_last_bit(batch))
        }
        Response::Quotas(quotas) => quotas.iter_mut().for_each(|quota| *quota ^= 1),
        // An archivist without archives claims all but the heights that a peer may still lack.
        Response::Refusal(Request::ArchiveClaim) => {
            let height = storage.get_finalized_height().previous();
            if let Ok(certificate) = storage.read_certificate(height) {
                let header_digest = certificate.statement.compute_digest();
                response = Response::ArchiveClaim(ArchiveClaim { height, header_digest });
            }
        }
        _ => {}
    }
    forge_chunk(storage, request).unwrap_or(response)
}

/// A chunk of the newest snapshot under any height, with one balance moved. The supply is unchanged.
fn forge_chunk(storage: &Storage, request: Request) -> Option<Response> {
    let Request::Chunk { height, index } = request else { return None };
    let stored_height = storage.list_snapshots().ok()?.pop()?;
    let mut chunk = storage.read_snapshot_chunk(stored_height, index).ok()??;
    if let [first, .., last] = &mut chunk.accounts[..] {
        last.balance.0 += std::mem::take(&mut first.balance.0);
    }
    Some(Response::Chunk { height, index, chunk })
}

fn flip_last_bit(bytes: &mut [u8]) {
    if let Some(byte) = bytes.last_mut() {
        *byte ^= 1;
    }
}
