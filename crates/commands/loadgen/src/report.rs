//! Latency and throughput of a run. An unsaved transfer has infinite latency, which prints as `null`.

use std::collections::BTreeMap;
use std::io::Write;
use std::ops::Range;

use itertools::Itertools;
use serde::Serialize;
use silverbrook_api::write_rows;
use silverbrook_cli_support::table::receipts::RowStatus;
use silverbrook_cli_support::table::transfers::ScheduledTransfer;
use silverbrook_types::{Height, MemberIndex};

const INFINITE_US: u64 = u64::MAX;
const MAX_LATENCY_SAMPLE_ROWS: usize = 20_000;

/// Consecutive transfers of one member, with one scheduled time, one status and consecutive positions.
#[derive(Clone, Copy)]
pub struct Sample {
    /// Of the first transfer, like `status`.
    pub row_index: u32,
    pub row_count: u32,
    pub offset_ms: u32,
    pub member: MemberIndex,
    pub status: RowStatus,
}

/// A latency in microseconds, and the number of transfers that had it.
pub type Latency = (u64, u32);

#[derive(Debug, Serialize)]
pub struct Report {
    pub submitted: usize,
    pub saved: usize,
    /// Saved transfers over the time from the start of the schedule to the last receipt.
    pub saved_per_second: f64,
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    pub max_ms: Option<f64>,
    pub worst_member_p99_ms: Option<f64>,
    /// Under overload by a few members, this shows how the others are served.
    pub median_member_p99_ms: Option<f64>,
    /// Of the member with the fewest transfers.
    pub lightest_member_p99_ms: Option<f64>,
    /// Of the transfers that were not refused.
    pub accepted_p99_ms: Option<f64>,
    /// The highest height that holds a transfer of the run.
    pub height: Height,
    /// The longest time without a receipt while a transfer that was later saved was outstanding.
    pub longest_stall_ms: f64,
    pub statuses: BTreeMap<&'static str, usize>,
}

/// The transfers that were scheduled during bursts.
#[derive(Debug, Serialize)]
pub struct BurstReport {
    pub p50_ms: Option<f64>,
    pub p99_ms: Option<f64>,
    /// Of the member with the fewest transfers in the bursts.
    pub lightest_member_p99_ms: Option<f64>,
    /// For each burst, the time from its start to its last receipt.
    pub saved_after_ms: Vec<Option<f64>>,
}

impl BurstReport {
    /// `bursts` are sorted and disjoint ranges of milliseconds. Returns `None` if there is none.
    pub fn new(samples: &[Sample], bursts: &[Range<u32>]) -> Option<Self> {
        let mut durations_us = vec![0; bursts.len()];
        let mut burst_samples = Vec::new();
        for sample in samples {
            let index = bursts.partition_point(|burst| burst.end <= sample.offset_ms);
            let Some(burst) = bursts.get(index).filter(|it| it.contains(&sample.offset_ms)) else {
                continue;
            };
            let start_us = u64::from(burst.start) * 1000;
            let duration_us = sample.get_interval_us().map_or(INFINITE_US, |it| it.1 - start_us);
            durations_us[index] = durations_us[index].max(duration_us);
            burst_samples.push(*sample);
        }
        let Report { p50_ms, p99_ms, lightest_member_p99_ms, .. } = Report::new(&burst_samples);
        let saved_after_ms = durations_us.into_iter().map(convert_to_ms).collect();
        (!bursts.is_empty()).then_some(Self {
            p50_ms,
            p99_ms,
            lightest_member_p99_ms,
            saved_after_ms,
        })
    }
}

impl Sample {
    pub fn new(
        row_index: usize,
        member: MemberIndex,
        transfer: ScheduledTransfer,
        status: RowStatus,
    ) -> Self {
        Self {
            row_index: row_index as u32,
            row_count: 1,
            offset_ms: transfer.offset_ms,
            member,
            status,
        }
    }

    /// The status of the transfer that is `distance` after the first.
    pub fn get_status(&self, distance: u32) -> RowStatus {
        let mut status = self.status;
        if let RowStatus::Saved { index, .. } = &mut status {
            *index += distance;
        }
        status
    }

    fn get_latency(&self) -> Latency {
        (self.status.get_latency_us().unwrap_or(INFINITE_US), self.row_count)
    }

    /// The scheduled time and the receipt time of a saved transfer.
    pub fn get_interval_us(&self) -> Option<(u64, u64)> {
        let start_us = u64::from(self.offset_ms) * 1000;
        Some((start_us, start_us.saturating_add(self.status.get_latency_us()?)))
    }
}

