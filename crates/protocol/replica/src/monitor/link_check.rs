//! A leader's test of its own network link (rule L6).
//!
//! Late votes may be a few slow voters' fault. If nearly no peer of a random sample answers in time,
//! although nearly all peers get timely answers, the cause is the leader's link. A test shows that
//! only if the leader itself was prompt, because a reply is timed until the leader handles it.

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
    /// Since that start: the time for which ticks were overdue, and the longest delay of the inbox.
    tick_delay_ms: u64,
    inbox_delay_ms: u64,
    /// The failed tests since the last that passed.
    failure_count: u32,
    /// The results before the first test of a series, and the time until which a test continues it. The
    /// statuses of two tests alone are too few to show that the whole network loses packets.
    first: ProbeResults,
    series_end_ms: u64,
}

impl LinkCheck {
    pub fn record_own_delays(&mut self, tick_delay_ms: u64, inbox_delay_ms: u64) {
        self.tick_delay_ms += tick_delay_ms;
        self.inbox_delay_ms = self.inbox_delay_ms.max(inbox_delay_ms);
    }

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
            let own_delay_ms = self.tick_delay_ms.max(self.inbox_delay_ms);
            let is_link_at_fault = has_failed && own_delay_ms < probe_timeout_ms / 2;
            self.failure_count =
                if has_failed { self.failure_count + u32::from(is_link_at_fault) } else { 0 };
            self.running = None;
            let status_count = results.status_count.saturating_sub(self.first.status_count);
            let late_count = results.late_status_count.saturating_sub(self.first.late_status_count);
            tracing::debug!(
                timely_count,
                status_count,
                late_count,
                own_delay_ms,
                "tested the link"
            );
            let are_peers_timely = 100 * late_count < tuning.link_reply_percent * status_count;
            if is_link_at_fault
                && self.failure_count >= tuning.link_failure_count
                && are_peers_timely
            {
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
        (self.tick_delay_ms, self.inbox_delay_ms) = (0, 0);
        Some(LinkAction::ProbeSample)
    }
}
