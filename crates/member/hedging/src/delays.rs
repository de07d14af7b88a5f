//! The timers of a hedge.

use std::time::Duration;

/// How long a call may be outstanding before a second validator is called, on a fast ledger.
pub const MIN_HEDGE_DELAY: Duration = Duration::from_millis(700);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(5);
const MAX_HEDGE_INTERVAL: Duration = Duration::from_secs(16);
/// Allowance for forwarding a request and waiting for the next batch.
pub const ORDERING_DELAY: Duration = Duration::from_millis(250);
/// A validator that has not responded this long after another did is silent.
pub const SILENCE_GRACE_PERIOD: Duration = Duration::from_millis(750);
/// The least time that a client stays away from its own validator after leaving it.
pub const MIN_FAILBACK_DELAY: Duration = Duration::from_secs(2);
/// A request whose validator has failed goes to this many others at once. If a third are faulty, all
/// of them are once in 27 times.
pub const FAN_OUT: usize = 3;

/// The moving average of the time from a batch's timestamp to its verified receipt. A validator cannot
/// raise it by forwarding late.
#[derive(Clone, Copy, Debug, Default)]
pub struct FinalityDelay(Duration);

impl FinalityDelay {
    pub fn record_sample(&mut self, sample: Duration) {
        self.0 = (self.0 * 7 + sample) / 8;
    }

    /// The time within which a request that is in the next batch gets its receipt, with a margin.
    pub fn get_expected_latency(self) -> Duration {
        self.0 * 3 / 2 + ORDERING_DELAY
    }

    /// Longer on a ledger whose finality is slow, so that it does not get each request twice.
    pub fn get_hedge_delay(self) -> Duration {
        self.get_expected_latency().clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }

    /// How much later than another validator a correct one may deliver the same receipt.
    pub fn get_skip_delay(self) -> Duration {
        self.0 / 2
    }
}

/// The time until the next hedge of a call that has had `hedge_count`. It doubles, because a stalled
/// ledger gains nothing from hedges.
pub fn compute_hedge_interval(hedge_delay: Duration, hedge_count: u32) -> Duration {
    (hedge_delay * (1 << hedge_count.saturating_sub(1).min(4))).min(MAX_HEDGE_INTERVAL)
}
