//! The stages into which a request's latency divides.

use std::ops::RangeBounds;

use silverbrook_replica::Progress;
use silverbrook_types::Height;

/// Ordering runs beside proving, so `order` is only the time by which the QC follows the proof.
const STAGE_NAMES: [&str; 6] = ["linger", "cut", "prove", "order", "certify", "receipt"];

#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct StageTable {
    /// By height from 1: the first times at which any honest validator saw it proved, ordered and certified.
    times_ms: [Vec<u64>; 3],
    /// The creation time of each saved request, and the durations of its stages.
    rows: Vec<(u64, [u64; STAGE_NAMES.len()])>,
}

/// The times of one saved request.
pub struct RequestTimes {
    pub linger_ms: u64,
    pub created_ms: u64,
    pub cut_ms: u64,
    pub receipt_ms: u64,
}

impl StageTable {
    pub(crate) fn record_progress(&mut self, now_ms: u64, progress: Progress) {
        let heights = [progress.proved_height, progress.ordered_height, progress.certified_height];
        for (times_ms, height) in self.times_ms.iter_mut().zip(heights) {
            times_ms.resize(times_ms.len().max(height.0 as usize), now_ms);
        }
    }

    pub(crate) fn record_request(&mut self, height: Height, times: RequestTimes) {
        let RequestTimes { linger_ms, created_ms, cut_ms, receipt_ms } = times;
        let [proved_ms, ordered_ms, certified_ms] = self.times_ms.each_ref().map(|times_ms| {
            times_ms.get(height.previous().0 as usize).copied().unwrap_or(receipt_ms)
        });
        let mut start_ms = created_ms;
        let mut end_stage = |time_ms: u64| {
            let end_ms = time_ms.clamp(start_ms, receipt_ms);
            end_ms - std::mem::replace(&mut start_ms, end_ms)
        };
        let [cut, prove, order, certify, receipt] =
            [cut_ms, proved_ms, ordered_ms, certified_ms, receipt_ms].map(&mut end_stage);
        self.rows.push((created_ms, [linger_ms, cut, prove, order, certify, receipt]));
    }

    /// The longest time from the creation of a saved request of `period_ms` until its cut.
    pub fn find_max_cut_ms(&self, period_ms: impl RangeBounds<u64>) -> Option<u64> {
        let rows = self.rows.iter().filter(|(created_ms, _)| period_ms.contains(created_ms));
        rows.map(|&(_, [_, cut_ms, ..])| cut_ms).max()
    }

    /// Each stage's mean over the requests of `period_ms`, and in parentheses over the slowest 2% of them.
    pub fn format_means(&self, period_ms: impl RangeBounds<u64>) -> String {
        let rows = self.rows.iter().filter(|(created_ms, _)| period_ms.contains(created_ms));
        let mut rows: Vec<_> = rows.map(|(_, durations_ms)| durations_ms).collect();
        rows.sort_by_key(|durations_ms| durations_ms.iter().sum::<u64>());
        let cells = STAGE_NAMES.iter().enumerate().map(|(index, name)| {
            let [mean_ms, tail_ms] = [&rows[..], &rows[rows.len() * 98 / 100..]].map(|rows| {
                rows.iter().map(|row| row[index]).sum::<u64>() / rows.len().max(1) as u64
            });
            format!("{name} {mean_ms} ({tail_ms})")
        });
        cells.collect::<Vec<_>>().join(", ")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stages_sum_to_the_latency_if_the_certificate_of_ordering_precedes_the_proof() {
        let mut table = StageTable::default();
        for (now_ms, heights) in [(150, [1, 0, 0]), (200, [1, 1, 0]), (260, [1, 1, 1])] {
            let [ordered_height, proved_height, certified_height] = heights.map(Height);
            table.record_progress(
                now_ms,
                Progress { ordered_height, proved_height, certified_height },
            );
        }
        let times = RequestTimes { linger_ms: 5, created_ms: 40, cut_ms: 100, receipt_ms: 280 };
        table.record_request(Height(1), times);
        let expected = "linger 5 (5), cut 60 (60), prove 100 (100), order 0 (0), certify 60 (60), receipt 20 (20)";
        assert_eq!(table.format_means(..), expected);
    }
}
