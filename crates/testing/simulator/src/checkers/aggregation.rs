//! The bound on the aggregate's lag. It applies to an honest machine while it runs and the network is
//! whole and timely.

use std::collections::VecDeque;

use silverbrook_types::Height;

use crate::aggregation::get_aggregated_height;
use crate::simulation::Simulation;
use crate::{Property, Violation};

/// The heights of one process that its stored aggregate does not cover.
#[derive(Default)]
pub struct LagChecker(VecDeque<Sample>);

struct Sample {
    height: Height,
    time_ms: u64,
}

impl Simulation<'_> {
    pub fn check_aggregates(&mut self) -> Result<(), Violation> {
        let is_partitioned = (0..self.machines.len()).any(|index| self.network.is_isolated(index));
        let is_timely = self.network.noise.is_mild() && !is_partitioned;
        for (index, machine) in self.machines.iter_mut().enumerate() {
            let is_responsive = machine.is_responsive(self.now_ms);
            let Some(process) = machine.process.as_mut().filter(|_| machine.is_honest) else {
                continue;
            };
            let stored = machine.disk.aggregate.as_ref().map(get_aggregated_height);
            let describe = || format!("machine {index} stored an invalid aggregate");
            Property::ProvedState.require(stored != Some(None), describe)?;
            let aggregated_height = stored.flatten();
            let samples = &mut process.lag_checker.0;
            samples.push_back(Sample { height: process.height, time_ms: self.now_ms });
            let is_covered = |sample: &Sample| Some(sample.height) <= aggregated_height;
            samples.drain(..samples.partition_point(is_covered));
            if !(is_timely && is_responsive) {
                samples.clear();
            }
            let lag_ms = samples.front().map_or(0, |sample| self.now_ms - sample.time_ms);
            self.report.max_aggregate_lag_ms = self.report.max_aggregate_lag_ms.max(lag_ms);
            Property::AggregateLag.require(lag_ms <= self.scenario.aggregation.max_lag_ms, || {
                format!("the aggregate of machine {index} is {lag_ms} ms behind, at {aggregated_height:?}")
            })?;
        }
        Ok(())
    }
}
