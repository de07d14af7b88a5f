//! The redundancy of the leader's broadcasts follows the loss that followers report (rule B7).

use silverbrook_broadcast::{Redundancy, Topic};
use silverbrook_types::{SignerSet, Time, ValidatorIndex};

use crate::puller::PULL_DELAY_MS;

/// Full redundancy lasts this long after a loss.
const FULL_PERIOD_MS: u64 = 60_000;
/// A loss is reports from more than one validator in this many within `REPORT_WINDOW_MS`. Fewer get
/// what they miss by pulls.
const REPORTER_DIVISOR: usize = 10;
const REPORT_WINDOW_MS: u64 = 1000;

/// The follower's side.
#[derive(Default)]
pub struct LossDetector {
    /// The oldest unfinished topic and its number of shards.
    unfinished: Option<(Topic, usize)>,
    /// Since when that has been unchanged, until it is reported.
    since_ms: Option<u64>,
}

/// The leader's side.
#[derive(Default)]
pub struct RedundancyController {
    full_until_ms: u64,
    reporters: SignerSet,
    window_start_ms: u64,
}

impl LossDetector {
    /// Returns true once when a topic of low redundancy stops gaining shards. Shards that only arrive
    /// slowly mean congestion, which more redundancy would increase.
    pub fn detect_loss(&mut self, now: Time, oldest_unfinished: Option<(Topic, usize)>) -> bool {
        let unfinished = oldest_unfinished.filter(|(topic, _)| topic.redundancy == Redundancy::Low);
        if std::mem::replace(&mut self.unfinished, unfinished) != unfinished {
            self.since_ms = unfinished.map(|_| now.monotonic_ms);
        }
        self.since_ms.take_if(|since_ms| now.since(*since_ms) >= PULL_DELAY_MS).is_some()
    }
}

impl RedundancyController {
    pub fn get_redundancy(&self, now: Time) -> Redundancy {
        if now.monotonic_ms < self.full_until_ms { Redundancy::Full } else { Redundancy::Low }
    }

    /// Notes a loss that this validator has seen as a follower, in case it leads soon.
    pub fn record_own_loss(&mut self, now: Time) {
        self.full_until_ms = now.monotonic_ms + FULL_PERIOD_MS;
    }

    /// Returns whether the redundancy has risen, so that unfinalized payloads are to be sent again.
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