impl Report {
    pub fn new(samples: &[Sample]) -> Self {
        let mut latencies_us = samples.iter().map(Sample::get_latency).collect_vec();
        let by_member = samples.iter().map(|s| (s.member, s.get_latency())).into_group_map();
        let by_load = (by_member.into_iter())
            .sorted_by_cached_key(|(member, list)| (count_transfers(list), *member));
        let member_p99s = by_load.map(|(_, mut list)| (compute_percentile(&mut list, 99), 1));
        let mut member_p99s = member_p99s.collect_vec();
        let accepted = samples.iter().filter(|sample| sample.status != RowStatus::Refused);
        let accepted_p99_us =
            compute_percentile(&mut accepted.map(Sample::get_latency).collect_vec(), 99);
        let (mut statuses, mut saved) = (BTreeMap::new(), 0);
        for Sample { status, row_count, .. } in samples {
            *statuses.entry(status.as_str()).or_default() += *row_count as usize;
            saved += status.get_position().map_or(0, |_| *row_count as usize);
        }
        let intervals_us = samples.iter().filter_map(Sample::get_interval_us).collect_vec();
        let end_us = intervals_us.iter().map(|&(_, end_us)| end_us).max().unwrap_or_default();
        let positions = samples.iter().filter_map(|sample| sample.status.get_position());
        Self {
            submitted: count_transfers(&latencies_us),
            saved,
            saved_per_second: (saved as f64 * 1e7 / end_us.max(1) as f64).round() / 10.0,
            p50_ms: convert_to_ms(compute_percentile(&mut latencies_us, 50)),
            p99_ms: convert_to_ms(compute_percentile(&mut latencies_us, 99)),
            max_ms: convert_to_ms(compute_percentile(&mut latencies_us, 100)),
            lightest_member_p99_ms: member_p99s
                .first()
                .and_then(|&(p99_us, _)| convert_to_ms(p99_us)),
            accepted_p99_ms: convert_to_ms(accepted_p99_us),
            worst_member_p99_ms: convert_to_ms(compute_percentile(&mut member_p99s, 100)),
            median_member_p99_ms: convert_to_ms(compute_percentile(&mut member_p99s, 50)),
            height: positions.map(|(height, _)| height).max().unwrap_or_default(),
            longest_stall_ms: find_longest_stall_us(intervals_us) as f64 / 1e3,
            statuses,
        }
    }
}

/// Writes, for each second, the transfers scheduled in it with their latencies, and the receipts
/// verified in it.
pub fn write_timeline(output: impl Write, samples: &[Sample]) -> csv::Result<()> {
    let by_second = samples.iter().map(|s| (u64::from(s.offset_ms / 1000), s.get_latency()));
    let mut latencies_by_second = by_second.into_group_map();
    let saved =
        samples.iter().filter_map(|s| Some((s.get_interval_us()?.1 / 1_000_000, s.row_count)));
    let saved_by_second = saved.into_grouping_map().sum();
    let last_second = latencies_by_second.keys().chain(saved_by_second.keys()).copied().max();
    let rows = (0..=last_second.unwrap_or_default()).map(|second| {
        let mut latencies_us = latencies_by_second.remove(&second).unwrap_or_default();
        let saved_count = saved_by_second.get(&second).copied().unwrap_or_default();
        let percentiles =
            [50, 99, 100].map(|p| convert_to_ms(compute_percentile(&mut latencies_us, p)));
        (second, count_transfers(&latencies_us), saved_count, percentiles)
    });
    write_rows(output, &["second", "submitted", "saved", "p50_ms", "p99_ms", "max_ms"], rows)
}

pub fn write_latency_sample(output: impl Write, samples: &[Sample]) -> csv::Result<()> {
    let step = samples.len().div_ceil(MAX_LATENCY_SAMPLE_ROWS).max(1);
    let rows = samples.iter().step_by(step).filter_map(|sample| {
        Some((sample.member, sample.status.get_position()?.0, sample.get_interval_us()?))
    });
    write_rows(output, &["member", "height", "scheduled_us", "receipt_us"], rows)
}

