//! What a validator knows of its own machine and links: whether it can judge the leader, how slowly
//! it responds (rule L1), and whether its disk is blocked (rule L6).

use silverbrook_types::Time;

use super::Observation;

/// A peak of the response delay falls to 0 over this period.
const PEAK_PERIOD_MS: u64 = 30_000;
/// A shorter gap between two checks is no pause, however short the leader timeout is.
const MIN_PAUSE_MS: u64 = 500;

pub struct OwnHealth {
    checked_ms: u64,
    /// The last times at which this validator could not observe the leader, and at which its probes
    /// were slow or the quorum was behind.
    restarted_ms: u64,
    congested_ms: u64,
    /// The last time at which its probes were slow.
    lossy_ms: u64,
    /// The oldest awaited write, and the time for which this process has run since it became that.
    awaited_write: Option<(u64, u64)>,
    /// The longest recent delay of a tick or a write, and its time.
    peak: (u64, u64),
}

impl OwnHealth {
    pub fn new(now: Time) -> Self {
        let (checked_ms, restarted_ms) = (now.monotonic_ms, now.monotonic_ms);
        Self {
            checked_ms,
            restarted_ms,
            congested_ms: 0,
            lossy_ms: 0,
            awaited_write: None,
            peak: (0, 0),
        }
    }

    /// Returns the time since the last call, and whether this validator has observed the leader meanwhile.
    pub fn record_check(
        &mut self,
        now: Time,
        observation: &Observation,
        timeout_ms: u64,
    ) -> (u64, bool) {
        let elapsed_ms = now.since(self.checked_ms);
        self.checked_ms += elapsed_ms;
        let pause_ms = (timeout_ms / 2).max(MIN_PAUSE_MS);
        self.awaited_write = observation.awaited_sequence.map(|sequence| {
            let previous = self.awaited_write.filter(|write| write.0 == sequence);
            (sequence, previous.map_or(0, |write| write.1 + elapsed_ms.min(pause_ms)))
        });
        let delay_ms = observation.tick_delay_ms.max(self.get_write_wait_ms()).min(timeout_ms);
        if delay_ms >= self.get_response_delay_ms() {
            self.peak = (delay_ms, now.monotonic_ms);
        }
        // After a pause of this process, the leader's messages may still be unread.
        let is_observing = observation.can_observe && elapsed_ms <= pause_ms;
        if !is_observing {
            self.restarted_ms = now.monotonic_ms;
        } else if now.since(observation.timely_reply_ms) > pause_ms * 9 / 10 {
            // This is detected just before the leader's silence.
            (self.congested_ms, self.lossy_ms) = (now.monotonic_ms, now.monotonic_ms);
        } else if observation.is_quorum_behind {
            self.congested_ms = now.monotonic_ms;
        }
        (elapsed_ms, is_observing)
    }

    pub fn checked_ms(&self) -> u64 {
        self.checked_ms
    }

    pub fn lossy_ms(&self) -> u64 {
        self.lossy_ms
    }

    pub fn restarted_ms(&self) -> u64 {
        self.restarted_ms
    }

    /// The last time at which this validator was not observing, or was congested.
    pub fn get_interrupted_ms(&self) -> u64 {
        self.restarted_ms.max(self.congested_ms)
    }

    pub fn get_write_wait_ms(&self) -> u64 {
        self.awaited_write.map_or(0, |(_, wait_ms)| wait_ms)
    }

    /// The longest recent time for which this validator did not run, or waited for its disk.
    pub fn get_response_delay_ms(&self) -> u64 {
        let (delay_ms, time_ms) = self.peak;
        delay_ms * PEAK_PERIOD_MS.saturating_sub(self.checked_ms - time_ms) / PEAK_PERIOD_MS
    }
}
