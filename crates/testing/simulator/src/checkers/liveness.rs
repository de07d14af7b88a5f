//! Bounds on delay. They apply to a machine while it belongs to an available quorum: honest,
//! running, connected, with a correct clock and an intact safety record.

use silverbrook_replica::{Phase, Status};
use silverbrook_types::{Height, ValidatorIndex};

use crate::report::MAX_CAUGHT_UP_LAG;
use crate::simulation::Simulation;
use crate::{Property, Violation};

/// Time after the last request and the last fault within which the run must be complete.
const MAX_CONVERGENCE_MS: u64 = 30_000;
const MAX_CLOCK_ERROR_MS: u64 = 900;

pub struct LivenessChecker {
    /// The time since which no side of the partition has had a quorum of running validators.
    pub quorum_lost_ms: Option<u64>,
    machines: Vec<MachineLog>,
    /// The time since which the network has been within the liveness assumptions.
    stable_since_ms: u64,
}

#[derive(Clone, Default)]
struct MachineLog {
    available_since_ms: Option<u64>,
    is_isolated: bool,
    /// The machine's height, and the time at which it was first sampled.
    progress: (Height, u64),
    /// The height that the current process must have before it serves reads.
    read_floor: Height,
    cpu_range_us: (u64, u64),
}

impl LivenessChecker {
    pub fn new(machine_count: usize) -> Self {
        let machines = vec![MachineLog::default(); machine_count];
        Self { quorum_lost_ms: None, machines, stable_since_ms: 0 }
    }
}

