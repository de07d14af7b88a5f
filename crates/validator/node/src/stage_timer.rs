//! Times each height's way through the replica, for the stage metrics and the trace.

use std::collections::BTreeMap;
use std::time::{Instant, SystemTime};

use silverbrook_replica::Progress;
use silverbrook_types::{Height, Record};

use crate::metrics::Metrics;

#[derive(Default)]
pub(crate) struct StageTimer {
    /// Holds only heights that are not finalized.
    heights: BTreeMap<Height, StageTimes>,
}

struct StageTimes {
    proposed: Instant,
    ordered: Option<Instant>,
    proved: Option<Instant>,
    signed: Option<Instant>,
    certified: Option<Instant>,
}

impl StageTimer {
    pub fn handle_proposed(&mut self, height: Height) {
        let (ordered, proved, signed, certified) = Default::default();
        let times = StageTimes { proposed: Instant::now(), ordered, proved, signed, certified };
        self.heights.entry(height).or_insert(times);
    }

    pub fn handle_record(&mut self, record: &Record) {
        if let Record::Proved { header, .. } = record
            && let Some(times) = self.heights.get_mut(&header.height)
        {
            times.signed = Some(Instant::now());
        }
    }

    pub fn handle_progress(&mut self, progress: Progress, metrics: &Metrics) {
        for (&height, times) in &mut self.heights {
            for (stage, reached_height, time) in [
                ("proposed_to_ordered", progress.ordered_height, &mut times.ordered),
                ("proposed_to_proved", progress.proved_height, &mut times.proved),
                ("proposed_to_certified", progress.certified_height, &mut times.certified),
            ] {
                if height <= reached_height && time.is_none() {
                    metrics.record_stage(stage, times.proposed.elapsed());
                    *time = Some(Instant::now());
                }
            }
        }
    }

    /// Returns when `height` was ordered, if this validator saw its proposal.
    pub fn handle_finalized(&mut self, height: Height, metrics: &Metrics) -> Option<Instant> {
        let later = self.heights.split_off(&height.next());
        let times = std::mem::replace(&mut self.heights, later).remove(&height)?;
        metrics.record_stage("proposed_to_finalized", times.proposed.elapsed());
        if let Some(signed) = times.signed {
            metrics.record_stage("finality", signed.elapsed());
        }
        for (stage, time) in [
            ("proposed", Some(times.proposed)),
            ("ordered", times.ordered),
            ("proved", times.proved),
            ("signed", times.signed),
            ("certified", times.certified),
            ("finalized", Some(Instant::now())),
        ] {
            time.inspect(|&time| trace_stage(stage, height, time));
        }
        times.ordered
    }
}

/// Logs that `height` reached `stage` at `time`, if the log filter has `stages=debug`.
pub(crate) fn trace_stage(stage: &str, height: Height, time: Instant) {
    let get_unix_time = || SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default();
    tracing::debug!(
        target: "stages",
        %stage,
        %height,
        unix_us = %get_unix_time().saturating_sub(time.elapsed()).as_micros(),
    );
}
