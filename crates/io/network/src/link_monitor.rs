//! When a link sends a keepalive, and when it times out.
//!
//! Time is counted in this process's own ticks, so that pausing it does not time out its peers.

use std::io;
use std::time::Duration;

use silverbrook_types::ValidatorIndex;
use tokio::time::{Instant, sleep};

const TICKS_PER_SILENCE_TIMEOUT: u32 = 3;
/// A peer that accepts no write for five silence timeouts is disconnected, which frees its queues.
const MAX_BLOCKED_WRITE_TICKS: u32 = 5 * TICKS_PER_SILENCE_TIMEOUT;
/// This many links tick together, which saves wake-ups. All links at once would delay every
/// validator's frames by tens of milliseconds (journal/slow-voters.md).
const LINKS_PER_PHASE: usize = 16;
/// From this many validators on, keepalives are a large part of a voter's frames. An idle link then
/// carries one at every second tick, and times out one tick later.
const MIN_SPARSE_VALIDATOR_COUNT: usize = 128;

pub(crate) struct LinkMonitor {
    period: Duration,
    phase_count: u32,
    is_sparse: bool,
    silent_ticks: u32,
    blocked_write_ticks: u32,
}

/// What a link has done since the last tick.
pub(crate) struct LinkActivity {
    /// It has read a chunk, or its reader applies back-pressure.
    pub is_live: bool,
    /// Keepalives included.
    pub has_written: bool,
    pub has_written_frame: bool,
}

impl LinkMonitor {
    pub fn new(silence_timeout: Duration, validator_count: usize) -> Self {
        Self {
            period: silence_timeout / TICKS_PER_SILENCE_TIMEOUT,
            phase_count: validator_count.div_ceil(LINKS_PER_PHASE).max(1) as u32,
            is_sparse: validator_count >= MIN_SPARSE_VALIDATOR_COUNT,
            silent_ticks: 0,
            blocked_write_ticks: 0,
        }
    }

    pub fn period(&self) -> Duration {
        self.period
    }

    /// The time from `unix_time` until the first tick. Both `ends` of a link tick together.
    pub fn get_first_delay(&self, unix_time: Duration, ends: [ValidatorIndex; 2]) -> Duration {
        let phase = (u32::from(ends[0].0) + u32::from(ends[1].0)) % self.phase_count;
        let shifted_time = unix_time + self.period * phase / self.phase_count;
        self.period
            - Duration::from_nanos((shifted_time.as_nanos() % self.period.as_nanos()) as u64)
    }

    /// Returns whether a keepalive is due. An error ends the connection.
    pub fn handle_tick(&mut self, activity: LinkActivity) -> io::Result<bool> {
        let LinkActivity { is_live, has_written, has_written_frame } = activity;
        self.silent_ticks = if is_live { 0 } else { self.silent_ticks + 1 };
        self.blocked_write_ticks = if has_written { 0 } else { self.blocked_write_ticks + 1 };
        if self.silent_ticks >= TICKS_PER_SILENCE_TIMEOUT + u32::from(self.is_sparse) {
            let silence = self.period * self.silent_ticks;
            return Err(io::Error::other(format!("the peer sent nothing for {silence:.1?}")));
        }
        if self.blocked_write_ticks >= MAX_BLOCKED_WRITE_TICKS {
            let delay = self.period * self.blocked_write_ticks;
            return Err(io::Error::other(format!("the peer read nothing for {delay:.1?}")));
        }
        Ok(!(has_written_frame || self.is_sparse && has_written))
    }
}

/// When peers report this validator as silent, the log tells a stall of its threads from one of its network.
pub(crate) async fn log_stalls(silence_timeout: Duration) {
    let interval = silence_timeout / 4;
    loop {
        let started_at = Instant::now();
        sleep(interval).await;
        let delay = started_at.elapsed().saturating_sub(interval);
        if delay >= silence_timeout / 2 {
            tracing::warn!(delay_ms = delay.as_millis(), "the threads of the links did not run");
        }
    }
}

#[cfg(test)]
mod tests {
    use itertools::Itertools;

    use super::*;
    use crate::DEFAULT_SILENCE_TIMEOUT;

    #[test]
    fn at_most_sixteen_links_tick_together_and_both_ends_agree() {
        for (validator_count, expected_phase_count) in [(16, 1), (100, 7), (400, 25)] {
            let monitor = LinkMonitor::new(DEFAULT_SILENCE_TIMEOUT, validator_count.into());
            let get_delay = |ends: [u16; 2]| {
                monitor
                    .get_first_delay(Duration::from_secs(1_800_000_001), ends.map(ValidatorIndex))
            };
            let counts = (0..validator_count).counts_by(|peer| get_delay([3, peer]));
            assert_eq!(counts.len(), expected_phase_count);
            assert!(counts.values().all(|&count| count <= LINKS_PER_PHASE), "{counts:?}");
            assert!((0..validator_count).all(|peer| get_delay([3, peer]) == get_delay([peer, 3])));
        }
    }

    #[test]
    fn large_mesh_halves_its_keepalives_and_tolerates_an_equally_long_pause() {
        for (validator_count, expected_interval) in [(127, 1), (128, 2)] {
            let mut monitor = LinkMonitor::new(DEFAULT_SILENCE_TIMEOUT, validator_count);
            let mut has_written = true;
            let mut run_tick = |is_live| {
                let activity = LinkActivity { is_live, has_written, has_written_frame: false };
                monitor.handle_tick(activity).inspect(|&is_due| has_written = is_due)
            };
            let keepalive_count = (0..60).filter(|_| run_tick(true).unwrap()).count();
            assert_eq!(keepalive_count, 60 / expected_interval);
            let timeout_tick = (1..10).find(|_| run_tick(false).is_err());
            assert_eq!(timeout_tick, Some(expected_interval + 2));
        }
    }
}