impl Simulation<'_> {
    /// Returns whether the run is complete.
    pub fn check_machines(&mut self) -> Result<bool, Violation> {
        self.update_availability();
        let statuses = self.list_statuses();
        self.record_terms(&statuses);
        for (index, status) in &statuses {
            self.check_status(*index, status)?;
        }
        for is_isolated in [false, true] {
            self.check_delays(is_isolated, &statuses)?;
        }
        let last_fault_ms = self.scenario.faults.iter().map(|(time_ms, _)| *time_ms).max();
        let end_ms = self.scenario.workload.end_ms.max(last_fault_ms.unwrap_or(0));
        let height = self.safety.get_height();
        let lagging = statuses.iter().find(|(_, status)| {
            (status.phase, status.is_ready, status.finalized_height)
                != (Phase::Active, true, height)
        });
        let unresolved_count = self.clients.unresolved_count;
        Property::Convergence.require(self.now_ms < end_ms + MAX_CONVERGENCE_MS, || {
            format!("{unresolved_count} requests are open at height {height}; lagging: {lagging:?}")
        })?;
        Ok(self.now_ms > end_ms && unresolved_count == 0 && lagging.is_none())
    }

    /// Any quorum that a starting machine hears includes an honest validator with at least the
    /// height of this rank. A later disk loss can lower that height.
    pub fn update_read_floor(&mut self, index: usize, is_starting: bool) {
        let get_height = |validator: ValidatorIndex| {
            let machine = &self.machines[validator.as_usize()];
            if machine.is_honest { machine.disk.get_height() } else { Height(0) }
        };
        let committee = self.safety.get_latest_committee();
        let others = committee.validators().filter(|validator| validator.as_usize() != index);
        let mut heights: Vec<_> = others.map(get_height).collect();
        heights.sort_unstable();
        let rank = committee.quorum().checked_sub(2);
        let height = rank.map_or(Height(0), |rank| heights[rank]);
        let floor = &mut self.liveness.machines[index].read_floor;
        *floor = if is_starting { height } else { height.min(*floor) };
    }

    /// A machine that changes sides has a new quorum to catch up with.
    pub fn record_partition(&mut self) {
        for (index, log) in self.liveness.machines.iter_mut().enumerate() {
            let is_isolated = self.network.is_isolated(index);
            if std::mem::replace(&mut log.is_isolated, is_isolated) != is_isolated {
                log.available_since_ms = None;
            }
        }
    }

    pub fn update_availability(&mut self) {
        let committee = self.safety.get_latest_committee();
        for (machine, log) in self.machines.iter().zip(&mut self.liveness.machines) {
            let is_available = machine.is_honest
                && committee.contains(machine.context.index)
                && machine.is_responsive(self.now_ms)
                && machine.clock_offset_ms.unsigned_abs() <= MAX_CLOCK_ERROR_MS
                && machine.disk.safety.as_ref().is_some_and(|record| !record.is_recovering);
            log.available_since_ms =
                log.available_since_ms.or(Some(self.now_ms)).filter(|_| is_available);
        }
        if !self.network.noise.is_mild() {
            self.liveness.stable_since_ms = self.now_ms + 100;
        }
        let has_quorum = [false, true].into_iter().any(|side| {
            let is_running = |validator| {
                self.find_machines(validator).any(|index| {
                    let is_on_side =
                        !self.network.is_split() || self.network.is_isolated(index) == side;
                    is_on_side && self.machines[index].process.is_some()
                })
            };
            3 * committee.validators().filter(|&validator| is_running(validator)).count()
                > 2 * committee.size()
        });
        let lost_ms = &mut self.liveness.quorum_lost_ms;
        *lost_ms = lost_ms.or(Some(self.now_ms)).filter(|_| !has_quorum);
    }

    pub fn is_blameless(&self, validator: ValidatorIndex) -> bool {
        self.machines[validator.as_usize()].is_honest
            && !self.safety.votes.has_equivocated(validator)
    }

    fn check_status(&mut self, index: usize, status: &Status) -> Result<(), Violation> {
        let banned =
            status.banned_validators.iter().find(|&&validator| self.is_blameless(validator));
        let describe = || format!("machine {index} banned the honest validator {banned:?}");
        Property::NoFalseBlame.require(banned.is_none(), describe)?;
        let used_core_us = self.machines[index].process_mut().cpu.used_core_us();
        let log = &mut self.liveness.machines[index];
        let is_fresh = !status.is_ready || status.finalized_height >= log.read_floor;
        let describe = || format!("machine {index} is ready below {}: {status:?}", log.read_floor);
        Property::MonotonicReads.require(is_fresh, describe)?;
        let lag = self.safety.get_height().0.saturating_sub(status.finalized_height.0);
        self.report.max_height_lag = self.report.max_height_lag.max(lag);
        if lag > MAX_CAUGHT_UP_LAG {
            self.report.lag_end_ms = self.now_ms;
        }
        if status.finalized_height != log.progress.0 {
            log.progress = (status.finalized_height, self.now_ms);
        }
        let workload = &self.scenario.workload;
        if self.now_ms <= workload.measure_from_ms {
            log.cpu_range_us.0 = used_core_us;
        }
        if self.now_ms <= workload.end_ms {
            log.cpu_range_us.1 = used_core_us;
        }
        Ok(())
    }

    fn check_delays(
        &mut self,
        is_isolated: bool,
        statuses: &[(usize, Status)],
    ) -> Result<(), Violation> {
        let logs = &self.liveness.machines;
        let get_since_ms =
            |log: &MachineLog| log.available_since_ms.filter(|_| log.is_isolated == is_isolated);
        let mut times_ms: Vec<_> = logs.iter().filter_map(get_since_ms).collect();
        times_ms.sort_unstable();
        let Some(&quorum_since_ms) =
            times_ms.get(2 * self.safety.get_latest_committee().size() / 3)
        else {
            return Ok(());
        };
        for (index, status) in statuses {
            let Some(since_ms) = get_since_ms(&logs[*index]) else { continue };
            let accepted =
                self.machines[*index].process.iter().flat_map(|process| &process.accepted);
            let mut pending =
                accepted.filter(|entry| !self.clients.requests[entry.0].is_expired(self.now_ms));
            let Some(&(request, accepted_ms)) = pending.next() else { continue };
            let start_ms = since_ms.max(quorum_since_ms).max(self.liveness.stable_since_ms);
            let delay_ms = self.now_ms.saturating_sub(start_ms.max(accepted_ms));
            let stall_ms = delay_ms.min(self.now_ms - logs[*index].progress.1);
            self.report.max_stall_ms = self.report.max_stall_ms.max(stall_ms);
            let describe = || format!("machine {index} holds request {request}: {status:?}");
            Property::NoStall.require(stall_ms <= self.scenario.max_stall_ms, describe)?;
            Property::NoStarvation.require(delay_ms <= 3 * self.scenario.max_stall_ms, describe)?;
        }
        Ok(())
    }

    /// Of the honest machines that run.
    fn list_statuses(&self) -> Vec<(usize, Status)> {
        (self.machines.iter().enumerate())
            .filter(|(_, machine)| machine.is_honest)
            .filter_map(|(index, machine)| {
                Some((index, machine.process.as_ref()?.replica.get_status()))
            })
            .collect()
    }

    fn record_terms(&mut self, statuses: &[(usize, Status)]) {
        let term = statuses.iter().map(|(_, status)| status.term.0).max().unwrap_or(0);
        while self.report.term < term {
            let leaders = self.scenario.list_leaders();
            let leader = &self.machines[leaders[self.report.term as usize % leaders.len()]];
            self.report.honest_replacement_count +=
                u64::from(leader.is_honest && leader.process.is_some());
            self.report.term += 1;
            self.report.term_starts_ms.push(self.now_ms);
        }
    }

    pub fn finish_report(&mut self) {
        (0..self.clients.requests.len())
            .for_each(|index| _ = self.resolve_request(index, u64::MAX));
        let statuses = self.list_statuses();
        let is_banned = |validator: &ValidatorIndex| {
            statuses.iter().any(|(_, status)| status.banned_validators.contains(validator))
        };
        self.report.banned_count = self.committee.validators().filter(is_banned).count();
        self.report.height = self.safety.get_height().0;
        let mut byte_counts: Vec<_> =
            statuses.iter().map(|(index, _)| self.machines[*index].received_bytes).collect();
        byte_counts.sort_unstable();
        let workload = &self.scenario.workload;
        let measured_ms = workload.end_ms.saturating_sub(workload.measure_from_ms).max(1);
        self.report.median_kilobits_per_second =
            8 * byte_counts.get(byte_counts.len() / 2).unwrap_or(&0) / measured_ms;
        self.report.max_kilobits_per_second = 8 * byte_counts.last().unwrap_or(&0) / measured_ms;
        let ranges = statuses.iter().map(|(index, _)| self.liveness.machines[*index].cpu_range_us);
        let mut durations_us: Vec<_> =
            ranges.map(|(start, end)| end.saturating_sub(start)).collect();
        durations_us.sort_unstable();
        self.report.median_cpu_us = durations_us.get(durations_us.len() / 2).copied().unwrap_or(0);
    }
}
