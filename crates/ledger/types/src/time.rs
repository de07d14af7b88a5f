//! Time as an argument of the state machines.

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Time {
    /// Never decreases. All timers use it.
    pub monotonic_ms: u64,
    /// May step. Only block timestamps and request expiry use it. A replica gets it converted
    /// by [`LedgerClock::to_timestamp_ms`](crate::LedgerClock::to_timestamp_ms).
    pub unix_ms: u64,
}

/// Limits how often an action repeats.
#[derive(Clone, Copy, Debug, Default)]
pub struct Throttle {
    next_ms: u64,
}

impl Time {
    /// Milliseconds since the monotonic time `start_ms`.
    pub fn since(self, start_ms: u64) -> u64 {
        self.monotonic_ms.saturating_sub(start_ms)
    }
}

impl Throttle {
    /// A throttle that first permits its action `delay_ms` after `now`.
    pub fn after(now: Time, delay_ms: u64) -> Self {
        Self { next_ms: now.monotonic_ms.saturating_add(delay_ms) }
    }

    /// Permits the action `delay_ms` after `now`, unless it is due earlier.
    pub fn expedite(&mut self, now: Time, delay_ms: u64) {
        self.next_ms = self.next_ms.min(Self::after(now, delay_ms).next_ms);
    }

    /// Whether the action may run now. If so, it next may run after `interval_ms`.
    pub fn try_acquire(&mut self, now: Time, interval_ms: u64) -> bool {
        let is_due = now.monotonic_ms >= self.next_ms;
        if is_due {
            *self = Self::after(now, interval_ms);
        }
        is_due
    }
}
