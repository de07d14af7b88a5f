//! Holds the leader's batches and assignments while its links are down (rule O5). A peer without a link
//! would miss them, and could prove no later batch before it had pulled them.

use silverbrook_types::{Committee, Time};

/// The time for the link events of an outage to arrive, and for the links to open again.
const LINK_EVENT_MS: u64 = 20;
const RECONNECT_MS: u64 = 300;
/// Links may have closed if the leader has not run for this long.
const MAX_PAUSE_MS: u64 = 1000;

#[derive(Default)]
pub struct OutageDetector {
    observed_ms: Option<u64>,
    /// The last time at which the leader lacked a quorum of links, or resumed from a pause.
    outage_ms: Option<u64>,
    has_all_links: bool,
}

impl OutageDetector {
    /// `usable_count` includes the leader.
    pub fn observe_links(&mut self, now: Time, usable_count: usize, committee: &Committee) {
        self.has_all_links = usable_count >= committee.size();
        let previous_ms = self.observed_ms.replace(now.monotonic_ms);
        if usable_count < committee.quorum()
            || previous_ms.is_some_and(|time_ms| now.since(time_ms) > MAX_PAUSE_MS)
        {
            self.outage_ms = Some(now.monotonic_ms);
        }
    }

    pub fn may_assign(&self, now: Time) -> bool {
        self.outage_ms.is_none_or(|time_ms| now.since(time_ms) >= LINK_EVENT_MS)
    }

    pub fn may_cut(&self, now: Time) -> bool {
        let delay_ms = if self.has_all_links { LINK_EVENT_MS } else { RECONNECT_MS };
        self.outage_ms.is_none_or(|time_ms| now.since(time_ms) >= delay_ms)
    }
}
