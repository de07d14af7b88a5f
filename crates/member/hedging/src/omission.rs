//! Tells validators that drop a request from a ledger that is late.
//!
//! Both leave a member without results, but only in the first case does the ledger go on finalizing
//! batches that should hold the request. Then the request goes to [`FAN_OUT`](crate::FAN_OUT) further
//! validators at once, and the hedge delay does not grow. A stalled ledger gets no such copies.

use std::time::Duration;

use crate::ORDERING_DELAY;

const ORDERING_DELAY_MS: u64 = ORDERING_DELAY.as_millis() as u64;
/// Half of a full request. A larger one suggests an overload or a slow link, which its copies would worsen.
pub(crate) const MAX_OPERATION_COUNT: usize = 512;
/// After this many, the leader is the likely cause.
const MAX_FAN_OUT_COUNT: u32 = 3;
/// The least time between two reads of the ledger's height by one client.
pub const MIN_POLL_INTERVAL: Duration = Duration::from_millis(100);
/// In a long stall, the interval is the time without a result divided by this.
const POLL_INTERVAL_DIVISOR: u64 = 16;

/// Watches one request. Times are Unix times in milliseconds.
#[derive(Clone, Copy, Debug)]
pub struct OmissionDetector {
    hedge_delay_ms: u64,
    /// The latest of the request's start, its last fan-out, and its member's last result.
    waiting_since_ms: u64,
    /// The timestamp of the first observed batch that should have given the member a result.
    first_batch_ms: Option<u64>,
    fan_out_count: u32,
}

/// What the client does until it calls [`OmissionDetector::check_progress`] again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum OmissionAction {
    Wait(Duration),
    /// Read the latest certificate of a random validator, and wait.
    PollLedger(Duration),
    FanOut,
    Stop,
}

impl OmissionDetector {
    /// `None` for a request that never fans out.
    pub fn new(sent_ms: u64, hedge_delay: Duration, operation_count: usize) -> Option<Self> {
        (operation_count <= MAX_OPERATION_COUNT).then_some(Self {
            hedge_delay_ms: hedge_delay.as_millis() as u64,
            waiting_since_ms: sent_ms,
            first_batch_ms: None,
            fan_out_count: 0,
        })
    }

    /// `result_ms` is the time of the member's last result, and `batch_ms` the timestamp of the highest
    /// verified certificate.
    pub fn check_progress(&mut self, now_ms: u64, result_ms: u64, batch_ms: u64) -> OmissionAction {
        if self.fan_out_count == MAX_FAN_OUT_COUNT {
            return OmissionAction::Stop;
        }
        if result_ms > self.waiting_since_ms {
            (self.waiting_since_ms, self.first_batch_ms) = (result_ms, None);
        }
        let waited_ms = now_ms.saturating_sub(self.waiting_since_ms);
        if waited_ms < self.hedge_delay_ms {
            return OmissionAction::Wait(Duration::from_millis(self.hedge_delay_ms - waited_ms));
        }
        // One batch proves nothing: the first after a stall cannot hold the requests of all members.
        if batch_ms > self.waiting_since_ms + ORDERING_DELAY_MS
            && batch_ms >= *self.first_batch_ms.get_or_insert(batch_ms) + ORDERING_DELAY_MS
        {
            (self.waiting_since_ms, self.first_batch_ms) = (now_ms, None);
            self.fan_out_count += 1;
            return OmissionAction::FanOut;
        }
        let interval = Duration::from_millis(waited_ms / POLL_INTERVAL_DIVISOR);
        OmissionAction::PollLedger(interval.max(MIN_POLL_INTERVAL))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Follows a request that is sent at time 0 for a minute. `get_times_ms` gives the last result and
    /// batch. Returns the times of the fan-outs, and the number of polls.
    fn run_detector(get_times_ms: impl Fn(u64) -> (u64, u64)) -> (Vec<u64>, usize) {
        let mut detector = OmissionDetector::new(0, Duration::from_secs(1), 10).unwrap();
        let (mut now_ms, mut fan_outs_ms, mut poll_count) = (0, Vec::new(), 0);
        while now_ms < 60_000 {
            let (result_ms, batch_ms) = get_times_ms(now_ms);
            match detector.check_progress(now_ms, result_ms, batch_ms) {
                OmissionAction::Wait(delay) => now_ms += delay.as_millis() as u64,
                OmissionAction::PollLedger(delay) => {
                    now_ms += delay.as_millis() as u64;
                    poll_count += 1;
                }
                OmissionAction::FanOut => fan_outs_ms.push(now_ms),
                OmissionAction::Stop => break,
            }
        }
        (fan_outs_ms, poll_count)
    }

    #[test]
    fn dropped_request_fans_out_at_a_constant_interval() {
        let (fan_outs_ms, _) = run_detector(|now_ms| (0, now_ms.saturating_sub(500)));
        assert_eq!(fan_outs_ms, [1300, 2600, 3900]);
    }

    #[test]
    fn stalled_ledger_gets_no_copies_and_ever_fewer_polls() {
        // The last batches are cut just after the request, or one follows the stall.
        for batch_ms in [200, 3000] {
            let (fan_outs_ms, poll_count) =
                run_detector(|now_ms| (0, batch_ms.min(now_ms / 2000 * 3000)));
            assert_eq!(fan_outs_ms, []);
            assert!(poll_count < 70, "{poll_count} polls");
        }
    }

    #[test]
    fn member_that_gets_results_neither_polls_nor_fans_out() {
        assert_eq!(run_detector(|now_ms| (now_ms / 500 * 500, now_ms)), (Vec::new(), 0));
    }
}
