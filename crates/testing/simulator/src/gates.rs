//! The limits that a case at 30,000 transfers a second must keep.

use crate::{Case, CaseResult};

/// G1. The checkers also fail if an honest validator is banned or muted.
const MAX_STALL_MS: u64 = 5000;
/// G3, and what each further faulty leader adds to it.
const MAX_DRAIN_MS: u64 = 10_000;
const TERM_DRAIN_MS: u64 = 1500;
/// P8 at this load, where the allowance is larger, and what each faulty leader adds to it.
const MAX_WAIT_MS: u64 = 2000;
const TERM_WAIT_MS: u64 = 1500;

impl Case {
    /// Each of G1 to G3 and P8, and whether it holds. `P8` counts from a client's first call, and
    /// `P8 held` from the first honest validator that it calls.
    pub fn check_gates(self, result: &CaseResult) -> Vec<(&'static str, bool)> {
        let report = &result.report;
        let max_drain_ms = MAX_DRAIN_MS + report.term.saturating_sub(1) * TERM_DRAIN_MS;
        // P8 assumes that the machines run.
        let is_within_bound =
            |wait_ms| self == Self::Stall || wait_ms <= MAX_WAIT_MS + report.term * TERM_WAIT_MS;
        vec![
            ("G1", report.max_stall_ms <= MAX_STALL_MS),
            ("G2", report.honest_replacement_count == 0),
            ("G3", result.get_drain_ms().is_some_and(|drain_ms| drain_ms <= max_drain_ms)),
            ("P8", is_within_bound(result.get_longest_wait_ms())),
            ("P8 held", is_within_bound(report.get_longest_held_ms())),
        ]
    }
}
