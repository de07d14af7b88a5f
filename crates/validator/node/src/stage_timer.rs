//! Times each height's way through the replica, for the stage metrics.

use std::collections::BTreeMap;
use std::time::Instant;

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
}

impl StageTimer {
    pub fn handle_proposed(&mut self, height: Height) {
        let times = StageTimes { proposed: Instant::now(), ordered: None, proved: None };
        self.heights.entry(height).or_insert(times);
    }

    pub fn handle_record(&mut self, record: &Record, metrics: &Metrics) {
        if let Record::Proved { header, .. } = record
            && let Some(times) = self.heights.get_mut(&header.height)
        {
            metrics.record_stage("proposed_to_proved", times.proposed.elapsed());
            times.proved = Some(Instant::now());
        }
    }

    pub fn handle_committed(&mut self, height: Height, metrics: &Metrics) {
        for (_, times) in self.heights.range_mut(..=height) {
            if times.ordered.is_none() {
                metrics.record_stage("proposed_to_ordered", times.proposed.elapsed());
                times.ordered = Some(Instant::now());
            }
        }
    }

    /// Returns when `height` was ordered, if this validator saw its proposal.
    pub fn handle_finalized(&mut self, height: Height, metrics: &Metrics) -> Option<Instant> {
        self.handle_committed(height, metrics);
        let later = self.heights.split_off(&height.next());
        let times = std::mem::replace(&mut self.heights, later).remove(&height)?;
        metrics.record_stage("proposed_to_finalized", times.proposed.elapsed());
        if let Some(proved) = times.proved {
            metrics.record_stage("finality", proved.elapsed());
        }
        times.ordered
    }
}
