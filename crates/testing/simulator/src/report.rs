//! What one run measured. All times are simulated.

use std::collections::BTreeMap;
use std::fmt;
use std::ops::{Range, RangeBounds};

use silverbrook_replica::ComplaintReason;

use crate::stages::StageTable;

/// P8 with the default settings, and what each faulty leader that is replaced adds to it.
pub const DELAY_BOUND_MS: u64 = 1750;
pub const TERM_DELAY_BOUND_MS: u64 = 1100;
/// Half a second of the peak load, in heights.
pub const MAX_CAUGHT_UP_LAG: u64 = 16;
/// The requests of this period form one group in the search for a backlog.
const BACKLOG_GROUP_MS: u64 = 250;
/// Messages that carry a vote or a certificate.
const VOTE_KINDS: [&str; 9] = [
    "vote_sums",
    "ordering_vote",
    "finality_vote",
    "timeout",
    "timeout_request",
    "complaint",
    "proposal",
    "ordering_certificate",
    "finality_certificate",
];

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Sample {
    pub member: u16,
    pub created_ms: u64,
    /// The submit-to-saved time, which is `u64::MAX` for a request that expired.
    pub latency_ms: u64,
    /// The part of it before an honest validator first had the request, which promise P8 leaves out.
    pub failover_ms: u64,
}

/// The default value describes no run.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub struct Report {
    pub saved_count: u64,
    pub expired_count: u64,
    /// Times that a validator refused a request.
    pub refusal_count: u64,
    /// The operations of each height, by the time at which it was first finalized.
    pub saved_operations: BTreeMap<u64, u64>,
    /// The requests that were created in the measured period.
    pub samples: Vec<Sample>,
    pub stages: StageTable,
    /// The longest time that an available validator held a request and finalized nothing.
    pub max_stall_ms: u64,
    /// The longest time that a finalized batch stayed outside an honest validator's aggregate.
    pub max_aggregate_lag_ms: u64,
    /// The largest age of a batch's timestamp when its height was first finalized.
    pub max_timestamp_age_ms: u64,
    /// How far the last batch's timestamp was ahead of true time when it was finalized.
    pub final_timestamp_lead_ms: u64,
    /// The most heights by which a running honest validator was behind, and the last time at which
    /// one was over `MAX_CAUGHT_UP_LAG` behind.
    pub max_height_lag: u64,
    pub lag_end_ms: u64,
    pub height: u64,
    pub term: u64,
    /// The start of each term from 1 on, rounded up to 100 ms.
    pub term_starts_ms: Vec<u64>,
    /// The terms that ended while their leader was honest and running, also after their whole duration.
    pub honest_replacement_count: u64,
    /// The first complaints of each term, by honest validators.
    pub complaint_counts: BTreeMap<ComplaintReason, u64>,
    /// Batches finalized, and proofs started, in the measured period.
    pub batch_count: u64,
    pub proof_count: u64,
    /// Those of these proofs that a machine with 2 vCPUs started.
    pub small_machine_proof_count: u64,
    /// The count and bytes of what honest validators sent in the measured period, by kind.
    pub messages: BTreeMap<&'static str, (u64, u64)>,
    /// The first frame of each kind, as a corpus for fuzzing.
    pub sample_frames: BTreeMap<&'static str, Vec<u8>>,
    pub evidence_count: u64,
    /// Validators that some honest validator has banned at the end.
    pub banned_count: usize,
    /// Times that a validator stored the flag that it is recovering.
    pub recovery_count: u64,
    pub seal_count: u64,
    /// Finalized transfers that a grant permitted, and operations that the grant rules denied.
    pub delegated_count: usize,
    pub denial_count: usize,
    pub handover_crash_count: u64,
    /// How often a removed validator has started again with a new key.
    pub readmission_count: u64,
    pub state_sync_count: u64,
    /// The largest heap of an honest replica when its process ended.
    pub max_replica_bytes: u64,
    /// Modelled CPU time in the measured period, other than proving, of the median honest machine.
    pub median_cpu_us: u64,
    /// What the median honest machine received in the measured period.
    pub median_kilobits_per_second: u64,
    /// The same for the honest machine that received most, which is usually a leader.
    pub max_kilobits_per_second: u64,
}

impl Report {
    /// Without samples it is infinite, so that no bound passes.
    pub fn get_percentile_ms(&self, percent: usize) -> u64 {
        self.get_period_percentile_ms(.., percent)
    }

    /// Over the requests that were created in `period_ms`.
    pub fn get_period_percentile_ms(
        &self,
        period_ms: impl RangeBounds<u64>,
        percent: usize,
    ) -> u64 {
        let samples = self.samples.iter().filter(|sample| period_ms.contains(&sample.created_ms));
        compute_percentile(samples.map(|sample| sample.latency_ms).collect(), percent)
    }

    /// The longest time from a request's arrival at an honest validator until it was saved.
    pub fn get_longest_held_ms(&self) -> u64 {
        let times_ms = self.samples.iter().map(|sample| sample.latency_ms - sample.failover_ms);
        compute_percentile(times_ms.collect(), 100)
    }

