//! Asks the archivists how far their archives reach, so that a validator without any may prune.
//!
//! More than two thirds must claim a height. So if a third of them lie or lose their archives, more
//! than a third still hold it.

use std::collections::HashSet;
use std::time::Instant;

use itertools::Itertools;
use silverbrook_types::{Height, ValidatorIndex};

use crate::{Client, RESPONSE_QUEUE_CAPACITY, Request, Response, SyncError};

/// With fewer, the loss of one would not be covered by the assumption.
const MIN_ARCHIVISTS: usize = 3;

impl Client<'_> {
    /// The highest height of this history that more than two thirds of `archivists` claim.
    pub fn find_attested_height(
        &self,
        archivists: &[ValidatorIndex],
    ) -> Result<Option<Height>, SyncError> {
        if archivists.len() < MIN_ARCHIVISTS {
            return Ok(None);
        }
        let (connected, mut heights) = (self.transport.list_peers(), Vec::new());
        let reachable = archivists.iter().copied().filter(|peer| connected.contains(peer));
        for group in &reachable.chunks(RESPONSE_QUEUE_CAPACITY / 2) {
            let mut asked = HashSet::<_>::from_iter(group);
            asked.iter().for_each(|&peer| self.transport.send_request(peer, Request::ArchiveClaim));
            let deadline = Instant::now() + self.timeout;
            while !asked.is_empty()
                && let Some((peer, response)) = self.receive_until(deadline)?
            {
                match response {
                    Response::ArchiveClaim(claim) if asked.remove(&peer) => {
                        heights.extend(
                            self.storage.is_claim_of_history(claim).then_some(claim.height),
                        );
                    }
                    Response::Refusal(Request::ArchiveClaim) => _ = asked.remove(&peer),
                    _ => {}
                }
            }
        }
        Ok(heights.into_iter().sorted().nth_back(2 * archivists.len() / 3))
    }
}
