//! A leader's test of its own network link (rule L6).
//!
//! Late votes may be a few slow voters' fault. If nearly no peer of a random sample answers in time,
//! although nearly all peers get timely answers, the cause is the leader's link.

use silverbrook_types::Time;

use super::ReplacementTuning;

/// What the leader's probes have shown so far.
#[derive(Clone, Copy, Debug, Default)]
pub struct ProbeResults {
    /// The number of peers that one sample has, and of all timely replies since the start.
    pub sample_size: u64,
    pub timely_count: u64,
    /// The statuses of peers since the start, and those that said that their own probes are late.
    pub status_count: u64,
    pub late_status_count: u64,
}

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum LinkAction {
    ProbeSample,
    Resign,
}

#[derive(Default)]
pub struct LinkCheck {
    /// The start of the running test, and the results before it.
    running: Option<(u64, ProbeResults)>,
    /// The failed tests in a row.
    failure_count: u32,
    /// The results before the first test of a series, and the time until which a test continues it. The
    /// statuses of two tests alone are too few to show that the whole network loses packets.
    first: ProbeResults,
    series_end_ms: u64,
}

impl LinkCheck {
    /// A test lasts `probe_timeout_ms`, and starts if `is_link_suspected` or the last one failed.
    pub fn poll_action(
        &mut self,
        now: Time,
        (is_link_suspected, results): (bool, ProbeResults),
        (tuning, probe_timeout_ms): (&ReplacementTuning, u64),
    ) -> Option<LinkAction> {
        if let Some((start_ms, before)) = self.running {
            if now.since(start_ms) <= probe_timeout_ms {
                return None;
            }
            let timely_count = results.timely_count.saturating_sub(before.timely_count);
            let has_failed = 100 * timely_count < tuning.link_reply_percent * before.sample_size;
            self.failure_count = if has_failed { self.failure_count + 1 } else { 0 };
            self.running = None;
            let status_count = results.status_count.saturating_sub(self.first.status_count);
            let late_count = results.late_status_count.saturating_sub(self.first.late_status_count);
            tracing::debug!(timely_count, status_count, late_count, "tested the link");
            let are_peers_timely = 100 * late_count < tuning.link_reply_percent * status_count;
            if self.failure_count >= tuning.link_failure_count && are_peers_timely {
                return Some(LinkAction::Resign);
            }
        }
        if !is_link_suspected && !(1..tuning.link_failure_count).contains(&self.failure_count) {
            self.failure_count = 0;
            return None;
        }
        if self.failure_count == 0 && now.monotonic_ms >= self.series_end_ms {
            self.first = results;
        }
        self.series_end_ms = now.monotonic_ms + 4 * probe_timeout_ms;
        self.running = Some((now.monotonic_ms, results));
        Some(LinkAction::ProbeSample)
    }
}
