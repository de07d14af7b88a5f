//! The coordinator's record of its workers: who runs what, deadlines and suspensions.

use std::collections::BTreeMap;

use silverbrook_types::ValidatorIndex;

use crate::backoff::Backoff;
use crate::{Config, Span};

/// A worker that declines stays in the pool, so that an overloaded cluster recruits no more.
const DECLINE_DELAY_MS: u64 = 1_000;
const TIMEOUT_DELAY_MS: u64 = 60_000;
/// A job's deadline is at least this many times the coordinator's own proving time.
const TIMEOUT_FACTOR: u64 = 3;

pub(crate) struct Pool {
    config: Config,
    index: ValidatorIndex,
    workers: BTreeMap<ValidatorIndex, Worker>,
}

#[derive(Default)]
struct Worker {
    assignment: Option<Assignment>,
    /// Duration of the latest job.
    duration_ms: Option<u64>,
    retry_time_ms: u64,
    suspension: Backoff,
}

#[derive(Clone, Copy)]
struct Assignment {
    span: Span,
    start_time_ms: u64,
    /// The plan waits for it. Otherwise it is overdue or superseded, and its result is a bonus.
    is_awaited: bool,
    is_overdue: bool,
    is_verifying: bool,
}

impl Pool {
    pub fn new(config: Config, index: ValidatorIndex) -> Self {
        Self { config, index, workers: BTreeMap::new() }
    }

    pub fn list_running_spans(&self) -> Vec<Span> {
        let assignments = self.workers.values().filter_map(|worker| worker.assignment);
        assignments.filter(|job| job.is_awaited).map(|job| job.span).collect()
    }

    /// The pool is the first `pool_size` of `ranking` that are not suspended. Returns its fastest
    /// idle worker. This validator counts as twice as fast, since its inputs need no transfer.
    pub fn select_worker(
        &self,
        now_ms: u64,
        ranking: impl Iterator<Item = ValidatorIndex>,
    ) -> Option<ValidatorIndex> {
        let unknown = Worker::default();
        let unknown_duration_ms = self.get_timeout_ms(now_ms) / TIMEOUT_FACTOR;
        ranking
            .map(|index| (index, self.workers.get(&index).unwrap_or(&unknown)))
            .filter(|(_, worker)| !worker.suspension.is_active(now_ms))
            .take(self.config.pool_size)
            .filter(|(_, worker)| now_ms >= worker.retry_time_ms)
            .filter(|(_, worker)| {
                worker.assignment.is_none_or(|job| job.is_overdue && !job.is_verifying)
            })
            .min_by_key(|&(index, worker)| {
                let duration_ms = worker.duration_ms.unwrap_or(unknown_duration_ms);
                if index == self.index { duration_ms / 2 } else { duration_ms }
            })
            .map(|(index, _)| index)
    }

    pub fn assign_job(&mut self, now_ms: u64, worker: ValidatorIndex, span: Span) {
        self.workers.entry(worker).or_default().assignment = Some(Assignment {
            span,
            start_time_ms: now_ms,
            is_awaited: true,
            is_overdue: false,
            is_verifying: false,
        });
    }

    /// Waits for a job that `worker` runs for an earlier coordinator, unless it has one from here.
    pub fn adopt_job(&mut self, now_ms: u64, worker: ValidatorIndex, span: Span) {
        let is_busy = |worker: &Worker| {
            worker.assignment.is_some_and(|job| !job.is_overdue || job.is_verifying)
        };
        if !self.workers.get(&worker).is_some_and(is_busy) {
            self.assign_job(now_ms, worker, span);
        }
    }

    /// Whether to verify a result: only the first for the worker's own assignment is.
    pub fn admit_result(
        &mut self,
        now_ms: u64,
        index: ValidatorIndex,
        span: Span,
        has_proof: bool,
    ) -> bool {
        let Some(worker) = self.workers.get_mut(&index) else { return false };
        let assignment = worker.assignment.as_mut();
        let Some(job) = assignment.filter(|job| job.span == span && !job.is_verifying) else {
            return false;
        };
        let duration_ms = Some(now_ms - job.start_time_ms);
        if has_proof {
            job.is_verifying = true;
            worker.duration_ms = duration_ms;
        } else {
            worker.assignment = None;
            worker.retry_time_ms = now_ms + DECLINE_DELAY_MS;
            // A worker that is slow to decline must not keep its preference.
            if duration_ms > Some(DECLINE_DELAY_MS) {
                worker.duration_ms = worker.duration_ms.max(duration_ms);
            }
        }
        has_proof
    }

    pub fn record_verification(&mut self, now_ms: u64, index: ValidatorIndex, is_valid: bool) {
        let worker = self.workers.entry(index).or_default();
        worker.assignment = None;
        if is_valid {
            worker.suspension.record_success();
        } else {
            worker.suspension.record_failure(now_ms, Backoff::INVALID_PROOF_DELAY_MS);
        }
    }

    /// Stops waiting for the jobs that a new verified range repeats or cuts through.
    pub fn supersede_jobs(&mut self, span: Span) {
        for job in self.workers.values_mut().filter_map(|worker| worker.assignment.as_mut()) {
            let is_parent = job.span.contains(span) && job.span != span;
            job.is_awaited &= is_parent || !job.span.overlaps(span);
        }
    }

    /// The link to `index` closed or was replaced, so its job or result may be lost.
    pub fn abandon_job(&mut self, now_ms: u64, index: ValidatorIndex) {
        if let Some(worker) = self.workers.get_mut(&index)
            && worker.assignment.is_some_and(|job| !job.is_verifying)
        {
            worker.assignment = None;
            worker.suspension.record_failure(now_ms, DECLINE_DELAY_MS);
        }
    }

    pub fn expire_jobs(&mut self, now_ms: u64) {
        let timeout_ms = self.get_timeout_ms(now_ms);
        for worker in self.workers.values_mut() {
            if let Some(job) = &mut worker.assignment
                && !(job.is_overdue || job.is_verifying)
                && now_ms >= job.start_time_ms + timeout_ms
            {
                (job.is_awaited, job.is_overdue) = (false, true);
                worker.duration_ms = Some(timeout_ms);
                worker.suspension.record_failure(now_ms, TIMEOUT_DELAY_MS);
            }
        }
    }

    /// Follows only this validator's own jobs, which no peer can slow down.
    fn get_timeout_ms(&self, now_ms: u64) -> u64 {
        let own_duration_ms = self.workers.get(&self.index).and_then(|worker| {
            worker.duration_ms.max(worker.assignment.map(|job| now_ms - job.start_time_ms))
        });
        self.config.job_timeout_ms.max(TIMEOUT_FACTOR * own_duration_ms.unwrap_or(0))
    }
}
