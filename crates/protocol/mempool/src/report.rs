//! The identity of a report, and the limit on the rate of reports.

use borsh::{BorshDeserialize, BorshSerialize};
use silverbrook_peers::TokenBucket;
use silverbrook_types::{Digest, SignedRequest, Time, ValidatorIndex};

use crate::{Deadlines, sum_costs};

/// A validator watches this many reports of each peer, which span more than their deadline.
pub const MAX_WATCHES_PER_REPORTER: usize = 3;
/// A watch that has not replaced the leader within this many deadlines never will.
const LIFETIME_DEADLINES: u64 = 3;

#[derive(
    Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, BorshSerialize, BorshDeserialize,
)]
pub struct ReportId {
    pub cost: u32,
    pub reporter: ValidatorIndex,
    pub digest: Digest,
}

/// Admits the reports of an honest validator, also if the network delivers several at once.
/// A token is a millisecond. The burst changes with the deadlines, so it is an allowed overdraft.
pub struct ReportRateLimiter(TokenBucket);

impl ReportId {
    pub fn new(reporter: ValidatorIndex, requests: &[SignedRequest]) -> Self {
        let cost = sum_costs(requests).try_into().unwrap_or(u32::MAX);
        Self { cost, reporter, digest: Digest::compute("report", &(reporter, requests)) }
    }

    /// Whether an honest validator may have put `request_count` requests of this cost in one report.
    pub(crate) fn has_valid_size(&self, request_count: usize, deadlines: &Deadlines) -> bool {
        request_count <= 1 || self.cost as usize <= 2 * deadlines.get_quantum()
    }

    /// The real time for which this report is watched under one leader.
    pub(crate) fn get_lifetime_ms(&self, deadlines: &Deadlines) -> u64 {
        LIFETIME_DEADLINES * deadlines.get_deadline_ms()
            + deadlines.get_queue_delay_ms(self.cost as usize)
    }
}

impl Default for ReportRateLimiter {
    fn default() -> Self {
        Self(TokenBucket::new(1000, 0))
    }
}

impl ReportRateLimiter {
    /// `percent` is the share of the report interval that is charged. Validators' deadlines differ
    /// slightly, so each hop charges less than the one before.
    pub fn try_acquire(
        &mut self,
        now: Time,
        id: ReportId,
        deadlines: &Deadlines,
        percent: u64,
    ) -> bool {
        let deadlines = Deadlines { load_ms: 0, ..*deadlines };
        let get_charge_ms = |cost| deadlines.get_report_interval_ms(cost) * percent / 100;
        let burst_ms = (MAX_WATCHES_PER_REPORTER as u64 - 1) * get_charge_ms(0);
        let is_admitted = self.0.get_overdraft_ms(now.monotonic_ms) <= burst_ms;
        if is_admitted {
            self.0.charge(now.monotonic_ms, get_charge_ms(id.cost as usize));
        }
        is_admitted
    }
}
