//! Detects two processes that run with one validator's key.
//!
//! A process sends a random instance id in each handshake. A completed handshake shows that the
//! process ran at some time between its start and its end. If each of two instances ran after the
//! other was first seen, their lifetimes overlap, which no restart can cause.

use std::collections::VecDeque;
use std::time::Duration;

use tokio::time::Instant;

pub(crate) type InstanceId = u64;

const MAX_INSTANCES: usize = 8;
/// Two processes keep replacing each other's link, each after a backoff of at most a few seconds.
const REPORT_DURATION: Duration = Duration::from_secs(20);

/// The instances of one peer, least recently seen first.
#[derive(Default)]
pub(crate) struct InstanceHistory {
    instances: VecDeque<Instance>,
    last_overlap_at: Option<Instant>,
}

struct Instance {
    id: InstanceId,
    first_seen_at: Instant,
    last_handshake_started_at: Instant,
}

impl InstanceHistory {
    pub fn record_handshake(&mut self, id: InstanceId, started_at: Instant, now: Instant) {
        let index = self.instances.iter().position(|instance| instance.id == id);
        let known = index.and_then(|index| self.instances.remove(index));
        let first_seen_at = known.map_or(now, |instance| instance.first_seen_at);
        let is_overlapping = |other: &Instance| {
            other.first_seen_at < started_at && first_seen_at < other.last_handshake_started_at
        };
        if self.instances.iter().any(is_overlapping) {
            self.last_overlap_at = Some(now);
        }
        if self.instances.len() == MAX_INSTANCES {
            self.instances.pop_front();
        }
        self.instances.push_back(Instance {
            id,
            first_seen_at,
            last_handshake_started_at: started_at,
        });
    }

    pub fn is_duplicated(&self, now: Instant) -> bool {
        self.last_overlap_at.is_some_and(|time| now - time < REPORT_DURATION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each handshake is an id with its start and end, in seconds.
    fn is_duplicated_at(handshakes: &[(InstanceId, u64, u64)], seconds: u64) -> bool {
        let (mut history, origin) = (InstanceHistory::default(), Instant::now());
        let to_instant = |seconds| origin + Duration::from_secs(seconds);
        for &(id, start, end) in handshakes {
            history.record_handshake(id, to_instant(start), to_instant(end));
        }
        history.is_duplicated(to_instant(seconds))
    }

    #[test]
    fn instance_that_returns_is_reported_for_a_limited_time() {
        let handshakes = [(1, 0, 1), (2, 2, 3), (1, 4, 5)];
        assert!(is_duplicated_at(&handshakes, 5));
        assert!(!is_duplicated_at(&handshakes, 5 + REPORT_DURATION.as_secs()));
    }

    #[test]
    fn restarts_reconnections_and_delayed_handshakes_are_not_reported() {
        assert!(!is_duplicated_at(&[(1, 0, 1), (1, 2, 3), (2, 4, 5), (3, 6, 7), (3, 8, 9)], 9));
        assert!(!is_duplicated_at(&[(1, 0, 1), (2, 3, 4), (1, 2, 5), (2, 6, 7)], 7));
    }
}
