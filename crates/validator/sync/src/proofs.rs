//! Fetches lost batch proofs that the aggregate does not cover yet, and cannot advance without.

use std::sync::Arc;
use std::time::Instant;

use rand::seq::IndexedRandom;
use silverbrook_replica::{ProofSystem, VerifiedHistory};
use silverbrook_types::{FinalizedBatch, SignedProof};

use super::client::{Client, PEER_SAMPLE_SIZE};
use super::protocol::{Request, Response, SyncError};

impl Client<'_> {
    /// Goes from the newest to the first that no peer supplies. A peer's aggregate may cover that one.
    pub fn repair_proofs(
        &self,
        system: &dyn ProofSystem,
        is_interrupted: &dyn Fn() -> bool,
    ) -> Result<(), SyncError> {
        while !is_interrupted()
            && let Some(heights) = self.storage.list_missing_proofs().pop()
        {
            let height = heights.end.previous();
            let finalized = self.read_stored_batch(height)?;
            self.storage.install_proof(height, &*self.fetch_proof(system, &finalized)?)?;
        }
        Ok(())
    }

    pub fn fetch_proof(
        &self,
        system: &dyn ProofSystem,
        finalized: &FinalizedBatch,
    ) -> Result<Arc<SignedProof>, SyncError> {
        let height = finalized.header().height;
        let request = Request::Proof { height };
        for &asked in self.transport.list_peers().sample(&mut rand::rng(), PEER_SAMPLE_SIZE) {
            self.transport.send_request(asked, request);
            let deadline = Instant::now() + self.timeout;
            while let Some((peer, response)) = self.receive_until(deadline)? {
                let proof = match response {
                    _ if peer != asked => continue,
                    Response::Proof(proof) if proof.value.transition.height == height => proof,
                    Response::Refusal(refused) if refused == request => break,
                    _ => continue,
                };
                match VerifiedHistory::verify(
                    &self.epochs.get_epoch_at(height).committee,
                    system,
                    finalized,
                    proof.clone(),
                ) {
                    Ok(_) => {
                        return Ok(proof);
                    }
                    Err(error) => tracing::warn!(%peer, %error, "a peer sent an invalid proof"),
                }
                break;
            }
        }
        Err(SyncError::Unavailable(format!("the proof of height {height}")))
    }
}