    pub fn is_within_delay_bound(&self) -> bool {
        let faulty_count = self.term - self.honest_replacement_count;
        self.get_percentile_ms(100) <= DELAY_BOUND_MS + faulty_count * TERM_DELAY_BOUND_MS
    }

    pub fn get_worst_member_p99_ms(&self) -> u64 {
        self.find_worst_p99_ms(|sample| sample.member.into())
    }

    pub fn get_worst_minute_p99_ms(&self) -> u64 {
        let start_ms = self.samples.iter().map(|sample| sample.created_ms).min().unwrap_or(0);
        self.find_worst_p99_ms(|sample| (sample.created_ms - start_ms) / 60_000)
    }

    /// The operations a second that were finalized in `period_ms`.
    pub fn get_saved_rate(&self, period_ms: Range<u64>) -> u64 {
        let duration_ms = period_ms.end.saturating_sub(period_ms.start).max(1);
        let counts =
            self.saved_operations.iter().filter(|(time_ms, _)| period_ms.contains(time_ms));
        1000 * counts.map(|(_, count)| count).sum::<u64>() / duration_ms
    }

    /// The time after which no group of consecutive requests has waited a median of over `limit_ms`.
    pub fn find_backlog_end_ms(&self, limit_ms: u64) -> u64 {
        let groups = self.group_latencies(|sample| sample.created_ms / BACKLOG_GROUP_MS);
        let end_times_ms = groups.into_iter().filter_map(|(index, latencies_ms)| {
            let median_ms = compute_percentile(latencies_ms, 50);
            let created_ms = index * BACKLOG_GROUP_MS + BACKLOG_GROUP_MS / 2;
            (median_ms > limit_ms).then(|| created_ms.saturating_add(median_ms))
        });
        end_times_ms.max().unwrap_or(0)
    }

    /// The most frequent reason for which honest validators complained.
    pub fn find_main_complaint(&self) -> Option<ComplaintReason> {
        self.complaint_counts.iter().max_by_key(|(_, count)| **count).map(|(reason, _)| *reason)
    }

    /// Votes and certificates per finalized batch, proposals included.
    pub fn count_votes_per_batch(&self) -> u64 {
        let counts = VOTE_KINDS.iter().filter_map(|kind| self.messages.get(kind));
        counts.map(|(count, _)| count).sum::<u64>() / self.batch_count.max(1)
    }

    /// A table of messages and bytes per finalized batch.
    pub fn format_messages(&self) -> String {
        let batch_count = self.batch_count.max(1) as f64;
        let rows = self.messages.iter().map(|(kind, &(count, byte_count))| {
            let (count, kilobytes) = (count as f64, byte_count as f64 / 1000.0);
            format!("  {kind:<22}{:>12.1}{:>14.1}\n", count / batch_count, kilobytes / batch_count)
        });
        format!("  {:<22}{:>12}{:>14}\n{}", "per batch", "messages", "kB", rows.collect::<String>())
    }

    fn find_worst_p99_ms(&self, get_group: impl Fn(&Sample) -> u64) -> u64 {
        let groups = self.group_latencies(get_group).into_values();
        groups.map(|group| compute_percentile(group, 99)).max().unwrap_or(u64::MAX)
    }

    fn group_latencies(&self, get_group: impl Fn(&Sample) -> u64) -> BTreeMap<u64, Vec<u64>> {
        let mut groups = BTreeMap::<_, Vec<_>>::new();
        for sample in &self.samples {
            groups.entry(get_group(sample)).or_default().push(sample.latency_ms);
        }
        groups
    }

    pub(crate) fn count_messages(&mut self, kind: &'static str, count: usize, length: usize) {
        let totals = self.messages.entry(kind).or_default();
        *totals = (totals.0 + count as u64, totals.1 + (count * length) as u64);
    }
}

fn compute_percentile(mut values: Vec<u64>, percent: usize) -> u64 {
    values.sort_unstable();
    let rank = (values.len() * percent).div_ceil(100);
    values.get(rank.saturating_sub(1)).copied().unwrap_or(u64::MAX)
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            formatter,
            "saved {} expired {} p50 {} ms p99 {} ms (member {}, minute {}) max {} ms ({} held) stall {} ms \
             height {} term {} (honest {}) banned {} votes/batch {} proofs/batch {:.2} cpu {} ms \
             heap {} kB {} kbit/s (max {}) lag {} ms complaints {:?}",
            self.saved_count,
            self.expired_count,
            self.get_percentile_ms(50),
            self.get_percentile_ms(99),
            self.get_worst_member_p99_ms(),
            self.get_worst_minute_p99_ms(),
            self.get_percentile_ms(100),
            self.get_longest_held_ms(),
            self.max_stall_ms,
            self.height,
            self.term,
            self.honest_replacement_count,
            self.banned_count,
            self.count_votes_per_batch(),
            self.proof_count as f64 / self.batch_count.max(1) as f64,
            self.median_cpu_us / 1000,
            self.max_replica_bytes / 1000,
            self.median_kilobits_per_second,
            self.max_kilobits_per_second,
            self.max_aggregate_lag_ms,
            self.complaint_counts,
        )
    }
}
