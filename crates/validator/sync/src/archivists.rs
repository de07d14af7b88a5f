//! Asks the archivists how far their archives reach, so that a validator without any may prune.
//!
//! More than two thirds must claim a height. So if a third of them lie or lose their archives, more
//! than a third still hold it.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use itertools::Itertools;
use silverbrook_storage::PrunePolicy;
use silverbrook_types::{Height, ValidatorIndex};

use crate::{Client, RESPONSE_QUEUE_CAPACITY, Request, Response, SyncError};

/// With fewer, the loss of one would not be covered by the assumption.
pub const MIN_ARCHIVISTS: usize = 3;
/// After a start, peers are connected by then. During a backfill, readiness waits for the next round.
const SHORT_INTERVAL: Duration = Duration::from_secs(60);

/// How many of `archivist_count` must hold a height, if there are enough archivists.
pub fn count_required_holders(archivist_count: usize) -> Option<usize> {
    (archivist_count >= MIN_ARCHIVISTS).then_some(2 * archivist_count / 3 + 1)
}

/// When a validator without archives asks the archivists.
pub struct AttestationSchedule {
    interval: Duration,
    due_at: Instant,
    was_due: bool,
}

impl AttestationSchedule {
    pub fn new(now: Instant, interval: Duration) -> Self {
        Self { interval, due_at: now + interval.min(SHORT_INTERVAL), was_due: false }
    }

    /// Returns whether a round is due. No two calls in a row do, so a short interval excludes no other work.
    pub fn take_round(&mut self, now: Instant, is_backfilling: bool) -> bool {
        self.was_due = !self.was_due && self.due_at <= now;
        if self.was_due {
            let max_delay = if is_backfilling { SHORT_INTERVAL } else { Duration::MAX };
            self.due_at = now + self.interval.min(max_delay);
        }
        self.was_due
    }
}

impl Client<'_> {
    /// Returns the height through which the validator may prune now. There is none while a backfill
    /// makes progress: pruning would end it, and the own log needs its heights.
    pub fn ask_archivists(
        &self,
        archivists: &[ValidatorIndex],
        policy: PrunePolicy,
        is_backfilling: bool,
    ) -> Result<Option<Height>, SyncError> {
        let attested_height = self.find_attested_height(archivists)?;
        self.storage.update_prunable_gap_height(attested_height.unwrap_or_default(), policy);
        if attested_height.is_none() {
            tracing::warn!("too few archivists hold all heights, so nothing is pruned now");
        }
        Ok(attested_height.filter(|_| !is_backfilling))
    }

    /// The highest height of this history that more than two thirds of `archivists` claim.
    pub(crate) fn find_attested_height(
        &self,
        archivists: &[ValidatorIndex],
    ) -> Result<Option<Height>, SyncError> {
        let Some(required_count) = count_required_holders(archivists.len()) else {
            return Ok(None);
        };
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
        Ok(heights.into_iter().sorted().nth_back(required_count - 1))
    }
}
