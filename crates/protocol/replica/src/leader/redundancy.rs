//! The redundancy of the leader's broadcasts follows the loss that followers report (rule B2).

use silverbrook_broadcast::Redundancy;
use silverbrook_types::{SignerSet, Term, Time, ValidatorIndex};

/// Full redundancy lasts this long after a loss.
const FULL_PERIOD_MS: u64 = 60_000;
/// A successor starts with it for this long, because what removed a leader has often removed relays.
const INITIAL_PERIOD_MS: u64 = 5000;
/// A loss is reports from more than one validator in this many within `REPORT_WINDOW_MS`. Fewer get
/// what they miss by pulls.
const REPORTER_DIVISOR: usize = 10;
const REPORT_WINDOW_MS: u64 = 250;

#[derive(Default)]
pub struct RedundancyController {
    full_until_ms: u64,
    reporters: SignerSet,
    window_start_ms: u64,
}

impl RedundancyController {
    pub fn new(now: Time, term: Term) -> Self {
        let full_until_ms = if term > Term(0) { now.monotonic_ms + INITIAL_PERIOD_MS } else { 0 };
        Self { full_until_ms, ..Self::default() }
    }

    pub fn get_redundancy(&self, now: Time) -> Redundancy {
        if now.monotonic_ms < self.full_until_ms { Redundancy::Full } else { Redundancy::Low }
    }

    /// Returns whether the redundancy has risen, so that uncertified payloads are to be sent again.
    pub fn record_report(
        &mut self,
        now: Time,
        reporter: ValidatorIndex,
        validator_count: usize,
    ) -> bool {
        if now.since(self.window_start_ms) > REPORT_WINDOW_MS {
            (self.reporters, self.window_start_ms) = (SignerSet::default(), now.monotonic_ms);
        }
        self.reporters.insert(reporter);
        let has_risen = self.get_redundancy(now) == Redundancy::Low
            && self.reporters.count_signers() > validator_count / REPORTER_DIVISOR;
        if has_risen {
            self.full_until_ms = now.monotonic_ms + FULL_PERIOD_MS;
        }
        has_risen
    }
}
