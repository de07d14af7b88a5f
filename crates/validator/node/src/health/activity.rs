//! Samples throughput and latency once a second, for the charts of the status page.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::time::{Duration, Instant};

use silverbrook_api::{Activity, ActivitySample, LatencySummary, NodeStatus};
use silverbrook_types::FinalizedBatch;
use silverbrook_types::limits::MAX_EXPIRY_MS;
use tokio::sync::broadcast::{self, error::RecvError};
use tokio::time::MissedTickBehavior;

use super::Handles;
use crate::NodeError;
use crate::clock::get_unix_ms;
use crate::finalized::FinalizedEvent;
use crate::metrics::StageDurations;
use crate::status::build_status;

const SAMPLE_INTERVAL: Duration = Duration::from_secs(1);
/// A longer interval between two samples shows that the process was paused.
const MAX_SAMPLE_INTERVAL_MS: u64 = 3_000;
const RETAINED_SAMPLES: usize = 300;
const THROUGHPUT_WINDOW_MS: u64 = 3_000;
const LATENCY_WINDOW_SAMPLES: usize = 10;

#[derive(Default)]
pub(crate) struct ActivityLog {
    samples: VecDeque<ActivitySample>,
    durations: VecDeque<StageDurations>,
    stages: BTreeMap<String, LatencySummary>,
    /// The uptime since which the validator has followed the ledger without interruption.
    following_since_ms: Option<u64>,
    /// The batches that were finalized within the throughput window.
    recent_batches: VecDeque<RecentBatch>,
}

struct RecentBatch {
    /// An uptime.
    finalized_ms: u64,
    /// The time since the previous batch was finalized, or else the window.
    interval_ms: u64,
    operation_count: usize,
}

pub(super) async fn run_sampler(
    handles: Arc<Handles>,
    mut events: broadcast::Receiver<FinalizedEvent>,
) -> Result<(), NodeError> {
    let mut ticks = tokio::time::interval(SAMPLE_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Delay);
    let mut clock_offset_ms = 0;
    loop {
        tokio::select! {
            biased;
            _ = ticks.tick() => {
                let status = build_status(&handles.status);
                clock_offset_ms = status.clock.offset_ms;
                take_sample(&handles, &status);
            }
            event = events.recv() => match event {
                Ok(FinalizedEvent::Batch { batch, ordered_at }) => {
                    count_operations(&handles, &batch, clock_offset_ms);
                    record_request_latencies(&handles, &batch, ordered_at);
                }
                Err(RecvError::Closed) => return Ok(()),
                _ => handles.health.activity.lock().stop_following(),
            },
        }
    }
}

fn take_sample(handles: &Handles, status: &NodeStatus) {
    let (mut activity, timer) = (handles.health.activity.lock(), &handles.health.request_timer);
    // The others may have finalized unseen, and clients got their receipts there.
    let is_interrupted = status.validators.missing.len() >= status.validators.quorum
        || activity.was_paused(status.uptime_ms);
    timer.remove_older_than(if is_interrupted {
        Duration::ZERO
    } else {
        Duration::from_millis(MAX_EXPIRY_MS)
    });
    let durations = handles.metrics.take_recent_durations();
    activity.add_sample(status.uptime_ms, status.is_ready && !is_interrupted, durations);
}

fn count_operations(handles: &Handles, batch: &FinalizedBatch, clock_offset_ms: i64) {
    let median_unix_ms = get_unix_ms().saturating_sub_signed(clock_offset_ms);
    let ordered_ms =
        handles.status.identity.epochs.get_clock().to_unix_ms(batch.header().timestamp_ms);
    let age_ms = median_unix_ms.saturating_sub(ordered_ms);
    let uptime_ms = handles.started_at.elapsed().as_millis() as u64;
    handles.health.activity.lock().add_batch(
        uptime_ms.checked_sub(age_ms),
        uptime_ms,
        batch.outcomes.len(),
    );
}

fn record_request_latencies(
    handles: &Handles,
    finalized: &FinalizedBatch,
    ordered_at: Option<Instant>,
) {
    let keys = finalized.batch.requests.iter().map(|signed| signed.request.key);
    for arrived_at in handles.health.request_timer.take_arrivals(keys) {
        crate::stage_timer::trace_stage("request_arrived", finalized.header().height, arrived_at);
        handles.metrics.record_stage("submit_to_saved", arrived_at.elapsed());
        if let Some(duration) =
            ordered_at.and_then(|ordered_at| ordered_at.checked_duration_since(arrived_at))
        {
            handles.metrics.record_stage("submit_to_ordered", duration);
        }
    }
}

impl ActivityLog {
    pub fn get_activity(&self, uptime_ms: u64) -> Activity {
        Activity { uptime_ms, samples: self.samples.clone().into(), stages: self.stages.clone() }
    }

    /// `proposed_ms` is the uptime at the batch's timestamp. A batch from before the validator
    /// followed the ledger is catch-up, whose speed is not the ledger's throughput.
    fn add_batch(&mut self, proposed_ms: Option<u64>, finalized_ms: u64, operation_count: usize) {
        if proposed_ms >= self.following_since_ms {
            let previous = self.recent_batches.back();
            let interval_ms = previous
                .map_or(THROUGHPUT_WINDOW_MS, |previous| finalized_ms - previous.finalized_ms);
            self.recent_batches.push_back(RecentBatch {
                finalized_ms,
                interval_ms,
                operation_count,
            });
        }
    }