/// The nearest-rank percentile, which is infinite for an empty list.
pub fn compute_percentile(mut latencies: &mut [Latency], percent: usize) -> u64 {
    let mut rank = (count_transfers(latencies) * percent).div_ceil(100);
    while !latencies.is_empty() {
        let (lower, &mut (latency_us, count), higher) =
            latencies.select_nth_unstable(latencies.len() / 2);
        let lower_count = count_transfers(lower);
        if rank <= lower_count {
            latencies = lower;
        } else if rank <= lower_count + count as usize {
            return latency_us;
        } else {
            (latencies, rank) = (higher, rank - lower_count - count as usize);
        }
    }
    INFINITE_US
}

fn count_transfers(latencies: &[Latency]) -> usize {
    latencies.iter().map(|&(_, count)| count as usize).sum()
}

pub fn convert_to_ms(latency_us: u64) -> Option<f64> {
    (latency_us != INFINITE_US).then(|| latency_us as f64 / 1e3)
}

fn find_longest_stall_us(mut intervals_us: Vec<(u64, u64)>) -> u64 {
    intervals_us.sort_unstable_by_key(|&(_, end_us)| end_us);
    let mut earliest_outstanding_us = u64::MAX;
    let mut longest_us = 0;
    for (index, &(start_us, end_us)) in intervals_us.iter().enumerate().rev() {
        earliest_outstanding_us = earliest_outstanding_us.min(start_us);
        let previous_end_us = index.checked_sub(1).map_or(0, |index| intervals_us[index].1);
        longest_us = longest_us.max(end_us - previous_end_us.max(earliest_outstanding_us));
    }
    longest_us
}

#[cfg(test)]
mod tests {
    use silverbrook_types::Outcome;

    use super::*;

    fn create_sample(offset_ms: u32, member: u16, latency_ms: u64) -> Sample {
        let (outcome, latency_us) = (Outcome::Applied, latency_ms * 1000);
        let status = RowStatus::Saved { outcome, height: Height(1), index: 0, latency_us };
        Sample { row_index: 0, row_count: 1, offset_ms, member: MemberIndex(member), status }
    }

    #[test]
    fn censored_member_is_infinite_although_the_overall_p99_is_finite() {
        let mut samples = (1..=199).map(|latency_ms| create_sample(0, 0, latency_ms)).collect_vec();
        samples.push(Sample { status: RowStatus::Unknown, ..create_sample(0, 1, 0) });
        let report = Report::new(&samples);
        assert_eq!((report.submitted, report.saved, report.saved_per_second), (200, 199, 1000.0));
        assert_eq!((report.p50_ms, report.p99_ms), (Some(100.0), Some(198.0)));
        assert_eq!((report.max_ms, report.worst_member_p99_ms), (None, None));
        assert_eq!(report.median_member_p99_ms, Some(198.0));
    }

    #[test]
    fn refusals_of_a_heavy_member_leave_the_lightest_and_the_accepted_p99_finite() {
        let refused = Sample { status: RowStatus::Refused, ..create_sample(0, 0, 0) };
        let report = Report::new(&[create_sample(0, 0, 900), refused, create_sample(0, 1, 300)]);
        assert_eq!((report.p99_ms, report.accepted_p99_ms), (None, Some(900.0)));
        assert_eq!(report.lightest_member_p99_ms, Some(300.0));
    }

    #[test]
    fn percentile_counts_each_transfer_of_a_sample() {
        let percentiles = [1, 50, 51, 99, 100]
            .map(|percent| compute_percentile(&mut [(9, 1), (3, 50), (5, 49)], percent));
        assert_eq!(percentiles, [3, 3, 5, 5, 9]);
    }

    #[test]
    fn burst_is_saved_with_its_last_receipt_and_never_if_one_is_missing() {
        let rows = [(0, 5000), (1000, 700), (1099, 650), (1100, 9000), (5000, 300)];
        let mut samples = rows.map(|(offset_ms, ms)| create_sample(offset_ms, 0, ms)).to_vec();
        samples.push(Sample { status: RowStatus::Unknown, ..create_sample(5050, 0, 0) });
        let report = BurstReport::new(&samples, &[1000..1100, 5000..5100]).unwrap();
        assert_eq!((report.saved_after_ms, report.p50_ms), (vec![Some(749.0), None], Some(650.0)));
        assert!(BurstReport::new(&samples, &[]).is_none());
    }

    #[test]
    fn idle_time_is_not_a_stall() {
        let samples = [(0, 100), (9000, 900), (9100, 100)].map(|(at, ms)| create_sample(at, 0, ms));
        assert_eq!(Report::new(&samples).longest_stall_ms, 700.0);
    }
}