    /// Divides by whole batch intervals, because a fixed window holds a varying number of batches.
    fn compute_throughput(&mut self, uptime_ms: u64) -> f32 {
        let batches = &mut self.recent_batches;
        batches.retain(|batch| batch.finalized_ms + THROUGHPUT_WINDOW_MS > uptime_ms);
        let Some(last) = batches.back() else { return 0.0 };
        let overdue_ms = uptime_ms.saturating_sub(last.finalized_ms + last.interval_ms);
        let duration_ms = overdue_ms + batches.iter().map(|batch| batch.interval_ms).sum::<u64>();
        let operation_count: usize = batches.iter().map(|batch| batch.operation_count).sum();
        1e3 * operation_count as f32 / duration_ms.max(1) as f32
    }

    fn stop_following(&mut self) {
        self.following_since_ms = None;
        self.recent_batches.clear();
    }

    fn was_paused(&self, uptime_ms: u64) -> bool {
        self.samples.back().is_some_and(|last| uptime_ms - last.uptime_ms > MAX_SAMPLE_INTERVAL_MS)
    }

    fn add_sample(&mut self, uptime_ms: u64, is_following: bool, durations: StageDurations) {
        let was_paused = self.was_paused(uptime_ms);
        if was_paused || !is_following {
            self.stop_following();
        } else {
            self.following_since_ms.get_or_insert(uptime_ms);
        }
        let has_interval = self.following_since_ms.is_some_and(|since_ms| since_ms < uptime_ms);
        let operations_per_second = has_interval.then(|| self.compute_throughput(uptime_ms));

        if was_paused {
            self.durations.clear();
        }
        push_bounded(&mut self.durations, durations, LATENCY_WINDOW_SAMPLES);
        let mut window = StageDurations::new();
        for (stage, durations_ms) in self.durations.iter().flatten() {
            window.entry(stage).or_default().extend(durations_ms);
        }
        let summarize = |(stage, durations_ms): (&str, _)| {
            Some((stage.to_owned(), summarize_durations(durations_ms)?))
        };
        self.stages = window.into_iter().filter_map(summarize).collect();
        let sample = ActivitySample {
            uptime_ms,
            operations_per_second,
            request_latency: self.stages.get("submit_to_saved").copied(),
            batch_latency: self.stages.get("proposed_to_finalized").copied(),
        };
        push_bounded(&mut self.samples, sample, RETAINED_SAMPLES);
    }
}

fn summarize_durations(mut durations_ms: Vec<f32>) -> Option<LatencySummary> {
    let count = durations_ms.len();
    let mut select_percentile = |percent: usize| {
        let index = (count * percent).div_ceil(100).checked_sub(1)?;
        Some(*durations_ms.select_nth_unstable_by(index, f32::total_cmp).1)
    };
    Some(LatencySummary {
        count: count as u64,
        p50_ms: select_percentile(50)?,
        p99_ms: select_percentile(99)?,
    })
}

fn push_bounded<T>(queue: &mut VecDeque<T>, value: T, capacity: usize) {
    if queue.len() == capacity {
        queue.pop_front();
    }
    queue.push_back(value);
}

#[cfg(test)]
mod tests {
    use super::*;

    fn sample_rate(log: &mut ActivityLog, uptime_ms: u64, is_following: bool) -> Option<f32> {
        log.add_sample(uptime_ms, is_following, StageDurations::new());
        log.samples.back().unwrap().operations_per_second
    }

    #[test]
    fn catching_up_after_a_start_or_a_pause_is_a_gap_and_not_throughput() {
        let mut log = ActivityLog::default();
        assert_eq!(sample_rate(&mut log, 0, false), None);
        assert_eq!(sample_rate(&mut log, 1000, true), None);
        log.add_batch(None, 1500, 6000);
        assert_eq!(sample_rate(&mut log, 2000, true), Some(0.0));
        log.add_batch(Some(2500), 2700, 150);
        assert_eq!(sample_rate(&mut log, 3000, true), Some(50.0));

        assert_eq!(sample_rate(&mut log, 60_000, true), None);
        assert_eq!(sample_rate(&mut log, 61_000, true), None);
        log.add_batch(Some(30_000), 61_100, 6000);
        log.add_batch(Some(61_200), 61_400, 210);
        assert_eq!(sample_rate(&mut log, 62_000, true), Some(70.0));
    }

    #[test]
    fn even_load_is_a_flat_line_at_any_batch_interval_and_ends_at_zero() {
        for interval_ms in [100, 700, 1500, 2500] {
            let mut log = ActivityLog::default();
            for now_ms in (0..=25_000).step_by(100) {
                if now_ms % interval_ms == 0 && now_ms <= 21_000 {
                    log.add_batch(Some(now_ms), now_ms, interval_ms as usize / 5);
                }
                let rate = (now_ms % 1000 == 0).then(|| sample_rate(&mut log, now_ms, true));
                match (rate, now_ms) {
                    (Some(rate), 6000..=20_000) => assert_eq!(rate, Some(200.0), "{interval_ms}"),
                    (Some(rate), 25_000) => assert_eq!(rate, Some(0.0)),
                    _ => {}
                }
            }
        }
    }

    #[test]
    fn percentiles_are_observed_values_that_leave_the_window() {
        let mut log = ActivityLog::default();
        log.add_sample(0, true, [("submit_to_saved", vec![901.0, 620.0, 866.0])].into());
        (1..=RETAINED_SAMPLES as u64)
            .for_each(|second| _ = sample_rate(&mut log, 1000 * second, true));
        let expected = LatencySummary { count: 3, p50_ms: 866.0, p99_ms: 901.0 };
        assert_eq!(
            (log.samples[8].request_latency, log.samples[9].request_latency),
            (Some(expected), None)
        );
        assert_eq!(log.samples.len(), RETAINED_SAMPLES);
    }
}
